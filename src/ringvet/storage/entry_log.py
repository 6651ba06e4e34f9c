"""A durable local sequence of ledger entries in SQLite."""

import asyncio
import sqlite3
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TypeVar

from ringvet.errors import RingvetError
from ringvet.storage.files import create_directory, sync_directory

FORMAT_VERSION = 1
WATCH_BATCH_SIZE = 64

Result = TypeVar("Result")


class EntryLogError(RingvetError):
    """The database cannot be read or written, or an append does not continue it."""


class EntryLog:
    """Entries indexed from 0. All I/O runs on one thread, in the order of the calls."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.length = 0
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="entry-log")
        self._connection: sqlite3.Connection
        self._appended = asyncio.Event()

    async def read(self, start: int, limit: int) -> list[bytes]:
        query = "SELECT data FROM entries WHERE entry_index >= ? ORDER BY entry_index LIMIT ?"
        rows = await self._run(lambda: self._connection.execute(query, (start, limit)).fetchall())
        return [data for (data,) in rows]

    async def append(self, start: int, entries: Sequence[bytes]) -> None:
        """Durably add entries at index start, which must be the length."""
        loop = asyncio.get_running_loop()

        def insert_entries() -> None:
            if start != self.length:
                raise EntryLogError(f"cannot append at index {start}: the length is {self.length}")
            with self._connection:
                self._connection.executemany(
                    "INSERT INTO entries VALUES (?, ?)", enumerate(entries, start)
                )
            self.length += len(entries)
            loop.call_soon_threadsafe(self._notify_watchers)

        await self._run(insert_entries)

    async def flush(self) -> None:
        """Wait for earlier appends, including those whose callers were cancelled."""
        await self._run(lambda: None)

    async def wait_for_length(self, length: int) -> None:
        while self.length < length:
            await self._appended.wait()

    async def watch(self, start: int) -> AsyncIterator[bytes]:
        while True:
            await self.wait_for_length(start + 1)
            for entry in await self.read(start, WATCH_BATCH_SIZE):
                start += 1
                yield entry

    def _notify_watchers(self) -> None:
        self._appended.set()
        self._appended = asyncio.Event()

    async def _run(self, operation: Callable[[], Result]) -> Result:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
        except sqlite3.Error as error:
            raise EntryLogError(f"{self.path}: {error}") from error

    def _connect(self) -> None:
        create_directory(self.path.parent)
        self._connection = sqlite3.connect(self.path)
        self._connection.execute("PRAGMA journal_mode = WAL")
        self._connection.execute("PRAGMA synchronous = FULL")
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if version == 0:
            self._connection.executescript(
                "BEGIN; CREATE TABLE entries (entry_index INTEGER PRIMARY KEY, data BLOB NOT NULL);"
                f"PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
            )
            sync_directory(self.path.parent)
        elif version != FORMAT_VERSION:
            raise RingvetError(
                f"{self.path} has format version {version}; this release reads {FORMAT_VERSION}"
            )
        query = "SELECT coalesce(max(entry_index) + 1, 0) FROM entries"
        (self.length,) = self._connection.execute(query).fetchone()

    def _disconnect(self) -> None:
        if hasattr(self, "_connection"):
            self._connection.close()


@asynccontextmanager
async def open_entry_log(path: Path) -> AsyncIterator[EntryLog]:
    """Open the database at path, and create it if it does not exist."""
    log = EntryLog(path)
    try:
        await log._run(log._connect)
        yield log
    finally:
        log._executor.submit(log._disconnect)
        log._executor.shutdown()
