"""Recognising a column of timestamps."""

import numpy as np
import polars as pl

from ringvet.data.inference.column_names import ColumnName
from ringvet.data.options import InputOptions
from ringvet.data.parsing.numbers import match_numbers
from ringvet.data.parsing.numeric_times import (
    UNIX_TIME_FORMAT,
    convert_epoch_times,
    convert_serial_dates,
    match_plausible_times,
)
from ringvet.data.parsing.text import strip_text
from ringvet.data.parsing.time_text import match_timestamp_format, match_timestamps

# Above this share of timestamps, the other values are errors.
_MIN_MATCHING_SHARE = 0.8
# Ordinary numbers match a shorter format, such as %H%M, by chance.
_MIN_DISTINCTIVE_LENGTH = 8
_DURATION_PATTERN = r"^[0-9]+:[0-9:.,]+$"
# Times of day reach this share of hours from 12 to 23, and short durations do not.
_MIN_AFTERNOON_SHARE = 0.25
_VERSION_PATTERN = r"^[0-9]+\.[0-9]+\.[0-9]{1,2}$"
# An API's versions may be a few dates.
_MAX_VERSION_DATE_COUNT = 40
# Between the first and the last decile of transactions.
_MAX_TRANSACTION_SPAN_DAYS = 5 * 365


def is_timestamp(name: ColumnName, values: pl.Series, options: InputOptions) -> bool:
    """Return whether values, which are raw text and not missing, are timestamps."""
    text = strip_text(values)
    is_number = match_numbers(text)
    if not name.is_time and is_number.all() and not options.timestamp_format:
        return False
    is_stated = match_timestamp_format(values, options)
    is_match = is_stated | match_timestamps(text)
    if name.is_version:
        is_varied = text.n_unique() > _MAX_VERSION_DATE_COUNT
        is_date = ~is_number & ~text.str.contains(_VERSION_PATTERN) & is_varied
        is_match &= is_date | text.str.contains(":")
    if name.is_duration and not (name.is_time_or_duration and _has_afternoon_hours(text)):
        is_match &= ~text.str.contains(_DURATION_PATTERN)
    if name.is_date and is_stated.any():
        # Reading the column then names the first row that does not match the format.
        return True
    if name.is_time:
        is_match |= convert_epoch_times(text).is_not_null()
        # The day numbers of 1990 to 2100 are also the seconds since midnight of 09:08 to 20:17.
        dates = convert_serial_dates(text)
        if not name.is_time_or_duration or _has_transaction_times(dates):
            is_match |= dates.is_not_null() if name.is_date else match_plausible_times(dates)
    else:
        # Any ten digits may be a Unix time, so that format applies only to the name of a time.
        is_unix_format = UNIX_TIME_FORMAT in (options.timestamp_format or "")
        is_calendar = not is_unix_format and not name.is_quantity
        is_long = text.str.len_bytes() >= _MIN_DISTINCTIVE_LENGTH
        is_match &= ~is_number | (is_stated & is_long & is_calendar)
    return bool(is_match.sum() >= _MIN_MATCHING_SHARE * len(values))


def _has_afternoon_hours(text: pl.Series) -> bool:
    return bool(text.str.contains("^(?:1[2-9]|2[0-3]):").sum() >= _MIN_AFTERNOON_SHARE * len(text))


def _has_transaction_times(times: pl.Series) -> bool:
    """Return whether times have times of day and span a few years, unlike most quantities."""
    if (times == times.dt.truncate("1d")).all():
        return False
    first_day, last_day = np.quantile(times.drop_nulls().dt.epoch("d").to_numpy(), (0.1, 0.9))
    return bool(last_day - first_day <= _MAX_TRANSACTION_SPAN_DAYS)
