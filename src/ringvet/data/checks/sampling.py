"""A uniform sample of bounded size from a stream of frames."""

import numpy as np
import polars as pl

_MAX_ROW_COUNT = 20_000
_MIN_ROW_COUNT = 1_000
_MAX_CELL_COUNT = 1_000_000


class RowSampler:
    """Keeps the rows with the lowest random keys. The same rows give the same sample."""

    def __init__(self) -> None:
        self.sample = pl.DataFrame()
        self._keys = np.empty(0)
        self._key_limit = 1.0
        self._rng = np.random.default_rng(0)

    def add_rows(self, frame: pl.DataFrame) -> None:
        capacity = max(_MIN_ROW_COUNT, min(_MAX_ROW_COUNT, _MAX_CELL_COUNT // frame.width))
        keys = self._rng.random(frame.height)
        if len(self._keys) + len(keys) > capacity:
            all_keys = np.append(self._keys, keys[keys < self._key_limit])
            if len(all_keys) > capacity:
                self._key_limit = np.partition(all_keys, capacity)[capacity]
        is_retained, is_added = self._keys < self._key_limit, keys < self._key_limit
        frames = [self.sample.filter(is_retained)] if self.sample.width else []
        self.sample = pl.concat([*frames, frame.filter(is_added)], how="vertical_relaxed").rechunk()
        self._keys = np.append(self._keys[is_retained], keys[is_added])
