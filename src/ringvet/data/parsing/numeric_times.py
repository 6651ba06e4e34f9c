"""Times that are written as one number: Unix time, and a count since a stated epoch."""

from datetime import UTC, datetime

import polars as pl

from ringvet.data.format import EpochUnit
from ringvet.data.parsing.time_fields import TimeReading
from ringvet.data.parsing.time_zones import TIME_DTYPE, create_offsets

# A spreadsheet's 1.76764E+09 has lost the time of day, so an exponent needs ten digits.
TIME_NUMBER_PATTERN = r"-?(?:[0-9]+(?:[.,][0-9]+)?|[0-9][.,][0-9]{9,}e\+?[0-9]+)"

# 1990 to 2100. Within it, the magnitude tells seconds from milliseconds and finer units.
_UNIX_SECONDS_RANGE = (6.3e8, 4.1e9)
_SECONDS_RANGE = (-62_167_219_200, 253_402_387_200)  # The years 0 to 9999.
_UNITS_PER_SECOND = (1, 1e3, 1e6, 1e9)
UNIT_SECONDS: dict[EpochUnit, float] = {
    "days": 86_400,
    "seconds": 1,
    "milliseconds": 1e-3,
    "microseconds": 1e-6,
    "nanoseconds": 1e-9,
}


def parse_time_numbers(values: pl.Series) -> pl.Series:
    """Return numbers, or the numbers in strip_text's result, as Float64 with null for others."""
    if not values.dtype.is_numeric():
        is_number = values.str.contains(f"^{TIME_NUMBER_PATTERN}$").fill_null(False)
        values = values.set(~is_number, None).str.replace(",", ".", literal=True)
    return values.cast(pl.Float64)


def convert_unix_times(numbers: pl.Series) -> pl.Series:
    """Return the times in UTC, and null for a number outside the range of every unit."""
    number = pl.lit(numbers)
    seconds = pl.coalesce(
        pl.when((number / unit).is_between(*_UNIX_SECONDS_RANGE)).then(number / unit)
        for unit in _UNITS_PER_SECOND
    )
    return pl.select((seconds * 1000).round().cast(pl.Int64).cast(TIME_DTYPE)).to_series()


def find_unix_unit(number: float) -> float | None:
    """Return the seconds in the unit in which convert_unix_times reads number."""
    minimum, maximum = _UNIX_SECONDS_RANGE
    return next((1 / x for x in _UNITS_PER_SECOND if minimum <= number / x <= maximum), None)


def get_epoch_seconds(epoch: str) -> float:
    start = datetime.fromisoformat(epoch)
    return start.replace(tzinfo=start.tzinfo or UTC).timestamp()


def read_epoch_times(values: pl.Series, epoch: str, unit: EpochUnit) -> TimeReading:
    """values is as for parse_time_numbers. An epoch without an offset gives local times."""
    start = datetime.fromisoformat(epoch)
    seconds = parse_time_numbers(values) * UNIT_SECONDS[unit]
    seconds += get_epoch_seconds(epoch)
    seconds = seconds.set(~seconds.is_between(*_SECONDS_RANGE).fill_null(False), None)
    # A fraction of a day is rarely a whole second, and 13:30 must not become 13:29:59.9.
    milliseconds = 1000 * seconds.round() if unit == "days" else (1000 * seconds).round()
    times = milliseconds.cast(pl.Int64).cast(TIME_DTYPE)
    return TimeReading(
        times,
        values.is_not_null() & times.is_null(),
        create_offsets(times, 0 if start.tzinfo else None),
        has_time=times != times.dt.truncate("1d") if unit == "days" else None,
    )
