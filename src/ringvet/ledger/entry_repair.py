"""Finds an intact copy of a corrupt entry, and verifies it by the hash in the entry after it.

A copy may come from a corrupt database or an abandoned ledger, so only that hash proves it.
"""

from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing, suppress

import structlog

from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry

PAGE_ENTRY_COUNT = 64

CopyReader = Callable[[int, int], Awaitable[Iterable[bytes]]]
"""Returns what one source has of a range, unverified, or raises LedgerUnavailableError."""

logger = structlog.get_logger()


class EntryRepair:
    def __init__(self, log: EntryLog, list_readers: Callable[[], Iterable[CopyReader]]) -> None:
        self._log, self._list_readers = log, list_readers
        self._verified_hashes: list[tuple[int, str]] = []
        """Indexes in descending order, one for each page, with the hash of the ledger's entry."""

    def forget_head(self) -> None:
        """Call when the ledger may have changed otherwise than by appends."""
        self._verified_hashes.clear()

    async def repair_in_place(self, start: int, stop: int) -> None:
        """Overwrite each corrupt entry of the range that has a successor and an intact copy."""
        start = max(start, self._log.prefix.length)
        stop = min(stop + PAGE_ENTRY_COUNT, self._log.length)
        entries = await self._log.read_intact_entries(start, stop)
        for index in reversed(range(start, stop - 1)):
            if index not in entries and index + 1 in entries:
                entry_hash = LedgerEntry.from_bytes(entries[index + 1]).previous_hash
                with suppress(LedgerUnavailableError):
                    entries[index] = (await self._find_copies(index, index, entry_hash))[entry_hash]
                    if await self._log.overwrite_entry(index, entries[index]):
                        logger.error("ledger_entry_repaired", index=index, path=str(self._log.path))

    async def read_below_head(
        self, start: int, stop: int, read_head: Callable[[], Awaitable[tuple[int, bytes]]]
    ) -> list[bytes]:
        """Return one or more entries from start, verified backwards from the ledger's last entry.

        read_head returns that entry with its index. Later calls continue from the nearest hash
        that an earlier one verified.
        """
        hashes = self._verified_hashes
        while hashes and hashes[-1][0] < start:
            hashes.pop()
        if not hashes:
            index, entry = await read_head()
            hashes.append((index, compute_digest(entry)))
        entries = []
        async with aclosing(self._iterate_backwards(start, *hashes[-1])) as chain:
            async for index, entry in chain:
                if index <= hashes[-1][0] - PAGE_ENTRY_COUNT:
                    hashes.append((index, compute_digest(entry)))
                if index < stop:
                    entries.append(entry)
        return entries[::-1]

    async def _iterate_backwards(
        self, start: int, last_index: int, entry_hash: str
    ) -> AsyncGenerator[tuple[int, bytes], None]:
        copies: dict[str, bytes] = {}
        for index in range(last_index, start - 1, -1):
            if entry_hash not in copies:
                first_index = max(start, index + 1 - PAGE_ENTRY_COUNT)
                copies = await self._find_copies(first_index, index, entry_hash)
            yield index, copies[entry_hash]
            entry_hash = LedgerEntry.from_bytes(copies[entry_hash]).previous_hash

    async def _find_copies(self, start: int, index: int, entry_hash: str) -> dict[str, bytes]:
        """Return by hash the entries from start to index of the first source with entry_hash."""
        for read_copies in self._list_readers():
            with suppress(LedgerUnavailableError):
                copies = {
                    compute_digest(item): item for item in await read_copies(start, index + 1)
                }
                if entry_hash in copies:
                    return copies
        raise LedgerUnavailableError(f"no reachable replica holds ledger entry {index}")
