"""Creates a replica's backup, or appends to an earlier one what it lacks."""

import asyncio
import itertools
import math
import os
import shutil
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import BinaryIO

import structlog
from filelock import Timeout

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ConfigError, ReplicaConfig
from ringvet.consortium.connection import call_ring, create_client
from ringvet.consortium.kits import load_charter
from ringvet.errors import RingvetError
from ringvet.ledger.entry_log import (
    get_incomplete_marker_path,
    iterate_entries,
    load_prefix,
)
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.ledger.length_file import load_length
from ringvet.ledger.segments import ArchivedPrefix
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry, validate_entry
from ringvet.protocol.records import RunStarted
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.archiving.progress_file import save_archive_progress
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.fold_snapshot import get_snapshot_path, load_fold
from ringvet.replica.recovery.backup_archives import list_lost_ids
from ringvet.replica.recovery.backup_files import (
    ABANDONED_BACKUP_PREFIX,
    EARLIER_BACKUP_ADVICE,
    EARLIER_BACKUP_DIRECTORY,
    LEDGER_FILE,
    LOCK_FILE,
    MANIFEST_FILE,
    SNAPSHOT_PREFIX,
    BackupError,
    BackupManifest,
    BackupSnapshot,
    IncompleteBackupError,
    create_manifest,
    iterate_backup_entries,
    load_manifest,
)
from ringvet.replica.recovery.backup_objects import (
    NO_SETTLED_OBJECTS,
    ObjectCopy,
    load_copy_progress,
)
from ringvet.replica.recovery.backup_progress import (
    UnchangedBackup,
    find_unchanged_backup,
    save_progress,
)
from ringvet.replica.recovery.backup_segments import SegmentCopy, store_snapshot
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.stored_ledger import iterate_ledger, read_ledger_page
from ringvet.storage.files import (
    convert_disk_full_errors,
    create_directory,
    list_matching_paths,
    open_atomically,
    write_atomically,
)
from ringvet.storage.locks import create_file_lock
from ringvet.storage.objects import ObjectStore
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from ringvet.transport.credentials import KitError

CATCH_UP_TIMEOUT_SECONDS = 15.0
POLL_INTERVAL_SECONDS = 0.1
KIT_ERRORS = (KitError, OSError)
"""A backup needs the kit only to ask the peers, so it is written without one too."""

MessageHandler = Callable[[str], object]

logger = structlog.get_logger()


def _contains_entry(entries: Iterable[bytes], entry_hash: str) -> bool:
    return entry_hash in map(compute_digest, entries)


@contextmanager
def _lock_backup(output_directory: Path, warn: MessageHandler) -> Iterator[None]:
    create_directory(output_directory, mode=0o700)
    lock = create_file_lock(output_directory / LOCK_FILE)
    try:
        held_lock = lock.acquire(blocking=False)
    except Timeout:
        warn(f"waiting for another backup into {output_directory} to end")
        held_lock = lock.acquire()
    with held_lock:
        yield


def _is_running(layout: StateLayout) -> bool:
    try:
        with layout.lock():
            return False
    except RingvetError:
        return True


def _find_stale_reason(config: ReplicaConfig, warn: MessageHandler) -> str | None:
    """Return why the replica's ledger may lack an entry that the ring acknowledged before now."""
    layout = StateLayout(config.state_directory)
    is_running = _is_running(layout)
    incomplete_reason = None
    path, committed_length = layout.ledger_path, load_length(layout.ledger_path)
    is_truncated = committed_length > 0 and not read_ledger_page(config, committed_length - 1, 1)
    if is_truncated or get_incomplete_marker_path(path).exists():
        incomplete_reason = f"{path} was restored or found corrupt"
    if len(config.replicas) == 1 and not is_running:
        return incomplete_reason
    timeout_seconds = CATCH_UP_TIMEOUT_SECONDS if is_running else 0.0
    try:
        state = call_ring(config, lambda client: client.get_state(timeout_seconds))
    except (ClusterUnavailableError, RequestRefusedError, *KIT_ERRORS) as error:
        if is_running or isinstance(error, RequestRefusedError):
            return f"no quorum confirmed that this replica's ledger is current: {error}"
        if not incomplete_reason:
            warn("this replica is stopped and no quorum answers, so another may hold later entries")
        return incomplete_reason
    deadline, head_index = time.monotonic() + timeout_seconds, state.length - 1
    while not _contains_entry(read_ledger_page(config, head_index, 1), state.head_hash):
        if time.monotonic() >= deadline:
            return f"this replica lacks entry {head_index:,} of the ring's ledger"
        time.sleep(POLL_INTERVAL_SECONDS)
    return None


def _find_conflict(config: ReplicaConfig, output_directory: Path, head: LedgerEntry) -> str | None:
    """Describe the backup in output_directory if it has an entry that the ledger lacks."""
    if (output_directory / MANIFEST_FILE).exists():
        earlier = load_manifest(output_directory)
        try:
            page = read_ledger_page(config, earlier.ledger_length - 1, 1)
            is_extended = _contains_entry(page, earlier.head_hash)
        except LedgerUnavailableError:  # This ledger is the longer, and an epoch does not fork.
            is_extended = _read_last_epoch(output_directory, head.run_id) == head.epoch
        if not is_extended:
            return f"{output_directory} holds a backup that this replica's ledger does not extend"
    elif (path := output_directory / LEDGER_FILE).exists():
        with path.open("rb") as file:
            entries = itertools.chain(iterate_ledger(config), [None])
            if any(line.rstrip(b"\n") != entry for line, entry in zip(file, entries, strict=False)):
                return f"{path} is not a prefix of this replica's ledger"
    return None


def _read_last_epoch(output_directory: Path, run_id: str) -> float:
    """Return the epoch of the backup's last entry, or infinity unless it is one of run_id."""
    with (
        suppress(FileNotFoundError, InvalidRecordError),
        (output_directory / LEDGER_FILE).open("rb") as file,
    ):
        for entry in map(LedgerEntry.from_bytes, deque(iterate_backup_entries(file), maxlen=1)):
            return entry.epoch if entry.run_id == run_id else math.inf
    return math.inf


def _list_snapshots(directory: Path) -> list[Path]:
    return list_matching_paths(directory, f"{SNAPSHOT_PREFIX}*")


def _copy_backup(source_directory: Path, target_directory: Path) -> None:
    """The copy shares objects/ with the directory that contains it."""
    snapshot_names = (path.name for path in _list_snapshots(source_directory))
    for name in (*snapshot_names, LEDGER_FILE, MANIFEST_FILE):
        if (path := source_directory / name).exists():
            with path.open("rb") as source, open_atomically(target_directory / name) as target:
                shutil.copyfileobj(source, target)


def _keep_earlier_backup(output_directory: Path) -> None:
    """Keep the backup before the first failed one restorable."""
    directory = output_directory / EARLIER_BACKUP_DIRECTORY
    paths = [output_directory / name for name in (LEDGER_FILE, MANIFEST_FILE)]
    if all(map(Path.exists, paths)) and not (directory / MANIFEST_FILE).exists():
        _copy_backup(output_directory, directory)


def _keep_abandoned_backup(output_directory: Path, warn: MessageHandler) -> None:
    """Its entries may be the only copy with which an operator can undo a mistaken recovery."""
    paths = (output_directory / f"{ABANDONED_BACKUP_PREFIX}{n}" for n in itertools.count(1))
    unused_paths = (path for path in paths if not path.exists())
    if (earlier_directory := output_directory / EARLIER_BACKUP_DIRECTORY).exists():
        earlier_directory.rename(next(unused_paths))
    _copy_backup(output_directory, directory := next(unused_paths))
    (output_directory / MANIFEST_FILE).unlink(missing_ok=True)
    warn(f"a forced recovery abandoned entries of the earlier backup, which is now in {directory}")


@contextmanager
def _open_extension(path: Path) -> Iterator[BinaryIO]:
    """Yield a file whose content is appended to path on success."""
    with convert_disk_full_errors(path), TemporaryFile(dir=path.parent) as extension:
        yield extension
        extension.seek(0)
        byte_count = path.stat().st_size
        try:
            with path.open("ab") as file:
                shutil.copyfileobj(extension, file)
                file.flush()
                os.fsync(file.fileno())
        except BaseException:
            os.truncate(path, byte_count)
            raise


def _read_root(backup_ledger_path: Path) -> str:
    with backup_ledger_path.open("rb") as file:
        record = LedgerEntry.from_bytes(next(iterate_backup_entries(file))).record
    assert isinstance(record, RunStarted)
    return record.charter.root_certificate


def _copy_entries(
    config: ReplicaConfig,
    fold: ReplicaFold,
    earlier: BackupManifest | None,
    prefix: ArchivedPrefix,
    head_hash: str,
    file: BinaryIO,
) -> None:
    """Write the entries after earlier and prefix, at least up to head_hash, and fold them.

    The replica's fold snapshot spares a repeated backup the older entries. New entries that it
    covers were validated by the replica, and the hash chain ties them to it.
    """
    length, last_hash = (earlier.ledger_length, earlier.head_hash) if earlier else (0, None)
    if prefix.length > length:
        length, last_hash = prefix.length, compute_digest(prefix.last_entry)
    start, is_chained, has_head = min(length, fold.length), True, last_hash == head_hash
    for index, data in enumerate(iterate_ledger(config, start), start):
        entry = LedgerEntry.from_bytes(data)
        if index >= fold.length:
            fold.apply_entry(validate_entry(fold.state, entry), entry)
        if index >= length:
            is_chained &= last_hash in (None, entry.previous_hash)
            last_hash = compute_digest(data)
            has_head |= last_hash == head_hash
            file.write(data + b"\n")
    # A repair or a rewind may have replaced the file between two pages.
    if not (is_chained and has_head and fold.state and fold.state.head_hash == last_hash):
        raise BackupError(
            f"{StateLayout(config.state_directory).ledger_path} lost entries while it was copied, "
            "so the backup is unchanged. "
            "Back up a replica that `ringvet status` shows as ready."
        )


def _copy_objects(
    config: ReplicaConfig, fold: ReplicaFold, target: ObjectStore, earlier: UnchangedBackup | None
) -> ObjectCopy:
    """Copy from the replica's disk what the archives do not hold."""
    source = ObjectStore(StateLayout(config.state_directory).objects_directory)
    progress = load_copy_progress(config, fold, source.directory)
    assert fold.state is not None
    settled = earlier.settled if earlier else NO_SETTLED_OBJECTS
    copy = ObjectCopy(fold, target, progress, list_lost_ids(config, fold.state, progress), settled)
    if earlier:
        copy.trust_unused_objects(earlier.end_time_ns)
    copy.copy_objects([source])
    if progress.first_local_id:
        save_archive_progress(target.directory, progress)
    return copy


async def _fetch_from_peers(config: ReplicaConfig, copy: ObjectCopy) -> None:
    try:
        peers = create_client(config)
    except KIT_ERRORS:
        return
    async with peers:
        await copy.fetch_objects(peers)


def _report_absent_segments(
    output_directory: Path, segments: SegmentCopy, warn: MessageHandler
) -> None:
    message = (
        f"{output_directory} lacks the archived ledger entries {segments.describe_absent_entries()}"
        ", and holds this replica's fold snapshot, from which a restore starts."
    )
    if segments.may_archives_hold_more():
        raise IncompleteBackupError(f"{message} Repeat the backup when every archive answers.")
    warn(f"{message} No archive has them.")


def _report_result(
    output_directory: Path,
    length: int,
    copy: ObjectCopy,
    stale_reason: str | None,
    warn: MessageHandler,
) -> None:
    """Raise IncompleteBackupError if an operator must act to complete the backup."""
    if stale_reason:
        raise IncompleteBackupError(
            f"{output_directory} holds {length:,} ledger entries and may be stale, because "
            f"{stale_reason}\nBack up a replica that `ringvet status` shows as ready."
        )
    if missing := copy.describe_missing_objects():
        hint = ""
        message = f"{output_directory} holds {length:,} ledger entries, but lacks {missing}."
        if (earlier_directory := output_directory / EARLIER_BACKUP_DIRECTORY).exists():
            hint = f" {earlier_directory} holds the earlier backup; {EARLIER_BACKUP_ADVICE}"
        if copy.may_peers_hold_more():
            raise IncompleteBackupError(
                f"{message} Repeat the backup when every replica is up.{hint}"
            )
        if advice := copy.describe_remedies():
            raise IncompleteBackupError(f"{message} {advice}{hint}")
        warn(
            f"{message} No replica has them, and the tip and the served releases do not need them."
        )


def create_backup(
    config: ReplicaConfig,
    output_directory: Path,
    warn: MessageHandler = logger.warning,
    verifies_everything: bool = False,
) -> BackupManifest:
    """Copy the ledger, the checkpoints and the experts of a running or stopped replica.

    A backup into the directory of an earlier one skips old, unchanged objects that the ring no
    longer uses, unless verifies_everything is set or a verification is due. Raises
    IncompleteBackupError, after writing the backup, if an operator must act to complete it.
    """
    layout, path = StateLayout(config.state_directory), output_directory / LEDGER_FILE
    if not list(iterate_entries(layout.ledger_path, -1, 1)):
        raise BackupError(f"{layout.ledger_path} holds no entries. Back up another replica.")
    if StateLayout(output_directory).ledger_path.exists():
        raise BackupError(f"{output_directory} is a state directory. Choose another directory.")
    with _lock_backup(output_directory, warn):
        stale_reason = _find_stale_reason(config, warn)
        prefix = load_prefix(layout.ledger_path)
        head = LedgerEntry.from_bytes(next(iterate_entries(layout.ledger_path, -1, 1), b""))
        conflict = _find_conflict(config, output_directory, head)
        if conflict and (
            stale_reason or _read_last_epoch(output_directory, head.run_id) >= head.epoch
        ):
            raise BackupError(f"{conflict}. Choose another directory.")
        earlier = (
            None if conflict or verifies_everything else find_unchanged_backup(output_directory)
        )
        verified_unix_seconds = earlier.verified_unix_seconds if earlier else time.time()
        target = ObjectStore(output_directory / "objects")
        target.finish_interrupted_writes()
        with _open_extension(path) if earlier else open_atomically(path) as file:
            earlier_manifest = earlier.manifest if earlier else None
            segments, snapshot = SegmentCopy(config, path, prefix.segments), None
            segments.write_segments(file, path.stat().st_size if earlier else 0)
            fold = ReplicaFold()
            if earlier or prefix.length:
                kit = config.kit_directory
                root = _read_root(path) if earlier else load_charter(kit).root_certificate
                if segments.absent_ranges:  # Before the entries, so that they cover it.
                    source_path = get_snapshot_path(layout.ledger_path)
                    length = store_snapshot(source_path, output_directory, root)
                    snapshot = BackupSnapshot(length=length, last_archived_entry=prefix.last_entry)
                fold = load_fold(layout.ledger_path, root)
            _copy_entries(config, fold, earlier_manifest, prefix, head.compute_hash(), file)
            copy = _copy_objects(config, fold, target, earlier)
            if copy.list_absent_objects() and not stale_reason:
                asyncio.run(_fetch_from_peers(config, copy))
            if copy.list_absent_objects() and config.archive.targets:
                try:
                    asyncio.run(copy.fetch_archived_objects(open_archives(config)))
                except (ConfigError, KitError) as error:
                    warn(f"the archives were not asked for absent objects: {error}")
            if conflict:
                _keep_abandoned_backup(output_directory, warn)
            elif copy.describe_missing_objects() or segments.may_archives_hold_more():
                _keep_earlier_backup(output_directory)
        manifest = create_manifest(fold, copy, prefix.segments, snapshot)
        write_atomically(output_directory / MANIFEST_FILE, manifest.to_bytes())
        for snapshot_path in _list_snapshots(output_directory):
            if not (snapshot and snapshot.file_name == snapshot_path.name):
                snapshot_path.unlink()
        save_progress(
            output_directory, manifest.head_hash, verified_unix_seconds, copy.settle_objects()[0]
        )
    _report_result(output_directory, fold.length, copy, stale_reason, warn)
    if snapshot:
        _report_absent_segments(output_directory, segments, warn)
    directory = output_directory / EARLIER_BACKUP_DIRECTORY
    for path in (directory / MANIFEST_FILE, directory / LEDGER_FILE, *_list_snapshots(directory)):
        path.unlink(missing_ok=True)
    with suppress(OSError):
        directory.rmdir()
    return manifest
