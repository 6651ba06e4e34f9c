"""A signed snapshot of ReplicaFold, from which a replica starts.

The running fold reads its old checkpoints and decisions from the same file.
"""

import asyncio
import sqlite3
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, BinaryIO, Literal, cast

import structlog
from pydantic import PositiveInt, ValidationError

from ringvet.concurrency import Result
from ringvet.ledger.entry_log import EntryLogError, iterate_entries
from ringvet.ledger.ledger import CorruptEntryError
from ringvet.protocol.checkpoint_archive import CHECKPOINT_TABLE, CheckpointArchive
from ringvet.protocol.document import Digest, compute_digest
from ringvet.protocol.identity import InvalidCertificateError, Role, verify_certificate
from ringvet.protocol.ledger import LedgerEntry, describe_first_problem
from ringvet.protocol.state import MutableState, RingState
from ringvet.protocol.statements import Statement
from ringvet.protocol.tables import Tables
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.counters import LedgerCounters
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.fold_database import (
    ROW_SUM_MODULUS,
    FoldDatabase,
    StoredRows,
    UnusableSnapshotError,
    remove_database,
    write_head,
)
from ringvet.replica.fold_rows import create_row_sources
from ringvet.replica.history import EvidenceHead
from ringvet.replica.log import RingLog
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import DiskFullError, sync_directory
from ringvet.transport.credentials import Credentials

logger = structlog.get_logger()

SNAPSHOT_INTERVAL_ENTRIES = 4096
MAX_UNSTORED_CHECKPOINT_COUNT = 16_384
"""Only a deep flag changes so many between two snapshots."""
SCRUB_INTERVAL_SECONDS = 6 * 3600
SCRUB_ROW_COUNT = 1024
SCRUB_PAUSE_SECONDS = 0.01
ERROR_POLL_SECONDS = 1.0
OUTGOING_FILE_NAME = "outgoing"
UNUSABLE_SNAPSHOT_ERRORS = (OSError, UnusableSnapshotError, EntryLogError, CorruptEntryError)
WRITE_ERRORS = (OSError, DiskFullError, sqlite3.Error)


class FoldSnapshot(Statement):
    """A replica's statement that a database holds the fold of the first length entries."""

    version: Literal[1] = 1
    """Raise it if a new field's default differs from what a fold of older entries would give."""
    certificate: str
    length: PositiveInt
    contents_digest: Digest
    row_sum: Digest
    """Of the hashes of all rows, so that a snapshot hashes only the rows that it changes."""


class FoldContents(MutableState):
    """The part of a ReplicaFold whose size does not follow the ledger's length."""

    state: RingState
    flagged_ranges: tuple[tuple[int, int], ...] = ()
    last_entry: bytes
    evidence: EvidenceHead
    counters: LedgerCounters
    replica_certificates: list[str]
    open_objects: set[str]
    garbage: set[str]

    @classmethod
    def from_fold(cls, fold: ReplicaFold) -> "FoldContents":
        assert fold.state is not None and fold.last_entry is not None
        return cls.model_construct(
            state=fold.state,
            flagged_ranges=fold.state.archive.flagged_ranges,
            last_entry=fold.last_entry.to_bytes(),
            evidence=fold.evidence.head,
            counters=fold.counters,
            replica_certificates=fold.replica_certificates,
            open_objects=fold.objects.open_objects,
            garbage=fold.objects.garbage,
        )

    def create_fold(self) -> ReplicaFold:
        fold = ReplicaFold()
        fold.state, fold.last_entry = self.state, LedgerEntry.from_bytes(self.last_entry)
        fold.state.archive = CheckpointArchive(self.state.archived_count, self.flagged_ranges)
        fold.evidence.head, fold.counters = self.evidence, self.counters
        fold.evidence.update_length(self.state)
        fold.replica_certificates = self.replica_certificates
        fold.objects.open_objects, fold.objects.garbage = self.open_objects, self.garbage
        return fold


def get_snapshot_path(ledger_path: Path) -> Path:
    return ledger_path.with_name("fold") / "snapshot"


def _list_tables(fold: ReplicaFold) -> list[Tables[Any]]:
    assert fold.state is not None
    archive, evidence = fold.state.archive, fold.evidence
    return [archive.checkpoints, archive.indexes, evidence.decisions, evidence.stored_updates]


def _attach_database(fold: ReplicaFold, database: FoldDatabase) -> list[StoredRows[Any]]:
    """Make the tables of fold read from database, and return their sources."""
    sources = create_row_sources(database)
    for tables, source in zip(_list_tables(fold), sources, strict=True):
        tables.source = source
    return sources


def read_snapshot(
    database: FoldDatabase, root_certificate: str, is_frozen: bool = False
) -> tuple[FoldSnapshot, ReplicaFold]:
    """Open database, and verify that a replica under root_certificate signed its head."""
    statement, contents = database.open(is_frozen)
    try:
        snapshot = FoldSnapshot.model_validate_json(statement)
        signer = verify_certificate(snapshot.certificate, root_certificate)
        if not (signer.role is Role.REPLICA and snapshot.is_signed_by(signer.public_key)):
            raise UnusableSnapshotError("it lacks a replica's valid signature")
        if compute_digest(contents) != snapshot.contents_digest:
            raise UnusableSnapshotError("its contents do not match their digest")
        fold = FoldContents.model_validate_json(contents).create_fold()
    except ValidationError as error:
        problem = describe_first_problem(error, "snapshot")
        raise UnusableSnapshotError(f"it is corrupt or of another version: {problem}") from error
    except (InvalidCertificateError, InvalidRecordError) as error:
        raise UnusableSnapshotError(str(error)) from error
    _attach_database(fold, database)
    return snapshot, fold


async def verify_rows(
    database: FoldDatabase, snapshot: FoldSnapshot, pause_seconds: float = 0.0
) -> None:
    """Read every row. Raise UnusableSnapshotError if one is corrupt, absent or stale."""
    row_sum, start = 0, cast(bytes | None, b"")
    while start is not None:
        page_sum, start = await asyncio.to_thread(database.compute_row_sum, start, SCRUB_ROW_COUNT)
        row_sum += page_sum
        await asyncio.sleep(pause_seconds)
    if row_sum % ROW_SUM_MODULUS != int(snapshot.row_sum, 16):
        with database.record_errors():
            raise UnusableSnapshotError("its rows are not those that were signed")


def _read_own_snapshot(
    database: FoldDatabase, ledger_path: Path, root_certificate: str, is_frozen: bool
) -> tuple[FoldSnapshot | None, ReplicaFold]:
    """Without a usable snapshot of a prefix of the ledger, close database and return no entry."""
    try:
        snapshot, fold = read_snapshot(database, root_certificate, is_frozen)
        assert fold.last_entry is not None
        if list(iterate_entries(ledger_path, fold.length - 1, 1)) != [fold.last_entry.to_bytes()]:
            raise UnusableSnapshotError(f"{ledger_path} lacks its last entry, {fold.length - 1}")
    except UNUSABLE_SNAPSHOT_ERRORS as error:
        if not isinstance(error, FileNotFoundError):
            logger.warning("fold_snapshot_ignored", reason=str(error))
        database.close()
        return None, ReplicaFold()
    return snapshot, fold


def load_fold(ledger_path: Path, root_certificate: str) -> ReplicaFold:
    """Return the fold of a prefix of the ledger, perhaps the empty one. The replica may run."""
    database = FoldDatabase(get_snapshot_path(ledger_path))
    return _read_own_snapshot(database, ledger_path, root_certificate, is_frozen=True)[1]


class SnapshotStore:
    """The only writer of a replica's snapshot. Call load first, and close last."""

    def __init__(
        self,
        ledger_path: Path,
        root_certificate: str,
        signer: Credentials,
        max_interval_entry_count: int = sys.maxsize,
    ) -> None:
        self.interval_entry_count = min(SNAPSHOT_INTERVAL_ENTRIES, max_interval_entry_count)
        self.database = FoldDatabase(get_snapshot_path(ledger_path))
        self.root_certificate = root_certificate
        self._ledger_path, self._signer = ledger_path, signer
        self._snapshot: FoldSnapshot | None = None
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="fold-snapshot")

    @property
    def length(self) -> int:
        """The number of entries that the durable snapshot covers."""
        return self._snapshot.length if self._snapshot else 0

    async def _run(self, operation: Callable[[], Result]) -> Result:
        return await asyncio.wrap_future(self._executor.submit(operation))

    async def open_copy(self) -> BinaryIO:
        """Return a consistent copy of the database in a file that is deleted once it is closed."""

        def open_copy() -> BinaryIO:
            remove_database(path := self.database.path.with_name(OUTGOING_FILE_NAME))
            try:
                path.touch(0o600)
                self.database.copy_to(path)
                return path.open("rb")
            finally:
                remove_database(path)

        return await self._run(open_copy)

    async def load(self, replacement_path: Path | None = None) -> ReplicaFold:
        """Return the stored fold. The one that an earlier call returned must not be used again."""
        return await self._run(partial(self._load, replacement_path))

    def _load(self, replacement_path: Path | None) -> ReplicaFold:
        self.database.close()
        self.database = FoldDatabase(path := self.database.path)
        if replacement_path:
            with suppress(*WRITE_ERRORS):  # Then the fold starts from what is left.
                remove_database(path)
                reach_failpoint("snapshot.before_rename")
                replacement_path.rename(path)
                sync_directory(path.parent)
        self._snapshot, fold = _read_own_snapshot(
            self.database, self._ledger_path, self.root_certificate, is_frozen=False
        )
        if self._snapshot is None:
            self.database = FoldDatabase(path)  # Its first write replaces the file.
        return fold

    def close(self) -> None:
        """Wait for a write in progress, and delete a snapshot that was found corrupt."""
        self._executor.shutdown()
        self.database.close()
        if self.database.error:
            remove_database(self.database.path)

    async def store(self, fold: ReplicaFold) -> None:
        """Make the current fold durable, and drop the stored rows from its memory."""
        assert fold.state is not None
        run_id, length = fold.state.run_id, fold.length
        contents = FoldContents.from_fold(fold).model_dump_json().encode()
        changes = [tables.copy_changes() for tables in _list_tables(fold)]
        sources = _attach_database(fold, self.database)
        rows = chain.from_iterable(map(StoredRows.encode_changes, sources, changes))

        def write_snapshot() -> None:
            row_sum = int(self._snapshot.row_sum, 16) if self._snapshot else 0
            with self.database.open_transaction() as connection:
                row_sum += self.database.write_rows(connection, rows)
                snapshot = FoldSnapshot.create(
                    self._signer,
                    run_id,
                    certificate=self._signer.certificate_pem,
                    length=length,
                    contents_digest=compute_digest(contents),
                    row_sum=f"{row_sum % ROW_SUM_MODULUS:064x}",
                )
                write_head(connection, snapshot.to_bytes(), contents)
            self._snapshot = snapshot

        await self._run(write_snapshot)
        # A flag may have replaced the tables meanwhile.
        _attach_database(fold, self.database)
        for tables, stored in zip(_list_tables(fold), changes, strict=True):
            tables.forget_changes(stored)
        logger.info("fold_snapshot_stored", length=length)

    async def store_continuously(self, log: RingLog) -> None:
        """Raises UnusableSnapshotError once the file is found corrupt."""
        await self._run(lambda: None)  # A cancelled call may have left a write in progress.
        length, flag_index, scrub_time = self.length, -1, time.monotonic()
        while True:
            if error := self.database.error:
                raise error
            if time.monotonic() >= scrub_time:
                if self._snapshot:
                    await verify_rows(self.database, self._snapshot, SCRUB_PAUSE_SECONDS)
                scrub_time = time.monotonic() + SCRUB_INTERVAL_SECONDS
            is_flag_unstored = _count_unstored_checkpoints(log) > MAX_UNSTORED_CHECKPOINT_COUNT
            if log.length >= length + self.interval_entry_count or (
                is_flag_unstored and log.state.last_flag_index != flag_index
            ):
                length, flag_index = log.length, log.state.last_flag_index
                try:
                    await self.store(log.fold)
                except WRITE_ERRORS as error:
                    logger.warning("fold_snapshot_not_stored", error=str(error))
            else:
                await log.changes.wait(ERROR_POLL_SECONDS)


def _count_unstored_checkpoints(log: RingLog) -> int:
    return len(log.state.archive.checkpoints.changes.get(CHECKPOINT_TABLE, ())) if log.length else 0
