"""Loaded models as files that a server's workers map into memory, instead of loading them again.

Loading takes 60 to 300 ms and competes with requests for the GIL. Mapping takes under 10 ms, and
the workers share the pages. Images are pickles, so their directory must be private to the server.
"""

import mmap
import pickle
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import numpy as np

from ringvet.model.scoring import ScoringModel
from ringvet.protocol.document import compute_digest
from ringvet.serving.following.plan import ModelSource

_ALIGNMENT_BYTES, _OFFSET_BYTES = 64, 8


class ImageStore:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def has_image(self, source: ModelSource) -> bool:
        return self._get_path(source).exists()

    def write_image(self, source: ModelSource, model: ScoringModel | None) -> None:
        """An empty image, as for None or after a failure, has each worker load source by itself."""
        path = self._get_path(source)
        partial_path = path.with_suffix(".partial")
        try:
            if model is not None and model.is_compiled:
                _write_model(partial_path, model)
                partial_path.replace(path)
        except OSError:
            partial_path.unlink(missing_ok=True)
        with suppress(OSError):
            path.touch()

    def map_image(self, source: ModelSource) -> ScoringModel | None:
        try:
            with self._get_path(source).open("rb") as file:
                # Numba would compile its kernels again for read-only arrays.
                data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
        except (OSError, ValueError):
            return None
        np.frombuffer(data, np.uint8)[:: mmap.PAGESIZE].max()  # Maps each page, without the GIL.
        index_offset = int.from_bytes(data[-_OFFSET_BYTES:], "little")
        pickled, spans = pickle.loads(data[index_offset:-_OFFSET_BYTES])
        model: ScoringModel = pickle.loads(pickled, buffers=[data[a:b] for a, b in spans])
        return model

    def delete_other_images(self, sources: Collection[ModelSource]) -> None:
        for path in set(self._directory.glob("*.image")) - set(map(self._get_path, sources)):
            path.unlink(missing_ok=True)

    def _get_path(self, source: ModelSource) -> Path:
        return self._directory / f"{compute_digest(repr(source).encode())}.image"


def _write_model(path: Path, model: ScoringModel) -> None:
    buffers: list[pickle.PickleBuffer] = []
    pickled, spans = pickle.dumps(model, protocol=5, buffer_callback=buffers.append), []
    with path.open("wb") as file:
        for buffer in buffers:
            start = file.seek(file.tell() + -file.tell() % _ALIGNMENT_BYTES)
            spans.append((start, start + file.write(buffer.raw())))
        index_offset = file.tell()
        file.write(pickle.dumps((pickled, spans)) + index_offset.to_bytes(_OFFSET_BYTES, "little"))
