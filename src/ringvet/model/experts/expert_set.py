"""Scoring with many experts. Each lane of a vector holds a detector of another expert."""

import copy
import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from ringvet.data.columns import ENCODED_LIMIT
from ringvet.model.arrays import Array, convert_like, convert_rows
from ringvet.model.compilation import compile_kernel
from ringvet.model.experts.format import (
    MAX_DETECTOR_LOGIT,
    compute_column_sizes,
    count_founding_bins,
    extract_patterns,
    parse_expert,
)
from ringvet.model.inference.perceptrons import allocate_aligned
from ringvet.model.inference.vector_math import (
    HAS_HALF_LOADS,
    broadcast_float,
    compute_exponentials,
)
from ringvet.model.kernels.simd import LANE_COUNT, load_vector, store_vector

_TILE_DEPTH = 4
"""A tile holds this many vectors of detectors for each bin, and fits in a core's cache."""
_BLOCK_ROW_COUNT = 8192
"""This many rows use a tile before the next one is loaded."""


class ExpertSet:
    """Scores rows with several experts. No expert's weights affect another's logits."""

    def __init__(self, experts: Sequence[bytes], level_counts: Sequence[int]) -> None:
        sizes = compute_column_sizes(level_counts)
        bin_count, self._column_count = int(sizes.sum()), len(level_counts)
        min_bin_count = count_founding_bins(level_counts)
        parsed = [parse_expert(data, bin_count, min_bin_count) for data in experts]
        # A group of LANE_COUNT experts is padded to its largest, so similar ones go together.
        self._order = np.argsort([-len(biases) for _, biases in parsed], kind="stable")
        depths = [len(parsed[index][1]) for index in self._order[::LANE_COUNT]]
        starts, tile_count = np.cumsum([0, *depths]), math.ceil(sum(depths) / _TILE_DEPTH)
        weights = np.zeros((tile_count * _TILE_DEPTH, LANE_COUNT, bin_count), np.float16)
        biases, is_used = np.zeros((2, len(weights), LANE_COUNT), np.float32)
        groups = np.zeros(len(weights), np.intp)
        for position, index in enumerate(self._order):
            group, lane = divmod(position, LANE_COUNT)
            vectors = slice(starts[group], starts[group] + len(parsed[index][1]))
            weights[vectors, lane], biases[vectors, lane] = parsed[index][0].T, parsed[index][1]
            is_used[vectors, lane], groups[vectors] = 1, group
        dtype = np.float16 if HAS_HALF_LOADS else np.float32
        table = allocate_aligned((tile_count, bin_count, _TILE_DEPTH * LANE_COUNT), dtype)
        table[:] = weights.reshape(tile_count, _TILE_DEPTH * LANE_COUNT, bin_count).swapaxes(1, 2)
        table = table.view(np.uint16) if HAS_HALF_LOADS else table
        is_numeric = np.array(level_counts[: len(sizes)]) == 0
        self._arguments = sizes, is_numeric, table, biases, is_used, groups, self._order
        self._selected = np.arange(len(experts))
        by_expert = [extract_patterns(data) for data in experts]
        self.pattern_owners = [index for index, group in enumerate(by_expert) for _ in group]
        self.pattern_times = [time for group in by_expert for time in group]
        patterns = [data for group in by_expert for data in group.values()]
        self.patterns = ExpertSet(patterns, level_counts) if patterns else None
        """The patterns of all experts, each as an expert, if there are any."""

    def __len__(self) -> int:
        return len(self._selected)

    def select_experts(self, indexes: Sequence[int]) -> "ExpertSet":
        """Return a set of only these experts, which shares this one's table."""
        subset = copy.copy(self)
        subset._selected = self._selected[list(indexes)]
        kept = self.list_pattern_indexes(indexes)
        subset.pattern_owners = [indexes.index(self.pattern_owners[index]) for index in kept]
        subset.pattern_times = [self.pattern_times[index] for index in kept]
        subset.patterns = self.patterns.select_experts(kept) if self.patterns and kept else None
        return subset

    def list_pattern_indexes(self, expert_indexes: Sequence[int]) -> list[int]:
        owners = set(expert_indexes)
        return [index for index, owner in enumerate(self.pattern_owners) if owner in owners]

    def compute_logits(self, rows: Array) -> Array:
        """Estimate log(p(row | fraud) / p(row | legitimate)), as a finite [row, expert]."""
        odds = _sum_odds(convert_rows(rows, self._column_count), *self._arguments)
        odds = odds if len(self) == len(self._order) else odds.take(self._selected, 1)
        return convert_like(np.log(odds, out=odds), rows)


@compile_kernel()
def _find_bin(value: Any, size: int, is_numeric: bool) -> int:
    """As BinLayout.compute_bins."""
    if not is_numeric:
        return int(value) % size if 0 < value < 2**31 else 0
    if value != value:
        return size - 1
    position = value / np.float32(2 * ENCODED_LIMIT) + np.float32(0.5)
    return int(min(max(position, np.float32(0)), np.float32(1 - 1e-6)) * np.float32(size - 1))


@compile_kernel()
def _sum_odds(
    rows: Any,
    sizes: Any,
    is_numeric: Any,
    table: Any,
    biases: Any,
    is_used: Any,
    groups: Any,
    order: Any,
) -> Any:
    odds, capacity = np.empty((len(rows), len(order)), np.float32), min(len(rows), _BLOCK_ROW_COUNT)
    bins = np.empty((capacity, len(sizes)), np.uint16)
    totals = np.empty(
        ((len(order) + LANE_COUNT - 1) // LANE_COUNT, capacity, LANE_COUNT), np.float32
    )
    zeros = broadcast_float(0.0)
    for first_row in range(0, len(rows), _BLOCK_ROW_COUNT):
        row_count = min(_BLOCK_ROW_COUNT, len(rows) - first_row)
        for row in range(row_count):
            bin_count = 0
            for column in range(len(sizes)):
                value = rows[first_row + row, column]
                bins[row, column] = bin_count + _find_bin(value, sizes[column], is_numeric[column])
                bin_count += sizes[column]
        for group in range(len(totals)):
            for row in range(row_count):
                store_vector(totals, (group, row, 0), zeros)
        for tile in range(len(table)):
            for row in range(row_count):
                first = second = third = fourth = zeros
                for column in range(len(sizes)):
                    index = bins[row, column]
                    first = first + load_vector(table, (tile, index, 0))
                    second = second + load_vector(table, (tile, index, LANE_COUNT))
                    third = third + load_vector(table, (tile, index, 2 * LANE_COUNT))
                    fourth = fourth + load_vector(table, (tile, index, 3 * LANE_COUNT))
                vector = tile * _TILE_DEPTH
                for sums in (first, second, third, fourth):
                    logits = sums + load_vector(biases, (vector, 0))
                    terms = compute_exponentials(logits, -MAX_DETECTOR_LOGIT, MAX_DETECTOR_LOGIT)
                    terms, target = (
                        terms * load_vector(is_used, (vector, 0)),
                        (groups[vector], row, 0),
                    )
                    store_vector(totals, target, load_vector(totals, target) + terms)
                    vector += 1
        for row in range(row_count):
            for position in range(np.uintp(len(order))):
                total = totals[
                    position // np.uintp(LANE_COUNT), row, position % np.uintp(LANE_COUNT)
                ]
                odds[first_row + row, np.uintp(order[position])] = total
    return odds
