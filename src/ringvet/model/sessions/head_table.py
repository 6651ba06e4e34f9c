"""The built-in head as a lookup table, for batches of which only a few rows need a gradient.

The head is a sum of one piecewise-linear function for each column. Its values at the knots and
levels therefore determine it, and a row costs one or two lookups a column instead of an expansion
into features and a matrix product.
"""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from ringvet.model.end_layers import EndLayers
from ringvet.model.layers import MixingHead
from ringvet.model.routing import RoutingHead
from ringvet.model.thread_team import get_kernel_thread_count


class HeadTable:
    """Equals end_layers.head(end_layers.expand_rows(rows)) up to rounding, with exact routes."""

    def __init__(self, end_layers: EndLayers, mixing_head: MixingHead) -> None:
        self._end_layers, self._mixing_head = end_layers, mixing_head
        self._level_counts = np.array(end_layers.level_counts, np.int64)
        # One more interval on each side has the slope with which the function continues.
        limit, count = end_layers.layout.ramp_limit, max(1, end_layers.layout.ramp_count)
        spacing = 2 * limit / count
        knots = torch.linspace(-limit - spacing, limit + spacing, count + 3)
        numeric_values = torch.cat([knots, torch.tensor([torch.nan])])
        values = [torch.arange(n) if n else numeric_values for n in end_layers.level_counts]
        grid = np.float32(-limit - spacing), np.float32(1 / spacing), len(knots)
        self._layout = self._level_counts, np.cumsum([0, *map(len, values)]), *grid
        rows = torch.cat(
            [
                functional.pad(items.float()[:, None], (column, len(values) - column - 1))
                for column, items in enumerate(values)
            ]
        )
        self._features = end_layers.expand_rows(rows)
        # Every entry contains the other columns at 0. Only the first column keeps that term.
        self._features[len(values[0]) :] -= end_layers.expand_rows(torch.zeros(1, len(values)))

    @torch.no_grad()
    def apply_head(self, rows: Tensor) -> Tensor:
        """Return the activations of rows under the head's current parameters, without a graph."""
        from ringvet.model.sessions.head_kernels import BLOCK_WIDTH, look_up_rows

        table, head = self._mixing_head(self._features), self._end_layers.head
        width = table.shape[1]
        padded = functional.pad(table, (0, -width % BLOCK_WIDTH))
        blocks = torch.stack(torch.split(padded, BLOCK_WIDTH, 1))
        route_count = len(head.tables) if isinstance(head, RoutingHead) else 0
        activations, array = torch.empty(len(rows), width + route_count), _to_array(rows)
        entries, weights = self._allocate_tiles()
        sums = np.empty((*entries.shape[:2], len(blocks) * BLOCK_WIDTH), np.float32)
        arguments = blocks.numpy(), activations.numpy(), width, entries, weights, sums
        look_up_rows(array, self._layout, *arguments)
        if isinstance(head, RoutingHead):
            self._write_routes(head, array, activations)
        return activations

    def differentiate_head(self, rows: Tensor, gradient: Tensor) -> tuple[Tensor, Tensor]:
        """Return the table, with a graph, and its gradient, given that of the rows' activations."""
        from ringvet.model.sessions.head_kernels import BLOCK_WIDTH, accumulate_rows

        table = self._mixing_head(self._features)
        width = table.shape[1]
        blocks = torch.zeros(math.ceil(width / BLOCK_WIDTH), len(table), BLOCK_WIDTH)
        if (missing_width := len(blocks) * BLOCK_WIDTH - gradient.shape[1]) > 0:
            gradient = functional.pad(gradient, (0, missing_width))
        arguments = blocks.numpy(), _to_array(gradient), *self._allocate_tiles()
        accumulate_rows(_to_array(rows), self._layout, *arguments)
        return table, blocks.transpose(0, 1).flatten(1)[:, :width]

    def _allocate_tiles(self) -> tuple[NDArray[np.int32], NDArray[np.float32]]:
        """Return each thread's memory for the entries and weights of a tile of rows."""
        from ringvet.model.sessions.head_kernels import TILE_ROW_COUNT

        slot_count = len(self._level_counts) + int((self._level_counts == 0).sum())
        shape = get_kernel_thread_count(), TILE_ROW_COUNT, slot_count
        return np.empty(shape, np.int32), np.empty(shape, np.float32)

    def _write_routes(
        self, head: RoutingHead, rows: NDArray[np.float32], activations: Tensor
    ) -> None:
        from ringvet.model.sessions.head_kernels import write_routes

        counts = self._level_counts
        is_numeric = counts == 0
        level_starts = is_numeric.sum() + counts.cumsum() - counts
        feature_indexes = np.where(is_numeric, is_numeric.cumsum() - 1, level_starts)
        columns = feature_indexes.tolist()
        write_routes(
            rows,
            counts,
            feature_indexes,
            np.array([columns.index(start) if size > 1 else -1 for start, size in head.keys]),
            np.float32(self._end_layers.feature_scale),
            np.float32(head.value_factor),
            head.signs.numpy(),
            head.tables.numpy(),
            activations.numpy(),
        )


def _to_array(values: Tensor) -> NDArray[np.float32]:
    return values.detach().float().contiguous().numpy()


def create_head_table(end_layers: EndLayers) -> HeadTable | None:
    """Return None for a custom head, which need not be linear."""
    head = end_layers.head
    head = head.head if type(head) is RoutingHead else head
    return HeadTable(end_layers, head) if type(head) is MixingHead else None
