"""The embedded ledger of a single replica."""

import asyncio
from collections.abc import AsyncIterator

from ringvet.ledger.entry_log import EntryLog, EntryLogError
from ringvet.ledger.ledger import LeadershipLostError, check_entry_size

FAILURE_DELAY_SECONDS = 0.5


class SqliteLedger:
    """Implements ledger.ledger.Ledger for the one process that has the database open."""

    def __init__(self, log: EntryLog, replica_name: str) -> None:
        self.log = log
        self._replica_name = replica_name
        self._leadership: SqliteLeadership | None = None

    async def get_length(self) -> int:
        return self.log.length

    async def read(self, start: int, limit: int) -> list[bytes]:
        return await self.log.read(start, limit)

    def watch(self, start: int) -> AsyncIterator[bytes]:
        return self.log.watch(start)

    async def acquire_leadership(self) -> "SqliteLeadership":
        while self._leadership is not None and not self._leadership.ended.is_set():
            await self._leadership.wait_until_lost()
        await self.log.flush()
        self._leadership = SqliteLeadership(self.log)
        return self._leadership

    def end_term(self) -> None:
        if self._leadership:
            self._leadership.ended.set()

    async def get_leader(self) -> str | None:
        is_leading = self._leadership is not None and not self._leadership.ended.is_set()
        return self._replica_name if is_leading else None


class SqliteLeadership:
    def __init__(self, log: EntryLog) -> None:
        self._log = log
        self.ended = asyncio.Event()

    async def append(self, index: int, entry: bytes) -> None:
        check_entry_size(entry)
        if self.ended.is_set():
            raise LeadershipLostError("the term has ended")
        try:
            await self._log.append(index, [entry])
        except EntryLogError as error:
            # The next term starts at once, so a full disk would otherwise be retried in a loop.
            await asyncio.sleep(FAILURE_DELAY_SECONDS)
            self.ended.set()
            raise LeadershipLostError(str(error)) from error

    async def wait_until_lost(self) -> None:
        await self.ended.wait()

    async def resign(self) -> None:
        self.ended.set()
