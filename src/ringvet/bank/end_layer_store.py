"""A bank's end layers on its disk: one version per accepted turn, and pending ones."""

from contextlib import suppress
from pathlib import Path

import structlog

from ringvet.model.end_layers import EndLayers
from ringvet.protocol.document import compute_digest
from ringvet.protocol.state import RingState
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import create_directory, sync_directory, write_atomically
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()

END_LAYER_DIRECTORY = "end-layers"
PENDING, COMMITTED = "pending", "committed"


class EndLayerStore:
    """Files are named ATTEMPT_ID.CHECKSUM.STATUS.safetensors.

    Another process may read while the bank commits or discards.
    """

    def __init__(self, state_directory: Path, settings: LearningSettings, seed: bytes) -> None:
        self.directory = state_directory / END_LAYER_DIRECTORY
        self._settings, self._seed = settings, seed
        create_directory(self.directory, 0o700)

    def _list_paths(self, attempt_id: int | str, status: str = "*") -> list[Path]:
        return list(self.directory.glob(f"{attempt_id}.*.{status}.safetensors"))

    def list_pending(self) -> list[int]:
        return [int(path.name.partition(".")[0]) for path in self._list_paths("[0-9]*", PENDING)]

    def store_pending(self, attempt_id: int, end_layers: EndLayers) -> None:
        for path in self._list_paths(attempt_id):
            path.unlink()  # It belongs to entries that a forced recovery abandoned.
        data = end_layers.to_bytes()
        name = f"{attempt_id}.{compute_checksum(data)}.{PENDING}.safetensors"
        write_atomically(self.directory / name, data, 0o600)

    def commit(self, attempt_id: int) -> None:
        reach_failpoint("bank.before_commit")
        for path in self._list_paths(attempt_id, PENDING):
            path.replace(path.with_name(path.name.replace(PENDING, COMMITTED)))
        sync_directory(self.directory)
        logger.info("end_layers_committed", attempt_id=attempt_id)
        reach_failpoint("bank.after_commit")

    def discard(self, attempt_id: int) -> None:
        for path in self._list_paths(attempt_id, PENDING):
            path.unlink()
        logger.info("end_layers_discarded", attempt_id=attempt_id)

    def find_version(
        self, state: RingState, bank: str, release_id: int | None = None
    ) -> int | None:
        """Return bank's newest intact turn in the lineage or a release, or None for the seed.

        It is older than the bank's last turn only if this disk was lost, damaged or restored.
        """
        return next(filter(self._read_version, state.list_lineage_turns(bank, release_id)), None)

    def _read_version(self, attempt_id: int) -> bytes | None:
        """Return the verified file of attempt_id. A damaged one is renamed."""
        while paths := self._list_paths(attempt_id):
            with suppress(FileNotFoundError):  # The bank committed it since the listing.
                data = paths[0].read_bytes()
                if compute_checksum(data) == paths[0].name.split(".")[1]:
                    return data
                logger.error("end_layers_damaged", path=str(paths[0]))
                paths[0].replace(paths[0].with_suffix(".damaged"))
        return None

    def load(self, version: int | None) -> EndLayers:
        """Return a new copy of a version that find_version named."""
        settings = self._settings
        end_layers = EndLayers(settings.model, settings.data_schema.level_counts, self._seed)
        if version is not None:
            end_layers.load_bytes(self._read_version(version) or b"")
        return end_layers


def compute_checksum(data: bytes) -> str:
    return compute_digest(data)[:16]
