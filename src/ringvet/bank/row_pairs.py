"""Finds a row's most similar row, whichever columns differ.

See journal/bank-four-recomputed-columns-double-spend.md.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray
from scipy import special

SIGNIFICANCE_LEVEL = 1e-6
SORT_ORDER_COUNT = 128
"""If a tenth of the column orders make two rows adjacent, one such pair in 700,000 is missed."""
MIN_PLACEHOLDER_SHARE = 0.01
MAX_PLACEHOLDER_COUNT = 3
"""Of one column, other than its missing value."""
_CODE_COUNT = 1 << 16


@dataclass(frozen=True)
class RowPairs:
    """Rows of [row, column] codes, each paired with the most similar new row."""

    rows: NDArray[np.uint16]
    partner_indexes: NDArray[np.int64]
    scores: NDArray[np.float64]
    """The bits in the equal columns, less the bits that select the edited columns."""
    is_equal: NDArray[np.bool_]
    edit_counts: NDArray[np.int64]
    is_own_sample: bool
    """Whether rows is a sample of the new rows."""


@dataclass(frozen=True)
class PairScorer:
    """Compares rows of [row, column] codes. Both fields are [column, code]."""

    bit_counts: NDArray[np.float32]
    """The information in an equal code: -log2 of its share of the new rows."""
    is_placeholder: NDArray[np.bool_]
    """Whether the code may mean missing, as 0, -999 or "unknown" can."""

    @classmethod
    def from_rows(
        cls,
        old_rows: NDArray[np.uint16],
        new_rows: NDArray[np.uint16],
        missing_codes: NDArray[np.uint16],
    ) -> Self:
        shape = len(missing_codes), _CODE_COUNT
        scorer = cls(np.zeros(shape, np.float32), np.zeros(shape, np.bool_))
        for index, missing_code in enumerate(missing_codes):
            columns = old_rows[:, index], new_rows[:, index]
            counts = np.array([np.bincount(column, minlength=_CODE_COUNT) for column in columns])
            scorer.bit_counts[index] = np.log2(len(new_rows) / counts[1].clip(min=1))
            scorer.is_placeholder[index, _list_placeholders(counts, missing_code)] = True
        return scorer

    def find_best_pairs(
        self,
        samples: Sequence[NDArray[np.uint16]],
        new_rows: NDArray[np.uint16],
        own_indexes: NDArray[np.int64],
        generator: np.random.Generator,
    ) -> Iterator[RowPairs]:
        """Yield the pairs of each sample, and then those of new_rows[own_indexes]."""
        own_sample = new_rows[own_indexes]
        queries = np.vstack([*samples, own_sample])
        excluded_indexes = np.append(np.full(len(queries) - len(own_indexes), -1), own_indexes)
        best_indexes, best_scores = np.zeros(len(queries), np.int64), np.zeros(len(queries))
        bit_counts = self.bit_counts[np.arange(queries.shape[1]), queries]
        for indexes in self._iterate_neighbours(queries, new_rows, generator):
            is_equal = queries == new_rows.take(indexes, axis=0)
            equal_bits = np.einsum("ij,ij->i", is_equal, bit_counts)
            is_candidate = (equal_bits > best_scores) & (indexes != excluded_indexes)
            is_candidate &= (indexes != best_indexes) | (best_scores == 0)
            selected = np.flatnonzero(is_candidate)
            edit_counts = self._count_edits(queries[selected], new_rows[indexes[selected]])
            subset_counts = special.binom(is_equal[selected].sum(axis=1) + edit_counts, edit_counts)
            scores = equal_bits[selected] - np.log2(subset_counts)
            is_better = scores > best_scores[selected]
            selected = selected[is_better]
            best_indexes[selected], best_scores[selected] = indexes[selected], scores[is_better]
        start = 0
        for rows in (*samples, own_sample):
            end = start + len(rows)
            partners = new_rows[best_indexes[start:end]]
            yield RowPairs(
                rows,
                best_indexes[start:end],
                best_scores[start:end],
                rows == partners,
                self._count_edits(rows, partners),
                is_own_sample=rows is own_sample,
            )
            start = end

    def _count_edits(
        self, rows: NDArray[np.uint16], other_rows: NDArray[np.uint16]
    ) -> NDArray[np.int64]:
        """Count the columns in which each pair differs and neither row has a placeholder."""
        columns = np.arange(rows.shape[1])
        is_ignored = self.is_placeholder[columns, rows] | self.is_placeholder[columns, other_rows]
        edit_counts: NDArray[np.int64] = ((rows != other_rows) & ~is_ignored).sum(axis=1)
        return edit_counts

    def _iterate_neighbours(
        self, queries: NDArray[np.uint16], rows: NDArray[np.uint16], generator: np.random.Generator
    ) -> Iterator[NDArray[np.int64]]:
        """Yield each query's neighbours in rows, when they are sorted by random column orders."""
        ranks = []
        for mask, column in zip(self.is_placeholder, np.vstack([rows, queries]).T, strict=True):
            # All placeholders have one rank, so replacing one by another does not move a row.
            codes = np.where(mask[column], mask.argmax(), column)
            ranks.append(np.unique(codes, return_inverse=True)[1].astype(np.uint16))
        for _ in range(SORT_ORDER_COUNT):
            keys, key_count = np.zeros(len(rows) + len(queries), np.int64), 1
            for index in generator.permutation(len(ranks)):
                rank_count = int(ranks[index].max()) + 1
                key_count *= rank_count
                if key_count > np.iinfo(keys.dtype).max:
                    break
                keys *= rank_count
                keys += ranks[index]
            order = keys[: len(rows)].argsort()
            positions = np.searchsorted(keys[order], keys[len(rows) :])
            for offset in (-1, 0, 1):
                yield order.take(positions + offset, mode="clip")


def _list_placeholders(counts: NDArray[np.int64], missing_code: int) -> list[int]:
    """Return missing_code, and the frequent codes whose share halved or doubled.

    counts is [old or new, code]. Each placeholder is left out of the later shares, because filling
    it raises the share of every real value.
    """
    placeholders, codes = [missing_code], np.flatnonzero(counts.any(axis=0))
    for _ in range(MAX_PLACEHOLDER_COUNT):
        codes = codes[codes != placeholders[-1]]
        totals = counts[:, codes].sum(axis=1).clip(min=1)
        shares = counts[:, codes] / totals[:, None]
        lower_shares, higher_shares = np.sort(shares, axis=0)
        lower_indexes = shares.argmin(axis=0)
        # In a few rows, every value has a large share.
        p_values = special.bdtr(
            counts[lower_indexes, codes],
            counts[:, codes].sum(axis=0),
            totals[lower_indexes] / totals.sum(),
        )
        is_changed = higher_shares >= (2 * lower_shares).clip(min=MIN_PLACEHOLDER_SHARE)
        is_changed &= p_values < SIGNIFICANCE_LEVEL
        if not is_changed.any():
            break
        placeholders.append(int(codes[np.argmax(is_changed * (higher_shares - lower_shares))]))
    return placeholders
