"""Reading the end of an etcd member's Raft log from its files, without starting the member.

A segment is a sequence of frames: a little-endian 64-bit word, whose low 56 bits are the length of
a protobuf record and whose top byte gives its padding, then the record. A test compares the result
with the position that the installed etcd reports.
"""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from ringvet.storage.etcd_client import ENTRY_INDEX_DIGITS, ENTRY_KEY_PREFIX

_ENTRY_RECORD, _SNAPSHOT_RECORD = 2, 5
_ENTRY_KEY_PATTERN = re.compile(re.escape(ENTRY_KEY_PREFIX) + rb"(\d{%d})" % ENTRY_INDEX_DIGITS)


class LogPosition(NamedTuple):
    """The last Raft entry of a member. Positions compare as they do in a Raft election."""

    term: int = 0
    raft_index: int = 0
    ledger_length: int = 0
    """The length that the newest append in the last segments gives the ledger, or 0."""


def _read_varint(data: memoryview, offset: int) -> tuple[int, int]:
    value = 0
    for shift in range(0, 70, 7):
        byte = data[offset]
        offset += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, offset
    raise ValueError("a varint exceeds 64 bits")


def _parse_message(data: memoryview) -> tuple[dict[int, int], memoryview]:
    """Return the integer fields by number, and the last bytes field."""
    integers, payload, offset = {}, data[:0], 0
    while offset < len(data):
        tag, offset = _read_varint(data, offset)
        value, offset = _read_varint(data, offset)
        if tag & 7 == 0 and tag:
            integers[tag >> 3] = value
        elif tag & 7 == 2 and offset + value <= len(data):
            payload, offset = data[offset : offset + value], offset + value
        else:
            raise ValueError(f"unexpected tag {tag}")
    return integers, payload


def _iterate_records(segment: Path) -> Iterator[tuple[int, dict[int, int], memoryview]]:
    """Yield the type, integers and payload of each record before the first torn one."""
    with segment.open("rb") as file:
        segment_size = segment.stat().st_size
        while header := int.from_bytes(file.read(8), "little"):
            size, padding_size = header & (2**56 - 1), header >> 56 & 7
            if file.tell() + size > segment_size:
                return
            try:
                fields, body = _parse_message(memoryview(file.read(size + padding_size))[:size])
                if fields[1] in (_ENTRY_RECORD, _SNAPSHOT_RECORD):
                    yield fields[1], *_parse_message(body)
            except (ValueError, LookupError):
                return


def read_log_position(data_directory: Path) -> LogPosition:
    """Return the member's position, which is all zeros if it has no log."""
    positions = [LogPosition()]
    # The newest segment may have been cut so recently that it holds no entry.
    for segment in sorted(data_directory.glob("member/wal/*.wal"))[-2:]:
        for record_type, fields, payload in _iterate_records(segment):
            if record_type == _ENTRY_RECORD:
                term, raft_index = fields.get(2, 0), fields.get(3, 0)
                # A new Raft leader overwrites uncommitted entries by appending at their index.
                while len(positions) > 1 and positions[-1].raft_index >= raft_index:
                    positions.pop()
            else:
                raft_index, term = fields.get(1, 0), fields.get(2, 0)
                if (term, raft_index) <= positions[-1][:2]:
                    continue
            lengths = [int(index) + 1 for index in _ENTRY_KEY_PATTERN.findall(payload)]
            length = max([positions[-1].ledger_length, *lengths])
            positions.append(LogPosition(term, raft_index, length))
    return positions[-1]
