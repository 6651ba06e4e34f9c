"""Recognising a timestamp column whose times of day were lost on export."""

from collections import Counter
from datetime import time
from itertools import pairwise

import polars as pl

from ringvet.data.errors import DataError, describe_option
from ringvet.data.tables.base import RawBatch

_MIN_MIDNIGHT_ROW_COUNT = 5
# Some programs omit the time at midnight only, which is true of few rows.
_MAX_DATE_ONLY_SHARE = 0.1
_MAX_DATE_ONLY_ROW_COUNT = 2
_MIN_TWELVE_HOUR_ROW_COUNT = 20
# Fewer rows before a gap are the sporadic night transactions of a real morning.
_MIN_GAP_SIDE_ROW_COUNT = 10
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

    def add_batch(
        self,
        batch: RawBatch,
        written: pl.Series,
        converted: pl.Series,
        has_time: pl.Series | None,
        has_period: bool,
    ) -> None:
        """written and converted are the times before and after conversion to the local zone.

        has_time is None if every value states a time of day.
        """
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
        self._has_stated_clock |= has_period
        if len(self._hour_counts) <= 12:
            # A placeholder or a date alone is at midnight or at 23:59:59 on either clock.
            hours = written.filter(~is_midnight & (written.dt.time() < _END_OF_DAY)).dt.hour()
            self._hour_counts.update(dict(hours.alias("hour").value_counts().iter_rows()))

    def reject_lost_times(self) -> None:
        """Call after the last batch."""
        count, date_only_count = self._row_count, self._date_only_count
        limit = min(count - 1, max(_MAX_DATE_ONLY_ROW_COUNT, _MAX_DATE_ONLY_SHARE * count))
        if self._first_date_only_row and date_only_count > limit:
            cause = f"has no time of day, like {date_only_count:,} of {count:,} rows, {_ADVICE}"
            raise self._create_error(self._first_date_only_row, cause)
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


def _match_midnights(times: pl.Series) -> pl.Series:
    return times == times.dt.truncate("1d")
