"""Sorts rows by their perceptron, and divides them into the tiles that threads claim."""

from typing import Any, NamedTuple

import numpy as np

from ringvet.model.compilation import compile_kernel
from ringvet.model.kernels.products import BLOCK_ROW_COUNT
from ringvet.model.thread_team import get_kernel_thread_count

MIN_TILE_ROW_COUNT = 32
"""A tile reads both matrices, so with fewer rows it is limited by memory."""
MAX_TILE_ROW_COUNT = 256
TILES_PER_THREAD = 2
"""Of the rows that are left. The tiles therefore shrink, and the threads finish together."""


class RowGroups(NamedTuple):
    """Rows sorted by perceptron. A slot is a position in that order."""

    rows: Any
    """The row of each slot."""
    starts: Any
    """The first slot of each perceptron, followed by the row count."""
    tiles: Any
    """The perceptron, the first slot and the row count of each tile."""


def group_rows(routes: Any, count: int) -> RowGroups:
    """Assign each row to perceptron routes[row] % count. The sort is stable."""
    routes = np.ascontiguousarray(routes, np.int64)
    rows, starts = np.empty_like(routes), np.zeros(count + 1, np.int64)
    tiles = np.empty((count + len(rows) // BLOCK_ROW_COUNT, 3), np.int64)
    tile_count = _fill_groups(
        routes, get_kernel_thread_count(), rows, starts, tiles, np.zeros(count, np.int64)
    )
    return RowGroups(rows, starts, tiles[:tile_count])


@compile_kernel()
def _fill_groups(
    routes: Any, thread_count: int, rows: Any, starts: Any, tiles: Any, sizes: Any
) -> int:
    """starts and sizes must be zero. Return the number of tiles."""
    count = len(sizes)
    for route in routes:
        starts[(route if 0 <= route < count else route % count) + 1] += 1
    for index in range(count):
        starts[index + 1] += starts[index]
    for row, route in enumerate(routes):
        index = route if 0 <= route < count else route % count
        rows[starts[index] + sizes[index]] = row
        sizes[index] += 1
    tile_count, remaining_count = 0, len(rows)
    while remaining_count:
        index = 0
        for other in range(count):
            index = other if sizes[other] > sizes[index] else index
        size = sizes[index]
        target = max(remaining_count // (TILES_PER_THREAD * thread_count), MIN_TILE_ROW_COUNT)
        part_count = max(size // target, -(-size // MAX_TILE_ROW_COUNT))
        row_count = min(size, -(-size // (part_count * BLOCK_ROW_COUNT)) * BLOCK_ROW_COUNT)
        tiles[tile_count, 0], tiles[tile_count, 1] = index, starts[index + 1] - size
        tiles[tile_count, 2] = row_count
        sizes[index] -= row_count
        tile_count, remaining_count = tile_count + 1, remaining_count - row_count
    return tile_count
