"""A bank's end layers on its disk: one version per accepted turn, and pending ones."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Protocol

import structlog

from ringvet.model.end_layers import EndLayers
from ringvet.protocol.document import compute_digest
from ringvet.protocol.end_layer_versions import EndLayerVersion
from ringvet.protocol.statements import CHECKSUM_LENGTH
from ringvet.settings import LearningSettings
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import (
    create_directory,
    list_matching_paths,
    sync_directory,
    write_atomically,
)

logger = structlog.get_logger()

END_LAYER_DIRECTORY = "end-layers"
PENDING, COMMITTED = "pending", "committed"
SHORT_CHECKSUM_LENGTH = 16
"""In the name of a file whose turn precedes ledger version 4, and so has no recorded checksum."""


class VersionBackups(Protocol):
    """See EndLayerBackups."""

    def is_used(self) -> bool: ...

    def restore_first(self, versions: Iterable[EndLayerVersion]) -> EndLayerVersion | None: ...


class EndLayerStore:
    """Files are named ATTEMPT_ID.CHECKSUM.STATUS.safetensors.

    After a forced recovery, an attempt id may have one file for each history of the ledger.
    Another process may read while the bank commits or discards.
    """

    def __init__(
        self,
        state_directory: Path,
        settings: LearningSettings,
        seed: bytes,
        backups: VersionBackups | None = None,
    ) -> None:
        self.directory = state_directory / END_LAYER_DIRECTORY
        self._settings, self._seed, self.backups = settings, seed, backups
        create_directory(self.directory, 0o700)

    def _list_paths(self, stem_pattern: str, status: str = "*") -> list[Path]:
        return list_matching_paths(self.directory, f"{stem_pattern}.{status}.safetensors")

    def list_attempt_ids(self, status: str = "*") -> set[int]:
        return {int(path.name.partition(".")[0]) for path in self._list_paths("[0-9]*.*", status)}

    def store_pending(self, attempt_id: int, end_layers: EndLayers) -> str:
        """Return the checksum for the turn's completion."""
        data = end_layers.to_bytes()
        checksum = compute_digest(data)[:CHECKSUM_LENGTH]
        name = f"{attempt_id}.{checksum}.{PENDING}.safetensors"
        write_atomically(self.directory / name, data, 0o600)
        return checksum

    def commit(self, attempt_id: int) -> None:
        reach_failpoint("bank.before_commit")
        for path in self._list_paths(f"{attempt_id}.*", PENDING):
            path.replace(path.with_name(path.name.replace(PENDING, COMMITTED)))
        sync_directory(self.directory)
        logger.info("end_layers_committed", attempt_id=attempt_id)
        reach_failpoint("bank.after_commit")

    def discard(self, attempt_id: int, checksum_pattern: str) -> None:
        for path in self._list_paths(f"{attempt_id}.{checksum_pattern}", PENDING):
            path.unlink()
        logger.info("end_layers_discarded", attempt_id=attempt_id)

    def read_version(self, version: EndLayerVersion) -> bytes | None:
        """Return the verified file of version. A damaged one is renamed."""
        while paths := self._list_paths(get_stem_pattern(version)):
            with suppress(FileNotFoundError):  # The bank committed it since the listing.
                data = paths[0].read_bytes()
                if has_valid_checksum(paths[0].name, data):
                    return data
                logger.error("end_layers_damaged", path=str(paths[0]))
                paths[0].replace(paths[0].with_suffix(".damaged"))
        return None

    def load(self, version: EndLayerVersion | None) -> EndLayers:
        """Return a new copy of a version that VersionFinder named, or of the seed's for None."""
        settings = self._settings
        end_layers = EndLayers(settings.model, settings.data_schema.level_counts, self._seed)
        if version is not None:
            end_layers.load_bytes(self.read_version(version) or b"")
        return end_layers.eval()  # As they score. BankSession sets the training mode.


def get_stem_pattern(version: EndLayerVersion) -> str:
    """Return the glob pattern for ATTEMPT_ID.CHECKSUM in the names of version's files."""
    return f"{version.attempt_id}.{version.checksum or '?' * SHORT_CHECKSUM_LENGTH}"


def get_stem(file_name: str) -> str:
    """Return ATTEMPT_ID.CHECKSUM from the name of a version's end layers or profile."""
    return ".".join(file_name.split(".")[:2])


def parse_version(file_name: str) -> EndLayerVersion:
    """Return a file's version as the ledger names it, which does not hold a short checksum."""
    attempt_id, checksum = file_name.split(".")[:2]
    return EndLayerVersion(int(attempt_id), checksum if len(checksum) == CHECKSUM_LENGTH else None)


def has_valid_checksum(file_name: str, data: bytes) -> bool:
    digest = compute_digest(data)
    return file_name.split(".")[1] in (digest[:CHECKSUM_LENGTH], digest[:SHORT_CHECKSUM_LENGTH])
