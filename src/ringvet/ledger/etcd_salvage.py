"""Reading the ledger's entries from the files of an etcd member that has no quorum."""

import mmap
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from aetcd.rpc import rpc_pb2 as rpc

from ringvet.ledger.etcd_client import ENTRY_KEY_PATTERN, LENGTH_KEY, TERM_KEY, decode_entries
from ringvet.ledger.etcd_wal import LogPosition, parse_message, read_raft_log, read_varint

_TRANSACTION_FIELD = 6
"""Of etcd's InternalRaftRequest."""
_VARINT = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
_KEY_VALUE_PATTERN = re.compile(
    rb"\n.(?P<key>%b|%b)\x10%b\x18(?P<revision>%b)\x20%b\x2a(?P<size>%b)"
    % (ENTRY_KEY_PATTERN.pattern, TERM_KEY, *[_VARINT] * 4),
    re.DOTALL,
)
"""An mvccpb.KeyValue up to its value, which bbolt stores contiguously."""


def _iterate_applied_values(data_directory: Path) -> Iterator[tuple[bytes, int, bytes]]:
    """Yield each key, revision and value in the database. Those on free pages also committed."""
    for path in data_directory.glob("member/snap/*db"):
        if not path.stat().st_size:
            continue
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
            for match in _KEY_VALUE_PATTERN.finditer(data):
                revision, size = (read_varint(match[name], 0)[0] for name in ("revision", "size"))
                yield match["key"], revision, data[match.end() : match.end() + size]


def _parse_transaction(data: bytes) -> tuple[dict[bytes, bytes | int], dict[bytes, bytes]]:
    """Return the values or revisions that a transaction compares, and its writes, by key."""
    request: Any = rpc.TxnRequest.FromString(data)
    writes = {item.request_put.key: item.request_put.value for item in request.success}
    return {item.key: item.value or item.mod_revision for item in request.compare}, writes


def read_database(
    data_directory: Path, known_length: int
) -> tuple[dict[int, bytes], dict[int, bytes]]:
    """Return the applied entries from index known_length - 1, and the terms by revision."""
    entries: dict[int, bytes] = {}
    terms: dict[int, bytes] = {}
    for key, revision, value in _iterate_applied_values(data_directory):
        if key == TERM_KEY:
            terms[revision] = value
        decoded = decode_entries({key: value})
        entries |= {index: entry for index, entry in decoded.items() if index >= known_length - 1}
    return entries, terms


def contains_entry(data_directory: Path, position: LogPosition, index: int) -> bool:
    """Return whether the stopped member, whose Raft log ends at position, has reached index."""
    # The entries of a snapshot are in the database only.
    return position.ledger_length > index or bool(read_database(data_directory, index + 1)[0])


def replay_raft_log(data_directory: Path, known_length: int) -> dict[int, bytes]:
    """Return the entries from index known_length - 1, as if the whole Raft log had committed.

    The first known_length entries must be committed.
    """
    entries, terms = read_database(data_directory, known_length)
    transactions = [
        _parse_transaction(parse_message(item.request)[1].get(_TRANSACTION_FIELD, b""))
        for item in read_raft_log(data_directory)
    ]
    # A term is compared only after it has committed, and is never reused. So it is current until
    # the first transaction that replaces it, which may precede the Raft log.
    # It is compared by its revision, or by its value in a log of ringvet 0.4.0 or earlier.
    ended_terms = {key for item in sorted(terms.items())[:-1] for key in item}
    ended_terms -= {compared[TERM_KEY] for compared, writes in transactions if TERM_KEY in writes}
    length = known_length
    for compared, writes in transactions:
        while length in entries:
            length += 1
        if TERM_KEY in writes:
            ended_terms.add(compared[TERM_KEY])
        elif (
            LENGTH_KEY in writes
            and compared[LENGTH_KEY] == (b"%d" % length if length else 0)
            and compared.get(TERM_KEY) not in ended_terms
        ):
            entries |= decode_entries(writes)
    return entries
