"""Recognising a column of timestamps. A number is one only in a stated format."""

from datetime import datetime

import numpy as np
import polars as pl

from ringvet.data.inference.choices import Kind, Omission
from ringvet.data.inference.column_names import ColumnName
from ringvet.data.options import InputOptions
from ringvet.data.parsing.converter import create_mask
from ringvet.data.parsing.numbers import match_numbers
from ringvet.data.parsing.numeric_times import (
    convert_unix_times,
    parse_time_numbers,
    read_epoch_times,
)
from ringvet.data.parsing.text import strip_text
from ringvet.data.parsing.time_fields import TimeReading
from ringvet.data.parsing.time_patterns import UNIX_TIME_FORMAT
from ringvet.data.parsing.timestamps import TimeConverter

UNKNOWN_TIME = Omission(
    "it looks like a time in an unknown format",
    "--timestamp-format ('%s' for Unix time), or --epoch and --epoch-unit",
)

NUMERIC_TIME = Omission(
    "its numbers may be times, in a format that they do not show", UNKNOWN_TIME.flag
)

_UNDATED_TIME = Omission("it may be a time of day or a duration", "--time or --categorical")
# Above this share of timestamps, the other values are errors.
_MIN_MATCHING_SHARE = 0.8
# Ordinary numbers match a shorter format, such as %H%M, by chance.
_MIN_DISTINCTIVE_LENGTH = 8
# Times of day reach this share of hours from 12 to 23, and durations do not.
_MIN_AFTERNOON_SHARE = 0.25
_VERSION_PATTERN = r"^[0-9]+\.[0-9]+\.[0-9]{1,2}$"
# 10.8.29, but not 10.08.29.
_UNPADDED_VERSION_PATTERN = r"^(?:[0-9]\.[0-9]+|[0-9]+\.[0-9])\.[0-9]{1,2}$"
# An API's versions may be a few dates.
_MAX_VERSION_DATE_COUNT = 40
_TRANSACTION_PERIOD = (datetime(1990, 1, 1), datetime(2100, 1, 1))
# Between the first and the last decile of transactions.
_MAX_TRANSACTION_SPAN_DAYS = 5 * 365


def classify_times(values: pl.Series, options: InputOptions) -> Kind | Omission | None:
    """Return None unless values, which are raw text and not missing, may be times."""
    name, converter = ColumnName.parse(values.name), TimeConverter(values.name, options)
    stated = converter.stated
    if stated.timestamp_format or stated.epoch or stated.date_order:
        return Kind.TIMESTAMP
    text = strip_text(values)
    is_number = match_numbers(text)
    if not name.is_time and is_number.all() and not options.timestamp_format:
        return None
    is_stated = is_dated = is_undated = create_mask(values)
    formats = converter.list_formats()
    for item, reading in zip(formats, converter.read_values(values, formats), strict=True):
        assert isinstance(reading, TimeReading)
        if item.epoch:
            is_stated |= _match_transaction_period(reading.values) & name.is_time
        elif item.timestamp_format:
            is_distinctive = _match_distinctive_values(name, text, is_number, item.timestamp_format)
            is_stated |= ~reading.is_invalid & is_distinctive
        else:
            has_date = True if reading.has_date is None else reading.has_date
            is_dated |= ~reading.is_invalid & has_date
            is_undated |= ~reading.is_invalid & ~is_dated
    if name.is_date and is_stated.any():
        # Reading the column then names the first row that does not match the format.
        return Kind.TIMESTAMP
    is_match = is_stated | is_dated
    if not name.is_time:
        is_match &= is_stated | ~text.str.contains(_UNPADDED_VERSION_PATTERN)
    if name.is_version:
        is_varied = text.n_unique() > _MAX_VERSION_DATE_COUNT
        is_date = ~is_number & ~text.str.contains(_VERSION_PATTERN) & is_varied
        is_match &= is_date | text.str.contains(":")
    if name.is_duration and not name.is_time_or_duration:
        is_match &= is_dated
    if _is_most(is_match):
        return Kind.TIMESTAMP
    if _is_most(is_undated):
        return _classify_undated_times(name, text)
    return NUMERIC_TIME if name.is_time and _may_count_time(name, text) else None


def _is_most(is_match: pl.Series) -> bool:
    return bool(is_match.sum() >= _MIN_MATCHING_SHARE * len(is_match))


def _match_distinctive_values(
    name: ColumnName, text: pl.Series, is_number: pl.Series, timestamp_format: str
) -> pl.Series:
    """Any ten digits may be a Unix time, so that format applies only to the name of a time."""
    is_calendar = UNIX_TIME_FORMAT not in timestamp_format and not name.is_quantity
    is_long = text.str.len_bytes() >= _MIN_DISTINCTIVE_LENGTH
    return ~is_number | (is_long & is_calendar) | name.is_time


def _classify_undated_times(name: ColumnName, text: pl.Series) -> Kind | Omission | None:
    """05:30 may be minutes and seconds. PM, or 14:05:30 under a time's name, is no duration."""
    afternoon_count = text.str.contains("^(?:1[2-9]|2[0-3]):[0-9]+:").sum()
    has_afternoons = afternoon_count >= _MIN_AFTERNOON_SHARE * len(text)
    if text.str.contains("[ap]").any() or (
        has_afternoons and (name.is_time or name.is_time_or_duration)
    ):
        return Kind.TIMESTAMP
    return None if name.is_duration else _UNDATED_TIME


def _may_count_time(name: ColumnName, text: pl.Series) -> bool:
    """Return whether text may be Unix times or a spreadsheet's day numbers, and no quantity."""
    if _is_most(convert_unix_times(parse_time_numbers(text)).is_not_null()):
        return True
    times = read_epoch_times(text, "1899-12-30", "days").values
    if not _is_most(_match_transaction_period(times)):
        return False
    if not name.is_time_or_duration:
        return True
    # The day numbers of 1990 to 2100 are also the seconds from 09:08 to 20:17.
    first_day, last_day = np.quantile(times.drop_nulls().dt.epoch("d").to_numpy(), (0.1, 0.9))
    has_hours = (times != times.dt.truncate("1d")).any()
    return bool(has_hours and last_day - first_day <= _MAX_TRANSACTION_SPAN_DAYS)


def _match_transaction_period(times: pl.Series) -> pl.Series:
    return times.is_between(*_TRANSACTION_PERIOD).fill_null(False)
