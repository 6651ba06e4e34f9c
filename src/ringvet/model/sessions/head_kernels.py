"""The loops over rows of head_table.py. Imported only when they are used.

A column's entries in the table start at its offset: one for each level, or one for each knot and
one for a missing value. Indexes are clamped, since the kernels do not check bounds.
"""

from typing import Any

import numpy as np

from ringvet.model.kernels.simd import LANE_COUNT, broadcast_float, load_vector, store_vector
from ringvet.model.kernels.team import compile_function, compile_team_kernel, increment_counter
from ringvet.model.layer_constants import BIN_COUNT

TILE_ROW_COUNT = 64
BLOCK_WIDTH = 4 * LANE_COUNT
"""A table is [block, entry, BLOCK_WIDTH]. A tile of rows reads one block at a time, which then
stays in the first-level cache."""


@compile_function
def _clamp_index(value: Any, count: int) -> int:
    value = value if value > 0 else np.float32(0)
    return int(min(value, np.float32(count - 1)))


@compile_function
def _locate_row(rows: Any, row: int, layout: Any, entries: Any, weights: Any) -> None:
    """Write one entry and weight for each level, and two for each numeric value."""
    level_counts, offsets, first_knot, inverse_spacing, knot_count = layout
    slot = np.uint64(0)  # Numba checks a signed index for wraparound.
    for column in range(len(level_counts)):
        value, offset = rows[row, column], offsets[column]
        if level_counts[column]:
            index, fraction = _clamp_index(value, level_counts[column]), np.float32(0)
        else:
            position = (value - first_knot) * inverse_spacing
            index = _clamp_index(position, knot_count - 1)
            entries[slot], fraction = offset + index + 1, position - np.float32(index)
            if np.isnan(value):
                index, fraction = knot_count, np.float32(0)
            weights[slot] = fraction
            slot += np.uint64(1)
        entries[slot], weights[slot] = offset + index, np.float32(1) - fraction
        slot += np.uint64(1)


@compile_function
def _sum_entries(block: Any, entries: Any, weights: Any, sums: Any, column: int) -> None:
    first = second = third = fourth = broadcast_float(np.float32(0))
    for slot in range(len(entries)):
        entry, weight = entries[slot], weights[slot]
        first = first + load_vector(block, (entry, 0)) * weight
        second = second + load_vector(block, (entry, LANE_COUNT)) * weight
        third = third + load_vector(block, (entry, 2 * LANE_COUNT)) * weight
        fourth = fourth + load_vector(block, (entry, 3 * LANE_COUNT)) * weight
    store_vector(sums, column, first)
    store_vector(sums, column + LANE_COUNT, second)
    store_vector(sums, column + 2 * LANE_COUNT, third)
    store_vector(sums, column + 3 * LANE_COUNT, fourth)


@compile_team_kernel
def look_up_rows(
    counters: Any,
    rows: Any,
    layout: Any,
    table: Any,
    activations: Any,
    width: int,
    all_entries: Any,
    all_weights: Any,
    all_sums: Any,
) -> None:
    """Overwrite the first width columns of activations. The last three are [thread, row, ...]."""
    thread = increment_counter(counters, 0)
    entries, weights, sums = all_entries[thread], all_weights[thread], all_sums[thread]
    while True:
        start = TILE_ROW_COUNT * increment_counter(counters, 1)
        if start >= len(rows):
            return
        row_count = min(TILE_ROW_COUNT, len(rows) - start)
        for row in range(row_count):
            _locate_row(rows, start + row, layout, entries[row], weights[row])
        for block in range(len(table)):
            for row in range(row_count):
                column = block * BLOCK_WIDTH
                _sum_entries(table[block], entries[row], weights[row], sums[row], column)
        for row in range(row_count):
            source, target = sums[row], activations[start + row]
            for column in range(width):
                target[column] = source[column]


@compile_team_kernel
def accumulate_rows(
    counters: Any,
    rows: Any,
    layout: Any,
    table: Any,
    gradient: Any,
    all_entries: Any,
    all_weights: Any,
) -> None:
    """The transpose of look_up_rows. Each block has one thread, so the sums are reproducible."""
    thread = increment_counter(counters, 0)
    entries, weights = all_entries[thread, 0], all_weights[thread, 0]
    while True:
        block = increment_counter(counters, 1)
        if block >= len(table):
            return
        for row in range(len(rows)):
            _locate_row(rows, row, layout, entries, weights)
            for column in range(0, BLOCK_WIDTH, LANE_COUNT):
                values = load_vector(gradient, (row, block * BLOCK_WIDTH + column))
                for slot in range(len(entries)):
                    index = block, entries[slot], column
                    store_vector(table, index, load_vector(table, index) + values * weights[slot])


@compile_team_kernel
def write_routes(
    counters: Any,
    rows: Any,
    level_counts: Any,
    feature_indexes: Any,
    key_columns: Any,
    feature_scale: Any,
    value_factor: Any,
    signs: Any,
    tables: Any,
    activations: Any,
) -> None:
    """Overwrite the last columns of activations with the result of RoutingHead.compute_routes.

    A layer whose key column is -1 has no key.
    """
    while True:
        start = TILE_ROW_COUNT * increment_counter(counters, 0)
        if start >= len(rows):
            return
        for row in range(start, min(start + TILE_ROW_COUNT, len(rows))):
            values = rows[row]
            for layer in range(len(key_columns)):
                projection, key = np.float32(0), 0
                for column in range(len(level_counts)):
                    value, feature = values[column], feature_indexes[column]
                    if level_counts[column]:
                        level = _clamp_index(value, level_counts[column])
                        value, feature = np.float32(1), feature + level
                        key = level if column == key_columns[layer] else key
                    if not np.isnan(value):
                        integer = np.rint(value * feature_scale * value_factor)
                        projection += integer * signs[np.uint64(feature), layer]
                route = tables[layer, key % tables.shape[1], int(projection) % BIN_COUNT]
                activations[row, layer - len(tables)] = route
