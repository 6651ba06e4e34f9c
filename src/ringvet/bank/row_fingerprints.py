"""Recognises rows whose values were rounded or recomputed. See journal/privacy-budget.md."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import product
from typing import Self

import numpy as np
from numpy.typing import NDArray
from scipy import special

MAX_COLUMN_COUNT = 16
"""Of one group of columns. A subset that is compared lies within one group."""
SUBSET_SIZES = (8, 6, 4, 3, 2, 1)
STEPS_PER_UNIT = 4096
DROPPED_BIT_COUNTS = (0, 7, 10)
"""Encoded numbers are compared in steps of 1/4096, 1/32 and 1/4."""
SIGNIFICANCE_LEVEL = 1e-6
MIN_IDENTIFYING_COLUMN_COUNT, MAX_COLLISION_RATE = 4, 0.001
_MISSING_VALUE = -6.0
_LEVEL_MULTIPLIER = 40503
"""Spreads level indexes over 16 bits, so that they differ after low bits are dropped."""
_CARDINALITY_ROW_COUNT = 10_000


def quantize_rows(rows: NDArray[np.float32], level_counts: Sequence[int]) -> NDArray[np.uint16]:
    """Return a 16-bit code of each encoded value."""
    scales = np.where(np.equal(level_counts, 0), STEPS_PER_UNIT, _LEVEL_MULTIPLIER)
    codes: NDArray[np.float64] = np.rint(np.nan_to_num(rows, nan=_MISSING_VALUE) * scales)
    return codes.astype(np.int64).astype(np.uint16)


@dataclass(frozen=True)
class RowFingerprints:
    """codes is [column, row]: the result of quantize_rows at column_indexes."""

    column_indexes: NDArray[np.int64]
    codes: NDArray[np.uint16]

    @classmethod
    def from_codes(cls, codes: NDArray[np.uint16]) -> Self:
        """Order the columns of [row, column] codes by their number of distinct values."""
        sample = codes[:: 1 + len(codes) // _CARDINALITY_ROW_COUNT]
        order = np.argsort([-len(np.unique(column)) for column in sample.T], kind="stable")
        return cls(order, codes.T[order])

    def select_rows(self, mask: NDArray[np.bool_]) -> Self:
        return replace(self, codes=self.codes[:, mask])

    def mask_matches(self, codes: NDArray[np.uint16]) -> NDArray[np.bool_]:
        """Return whether each row of [row, column] codes may be a version of a fingerprinted row.

        Rows are compared in subsets of the columns, at several precisions. Matched rows leave the
        comparison, so a projection in which unrelated rows match too counts only if the more
        specific ones left many versions unmatched.
        """
        is_match, is_rewritten = np.zeros(len(codes), np.bool_), False
        columns = codes.T[self.column_indexes]
        large_size = max(MIN_IDENTIFYING_COLUMN_COUNT, 3 * min(len(columns), MAX_COLUMN_COUNT) // 4)
        min_old_count, min_new_count = (
            (1 - MAX_COLLISION_RATE) * _count_distinct(_hash_projection(item, range(len(item)), 0))
            for item in (self.codes, columns)
        )
        for subset, dropped_bit_count in _iterate_projections(len(columns), large_size):
            if is_match.all():
                break
            old_keys = _hash_projection(self.codes, subset, dropped_bit_count)
            new_keys = _hash_projection(columns, subset, dropped_bit_count)
            mixed_count, unmixed_count = _count_key_pairs(old_keys, new_keys[~is_match])
            # Between independent samples of any two distributions, a pair is mixed with a
            # probability of at most 1/2.
            p_value = special.bdtr(unmixed_count, mixed_count + unmixed_count, 0.5)
            is_significant = p_value < SIGNIFICANCE_LEVEL
            is_rewritten |= is_significant
            # Too few rows for that test match only in a projection that identifies rows.
            is_specific = len(subset) >= large_size and not dropped_bit_count
            if is_significant or (
                mixed_count
                and (is_rewritten or is_specific)
                and _count_distinct(new_keys) >= min_new_count
                and _count_distinct(old_keys) >= min_old_count
            ):
                is_match |= np.isin(new_keys, old_keys)
        return is_match


def _iterate_projections(column_count: int, large_size: int) -> Iterator[tuple[list[int], int]]:
    """Yield (column indexes, dropped bit count), in each group the largest subsets first."""
    generator = np.random.default_rng(0)
    for start in range(0, column_count, MAX_COLUMN_COUNT):
        group_size = min(MAX_COLUMN_COUNT, column_count - start)
        sizes = {min(size, group_size) for size in (group_size, large_size, *SUBSET_SIZES)}
        for size, dropped_bit_count in product(sorted(sizes, reverse=True), DROPPED_BIT_COUNTS):
            order = start + generator.permutation(group_size)
            for offset in range(group_size if size < group_size else 1):
                yield np.roll(order, offset)[:size].tolist(), dropped_bit_count


def _hash_projection(
    columns: NDArray[np.uint16], subset: Sequence[int], dropped_bit_count: int
) -> NDArray[np.uint64]:
    """Return an even hash of each row's rounded codes in the columns of subset."""
    keys = np.zeros(columns.shape[1], np.uint64)
    for index in subset:
        keys += (columns[index] + (1 << dropped_bit_count) // 2) >> dropped_bit_count
        keys *= np.uint64(0x9E3779B97F4A7C15)
    return keys << np.uint64(1)


def _count_key_pairs(old_keys: NDArray[np.uint64], new_keys: NDArray[np.uint64]) -> tuple[int, int]:
    """Of the keys that occur exactly twice, count those in both arrays and those in only one."""
    keys = np.concatenate([old_keys, new_keys + np.uint64(1)])
    keys.sort()
    differences = keys[1:] ^ keys[:-1]
    is_repeat = np.pad(differences <= 1, 1)
    pair_differences = differences[is_repeat[1:-1] & ~is_repeat[:-2] & ~is_repeat[2:]]
    mixed_count = int(pair_differences.sum())
    return mixed_count, len(pair_differences) - mixed_count


def _count_distinct(keys: NDArray[np.uint64]) -> int:
    return len(keys) - int(np.count_nonzero(np.diff(np.sort(keys)) == 0))
