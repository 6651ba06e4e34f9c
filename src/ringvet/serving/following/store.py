"""The recent models of a bank, and its operator's choice among them."""

import math
import shutil
from collections.abc import Container, Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Literal

from blake3 import blake3
from pydantic import ValidationError

from ringvet.errors import RingvetError
from ringvet.protocol.document import Document
from ringvet.protocol.model_status import SharedParts
from ringvet.serving.flags import list_part_keys
from ringvet.storage.files import list_matching_paths, write_atomically

MODEL_DIRECTORY, FALLBACK_DIRECTORY, RECORD_FILE = "models", "fallback", "record.json"
LOCAL_MODEL_DIRECTORY = "local"
END_LAYER_DIRECTORY = "end-layers"
"""That of EndLayerStore, whose module imports torch."""
LATEST = "latest"
"""As the shadow: whichever model is the newest."""
HISTORY_SECONDS = 7 * 86_400
"""How far back the retained models reach."""

Alias = Literal["pinned", "shadow"]


class UnknownModelError(RingvetError):
    """The bank has not stored the requested model."""


class ModelRecord(Document):
    model_id: str
    input_key: str
    """Covers the state of the ring and the bank's files from which the model was assembled."""
    assembly_unix_seconds: float
    parts: SharedParts
    has_local_model: bool
    file_digests: dict[str, str]
    """By path within the model's directory."""
    warnings: tuple[str, ...] = ()
    end_layer_files: tuple[str, ...] = ()
    """Those of list_end_layer_files, before the assembly, that precede the release."""

    def has_flagged_part(self, flagged_keys: Container[str]) -> bool:
        return bool(flagged_keys) and any(key in flagged_keys for key in list_part_keys(self.parts))


class ModelStore:
    """Each model's directory is an export. Only the holder of the store's lock adds or deletes."""

    def __init__(self, state_directory: Path) -> None:
        self.directory = state_directory / MODEL_DIRECTORY

    def list_records(self) -> list[ModelRecord]:
        """Return the models whose record is readable, the most recently assembled first."""
        records = []
        for directory in list_matching_paths(self.directory, "[0-9a-f]" * 16):
            with suppress(FileNotFoundError, ValidationError):
                path = directory / RECORD_FILE
                records.append(_load_record(path, get_file_version(path)))
        return sorted(records, key=lambda record: -record.assembly_unix_seconds)

    def find_record(self, model_id: str) -> ModelRecord:
        for record in self.list_records():
            if record.model_id == model_id and self.is_intact(record):
                return record
        raise UnknownModelError(
            f"{self.directory} has no intact model {model_id!r}. `ringvet model list` shows them."
        )

    def is_intact(self, record: ModelRecord) -> bool:
        with suppress(OSError):
            return all(
                compute_file_digest(self.directory / record.model_id / name) == digest
                for name, digest in record.file_digests.items()
            )
        return False

    def write_record(self, record: ModelRecord) -> None:
        write_atomically(self.directory / record.model_id / RECORD_FILE, record.to_bytes())

    def get_alias(self, alias: Alias) -> str | None:
        with suppress(FileNotFoundError):
            return (self.directory / alias).read_text(errors="replace").strip()
        return None

    def set_alias(self, alias: Alias, model_id: str | None) -> None:
        if model_id is None:
            (self.directory / alias).unlink(missing_ok=True)
        else:
            write_atomically(self.directory / alias, f"{model_id}\n".encode())

    def delete_old_models(self, retained_count: int) -> None:
        """Also retain the aliased models, and the newest one of another release than the latest."""
        records = self.list_records()
        others = [item for item in records if item.parts.release_id != records[0].parts.release_id]
        retained = {item.model_id for item in (*thin_records(records, retained_count), *others[:1])}
        retained.update(filter(None, [self.get_alias("pinned"), self.get_alias("shadow")]))
        for directory in list_matching_paths(self.directory, "[0-9a-f]" * 16):
            if directory.name not in retained:
                shutil.rmtree(directory, ignore_errors=True)


def thin_records(records: Sequence[ModelRecord], count: int) -> list[ModelRecord]:
    """Return count of records: the two newest, and others whose ages grow about geometrically."""
    kept = list(records)
    while len(kept) > count:
        ages = [kept[0].assembly_unix_seconds - item.assembly_unix_seconds for item in kept]
        ages.append(math.inf if ages[-2] < HISTORY_SECONDS else 0)  # Decides for the oldest.
        del kept[min(range(2, len(kept)), key=lambda i: ages[i + 1] / (ages[i - 1] + 1))]
    return kept


def list_end_layer_files(state_directory: Path) -> dict[str, int]:
    """Return the attempt id of each version, by a name that only a new file changes."""
    attempt_ids = {}
    for path in list_matching_paths(state_directory / END_LAYER_DIRECTORY, "[0-9]*.safetensors"):
        with suppress(FileNotFoundError, ValueError):
            attempt_id = int(path.name.partition(".")[0])
            attempt_ids[f"{attempt_id}-{path.stat().st_mtime_ns}"] = attempt_id
    return attempt_ids


def select_served_record(
    records: Sequence[ModelRecord], pinned_id: str | None, flagged_keys: Container[str]
) -> ModelRecord | None:
    """Return the pinned model if no part of it is flagged, else the newest of an unflagged release.

    The result may have flagged experts. None means that every stored release is flagged.
    """
    for record in records:
        if record.model_id == pinned_id and not record.has_flagged_part(flagged_keys):
            return record
    for record in records:
        key = record.parts.release_key
        # Without a release, an older model is no better than the newest one's fallback.
        if (key is not None or record is records[0]) and key not in flagged_keys:
            return record
    return None


def get_file_version(path: Path) -> tuple[int, int, int]:
    status = path.stat()
    return status.st_ino, status.st_size, status.st_mtime_ns


def compute_file_digest(path: Path) -> str:
    return _hash_file(path, get_file_version(path))


@lru_cache(maxsize=256)
def _hash_file(path: Path, _version: object) -> str:
    return blake3().update_mmap(path).hexdigest()


@lru_cache(maxsize=128)
def _load_record(path: Path, _version: object) -> ModelRecord:
    return ModelRecord.model_validate_json(path.read_bytes())
