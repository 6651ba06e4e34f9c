"""The built-in spellings of a time. They differ only in the order of a date's fields."""

from collections.abc import Sequence

import polars as pl

from ringvet.data.format import DateOrder
from ringvet.data.parsing.converter import create_mask
from ringvet.data.parsing.time_fields import (
    MONTH_PATTERN,
    PERIOD_PATTERN,
    WEEKDAY_PATTERN,
    TimeReading,
    build_dates,
    build_day_milliseconds,
    combine_times,
)
from ringvet.data.parsing.time_zones import create_offsets, extract_offsets

_ISO_FORMATS = ("%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S")
_ISO_PATTERN = r"^[0-9]{4}-[0-9]{2}-[0-9]{2}[ T][0-9]{2}:[0-9]{2}:[0-5][0-9](?:\.[0-9]+)?$"
_ISO_LENGTH = 19
_DATE_PATTERN = (
    r"[0-9a-z]{1,9}[-/., 年]+[0-9a-z]{1,9}[-/., 月]+[0-9]{1,4}日?|[0-9]{1,2}[a-z]{3}[0-9]{2,4}"
    "|[0-9]{8}"
)
_TIMESTAMP_PATTERN = (
    rf"^(?:{WEEKDAY_PATTERN},?\s+)?(?P<date>{_DATE_PATTERN})?"
    r"(?:(?:^|[t:-]|(?:,|\s+at)?\s+)(?P<hour>[0-9]{1,2})[:.](?P<minute>[0-9]{2})"
    rf"(?:[:.](?P<second>[0-9]{{2}})(?:[.,][0-9]+)?)?\s*(?P<period>{PERIOD_PATTERN})?"
    r"\s*(?P<zone>(?:z|utc|gmt)?(?:[+-][01][0-9](?::?[0-5][0-9])?)?))?$"
)
_BASIC_PATTERN = r"^([0-9]{8})t([0-9]{2})([0-9]{2})([0-9]{2})"
_FIELD_PATTERNS = {
    "Y": "(?P<year>[0-9]{4})",
    "y": "(?P<year>[0-9]{2})",
    "m": "(?P<month>[0-9]{1,2})",
    "M": "(?P<month>[0-9]{2})",
    "b": f"(?P<month>{MONTH_PATTERN})",
    "d": "(?P<day>[0-9]{1,2})(?:st|nd|rd|th)?",
    "D": "(?P<day>[0-9]{2})",
    "-": "[-/., 年月]+",
}
_UNAMBIGUOUS_LAYOUTS = ("Y-m-d", "YMD", "Y-b-d", "d-b-Y", "b-d-Y", "b-d-y", "dbY", "dby")
_LAYOUTS: dict[DateOrder | None, tuple[str, ...]] = {
    None: (),
    "dmy": ("d-m-Y", "d-m-y", "d-b-y"),
    "mdy": ("m-d-Y", "m-d-y", "d-b-y"),
    "ymd": ("y-m-d", "y-b-d"),
}


def read_iso_times(values: pl.Series) -> TimeReading | None:
    """Return the times if all of values are like 2026-01-31 14:05:00, which is the common case."""
    if values.dtype == pl.String and values.str.contains(_ISO_PATTERN).all():
        values = values.str.head(_ISO_LENGTH)  # No feature reads a fraction of a second.
        for iso_format in _ISO_FORMATS:
            times = values.str.to_datetime(iso_format, time_unit="ms", strict=False, cache=False)
            if times.null_count() == values.null_count():
                return TimeReading(times, create_mask(times), create_offsets(times, None))
    return None


def read_spelled_times(text: pl.Series, orders: Sequence[DateOrder | None]) -> list[TimeReading]:
    """Read strip_text's result in each of orders. A time without a date is on 1970-01-01."""
    if text.str.contains(_BASIC_PATTERN).any():
        text = text.str.replace(_BASIC_PATTERN, "${1}t${2}:${3}:${4}")
    fields = text.str.extract_groups(_TIMESTAMP_PATTERN).struct.unnest()
    has_date, has_time = fields["date"].is_not_null(), fields["hour"].is_not_null()
    # A number, such as 20260131 or 14.05, is never a time.
    is_time = (has_date & ~text.str.contains("^[0-9]+$")) | (has_time & text.str.contains(":"))
    day_milliseconds = build_day_milliseconds(fields).set(~is_time.fill_null(False), None)
    zones = fields["zone"].unique().drop_nulls()
    offsets = _map_values(fields["zone"], zones, extract_offsets(zones))
    distinct_dates = fields["date"].unique().drop_nulls()
    unambiguous_dates = _parse_dates(distinct_dates, _UNAMBIGUOUS_LAYOUTS)
    readings = []
    for order in orders:
        dates = unambiguous_dates.fill_null(_parse_dates(distinct_dates, _LAYOUTS[order]))
        days = _map_values(fields["date"], distinct_dates, dates).set(~has_date, 0)
        times = combine_times(days, day_milliseconds)
        is_invalid = text.is_not_null() & times.is_null()
        has_period = bool(fields["period"].count())
        readings.append(
            TimeReading(times, is_invalid, offsets, has_date, has_time, has_period=has_period)
        )
    return readings


def _parse_dates(text: pl.Series, layouts: Sequence[str]) -> pl.Series:
    """Return the days since 1970, or null. No two of layouts match one value."""
    days = pl.Series(dtype=pl.Int64).clear(len(text))
    for layout in layouts:
        pattern = f"^{''.join(map(_FIELD_PATTERNS.__getitem__, layout))}日?$"
        if days.has_nulls() and text.str.contains(pattern).any():
            fields = text.str.extract_groups(pattern).struct.unnest()
            dates = build_dates(fields["year"], fields["month"], fields["day"])
            days = days.fill_null(dates.cast(pl.Int64))
    return days


def _map_values(values: pl.Series, keys: pl.Series, results: pl.Series) -> pl.Series:
    if keys.is_empty():
        return results.clear(len(values))
    return values.replace_strict(keys, results, default=None, return_dtype=results.dtype)
