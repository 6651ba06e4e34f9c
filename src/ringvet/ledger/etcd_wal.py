"""Reading an etcd member's Raft log from its files, without starting the member.

A segment is a sequence of frames: a little-endian 64-bit word, whose low 56 bits are the length of
a protobuf record and whose top byte gives its padding, then the record. A record holds the CRC-32C
of its data and of all data before it. Nothing that etcd discards at its start may be counted here.
"""

from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from ringvet.ledger.etcd_client import ENTRY_KEY_PATTERN

FRAME_HEADER_BYTES = 8


class RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    STATE = 3
    CRC = 4
    SNAPSHOT = 5


class WalRecord(NamedTuple):
    record_type: RecordType
    data: bytes
    crc: int
    segment: Path
    end_offset: int


class LogPosition(NamedTuple):
    """The last Raft entry of a member. Positions compare as they do in a Raft election."""

    term: int = 0
    raft_index: int = 0
    ledger_length: int = 0
    """The length that the newest append in the last segments gives the ledger, or 0."""
    candidate_term: int = 0
    """The term in which the member has voted for itself and has no entry yet, or 0."""


class RaftEntry(NamedTuple):
    term: int
    raft_index: int
    request: bytes = b""
    """Empty for a snapshot, a membership change, or the first entry of a Raft leader."""


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for shift in range(0, 70, 7):
        byte = data[offset]
        offset += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, offset
    raise ValueError("a varint exceeds 64 bits")


def parse_message(data: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    """Return the integer fields and the bytes fields of a protobuf message, by number."""
    integers, payloads, offset = {}, {}, 0
    while offset < len(data):
        tag, offset = read_varint(data, offset)
        value, offset = read_varint(data, offset)
        if tag & 7 == 0 and tag:
            integers[tag >> 3] = value
        elif tag & 7 == 2 and offset + value <= len(data):
            payloads[tag >> 3], offset = data[offset : offset + value], offset + value
        else:
            raise ValueError(f"unexpected tag {tag}")
    return integers, payloads


def iterate_records(data_directory: Path) -> Iterator[WalRecord]:
    """Yield the records of the last two segments, up to the first torn or corrupt one."""
    crc = 0
    # The newest segment may have been cut so recently that it holds no entry.
    for segment in sorted(data_directory.glob("member/wal/*.wal"))[-2:]:
        with segment.open("rb") as file:
            segment_size = segment.stat().st_size
            while header := int.from_bytes(file.read(FRAME_HEADER_BYTES), "little"):
                size, padding_size = header & (2**56 - 1), header >> 56 & 7 if header >> 63 else 0
                if (end_offset := file.tell() + size + padding_size) > segment_size:
                    return
                try:
                    integers, payloads = parse_message(file.read(size + padding_size)[:size])
                    record_type = RecordType(integers[1])
                except (ValueError, LookupError):
                    return
                stored_crc, data = integers.get(2, 0), payloads.get(3, b"")
                if record_type is RecordType.CRC:  # A segment begins with the previous one's CRC.
                    crc = crc or stored_crc
                else:
                    crc = google_crc32c.extend(crc, data)
                if crc != stored_crc:
                    return
                yield WalRecord(record_type, data, crc, segment, end_offset)


def read_member_id(data_directory: Path) -> int | None:
    records = iterate_records(data_directory)
    metadata = next((item for item in records if item.record_type is RecordType.METADATA), None)
    return parse_message(metadata.data)[0].get(1) if metadata else None


def read_raft_log(data_directory: Path) -> list[RaftEntry]:
    """Return the newest entries that etcd would start with, after a placeholder at index 0."""
    return _replay_records(data_directory)[0]


def _replay_records(data_directory: Path) -> tuple[list[RaftEntry], int]:
    """Return the result of read_raft_log, and LogPosition.candidate_term."""
    snapshot = RaftEntry(0, 0)
    entries, member_id, candidate_term = [snapshot], None, 0
    for record in iterate_records(data_directory):
        integers, payloads = parse_message(record.data)
        if record.record_type is RecordType.ENTRY:
            entry_type, term, raft_index = (integers.get(number, 0) for number in (1, 2, 3))
            # A new Raft leader overwrites uncommitted entries by appending at their index.
            while len(entries) > 1 and entries[-1].raft_index >= raft_index:
                entries.pop()
            entries.append(RaftEntry(term, raft_index, b"" if entry_type else payloads.get(4, b"")))
        elif record.record_type is RecordType.SNAPSHOT:
            snapshot = max(snapshot, RaftEntry(integers.get(2, 0), integers.get(1, 0)))
        elif record.record_type is RecordType.METADATA:
            member_id = integers.get(1)
        elif record.record_type is RecordType.STATE:
            term, vote, commit_index = (integers.get(number, 0) for number in (1, 2, 3))
            candidate_term = term if vote == member_id else 0
            # etcd ignores a snapshot until the stored commit index has reached it.
            if snapshot.raft_index <= commit_index and snapshot > entries[-1]:
                entries[1:] = [snapshot]
    return entries, candidate_term if candidate_term > entries[-1].term else 0


def read_log_position(data_directory: Path) -> LogPosition:
    """Return the member's position, which is all zeros if it has no log."""
    entries, candidate_term = _replay_records(data_directory)
    indexes = (int(index) for item in entries for index in ENTRY_KEY_PATTERN.findall(item.request))
    ledger_length = max(indexes, default=-1) + 1
    return LogPosition(entries[-1].term, entries[-1].raft_index, ledger_length, candidate_term)
