"""Recognising a timestamp column whose times of day were lost on export."""

from collections import Counter
from datetime import time
from itertools import pairwise

import polars as pl

from ringvet.data.errors import DataError, describe_option
from ringvet.data.parsing.time_fields import TimeReading
from ringvet.data.tables.base import RawBatch

ROUNDED_TIME_CAUSE = "has lost the digits that give the time of day. Export the number in full."

_MIN_MIDNIGHT_ROW_COUNT = 5
# Some programs omit the time at midnight only, which is true of few rows.
_MAX_DATE_ONLY_SHARE = 0.1
_MAX_DATE_ONLY_ROW_COUNT = 2
_MIN_TWELVE_HOUR_ROW_COUNT = 20
# Fewer rows before a gap are the sporadic night transactions of a real morning.
_MIN_GAP_SIDE_ROW_COUNT = 10
# Six significant digits of Unix time leave multiples of this. So is 1 in 25 whole hours or days.
_ROUNDING_STEP_SECONDS = 10_000
_MIN_ROUND_VALUE_COUNT = 8
_MIN_ROUND_SHARE = 0.5
_END_OF_DAY = time(23, 59, 59)
_ADVICE = "and the schema uses the hour. Export the time as well."


class LostTimeDetector:
    """Accumulates one column over one pass, since a single batch may lie within one hour."""

    def __init__(self, name: str, has_stated_clock: bool) -> None:
        self._name, self._has_stated_clock = name, has_stated_clock
        self._row_count = self._date_only_count = 0
        self._is_written_midnight = self._is_converted_midnight = True
        self._hour_counts: Counter[int] = Counter()
        self._first_row: RawBatch | None = None
        self._first_date_only_row: RawBatch | None = None
        self._first_round_row: RawBatch | None = None
        self._round_counts: Counter[int] = Counter()

    def add_batch(self, batch: RawBatch, reading: TimeReading, converted: pl.Series) -> None:
        """converted holds the times of reading in the local zone."""
        written, has_time = reading.values, reading.has_time
        if reading.is_unix_time:
            self._add_unix_times(batch, written)
        is_present = written.is_not_null()
        self._row_count += written.count()
        self._first_row = self._first_row or batch.select_first_row(self._name, is_present)
        if has_time is not None:
            is_date_only = is_present & ~has_time
            self._date_only_count += int(is_date_only.sum())
            row = self._first_date_only_row or batch.select_first_row(self._name, is_date_only)
            self._first_date_only_row = row
        is_midnight = _match_midnights(written)
        if batch.frame[self._name].dtype == pl.Datetime:
            # Unix seconds that were taken as nanoseconds all give 1970-01-01 00:00:01.
            is_midnight |= written.dt.epoch("s").is_between(0, 59)
        self._is_written_midnight &= is_midnight.all()
        self._is_converted_midnight &= _match_midnights(converted).all()
        self._has_stated_clock |= reading.has_period
        if len(self._hour_counts) <= 12:
            # A placeholder or a date alone is at midnight or at 23:59:59 on either clock.
            hours = written.filter(~is_midnight & (written.dt.time() < _END_OF_DAY)).dt.hour()
            self._hour_counts.update(dict(hours.alias("hour").value_counts().iter_rows()))

    def _add_unix_times(self, batch: RawBatch, times: pl.Series) -> None:
        seconds = times.dt.epoch("s")
        is_round = (seconds % _ROUNDING_STEP_SECONDS == 0).fill_null(False)
        self._round_counts.update(seconds.filter(is_round))
        self._first_round_row = self._first_round_row or batch.select_first_row(
            self._name, is_round
        )

    def reject_lost_times(self) -> None:
        """Call after the last batch."""
        count, date_only_count = self._row_count, self._date_only_count
        limit = min(count - 1, max(_MAX_DATE_ONLY_ROW_COUNT, _MAX_DATE_ONLY_SHARE * count))
        if self._first_date_only_row and date_only_count > limit:
            cause = f"has no time of day, like {date_only_count:,} of {count:,} rows, {_ADVICE}"
            raise self._create_error(self._first_date_only_row, cause)
        is_rounded = self._round_counts.total() >= _MIN_ROUND_SHARE * count
        if (
            self._first_round_row
            and is_rounded
            and len(self._round_counts) >= _MIN_ROUND_VALUE_COUNT
        ):
            raise self._create_error(self._first_round_row, ROUNDED_TIME_CAUSE)
        if self._first_row is None:
            return
        is_midnight = self._is_written_midnight or self._is_converted_midnight
        if is_midnight and count >= _MIN_MIDNIGHT_ROW_COUNT:
            cause = f"has no time of day: all {count:,} rows are at midnight, {_ADVICE}"
            raise self._create_error(self._first_row, cause)
        if not self._has_stated_clock and self._has_twelve_hour_clock():
            raise self._create_error(
                self._first_row,
                f"seems to have lost AM or PM: the hours of all {count:,} rows are from 1 to 12. "
                "Export 24-hour times or, if they are, confirm it with "
                f"{describe_option('clock', '24h')}.",
            )

    def _has_twelve_hour_clock(self) -> bool:
        """Return whether the hours form a range that is at least as short across 12 as within it.

        08:00 to 17:59 gives 8 to 12 and 1 to 5. A range that does not include noon cannot be told
        from a real morning.
        """
        hours = sorted(self._hour_counts)
        if not hours or hours[0] < 1 or hours[-1] > 12:
            return False
        if len(hours) == 12:
            return self._row_count >= _MIN_TWELVE_HOUR_ROW_COUNT
        early_count, total_count = 0, self._hour_counts.total()
        for hour, next_hour in pairwise(hours):
            early_count += self._hour_counts[hour]
            is_gap = next_hour - hour >= max(2, hours[0] + 12 - hours[-1])
            if is_gap and min(early_count, total_count - early_count) >= _MIN_GAP_SIDE_ROW_COUNT:
                return True
        return False

    def _create_error(self, row: RawBatch, cause: str) -> DataError:
        return row.create_error(self._name, pl.Series([True]), cause)


def reject_dates_without_time(batch: RawBatch, name: str, reading: TimeReading) -> None:
    """The check for rows that are converted one at a time."""
    if reading.has_time is not None:
        is_date = reading.values.is_not_null() & ~reading.has_time
        batch.reject_values(name, is_date, f"has no time of day, {_ADVICE}")


def _match_midnights(times: pl.Series) -> pl.Series:
    return times == times.dt.truncate("1d")
