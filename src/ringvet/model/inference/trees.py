"""Evaluates LightGBM's trees without a branch for each node (Lucchese et al., QuickScorer).

A tree's leaves are numbered from the left. A node that sends a row right rules out the leaves on
its left, and the row ends in the lowest leaf that remains. A table holds the remaining leaves of
every tree for each bin of a column.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringvet.model.arrays import Rows, convert_rows
from ringvet.model.compilation import compile_kernel
from ringvet.model.inference.perceptrons import allocate_aligned
from ringvet.model.inference.vector_math import count_trailing_zeros
from ringvet.model.kernels.simd import LANE_COUNT, broadcast_integer, load_vector, store_vector

_CATEGORICAL_BIT, _DEFAULT_LEFT_BIT, _MISSING_ZERO_BIT, _MISSING_NAN_BIT = 1, 2, 4, 8
_MASK_TYPES = {16: np.uint16, 32: np.uint32, 64: np.uint64}
_EMPTY_TREE = {"threshold": "", "leaf_value": "0"}
_BLOCK_ROW_COUNT = 2048
"""This many rows use a tile before the next one is loaded."""

_Split = tuple[int, int, Any, bool]
"""The tree, the leaves on the left, the threshold or levels to go left, and whether NaN does."""


class Forest:
    """Raises ValueError, KeyError or IndexError if one of texts is not a model of such trees."""

    def __init__(self, texts: Sequence[str]) -> None:
        self.column_count = (
            int(_parse_fields(texts[0].partition("\nTree=")[0])["max_feature_idx"]) + 1
        )
        boosters = [text.partition("\nend of trees")[0].split("\nTree=")[1:] for text in texts]
        trees = [list(map(_parse_fields, booster)) for booster in boosters]
        leaf_count = max(int(tree["num_leaves"]) for booster in trees for tree in booster)
        size = min(item for item in _MASK_TYPES if item >= leaf_count)
        # The masks of a tile's trees fill one vector. Trees of one leaf pad each booster.
        tile_size, splits = 32 * LANE_COUNT // size, defaultdict[int, list[_Split]](list)
        trees = [booster + [_EMPTY_TREE] * (-len(booster) % tile_size) for booster in trees]
        leaves = [_add_splits(splits, index, tree) for index, tree in enumerate(chain(*trees))]
        if not set(splits) <= set(range(self.column_count)):
            raise ValueError("a tree reads an unknown column")
        all_leaves = ~np.zeros(len(leaves), _MASK_TYPES[size])
        columns = [_tabulate_column(items, all_leaves) for items in splits.values()]
        masks = np.concatenate([*(masks for _, masks in columns), all_leaves[None]]).view(np.int32)
        tiles = allocate_aligned((len(leaves) // tile_size, len(masks), LANE_COUNT), np.int32)
        tiles[:] = masks.reshape(len(masks), -1, LANE_COUNT).swapaxes(0, 1)
        self._arguments = (
            np.array(list(splits), np.intp),
            np.cumsum([0, *(len(edges) for edges, _ in columns)]),
            np.concatenate([np.zeros(0), *(edges for edges, _ in columns)]),
            tiles,
            all_leaves[:tile_size],
            np.array([values + [0.0] * (size - len(values)) for values in leaves]),
            np.repeat(np.arange(len(trees)), [len(booster) // tile_size for booster in trees]),
            len(trees),
        )

    def compute_logits(self, rows: Rows) -> NDArray[np.float64]:
        """Return the raw scores as [row, booster]."""
        return _sum_leaves(convert_rows(rows, self.column_count), *self._arguments)  # type: ignore[no-any-return]


def _parse_fields(text: str) -> dict[str, str]:
    return dict(line.partition("=")[::2] for line in text.splitlines())


def _add_splits(
    splits: dict[int, list[_Split]], tree_index: int, tree: dict[str, str]
) -> list[float]:
    """Add the tree's nodes to splits, by column, and return its leaves' values from the left."""
    columns, kinds, lefts, rights, boundaries, bitsets = (
        list(map(int, tree.get(key, "").split()))
        for key in (
            "split_feature",
            "decision_type",
            "left_child",
            "right_child",
            "cat_boundaries",
            "cat_threshold",
        )
    )
    thresholds, values = (
        list(map(float, tree[key].split())) for key in ("threshold", "leaf_value")
    )
    leaves: list[float] = []

    def visit_node(node: int) -> None:
        if node < 0:
            return leaves.append(values[~node])
        first_leaf, kind, threshold = len(leaves), kinds[node], thresholds[node]
        visit_node(lefts[node])
        mask = (1 << len(leaves)) - (1 << first_leaf)
        if kind & _CATEGORICAL_BIT:
            words = bitsets[boundaries[int(threshold)] : boundaries[int(threshold) + 1]]
            bits = np.unpackbits(np.array(words, "<u4").view(np.uint8), bitorder="little")
            splits[columns[node]].append((tree_index, mask, bits.nonzero()[0], False))
        elif kind & _MISSING_ZERO_BIT:
            raise ValueError("a tree reads zero as a missing value")
        else:
            is_nan_left = kind & _DEFAULT_LEFT_BIT if kind & _MISSING_NAN_BIT else threshold >= 0
            splits[columns[node]].append((tree_index, mask, threshold, bool(is_nan_left)))
        return visit_node(rights[node])

    visit_node(0 if columns else -1)
    return leaves


def _tabulate_column(
    splits: list[_Split], all_leaves: NDArray[Any]
) -> tuple[NDArray[np.float64], NDArray[Any]]:
    """Return each bin's inclusive upper edge and its remaining leaves. The last bin is for NaN."""
    trees, left_leaves, tests, is_nan_left = zip(*splits, strict=True)
    if isinstance(tests[0], float):
        edges = np.append(np.unique(tests), [np.inf, np.inf])
        goes_right = edges > np.array(tests)[:, None]
    else:
        levels = np.unique(np.concatenate(tests))
        edges = np.append(np.union1d(levels - 0.5, levels + 0.5), [np.inf, np.inf])
        goes_right = np.ones((len(tests), len(edges)), bool)
        for row, test in zip(goes_right, tests, strict=True):
            row[edges.searchsorted(test)] = False
    goes_right[:, -1] = ~np.array(is_nan_left)
    excluded = goes_right * np.array(left_leaves, all_leaves.dtype)[:, None]
    tree_indexes, starts = np.unique(trees, return_index=True)
    masks = np.tile(all_leaves, (len(edges), 1))
    masks[:, tree_indexes] = ~np.bitwise_or.reduceat(excluded, starts).T
    return edges, masks


@compile_kernel()
def _sum_leaves(
    rows: Any,
    columns: Any,
    starts: Any,
    edges: Any,
    tiles: Any,
    example_masks: Any,
    leaves: Any,
    boosters: Any,
    booster_count: int,
) -> Any:
    logits = np.empty((len(rows), booster_count))
    bins = np.empty((min(len(rows), _BLOCK_ROW_COUNT), len(columns)), np.uint32)
    words = np.empty(LANE_COUNT, np.int32)
    masks = words.view(example_masks.dtype)
    for first_row in range(0, len(rows), _BLOCK_ROW_COUNT):
        row_count = min(_BLOCK_ROW_COUNT, len(rows) - first_row)
        for index in range(len(columns)):
            for row in range(row_count):
                bins[row, index] = starts[index]
            count = starts[index + 1] - starts[index] - 1
            while count > 1:  # The rows' binary searches advance together, and have no branches.
                step = np.uint32(count // 2)
                for row in range(row_count):
                    edge = edges[np.uintp(bins[row, index] + step - 1)]
                    bins[row, index] += step * (edge < rows[first_row + row, columns[index]])
                count -= count // 2
            for row in range(row_count):
                if math.isnan(rows[first_row + row, columns[index]]):
                    bins[row, index] = starts[index + 1] - 1
        for row in range(row_count):
            for booster in range(booster_count):
                logits[first_row + row, booster] = 0
        for tile in range(len(tiles)):
            values = leaves[tile * len(masks) : (tile + 1) * len(masks)]
            for row in range(row_count):
                remaining = broadcast_integer(np.int32(-1))
                for index in range(len(columns)):
                    remaining = remaining & load_vector(tiles, (tile, bins[row, index], 0))
                store_vector(words, 0, remaining)
                even = odd = 0.0
                for pair in range(len(masks) // 2):
                    even += values[2 * pair, count_trailing_zeros(masks[2 * pair])]
                    odd += values[2 * pair + 1, count_trailing_zeros(masks[2 * pair + 1])]
                logits[first_row + row, boosters[tile]] += even + odd
    return logits
