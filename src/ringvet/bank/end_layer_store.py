"""A bank's end layers on its disk: one version per accepted turn, and pending ones."""

from pathlib import Path

import structlog

from ringvet.model.end_layers import EndLayers
from ringvet.protocol.state import RingState
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import create_directory, sync_directory, write_atomically
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()

END_LAYER_DIRECTORY = "end-layers"
PENDING, COMMITTED = "pending", "committed"


class EndLayerStore:
    """Files are named ATTEMPT_ID.pending.safetensors or ATTEMPT_ID.committed.safetensors."""

    def __init__(self, state_directory: Path, settings: LearningSettings, seed: bytes) -> None:
        self.directory = state_directory / END_LAYER_DIRECTORY
        self._settings, self._seed = settings, seed
        create_directory(self.directory, 0o700)

    def _get_path(self, attempt_id: int, status: str) -> Path:
        return self.directory / f"{attempt_id}.{status}.safetensors"

    def list_pending(self) -> list[int]:
        paths = self.directory.glob(f"[0-9]*.{PENDING}.safetensors")
        return [int(path.name.partition(".")[0]) for path in paths]

    def store_pending(self, attempt_id: int, end_layers: EndLayers) -> None:
        write_atomically(self._get_path(attempt_id, PENDING), end_layers.to_bytes(), 0o600)

    def commit(self, attempt_id: int) -> None:
        reach_failpoint("bank.before_commit")
        self._get_path(attempt_id, PENDING).replace(self._get_path(attempt_id, COMMITTED))
        sync_directory(self.directory)
        logger.info("end_layers_committed", attempt_id=attempt_id)
        reach_failpoint("bank.after_commit")

    def discard(self, attempt_id: int) -> None:
        self._get_path(attempt_id, PENDING).unlink()
        logger.info("end_layers_discarded", attempt_id=attempt_id)

    def find_version(self, state: RingState, bank: str) -> int | None:
        """Return the newest stored turn of bank in the lineage, or None for the seed's layers.

        It is older than the bank's last turn only if this disk was lost or restored from a backup.
        """
        return next(filter(self._find_path, state.list_lineage_turns(bank)), None)

    def _find_path(self, attempt_id: int) -> Path | None:
        paths = (self._get_path(attempt_id, status) for status in (PENDING, COMMITTED))
        return next(filter(Path.exists, paths), None)

    def load(self, version: int | None) -> EndLayers:
        """Return a new copy of a version that find_version named."""
        settings = self._settings
        end_layers = EndLayers(settings.model, settings.data_schema.level_counts, self._seed)
        if version is not None:
            path = self._find_path(version) or self._get_path(version, COMMITTED)
            end_layers.load_bytes(path.read_bytes())
        return end_layers
