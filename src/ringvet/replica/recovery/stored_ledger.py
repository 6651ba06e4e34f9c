"""Reads a replica's whole ledger from outside its process: from its disk, and its archives."""

import asyncio
from collections.abc import Iterator

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ReplicaConfig
from ringvet.ledger.entry_log import EntriesArchivedError, iterate_entries
from ringvet.ledger.segments import SegmentReader
from ringvet.replica.recovery.layout import StateLayout

PAGE_ENTRY_COUNT = 4096


def read_ledger_page(config: ReplicaConfig, start: int, limit: int) -> list[bytes]:
    """Return up to limit entries, and none beyond a segment's end. Call outside a coroutine."""
    try:
        return list(iterate_entries(StateLayout(config.state_directory).ledger_path, start, limit))
    except EntriesArchivedError as error:
        prefix = error.prefix
    reader = SegmentReader(open_archives(config) or None)
    return asyncio.run(reader.read(prefix, start, limit))


def iterate_ledger(config: ReplicaConfig, start: int = 0) -> Iterator[bytes]:
    """Read in pages, since a long transaction would keep the replica's SQLite journal growing."""
    while page := read_ledger_page(config, start, PAGE_ENTRY_COUNT):
        yield from page
        start += len(page)
