"""Times that are written as one number: Unix time and spreadsheet day numbers."""

from datetime import UTC, datetime

import polars as pl

from ringvet.data.errors import describe_option
from ringvet.data.parsing.time_zones import TIME_DTYPE
from ringvet.data.tables.base import RawBatch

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
}
# The layouts of 10, 13, 16 and 19 digits, which are the lengths of Unix times.
_CALENDAR_FORMATS = (
    *(f"{date}%H%M" for date in ("%y%m%d", "%d%m%y", "%m%d%y")),
    *(f"{date}{time}" for date in ("%Y%m%d", "%d%m%Y", "%m%d%Y") for time in ("%H", "%H%M%S%y")),
    *("%m%d%H%M%S", "%m%d%H%M%S%3f", "%Y%j%H%M%S", "%Y%m%d%H%M%S%y%3f"),
    "1%y%m%d%H%M%S",  # IBM i writes the century as one digit.
)
# Of Unix times that span a few minutes or more, at most 60% match any one calendar format.
_MIN_CALENDAR_SHARE = 0.8
_MIN_TRANSACTION_YEAR = 2000


def convert_epoch_times(text: pl.Series) -> pl.Series:
    """Return Unix times as Datetime in UTC, and null for any other value."""
    number = pl.lit(text.cast(pl.Float64, strict=False))
    seconds = pl.coalesce(
        pl.when((number / unit).is_between(*_EPOCH_SECONDS_RANGE)).then(number / unit)
        for unit in (1, 1e3, 1e6, 1e9)
    )
    return pl.select((seconds * 1000).round().cast(pl.Int64).cast(TIME_DTYPE)).to_series()


def convert_serial_dates(text: pl.Series) -> pl.Series:
    """Return spreadsheet day numbers as Datetime, and null for any other value."""
    days = text.str.replace(",", ".", literal=True).cast(pl.Float64, strict=False)
    seconds = ((days - _SERIAL_DAY_OF_EPOCH) * 86400).round()
    return convert_epoch_times(
        seconds.set((seconds > _EPOCH_SECONDS_RANGE[1]).fill_null(False), None)
    )


def reject_calendar_digits(batch: RawBatch, name: str, text: pl.Series) -> None:
    """Raise DataError if the numbers in text, valid as Unix times, are calendar digits too."""
    # A numeric column has lost a leading zero.
    digits = text.str.replace(r"\.0+$", "").str.zfill(10)
    for calendar_format in _CALENDAR_FORMATS:
        pattern = calendar_format
        for directive, field_pattern in _FIELD_PATTERNS.items():
            pattern = pattern.replace(directive, field_pattern)
        is_match = digits.str.contains(f"^{pattern}$")
        if is_match.sum() >= _MIN_CALENDAR_SHARE * digits.count():
            raise batch.create_error(
                name,
                is_match,
                "is ambiguous: it is valid as Unix time and as the digits of a date. Set "
                f"{describe_option('timestamp_format', UNIX_TIME_FORMAT)} for Unix time, or the "
                'layout, such as "%y%m%d%H%M".',
            )


def reject_other_epoch(batch: RawBatch, name: str, times: pl.Series) -> None:
    """Raise DataError if all times, read as Unix times, are decades old or after next year."""
    years = times.dt.year()
    is_implausible = ~years.is_between(_MIN_TRANSACTION_YEAR, datetime.now(UTC).year + 1)
    if is_implausible.all():
        raise batch.create_error(
            name,
            is_implausible,
            f"is in {years.drop_nulls()[0]} as Unix time, so it may count from another epoch, "
            "such as 1960 in SAS. Export the column as ISO 8601 text, or set "
            f"{describe_option('timestamp_format', UNIX_TIME_FORMAT)} if it is Unix time.",
        )


def reject_rounded_numbers(batch: RawBatch, name: str, text: pl.Series) -> None:
    """Raise DataError for text such as 1.76764E+09, in which a spreadsheet rounded the hour off."""
    is_rounded = text.str.contains(r"^[0-9](?:\.[0-9]{0,5})?e")
    if batch.frame[name].dtype == pl.String and is_rounded.all():
        cause = "has lost the digits that give the time of day. Export the number in full."
        batch.reject_values(name, is_rounded, cause)
