"""Timestamp columns, read as the bank's local time."""

from collections.abc import Collection, Sequence
from dataclasses import replace
from datetime import datetime
from functools import cached_property
from typing import get_args

import polars as pl

from ringvet.data.errors import describe_column_option, describe_option
from ringvet.data.format import ColumnFormat, DateOrder
from ringvet.data.options import InputOptions
from ringvet.data.parsing.converter import OPEN_FORMAT, Converter, Reading, create_mask
from ringvet.data.parsing.lost_times import ROUNDED_TIME_CAUSE
from ringvet.data.parsing.numeric_times import convert_unix_times, read_epoch_times
from ringvet.data.parsing.text import strip_text
from ringvet.data.parsing.time_fields import TimeReading
from ringvet.data.parsing.time_patterns import UNIX_TIME_FORMAT, compile_time_pattern
from ringvet.data.parsing.time_spellings import read_iso_times, read_spelled_times
from ringvet.data.parsing.time_zones import (
    TIME_DTYPE,
    convert_times,
    create_offsets,
    is_local_zone,
    reject_foreign_abbreviations,
    split_zoned_times,
)
from ringvet.data.tables.base import RawBatch

_ORDER_FORMATS = tuple(ColumnFormat(date_order=order) for order in get_args(DateOrder))
# This century in the Minguo, the Persian and Hijri, and the Buddhist calendar. The year 100 is
# left out, because it is a common placeholder.
_OTHER_CALENDAR_YEARS = [*range(101, 190), *range(1378, 1525), *range(2543, 2644)]


class TimeConverter(Converter):
    """parts names what the column must contain: "hour", "weekday".

    Without parts, times are returned as written, so no time zone is needed. So are Unix times
    with allow_utc_unix_time and no zone in the options.
    """

    def __init__(
        self,
        name: str,
        options: InputOptions,
        parts: Collection[str] = (),
        allow_utc_unix_time: bool = False,
    ) -> None:
        super().__init__(name, options)
        self.parts = parts
        options = self.options
        self._has_zone = bool(
            options.time_zone or options.unmarked_time_zone or options.utc_columns
        )
        self.assumes_utc = allow_utc_unix_time and not self._has_zone
        self._stated_formats = []
        if options.timestamp_format:
            self._stated_formats.append(ColumnFormat(timestamp_format=options.timestamp_format))
        if options.epoch:
            self._stated_formats.append(
                ColumnFormat(epoch=options.epoch, epoch_unit=options.epoch_unit)
            )
        self._missing_times: dict[ColumnFormat, pl.DataFrame] = {}

    def list_formats(self) -> list[ColumnFormat]:
        """The keys of the whole file may be meant for another column, so they exclude nothing."""
        if self.stated.timestamp_format or self.stated.epoch:
            return [*self._stated_formats, OPEN_FORMAT]
        order = self.options.date_order
        orders = (item for item in _ORDER_FORMATS if order in (None, item.date_order))
        return [*self._stated_formats, *orders]

    def choose_binding_format(self, stored: ColumnFormat | None) -> ColumnFormat | None:
        if self._stated_formats:
            return self._stated_formats[0]
        return None if self.options.date_order or stored == OPEN_FORMAT else stored

    def read_values(self, values: pl.Series, formats: Sequence[ColumnFormat]) -> list[Reading]:
        readings = self._read_times(values, formats)
        if not self.options.missing_values:
            return list(readings)
        is_listed = create_mask(values)
        if values.dtype != pl.Datetime:
            text = strip_text(values).str.replace(r"^(-?[0-9]+)\.0+$", "$1")
            is_listed = text.is_in(self._missing_texts.drop_nulls().implode()).fill_null(False)
        return [
            replace(
                reading.remove_values(is_listed | self._match_missing_times(values, reading, item)),
                is_invalid=reading.is_invalid & ~is_listed,
            )
            for item, reading in zip(formats, readings, strict=True)
        ]

    def _read_times(self, values: pl.Series, formats: Sequence[ColumnFormat]) -> list[TimeReading]:
        if values.dtype == pl.Datetime:
            times, offsets = split_zoned_times(values)
            is_local = is_local_zone(getattr(values.dtype, "time_zone", None))
            reading = TimeReading(times, create_mask(times), offsets, has_local_zone=is_local)
            return [reading] * len(formats)
        spelled = [item for item in formats if not (item.timestamp_format or item.epoch)]
        readings = {
            item: _read_stated_times(values, item) for item in formats if item not in spelled
        }
        if spelled and (iso_reading := read_iso_times(values)):
            readings |= dict.fromkeys(spelled, iso_reading)
        elif spelled:
            orders = [item.date_order for item in spelled]
            readings |= zip(spelled, read_spelled_times(strip_text(values), orders), strict=True)
        return [readings[item] for item in formats]

    def list_missing_times(self) -> list[datetime]:
        """Return the wall-clock times that options.missing_values may stand for."""
        if not self.options.missing_values:
            return []
        readings = self._read_times(self._missing_texts, [*self._stated_formats, *_ORDER_FORMATS])
        times = pl.concat(reading.values.cast(TIME_DTYPE) for reading in readings)
        return times.filter(times.dt.year().is_between(1, 9999)).to_list()

    @cached_property
    def _missing_texts(self) -> pl.Series:
        return strip_text(pl.Series(self.options.missing_values, dtype=pl.String))

    def _match_missing_times(
        self, values: pl.Series, reading: TimeReading, column_format: ColumnFormat
    ) -> pl.Series:
        """A missing value matches by its wall-clock second or, if both have a zone, its instant."""
        if column_format not in self._missing_times:
            self._missing_times[column_format] = self._read_missing_times(column_format)
        missing = self._missing_times[column_format]
        frame = _tabulate_seconds(reading)
        if values.dtype == pl.Datetime and reading.offset_minutes.count():
            # Before 1900, a zone's offset is not a whole number of minutes.
            frame = frame.with_columns(instant=values.dt.epoch("ms") // 1000)
        is_missing = create_mask(values)
        for second, instant, has_date in missing.iter_rows():
            is_equal = frame["second"].eq_missing(second)
            if instant is not None:
                is_equal |= frame["instant"].eq_missing(instant)
            # A time alone is parsed onto a date that is also a common placeholder.
            is_missing |= is_equal & (frame["has_date"] == has_date)
        return is_missing

    def _read_missing_times(self, column_format: ColumnFormat) -> pl.DataFrame:
        """Read each entry of missing_values in column_format, or in every format that fits it."""
        formats = [column_format, *self._stated_formats, *_ORDER_FORMATS]
        own, *others = map(_tabulate_seconds, self._read_times(self._missing_texts, formats))
        is_unread = own["second"].is_null()
        return pl.concat([own, *(item.filter(is_unread) for item in others)]).drop_nulls("second")

    def finish_values(self, batch: RawBatch, reading: Reading) -> pl.Series:
        assert isinstance(reading, TimeReading)
        written = reading.values
        if not self.parts:
            if reading.has_date is None:
                return written
            # A constant date keeps schema inference from adding the weekday of an incomplete one.
            undated_times = (written - written.dt.truncate("1d")).cast(pl.Int64).cast(written.dtype)
            return written.zip_with(reading.has_date, undated_times)
        if reading.is_unix_time and self.assumes_utc:
            return written
        name, options, offsets = self.name, self.options, reading.offset_minutes
        if not self._has_zone and not offsets.count():
            self._reject_incomplete_dates(batch, reading, is_converted=create_mask(written))
            return written
        if reading.has_zone_abbreviation:
            reject_foreign_abbreviations(batch, name, written, offsets, options)
        # A date is the same day in every zone. Many programs write it as that day's midnight.
        is_date = (written == written.dt.truncate("1d")).fill_null(False)
        if "hour" in self.parts:
            is_date &= False if reading.has_time is None else ~reading.has_time
        instants = written.set(is_date & offsets.is_null(), None)
        converted = convert_times(batch, name, instants, offsets, options, reading.has_local_zone)
        times = written.zip_with(is_date, converted)
        self._reject_incomplete_dates(batch, reading, is_converted=times != written)
        return times

    def _reject_incomplete_dates(
        self, batch: RawBatch, reading: TimeReading, is_converted: pl.Series
    ) -> None:
        """The weekday and a zone's offset depend on the whole Gregorian date."""
        uses_weekday = "weekday" in self.parts
        needs_date = reading.values.is_not_null() if uses_weekday else is_converted
        if reading.has_date is not None:
            cause = (
                "and the schema uses the weekday"
                if uses_weekday
                else "so it cannot be converted to another time zone"
            )
            cause = f"has no date, {cause}. Export the date as well, with its year."
            batch.reject_values(self.name, needs_date & ~reading.has_date, cause)
        batch.reject_values(
            self.name,
            needs_date & reading.values.dt.year().is_in(_OTHER_CALENDAR_YEARS),
            "has a year of the Buddhist, Persian, Hijri or Minguo calendar. Export Gregorian dates "
            "or, if it is a placeholder, list it in missing_values (flag: --missing-value).",
        )

    def explain_invalid_value(self, value: pl.Series, column_format: ColumnFormat) -> str:
        text, name = strip_text(value), self.name
        if (
            value.dtype == pl.String
            and text.str.contains(r"^[0-9](?:[.,][0-9]{0,8})?e\+?[0-9]+$")[0]
        ):
            return ROUNDED_TIME_CAUSE
        if column_format.timestamp_format or column_format.epoch:
            return f"does not match {column_format.describe_keys()}."
        if text.str.contains("^-?[0-9][0-9.,]*$")[0] and text[0].count(".") < 2:
            return (
                "is a number, which may be Unix time, a count since another epoch or the digits "
                f"of a date. Set {describe_option('timestamp_format', UNIX_TIME_FORMAT)} for Unix "
                'time, or a layout such as "%Y%m%d". For a spreadsheet, set epoch = "1899-12-30" '
                'and epoch_unit = "days" (flags: --epoch, --epoch-unit); for SAS, "1960-01-01" '
                'and "seconds".'
            )
        if any(not item.is_invalid[0] for item in self._read_times(value, _ORDER_FORMATS)):
            return (
                f"is not a date with {column_format.describe_keys() or 'the year first'}. Use one "
                "order in the whole column; if it has changed, set "
                f"{describe_column_option(name, 'date_order')}."
            )
        return (
            "is not a valid timestamp. Write it as 2026-01-31 14:05:00, or set "
            f"{describe_option('timestamp_format', '%d/%m/%Y %H:%M')}."
        )


def _read_stated_times(values: pl.Series, column_format: ColumnFormat) -> TimeReading:
    is_count = column_format.epoch or column_format.timestamp_format == UNIX_TIME_FORMAT
    is_numeric = is_count and values.dtype.is_numeric()
    values = values.cast(pl.Float64).fill_nan(None) if is_numeric else strip_text(values)
    if column_format.epoch and column_format.epoch_unit:
        return read_epoch_times(values, column_format.epoch, column_format.epoch_unit)
    if is_numeric:
        times = convert_unix_times(values)
        is_invalid = values.is_not_null() & times.is_null()
        return TimeReading(times, is_invalid, create_offsets(times, 0), is_unix_time=True)
    return compile_time_pattern(column_format.timestamp_format).read_times(values)


def _tabulate_seconds(reading: TimeReading) -> pl.DataFrame:
    seconds = reading.values.dt.epoch("ms") // 1000
    has_date = ~create_mask(seconds) if reading.has_date is None else reading.has_date
    instants = seconds - 60 * reading.offset_minutes
    return pl.DataFrame({"second": seconds, "instant": instants, "has_date": has_date})
