"""The public map from encoded rows to the bins that experts read. It depends on the schema only."""

from bisect import bisect_right
from collections.abc import Sequence

import torch
from torch import Tensor

from ringvet.data.columns import ENCODED_LIMIT

MAX_BIN_COUNT = 10_000
MAX_COLUMN_COUNT = 2000
"""Experts ignore later columns, so that each column that they read has at least 5 bins."""
NUMERIC_INTERVAL_COUNT = 128


class BinLayout:
    """Gives each column a range of bins.

    A numeric column has equal intervals, then one bin for missing values. A categorical column
    has one bin per level. If that exceeds MAX_BIN_COUNT, the largest columns get fewer bins:
    intervals widen, and levels share bins.
    """

    def __init__(self, level_counts: Sequence[int]) -> None:
        counts = torch.tensor(level_counts[:MAX_COLUMN_COUNT])
        self.is_numeric = counts == 0
        sizes = counts.masked_fill(self.is_numeric, NUMERIC_INTERVAL_COUNT + 1)
        size_limit = bisect_right(
            range(1, MAX_BIN_COUNT),
            MAX_BIN_COUNT,
            key=lambda limit: int(sizes.clamp(max=limit).sum()),
        )
        self.column_sizes = sizes.clamp(max=size_limit).int()
        self.column_count = len(counts)
        self.bin_count = int(self.column_sizes.sum())
        self._offsets = self.column_sizes.cumsum(0).int() - self.column_sizes

    def compute_bins(self, rows: Tensor) -> Tensor:
        """Return the int32 bin index of each value, as [row, column]."""
        rows = rows[:, : self.column_count]
        interval_counts = self.column_sizes - 1
        positions = (rows / (2 * ENCODED_LIMIT) + 0.5).clamp(0, 1 - 1e-6).nan_to_num(1.0)
        indexes = torch.where(self.is_numeric, positions * interval_counts, rows).int()
        return indexes % self.column_sizes + self._offsets
