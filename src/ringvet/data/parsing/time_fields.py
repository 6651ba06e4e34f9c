"""Times as they are written, and their assembly from the text of their fields."""

from dataclasses import dataclass

import polars as pl

from ringvet.data.parsing.converter import Reading

MONTH_PATTERN = (
    "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
    "|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?"
)
WEEKDAY_PATTERN = "(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*"
PERIOD_PATTERN = r"[ap]\.?m\.?"

_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH_NUMBERS = {name: str(number) for number, name in enumerate(_MONTHS, 1)}
# A two-digit year from this one on is in the 20th century.
_CENTURY_PIVOT = 70


@dataclass(frozen=True)
class TimeReading(Reading):
    """values holds wall-clock times. A mask that is None is true for every value."""

    offset_minutes: pl.Series
    has_date: pl.Series | None = None
    has_time: pl.Series | None = None
    is_unix_time: bool = False
    has_local_zone: bool = False
    has_zone_abbreviation: bool = False
    has_period: bool = False
    """True if a value states AM or PM."""


def build_dates(year: pl.Series, month: pl.Series, day: pl.Series) -> pl.Series:
    """Return the dates of the text fields, or null. month may be a name."""
    if month.str.contains("^[a-z]").any():
        month = month.str.head(3).replace(_MONTH_NUMBERS)
    text = expand_years(year) + "-" + month.str.zfill(2) + "-" + day.str.zfill(2)
    return text.str.to_date("%Y-%m-%d", strict=False, cache=False)


def expand_years(year: pl.Series) -> pl.Series:
    centuries = (year >= str(_CENTURY_PIVOT)).replace_strict({True: "19", False: "20"})
    return (centuries.cast(pl.String) + year).zip_with(year.str.len_bytes() == 2, year)


def build_day_milliseconds(fields: pl.DataFrame) -> pl.Series:
    """Return the time of day of the text fields hour, minute, second and period.

    It is 0 without an hour, and null if a field is out of range.
    """
    hour, minute, second = (
        pl.col(name).cast(pl.Int64).fill_null(0) for name in ("hour", "minute", "second")
    )
    is_morning = pl.col("period").str.starts_with("a")
    is_valid = (hour < 24) & (minute < 60) & (second <= 60)
    is_valid &= ~(is_morning & (hour > 12)).fill_null(False)
    hour = (hour % 12 + 12 * (~is_morning).cast(pl.Int64)).fill_null(hour)
    seconds = 3600 * hour + 60 * minute + second.clip(upper_bound=59)
    return fields.select(pl.when(is_valid).then(1000 * seconds)).to_series()


def combine_times(dates: pl.Series, day_milliseconds: pl.Series) -> pl.Series:
    return (dates.cast(pl.Int64) * 86_400_000 + day_milliseconds).cast(pl.Datetime("ms"))
