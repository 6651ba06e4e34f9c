"""Each accepted spelling of a time gives the hour and weekday that the standard library gives."""

from datetime import UTC, date, datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.schema import Schema
from tests.unit.test_data_times import SCHEMA, format_times, get_features, read_path

WEEKDAY_SCHEMA = Schema(version=2, label="y", columns=SCHEMA.columns[1:])
BANK_ZONES = ["America/Chicago", "Asia/Kolkata", "Europe/London", "Pacific/Auckland"]
DATE_PATTERNS = ["%Y-%m-%d", "%d-%m-%Y", "%m/%d/%Y", "%d.%m.%y", "%y-%m-%d", "%d-%b-%Y", "%Y%m%d"]
TIME_PATTERNS = [" %H:%M:%S", "T%H:%M", " %I:%M:%S %p", " %H:%M:%S.%f"]
# The zone in which a value with this suffix is written. None is the bank's.
ZONES_BY_SUFFIX = {
    "": None,
    "Z": UTC,
    " UTC": UTC,
    " (UTC)": UTC,
    "Z[UTC]": UTC,
    " %Z": UTC,
    "%z": ZoneInfo("America/St_Johns"),
    " %z %Z": ZoneInfo("Europe/Zurich"),
    " GMT%z": ZoneInfo("Asia/Kathmandu"),
    "%z[Europe/Zurich]": ZoneInfo("Europe/Zurich"),
    " GMT+1": timezone(timedelta(hours=1)),
    "-03:30": timezone(timedelta(hours=-3.5)),
    " Europe/Zurich": ZoneInfo("Europe/Zurich"),
    " UTC +05:00": timezone(timedelta(hours=5)),
    " (GMT + 5)": timezone(timedelta(hours=5)),
}
SATURDAY_TIMES = [datetime(2026, 1, 17) + index * timedelta(minutes=3) for index in range(480)]


@pytest.fixture
def read_times(tmp_path):
    def write_and_read(values, schema=SCHEMA, **options):
        pl.DataFrame({"time": values}).with_row_index().write_parquet(tmp_path / "bank")
        return read_path(tmp_path / "bank", schema, **options)

    return write_and_read


def assert_times(features, times):
    np.testing.assert_allclose(features, get_features(times), atol=1e-4)


@pytest.mark.parametrize(("seed", "suffix"), list(enumerate(ZONES_BY_SUFFIX)))
def test_stated_format_agrees_with_the_standard_library(read_times, seed, suffix):
    rng = np.random.default_rng(seed)
    for date_pattern in DATE_PATTERNS:
        pattern, zone = date_pattern + rng.choice(TIME_PATTERNS) + suffix, rng.choice(BANK_ZONES)
        minutes = rng.integers(26_000_000, 29_000_000, 60).tolist()
        expected = [datetime.fromtimestamp(60 * minute, ZoneInfo(zone)) for minute in minutes]
        written = [time.astimezone(ZONES_BY_SUFFIX[suffix] or time.tzinfo) for time in expected]
        if "%z" not in suffix:  # A repeated hour without an offset is read as its first occurrence.
            expected = [time.replace(fold=0).astimezone(ZoneInfo(zone)) for time in written]

        values = format_times(written, pattern)
        assert_times(read_times(values, timestamp_format=pattern, time_zone=zone), expected)


@pytest.mark.parametrize("pattern", ["%y/%m/%d %T", "%y-%b-%d %T"])
@pytest.mark.parametrize("day_count", [1, 2, 9])
def test_date_that_starts_with_a_short_year_is_right_or_refused(read_times, pattern, day_count):
    for age in np.random.default_rng(day_count).integers(10, 150, 12).tolist():
        start = datetime.combine(date.today() - timedelta(days=age), datetime.min.time())
        times = [start + timedelta(hours=hour, minutes=7) for hour in range(24 * day_count)]
        values = format_times(times, pattern)

        assert_times(read_times(values, timestamp_format=pattern), times)
        if any(time.day != time.year % 100 for time in times):
            with pytest.raises(DataError, match="timestamp_format"):
                read_times(values)


def test_short_year_at_the_end_is_decided_by_several_days(read_times):
    times = [datetime(2026, 1, 10, 0, 5) + index * timedelta(hours=5) for index in range(60)]
    assert_times(read_times(format_times(times, "%d/%m/%y %T")), times)


@pytest.mark.parametrize("dtype", [pl.String, pl.Date, pl.Datetime])
def test_date_keeps_its_weekday_in_any_zone(read_times, dtype):
    days = [date(2026, 1, day) for day in range(1, 29)]
    options = {"time_zone": "America/Chicago", "unmarked_time_zone": "UTC"}

    weekdays = read_times(pl.Series(days).cast(dtype), WEEKDAY_SCHEMA, **options)

    assert weekdays.ravel().tolist() == [day.isoweekday() for day in days]


def test_date_among_timestamps_keeps_its_weekday(read_times):
    values = ["2026-01-17", *format_times(SATURDAY_TIMES, "%F %T")]
    features = read_times(values, time_zone="America/Chicago", unmarked_time_zone="UTC")
    assert features[:2].tolist() == [[0, 6], [18, 5]]


def test_stated_format_does_not_confirm_a_24_hour_clock(read_times):
    values, pattern = format_times(SATURDAY_TIMES, "%d/%m/%Y %I:%M"), "%d/%m/%Y %H:%M"
    with pytest.raises(DataError, match=r"lost AM or PM.*--clock"):
        read_times(values, timestamp_format=pattern)

    expected = [datetime.strptime(value, pattern) for value in values]
    assert_times(read_times(values, timestamp_format=pattern, clock="24h"), expected)


def test_placeholder_at_midnight_does_not_hide_lost_afternoons(read_times):
    with pytest.raises(DataError, match="lost AM or PM"):
        read_times(["1900-01-01 00:00:00", *format_times(SATURDAY_TIMES, "%F %I:%M:%S")])


def test_first_minute_of_a_day_is_valid(read_times):
    features = read_times([f"2026-03-17 00:00:{second:02}" for second in range(3, 59, 7)])
    np.testing.assert_allclose(features, [[0, 2]] * 8, atol=1 / 60)


def test_parquet_zone_with_a_zero_offset_is_local(read_times):
    times = [time.replace(tzinfo=ZoneInfo("Europe/London")) for time in SATURDAY_TIMES]
    assert_times(read_times(times), times)


@pytest.mark.parametrize("unix_row_count", [0, 40])
def test_parquet_part_does_not_shift_the_others(tmp_path, unix_row_count):
    zoned = [time.replace(tzinfo=ZoneInfo("America/Chicago")) for time in SATURDAY_TIMES[::12]]
    zoned = zoned[:unix_row_count]
    seconds = pl.Series([time.timestamp() for time in zoned], dtype=pl.Float64)
    for index, values in enumerate([SATURDAY_TIMES, seconds]):
        pl.DataFrame({"time": values}).write_parquet(tmp_path / f"part-{index}.parquet")

    assert_times(read_path(tmp_path, time_zone="America/Chicago"), SATURDAY_TIMES + zoned)


def test_time_before_the_year_1_is_no_crash(read_times):
    """Go writes an unset time as 0001-01-01T00:00:00Z, which is in the year 0 west of UTC."""
    values = ["0001-01-01T00:00:00Z", *format_times(SATURDAY_TIMES, "%FT%T-06:00")]
    assert_times(read_times(values, time_zone="America/Chicago")[1:], SATURDAY_TIMES)


def test_one_month_of_month_first_dates_is_not_year_first(read_times):
    times = [datetime(2026, 10, 1, 0, 5) + index * timedelta(hours=5) for index in range(140)]
    assert_times(read_times(format_times(times, "%m/%d/%y %T")), times)


def test_utc_midnight_among_other_instants_is_converted(read_times):
    values = ["2026-01-17T00:00:00Z", "2026-01-17T01:00:00Z"]
    assert read_times(values, WEEKDAY_SCHEMA, time_zone="America/Chicago").tolist() == [[5], [5]]
    with pytest.raises(DataError, match=r"may be a date, or an instant.*--utc-column"):
        read_times(values[:1], WEEKDAY_SCHEMA, time_zone="America/Chicago")
