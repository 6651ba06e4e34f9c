"""The privacy boundary of a pattern: noisy histograms of its rows. See docs/privacy.md."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

from ringvet.data.columns import TimeColumn
from ringvet.data.dataset import Rows
from ringvet.data.schema import Schema
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.privacy import GaussianMechanism

INTERVAL_COUNT = 32
"""Of a numeric column, which has one more cell for missing values."""
_CHUNK_ROW_COUNT = 65_536


@dataclass(frozen=True)
class Histogram:
    """The noisy row count of each cell of a CellLayout, and the deviation of the noise."""

    counts: NDArray[np.float64]
    deviation: float


def add_histograms(histograms: Sequence[Histogram]) -> Histogram:
    deviation = math.hypot(*(item.deviation for item in histograms))
    return Histogram(np.sum([item.counts for item in histograms], axis=0), deviation)


class CellLayout:
    """Groups an expert's bins into cells, in which a hundred rows stand out from the noise.

    A weekday has no cells: the rows of one outbreak share it, and those of the next do not. Nor
    has a column that an amendment added: older rows lack it, so any value would look like fraud.
    """

    def __init__(self, schema: Schema) -> None:
        self.bins = BinLayout(schema.level_counts)
        self.columns: list[tuple[slice, bool]] = []
        """The cells of each column that has any, and whether it is numeric."""
        self.cell_count, cells = 0, []
        kinds = zip(self.bins.column_sizes.tolist(), self.bins.is_numeric.tolist(), strict=True)
        for column, (size, is_numeric) in zip(schema.columns, kinds, strict=False):
            if column.is_added or (isinstance(column, TimeColumn) and column.part == "weekday"):
                cells.append(np.full(size, -1))
                continue
            indexes = np.arange(size)
            indexes = indexes * INTERVAL_COUNT // (size - 1) if is_numeric else indexes
            cells.append(self.cell_count + indexes)
            self.cell_count += int(indexes[-1]) + 1
            self.columns.append((slice(int(cells[-1][0]), self.cell_count), is_numeric))
        self.bin_cells = np.concatenate(cells)
        """The cell of each bin, or -1."""

    def release_histogram(
        self, rows: Rows, mechanism: GaussianMechanism, share: float
    ) -> Histogram:
        """Spend share of each row's budget. A row adds 1 to one cell of each column."""
        counts = np.zeros(self.cell_count + 1)
        for start in range(0, len(rows), _CHUNK_ROW_COUNT):
            chunk = rows[np.arange(start, min(len(rows), start + _CHUNK_ROW_COUNT))]
            cells = self.bin_cells[self.bins.compute_bins(torch.from_numpy(chunk)).numpy()]
            counts += np.bincount(cells.ravel() + 1, minlength=len(counts))
        unit = math.sqrt(share / max(1, len(self.columns)))
        noisy = mechanism.add_noise(torch.from_numpy(counts[1:] * unit)).double().numpy()
        return Histogram(noisy / unit, mechanism.deviation / unit)

    def estimate_row_count(self, histogram: Histogram) -> float:
        """Every column sums to it, and one with fewer cells has less noise."""
        sums = [histogram.counts[cells].sum() for cells, _ in self.columns]
        weights = [1 / (cells.stop - cells.start) for cells, _ in self.columns]
        return max(1.0, float(np.average(sums, weights=weights))) if sums else 1.0
