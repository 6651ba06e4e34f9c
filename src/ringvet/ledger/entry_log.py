"""A durable local sequence of committed ledger entries in SQLite."""

import asyncio
import os
import sqlite3
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from pathlib import Path
from shutil import rmtree
from tempfile import TemporaryDirectory, TemporaryFile
from typing import TypeVar

import structlog

from ringvet.concurrency import ChangeNotifier
from ringvet.errors import RingvetError
from ringvet.ledger.ledger import (
    MAX_ENTRY_BYTES,
    CorruptEntryError,
    LedgerUnavailableError,
    add_checksum,
    strip_checksum,
)
from ringvet.ledger.length_file import load_length, store_length
from ringvet.ledger.segments import ArchivedPrefix, SegmentReader, SegmentStore
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import (
    DiskFullError,
    choose_archive_path,
    create_directory,
    sync_directory,
    write_atomically,
)

FORMAT_VERSION = 1
PREFIX_FORMAT_VERSION = 2
"""Of a log with an archived prefix, which earlier releases would take for corruption."""
PREFIX_ROW_INDEX, PREFIX_CHECKSUM_INDEX = -1, (1 << 64) - 1
ARCHIVE_RETRY_SECONDS = 1.0
WATCH_BATCH_SIZE = 64
VERIFIED_TAIL_LENGTH = 4096
"""The newest entries, whose checksums are verified before the log opens."""
SCRUB_INTERVAL_SECONDS = 0.01
MAX_FORMAT_VERSION = 255
"""Any other user_version is damage, and not the format of a later release."""
# The statements are fixed, so only a damaged header or schema makes one invalid.
_CORRUPTION_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
)
_DATABASE_ERRORS = (sqlite3.Error, CorruptEntryError, UnicodeDecodeError)
"""SQLite quotes a damaged schema in its message, which Python then fails to decode."""

Result = TypeVar("Result")

logger = structlog.get_logger()


class EntryLogError(RingvetError):
    """The database cannot be read or written, or an append does not continue it."""


class EntriesArchivedError(EntryLogError):
    def __init__(self, path: Path, index: int, prefix: ArchivedPrefix) -> None:
        super().__init__(f"entry {index} of {path} has moved to the archives")
        self.prefix = prefix


class RepairFailedError(EntryLogError):
    """The intact prefix of a corrupt database could not be copied. The database is unchanged."""

    def __init__(self, path: Path, cause: Exception) -> None:
        self.required_byte_count = path.stat().st_size
        super().__init__(
            f"cannot repair {path}: {cause}. "
            f"The repair needs up to {self.required_byte_count:,} more bytes of free space"
        )


def connect_database(path: Path) -> sqlite3.Connection:
    """Open the database at path, and create it if it does not exist."""
    create_directory(path.parent)
    connection = sqlite3.connect(path)
    try:
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version == 0:
            connection.executescript(
                "BEGIN; CREATE TABLE entries (entry_index INTEGER PRIMARY KEY, data BLOB NOT NULL);"
                f"PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
            )
            sync_directory(path.parent)
        elif not 0 < version <= MAX_FORMAT_VERSION:
            raise CorruptEntryError(f"{path} has the invalid format version {version}")
        elif version > PREFIX_FORMAT_VERSION:
            raise EntryLogError(
                f"{path} has format version {version}; "
                f"this release reads up to {PREFIX_FORMAT_VERSION}"
            )
    except BaseException:
        connection.close()
        raise
    return connection


def select_entries(connection: sqlite3.Connection, start: int, limit: int = -1) -> Iterator[bytes]:
    """Yield verified entries from one snapshot of the database, or raise CorruptEntryError."""
    query = (
        "SELECT entry_index, CAST(data AS BLOB) FROM entries "
        "WHERE entry_index >= ? ORDER BY entry_index LIMIT ?"
    )
    for index, (stored_index, data) in enumerate(connection.execute(query, (start, limit)), start):
        yield strip_checksum(index, data if stored_index == index and data else b"")


def select_prefix(connection: sqlite3.Connection) -> ArchivedPrefix:
    """Entries from its length on must be stored. Without its row, that is from index 0."""
    query = "SELECT CAST(data AS BLOB) FROM entries WHERE entry_index = ?"
    if (row := connection.execute(query, (PREFIX_ROW_INDEX,)).fetchone()) is None:
        return ArchivedPrefix()
    try:
        return ArchivedPrefix.model_validate_json(
            strip_checksum(PREFIX_CHECKSUM_INDEX, row[0] or b"")
        )
    except CorruptEntryError:
        raise CorruptEntryError("the list of archived segments is corrupt") from None


def write_prefix(connection: sqlite3.Connection, prefix: ArchivedPrefix) -> None:
    """Replace the entries that prefix covers by prefix, in one transaction."""
    with connection:
        connection.execute("DELETE FROM entries WHERE entry_index < ?", (prefix.length,))
        row = PREFIX_ROW_INDEX, add_checksum(PREFIX_CHECKSUM_INDEX, prefix.to_bytes())
        connection.execute("INSERT INTO entries VALUES (?, ?)", row)
        connection.execute(f"PRAGMA user_version = {PREFIX_FORMAT_VERSION}")
        reach_failpoint("ledger.before_prefix_commit")


def _select_length(connection: sqlite3.Connection, prefix: ArchivedPrefix) -> int:
    (last_index,) = connection.execute("SELECT max(entry_index) FROM entries").fetchone()
    return max(prefix.length, 0 if last_index is None else last_index + 1)


def _select_intact_entries(
    connection: sqlite3.Connection, start: int, stop: int
) -> dict[int, bytes]:
    """Query each index by itself, so that a damaged page hides only its own entries."""
    entries: dict[int, bytes] = {}
    for index in range(start, stop):
        with suppress(*_DATABASE_ERRORS):
            entries.update(enumerate(select_entries(connection, index, 1), index))
    return entries


def insert_entries(connection: sqlite3.Connection, start: int, entries: Iterable[bytes]) -> None:
    rows = ((index, add_checksum(index, entry)) for index, entry in enumerate(entries, start))
    with connection:
        connection.executemany("INSERT INTO entries VALUES (?, ?)", rows)


def _connect_existing(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True)


def _read_corrupt_databases(path: Path, start: int, stop: int) -> list[tuple[int, bytes]]:
    """Return the intact entries of a range in the databases that repairs of path have archived."""
    entries: list[tuple[int, bytes]] = []
    for archive_path in path.parent.glob(f"{path.name}.corrupt-*[0-9]"):
        with suppress(sqlite3.Error), closing(_connect_existing(archive_path)) as connection:
            entries += _select_intact_entries(connection, start, stop).items()
    return entries


def load_prefix(path: Path) -> ArchivedPrefix:
    """Return what the existing database at path, which may be in use, has moved to archives."""
    try:
        with closing(_connect_existing(path)) as source:
            return select_prefix(source)
    except sqlite3.Error as error:
        raise EntryLogError(f"cannot read {path}: {error}") from error


def iterate_entries(path: Path, start: int = 0, limit: int = -1) -> Iterator[bytes]:
    """Yield the verified entries of the existing database at path, which may be in use.

    A negative start counts from the end. Raises EntriesArchivedError for too low a start.
    """
    try:
        with closing(_connect_existing(path)) as source:
            source.execute("BEGIN")
            prefix = select_prefix(source)
            if start < 0:
                start = max(0, _select_length(source, prefix) + start)
            if start < prefix.length - 1:
                raise EntriesArchivedError(path, start, prefix)
            if start < prefix.length and limit:
                yield prefix.last_entry
                start, limit = start + 1, limit - 1
            yield from select_entries(source, start, limit)
    except sqlite3.Error as error:
        raise EntryLogError(f"cannot read {path}: {error}") from error


def archive_database(path: Path, label: str) -> Path:
    """Rename the closed database at path and its journal. Return the new path."""
    archive_path = choose_archive_path(path, label)
    _rename_database_files(path, archive_path, ("-shm", "-wal", ""))
    sync_directory(path.parent)
    return archive_path


def _rename_database_files(path: Path, archive_path: Path, suffixes: Iterable[str]) -> None:
    for suffix in suffixes:
        with suppress(FileNotFoundError):
            Path(f"{path}{suffix}").rename(f"{archive_path}{suffix}")


def get_incomplete_marker_path(path: Path) -> Path:
    """Return the file that exists while the database at path is known to be only a prefix."""
    return Path(f"{path}.incomplete")


def is_restored_from_backup(path: Path) -> bool:
    """A restore leaves the incomplete marker empty, and a repair does not."""
    try:
        return not get_incomplete_marker_path(path).read_bytes()
    except FileNotFoundError:
        return False


def _is_corruption(error: Exception, path: Path) -> bool:
    """Return whether the content of the file at path caused error, and not its environment."""
    if not isinstance(error, sqlite3.Error):
        return True
    code = getattr(error, "sqlite_errorcode", 0)
    # One byte of the header marks a database as read-only.
    is_marked_read_only = code == sqlite3.SQLITE_READONLY and os.access(path, os.W_OK)
    is_wal_truncated = code == sqlite3.SQLITE_IOERR_SHORT_READ
    return code & 0xFF in _CORRUPTION_CODES or is_marked_read_only or is_wal_truncated


@contextmanager
def _suppress_corruption(path: Path) -> Iterator[None]:
    """An error of the environment is raised, since the entries after it may be intact."""
    try:
        yield
    except (EntryLogError, *_DATABASE_ERRORS) as error:
        if isinstance(cause := error.__cause__, sqlite3.Error) and not _is_corruption(cause, path):
            raise


def _iterate_intact_entries(path: Path, start: int) -> Iterator[bytes]:
    with _suppress_corruption(path):
        yield from iterate_entries(path, start)


@contextmanager
def _create_temporary_database(
    path: Path, prefix: ArchivedPrefix, entries: Iterable[bytes]
) -> Iterator[tuple[Path, int]]:
    """Yield a closed database that can be renamed to path, and its number of entries."""
    for stale_directory in path.parent.glob(".repair-*"):
        rmtree(stale_directory)
    with TemporaryDirectory(prefix=".repair-", dir=path.parent) as directory:
        copy_path = Path(directory) / path.name
        with closing(connect_database(copy_path)) as connection:
            connection.execute("PRAGMA journal_mode = DELETE")  # No entry may stay in a WAL file.
            if prefix.length:
                write_prefix(connection, prefix)
            insert_entries(connection, prefix.length, entries)
            entry_count = _select_length(connection, prefix)
        yield copy_path, entry_count


def _replace_database(path: Path, cause: str) -> int:
    """Replace the closed, corrupt database at path by its intact prefix, and return its length."""
    prefix = ArchivedPrefix()
    with _suppress_corruption(path):
        prefix = load_prefix(path)
    entries = _iterate_intact_entries(path, prefix.length)
    # The copy comes first, so that a full disk or a crash leaves the intact entries at path.
    with _create_temporary_database(path, prefix, entries) as (copy_path, entry_count):
        if not is_restored_from_backup(path):
            write_atomically(get_incomplete_marker_path(path), b"repaired\n")
        archive_path = choose_archive_path(path, "corrupt")
        archive_path.hardlink_to(path)  # A rename would leave a moment without a database.
        _rename_database_files(path, archive_path, ("-shm", "-wal"))
        copy_path.rename(path)
    sync_directory(path.parent)
    logger.error("ledger_file_corrupt", error=cause, archive_path=str(archive_path))
    return entry_count


def _repair_database(path: Path, cause: str) -> int:
    """Call _replace_database, and raise RepairFailedError if it fails."""
    try:
        return _replace_database(path, cause)
    except (sqlite3.Error, EntryLogError, DiskFullError, OSError) as error:
        raise RepairFailedError(path, error) from error


def _read_inodes(path: Path) -> list[int | None]:
    return [item.stat().st_ino if item.exists() else None for item in (path, Path(f"{path}-wal"))]


def _count_entries(path: Path, tail_length: int) -> int:
    """Verify the last tail_length entries. A corrupt database is replaced by its intact prefix."""
    try:
        with closing(connect_database(path)) as connection:
            prefix = select_prefix(connection)
            start = max(prefix.length, _select_length(connection, prefix) - 1 - tail_length)
            return start + sum(1 for _ in select_entries(connection, start))
    except _DATABASE_ERRORS as error:
        if not _is_corruption(error, path):
            raise
        cause = str(error)
    return _repair_database(path, cause)


class EntryLog:
    """Entries indexed from 0. All I/O runs on one thread, in the order of the calls.

    A read of the archived prefix raises LedgerUnavailableError while no archive answers.
    """

    def __init__(
        self, path: Path, archives: SegmentStore | None = None, is_only_copy: bool = False
    ) -> None:
        """With is_only_copy, no peer would replace lost entries, so a length file exposes them."""
        self.path, self._is_only_copy = path, is_only_copy
        self.length = 0
        self.prefix = ArchivedPrefix()
        self.archives = archives
        self._own_segments = SegmentReader(archives)
        self._client_segments = SegmentReader(archives)
        self.write_error: str | None = None
        """Why the last append failed, until one succeeds or probe_write does."""
        self.corruption_found = asyncio.Event()
        """Once it is set, close the log, which keeps the intact prefix, and open it again."""
        self.repair_error: RepairFailedError | None = None
        """Set when the log has closed without repairing the corruption that it found."""
        self.repair_entries: Callable[[int, int], Awaitable[None]] | None = None
        """Gets the range of a read that found a corrupt entry, before corruption_found is set."""
        self._corruption_cause = ""
        self._inodes: list[int | None] = []
        """Those of the files that the connection has open. A reader may create a new, empty WAL."""
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="entry-log")
        self._connection: sqlite3.Connection
        self._changes = ChangeNotifier()

    async def read(self, start: int, limit: int, is_for_client: bool = False) -> list[bytes]:
        """With is_for_client, a download from the archives delays none for this replica itself."""
        segments = self._client_segments if is_for_client else self._own_segments
        entries: list[bytes] = []
        while (count := limit - len(entries)) > 0:
            if (index := start + len(entries)) < self.prefix.length:
                entries += await segments.read(self.prefix, index, count)
            elif (stored := await self._read_stored(index, count)) is not None:
                return entries + stored
        return entries

    async def _read_stored(self, start: int, limit: int) -> list[bytes] | None:
        """Return None if the entry start has moved to the archives."""

        def select_range() -> list[bytes] | None:
            if start < self.prefix.length:
                return None
            return list(select_entries(self._connection, start, limit))

        if self.repair_entries:
            with self._translate_errors(), suppress(CorruptEntryError):
                return await asyncio.wrap_future(self._executor.submit(select_range))
            await self.repair_entries(start, start + limit)
        return await self._run(select_range)

    async def read_intact_entries(self, start: int, stop: int) -> dict[int, bytes]:
        return await self._run(lambda: _select_intact_entries(self._connection, start, stop))

    async def read_copies(self, start: int, stop: int) -> list[bytes]:
        """Return the intact entries of a range here and in the corrupt archives, newest first."""
        archived = await asyncio.to_thread(_read_corrupt_databases, self.path, start, stop)
        current = await self.read_intact_entries(start, min(stop, self.length))
        return [entry for _, entry in sorted({*current.items(), *archived}, reverse=True)]

    async def overwrite_entry(self, index: int, entry: bytes) -> bool:
        """Replace the corrupt value of an existing row, and return whether that succeeded."""

        def update_row() -> bool:
            with suppress(sqlite3.Error), self._connection:
                query = "UPDATE entries SET data = ? WHERE entry_index = ?"
                cursor = self._connection.execute(query, (add_checksum(index, entry), index))
                return cursor.rowcount == 1
            return False

        return await self._run(update_row)

    async def verify_old_entries(self) -> None:
        """Slowly verify every stored entry, while peers can replace a corrupt one."""
        # SQLite's page cache would hide damage to the file.
        await self._run(lambda: self._connection.execute("PRAGMA shrink_memory").fetchall())
        await self._run(self._repair_prefix)
        start, stop = self.prefix.length, self.length
        while start < stop and not self.corruption_found.is_set():
            await self._read_stored(start, WATCH_BATCH_SIZE)
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)
            start = max(start + WATCH_BATCH_SIZE, self.prefix.length)

    def _repair_prefix(self) -> None:
        with suppress(CorruptEntryError):
            if select_prefix(self._connection) == self.prefix:
                return
        write_prefix(self._connection, self.prefix)
        logger.error("ledger_entry_repaired", index=PREFIX_ROW_INDEX, path=str(self.path))

    async def replace_prefix(self, prefix: ArchivedPrefix) -> None:
        """Delete the entries that prefix covers. If it is the longer, the log then ends with it.

        Call only with a prefix of the ledger that this log holds, whose segments are redundant.
        """
        loop = asyncio.get_running_loop()

        def extend_prefix() -> None:
            if prefix.length > self.prefix.length:
                write_prefix(self._connection, prefix)
                self.prefix, self.length = prefix, max(self.length, prefix.length)
                loop.call_soon_threadsafe(self._changes.notify)

        await self._run(extend_prefix)

    async def append(self, start: int, entries: Sequence[bytes]) -> None:
        """Durably add entries at index start, which must be the length."""
        loop = asyncio.get_running_loop()

        def append_entries() -> None:
            if start != self.length:
                raise EntryLogError(f"cannot append at index {start}: the length is {self.length}")
            try:
                reach_failpoint("ledger.before_write")
                insert_entries(self._connection, start, entries)
            except sqlite3.Error as error:
                self.write_error = f"{self.path}: {error}"
                raise
            if self._is_only_copy:
                store_length(self.path, start + len(entries))
            self.write_error = None
            self.length += len(entries)
            loop.call_soon_threadsafe(self._changes.notify)

        await self._run(append_entries)

    async def probe_write(self) -> None:
        """Clear write_error if the disk takes an entry again, since no append may follow."""

        def write_probe_file() -> None:
            with suppress(OSError, sqlite3.Error), TemporaryFile(dir=self.path.parent) as file:
                reach_failpoint("ledger.before_write")
                os.posix_fallocate(file.fileno(), 0, MAX_ENTRY_BYTES)
                # This commits a page, and so fails if the fault is in the database's own files.
                version = PREFIX_FORMAT_VERSION if self.prefix.length else FORMAT_VERSION
                self._connection.execute(f"PRAGMA user_version = {version}")
                self.write_error = None

        if self.write_error:
            await self._run(write_probe_file)

    async def rewrite_deleted_files(self) -> None:
        """Copy the database from the open connection if its file or its WAL was deleted."""

        def rewrite_database() -> None:
            wal_path = Path(f"{self.path}-wal")
            if _read_inodes(self.path) == self._inodes:
                return
            create_directory(self.path.parent, 0o700)
            entries = select_entries(self._connection, self.prefix.length)
            with _create_temporary_database(self.path, self.prefix, entries) as (copy_path, _):
                wal_path.unlink(missing_ok=True)
                Path(f"{self.path}-shm").unlink(missing_ok=True)
                copy_path.rename(self.path)
            sync_directory(self.path.parent)
            old_connection, self._connection = self._connection, connect_database(self.path)
            old_connection.close()
            self._inodes = _read_inodes(self.path)
            logger.error("ledger_file_rewritten", path=str(self.path))

        try:
            await self._run(rewrite_database)
        except (EntryLogError, DiskFullError, OSError) as error:
            logger.error("ledger_file_not_rewritten", error=str(error))

    async def flush(self) -> None:
        """Wait for earlier appends, including those whose callers were cancelled."""
        await self._run(lambda: None)

    async def wait_for_length(self, length: int) -> None:
        await self._changes.wait_until(lambda: self.length >= length)

    async def watch(self, start: int) -> AsyncIterator[bytes]:
        while True:
            await self.wait_for_length(start + 1)
            try:
                entries = await self.read(start, WATCH_BATCH_SIZE)
            except LedgerUnavailableError as error:
                logger.warning("ledger_segment_unavailable", error=str(error))
                await asyncio.sleep(ARCHIVE_RETRY_SECONDS)
                continue
            for entry in entries:
                start += 1
                yield entry

    async def _run(self, operation: Callable[[], Result]) -> Result:
        with self._translate_errors():
            return await asyncio.get_running_loop().run_in_executor(self._executor, operation)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except _DATABASE_ERRORS as error:
            if _is_corruption(error, self.path):
                self._corruption_cause = str(error)
                self.corruption_found.set()
            raise EntryLogError(f"{self.path}: {error}") from error

    def _connect(self) -> None:
        self.length = _count_entries(self.path, VERIFIED_TAIL_LENGTH)
        self._connection = connect_database(self.path)
        self.prefix = select_prefix(self._connection)
        self._inodes = _read_inodes(self.path)
        if self._is_only_copy:
            self._check_length()

    def _check_length(self) -> None:
        if self.length < (committed_length := load_length(self.path)):
            cause = f"{self.path} has {self.length} of its {committed_length} committed entries"
            logger.error("ledger_file_corrupt", error=cause)
            if not (marker_path := get_incomplete_marker_path(self.path)).exists():
                write_atomically(marker_path, b"truncated\n")
        store_length(self.path, self.length)

    def _disconnect(self) -> None:
        if hasattr(self, "_connection"):
            self._connection.close()
        if self.corruption_found.is_set():
            try:  # The next open may not find the damage.
                _repair_database(self.path, self._corruption_cause)
            except RepairFailedError as error:
                self.repair_error = error


@asynccontextmanager
async def open_entry_log(
    path: Path, archives: SegmentStore | None = None, is_only_copy: bool = False
) -> AsyncIterator[EntryLog]:
    log = EntryLog(path, archives, is_only_copy)
    try:
        await log._run(log._connect)
        yield log
    finally:
        log._executor.submit(log._disconnect)
        log._executor.shutdown()
