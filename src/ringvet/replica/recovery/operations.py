"""What an operator does to a replica's state directory: restore, recover and replace."""

import asyncio
import itertools
import shutil
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import structlog

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.kits import load_charter
from ringvet.consortium.service import lock_kit
from ringvet.errors import RingvetError
from ringvet.ledger.entry_log import (
    EntryLogError,
    connect_database,
    get_incomplete_marker_path,
    insert_entries,
    iterate_entries,
    select_prefix,
    write_prefix,
)
from ringvet.ledger.etcd_process import remove_member_data
from ringvet.ledger.etcd_settings import DATA_DIRECTORY_NAME
from ringvet.ledger.ledger import CorruptEntryError
from ringvet.ledger.segments import ArchivedPrefix
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry, validate_entry
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.archiving.progress_file import save_archive_progress
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.fold_database import UnusableSnapshotError, remove_database
from ringvet.replica.fold_snapshot import get_snapshot_path
from ringvet.replica.recovery.backup_archives import list_lost_ids
from ringvet.replica.recovery.backup_files import (
    ABANDONED_BACKUP_PREFIX,
    EARLIER_BACKUP_ADVICE,
    EARLIER_BACKUP_DIRECTORY,
    LEDGER_FILE,
    MANIFEST_FILE,
    BackupError,
    BackupManifest,
    BackupSnapshot,
    IncompleteBackupError,
    create_manifest,
    iterate_backup_entries,
    load_manifest,
)
from ringvet.replica.recovery.backup_objects import ObjectCopy, load_copy_progress
from ringvet.replica.recovery.backup_segments import SegmentCopy, open_verified_snapshot
from ringvet.replica.recovery.layout import RecoveryRequest, StateLayout
from ringvet.replica.recovery.stored_ledger import iterate_ledger, read_ledger_page
from ringvet.storage.files import (
    choose_archive_path,
    create_directory,
    open_atomically,
    refuse_root_in_foreign_directory,
    sync_directory,
    write_atomically,
)
from ringvet.storage.objects import ObjectStore
from ringvet.transport.credentials import Credentials

logger = structlog.get_logger()

STATE_FILE_PATTERNS = (
    "ledger.sqlite*",
    "objects",
    "fold",
    "etcd",
    "etcd.*",
    "etcd-trusted.pem",
    "epoch.json",
    "recovery-requested",
)


def _fold_entries(fold: ReplicaFold, entries: Iterable[bytes]) -> None:
    for entry in map(LedgerEntry.from_bytes, entries):
        fold.apply_entry(validate_entry(fold.state, entry), entry)


@contextmanager
def _lock_replica(config: ReplicaConfig) -> Iterator[None]:
    """Take both locks of `replica run`. Deleting state_directory itself removes its lock."""
    with (
        StateLayout(config.state_directory).lock(),
        lock_kit(config.kit_directory) if config.kit_directory.exists() else nullcontext(),
    ):
        yield


@dataclass(frozen=True)
class BackupLedger:
    """A backup's ledger file. prefix is empty unless the file lacks one of its segments."""

    path: Path
    file: BinaryIO
    """The file at path, or a repaired copy."""
    prefix: ArchivedPrefix

    @property
    def first_index(self) -> int:
        return max(0, self.prefix.length - 1)

    def iterate_entries(self, start: int, stop: int | None = None) -> Iterator[bytes]:
        offset = sum(segment.byte_count for segment in self.prefix.segments)
        entries = itertools.chain(
            filter(None, [self.prefix.last_entry]), iterate_backup_entries(self.file, offset)
        )
        first_index = self.first_index
        return itertools.islice(entries, start - first_index, stop and stop - first_index)


def _verify_chain(ledger: BackupLedger, fold: ReplicaFold) -> None:
    """Raise BackupError unless the entries that the snapshot fold covers lead to its last one."""
    index, entry_hash = ledger.first_index, ""
    for entry in ledger.iterate_entries(index, fold.length):
        if entry_hash.encode() not in entry:
            break
        index, entry_hash = index + 1, compute_digest(entry)
    if not fold.state or entry_hash != fold.state.head_hash:
        raise BackupError(f"{ledger.path} is damaged at or before entry {index}")


@contextmanager
def _open_backup(
    config: ReplicaConfig, directory: Path, manifest: BackupManifest
) -> Iterator[tuple[BackupLedger, ReplicaFold]]:
    """Yield the ledger, with the fold that it continues: the empty one, or a snapshot's."""
    segments = SegmentCopy(config, ledger_path := directory / LEDGER_FILE, manifest.segments)
    with segments.open_repaired_file() as file:
        if not (segments.absent_ranges and (snapshot := manifest.snapshot)):
            yield BackupLedger(ledger_path, file, ArchivedPrefix()), ReplicaFold()
            return
        logger.warning("backup_lacks_entries", entries=segments.describe_absent_entries())
        prefix = ArchivedPrefix(segments=manifest.segments, last_entry=snapshot.last_archived_entry)
        ledger, root = (
            BackupLedger(ledger_path, file, prefix),
            load_charter(config.kit_directory).root_certificate,
        )
        # SQLite writes beside the file that it opens, and the backup may be read-only.
        path = get_snapshot_path(StateLayout(config.state_directory).ledger_path)
        try:
            _copy_database(directory / snapshot.file_name, path := path.with_name("incoming"))
            with open_verified_snapshot(path, root) as fold:
                _verify_chain(ledger, fold)
                yield ledger, fold
        except UnusableSnapshotError as error:
            raise BackupError(f"cannot use {directory / snapshot.file_name}: {error}") from error
        finally:
            remove_database(path)


def _copy_database(source_path: Path, target_path: Path) -> None:
    create_directory(target_path.parent, 0o700)
    remove_database(target_path)
    with source_path.open("rb") as source, open_atomically(target_path, 0o600) as target:
        shutil.copyfileobj(source, target)


def _fold_backup(ledger: BackupLedger, fold: ReplicaFold, manifest: BackupManifest) -> None:
    """Fold every line. An interrupted backup can leave more or fewer than manifest counts."""
    lines = ledger.iterate_entries(fold.length)
    try:
        _fold_entries(fold, itertools.islice(lines, manifest.ledger_length - fold.length))
        state = fold.state
        is_whole = fold.length == manifest.ledger_length
        if (
            not state
            or state.run_id != manifest.run_id
            or (is_whole and state.head_hash != manifest.head_hash)
        ):
            raise BackupError(f"{ledger.path} does not match {MANIFEST_FILE}")
    except InvalidRecordError as error:
        raise BackupError(f"{ledger.path}, line {fold.length + 1}: {error}") from error
    with suppress(InvalidRecordError):  # A power loss can tear an append anywhere.
        _fold_entries(fold, lines)


def _count_shared_entries(config: ReplicaConfig, start: int, lines: Iterable[bytes]) -> int | None:
    """Return the length of the shorter ledger, or None if it is no prefix of the longer one.

    lines are the backup's entries from start on. The hash chain covers those before.
    """
    shared_count = start
    for line, entry in zip(lines, iterate_ledger(config, start), strict=False):
        if line != entry:
            return None
        shared_count += 1
    return shared_count


def _get_epoch(entry: bytes) -> int:
    return LedgerEntry.from_bytes(entry).epoch


def _restore_state(
    config: ReplicaConfig, ledger: BackupLedger, fold: ReplicaFold, snapshot: BackupSnapshot | None
) -> ObjectCopy:
    """Add to the state directory what it lacks of the backup that ledger and fold hold."""
    layout, backup_length = StateLayout(config.state_directory), fold.length

    def iterate_verified_entries(start: int = 0) -> Iterator[bytes]:
        return ledger.iterate_entries(start, backup_length)

    with closing(connect_database(layout.ledger_path)) as connection:
        heads = map(LedgerEntry.from_bytes, iterate_entries(layout.ledger_path, -1, 1))
        if ledger.prefix.length and any(head.index < ledger.first_index for head in heads):
            raise BackupError(
                f"{layout.directory} holds a ledger that is too old to compare with the backup's. "
                "Run `ringvet replica replace` to archive it, then restore again."
            )
        start = max(ledger.first_index, min(select_prefix(connection).length, backup_length) - 1)
        shared_count = _count_shared_entries(config, start, iterate_verified_entries(start))
        if shared_count is None:
            raise BackupError(
                f"{layout.directory} already holds a ledger, which differs from the backup's. "
                "Run `ringvet replica replace` to archive it, then restore again."
            )
        is_behind = shared_count < backup_length
        _fold_entries(fold, iterate_ledger(config, fold.length))
        target = ObjectStore(layout.objects_directory)
        target.finish_interrupted_writes()
        archives = list(layout.directory.glob("archive.replaced-*/objects"))
        directory = ledger.path.absolute().parent
        if directory.name.startswith((EARLIER_BACKUP_DIRECTORY, ABANDONED_BACKUP_PREFIX)):
            archives = [directory.with_name("objects"), *archives]
        directories = [directory / "objects", *archives]
        progress = load_copy_progress(config, fold, target.directory, *directories)
        assert fold.state is not None
        copy = ObjectCopy(fold, target, progress, list_lost_ids(config, fold.state, progress))
        copy.copy_objects([ObjectStore(item) for item in directories if item.is_dir()])
        if copy.list_absent_objects() and config.archive.targets:
            asyncio.run(copy.fetch_archived_objects(open_archives(config)))
        if progress.first_local_id:
            save_archive_progress(target.directory, progress)
        if is_behind:
            (backup_head,) = iterate_verified_entries(backup_length - 1)
            local_head = read_ledger_page(config, max(0, shared_count - 1), 1)
            epochs = [layout.load_epoch(), *map(_get_epoch, local_head)]
            if _get_epoch(backup_head) > max(epochs):
                # The replica takes its epoch from these entries, and would keep the old Raft log.
                remove_member_data(layout.directory / DATA_DIRECTORY_NAME, "previous-epoch")
            write_atomically(get_incomplete_marker_path(layout.ledger_path), b"")
            if snapshot and shared_count < ledger.prefix.length:
                snapshot_path = get_snapshot_path(layout.ledger_path)
                _copy_database(directory / snapshot.file_name, snapshot_path)
                write_prefix(connection, ledger.prefix)
                shared_count = ledger.prefix.length
            insert_entries(connection, shared_count, iterate_verified_entries(shared_count))
    return copy


def restore_backup(config: ReplicaConfig, backup_directory: Path) -> BackupManifest:
    """Verify a backup, and add what it holds to the state directory of a stopped replica.

    Return what the replica then holds. Raises IncompleteBackupError, after restoring the rest,
    if the backup lacks entries or objects.
    """
    manifest, layout = load_manifest(backup_directory), StateLayout(config.state_directory)
    if manifest.run_id != (run_id := load_charter(config.kit_directory).run_id):
        raise BackupError(f"{backup_directory} is a backup of run {manifest.run_id}, not {run_id}")
    refuse_root_in_foreign_directory(layout.directory)
    with _lock_replica(config), _open_backup(config, backup_directory, manifest) as (ledger, fold):
        _fold_backup(ledger, fold, manifest)
        try:
            copy = _restore_state(config, ledger, fold, manifest.snapshot)
        except (sqlite3.Error, CorruptEntryError, EntryLogError) as error:
            raise BackupError(
                f"cannot restore into {layout.ledger_path}: {error}. Free space if the disk is "
                "full, or run `ringvet replica replace` if the file is corrupt. Then restore again."
            ) from error
        _report_problems(config, backup_directory, manifest, fold, copy)
        return create_manifest(fold, copy, manifest.segments)


def _report_problems(
    config: ReplicaConfig,
    backup_directory: Path,
    manifest: BackupManifest,
    fold: ReplicaFold,
    copy: ObjectCopy,
) -> None:
    problems = []
    if fold.length < manifest.ledger_length:
        problems.append(f"{MANIFEST_FILE} counts {manifest.ledger_length:,} ledger entries.")
    if missing := copy.describe_missing_objects():
        if manifest.first_local_id and not config.archive.targets:
            raise IncompleteBackupError(
                f"restored {fold.length:,} ledger entries, but the checkpoints below "
                f"{manifest.first_local_id} were archived. Add the [archive] of that replica "
                "to this one's configuration, and restore again."
            )
        if (
            backup_directory.name == EARLIER_BACKUP_DIRECTORY
            and fold.length > manifest.ledger_length
        ):
            raise IncompleteBackupError(
                f"this replica keeps its {fold.length:,} ledger entries, and lacks {missing}. "
                f"{backup_directory} has {manifest.ledger_length:,}; {EARLIER_BACKUP_ADVICE}"
            )
        problems.append(f"It lacks {missing}.")
        problems.append(copy.describe_remedies() or "The tip and the served releases are intact.")
    if problems:
        raise IncompleteBackupError(
            f"restored {fold.length:,} ledger entries and {len(copy.stored):,} objects, but "
            f"{backup_directory} is incomplete. {' '.join(problems)}\nRestore any other backup "
            "that you have, which adds what it holds. Then continue with `ringvet replica run`."
        )


def request_recovery(
    config: ReplicaConfig,
    abandoned_replicas: tuple[str, ...] = (),
    is_empty_ledger_allowed: bool = False,
) -> None:
    """Make the replicas continue from the longest ledger that any of them holds.

    Entries that only absent replicas or banks hold are abandoned. The replica acts on the
    request once it is running, reaches a quorum, and has waited for the other replicas except
    abandoned_replicas.
    """
    request = RecoveryRequest(
        abandoned_replicas=abandoned_replicas, is_empty_ledger_allowed=is_empty_ledger_allowed
    )
    credentials = Credentials.load(config.kit_directory, config.state_directory)
    name, replica_set = credentials.identity.name, credentials.roster.replica_set
    voter_names = replica_set.voter_names or [replica.name for replica in config.replicas]
    if name in replica_set.joining_names:
        raise RingvetError(
            f"{name} is joining and has no vote. Keep it running, and request the recovery on one "
            f"of {', '.join(voter_names)}. The recovery keeps what {name} holds."
        )
    request.validate_names(voter_names, replica_set.joining_names)
    write_atomically(StateLayout(config.state_directory).recovery_request_path, request.to_bytes())


def discard_replica_state(config: ReplicaConfig) -> Path:
    """Archive a stopped replica's state, which it then copies from its peers. Return the path."""
    layout = StateLayout(config.state_directory)
    with _lock_replica(config):
        # The archive is a subdirectory, because the state directory may be a mount point.
        archive_directory = choose_archive_path(layout.directory / "archive", "replaced")
        paths = [path for pattern in STATE_FILE_PATTERNS for path in layout.directory.glob(pattern)]
        create_directory(archive_directory)
        for path in paths:
            path.rename(archive_directory / path.name)
        sync_directory(archive_directory)
        sync_directory(layout.directory)
    return archive_directory
