"""Recognising a row that is the sum of other rows, whatever it is called."""

import math
from collections.abc import Sequence
from datetime import time

import numpy as np
import polars as pl
from numpy.typing import NDArray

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
        """Raise DataError for a subtotal. frame holds the parsed values of batch."""
        self._reject_subtotal(batch, frame)
        # The outer two rows are not accumulated.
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
        if pl.Datetime in row.dtypes and None not in row.row(0):
            return
        for index, name in enumerate(self._names):
            value, other = row[name][0], other_row[name].fill_nan(0)[0] or 0
            total, term_count = self._sums[index] + other, self._term_counts[index] + bool(other)
            if _is_sum(value, total, max(self._maximums[index], abs(other)), term_count):
                cause = "is the sum of the other rows. Remove the total row."
                raise batch.create_error(name, pl.Series([True]), cause)

    def _reject_subtotal(self, batch: RawBatch, frame: pl.DataFrame) -> None:
        """The first subtotal, like a total above a footer, is the sum of all rows above it."""
        if not self._names or frame.select(_has_time_of_day(frame).all()).item():
            return
        outer_rows = [row[1] for row in (self._first, self._last) if row]
        rows = pl.concat([*outer_rows, frame], how="vertical_relaxed").fill_nan(None)
        missing_counts = pl.sum_horizontal(pl.all().is_null().cast(pl.Int32))
        is_candidate = rows.select((missing_counts.diff() > 0) & ~_has_time_of_day(rows))
        indexes = is_candidate.to_series().arg_true().to_numpy()
        if not len(indexes):
            return
        summed_names: dict[int, list[str]] = {}
        for column_index, name in enumerate(self._names):
            for index in self._find_running_sums(column_index, rows[name], indexes):
                summed_names.setdefault(index, []).append(name)
        for index, names in sorted(summed_names.items()):
            # Among many numbers, one is a sum by chance.
            if 2 * len(names) > sum(bool(rows[name][index]) for name in self._names):
                raise batch.create_error(
                    names[0],
                    pl.int_range(frame.height, eager=True) == index - len(outer_rows),
                    "is the sum of the rows above it. Remove the total and subtotal rows.",
                )

    @np.errstate(over="ignore", invalid="ignore")
    def _find_running_sums(
        self, column_index: int, column: pl.Series, indexes: NDArray[np.uint32]
    ) -> list[int]:
        """Return those of indexes, none of which is 0, whose value is the sum of all before it."""
        values = column.fill_null(0).to_numpy()
        totals = self._sums[column_index] + values.cumsum()
        maximums = np.maximum.accumulate(np.abs(values)).clip(min=self._maximums[column_index])
        term_counts = self._term_counts[column_index] + np.cumsum(values != 0)
        return [
            index
            for index in indexes[np.abs(values[indexes]) > maximums[indexes - 1]].tolist()
            if _is_sum(
                values[index], totals[index - 1], maximums[index - 1], term_counts[index - 1]
            )
        ]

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


def _is_sum(value: float | None, total: float, max_magnitude: float, term_count: float) -> bool:
    """Return whether value equals total, a sum of term_count terms, and hardly by chance."""
    if value is None or not max_magnitude < abs(value) < math.inf:
        return False
    is_integer = value.is_integer() and total.is_integer()
    minimum = _MIN_INTEGER_TERM_COUNT if is_integer else _MIN_FRACTIONAL_TERM_COUNT
    tolerance = min(_ROUNDING_TOLERANCE, 1e-4 * abs(value))
    return term_count >= minimum and math.isclose(value, total, rel_tol=1e-7, abs_tol=tolerance)


def _has_time_of_day(frame: pl.DataFrame) -> pl.Expr:
    if pl.Datetime not in frame.dtypes:
        return pl.lit(False)
    times = pl.selectors.datetime().as_expr()
    return pl.any_horizontal(times.dt.time() != time.min).fill_null(False)


def _select_row(batch: RawBatch, frame: pl.DataFrame, index: int) -> _Row:
    return RawBatch(batch.path, batch.frame[index], batch.row_numbers[[index]]), frame[index]
