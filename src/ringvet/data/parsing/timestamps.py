"""Timestamp columns, read as the bank's local time."""

import re
from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import polars as pl

from ringvet.data.errors import describe_option
from ringvet.data.parsing.lost_times import LostTimeDetector
from ringvet.data.parsing.missing_times import match_missing_times, parse_missing_times
from ringvet.data.parsing.numeric_times import (
    UNIX_TIME_FORMAT,
    UnixTimeValidator,
    convert_epoch_times,
    convert_serial_dates,
)
from ringvet.data.parsing.text import get_values, strip_text
from ringvet.data.parsing.time_text import (
    SHORT_DATE_PATTERN,
    combine_fields,
    detect_date_order,
    find_literal_zone,
    find_stated_date_order,
    has_date_directives,
    has_zone_abbreviation,
    may_start_with_year,
    parse_dates,
    parse_iso_text,
    parse_stated_format,
    select_short_dates,
    split_timestamps,
)
from ringvet.data.parsing.time_zones import (
    convert_times,
    create_offsets,
    extract_offsets,
    is_local_zone,
    reject_foreign_abbreviations,
    split_zoned_times,
)
from ringvet.data.tables.base import RawBatch, Table

_FORMAT_HINT = describe_option("timestamp_format", "%d/%m/%Y %H:%M")
# Above this share of midnights, a column holds dates. Its other values may be placeholders.
_MAX_INSTANT_MIDNIGHT_SHARE = 0.5
# This century in the Minguo, the Persian and Hijri, and the Buddhist calendar. The year 100 is
# left out, because it is a common placeholder.
_OTHER_CALENDAR_YEARS = [*range(101, 190), *range(1378, 1525), *range(2543, 2644)]


@dataclass(frozen=True)
class _WrittenTimes:
    """Wall-clock times as written. None means that every value has that part."""

    times: pl.Series
    offset_minutes: pl.Series
    has_date: pl.Series | None = None
    has_time: pl.Series | None = None
    is_unix_time: bool = False
    has_local_zone: bool = False
    has_period: bool = False
    """True if a value states AM or PM."""


class TimestampParser:
    """Parses one timestamp column. parts names what it must contain: "hour", "weekday".

    Without parts, times are returned as written, so no time zone is needed. So are Unix times
    with allow_utc_unix_time and no zone in the options; has_assumed_utc then becomes true.
    """

    def __init__(
        self, table: Table, name: str, parts: Collection[str], allow_utc_unix_time: bool = False
    ) -> None:
        self._table = table
        self._name = name
        self._parts = parts
        self._date_order: str | None = None
        self._has_matched_format = self._has_checked_year_order = False
        options = table.options
        has_zone = options.time_zone or options.unmarked_time_zone or options.utc_columns
        self._assumes_utc = allow_utc_unix_time and not has_zone
        self.has_assumed_utc = False
        self._lost_times = LostTimeDetector(name, has_stated_clock=options.clock is not None)
        self._unix_times = UnixTimeValidator(table, name)
        self._missing_times = parse_missing_times(options) if options.missing_values else None

    def parse_column(self, batch: RawBatch) -> pl.Series:
        """Return the column as Datetime; raise DataError for an invalid or ambiguous value."""
        name, options = self._name, self._table.options
        values = get_values(batch, name, options)
        written = self._remove_missing_times(values, self._parse_values(batch, values))
        times = written.times
        if written.is_unix_time and self._assumes_utc:
            self.has_assumed_utc = True
        elif self._parts:
            # A date is the same day in every zone. Many programs write it as that day's midnight.
            is_date = (times == times.dt.truncate("1d")).fill_null(False)
            if "hour" in self._parts:
                is_date &= False if written.has_time is None else ~written.has_time
            else:
                is_date &= written.offset_minutes.is_null()
            instants, offsets = times.set(is_date, None), written.offset_minutes
            instants = convert_times(
                batch, name, instants, offsets, options, written.has_local_zone
            )
            if "hour" not in self._parts:
                is_date |= self._match_zoned_dates(batch, times, instants)
            times = times.zip_with(is_date, instants)
            if written.has_date is not None:
                self._require_dates(batch, written.has_date, is_converted=times != written.times)
            self._reject_other_calendars(batch, written.times, times)
        elif written.has_date is not None:
            # A constant date keeps schema inference from adding the weekday of an incomplete one.
            undated_times = (times - times.dt.truncate("1d")).cast(pl.Int64).cast(times.dtype)
            times = times.zip_with(written.has_date, undated_times)
        if "hour" in self._parts:
            self._lost_times.add_batch(
                batch, written.times, times, written.has_time, written.has_period
            )
        return times.alias(name)

    def reject_lost_times(self) -> None:
        """Call after the last batch. Raise DataError if the column has no real times of day."""
        self._lost_times.reject_lost_times()

    def _remove_missing_times(self, values: pl.Series, written: _WrittenTimes) -> _WrittenTimes:
        if self._missing_times is None or self._missing_times.is_empty():
            return written
        times, offsets = written.times, written.offset_minutes
        is_missing = match_missing_times(values, times, offsets, self._missing_times)
        if (has_date := written.has_date) is not None:
            # A time alone is parsed onto a date that is also a common placeholder.
            undated_times = self._missing_times.filter("matches_undated")
            is_missing &= has_date | match_missing_times(values, times, offsets, undated_times)
            has_date = has_date | is_missing
        return replace(written, times=times.set(is_missing, None), has_date=has_date)

    def _match_zoned_dates(
        self, batch: RawBatch, written: pl.Series, converted: pl.Series
    ) -> pl.Series:
        """Return which midnights with a zone are dates that the conversion moved to another day."""
        is_moved = (written == written.dt.truncate("1d")) & (
            written.dt.date() != converted.dt.date()
        )
        is_moved = is_moved.fill_null(False)
        if is_moved.any() and self._midnight_date_count == 1:
            raise batch.create_error(
                self._name,
                is_moved,
                "is ambiguous: it may be a date, or an instant on another local day. For dates at "
                "midnight UTC, list the column in utc_columns (flag: --utc-column). Otherwise "
                "export it in local time, without a zone.",
            )
        return is_moved & bool(is_moved.any() and self._midnight_date_count)

    @cached_property
    def _midnight_date_count(self) -> int:
        """The distinct dates of the whole column if it is mostly midnights, and otherwise 0."""
        parser = TimestampParser(self._table, self._name, parts=())
        dates: set[int] = set()
        midnight_count = value_count = 0
        for batch in self._table.iterate_batches([self._name]):
            times = parser.parse_column(batch)
            midnights = times.filter(times == times.dt.truncate("1d"))
            dates.update(midnights.dt.epoch("d").unique())
            midnight_count += len(midnights)
            value_count += times.count()
        return len(dates) if midnight_count > _MAX_INSTANT_MIDNIGHT_SHARE * value_count else 0

    def _parse_values(self, batch: RawBatch, values: pl.Series) -> _WrittenTimes:
        if values.dtype == pl.Datetime:
            has_local_zone = is_local_zone(getattr(values.dtype, "time_zone", None))
            return _WrittenTimes(*split_zoned_times(values), has_local_zone=has_local_zone)
        if written := self._parse_stated_format(batch, values):
            return written
        if (times := parse_iso_text(values)) is not None:
            return _WrittenTimes(times, create_offsets(times, None))
        text = strip_text(values)
        written = self._parse_numbers(batch, text) or self._parse_text(batch, text)
        batch.reject_values(
            self._name,
            text.is_not_null() & written.times.is_null(),
            f"is not a valid timestamp. Write it as 2026-01-31 14:05:00, or set {_FORMAT_HINT}.",
        )
        return written

    def _parse_stated_format(self, batch: RawBatch, values: pl.Series) -> _WrittenTimes | None:
        """Apply timestamp_format, unless it matches no value: other columns may be its target."""
        if not (timestamp_format := self._table.options.timestamp_format):
            return None
        times, offsets = parse_stated_format(values, timestamp_format)
        self._has_matched_format = self._has_matched_format or bool(times.count())
        if not self._has_matched_format:
            return None
        text = strip_text(values)
        batch.reject_values(
            self._name,
            text.is_not_null() & times.is_null(),
            f'does not match timestamp_format "{timestamp_format}".',
        )
        if self._date_order and find_stated_date_order(timestamp_format) not in (
            None,
            self._date_order,
        ):
            cause = f'matches timestamp_format "{timestamp_format}", but earlier rows are'
            batch.reject_values(self._name, times.is_not_null(), f"{cause} {self._date_order}.")
        if UNIX_TIME_FORMAT in timestamp_format:
            self._unix_times.reject_rounded_numbers(batch, text)
        if has_zone_abbreviation(timestamp_format) and self._parts:
            reject_foreign_abbreviations(batch, self._name, times, offsets, self._table.options)
        has_date = times.is_null() | has_date_directives(timestamp_format)
        has_time = times.is_not_null() & bool(re.search("%[-_0]?[HIklTRrXcs+]", timestamp_format))
        return _WrittenTimes(
            times,
            offsets,
            has_date,
            has_time,
            UNIX_TIME_FORMAT in timestamp_format and not offsets.abs().sum(),
            is_local_zone(find_literal_zone(timestamp_format)),
            has_period=bool(re.search("%[pPr]", timestamp_format)),
        )

    def _parse_numbers(self, batch: RawBatch, text: pl.Series) -> _WrittenTimes | None:
        if (times := convert_epoch_times(text)).count():
            self._unix_times.reject_calendar_digits(batch, text)
            self._unix_times.reject_rounded_numbers(batch, text)
            if not self._assumes_utc:
                self._unix_times.reject_other_epoch(batch, text)
            return _WrittenTimes(times, create_offsets(times, 0), is_unix_time=True)
        if (times := convert_serial_dates(text)).count():
            self._unix_times.reject_short_dates(batch, text)
            has_time = times != times.dt.truncate("1d")
            return _WrittenTimes(times, create_offsets(times, None), has_time=has_time)
        return None

    def _parse_text(self, batch: RawBatch, text: pl.Series) -> _WrittenTimes:
        fields = split_timestamps(text)
        self._reject_leading_short_years(batch, fields["date"])
        times = combine_fields(fields, self._get_date_order(batch, fields["date"]))
        zones = fields["zone"].unique().drop_nulls()
        offsets = fields["zone"].replace_strict(
            zones, extract_offsets(zones), default=None, return_dtype=pl.Int64
        )
        has_date = fields["date"].is_not_null() | times.is_null()
        return _WrittenTimes(
            times,
            offsets,
            has_date,
            fields["hour"].is_not_null(),
            has_period=bool(fields["period"].count()),
        )

    def _require_dates(self, batch: RawBatch, has_date: pl.Series, is_converted: pl.Series) -> None:
        advice = "Export the date as well, with its year."
        if "weekday" in self._parts:
            cause = f"has no date, and the schema uses the weekday. {advice}"
            batch.reject_values(self._name, ~has_date, cause)
        cause = f"has no date, so it cannot be converted to another time zone. {advice}"
        batch.reject_values(self._name, ~has_date & is_converted, cause)

    def _reject_other_calendars(
        self, batch: RawBatch, written: pl.Series, converted: pl.Series
    ) -> None:
        """The weekday and a zone's offset depend on the year."""
        batch.reject_values(
            self._name,
            written.dt.year().is_in(_OTHER_CALENDAR_YEARS)
            & ((converted != written) | ("weekday" in self._parts)),
            "has a year of the Buddhist, Persian, Hijri or Minguo calendar. Export Gregorian dates "
            "or, if it is a placeholder, list it in missing_values (flag: --missing-value).",
        )

    def _reject_leading_short_years(self, batch: RawBatch, dates: pl.Series) -> None:
        """Reject YY-MM-DD, which parses as DD-MM-YY. The whole column decides."""
        is_short = dates.str.contains(SHORT_DATE_PATTERN)
        if self._has_checked_year_order or not is_short.any():
            return
        self._has_checked_year_order = True
        if may_start_with_year(pl.concat(map(select_short_dates, self._iterate_dates()))):
            cause = "is ambiguous: the year may be first or last."
            raise batch.create_error(self._name, is_short, f"{cause} {self._get_format_advice()}")

    def _iterate_dates(self) -> Iterator[pl.Series]:
        for batch in self._table.iterate_batches([self._name]):
            values = get_values(batch, self._name, self._table.options)
            yield split_timestamps(strip_text(values))["date"]

    def _get_date_order(self, batch: RawBatch, dates: pl.Series) -> str:
        """Return the order of day and month, reading ahead in the table if dates allow both."""
        self._date_order = self._date_order or detect_date_order(dates)
        if self._date_order:
            return self._date_order
        is_ambiguous = parse_dates(dates, "day first") != parse_dates(dates, "month first")
        if not is_ambiguous.any():
            return "day first"
        for other_dates in self._iterate_dates():
            if order := detect_date_order(other_dates):
                self._date_order = order
                return order
        cause = "is ambiguous: no date shows whether day or month is first."
        raise batch.create_error(self._name, is_ambiguous, f"{cause} {self._get_format_advice()}")

    def _get_format_advice(self) -> str:
        """A file has one timestamp_format, and its columns may differ in their date order."""
        if not (timestamp_format := self._table.options.timestamp_format):
            return f"Set {_FORMAT_HINT}."
        return (
            f'timestamp_format "{timestamp_format}" does not match this column. Correct it or, if '
            "it is for another column, export the dates of this one as 2026-01-31."
        )
