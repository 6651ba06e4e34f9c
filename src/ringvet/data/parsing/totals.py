"""Recognising a first or last row that is the sum of the other rows, whatever it is called."""

import math
from collections.abc import Sequence

import polars as pl

from ringvet.data.tables.base import RawBatch

_MIN_FRACTIONAL_TERM_COUNT = 3
# Few small integers add up to the next one by chance.
_MIN_INTEGER_TERM_COUNT = 10
_ROUNDING_TOLERANCE = 0.00501

_Row = tuple[RawBatch, pl.DataFrame]


class TotalRowDetector:
    """Accumulates the numeric columns of one pass over a table."""

    def __init__(self, names: Sequence[str]) -> None:
        self._names = names
        self._sums, self._maximums, self._term_counts = ([0.0] * len(names) for _ in range(3))
        self._first: _Row | None = None
        self._last: _Row | None = None

    def add_batch(self, batch: RawBatch, frame: pl.DataFrame) -> None:
        """frame holds the parsed values of batch. The outer two rows are not accumulated."""
        start = 0 if self._first else 1
        self._first = self._first or _select_row(batch, frame, 0)
        if frame.height > start:
            if self._last:
                self._accumulate(self._last[1])
            self._accumulate(frame[start:-1])
            self._last = _select_row(batch, frame, frame.height - 1)

    def reject_total_row(self) -> None:
        """Call after the last batch. Raise DataError if the first or the last row is a total."""
        if self._first and self._last:
            self._reject_sum(*self._last, self._first[1])
            self._reject_sum(*self._first, self._last[1])

    def _reject_sum(self, batch: RawBatch, row: pl.DataFrame, other_row: pl.DataFrame) -> None:
        # A transfer that empties an account is also a sum, but has a time and its other fields.
        if pl.Datetime in row.dtypes and not any(values.has_nulls() for values in row):
            return
        for index, name in enumerate(self._names):
            value, other = row[name][0], other_row[name].fill_nan(0)[0] or 0
            total, term_count = self._sums[index] + other, self._term_counts[index] + bool(other)
            if value is None or not max(self._maximums[index], abs(other)) < abs(value) < math.inf:
                continue
            is_integer = value.is_integer() and total.is_integer()
            minimum = _MIN_INTEGER_TERM_COUNT if is_integer else _MIN_FRACTIONAL_TERM_COUNT
            tolerance = min(_ROUNDING_TOLERANCE, 1e-4 * abs(value))
            is_sum = math.isclose(value, total, rel_tol=1e-7, abs_tol=tolerance)
            if is_sum and term_count >= minimum:
                cause = "is the sum of the other rows. Remove the total row."
                raise batch.create_error(name, pl.Series([True]), cause)

    def _accumulate(self, frame: pl.DataFrame) -> None:
        for index, name in enumerate(self._names):
            values = frame[name]
            if math.isnan(total := float(values.sum())):
                values = values.drop_nans()
                total = float(values.sum())
            self._sums[index] += total
            magnitude: float = values.abs().max() or 0  # type: ignore[assignment]
            self._maximums[index] = max(self._maximums[index], magnitude)
            if self._term_counts[index] < _MIN_INTEGER_TERM_COUNT:
                self._term_counts[index] += int((values != 0).sum())


def _select_row(batch: RawBatch, frame: pl.DataFrame, index: int) -> _Row:
    return batch.select_rows(slice(index, index + 1)), frame[index]
