"""The features in which an expert is trained: functions of one column's bin."""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from scipy import sparse
from torch import Tensor
from torch.nn import functional

from ringvet.data.columns import ENCODED_LIMIT
from ringvet.model.ensemble.expert_bins import BinLayout

VALUE_LIMIT = 3.0
"""Features are constant beyond this encoded magnitude."""
COARSE_SPACING, FINE_SPACING = 1.0, 0.25
LINEAR_SCALE, COARSE_SCALE, FINE_SCALE, LEVEL_SCALE = 1.0, 1.0, 0.5, 1.5
"""The prior size of each kind of feature's weights."""


class SparseMatrix:
    """A constant matrix. embedding_bag multiplies it several times faster than SciPy does."""

    def __init__(self, matrix: sparse.sparray) -> None:
        matrix = matrix.tocsr()
        self._indexes = torch.from_numpy(matrix.indices).int()
        self._offsets = torch.from_numpy(matrix.indptr[:-1]).int()
        self._values = None if (matrix.data == 1).all() else torch.from_numpy(matrix.data).float()

    def __matmul__(self, other: Tensor) -> Tensor:
        return functional.embedding_bag(
            self._indexes, other, self._offsets, mode="sum", per_sample_weights=self._values
        )


def create_indicator_matrix(indexes: Tensor, width: int) -> sparse.csr_array:
    """Return a matrix with width columns whose row i is 1 at indexes[i] and 0 elsewhere."""
    offsets = np.arange(len(indexes) + 1, dtype=np.int32) * indexes.shape[1]
    values = np.ones(indexes.numel(), np.int8)
    return sparse.csr_array((values, indexes.numpy().ravel(), offsets), (len(indexes), width))


class FeatureMap:
    """Features that are centred under bin_shares, a public estimate of the legitimate rows' bins.

    A numeric column has its value, coarse and fine triangular functions, and a missing flag.
    A categorical column has one indicator per bin.
    """

    def __init__(self, layout: BinLayout, bin_shares: Tensor) -> None:
        kinds = list(zip(layout.is_numeric.tolist(), layout.column_sizes.tolist(), strict=True))
        blocks = {kind: _create_column_features(*kind) for kind in set(kinds)}
        values = sparse.block_diag([blocks[kind][0] for kind in kinds], "csr")
        scales = [blocks[kind][1] for kind in kinds]
        means = values.T @ bin_shares.numpy()
        self.prior_scales = torch.from_numpy(np.concatenate(scales)).float()[:, None]
        self._columns = torch.repeat_interleave(torch.tensor([len(block) for block in scales]))
        self._column_sums = SparseMatrix(
            create_indicator_matrix(self._columns[:, None], layout.column_count).T
        )
        self._means = torch.from_numpy(means).float()
        self._values, self._transposed_values = SparseMatrix(values), SparseMatrix(values.T)
        # (value - mean)^2 - mean^2 is as sparse as value.
        squares = values * values - 2 * values * means
        self._squares = SparseMatrix(squares)
        self.variances = torch.from_numpy(squares.T @ bin_shares.numpy() + means**2).float()

    def compute_bin_weights(self, weights: Tensor) -> tuple[Tensor, Tensor]:
        """Return the [bin, detector] table and the offsets whose sum is features @ weights."""
        return self._values @ weights, -self._means @ weights

    def compute_bin_squares(self, weights: Tensor) -> tuple[Tensor, Tensor]:
        """Return the table and the offsets whose sum is features.square() @ weights."""
        return self._squares @ weights, self._means.square() @ weights

    def sum_features(self, bin_sums: Tensor, totals: Tensor) -> Tensor:
        """Return features.T @ errors, given the sums of errors per bin and over all rows."""
        return (self._transposed_values @ bin_sums).addr_(self._means, totals, alpha=-1)

    def compute_column_norms(self, weights: Tensor) -> Tensor:
        """Return the norm of each column's part of weights, as [column, detector]."""
        return (self._column_sums @ weights.square()).sqrt_()

    def expand_columns(self, values: Tensor) -> Tensor:
        """Repeat [column, detector] values for each of a column's features."""
        return values.index_select(0, self._columns)


def _create_column_features(
    is_numeric: bool, bin_count: int
) -> tuple[sparse.sparray, NDArray[np.float64]]:
    """Return the features' values as [bin, feature], and their prior scales."""
    if not is_numeric:
        return sparse.eye_array(bin_count), np.full(bin_count, LEVEL_SCALE)
    edges = np.linspace(-ENCODED_LIMIT, ENCODED_LIMIT, bin_count)
    centers = ((edges[:-1] + edges[1:]) / 2).clip(-VALUE_LIMIT, VALUE_LIMIT)[:, None]
    parts = [
        (centers, LINEAR_SCALE),
        (_create_triangles(centers, COARSE_SPACING), COARSE_SCALE),
        (_create_triangles(centers, FINE_SPACING), FINE_SCALE),
    ]
    values = sparse.coo_array(np.hstack([part for part, _ in parts]))
    scales = np.concatenate([np.full(part.shape[1], scale) for part, scale in parts])
    return sparse.block_diag([values, sparse.eye_array(1)]), np.append(scales, COARSE_SCALE)


def _create_triangles(centers: NDArray[np.float64], spacing: float) -> NDArray[np.float64]:
    side_count = math.ceil(VALUE_LIMIT / spacing)
    knots = np.arange(-side_count, side_count + 1)
    return np.asarray((1 - np.abs(centers / spacing - knots)).clip(min=0))
