"""The SQLite file of a fold snapshot: one signed head, and the rows that grow with the ledger."""

import sqlite3
import threading
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Generic

from blake3 import blake3

from ringvet.ledger.ledger import LedgerRewoundError
from ringvet.protocol.tables import Row, RowChanges
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import create_directory, sync_directory

ROW_CHECKSUM_BYTES = 8
ROW_SUM_MODULUS = 1 << 256
MAX_KEY = (1 << 64) - 1
PAGE_ROW_COUNT = 256
MAX_JOURNAL_BYTES = 16 << 20
SCHEMA = (
    "CREATE TABLE IF NOT EXISTS head (id INTEGER PRIMARY KEY, statement BLOB, contents BLOB)",
    "CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID",
)
_SELECT_ROWS = "SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM rows WHERE key "
_SELECT_ASCENDING = _SELECT_ROWS + ">= ? ORDER BY key LIMIT ?"
_SELECT_DESCENDING = _SELECT_ROWS + "<= ? ORDER BY key DESC LIMIT ?"

EncodedRow = tuple[bytes, bytes | None]
"""A key, and its payload or None to delete it."""


class UnusableSnapshotError(LedgerRewoundError):
    """The snapshot is corrupt, or is not this program's fold of a prefix of the ledger."""


def encode_key(table: str, key: int) -> bytes:
    return b"%b\0%b" % (table.encode(), key.to_bytes(8))


def _hash_row(key: bytes, payload: bytes) -> bytes:
    return blake3(b"%d:%b%b" % (len(key), key, payload)).digest()


def remove_database(path: Path) -> None:
    for suffix in ("-wal", "-shm", ""):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def write_head(connection: sqlite3.Connection, statement: bytes, contents: bytes) -> None:
    connection.execute("REPLACE INTO head VALUES (0, ?, ?)", (statement, contents))


class FoldDatabase:
    """Any thread may read. One at a time may open a transaction."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.error: UnusableSnapshotError | None = None
        """Set once a read has failed. The fold that reads this database must be given up."""
        self._reader: sqlite3.Connection | None = None
        self._read_lock = threading.Lock()
        self._inode: int | None = None

    def _connect(
        self,
    ) -> sqlite3.Connection:
        uri = f"{self.path.absolute().as_uri()}?mode=rw"
        return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)

    @contextmanager
    def record_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, ValueError, zlib.error, UnusableSnapshotError) as error:
            self.error = UnusableSnapshotError(f"cannot read {self.path}: {error}")
            raise self.error from error

    def _select(self, query: str, *arguments: object) -> list[tuple[bytes, bytes]]:
        with self._read_lock, self.record_errors():
            return self._reader.execute(query, arguments).fetchall() if self._reader else []

    def _verify_row(self, key: bytes, value: bytes | None) -> bytes:
        """Return the row's hash."""
        value = value or b""
        row_hash = _hash_row(key or b"", value[ROW_CHECKSUM_BYTES:])
        if row_hash[:ROW_CHECKSUM_BYTES] != value[:ROW_CHECKSUM_BYTES]:
            with self.record_errors():
                raise UnusableSnapshotError(f"row {key!r} does not match its checksum")
        return row_hash

    def open(self, is_frozen: bool = False) -> tuple[bytes, bytes]:
        """Return the head's statement and contents. If is_frozen, later writes stay invisible."""
        self._inode = self.path.stat().st_ino
        with self.record_errors():
            self._reader = self._connect()
        if is_frozen:
            self._select("BEGIN")
        query = "SELECT CAST(statement AS BLOB), CAST(contents AS BLOB) FROM head"
        statement, contents = next(iter(self._select(query)), (b"", b""))
        return statement or b"", contents or b""

    def close(self) -> None:
        """Later reads fail, and do not return an empty result."""
        with self._read_lock:
            if self._reader:
                self._reader.close()

    def iterate_range(
        self, start: bytes, prefix: bytes, is_descending: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """Yield each key from start on, while it has prefix, with its verified payload."""
        queries = [_SELECT_ASCENDING, _SELECT_DESCENDING][:: -1 if is_descending else 1]
        # A search that a corrupt key misdirects ends beside that key, on either side.
        for key, value in self._select(queries[1], start, 1):
            self._verify_row(key, value)
        limit, query = 1, queries[0]
        while rows := self._select(query, start, limit):
            for key, value in rows:
                self._verify_row(key, value)
                if not key.startswith(prefix):
                    return
                yield key, value[ROW_CHECKSUM_BYTES:]
            start, limit = rows[-1][0], min(4 * limit, PAGE_ROW_COUNT)
            query = query.replace("= ?", " ?")  # The later pages exclude start.

    def compute_row_sum(self, start: bytes, limit: int) -> tuple[int, bytes | None]:
        """Return the sum of the hashes of up to limit rows, and the start of the next ones."""
        rows = self._select(_SELECT_ASCENDING, start, limit)
        row_sum = sum(int.from_bytes(self._verify_row(*row)) for row in rows)
        return row_sum, rows[-1][0] + b"\0" if rows else None

    @contextmanager
    def open_transaction(self) -> Iterator[sqlite3.Connection]:
        if not self.path.exists() or self.path.stat().st_ino != self._inode:
            self._create_file()
        with closing(self._connect()) as connection:
            connection.execute("PRAGMA synchronous = FULL")
            connection.execute(f"PRAGMA journal_size_limit = {MAX_JOURNAL_BYTES}")
            connection.execute("BEGIN IMMEDIATE")
            yield connection
            reach_failpoint("snapshot.before_commit")
            connection.execute("COMMIT")
            with suppress(sqlite3.Error):  # The rows are committed even on a full disk.
                connection.execute("PRAGMA wal_checkpoint(PASSIVE)")

    def write_rows(self, connection: sqlite3.Connection, rows: Iterator[EncodedRow]) -> int:
        """Return the change in the sum of all row hashes."""
        pages = iter(lambda: dict(islice(rows, PAGE_ROW_COUNT)), {})
        return sum(self._write_page(connection, page) for page in pages)

    def _write_page(self, connection: sqlite3.Connection, page: dict[bytes, bytes | None]) -> int:
        """Each statement waits for the GIL, so there are few."""
        marks = ",".join("?" * len(page))
        # DELETE ... RETURNING needs SQLite 3.35, which RHEL 9 and Debian 11 lack.
        old_rows = connection.execute(f"{_SELECT_ROWS}IN ({marks})", [*page]).fetchall()
        if old_rows:
            connection.execute(f"DELETE FROM rows WHERE key IN ({marks})", [*page])
        change = -sum(int.from_bytes(self._verify_row(*row)) for row in old_rows)
        values: list[bytes] = []
        for key, payload in page.items():
            if payload is not None:
                change += int.from_bytes(row_hash := _hash_row(key, payload))
                values += key, row_hash[:ROW_CHECKSUM_BYTES] + payload
        if values:
            marks = ",".join(["(?,?)"] * (len(values) // 2))
            connection.execute(f"INSERT INTO rows VALUES {marks}", values)
        return change

    def _create_file(self) -> None:
        """A file that was deleted while it was open is copied from the connection."""
        create_directory(self.path.parent, 0o700)
        remove_database(self.path)
        self.path.touch(0o600)
        connection = self._connect()
        try:
            with self._read_lock:
                if self._reader:
                    self._reader.backup(connection)
                for statement in ("PRAGMA journal_mode = WAL", *SCHEMA):
                    connection.execute(statement)
                connection.execute("SELECT 1 FROM head").fetchall()
                sync_directory(self.path.parent)
                self._reader, connection = connection, self._reader or sqlite3.connect(":memory:")
                self._inode = self.path.stat().st_ino
        finally:
            connection.close()

    def copy_to(self, path: Path) -> None:
        """Write a consistent copy in a single file."""
        with closing(self._connect()) as source, closing(sqlite3.connect(path)) as target:
            target.execute("PRAGMA synchronous = OFF")
            source.backup(target)


@dataclass(frozen=True)
class StoredRows(Generic[Row]):
    """Implements protocol.tables.RowSource."""

    database: FoldDatabase
    encode: Callable[[Row], bytes]
    decode: Callable[[bytes], Row]

    def _decode_row(self, payload: bytes) -> Row:
        with self.database.record_errors():
            return self.decode(payload)

    def read_row(self, table: str, key: int) -> Row | None:
        if not 0 <= key <= MAX_KEY:
            return None
        encoded_key = encode_key(table, key)
        for _, payload in self.database.iterate_range(encoded_key, encoded_key):
            return self._decode_row(payload)
        return None

    def iterate_rows(
        self, table: str, start: int, is_descending: bool
    ) -> Iterator[tuple[int, Row]]:
        if start < 0 and is_descending:
            return
        first_key = encode_key(table, min(max(start, 0), MAX_KEY))
        for key, payload in self.database.iterate_range(first_key, first_key[:-8], is_descending):
            yield int.from_bytes(key[-8:]), self._decode_row(payload)

    def encode_changes(self, changes: RowChanges[Row]) -> Iterator[EncodedRow]:
        for table, rows in changes.items():
            for key, row in rows.items():
                yield encode_key(table, key), None if row is None else self.encode(row)
