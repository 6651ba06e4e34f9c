"""Tells whether a backup can be extended, and which of its objects need not be read again."""

import time
from pathlib import Path
from typing import NamedTuple

from pydantic import ValidationError

from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.replica.recovery.backup_files import (
    LEDGER_FILE,
    BackupError,
    BackupManifest,
    load_manifest,
)
from ringvet.replica.recovery.backup_objects import NO_SETTLED_OBJECTS, SettledObjects
from ringvet.storage.files import write_atomically

PROGRESS_FILE = "progress.json"
MAX_UNVERIFIED_SECONDS = 7 * 24 * 3600
"""A failing disk changes no file time, so a backup reads every file again after this long."""


class BackupProgress(Document):
    head_hash: Digest
    verified_unix_seconds: float
    """When a backup last read every file."""
    settled: SettledObjects = NO_SETTLED_OBJECTS
    objects_time_ns: int = 0
    """The modification time of objects/, which moves if a file is deleted."""


class UnchangedBackup(NamedTuple):
    manifest: BackupManifest
    end_time_ns: int
    settled: SettledObjects
    verified_unix_seconds: float


def save_progress(
    directory: Path,
    head_hash: str,
    verified_unix_seconds: float,
    settled: SettledObjects = NO_SETTLED_OBJECTS,
) -> None:
    progress = BackupProgress(
        head_hash=head_hash,
        verified_unix_seconds=verified_unix_seconds,
        settled=settled,
        objects_time_ns=(directory / "objects").stat().st_mtime_ns,
    )
    write_atomically(directory / PROGRESS_FILE, progress.to_bytes())


def _is_ledger_intact(path: Path, manifest: BackupManifest, end_time_ns: int) -> bool:
    """Follow the hash chain without parsing. One damaged line makes a restore refuse the backup.

    In a file that is unchanged since end_time_ns, skip the segments after the first: a restore
    replaces a damaged one from the archives.
    """
    entry_count, entry_hash, segments = 0, "", manifest.segments
    with path.open("rb") as file:
        if segments and path.stat().st_ctime_ns <= end_time_ns:
            if compute_digest(file.read(segments[0].byte_count)) != segments[0].digest:
                return False
            entry_count = segments[-1].stop
            file.seek(sum(item.byte_count for item in segments))
        for line in file:
            if not line.endswith(b"\n") or entry_hash.encode() not in line:
                return False
            entry_count, entry_hash = entry_count + 1, compute_digest(line[:-1])
    return (entry_count, entry_hash) == (manifest.ledger_length, manifest.head_hash)


def find_unchanged_backup(directory: Path) -> UnchangedBackup | None:
    """Return the backup in directory if its ledger is intact and it was verified recently."""
    path = directory / PROGRESS_FILE
    try:
        stored = BackupProgress.model_validate_json(path.read_bytes())
        manifest, end_time_ns = load_manifest(directory), path.stat().st_mtime_ns
        if not (
            stored.head_hash == manifest.head_hash
            and manifest.snapshot is None
            and 0 <= time.time() - stored.verified_unix_seconds < MAX_UNVERIFIED_SECONDS
            and _is_ledger_intact(directory / LEDGER_FILE, manifest, end_time_ns)
        ):
            return None
        is_unchanged = (directory / "objects").stat().st_mtime_ns == stored.objects_time_ns
    except (OSError, ValidationError, BackupError):
        return None
    settled = stored.settled if is_unchanged else NO_SETTLED_OBJECTS
    return UnchangedBackup(manifest, end_time_ns, settled, stored.verified_unix_seconds)
