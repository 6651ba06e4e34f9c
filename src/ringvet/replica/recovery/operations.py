"""What an operator does to a replica's state directory: back up, restore, recover and replace."""

import asyncio
import fcntl
import itertools
import shutil
import sqlite3
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import BinaryIO, Literal

import structlog
from pydantic import ValidationError

from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.connection import call_ring, create_client
from ringvet.consortium.kits import load_charter
from ringvet.consortium.service import lock_kit
from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.protocol.ledger import LedgerEntry, validate_entry
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.recovery.backup_objects import ObjectCopy
from ringvet.replica.recovery.layout import RecoveryRequest, StateLayout
from ringvet.storage.entry_log import (
    connect_database,
    get_incomplete_marker_path,
    insert_entries,
    iterate_entries,
    select_entries,
)
from ringvet.storage.etcd_process import remove_member_data
from ringvet.storage.etcd_settings import DATA_DIRECTORY_NAME
from ringvet.storage.files import (
    TEMPORARY_SUFFIX,
    choose_archive_path,
    create_directory,
    open_atomically,
    refuse_root_in_foreign_directory,
    sync_directory,
    write_atomically,
)
from ringvet.storage.ledger import CorruptEntryError
from ringvet.storage.objects import ObjectStore
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from ringvet.transport.credentials import KitError

MANIFEST_FILE = "backup.json"
LEDGER_FILE = "ledger.jsonl"
LOCK_FILE = "backup.lock"
EARLIER_BACKUP_DIRECTORY = "before-failure"
EARLIER_BACKUP_ADVICE = "to return to it, run `ringvet replica replace` on every replica first."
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
PAGE_ENTRY_COUNT = 4096
CATCH_UP_TIMEOUT_SECONDS = 15.0
POLL_INTERVAL_SECONDS = 0.1
KIT_ERRORS = (KitError, OSError)
"""A backup needs the kit only to ask the peers, so it is written without one too."""

MessageHandler = Callable[[str], object]

logger = structlog.get_logger()


class BackupError(RingvetError):
    """A backup cannot be created or restored."""


class IncompleteBackupError(BackupError):
    """Everything that was available has been copied, but something is or may be missing."""


class BackupManifest(Document):
    """Written last, so a directory without it is an incomplete backup."""

    version: Literal[1] = 1
    run_id: str
    ledger_length: int
    head_hash: Digest
    object_digests: tuple[Digest, ...]


def _iterate_lines(file: BinaryIO) -> Iterator[bytes]:
    file.seek(0)
    return (line.rstrip(b"\n") for line in file)


def _iterate_backup_entries(file: BinaryIO) -> Iterator[bytes]:
    """Omit a last line that was truncated inside its entry."""
    file.seek(0)
    for line in file:
        if not line.endswith(b"\n"):
            try:
                LedgerEntry.from_bytes(line)
            except InvalidRecordError:
                return
        yield line.rstrip(b"\n")


def _iterate_growing_ledger(path: Path) -> Iterator[bytes]:
    """Read in pages, since a long transaction would keep the replica's SQLite journal growing."""
    start = 0
    while page := list(iterate_entries(path, start, PAGE_ENTRY_COUNT)):
        yield from page
        if len(page) < PAGE_ENTRY_COUNT:
            return
        start += len(page)


def _fold_entries(fold: ReplicaFold, entries: Iterable[bytes]) -> None:
    for entry in map(LedgerEntry.from_bytes, entries):
        fold.apply_entry(validate_entry(fold.state, entry), entry)


def _contains_entry(entries: Iterable[bytes], entry_hash: str) -> bool:
    return entry_hash in map(compute_digest, entries)


def _create_manifest(fold: ReplicaFold, copy: ObjectCopy) -> BackupManifest:
    assert fold.state is not None
    return BackupManifest(
        run_id=fold.state.run_id,
        ledger_length=fold.length,
        head_hash=fold.state.head_hash,
        object_digests=tuple(sorted(copy.stored)),
    )


@contextmanager
def _lock_backup(output_directory: Path, warn: MessageHandler) -> Iterator[None]:
    create_directory(output_directory)
    with (output_directory / LOCK_FILE).open("a") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            warn(f"waiting for another backup into {output_directory} to end")
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        for path in output_directory.glob(f".{LEDGER_FILE}.*{TEMPORARY_SUFFIX}"):
            path.unlink()
        yield


@contextmanager
def _lock_replica(config: ReplicaConfig) -> Iterator[None]:
    """Take both locks of `replica run`. Deleting the files of state_directory removes its lock."""
    with (
        StateLayout(config.state_directory).lock(),
        lock_kit(config.kit_directory) if config.kit_directory.exists() else nullcontext(),
    ):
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
    if get_incomplete_marker_path(layout.ledger_path).exists():
        incomplete_reason = f"{layout.ledger_path} was restored or found corrupt"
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
    while not _contains_entry(iterate_entries(layout.ledger_path, head_index, 1), state.head_hash):
        if time.monotonic() >= deadline:
            return f"this replica lacks entry {head_index:,} of the ring's ledger"
        time.sleep(POLL_INTERVAL_SECONDS)
    return None


def _require_extension(ledger_path: Path, output_directory: Path) -> None:
    """Raise BackupError unless the ledger has every entry that output_directory holds."""
    if (output_directory / MANIFEST_FILE).exists():
        earlier = load_manifest(output_directory)
        head = iterate_entries(ledger_path, earlier.ledger_length - 1, 1)
        if not _contains_entry(head, earlier.head_hash):
            raise BackupError(
                f"{output_directory} holds a backup that this replica's ledger does not extend. "
                "Choose another directory."
            )
    elif (path := output_directory / LEDGER_FILE).exists():
        with path.open("rb") as file:
            entries = itertools.chain(_iterate_growing_ledger(ledger_path), [None])
            if any(
                line != entry for line, entry in zip(_iterate_lines(file), entries, strict=False)
            ):
                raise BackupError(
                    f"{path} is not a prefix of this replica's ledger. Choose another directory."
                )


def _keep_earlier_backup(output_directory: Path) -> None:
    """Keep the backup before the first failed one restorable. It shares objects/."""
    directory = output_directory / EARLIER_BACKUP_DIRECTORY
    paths = [output_directory / name for name in (LEDGER_FILE, MANIFEST_FILE)]
    if all(map(Path.exists, paths)) and not (directory / MANIFEST_FILE).exists():
        for path in paths:
            with path.open("rb") as source, open_atomically(directory / path.name) as destination:
                shutil.copyfileobj(source, destination)


async def _fetch_from_peers(config: ReplicaConfig, copy: ObjectCopy) -> None:
    try:
        peers = create_client(config)
    except KIT_ERRORS:
        return
    async with peers:
        await copy.fetch_objects(peers)


def create_backup(
    config: ReplicaConfig, output_directory: Path, warn: MessageHandler = logger.warning
) -> BackupManifest:
    """Copy the ledger, the checkpoints and the experts of a running or stopped replica.

    A backup into the directory of an earlier one copies only the objects that it lacks. Raises
    IncompleteBackupError, after writing the backup, if an operator must act to complete it.
    """
    layout, fold = StateLayout(config.state_directory), ReplicaFold()
    if not list(iterate_entries(layout.ledger_path, limit=1)):
        raise BackupError(f"{layout.ledger_path} holds no entries. Back up another replica.")
    if StateLayout(output_directory).ledger_path.exists():
        raise BackupError(f"{output_directory} is a state directory. Choose another directory.")
    with _lock_backup(output_directory, warn):
        stale_reason = _find_stale_reason(config, warn)
        head = next(iterate_entries(layout.ledger_path, -1, 1), None)
        _require_extension(layout.ledger_path, output_directory)
        target = ObjectStore(output_directory / "objects")
        target.finish_interrupted_writes()
        with open_atomically(output_directory / LEDGER_FILE) as file:
            is_head_copied = False
            for data in _iterate_growing_ledger(layout.ledger_path):
                _fold_entries(fold, [data])
                file.write(data + b"\n")
                is_head_copied |= data == head
            if not is_head_copied:  # A repair or a rewind replaced the file between two pages.
                raise BackupError(
                    f"{layout.ledger_path} lost entries while it was copied, so {output_directory} "
                    "is unchanged. Back up a replica that `ringvet status` shows as ready."
                )
            copy = ObjectCopy(fold, target)
            copy.copy_objects([ObjectStore(layout.objects_directory)])
            if copy.list_absent_objects() and not stale_reason:
                asyncio.run(_fetch_from_peers(config, copy))
            if copy.describe_missing_objects():
                _keep_earlier_backup(output_directory)
        manifest = _create_manifest(fold, copy)
        write_atomically(output_directory / MANIFEST_FILE, manifest.to_bytes())
    if stale_reason:
        raise IncompleteBackupError(
            f"{output_directory} holds {fold.length:,} ledger entries and may be stale, because "
            f"{stale_reason}\nBack up a replica that `ringvet status` shows as ready."
        )
    if missing := copy.describe_missing_objects():
        hint = ""
        message = f"{output_directory} holds {fold.length:,} ledger entries, but lacks {missing}."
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
    for name in (MANIFEST_FILE, LEDGER_FILE):
        (output_directory / EARLIER_BACKUP_DIRECTORY / name).unlink(missing_ok=True)
    with suppress(OSError):
        (output_directory / EARLIER_BACKUP_DIRECTORY).rmdir()
    return manifest


def load_manifest(backup_directory: Path) -> BackupManifest:
    path = backup_directory / MANIFEST_FILE
    try:
        return BackupManifest.model_validate_json(path.read_bytes())
    except (FileNotFoundError, ValidationError) as error:
        raise BackupError(f"{path} is missing or malformed, so this is not a backup") from error


def _fold_backup(file: BinaryIO, manifest: BackupManifest) -> ReplicaFold:
    """Fold every line. An interrupted backup can leave more or fewer than manifest counts."""
    fold, lines = ReplicaFold(), _iterate_backup_entries(file)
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
        _fold_entries(fold, lines)
    except InvalidRecordError as error:
        raise BackupError(f"{file.name}, line {fold.length + 1}: {error}") from error
    return fold


def _count_shared_entries(connection: sqlite3.Connection, file: BinaryIO) -> int | None:
    """Return the length of the shorter ledger, or None if it is no prefix of the longer one."""
    shared_count, lines = 0, _iterate_backup_entries(file)
    for line, entry in zip(lines, select_entries(connection, 0), strict=False):
        if line != entry:
            return None
        shared_count += 1
    return shared_count


def _get_epoch(entry: bytes) -> int:
    return LedgerEntry.from_bytes(entry).epoch


def _restore_state(layout: StateLayout, file: BinaryIO, fold: ReplicaFold) -> ObjectCopy:
    """Add to the state directory what it lacks of the backup whose ledger file and fold hold."""
    with closing(connect_database(layout.ledger_path)) as connection:
        if (shared_count := _count_shared_entries(connection, file)) is None:
            raise BackupError(
                f"{layout.directory} already holds a ledger, which differs from the backup's. "
                "Run `ringvet replica replace` to archive it, then restore again."
            )
        is_behind = shared_count < fold.length
        _fold_entries(fold, select_entries(connection, fold.length))
        target = ObjectStore(layout.objects_directory)
        target.finish_interrupted_writes()
        copy = ObjectCopy(fold, target)
        archives = list(layout.directory.glob("archive.replaced-*/objects"))
        if (directory := Path(file.name).absolute().parent).name == EARLIER_BACKUP_DIRECTORY:
            archives = [directory.with_name("objects"), *archives]
        directories = [directory / "objects", *archives]
        copy.copy_objects([ObjectStore(item) for item in directories if item.is_dir()])
        if is_behind:
            (backup_head,) = deque(_iterate_backup_entries(file), maxlen=1)
            local_head = select_entries(connection, max(0, shared_count - 1), 1)
            epochs = [layout.load_epoch(), *map(_get_epoch, local_head)]
            if _get_epoch(backup_head) > max(epochs):
                # The replica takes its epoch from these entries, and would keep the old Raft log.
                remove_member_data(layout.directory / DATA_DIRECTORY_NAME, "previous-epoch")
            write_atomically(get_incomplete_marker_path(layout.ledger_path), b"")
            lines = itertools.islice(_iterate_backup_entries(file), shared_count, None)
            insert_entries(connection, shared_count, lines)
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
    with _lock_replica(config), (backup_directory / LEDGER_FILE).open("rb") as file:
        fold = _fold_backup(file, manifest)
        try:
            copy = _restore_state(layout, file, fold)
        except (sqlite3.Error, CorruptEntryError) as error:
            raise BackupError(
                f"cannot restore into {layout.ledger_path}: {error}. Free space if the disk is "
                "full, or run `ringvet replica replace` if the file is corrupt. Then restore again."
            ) from error
    problems = []
    if fold.length < manifest.ledger_length:
        problems.append(f"{MANIFEST_FILE} counts {manifest.ledger_length:,} ledger entries.")
    if missing := copy.describe_missing_objects():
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
    return _create_manifest(fold, copy)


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
    request.validate_names([replica.name for replica in config.replicas])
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
