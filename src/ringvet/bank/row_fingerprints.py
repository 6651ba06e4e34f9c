"""Recognises rows whose values were rounded or recomputed. See journal/privacy-budget.md."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from heapq import nlargest
from itertools import combinations, product
from math import comb
from typing import Self

import numpy as np
from numpy.typing import NDArray
from scipy import special

from ringvet.bank.row_pairs import SIGNIFICANCE_LEVEL, PairScorer, RowPairs
from ringvet.data.columns import MISSING_INDEX

MAX_COLUMN_COUNT = 16
"""Of one group of columns. A subset that is compared lies within one group."""
SUBSET_SIZES = (8, 6, 4, 3, 2, 1)
MAX_ENUMERATED_SUBSET_COUNT = 70
"""Every subset of a size is compared if there are at most so many, as with up to 8 columns."""
STEPS_PER_UNIT = 4096
DROPPED_BIT_COUNTS = (0, 7, 10)
"""Encoded numbers are compared in steps of 1/4096, 1/32 and 1/4."""
MIN_IDENTIFYING_COLUMN_COUNT, MAX_COLLISION_RATE = 4, 0.001
MAX_GROUP_ROW_COUNT = 4
"""A key that more new rows share does not identify an edited row."""
MAX_CHANCE_MATCH_SHARE, MAX_NEAR_DUPLICATE_SHARE = 0.01, 0.25
"""Of the new rows, when one source column is left out of the comparison."""
MIN_MATCH_RATE_RATIO = 50
"""Of removed to control rows. Drift, or the removal of one class, can cause a lower ratio."""
MAX_FALSE_PAIR_SHARE = 0.1
"""Of the pairs above a score, as estimated from a control."""
MIN_CONTROL_ROW_COUNT = 5000
MAX_COMMON_SUBSET_COUNT = 32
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

    def mask_replacements(
        self, codes: NDArray[np.uint16], is_removed: NDArray[np.bool_], level_counts: Sequence[int]
    ) -> NDArray[np.bool_]:
        """Return whether each row of codes may be a version of a row, whichever columns differ.

        is_removed marks the fingerprinted rows that left the file. They are compared first, with
        the retained rows as a control, which near-duplicates among the new rows do not affect.
        """
        missing_row = np.where(np.equal(level_counts, 0), np.nan, MISSING_INDEX).astype(np.float32)
        missing_codes = quantize_rows(missing_row, level_counts)[self.column_indexes]
        removed, retained = self.codes.T[is_removed], self.codes.T[~is_removed]
        rows = codes[:, self.column_indexes]
        is_match = _mask_partners(removed, rows, missing_codes, retained)
        is_match[~is_match] = _mask_partners(retained, rows[~is_match], missing_codes, None)
        return is_match


def _mask_partners(
    old_rows: NDArray[np.uint16],
    new_rows: NDArray[np.uint16],
    missing_codes: NDArray[np.uint16],
    retained_rows: NDArray[np.uint16] | None,
) -> NDArray[np.bool_]:
    """Return which of new_rows are more similar to one of old_rows than unrelated rows are.

    Control samples of retained_rows and of new_rows itself measure that similarity, which is high
    among the payments of one customer. retained_rows is None if old_rows are still in the file.
    """
    is_match = np.zeros(len(new_rows), np.bool_)
    if not (len(old_rows) and len(new_rows)):
        return is_match
    scorer = PairScorer.from_rows(old_rows, new_rows, missing_codes)
    control_rows = old_rows[:0] if retained_rows is None else retained_rows
    generator = np.random.default_rng(0)
    # Near-duplicates choose the same partner, so each pass pairs one of them.
    for _ in range(MAX_GROUP_ROW_COUNT):
        unmatched, sample_size = new_rows[~is_match], max(len(old_rows), MIN_CONTROL_ROW_COUNT)
        own_indexes = generator.permutation(len(unmatched))[:sample_size]
        samples = old_rows, generator.permutation(control_rows)[:sample_size]
        pairs, *controls = scorer.find_best_pairs(samples, unmatched, own_indexes, generator)
        controls = [control for control in controls if len(control.rows)]
        is_paired, is_partner = _match_common_subsets(pairs, controls, unmatched)
        is_similar = _mask_similar_pairs(
            pairs, controls, is_match, is_removed=retained_rows is not None
        )
        similar_indexes = np.flatnonzero(is_similar)[np.argsort(-pairs.scores[is_similar])]
        partners, first_indexes = np.unique(
            pairs.partner_indexes[similar_indexes], return_index=True
        )
        is_paired[similar_indexes[first_indexes]] = is_partner[partners] = True
        is_match[~is_match], old_rows = is_partner, old_rows[~is_paired]
        if not is_paired.any() or is_paired.all() or is_match.all():
            break
    return is_match


def _match_common_subsets(
    pairs: RowPairs, controls: Sequence[RowPairs], new_rows: NDArray[np.uint16]
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which of pairs.rows and of new_rows match in columns in which many pairs are equal.

    This finds rows that were edited alike, even if no single pair stands out from the controls.
    """
    is_paired, is_partner = np.zeros(len(pairs.rows), np.bool_), np.zeros(len(new_rows), np.bool_)
    for subset in _list_common_subsets(pairs, controls):
        new_keys = _hash_projection(new_rows.T, subset, 0)
        keys, counts = np.unique(new_keys, return_counts=True)
        keys, counts = keys[counts <= MAX_GROUP_ROW_COUNT], counts[counts <= MAX_GROUP_ROW_COUNT]
        old_keys = _hash_projection(pairs.rows.T, subset, 0)
        has_match = ~is_paired & np.isin(old_keys, keys)
        match_count, row_count = has_match.sum(), np.count_nonzero(~is_paired)
        for control in controls:
            control_keys = _hash_projection(control.rows.T, subset, 0)
            control_count = np.isin(control_keys, keys[counts > control.is_own_sample]).sum()
            control_share = len(control_keys) / (len(control_keys) + row_count)
            p_value = special.bdtr(control_count, control_count + match_count, control_share)
            if (
                p_value < SIGNIFICANCE_LEVEL
                and match_count * len(control_keys)
                >= MIN_MATCH_RATE_RATIO * control_count * row_count
            ):
                is_paired |= has_match
                is_partner |= np.isin(new_keys, old_keys[has_match])
    return is_paired, is_partner


def _list_common_subsets(pairs: RowPairs, controls: Sequence[RowPairs]) -> list[list[int]]:
    """Return the sets of equal columns that are most frequent relative to a control, by size."""
    counts, *control_counts = (
        Counter(map(np.ndarray.tobytes, item.is_equal)) for item in (pairs, *controls)
    )
    masks: set[bytes] = set()
    for item in control_counts:
        ratios = ((count / (item[mask] + 1), mask) for mask, count in counts.items() if count > 1)
        masks.update(mask for _, mask in nlargest(MAX_COMMON_SUBSET_COUNT, ratios))
    subsets = (np.flatnonzero(np.frombuffer(mask, np.bool_)).tolist() for mask in sorted(masks))
    return sorted(subsets, key=len, reverse=True)


def _mask_similar_pairs(
    pairs: RowPairs, controls: Sequence[RowPairs], is_match: NDArray[np.bool_], is_removed: bool
) -> NDArray[np.bool_]:
    """Return which pairs have a score that neither chance nor the controls explain.

    The tolerated number of false pairs grows with the number of pairs that score as high, and of
    new rows that earlier passes marked in is_match. is_removed tells if pairs.rows left the file.
    """
    scores, match_count, new_count = pairs.scores, is_match.sum(), np.count_nonzero(~is_match)
    ranks = _count_scores_at_least(scores, scores)
    chance_counts = len(scores) * (new_count * np.exp2(-scores)).clip(max=1)
    is_unlikely = chance_counts <= MAX_CHANCE_MATCH_SHARE * (match_count + ranks)
    control_shares = [
        (_count_scores_at_least(item.scores, scores) + 1) / (len(item.scores) + 1)
        for item in controls
    ]
    max_false_counts = MAX_FALSE_PAIR_SHARE * ranks + MAX_CHANCE_MATCH_SHARE * match_count
    is_cutoff = is_unlikely & (len(scores) * np.min(control_shares, axis=0) <= max_false_counts)
    is_similar: NDArray[np.bool_] = scores >= scores[is_cutoff].min(initial=np.inf)
    # Near-duplicates raise the controls' scores, but differ in more than placeholders.
    if is_removed:
        is_similar |= is_unlikely & (pairs.edit_counts == 0)
    return is_similar


def _count_scores_at_least(
    scores: NDArray[np.float64], thresholds: NDArray[np.float64]
) -> NDArray[np.int64]:
    return len(scores) - np.searchsorted(np.sort(scores), thresholds)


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
