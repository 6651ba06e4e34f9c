"""The files of a replica's backup. See docs/storage.md."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, Literal

from pydantic import Field, PositiveInt, ValidationError

from ringvet.errors import RingvetError
from ringvet.ledger.segments import Segment
from ringvet.protocol.document import Digest, Document
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.recovery.backup_objects import ObjectCopy

MANIFEST_FILE = "backup.json"
LEDGER_FILE = "ledger.jsonl"
LOCK_FILE = "backup.lock"
EARLIER_BACKUP_DIRECTORY = "before-failure"
EARLIER_BACKUP_ADVICE = "to return to it, run `ringvet replica replace` on every replica first."
ABANDONED_BACKUP_PREFIX = "abandoned-"
SNAPSHOT_PREFIX = "snapshot-"


class BackupError(RingvetError):
    """A backup cannot be created or restored."""


class IncompleteBackupError(BackupError):
    """Everything that was available has been copied, but something is or may be missing."""


class BackupSnapshot(Document):
    """What a restore starts from while the ledger file lacks a segment."""

    length: PositiveInt
    last_archived_entry: bytes

    @property
    def file_name(self) -> str:
        return f"{SNAPSHOT_PREFIX}{self.length}"


class BackupManifest(Document):
    """Written last, so a directory without it is an incomplete backup."""

    version: Literal[1] = 1
    run_id: str
    ledger_length: int
    head_hash: Digest
    object_digests: tuple[Digest, ...]
    """Those of the experts and the recent checkpoints."""
    older_object_count: int = Field(default=0, exclude_if=lambda item: not item)
    first_local_id: int = Field(default=0, exclude_if=lambda item: not item)
    """The objects of the checkpoints below this id may be only in the archives."""
    segments: tuple[Segment, ...] = Field(default=(), exclude_if=lambda item: not item)
    """The ledger file starts with their content, which the archives hold too."""
    snapshot: BackupSnapshot | None = Field(default=None, exclude_if=lambda item: not item)


def create_manifest(
    fold: ReplicaFold,
    copy: ObjectCopy,
    segments: Sequence[Segment],
    snapshot: BackupSnapshot | None = None,
) -> BackupManifest:
    assert fold.state is not None
    settled, digests = copy.settle_objects()
    return BackupManifest(
        run_id=fold.state.run_id,
        ledger_length=fold.length,
        head_hash=fold.state.head_hash,
        object_digests=tuple(digests),
        older_object_count=settled.object_count,
        first_local_id=copy.progress.first_local_id,
        segments=tuple(item for item in segments if snapshot or item.stop < fold.length),
        snapshot=snapshot,
    )


def load_manifest(backup_directory: Path) -> BackupManifest:
    path = backup_directory / MANIFEST_FILE
    try:
        return BackupManifest.model_validate_json(path.read_bytes())
    except (FileNotFoundError, ValidationError) as error:
        raise BackupError(f"{path} is missing or malformed, so this is not a backup") from error


def iterate_backup_entries(file: BinaryIO, offset: int = 0) -> Iterator[bytes]:
    """Omit a last line that was truncated inside its entry."""
    file.seek(offset)
    for line in file:
        if not line.endswith(b"\n"):
            try:
                LedgerEntry.from_bytes(line)
            except InvalidRecordError:
                return
        yield line.rstrip(b"\n")
