"""Every way to write an instant gives the bank's local hour, or an error that names the option."""

import base64
import json
from datetime import UTC, datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.loading import iterate_batches
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import Schema, TimeColumn
from ringvet.data.tables import delimited

ZONE_NAME = "America/Chicago"
SCHEMA = Schema(
    version=2,
    label="y",
    columns=(
        TimeColumn(name="hour", source="time", part="hour", scale=8),
        TimeColumn(name="weekday", source="time", part="weekday", scale=8),
    ),
)
HOUR_SCHEMA = Schema(label="y", columns=SCHEMA.columns[:1])
# They span both changes of daylight saving time.
INSTANTS = [
    datetime(2026, 1, 2, 3, 4, tzinfo=UTC) + index * timedelta(days=2, hours=19, minutes=7)
    for index in range(120)
]
LOCAL_TIMES = [instant.astimezone(ZoneInfo(ZONE_NAME)) for instant in INSTANTS]
INDIAN_TIMES = [instant.astimezone(timezone(timedelta(hours=5.5))) for instant in INSTANTS]


def format_times(times, pattern):
    return [f"{time:{pattern}}" for time in times]


def get_features(times):
    return [[time.hour + time.minute / 60, time.isoweekday()] for time in times]


def read_path(path, schema=SCHEMA, **options):
    batches = iterate_batches(path, schema, InputOptions(**options), require_label=False)
    return np.concatenate([rows for rows, _ in batches]) * 8


@pytest.fixture
def read_times(tmp_path):
    def write_and_read(values, **options):
        frame, path = pl.DataFrame({"time": values}).with_row_index(), tmp_path / "bank"
        frame.write_csv(path) if frame["time"].dtype == pl.String else frame.write_parquet(path)
        return read_path(path, **options)

    return write_and_read


UTC_COLUMNS = {
    "z": (format_times(INSTANTS, "%FT%TZ"), None),
    "utc": (format_times(INSTANTS, "%F %T UTC"), None),
    "zero_offset": (format_times(INSTANTS, "%F %T+00"), None),
    "unix_text": ([str(int(time.timestamp())) for time in INSTANTS], None),
    "unix_milliseconds": ([int(time.timestamp()) * 1000 for time in INSTANTS], None),
    "unix_stated": ([time.timestamp() for time in INSTANTS], "%s"),
    "parquet": (INSTANTS, None),
    "literal_z": (format_times(INSTANTS, "%Y%m%dT%H%M%SZ"), "%Y%m%dT%H%M%SZ"),
    "zone_name": (format_times(INSTANTS, "%a %b %d %T %Z %Y"), "%a %b %d %T %Z %Y"),
}
OFFSET_COLUMNS = {
    "iso": ([time.isoformat() for time in INDIAN_TIMES], None),
    "compact_offset": (format_times(INDIAN_TIMES, "%d.%m.%Y %H:%M %z"), None),
    "stated": (format_times(INDIAN_TIMES, "%Y%m%d%H%M%z"), "%Y%m%d%H%M%z"),
    "before_year": (format_times(INDIAN_TIMES, "%b %d %T %z %Y"), "%b %d %T %z %Y"),
    "parquet_zone": (pl.Series(INSTANTS).dt.convert_time_zone("Asia/Kolkata"), None),
}


@pytest.mark.parametrize("name", UTC_COLUMNS | OFFSET_COLUMNS)
def test_marked_times_are_converted_to_the_time_zone(read_times, name):
    values, pattern = (UTC_COLUMNS | OFFSET_COLUMNS)[name]
    rows = read_times(values, time_zone=ZONE_NAME, timestamp_format=pattern)
    np.testing.assert_allclose(rows, get_features(LOCAL_TIMES), rtol=1e-6)


@pytest.mark.parametrize("name", UTC_COLUMNS)
def test_utc_times_are_refused_without_a_time_zone(read_times, name):
    values, pattern = UTC_COLUMNS[name]
    with pytest.raises(DataError, match=r"is a time in UTC.*--time-zone"):
        read_times(values, timestamp_format=pattern)


@pytest.mark.parametrize("name", OFFSET_COLUMNS)
def test_other_offsets_are_local_time_without_a_time_zone(read_times, name):
    values, pattern = OFFSET_COLUMNS[name]
    rows = read_times(values, timestamp_format=pattern)
    np.testing.assert_allclose(rows, get_features(INDIAN_TIMES), rtol=1e-6)


@pytest.mark.parametrize("pattern", ["%F %T %Z", "%d-%m-%y %T %Z", "%T %Z %F"])
def test_zone_abbreviation_must_belong_to_the_time_zone(read_times, pattern):
    times = [*LOCAL_TIMES, datetime(2026, 11, 1, 1, 30, tzinfo=ZoneInfo(ZONE_NAME), fold=1)]
    values = format_times(times, pattern)
    for time_zone in (None, ZONE_NAME):
        rows = read_times(values, time_zone=time_zone, timestamp_format=pattern)
        np.testing.assert_allclose(rows, get_features(times), rtol=1e-6)
    with pytest.raises(DataError, match=r"row 2: .*CST.* not .*Europe/Paris.*--unmarked-time-zone"):
        read_times(values, time_zone="Europe/Paris", timestamp_format=pattern)
    rows = read_times(
        values[:-1], time_zone="UTC", unmarked_time_zone=ZONE_NAME, timestamp_format=pattern
    )
    np.testing.assert_allclose(rows, get_features(INSTANTS), rtol=1e-6)


def test_version_1_schema_reads_unix_times_as_utc_and_reports_it(tmp_path):
    path, schema = tmp_path / "bank.csv", SCHEMA.model_copy(update={"version": 1})
    pl.DataFrame({"time": UTC_COLUMNS["unix_text"][0]}).write_csv(path)
    for time_zone, times, columns in ((None, INSTANTS, ["time"]), (ZONE_NAME, LOCAL_TIMES, [])):
        reader = FileReader(path, schema, InputOptions(time_zone=time_zone))
        np.testing.assert_allclose(np.vstack([*reader.iterate_rows()]) * 8, get_features(times))
        assert reader.assumed_utc_columns == columns


def test_each_row_is_converted_by_its_own_mark(read_times):
    columns = [UTC_COLUMNS["z"][0], OFFSET_COLUMNS["iso"][0], format_times(LOCAL_TIMES, "%F %T")]
    values = [columns[index % 3][index] for index in range(len(INSTANTS))]
    rows = read_times(values, time_zone=ZONE_NAME)
    np.testing.assert_allclose(rows, get_features(LOCAL_TIMES), rtol=1e-6)


def test_unmarked_times_are_converted_from_their_stated_zone(read_times):
    values = format_times(INSTANTS, "%F %T")
    rows = read_times(values, time_zone=ZONE_NAME, unmarked_time_zone="UTC")
    np.testing.assert_allclose(rows, get_features(LOCAL_TIMES), rtol=1e-6)
    with pytest.raises(DataError, match="--time-zone"):
        read_times(values, unmarked_time_zone="UTC")


def test_utc_column_takes_local_times_only_with_their_zone(read_times):
    values = format_times(LOCAL_TIMES, "%F %T")
    with pytest.raises(DataError, match=r"takes this column in UTC.*--time-zone"):
        read_times(values, utc_columns=["time"])
    rows = read_times(values, utc_columns=["time"], time_zone=ZONE_NAME)
    np.testing.assert_allclose(rows, get_features(INSTANTS), rtol=1e-6)


def test_skipped_and_repeated_hours_are_converted(read_times):
    values = ["2026-03-08 02:30:00", "2026-11-01 01:30:00"]
    rows = read_times(values, utc_columns=["time"], time_zone=ZONE_NAME)
    np.testing.assert_allclose(rows[:, 0], [8.5, 6.5])


@pytest.mark.parametrize(("offset", "expected_hour"), [("+05:30", 23.5), ("-03:30", 14.5)])
def test_parquet_column_with_a_fixed_offset_is_read(tmp_path, offset, expected_hour):
    """polars cannot write such a zone, so the Arrow schema of a six-letter zone is edited."""
    frame = pl.DataFrame({"time": [datetime(2026, 1, 5, 18, tzinfo=UTC)]})
    path = tmp_path / "bank.parquet"
    frame.select(pl.col("time").dt.convert_time_zone("Israel")).write_parquet(path)
    encoded = pl.read_parquet_metadata(path)["ARROW:schema"].encode()
    edited = base64.b64encode(base64.b64decode(encoded).replace(b"Israel", offset.encode()))
    path.write_bytes(path.read_bytes().replace(encoded, edited))

    assert read_path(path)[0, 0] == expected_hour
    assert read_path(path, time_zone=ZONE_NAME)[0, 0] == 12


def test_spark_timestamps_are_in_utc(tmp_path):
    fields = {"fields": [{"name": "time", "type": "timestamp"}]}
    frame = pl.DataFrame({"time": INSTANTS}).cast(pl.Datetime("ns"))
    metadata = {"org.apache.spark.sql.parquet.row.metadata": json.dumps(fields)}
    frame.write_parquet(tmp_path / "bank.parquet", metadata=metadata)
    rows = read_path(tmp_path / "bank.parquet", time_zone=ZONE_NAME)
    np.testing.assert_allclose(rows, get_features(LOCAL_TIMES), rtol=1e-6)


@pytest.mark.parametrize(
    "pattern", ["%y%m%d%H%M", "%d%m%y%H%M", "%Y%m%d%H", "%Y%j%H%M%S", "1%y%m%d%H%M%S"]
)
@pytest.mark.parametrize("convert", [str, int])
def test_calendar_digits_are_read_only_with_their_format(read_times, pattern, convert):
    times = [time.replace(minute=0) for time in LOCAL_TIMES]
    values = list(map(convert, format_times(times, pattern)))
    with pytest.raises(DataError, match=r"valid as Unix time and as the digits of a date"):
        read_times(values, time_zone=ZONE_NAME)
    np.testing.assert_allclose(read_times(values, timestamp_format=pattern), get_features(times))


@pytest.mark.parametrize(
    ("pattern", "fraction", "directive"),
    [
        ("1%y%j%H%M", "", ""),
        ("1%y%m%d%H%M%S", ".25", "%.f"),
        ("1%y%m%d%H%M%S", "250", "%3f"),
        ("1%y%m%d%H%M%S", "250000", "%6f"),
    ],
)
def test_digits_after_a_century_digit_are_not_unix_time(read_times, pattern, fraction, directive):
    values = format_times(LOCAL_TIMES, pattern + fraction)
    with pytest.raises(DataError, match=r"valid as Unix time and as the digits of a date"):
        read_times(values, time_zone=ZONE_NAME)
    rows = read_times(values, timestamp_format=pattern + directive)
    np.testing.assert_allclose(rows, get_features(LOCAL_TIMES), rtol=1e-6)


@pytest.mark.parametrize("pattern", ["%m%d%Y%H%M%S", "%d%m%Y%H%M%S"])
@pytest.mark.parametrize(
    ("fraction", "convert"), [("", str), ("", int), (".25", float), ("250", int), ("250000", str)]
)
def test_calendar_digits_with_a_leading_zero_are_not_unix_time(
    read_times, pattern, fraction, convert
):
    times = [time.replace(month=1, day=1) for time in LOCAL_TIMES]
    values = list(map(convert, format_times(times, pattern + fraction)))
    with pytest.raises(DataError, match=r"valid as Unix time and as the digits of a date"):
        read_times(values, time_zone=ZONE_NAME)


@pytest.mark.parametrize(
    "times",
    [
        [datetime.now(UTC) + timedelta(days=3653, hours=67.1 * index) for index in range(50)],
        [instant.replace(year=1995) for instant in INSTANTS],
    ],
    ids=["since_1960", "since_2001"],
)
def test_seconds_from_another_epoch_are_not_read_as_unix_time(read_times, times):
    values = [int(time.timestamp()) for time in times]
    with pytest.raises(DataError, match=f"in {times[0].year} as Unix time, .* another epoch"):
        read_times(values, time_zone="UTC")
    features = read_times(values, time_zone="UTC", timestamp_format="%s")
    np.testing.assert_allclose(features, get_features(times), atol=0.02)


def list_unix_times(year, count):
    return [int(instant.replace(year=year).timestamp()) + 1 for instant in INSTANTS[:count]]


@pytest.fixture(params=[(1, 1), (1, -1), (1 << 20, 1)], ids=["lines", "reversed", "one_block"])
def read_unix_times(request, read_times, monkeypatch):
    block_character_count, step = request.param
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", block_character_count)
    return lambda values, **options: read_times(
        list(map(str, values[::step])), time_zone="UTC", **options
    )[::step]


@pytest.mark.parametrize(
    "first_values",
    [list_unix_times(1999, 12), [4_000_000_099], [1_402_261_557], ["1.7e9"]],
    ids=["before_2000", "placeholder", "calendar_digits", "round_number"],
)
def test_first_unix_times_do_not_decide_for_the_column(read_unix_times, first_values):
    values = [*first_values, *list_unix_times(2000, 4)]
    expected = get_features([datetime.fromtimestamp(float(value), UTC) for value in values])
    np.testing.assert_allclose(read_unix_times(values), expected, atol=0.02)


def test_unix_times_mostly_after_next_year_are_refused(read_unix_times):
    year = datetime.now(UTC).year + 5
    with pytest.raises(DataError, match=f"in {year} as Unix time, .* another epoch"):
        read_unix_times([*list_unix_times(2025, 3), *list_unix_times(year, 5)])


MIDNIGHTS = [time.replace(hour=0, minute=0) for time in LOCAL_TIMES]
LOST_COLUMNS = {
    "text": ("all 120 rows are at midnight", format_times(MIDNIGHTS, "%F %T")),
    "parquet": ("at midnight", [time.replace(tzinfo=None) for time in MIDNIGHTS]),
    "local_midnight_in_utc": ("at midnight", [time.astimezone(UTC) for time in MIDNIGHTS]),
    "utc_midnight": ("at midnight", format_times(MIDNIGHTS, "%FT%TZ")),
    "later_rows": (
        "row 62: .* no time of day, like 60 of 120 rows",
        format_times(LOCAL_TIMES[:60], "%F %T") + format_times(LOCAL_TIMES[60:], "%F"),
    ),
    "wrong_unit": ("at midnight", pl.Series(INSTANTS).dt.epoch("s").cast(pl.Datetime("ns"))),
    "twelve_hours": ("lost AM or PM", format_times(LOCAL_TIMES, "%F %I:%M:%S")),
    "rounded": ("lost the digits", [f"{time.timestamp():.5E}" for time in INSTANTS]),
}


@pytest.mark.parametrize("name", LOST_COLUMNS)
def test_lost_times_of_day_are_refused(read_times, name):
    message, values = LOST_COLUMNS[name]
    with pytest.raises(DataError, match=message):
        read_times(values, time_zone=ZONE_NAME)


def test_file_that_starts_at_midnight_is_read_whatever_the_block_size(read_times, monkeypatch):
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", 1)
    values = ["2026-01-05"] * 2 + ["2026-01-05 00:00:00"] * 6 + ["2026-01-05 06:00:00"]
    np.testing.assert_allclose(read_times(values)[:, 0], [0] * 8 + [6])


@pytest.mark.parametrize(
    ("values", "options", "message"),
    [
        (["05/01/26 10:00"], {"timestamp_format": "%d/%m/%Y %H:%M"}, "is ambiguous"),
        (["0105100000"], {"timestamp_format": "%m%d%H%M%S"}, "has no date"),
        (["10:00Z"], {"time_zone": ZONE_NAME, "schema": HOUR_SCHEMA}, "cannot be converted"),
        (["2026-01-05 10:00"], {"timestamp_format": "%F %I:%M"}, "timestamp_format"),
        (pl.Series([2**62]).cast(pl.Datetime("ms")), {}, "outside the years"),
        (pl.Series([2**31 - 1]).cast(pl.Date), {}, '"2147483647 days after 1970" is not'),
    ],
)
def test_incomplete_or_impossible_time_is_refused(read_times, values, options, message):
    with pytest.raises(DataError, match=message):
        read_times(values, **options)
