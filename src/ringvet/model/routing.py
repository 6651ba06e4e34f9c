"""The bank's choice of each row's branches in a routed backbone.

The checkpoint holds no router, so no bank can steer another's rows or learn their distribution.
"""

import math
from collections.abc import Sequence
from itertools import accumulate

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from ringvet.data.level_counts import get_founding_counts
from ringvet.model.layer_constants import BIN_COUNT, BIN_PERIOD

MIN_BRANCH_LOAD = 0.5
"""The fraction of an even share of a bank's rows up to which balancing fills each branch."""


class RoutingHead(nn.Module):
    """Appends one branch index for each routed layer to the activations of head.

    Layer i is keyed by the categorical column with the i-th most levels, if there is one. A table
    maps the key's level and the bin of a random projection of the row to a branch. Before
    balancing it is the same at every bank, so the banks train a level's patterns into one branch.
    """

    tables: Tensor
    signs: Tensor

    def __init__(
        self,
        head: nn.Module,
        level_counts: Sequence[int],
        feature_scale: float,
        layer_count: int,
        branch_count: int,
    ) -> None:
        super().__init__()
        self.head, self._branch_count = head, branch_count
        # An added column moves no row to another branch.
        founding = get_founding_counts(level_counts)
        self.value_factor = BIN_COUNT / (BIN_PERIOD * math.sqrt(len(founding)) * feature_scale)
        counts = [count for count in founding if count]
        offsets = list(accumulate(counts, initial=level_counts.count(0)))
        keys = sorted(zip(offsets, counts, strict=False), key=lambda key: -key[1])
        self.keys = [*keys, *[(0, 1)] * layer_count][:layer_count]
        shape = founding.count(0) + sum(counts), layer_count
        self.register_buffer("signs", torch.randint(2, shape) * 2.0 - 1)
        self.register_buffer("tables", self._create_shared_tables())

    def forward(self, features: Tensor) -> Tensor:
        return torch.cat([self.head(features), self.compute_routes(features)], 1)

    def compute_routes(self, features: Tensor) -> Tensor:
        """Return [row, layer] branch indexes in the type of features."""
        return self.tables.flatten(1).gather(1, self._find_cells(features)).T.to(features)

    def balance_branches(self, features: Tensor) -> None:
        """Rebuild the tables so that every branch gets MIN_BRANCH_LOAD of the rows of features."""
        self.tables = self._create_shared_tables()
        for table, cells in zip(self.tables, self._find_cells(features), strict=True):
            row_counts = cells.bincount(minlength=table.numel()).view(table.shape)
            _fill_branches(table.numpy(), row_counts.numpy())

    def _create_shared_tables(self) -> Tensor:
        """Return [layer, level modulo branch count, bin]. Few levels get several branches each."""
        count = self._branch_count
        cells = torch.arange(count * BIN_COUNT).view(count, BIN_COUNT)
        tables = [cells * count // (min(levels, count) * BIN_COUNT) for _, levels in self.keys]
        return (torch.stack(tables) % count).to(torch.uint8)

    @torch.no_grad()
    def _find_cells(self, features: Tensor) -> Tensor:
        """Return [layer, row] indexes into the flattened tables."""
        # Sums of small integers are exact, so a route depends on neither batch nor processor.
        integers = (features[:, : len(self.signs)] * self.value_factor).round_()
        bins = (integers @ self.signs).T.long() % BIN_COUNT
        values = features.detach().numpy()
        levels = np.stack([values[:, start : start + size].argmax(1) for start, size in self.keys])
        return torch.from_numpy(levels) % self._branch_count * BIN_COUNT + bins


def _fill_branches(table: NDArray[np.uint8], row_counts: NDArray[np.int64]) -> None:
    """Move runs of consecutive bins from the fullest branch to the emptiest one, in place."""
    branch_count = len(table)
    min_load = MIN_BRANCH_LOAD * row_counts.sum() / branch_count
    for _ in range(2 * branch_count):
        loads = np.bincount(table.ravel(), row_counts.ravel(), branch_count)
        if (deficit := min_load - loads.min()) <= 0:
            return
        # Moving a cell of many identical rows would only empty its branch in turn.
        cells = np.flatnonzero((table == loads.argmax()) & (row_counts <= min_load))
        cell_count = row_counts.flat[cells].cumsum().searchsorted(deficit) + 1
        table.flat[cells[:cell_count]] = loads.argmin()
