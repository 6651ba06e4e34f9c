"""Dates and times in text, in the common formats or in the one that timestamp_format states."""

import re

import polars as pl

from ringvet.data.errors import DataError, quote_text
from ringvet.data.options import InputOptions
from ringvet.data.parsing.numeric_times import UNIX_TIME_FORMAT, convert_epoch_times
from ringvet.data.parsing.time_zones import TIME_DTYPE, create_offsets, extract_offsets

_ISO_FORMATS = ("%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S")
_ISO_LENGTH = 19
# A date matches the first format of an order that parses it, so two-digit years come first.
_DATE_FORMATS_BY_ORDER = {
    "day first": ("%d-%m-%y", "%d-%m-%Y"),
    "month first": ("%m-%d-%y", "%m-%d-%Y"),
}
_UNAMBIGUOUS_DATE_FORMATS = {
    r"^[0-9]{4}-[0-9]{1,2}-[0-9]{1,2}$": "%Y-%m-%d",
    r"^[0-9]{8}$": "%Y%m%d",
    r"^[0-9]{1,2}-[a-z]+-[0-9]{2}$": "%d-%B-%y",
    r"^[0-9]{1,2}-[a-z]+-[0-9]{4}$": "%d-%B-%Y",
    r"^[a-z]+-[0-9]{1,2}-[0-9]{4}$": "%B-%d-%Y",
}
_ORDERED_DATE_PATTERN = r"^[0-9]{1,2}-[0-9]{1,2}-(?:[0-9]{2}|[0-9]{4})$"
_TIMESTAMP_PATTERN = (
    r"^(?P<date>[0-9]{8}|[0-9a-z]{1,9}[-/., ]+[0-9a-z]{1,9}[-/., ]+[0-9]{1,4})?"
    r"(?:(?:^|t|,?\s+)(?P<hour>[01]?[0-9]|2[0-3]):(?P<minute>[0-5][0-9])"
    r"(?::(?P<second>[0-6][0-9])(?:[.,][0-9]+)?)?\s*(?P<period>am|pm)?"
    r"\s*(?P<zone>(?:z|utc|gmt)?(?:[+-][01][0-9](?::?[0-5][0-9])?)?))?$"
)
_DIGIT_COUNTS = {"%Y": 4, "%j": 3} | dict.fromkeys(("%y", "%m", "%d", "%H", "%M", "%S"), 2)


def match_timestamps(text: pl.Series) -> pl.Series:
    """Return whether each value of strip_text's result is a date, a time of day, or both."""
    fields = split_timestamps(text)
    day_first, month_first = (parse_dates(fields["date"], key) for key in _DATE_FORMATS_BY_ORDER)
    return fields["hour"].is_not_null() | day_first.is_not_null() | month_first.is_not_null()


def match_timestamp_format(values: pl.Series, options: InputOptions) -> pl.Series:
    """Return whether each of values, as get_values gives them, matches timestamp_format."""
    if not options.timestamp_format:
        return pl.repeat(False, len(values), eager=True)
    return parse_stated_format(values, options.timestamp_format)[0].is_not_null()


def parse_stated_format(values: pl.Series, timestamp_format: str) -> tuple[pl.Series, pl.Series]:
    """Return the wall-clock times, null where a value does not match, and their UTC offsets."""
    text = values.cast(pl.String).str.strip_chars()
    if timestamp_format == UNIX_TIME_FORMAT:
        return convert_epoch_times(text), create_offsets(text, 0)
    pattern = re.sub("%:?z", "%#z", timestamp_format).replace(".%f", "%.f")
    directives = re.findall("%.", pattern)
    if "".join(directives) == pattern and set(directives) <= _DIGIT_COUNTS.keys():
        # In a numeric column, 0502261430 has become 502261430 or 502261430.0.
        digit_count = sum(map(_DIGIT_COUNTS.__getitem__, directives))
        text = text.str.replace(r"\.0$", "")
        text = text.str.zfill(digit_count).zip_with(text.str.contains("^[0-9]+$"), text)
    if "%H" in directives and "%M" not in directives:
        text, pattern = text + " 00", f"{pattern} %M"
    try:
        times = text.str.to_datetime(pattern, time_unit="ms", strict=False)
    except pl.exceptions.PolarsError as error:
        cause = str(error).partition("\n")[0]
        raise DataError(f"timestamp_format {quote_text(timestamp_format)}: {cause}") from error
    has_zone = re.search(r"(?i)z|utc|gmt|\+", pattern)
    has_zone_name = "%Z" in directives and "%#z" not in pattern
    # With a zone name, the day in "2026-01-05 10:00 CET" would be the only match for an offset.
    zone_text = text.str.replace_all(r"\b-", "") if has_zone_name else text
    offsets = extract_offsets(zone_text) if has_zone else create_offsets(text, None)
    if times.dtype != TIME_DTYPE:
        times = times.dt.replace_time_zone(None) + (offsets * 60_000).cast(pl.Duration("ms"))
    # %Y would read the year 26 in 05/01/26.
    if "%Y" in directives:
        times = times.set((times.dt.year() < 100).fill_null(False), None)
    return times, offsets


def parse_iso_text(values: pl.Series) -> pl.Series | None:
    """Return the times if all of values are like 2026-01-31 14:05:00, which is the common case."""
    if values.dtype == pl.String and (values.str.len_bytes() == _ISO_LENGTH).all():
        for iso_format in _ISO_FORMATS:
            times = values.str.to_datetime(iso_format, time_unit="ms", strict=False, cache=False)
            if times.null_count() == values.null_count():
                return times
    return None


def split_timestamps(text: pl.Series) -> pl.DataFrame:
    """Return the text of the date, hour, minute, second, period and zone of each value."""
    fields = text.str.extract_groups(_TIMESTAMP_PATTERN).struct.unnest()
    return fields.with_columns(pl.col("date").str.replace_all("[-/., ]+", "-"))


def combine_fields(fields: pl.DataFrame, date_order: str) -> pl.Series:
    """Return the wall-clock times of split_timestamps' result; a time alone is on 1970-01-01."""
    hour, minute, second = (pl.col(name).cast(pl.Int32) for name in ("hour", "minute", "second"))
    afternoon_hours = (pl.col("period") == "pm").cast(pl.Int32) * 12
    hour = (hour % 12 + afternoon_hours).fill_null(hour)
    time = pl.time(hour.fill_null(0), minute.fill_null(0), second.fill_null(0).clip(0, 59))
    has_only_time = pl.col("hour").is_not_null() & pl.col("date").is_null()
    dates = parse_dates(fields["date"], date_order)
    date = pl.when(has_only_time).then(pl.date(1970, 1, 1)).otherwise(dates)
    return fields.select(date.dt.combine(time, "ms")).to_series()


def parse_dates(dates: pl.Series, order: str) -> pl.Series:
    distinct_dates = dates.unique().drop_nulls()
    formats = [
        *_UNAMBIGUOUS_DATE_FORMATS.items(),
        *((_ORDERED_DATE_PATTERN, date_format) for date_format in _DATE_FORMATS_BY_ORDER[order]),
    ]
    parsed = pl.coalesce(
        pl.when(distinct_dates.str.contains(pattern)).then(
            distinct_dates.str.to_date(date_format, strict=False)
        )
        for pattern, date_format in formats
    )
    parsed_dates = pl.select(parsed).to_series()
    return dates.replace_strict(distinct_dates, parsed_dates, default=None, return_dtype=pl.Date)


def detect_date_order(dates: pl.Series) -> str | None:
    null_counts = {key: parse_dates(dates, key).null_count() for key in _DATE_FORMATS_BY_ORDER}
    if len(set(null_counts.values())) == 1:
        return None
    return min(null_counts, key=null_counts.__getitem__)
