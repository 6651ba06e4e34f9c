"""Times that are written as one number: Unix time and spreadsheet day numbers."""

from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial

import polars as pl

from ringvet.data.errors import describe_option
from ringvet.data.parsing.text import get_values, strip_text
from ringvet.data.parsing.time_zones import TIME_DTYPE
from ringvet.data.tables.base import RawBatch, Table

UNIX_TIME_FORMAT = "%s"

# 1990 to 2100. Milliseconds, microseconds and nanoseconds are told apart by magnitude.
_EPOCH_SECONDS_RANGE = (6.3e8, 4.1e9)
# Spreadsheets count days from 1899-12-30.
_SERIAL_DAY_OF_EPOCH = 25569
_FIELD_PATTERNS = {
    "%Y": "(?:19|20)[0-9]{2}",
    "%y": "[0-9]{2}",
    "%m": "(?:0[1-9]|1[0-2])",
    "%d": "(?:0[1-9]|[12][0-9]|3[01])",
    "%j": "[0-3][0-9]{2}",
    "%H": "(?:[01][0-9]|2[0-3])",
    "%M": "[0-5][0-9]",
    "%S": "[0-5][0-9]",
    "%3f": "[0-9]{3}",
    "%.f": r"(?:\.[0-9]+)?",
}
# The layouts of 10, 13, 16 and 19 digits, which are the lengths of Unix times.
_CALENDAR_FORMATS = (
    *(f"{date}%H%M" for date in ("%y%m%d", "%d%m%y", "%m%d%y")),
    *(f"{date}{time}" for date in ("%Y%m%d", "%d%m%Y", "%m%d%Y") for time in ("%H", "%H%M%S%y")),
    *("%m%d%H%M%S", "%m%d%H%M%S%3f", "%Y%j%H%M%S", "%Y%m%d%H%M%S%y%3f"),
    "1%y%m%d%H%M%S",  # IBM i writes the century as one digit.
    # These take the years 2000 to 2039 only, so that no Unix time after 2014 matches.
    *(f"1[0-3][0-9]{rest}" for rest in ("%j%H%M", "%m%d%H%M%S(?:%.f|%3f|%3f%3f)")),
    # With a leading zero, 14, 17 and 20 digits have the magnitude of Unix times too.
    *(
        f"{date}%H%M%S{fraction}"
        for date in ("%d%m%Y", "%m%d%Y")
        for fraction in ("%.f", "%3f", "%3f%3f")
    ),
)
# From 032900 to 072999, these have the magnitude of spreadsheet day numbers.
_SHORT_DATE_FORMATS = ("%m%d%y", "%d%m%y")
# Of Unix times that span a few minutes or more, at most 60% match any one calendar format.
_MIN_CALENDAR_SHARE = 0.8
_MIN_TRANSACTION_YEAR = 2000
# Placeholders and scheduled payments put a minority of real Unix times after next year.
_MIN_FUTURE_SHARE = 0.5
# Six significant digits leave multiples of this. So is 1 in 25 whole hours or whole days.
_ROUNDING_STEP_SECONDS = 10_000
_MIN_ROUND_VALUE_COUNT = 8
_MIN_ROUND_SHARE = 0.5


def convert_epoch_times(text: pl.Series) -> pl.Series:
    """Return Unix times as Datetime in UTC, and null for any other value."""
    number = pl.lit(text.cast(pl.Float64, strict=False))
    seconds = pl.coalesce(
        pl.when((number / unit).is_between(*_EPOCH_SECONDS_RANGE)).then(number / unit)
        for unit in (1, 1e3, 1e6, 1e9)
    )
    return pl.select((seconds * 1000).round().cast(pl.Int64).cast(TIME_DTYPE)).to_series()


def _parse_day_numbers(text: pl.Series) -> pl.Series:
    return text.str.replace(",", ".", literal=True).cast(pl.Float64, strict=False)


def convert_serial_dates(text: pl.Series) -> pl.Series:
    """Return spreadsheet day numbers as Datetime, and null for any other value."""
    seconds = ((_parse_day_numbers(text) - _SERIAL_DAY_OF_EPOCH) * 86400).round()
    return convert_epoch_times(
        seconds.set((seconds > _EPOCH_SECONDS_RANGE[1]).fill_null(False), None)
    )


def match_plausible_times(times: pl.Series) -> pl.Series:
    """Return whether each of times is between _MIN_TRANSACTION_YEAR and next year, or null."""
    return times.dt.year().is_between(_MIN_TRANSACTION_YEAR, datetime.now(UTC).year + 1)


class UnixTimeValidator:
    """Rejects a column of valid Unix times or day numbers that probably mean something else.

    Each rule is a share of the whole column. A column reaches a share only if one of its batches
    does, so the table is read ahead only then, and row order and batch size do not matter.
    """

    def __init__(self, table: Table, name: str) -> None:
        self._table = table
        self._name = name
        self._passed_rules: set[str] = set()
        self._first_day_number: float | None = None

    def reject_calendar_digits(self, batch: RawBatch, text: pl.Series) -> None:
        """Raise DataError if the numbers are calendar digits too."""
        if _match_calendar_digits(_CALENDAR_FORMATS, text).sum() < (
            _MIN_CALENDAR_SHARE * text.count()
        ):
            return
        for calendar_format in _CALENDAR_FORMATS:
            match_values = partial(_match_calendar_digits, (calendar_format,))
            if self._reaches_share(calendar_format, match_values, _MIN_CALENDAR_SHARE, text):
                raise batch.create_error(
                    self._name,
                    match_values(text),
                    "is ambiguous: it is valid as Unix time and as the digits of a date. Set "
                    f"{describe_option('timestamp_format', UNIX_TIME_FORMAT)} for Unix time, or "
                    'the layout, such as "%y%m%d%H%M".',
                )

    def reject_short_dates(self, batch: RawBatch, text: pl.Series) -> None:
        """Raise DataError if spreadsheet day numbers are probably dates such as 041526."""
        numbers = _parse_day_numbers(text)
        if self._first_day_number is None and numbers.count():
            self._first_day_number = numbers.drop_nulls()[0]
        first_number = self._first_day_number or 0

        def match_same_year(values: pl.Series) -> pl.Series:
            differences = _parse_day_numbers(values) - first_number
            return _match_short_dates(values) & (differences % 100 == 0)

        # Without the leading zero, several dates of one year still share their last two digits.
        if self._reaches_share("padded", _match_padded_dates, _MIN_CALENDAR_SHARE, text) or (
            (numbers != first_number).any()
            and self._reaches_share("same_year", match_same_year, 1, text)
        ):
            raise batch.create_error(
                self._name,
                _match_short_dates(text),
                "is ambiguous: it is valid as a spreadsheet day number and as the digits of a "
                "date. Export the column as 2026-01-31, or state its layout, such as "
                f"{describe_option('timestamp_format', '%m%d%y')}.",
            )

    def reject_other_epoch(self, batch: RawBatch, text: pl.Series) -> None:
        """Raise DataError if half of the times are after next year, or none is from 2000 to it."""
        for rule, match_values, min_share in (
            ("future", _match_future_times, _MIN_FUTURE_SHARE),
            ("implausible", _match_implausible_times, 1),
        ):
            if self._reaches_share(rule, match_values, min_share, text):
                is_match = match_values(text)
                raise batch.create_error(
                    self._name,
                    is_match,
                    f"is in {convert_epoch_times(text.filter(is_match))[0].year} as Unix time, so "
                    "it may count from another epoch, such as 1960 in SAS. Export the column as "
                    "ISO 8601 text, or set "
                    f"{describe_option('timestamp_format', UNIX_TIME_FORMAT)} if it is Unix time.",
                )

    def reject_rounded_numbers(self, batch: RawBatch, text: pl.Series) -> None:
        """Raise DataError for text such as 1.76764E+09, whose hour a spreadsheet rounded off."""
        cause = "has lost the digits that give the time of day. Export the number in full."
        is_text = batch.frame[self._name].dtype == pl.String
        if is_text and self._reaches_share("rounded", _match_rounded_numbers, 1, text):
            batch.reject_values(self._name, _match_rounded_numbers(text), cause)
        # A later program may have written the rounded numbers out, or appended exact ones.
        is_round = _match_round_seconds(text)
        if text.filter(is_round).n_unique() >= _MIN_ROUND_VALUE_COUNT and self._reaches_share(
            "round_seconds", _match_round_seconds, _MIN_ROUND_SHARE, text
        ):
            raise batch.create_error(self._name, is_round, cause)

    def _reaches_share(
        self,
        rule: str,
        match_values: Callable[[pl.Series], pl.Series],
        min_share: float,
        text: pl.Series,
    ) -> bool:
        """Return whether min_share of the values match, both in text and in the whole column."""
        if rule in self._passed_rules or match_values(text).sum() < min_share * text.count():
            return False
        match_count = value_count = 0
        for batch in self._table.iterate_batches([self._name]):
            values = strip_text(get_values(batch, self._name, self._table.options))
            match_count += int(match_values(values).sum())
            value_count += values.count()
        if match_count < min_share * value_count:
            self._passed_rules.add(rule)
        return rule not in self._passed_rules


def _match_calendar_digits(
    calendar_formats: tuple[str, ...], text: pl.Series, min_digit_count: int = 10
) -> pl.Series:
    pattern = "|".join(calendar_formats)
    for directive, field_pattern in _FIELD_PATTERNS.items():
        pattern = pattern.replace(directive, field_pattern)
    # A numeric column has lost a leading zero, so the digits may match with one more.
    digits = "0" + text.str.replace(r"[.,]0+$", "").str.zfill(min_digit_count)
    return digits.str.contains(f"^0?(?:{pattern})$")


def _match_short_dates(text: pl.Series) -> pl.Series:
    return _match_calendar_digits(_SHORT_DATE_FORMATS, text, min_digit_count=6)


def _match_padded_dates(text: pl.Series) -> pl.Series:
    return text.str.starts_with("0") & _match_short_dates(text)


def _match_future_times(text: pl.Series) -> pl.Series:
    return convert_epoch_times(text) >= datetime(datetime.now(UTC).year + 2, 1, 1)


def _match_implausible_times(text: pl.Series) -> pl.Series:
    return ~match_plausible_times(convert_epoch_times(text))


def _match_round_seconds(text: pl.Series) -> pl.Series:
    return convert_epoch_times(text).dt.epoch("s") % _ROUNDING_STEP_SECONDS == 0


def _match_rounded_numbers(text: pl.Series) -> pl.Series:
    return text.str.contains(r"^[0-9](?:\.[0-9]{0,5})?e")
