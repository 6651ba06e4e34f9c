"""Copies of the releases that a bank audited, which a later audit may ask it to measure again.

Replicas serve neither old nor flagged releases. A copy is only ever measured, and its loss only
leaves the release's recorded figures as the baseline.
"""

from contextlib import suppress
from pathlib import Path

import safetensors.torch
import structlog
import torch
import zstandard

from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import Weights, view_buffer
from ringvet.protocol.state import RingState
from ringvet.storage.files import (
    PRIVATE_FILE_MODE,
    DiskFullError,
    create_directory,
    list_matching_paths,
    write_atomically,
)

logger = structlog.get_logger()

AUDITED_RELEASE_DIRECTORY = "audited-releases"
MAX_COPY_COUNT = 64
"""Audits compare with the records of this many releases."""
MAX_TOTAL_BYTES = 1 << 30
_SUFFIX = ".safetensors.zst"


class AuditedReleases:
    """Files are named by attempt id, and hold the weights and the bank's end layers for them."""

    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / AUDITED_RELEASE_DIRECTORY

    def store_release(self, release_id: int, end_layers: EndLayers, weights: Weights) -> None:
        layer_bytes = view_buffer(bytearray(end_layers.to_bytes()), torch.uint8)
        data = safetensors.torch.save({"weights": weights, "end_layers": layer_bytes})
        compressed = zstandard.ZstdCompressor(level=1, write_checksum=True).compress(data)
        try:
            create_directory(self._directory, 0o700)
            write_atomically(self._get_path(release_id), compressed, PRIVATE_FILE_MODE)
        except (OSError, DiskFullError) as error:
            logger.warning("audited_release_not_stored", release_id=release_id, error=str(error))

    def load_release(self, release_id: int, end_layers: EndLayers) -> Weights | None:
        """Return the weights and overwrite end_layers, or return None without an intact copy."""
        try:
            data = zstandard.decompress(self._get_path(release_id).read_bytes())
        except (OSError, zstandard.ZstdError) as error:
            logger.info("audited_release_unavailable", release_id=release_id, error=str(error))
            return None
        tensors = safetensors.torch.load(data)
        end_layers.load_bytes(tensors["end_layers"].numpy().tobytes())
        return tensors["weights"]

    def delete_unneeded_copies(self, state: RingState, baseline_id: int | None) -> None:
        """Delete refused proposals, and the oldest copies beyond the limits except baseline_id."""
        paths = list_matching_paths(self._directory, f"[0-9]*{_SUFFIX}")
        release_ids = sorted((int(path.name.removesuffix(_SUFFIX)) for path in paths), reverse=True)
        # A snapshot may omit checkpoints from before its lineage, or from before its last flag.
        first_listed_id = max(state.lineage[0], state.last_flag_index)
        copy_count = byte_count = 0
        for release_id in (item for item in release_ids if item != baseline_id):
            path = self._get_path(release_id)
            may_be_accepted = release_id in state.checkpoints or release_id < first_listed_id
            if may_be_accepted and release_id > state.reference_index:
                copy_count, byte_count = copy_count + 1, byte_count + path.stat().st_size
                if copy_count <= MAX_COPY_COUNT and byte_count <= MAX_TOTAL_BYTES:
                    continue
            with suppress(OSError):  # A read-only volume must not stop an audit.
                path.unlink()

    def _get_path(self, release_id: int) -> Path:
        return self._directory / f"{release_id}{_SUFFIX}"
