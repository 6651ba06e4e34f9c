"""Recognises rows whose values were rounded or recomputed. See journal/privacy-budget.md."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import chain, combinations, product
from math import comb
from typing import Self

import numpy as np
from numpy.typing import NDArray
from scipy import special

from ringvet.data.columns import MISSING_INDEX

MAX_COLUMN_COUNT = 16
"""Of one group of columns. A subset that is compared lies within one group."""
SUBSET_SIZES = (8, 6, 4, 3, 2, 1)
MAX_ENUMERATED_SUBSET_COUNT = 70
"""Every subset of a size is compared if there are at most so many, as with up to 8 columns."""
RANDOM_SUBSET_SIZES, RANDOM_SUBSET_COUNT = (8, 6), 128
MAX_RANDOM_KEY_COUNT = 25_000_000
"""Of rows times random subsets of one size. It bounds the time that they add for a large file."""
STEPS_PER_UNIT = 4096
DROPPED_BIT_COUNTS = (0, 7, 10)
"""Encoded numbers are compared in steps of 1/4096, 1/32 and 1/4."""
SIGNIFICANCE_LEVEL = 1e-6
MIN_IDENTIFYING_COLUMN_COUNT, MAX_COLLISION_RATE = 4, 0.001
MAX_GROUP_ROW_COUNT = 4
"""A key that more new rows share does not identify an edited row."""
MAX_CHANCE_MATCH_SHARE, MAX_NEAR_DUPLICATE_SHARE = 0.01, 0.25
"""Of the new rows, when one source column is left out of the comparison."""
MIN_MATCH_RATE_RATIO = 50
"""Of removed to retained rows. Drift, or the removal of one class, can cause a lower ratio."""
MIN_PLACEHOLDER_SHARE = 0.01
"""Of the spent rows that left the file."""
MIN_PERIODIC_SHARE = 0.02
"""Of the new rows, for one value of a calendar column. A day of the month has 0.03."""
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
        large_size = _compute_large_size(len(columns))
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

    def mask_single_column_edits(
        self, codes: NDArray[np.uint16], sources: Sequence[str]
    ) -> NDArray[np.bool_]:
        """Return whether each row of codes equals a fingerprinted row but for one source column.

        sources names the source column of each column of codes. Chance matches are estimated from
        each column's frequencies, since near-duplicate rows inflate the observed collisions.
        """
        columns, names = codes.T[self.column_indexes], np.array(sources)[self.column_indexes]
        shares = _compute_code_shares(columns)
        is_match = np.zeros(len(codes), np.bool_)
        for name in dict.fromkeys(names):
            subset = np.flatnonzero(names != name).tolist()
            new_keys = _hash_projection(columns, subset, 0)
            chance_shares = np.ones(self.codes.shape[1])
            for index in subset:
                chance_shares *= shares[index][self.codes[index]]
            is_identifying = chance_shares.sum() <= MAX_CHANCE_MATCH_SHARE and _count_distinct(
                new_keys
            ) >= (1 - MAX_NEAR_DUPLICATE_SHARE) * len(codes)
            if is_identifying:
                old_keys = _hash_projection(self.codes, subset, 0)
                is_match |= np.isin(new_keys, np.intersect1d(old_keys, _list_rare_keys(new_keys)))
        return is_match

    def mask_filled_rows(
        self, codes: NDArray[np.uint16], level_counts: Sequence[int]
    ) -> NDArray[np.bool_]:
        """Return whether each row of codes equals a fingerprinted row but for missing values.

        Filling or emptying edits other columns in each row, so no fixed subset matches them all.
        A frequent value that became rare, such as -999 or "unknown", may have meant missing too.
        """
        indexes, old_columns = self.column_indexes[:MAX_COLUMN_COUNT], self.codes[:MAX_COLUMN_COUNT]
        is_numeric, columns = np.equal(level_counts, 0), codes.T[indexes]
        missing_row = np.where(is_numeric, np.nan, MISSING_INDEX).astype(np.float32)
        missing_codes = quantize_rows(missing_row, level_counts)[indexes, None]
        is_present = old_columns != missing_codes
        _, is_match = _match_present_values(old_columns, is_present, columns, is_old=True)
        is_match |= _match_present_values(columns, columns != missing_codes, old_columns, False)[0]
        is_placeholder = is_present.copy()
        shares = zip(_compute_code_shares(old_columns), _compute_code_shares(columns), strict=True)
        for index, (old_shares, new_shares) in enumerate(shares):
            is_vanished = old_shares >= np.maximum(MIN_PLACEHOLDER_SHARE, 2 * new_shares)
            is_placeholder[index] &= is_vanished[old_columns[index]]
        # Numbers come first: a level that became rare may also be a real one that identifies rows.
        for is_selected in (is_numeric[indexes, None], ~is_numeric[indexes, None]):
            if (is_excluded := is_placeholder & is_selected).any():
                is_present &= ~is_excluded
                is_match |= _match_present_values(old_columns, is_present, columns, is_old=True)[1]
        return is_match

    def mask_replacements(
        self, codes: NDArray[np.uint16], is_removed: NDArray[np.bool_]
    ) -> NDArray[np.bool_]:
        """Return whether each row of codes may be a version of a row at which is_removed is true.

        The retained rows measure how often a projection matches by chance. Unlike the pairs in
        mask_matches, that rate does not depend on near-duplicates within either set of rows.
        """
        is_match, columns = np.zeros(len(codes), np.bool_), codes.T[self.column_indexes]
        removed_share = is_removed.mean()
        large_size = _compute_large_size(len(columns))
        is_periodic = _mask_periodic_columns(self.codes, columns, is_removed)
        for indexes, dropped_bit_count in chain(
            _iterate_projections(len(columns), large_size),
            _draw_projections(len(columns), len(codes) + len(is_removed)),
        ):
            subset = [index for index in indexes if not is_periodic[index]]
            if dropped_bit_count or not subset:
                continue
            old_keys, new_keys = (
                _hash_projection(item, subset, 0) for item in (self.codes, columns)
            )
            has_match = np.isin(old_keys, _list_rare_keys(new_keys[~is_match]))
            match_count, retained_count = has_match.sum(), has_match[~is_removed].sum()
            if (
                special.bdtr(retained_count, match_count, 1 - removed_share) < SIGNIFICANCE_LEVEL
                and has_match[is_removed].mean()
                >= MIN_MATCH_RATE_RATIO * has_match[~is_removed].mean()
            ):
                is_match |= np.isin(new_keys, old_keys[has_match & is_removed])
        return is_match


def _mask_periodic_columns(
    old_columns: NDArray[np.uint16], columns: NDArray[np.uint16], is_removed: NDArray[np.bool_]
) -> list[bool]:
    """Return in which columns the new rows have frequent values of the removed rows alone.

    A rolling window's weekday is one. The retained rows cannot measure chance matches in it.
    """
    shares = (
        item[old] for item, old in zip(_compute_code_shares(columns), old_columns, strict=True)
    )
    return [
        item[is_removed].mean() >= max(MIN_PERIODIC_SHARE, 2 * item[~is_removed].mean())
        for item in shares
    ]


def _match_present_values(
    columns: NDArray[np.uint16],
    is_present: NDArray[np.bool_],
    other_columns: NDArray[np.uint16],
    is_old: bool,
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which incomplete rows of columns, and which other rows, agree where is_present.

    is_old tells whether columns or other_columns holds the spent rows.
    """
    is_match = np.zeros(columns.shape[1], np.bool_)
    is_other_match = np.zeros(other_columns.shape[1], np.bool_)
    chance_shares = np.ones(columns.shape[1])
    for index, shares in enumerate(_compute_code_shares(other_columns)):
        chance_shares *= np.where(is_present[index], shares[columns[index]], 1)
    is_used = ~is_present.all(axis=0) & is_present.any(axis=0)
    old_count = is_used.sum() if is_old else other_columns.shape[1]
    used_indexes = np.flatnonzero(is_used & (chance_shares * old_count <= MAX_CHANCE_MATCH_SHARE))
    patterns = (1 << np.arange(len(columns))) @ is_present[:, used_indexes]
    for pattern in np.unique(patterns):
        subset = [index for index in range(len(columns)) if pattern >> index & 1]
        row_indexes = used_indexes[patterns == pattern]
        rows = columns[:, row_indexes]
        candidates = np.flatnonzero(np.isin(other_columns[subset[0]], rows[subset[0]]))
        keys = _hash_projection(rows, subset, 0)
        other_keys = _hash_projection(other_columns[:, candidates], subset, 0)
        shared_keys = np.intersect1d(keys, _list_rare_keys(other_keys))
        is_match[row_indexes] = np.isin(keys, shared_keys)
        is_other_match[candidates] |= np.isin(other_keys, shared_keys)
    return is_match, is_other_match


def _compute_code_shares(columns: NDArray[np.uint16]) -> list[NDArray[np.float64]]:
    """Return each column's share of rows by code, without one row: the edited version itself."""
    counts = (np.bincount(column, minlength=1 << 16) for column in columns)
    return [(item - 1).clip(min=0) / max(1, columns.shape[1]) for item in counts]


def _compute_large_size(column_count: int) -> int:
    return max(MIN_IDENTIFYING_COLUMN_COUNT, 3 * min(column_count, MAX_COLUMN_COUNT) // 4)


def _list_rare_keys(keys: NDArray[np.uint64]) -> NDArray[np.uint64]:
    distinct_keys, counts = np.unique(keys, return_counts=True)
    return distinct_keys[counts <= MAX_GROUP_ROW_COUNT]


def _iterate_projections(column_count: int, large_size: int) -> Iterator[tuple[list[int], int]]:
    """Yield (column indexes, dropped bit count), in each group the largest subsets first."""
    generator = np.random.default_rng(0)
    for start in range(0, column_count, MAX_COLUMN_COUNT):
        group_size = min(MAX_COLUMN_COUNT, column_count - start)
        sizes = {min(size, group_size) for size in (group_size, large_size, *SUBSET_SIZES)}
        for size, dropped_bit_count in product(sorted(sizes, reverse=True), DROPPED_BIT_COUNTS):
            order = start + generator.permutation(group_size)
            if group_size < comb(group_size, size) <= MAX_ENUMERATED_SUBSET_COUNT:
                for subset in combinations(order.tolist(), size):
                    yield list(subset), dropped_bit_count
                continue
            for offset in range(group_size if size < group_size else 1):
                yield np.roll(order, offset)[:size].tolist(), dropped_bit_count


def _draw_projections(column_count: int, row_count: int) -> Iterator[tuple[list[int], int]]:
    """Yield random projections of the first group, since an edit can affect every fixed one."""
    generator, group_size = np.random.default_rng(0), min(column_count, MAX_COLUMN_COUNT)
    for size in RANDOM_SUBSET_SIZES:
        if comb(group_size, size) > MAX_ENUMERATED_SUBSET_COUNT:
            for _ in range(min(RANDOM_SUBSET_COUNT, MAX_RANDOM_KEY_COUNT // row_count)):
                yield generator.permutation(group_size)[:size].tolist(), 0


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
