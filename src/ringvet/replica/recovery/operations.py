"""What an operator does to a replica's state directory: back up, restore, recover and replace."""

import itertools
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Literal

from pydantic import ValidationError

from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.kits import load_charter
from ringvet.errors import RingvetError
from ringvet.protocol.document import Digest, Document
from ringvet.protocol.experts.decisions import list_durable_experts
from ringvet.protocol.ledger import LedgerEntry, fold_ledger
from ringvet.protocol.records import CandidateSealed, CheckpointAccepted, RunStarted, list_objects
from ringvet.replica.recovery.layout import StateLayout
from ringvet.storage.entry_log import (
    connect_database,
    get_incomplete_marker_path,
    insert_entries,
    iterate_entries,
)
from ringvet.storage.files import (
    choose_archive_path,
    create_directory,
    sync_directory,
    write_atomically,
)
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError

MANIFEST_FILE = "backup.json"
LEDGER_FILE = "ledger.jsonl"
STATE_FILE_PREFIXES = (
    "ledger.sqlite",
    "objects",
    "fold",
    "etcd",
    "epoch.json",
    "recovery-requested",
)


class BackupError(RingvetError):
    """A backup cannot be created or restored."""


class BackupManifest(Document):
    """Written last, so a directory without it is an incomplete backup."""

    version: Literal[1] = 1
    run_id: str
    ledger_length: int
    head_hash: Digest
    object_digests: tuple[Digest, ...]


def _copy_objects(source: ObjectStore, target: ObjectStore, digests: list[str]) -> None:
    for digest in digests:
        try:
            target.get(digest)
        except ObjectUnavailableError:
            target.put(source.get(digest), digest)


def _list_accepted_objects(entries: list[bytes], source: ObjectStore) -> set[str]:
    """Return every accepted artifact, and the keyframes that source has."""
    artifacts, checkpoints, candidate = set(), set(), None
    for data in entries:
        match record := LedgerEntry.from_bytes(data).record:
            case RunStarted():
                checkpoints.add(record.initial_digest)
            case CandidateSealed():
                candidate = record
            case CheckpointAccepted() if candidate and (digests := list_objects(candidate)):
                artifacts.update(digests)
                checkpoints.add(candidate.digest)
    return artifacts.union(filter(source.contains, checkpoints))


def _iterate_lines(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        yield from (line.rstrip(b"\n") for line in file)


def create_backup(config: ReplicaConfig, output_directory: Path) -> BackupManifest:
    """Copy the ledger, the checkpoints and the experts of a running or stopped replica.

    A backup into the directory of an earlier one copies only the new checkpoints.
    """
    layout = StateLayout(config.state_directory)
    entries = list(iterate_entries(layout.ledger_path))
    state = fold_ledger(map(LedgerEntry.from_bytes, entries))
    if (output_directory / MANIFEST_FILE).exists():
        earlier = load_manifest(output_directory)
        shared = map(LedgerEntry.from_bytes, entries[earlier.ledger_length - 1 :][:1])
        if [entry.compute_hash() for entry in shared] != [earlier.head_hash]:
            raise BackupError(
                f"{output_directory} holds a backup that this replica's ledger does not extend. "
                "Choose another directory."
            )
    source = ObjectStore(layout.objects_directory)
    digests = sorted(_list_accepted_objects(entries, source) | list_durable_experts(state))
    try:
        _copy_objects(source, ObjectStore(output_directory / "objects"), digests)
    except ObjectUnavailableError as error:
        raise BackupError(
            f"{error}. A running replica fetches it from its peers: try again, or back up another."
        ) from error
    manifest = BackupManifest(
        run_id=state.run_id,
        ledger_length=state.length,
        head_hash=state.head_hash,
        object_digests=tuple(digests),
    )
    write_atomically(output_directory / LEDGER_FILE, b"\n".join([*entries, b""]))
    write_atomically(output_directory / MANIFEST_FILE, manifest.to_bytes())
    return manifest


def load_manifest(backup_directory: Path) -> BackupManifest:
    path = backup_directory / MANIFEST_FILE
    try:
        return BackupManifest.model_validate_json(path.read_bytes())
    except (FileNotFoundError, ValidationError) as error:
        raise BackupError(f"{path} is missing or malformed, so this is not a backup") from error


def restore_backup(config: ReplicaConfig, backup_directory: Path) -> BackupManifest:
    """Verify a backup and copy it into the empty state directory of a stopped replica."""
    manifest, layout = load_manifest(backup_directory), StateLayout(config.state_directory)
    if manifest.run_id != (run_id := load_charter(config.kit_directory).run_id):
        raise BackupError(f"{backup_directory} is a backup of run {manifest.run_id}, not {run_id}")
    lines = _iterate_lines(backup_directory / LEDGER_FILE)
    entries = list(itertools.islice(lines, manifest.ledger_length))
    if fold_ledger(map(LedgerEntry.from_bytes, entries)).head_hash != manifest.head_hash:
        raise BackupError(f"{backup_directory / LEDGER_FILE} does not match {MANIFEST_FILE}")
    with layout.lock():
        if layout.ledger_path.exists() and next(iterate_entries(layout.ledger_path), None):
            raise BackupError(
                f"{layout.directory} already holds a ledger. Run `ringvet replica replace` to "
                "archive it, then restore again."
            )
        source, target = (
            ObjectStore(backup_directory / "objects"),
            ObjectStore(layout.objects_directory),
        )
        _copy_objects(source, target, list(manifest.object_digests))
        write_atomically(get_incomplete_marker_path(layout.ledger_path), b"")
        with closing(connect_database(layout.ledger_path)) as connection:
            insert_entries(connection, 0, entries)
    return manifest


def request_recovery(config: ReplicaConfig) -> None:
    """Make the replicas that are up continue from the longest ledger that any of them holds.

    Entries that only absent replicas or banks hold are abandoned. The replica acts on the
    request as soon as it is running and reaches a quorum of the replicas.
    """
    write_atomically(StateLayout(config.state_directory).recovery_request_path, b"")


def discard_replica_state(config: ReplicaConfig) -> Path:
    """Archive a stopped replica's state, which it then copies from its peers. Return the path."""
    layout = StateLayout(config.state_directory)
    with layout.lock():
        # The archive is a subdirectory, because the state directory may be a mount point.
        archive_directory = choose_archive_path(layout.directory / "archive", "replaced")
        paths = [p for p in layout.directory.iterdir() if p.name.startswith(STATE_FILE_PREFIXES)]
        create_directory(archive_directory)
        for path in paths:
            path.rename(archive_directory / path.name)
        sync_directory(archive_directory)
        sync_directory(layout.directory)
    return archive_directory
