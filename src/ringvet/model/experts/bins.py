"""The public map from encoded rows to the bins that experts read. It depends on the schema only."""

from collections.abc import Sequence

import torch
from torch import Tensor

from ringvet.data.columns import ENCODED_LIMIT
from ringvet.data.level_counts import count_founding_columns
from ringvet.model.experts.format import compute_column_sizes, count_founding_bins


class BinLayout:
    """Gives each column a range of bins.

    A numeric column has equal intervals, then one bin for missing values. A categorical column
    has one bin per level. If that exceeds MAX_BIN_COUNT, the largest columns get fewer bins:
    intervals widen, and levels share bins.
    """

    def __init__(self, level_counts: Sequence[int]) -> None:
        self.column_sizes = torch.from_numpy(compute_column_sizes(level_counts)).int()
        self.column_count = len(self.column_sizes)
        self.is_numeric = torch.tensor(level_counts[: self.column_count]) == 0
        self.bin_count = int(self.column_sizes.sum())
        self.founding_column_count = count_founding_columns(level_counts)
        self.founding_bin_count = count_founding_bins(level_counts)
        self._offsets = self.column_sizes.cumsum(0).int() - self.column_sizes

    def compute_bins(self, rows: Tensor) -> Tensor:
        """Return the int32 bin index of each value, as [row, column]."""
        rows = rows[:, : self.column_count]
        interval_counts = self.column_sizes - 1
        positions = (rows / (2 * ENCODED_LIMIT) + 0.5).clamp(0, 1 - 1e-6).nan_to_num(1.0)
        indexes = torch.where(self.is_numeric, positions * interval_counts, rows).int()
        return indexes % self.column_sizes + self._offsets
