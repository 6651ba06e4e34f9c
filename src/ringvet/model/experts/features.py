"""The features in which an expert is trained: public functions of one column's bin."""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from scipy import sparse
from torch import Tensor
from torch.nn import functional

from ringvet.data.columns import ENCODED_LIMIT
from ringvet.model.experts.bins import BinLayout

VALUE_LIMIT = 3.0
"""Features are constant beyond this encoded magnitude."""
RAMP_WIDTH = 0.5
RAMP_SCALE, LEVEL_SCALE = 0.55, 2.0
"""The prior size of a feature's weight, relative to that of a column's value."""
FINE_SCALES = {0.25: 1.0, 0.125: 0.7}
"""The prior scales of the narrow triangular features, by the spacing of their knots."""
FULL_SCALE_LEVEL_COUNT = 34
"""A column with more levels has few rows per level, and gets a smaller scale."""


class SparseMatrix:
    """A constant matrix that multiplies tensors."""

    def __init__(self, matrix: sparse.sparray) -> None:
        matrix = matrix.tocsr()
        self._indexes = torch.from_numpy(matrix.indices).int()
        self._offsets = torch.from_numpy(matrix.indptr[:-1]).int()
        self._values = None if (matrix.data == 1).all() else torch.from_numpy(matrix.data).float()

    @classmethod
    def create_summation(cls, indexes: Tensor, sum_count: int) -> "SparseMatrix":
        """Return the matrix that adds row i of its operand to each of the sums indexes[i]."""
        offsets = np.arange(len(indexes) + 1, dtype=np.int32) * indexes.shape[1]
        values = np.ones(indexes.numel(), np.int8)
        shape = sum_count, len(indexes)
        return cls(sparse.csc_array((values, indexes.numpy().ravel(), offsets), shape))

    def __matmul__(self, other: Tensor) -> Tensor:
        return functional.embedding_bag(
            self._indexes, other, self._offsets, mode="sum", per_sample_weights=self._values
        )


class ColumnGroups:
    """Groups a tensor's consecutive rows, such as bins or features, by their schema column."""

    def __init__(self, sizes: Tensor) -> None:
        self._columns = torch.repeat_interleave(sizes)
        self._summation = SparseMatrix.create_summation(self._columns[:, None], len(sizes))

    def sum_groups(self, values: Tensor) -> Tensor:
        """Return the sum of each group, as [column, detector]."""
        return self._summation @ values

    def expand_groups(self, values: Tensor) -> Tensor:
        """Repeat [column, detector] values for each member of the column's group."""
        return values.index_select(0, self._columns)

    def normalize_groups(self, values: Tensor) -> Tensor:
        """Scale positive values so that each group sums to 1."""
        return values / self.expand_groups(self.sum_groups(values))


class FeatureMap:
    """The matrix of feature values, [bin, feature], and that of their squares.

    A numeric column has its value, ramps, triangular functions of several widths and a missing
    flag. A categorical column has one indicator per bin.
    """

    def __init__(self, layout: BinLayout) -> None:
        kinds = list(zip(layout.is_numeric.tolist(), layout.column_sizes.tolist(), strict=True))
        blocks = {kind: _create_column_features(*kind) for kind in set(kinds)}
        matrices, scales, fine_masks = zip(*(blocks[kind] for kind in kinds), strict=True)
        values = sparse.block_diag(matrices, "csr")
        self.prior_scales = torch.cat(scales)[:, None]
        self.is_fine = torch.cat(fine_masks)[:, None]
        self.columns = ColumnGroups(torch.tensor([len(block) for block in scales]))
        self.values, self.transposed_values = SparseMatrix(values), SparseMatrix(values.T)
        self.squares, self.transposed_squares = SparseMatrix(values**2), SparseMatrix(values.T**2)


def _create_column_features(
    is_numeric: bool, bin_count: int
) -> tuple[sparse.sparray, Tensor, Tensor]:
    """Return the features' values as [bin, feature], their prior scales, and which are fine."""
    if not is_numeric:
        scale = LEVEL_SCALE * min(1, FULL_SCALE_LEVEL_COUNT / bin_count) ** 1.5
        return (
            sparse.eye_array(bin_count),
            torch.full((bin_count,), scale),
            torch.zeros(bin_count).bool(),
        )
    edges, bin_width = np.linspace(-ENCODED_LIMIT, ENCODED_LIMIT, bin_count, retstep=True)
    centers = (edges[:-1, None] + bin_width / 2).clip(-VALUE_LIMIT, VALUE_LIMIT)
    starts = np.arange(0, VALUE_LIMIT, RAMP_WIDTH)
    ramps = (np.hstack([centers - starts, -centers - starts]) / RAMP_WIDTH).clip(0, 1)
    parts = [(centers, 1.0), (ramps, RAMP_SCALE), (_create_triangles(centers, 1.0), 1.0)]
    coarse_count = sum(part.shape[1] for part, _ in parts)
    parts += [
        (_create_triangles(centers, spacing), scale)
        for spacing, scale in FINE_SCALES.items()
        if spacing >= bin_width
    ]
    values = sparse.coo_array(np.hstack([part for part, _ in parts]))
    # The missing flag is the first feature, and reads the last bin.
    values = sparse.block_array([[None, values], [sparse.eye_array(1), None]])
    scales = torch.tensor([1.0] + [scale for part, scale in parts for _ in part.T])
    return values, scales, torch.arange(len(scales)) > coarse_count


def _create_triangles(centers: NDArray[np.float64], spacing: float) -> NDArray[np.float64]:
    side_count = math.ceil(VALUE_LIMIT / spacing)
    knots = np.arange(-side_count, side_count + 1)
    return np.asarray((1 - np.abs(centers / spacing - knots)).clip(min=0))
