"""What an operator does to a replica's state directory: restore, recover and replace."""

import asyncio
import itertools
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import BinaryIO

import structlog

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.kits import load_charter
from ringvet.consortium.service import lock_kit
from ringvet.ledger.entry_log import (
    EntryLogError,
    connect_database,
    get_incomplete_marker_path,
    insert_entries,
    select_prefix,
)
from ringvet.ledger.etcd_process import remove_member_data
from ringvet.ledger.etcd_settings import DATA_DIRECTORY_NAME
from ringvet.ledger.ledger import CorruptEntryError
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry, validate_entry
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.archiving.progress_file import save_archive_progress
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.recovery.backup_files import (
    ABANDONED_BACKUP_PREFIX,
    EARLIER_BACKUP_ADVICE,
    EARLIER_BACKUP_DIRECTORY,
    LEDGER_FILE,
    MANIFEST_FILE,
    BackupError,
    BackupManifest,
    IncompleteBackupError,
    create_manifest,
    iterate_backup_entries,
    load_manifest,
)
from ringvet.replica.recovery.backup_objects import ObjectCopy, load_copy_progress
from ringvet.replica.recovery.layout import RecoveryRequest, StateLayout
from ringvet.replica.recovery.stored_ledger import iterate_ledger, read_ledger_page
from ringvet.storage.files import (
    choose_archive_path,
    create_directory,
    refuse_root_in_foreign_directory,
    sync_directory,
    write_atomically,
)
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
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


def _repair_segments(config: ReplicaConfig, path: Path, manifest: BackupManifest) -> None:
    """Overwrite the damaged segments of a backup's ledger file. _fold_backup reports any others."""
    offset = 0
    for segment in manifest.segments if config.archive.targets else ():
        with path.open("rb") as file:
            file.seek(offset)
            is_intact = compute_digest(file.read(segment.byte_count)) == segment.digest
        if not is_intact:
            with suppress(ObjectUnavailableError):
                data = asyncio.run(open_archives(config).fetch(segment.digest))
                with path.open("r+b") as target:
                    target.seek(offset)
                    target.write(data)
                logger.warning("backup_segment_repaired", path=str(path), stop=segment.stop)
        offset += segment.byte_count


def _fold_backup(file: BinaryIO, manifest: BackupManifest) -> ReplicaFold:
    """Fold every line. An interrupted backup can leave more or fewer than manifest counts."""
    fold, lines = ReplicaFold(), iterate_backup_entries(file)
    try:
        _fold_entries(fold, itertools.islice(lines, manifest.ledger_length))
        state = fold.state
        is_whole = fold.length == manifest.ledger_length
        if (
            not state
            or state.run_id != manifest.run_id
            or (is_whole and state.head_hash != manifest.head_hash)
        ):
            raise BackupError(f"{file.name} does not match {MANIFEST_FILE}")
    except InvalidRecordError as error:
        raise BackupError(f"{file.name}, line {fold.length + 1}: {error}") from error
    with suppress(InvalidRecordError):  # A power loss can tear an append anywhere.
        _fold_entries(fold, lines)
    return fold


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


def _restore_state(config: ReplicaConfig, file: BinaryIO, fold: ReplicaFold) -> ObjectCopy:
    """Add to the state directory what it lacks of the backup whose ledger file and fold hold."""
    layout, backup_length = StateLayout(config.state_directory), fold.length

    def iterate_verified_entries(start: int = 0) -> Iterator[bytes]:
        return itertools.islice(iterate_backup_entries(file), start, backup_length)

    with closing(connect_database(layout.ledger_path)) as connection:
        start = max(0, min(select_prefix(connection).length, backup_length) - 1)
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
        directory = Path(file.name).absolute().parent
        if directory.name.startswith((EARLIER_BACKUP_DIRECTORY, ABANDONED_BACKUP_PREFIX)):
            archives = [directory.with_name("objects"), *archives]
        directories = [directory / "objects", *archives]
        progress = load_copy_progress(config, fold, target.directory, *directories)
        copy = ObjectCopy(fold, target, progress)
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
    _repair_segments(config, backup_directory / LEDGER_FILE, manifest)
    with _lock_replica(config), (backup_directory / LEDGER_FILE).open("rb") as file:
        fold = _fold_backup(file, manifest)
        try:
            copy = _restore_state(config, file, fold)
        except (sqlite3.Error, CorruptEntryError, EntryLogError) as error:
            raise BackupError(
                f"cannot restore into {layout.ledger_path}: {error}. Free space if the disk is "
                "full, or run `ringvet replica replace` if the file is corrupt. Then restore again."
            ) from error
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
    return create_manifest(fold, copy, manifest.segments)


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
    roster = Credentials.load(config.kit_directory, config.state_directory).roster
    request.validate_names(
        roster.replica_set.voter_names or [replica.name for replica in config.replicas]
    )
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
