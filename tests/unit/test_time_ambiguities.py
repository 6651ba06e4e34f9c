"""Times that have a second reading give the rows of their clean equivalent, or an error."""

from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_data_times import (
    HOUR_SCHEMA,
    INSTANTS,
    LOCAL_TIMES,
    SCHEMA,
    ZONE_NAME,
    format_times,
    read_path,
)
from tests.unit.test_time_spellings import WEEKDAY_SCHEMA, assert_times

DATES = [datetime(2026, 1, day) for day in range(1, 29)]
UTC_DATES = [day.replace(tzinfo=UTC) for day in DATES]
WEEKDAYS = [[day.isoweekday()] for day in DATES]


@pytest.fixture
def read_times(tmp_path):
    def write_and_read(values, schema=SCHEMA, **options):
        pl.DataFrame({"time": values}).with_row_index().write_parquet(tmp_path / "bank")
        return read_path(tmp_path / "bank", schema, **options)

    return write_and_read


def create_times(hours, rows_per_hour=12):
    return [datetime(2026, 1, 17, hour, 1 + row) for hour in hours for row in range(rows_per_hour)]


@pytest.mark.parametrize(
    "hours",
    [range(8, 18), range(9, 14), range(11, 22), [9, 10, 11, 14, 15, 16], [*range(9, 21)]],
    ids=["business_hours", "until_14", "restaurant", "closed_at_noon", "twelve_hours"],
)
@pytest.mark.parametrize("placeholders", [[], ["9999-12-31 23:59:59"]])
def test_part_of_a_day_without_am_or_pm_is_refused(read_times, hours, placeholders):
    values = [*format_times(create_times(hours), "%F %I:%M:%S"), *placeholders]
    with pytest.raises(DataError, match=r"lost AM or PM.*--clock"):
        read_times(values)
    assert_times(read_times(values, clock="24h"), list(map(datetime.fromisoformat, values)))


@pytest.mark.parametrize(
    "times",
    [
        create_times([9], 50),
        create_times(range(6, 13), 50),
        create_times(range(1, 12), 50),
        create_times([0, 1, 2, 9, 10, 11], 50),
        create_times([2, 6], 50),
        create_times([1, 2], 3) + create_times(range(7, 12), 50),
        create_times(range(8, 18), 50),
    ],
    ids=["hour", "morning", "until_noon", "midnight", "two_batches", "quiet_night", "24_hours"],
)
def test_real_morning_needs_no_stated_clock(read_times, times):
    assert_times(read_times(format_times(times, "%F %T")), times)


def test_small_file_of_a_whole_day_without_am_or_pm_is_refused(read_times):
    with pytest.raises(DataError, match="lost AM or PM"):
        read_times(format_times(create_times(range(24), 2), "%F %I:%M:%S"))


def test_afternoon_hour_with_am_is_refused(read_times):
    with pytest.raises(DataError, match="not a valid timestamp"):
        read_times(["2026-01-17 09:30 AM", "2026-01-17 15:30 AM"])


@pytest.mark.parametrize(
    ("text", "timestamp_format", "message"),
    [
        ("17/03/2026 15:04", "%d/%M/%Y %H:%M", "%M is not next to the hour"),
        ("17/03/2026 15:04", "%d/%M/%Y %H:%m", "%M is not next to the hour"),
        ("17/03/2026 15:04", "%d/%m/%Y %H:%m", "no %M after the hour"),
        ("17/03/2026 15:04", "%d/%m/%Y %H:%S", "no %M after the hour"),
        ("17/03/2026 15:04:09", "%d/%m/%Y %H:%M:%m", "one field twice"),
        ("17/03/2026 15:04", "%d/%d/%Y %H:%M", "one field twice"),
        ("2026-03-17 15:04+01:00", "%Y-%m-%d %H:%M+%H:%M", "one field twice"),
        ("2026-03-17 03:04 PM", "%Y-%m-%d %H:%M PM", "Write %p"),
        ("2026-03-17 15:04", "%Y-03-%d %H:%M", "has no date"),
        ("2026-03-17 15:04", "%Y-%m-17 %H:%M", "has no date"),
    ],
)
def test_format_that_misreads_a_field_is_refused(read_times, text, timestamp_format, message):
    with pytest.raises(DataError, match=message):
        read_times([text], timestamp_format=timestamp_format)


@pytest.mark.parametrize(
    "pattern",
    ["%Y/%m/%Y-%m-%d %H:%M", "%F %R (%d %b)", "%Y %j %R", "%G-W%V-%u %T", "%R am %d.%m.%Y", "%c"],
)
def test_uncommon_format_with_every_field_is_read(read_times, pattern):
    values = format_times(LOCAL_TIMES, pattern)
    assert_times(read_times(values, timestamp_format=pattern), LOCAL_TIMES)


@pytest.mark.parametrize(("template", "pattern"), [("{}.5", "%s%.f"), ("@{}", "@%s")])
def test_unix_time_within_a_format_is_in_utc(read_times, template, pattern):
    values = [template.format(int(instant.timestamp())) for instant in INSTANTS]
    assert_times(read_times(values, timestamp_format=pattern, time_zone=ZONE_NAME), LOCAL_TIMES)
    with pytest.raises(DataError, match="is a time in UTC"):
        read_times(values, timestamp_format=pattern)


@pytest.mark.parametrize(
    ("zone", "offset_hours"),
    [
        ("UTC\N{MINUS SIGN}05:00", -5),
        ("(GMT \N{EN DASH} 5)", -5),
        ("\N{MINUS SIGN}0500", -5),
        ("UTC\N{NO-BREAK SPACE}+5", 5),
        ("UTC\N{PLUS-MINUS SIGN}00:00", 0),
        ("+ 05:00", 5),
        ("- 05:00", -5),
        ("UTC+5.5", 5.5),
        ("UTC-3,5", -3.5),
        ("GMT+5.30", 5.5),
        ("UTC+5.75", 5.75),
        ("UTC+5h45", 5.75),
        ("+05 30", 5.5),
        ("+05:30:00", 5.5),
    ],
)
def test_every_spelling_of_a_literal_offset_is_applied(read_times, zone, offset_hours):
    pattern = f"%F %T {zone}"
    values = format_times([time + timedelta(hours=offset_hours) for time in INSTANTS], pattern)
    assert_times(read_times(values, timestamp_format=pattern, time_zone=ZONE_NAME), LOCAL_TIMES)


@pytest.mark.parametrize("zone", ["UTC+5.2", "UTC 05:00", "GMT5", "UTC+25", "+05:75"])
def test_invalid_literal_offset_is_refused(read_times, zone):
    with pytest.raises(DataError, match="not a valid UTC offset"):
        read_times([f"2026-01-17 09:30 {zone}"], timestamp_format=f"%F %R {zone}")


@pytest.mark.parametrize("pattern", ["%F - %T", "%F\N{EN DASH}%T", "%F %T - 001", "%F+%T"])
def test_separator_in_a_format_is_no_offset(read_times, pattern):
    values = format_times(LOCAL_TIMES, pattern)
    assert_times(read_times(values, timestamp_format=pattern, time_zone=ZONE_NAME), LOCAL_TIMES)


def test_incomplete_date_gives_only_the_hour(tmp_path):
    path, options = tmp_path / "bank.csv", InputOptions(timestamp_format="%Y-%m %H:%M")
    times = format_times(LOCAL_TIMES, options.timestamp_format)
    pl.DataFrame({"time": times, "y": np.arange(len(times)) % 2}).write_csv(path)

    schema = infer_schema([path], "y", options=options).schema

    assert [column.part for column in schema.columns] == ["hour"]
    hours = read_path(path, HOUR_SCHEMA, timestamp_format=options.timestamp_format)
    assert hours.astype(int).ravel().tolist() == [time.hour for time in LOCAL_TIMES]


CONVERSIONS = {
    "microseconds": pl.Series,
    "milliseconds": lambda times: pl.Series(times).dt.cast_time_unit("ms"),
    "zoned": lambda times: pl.Series(times).dt.replace_time_zone(ZONE_NAME),
    "iso_text": lambda times: [time.isoformat(timespec="milliseconds") for time in times],
}


@pytest.mark.parametrize("conversion", CONVERSIONS)
@pytest.mark.parametrize(
    ("placeholder", "spelling", "timestamp_format"),
    [
        (datetime(1900, 1, 1), "1900-01-01 00:00:00", None),
        (datetime(1900, 1, 1), "1900-01-01", None),
        (datetime(1899, 12, 30), "12/30/1899 12:00 AM", None),
        (datetime(1900, 1, 2), "02.01.1900", None),
        (datetime(1900, 1, 1), "190001010000", "%Y%m%d%H%M"),
        (datetime(9999, 12, 31, 23, 59, 59, 997_000), "9999-12-31 23:59:59.997", None),
    ],
)
def test_missing_time_matches_by_value(
    read_times, conversion, placeholder, spelling, timestamp_format
):
    values = CONVERSIONS[conversion]([placeholder, datetime(2026, 1, 17, 9, 30)])
    features = read_times(values, missing_values=[spelling], timestamp_format=timestamp_format)
    np.testing.assert_array_equal(features, [[np.nan, np.nan], [9.5, 6]])


def test_missing_time_matches_a_parquet_date(read_times):
    values = pl.Series([datetime(1900, 1, 1), *DATES]).cast(pl.Date)
    weekdays = read_times(values, WEEKDAY_SCHEMA, missing_values=["1900-01-01 00:00:00"])
    np.testing.assert_array_equal(weekdays, [[np.nan], *WEEKDAYS])


@pytest.mark.parametrize("year", [1, 1970])
def test_missing_time_with_a_zone_matches_its_instant(read_times, year):
    values = pl.Series([datetime(year, 1, 1, tzinfo=UTC)]).dt.convert_time_zone(ZONE_NAME)
    assert np.isnan(read_times(values, missing_values=[f"{year:04}-01-01T00:00:00Z"])).all()


@pytest.mark.parametrize(
    ("values", "timestamp_format"),
    [
        (["00:00", "13:30"], None),
        (["0000", "1330"], "%H%M"),
        (pl.Series(["00:00", "13:30"]).str.to_time("%H:%M"), None),
    ],
    ids=["text", "stated_format", "parquet"],
)
def test_time_without_a_date_matches_only_a_missing_time_without_one(
    read_times, values, timestamp_format
):
    read_hours = partial(read_times, values, HOUR_SCHEMA, timestamp_format=timestamp_format)
    hours = read_hours(missing_values=["1970-01-01", "0001-01-01 00:00:00"])
    np.testing.assert_array_equal(hours, [[0], [13.5]])
    hours = read_hours(missing_values=["0000" if timestamp_format else "00:00:00"])
    np.testing.assert_array_equal(hours, [[np.nan], [13.5]])


def test_missing_date_in_the_stated_format_matches_no_time_without_a_date(read_times):
    options = {"timestamp_format": "%d/%m/%Y", "missing_values": ["01/01/1970"]}
    hours = read_times(["00:00", "13:30"], HOUR_SCHEMA, **options)
    np.testing.assert_array_equal(hours, [[0], [13.5]])


def test_other_missing_values_match_no_time(read_times):
    times = [datetime(2026, 1, 2), datetime(2026, 2, 1), datetime(2026, 1, 17, 9, 30)]
    missing_values = ["46024", "-999", "0", "", "unknown", "01/02/2026", "2026-01-17"]
    assert_times(read_times(times, missing_values=missing_values), times)


@pytest.mark.parametrize(
    "values",
    [
        format_times(DATES, "%FT%TZ"),
        format_times(DATES, "%F %T.000+01:00"),
        UTC_DATES,
        [day.replace(tzinfo=ZoneInfo("Europe/Zurich")) for day in DATES],
        [int(day.timestamp()) * 1000 for day in UTC_DATES],
        [day.replace(tzinfo=ZoneInfo(ZONE_NAME)).astimezone(UTC) for day in DATES],
    ],
    ids=["z", "offset", "parquet_utc", "parquet_zone", "unix_time", "local_midnight_in_utc"],
)
def test_column_of_midnights_with_a_zone_holds_dates(read_times, values):
    assert read_times(values, WEEKDAY_SCHEMA, time_zone=ZONE_NAME).tolist() == WEEKDAYS


def test_placeholder_does_not_turn_dates_into_instants(read_times):
    values = [*format_times(DATES, "%FT%TZ"), "9999-12-31T23:59:59Z"]
    assert read_times(values, WEEKDAY_SCHEMA, time_zone=ZONE_NAME)[:-1].tolist() == WEEKDAYS


@pytest.mark.parametrize(("step", "shift_hours"), [(24, 0), (1, -6)], ids=["dates", "instants"])
def test_whole_column_decides_whether_midnights_are_dates(tmp_path, step, shift_hours):
    times = [UTC_DATES[0] + timedelta(hours=step * index) for index in range(26)]
    for index, time in enumerate(times):
        pl.DataFrame({"time": [time]}).write_parquet(tmp_path / f"part-{index}.parquet")

    weekdays = read_path(tmp_path, WEEKDAY_SCHEMA, time_zone=ZONE_NAME).ravel().tolist()

    assert weekdays == [(time + timedelta(hours=shift_hours)).isoweekday() for time in times]


def test_one_midnight_in_utc_is_refused_only_if_its_readings_differ(read_times):
    values, expected = UTC_DATES[:1] * 3, WEEKDAYS[:1] * 3
    with pytest.raises(DataError, match="--utc-column"):
        read_times(values, WEEKDAY_SCHEMA, time_zone=ZONE_NAME)
    for options in ({"time_zone": ZONE_NAME, "utc_columns": ["time"]}, {"time_zone": "Asia/Tokyo"}):
        assert read_times(values, WEEKDAY_SCHEMA, **options).tolist() == expected


@pytest.mark.parametrize(
    "date", ["2569-01-17", "17/01/2569", "1404/10/27", "1447-07-28", "0115-01-17"]
)
def test_year_of_another_calendar_is_refused_if_the_weekday_is_used(read_times, date):
    with pytest.raises(DataError, match="Export Gregorian dates"):
        read_times([f"{date} 14:00"])
    assert read_times([f"{date} 14:00"], HOUR_SCHEMA).tolist() == [[14]]


def test_year_of_another_calendar_is_refused_if_it_decides_a_zones_offset(read_times):
    with pytest.raises(DataError, match="Export Gregorian dates"):
        read_times(["1404-10-27T14:00:00Z"], HOUR_SCHEMA, time_zone="Asia/Tehran")


@pytest.mark.parametrize("year", [1, 100, 1000, 1601, 1753, 1900, 2099, 2999, 9999])
def test_placeholder_year_is_not_taken_for_another_calendar(read_times, year):
    expected = [[datetime(year, 1, 1).isoweekday()]]
    assert read_times([f"{year:04}-01-01 14:00"], WEEKDAY_SCHEMA).tolist() == expected


def test_adjacent_hour_and_minute_need_their_leading_zeros(read_times):
    read_with_format = partial(read_times, timestamp_format="%Y-%m-%d %H%M")
    assert_times(read_with_format(["2026-01-17 0215"]), [datetime(2026, 1, 17, 2, 15)])
    with pytest.raises(DataError, match="does not match timestamp_format"):
        read_with_format(["2026-01-17 1215", "2026-01-17 215"])
    assert len(read_times(["20161231 235960"], timestamp_format="%Y%m%d %H%M%S")) == 1


@pytest.mark.parametrize("hour_directive", ["%H", "%-H", "%k"])
def test_unpadded_hour_is_refused_although_the_date_has_its_digits(read_times, hour_directive):
    with pytest.raises(DataError, match="does not match timestamp_format"):
        read_times(["20251205 1215", "20251205 125"], timestamp_format=f"%Y%m%d {hour_directive}%M")


@pytest.mark.parametrize("pattern", ["%D%H%M", "%G%V%u%H%M", "%Y%0m%0d%H%M"])
def test_padded_time_may_follow_any_date_directive(read_times, pattern):
    time = datetime(2026, 1, 17, 2, 15)
    assert_times(read_times([time.strftime(pattern)], timestamp_format=pattern), [time])


@BROKEN_PROMISE
def test_unpadded_day_before_the_month_is_right_or_refused(read_times):
    with suppress(DataError):
        rows = read_times(["11125 14:00"], WEEKDAY_SCHEMA, timestamp_format="%-d%m%y %H:%M")
        assert rows.tolist() == [[1]], "promise: a file gives its clean equivalent's rows"
