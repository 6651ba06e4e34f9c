"""Timestamps, read as the wall-clock time that is written; a UTC offset is not applied."""

from collections.abc import Collection

import polars as pl

from ringvet.data.errors import describe_option
from ringvet.data.parsing.text import get_values, strip_text
from ringvet.data.tables.base import RawBatch, Table

# 1990 to 2100. Milliseconds, microseconds and nanoseconds are told apart by magnitude.
_EPOCH_SECONDS_RANGE = (6.3e8, 4.1e9)
# Spreadsheets count days from 1899-12-30.
_SERIAL_DAY_OF_EPOCH = 25569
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
    r"(?::[0-6][0-9](?:[.,][0-9]+)?)?\s*(?P<period>am|pm)?"
    r"\s*(?:z|utc|gmt)?(?:[+-][0-9]{2}(?::?[0-9]{2})?)?)?$"
)
_FORMAT_HINT = describe_option("timestamp_format", "%d/%m/%Y %H:%M")


class TimestampParser:
    """Parses one timestamp column. parts names what it must contain: "hour", "weekday"."""

    def __init__(self, table: Table, name: str, parts: Collection[str]) -> None:
        self._table = table
        self._name = name
        self._parts = parts
        self._date_order: str | None = None
        self._has_seen_time = False

    def parse_column(self, batch: RawBatch) -> pl.Series:
        """Return the column as Datetime; raise DataError for an invalid or ambiguous value."""
        values = get_values(batch, self._name, self._table.options)
        if values.dtype == pl.Datetime:
            return values.dt.replace_time_zone(None)
        if (timestamps := self._parse_given_format(batch, values)) is not None:
            return timestamps
        if (timestamps := _parse_iso_text(values)) is not None:
            self._has_seen_time = self._has_seen_time or bool(timestamps.count())
            return timestamps
        text = strip_text(values)
        timestamps = convert_epoch_times(text)
        if timestamps.is_null().all():
            timestamps = convert_serial_dates(text)
            self._require_time(batch, timestamps.is_not_null(), timestamps.dt.hour() > 0)
        if timestamps.null_count() > text.null_count():
            timestamps = self._parse_text(batch, text)
        batch.reject_values(
            self._name,
            text.is_not_null() & timestamps.is_null(),
            f"is not a valid timestamp. Write it as 2026-01-31 14:05:00, or set {_FORMAT_HINT}.",
        )
        return timestamps.alias(self._name)

    def _parse_given_format(self, batch: RawBatch, values: pl.Series) -> pl.Series | None:
        """Apply timestamp_format, unless it matches no value: other columns may be its target."""
        timestamp_format = self._table.options.timestamp_format
        if not timestamp_format:
            return None
        text = values.cast(pl.String).str.strip_chars()
        try:
            # "%z" would convert to UTC; the offset is left unparsed instead.
            timestamps = text.str.to_datetime(
                timestamp_format.removesuffix("%z").strip(),
                strict=False,
                exact=not timestamp_format.endswith("%z"),
            )
        except pl.exceptions.PolarsError as error:
            cause = f'cannot be read with timestamp_format "{timestamp_format}": {error}'
            raise batch.create_error(self._name, text.is_null() | True, cause) from error
        if timestamps.is_null().all():
            return None
        batch.reject_values(
            self._name,
            strip_text(values).is_not_null() & timestamps.is_null(),
            f'does not match timestamp_format "{timestamp_format}".',
        )
        self._require_time(batch, timestamps.is_not_null(), timestamps.dt.hour() > 0)
        return timestamps

    def _parse_text(self, batch: RawBatch, text: pl.Series) -> pl.Series:
        fields = _split_timestamps(text)
        has_date, has_time = fields["date"].is_not_null(), fields["hour"].is_not_null()
        if "weekday" in self._parts:
            cause = "has no date, and the schema uses the weekday. Export the date as well."
            batch.reject_values(self._name, has_time & ~has_date, cause)
        self._require_time(batch, has_date, has_time)
        self._reject_leading_short_years(batch, fields["date"])
        dates = _parse_dates(fields["date"], self._get_date_order(batch, fields["date"]))
        hour = pl.col("hour").cast(pl.Int32)
        afternoon_hours = (pl.col("period") == "pm").cast(pl.Int32) * 12
        hour = (hour % 12 + afternoon_hours).fill_null(hour)
        time = pl.time(hour.fill_null(0), pl.col("minute").cast(pl.Int32).fill_null(0))
        date = pl.when(has_time & ~has_date).then(pl.date(1970, 1, 1)).otherwise(dates)
        return fields.select(date.dt.combine(time)).to_series()

    def _require_time(self, batch: RawBatch, has_date: pl.Series, has_time: pl.Series) -> None:
        """Reject dates if no row so far has a time; some programs omit it at midnight only."""
        self._has_seen_time = self._has_seen_time or bool(has_time.any())
        if "hour" in self._parts and not self._has_seen_time:
            cause = "has no time of day, and the schema uses the hour. Export the time as well."
            batch.reject_values(self._name, has_date, cause)

    def _reject_leading_short_years(self, batch: RawBatch, dates: pl.Series) -> None:
        """Reject YY-MM-DD, which parses as DD-MM-YY: its "year" varies more than its "day"."""
        is_short = dates.str.contains("^[0-9]{2}-[0-9]{2}-[0-9]{2}$")
        short_dates = dates.filter(is_short)
        if short_dates.str.tail(2).n_unique() > max(2, short_dates.str.head(2).n_unique()):
            cause = f"is ambiguous: the year may be first or last. Set {_FORMAT_HINT}."
            raise batch.create_error(self._name, is_short, cause)

    def _get_date_order(self, batch: RawBatch, dates: pl.Series) -> str:
        """Return the order of day and month, reading ahead in the table if dates allow both."""
        self._date_order = self._date_order or _detect_date_order(dates)
        if self._date_order:
            return self._date_order
        is_ambiguous = _parse_dates(dates, "day first") != _parse_dates(dates, "month first")
        if not is_ambiguous.any():
            return "day first"
        for other_batch in self._table.iterate_batches([self._name]):
            other_dates = _split_timestamps(strip_text(other_batch.frame[self._name]))["date"]
            if order := _detect_date_order(other_dates):
                self._date_order = order
                return order
        cause = f"is ambiguous: no date shows whether day or month is first. Set {_FORMAT_HINT}."
        raise batch.create_error(self._name, is_ambiguous, cause)


def match_timestamps(text: pl.Series) -> pl.Series:
    """Return whether each value of strip_text's result is a date, a time of day, or both."""
    fields = _split_timestamps(text)
    day_first, month_first = (_parse_dates(fields["date"], key) for key in _DATE_FORMATS_BY_ORDER)
    return fields["hour"].is_not_null() | day_first.is_not_null() | month_first.is_not_null()


def convert_epoch_times(text: pl.Series) -> pl.Series:
    """Return Unix times as Datetime in UTC, and null for any other value."""
    number = pl.lit(text.cast(pl.Float64, strict=False))
    seconds = pl.coalesce(
        pl.when((number / unit).is_between(*_EPOCH_SECONDS_RANGE)).then(number / unit)
        for unit in (1, 1e3, 1e6, 1e9)
    )
    return pl.select((seconds * 1000).round().cast(pl.Int64).cast(pl.Datetime("ms"))).to_series()


def convert_serial_dates(text: pl.Series) -> pl.Series:
    """Return spreadsheet day numbers as Datetime, and null for any other value."""
    days = text.str.replace(",", ".", literal=True).cast(pl.Float64, strict=False)
    seconds = ((days - _SERIAL_DAY_OF_EPOCH) * 86400).round()
    return convert_epoch_times(
        seconds.set((seconds > _EPOCH_SECONDS_RANGE[1]).fill_null(False), None)
    )


def _parse_iso_text(values: pl.Series) -> pl.Series | None:
    if values.dtype == pl.String and (values.str.len_bytes() == _ISO_LENGTH).all():
        for iso_format in _ISO_FORMATS:
            timestamps = values.str.to_datetime(iso_format, strict=False, cache=False)
            if timestamps.null_count() == values.null_count():
                return timestamps
    return None


def _split_timestamps(text: pl.Series) -> pl.DataFrame:
    fields = text.str.extract_groups(_TIMESTAMP_PATTERN).struct.unnest()
    return fields.with_columns(pl.col("date").str.replace_all("[-/., ]+", "-"))


def _parse_dates(dates: pl.Series, order: str) -> pl.Series:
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


def _detect_date_order(dates: pl.Series) -> str | None:
    null_counts = {key: _parse_dates(dates, key).null_count() for key in _DATE_FORMATS_BY_ORDER}
    if len(set(null_counts.values())) == 1:
        return None
    return min(null_counts, key=null_counts.__getitem__)
