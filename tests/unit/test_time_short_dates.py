"""Dates of six digits have the magnitude of spreadsheet day numbers."""

from datetime import date, timedelta

import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.parsing.time_text import parse_stated_format
from ringvet.data.schema import Schema
from ringvet.data.tables import delimited
from tests.unit.test_data_times import SCHEMA, format_times, read_path

WEEKDAY_SCHEMA = Schema(version=3, label="y", columns=SCHEMA.columns[1:])
SPREADSHEET_EPOCH = date(1899, 12, 30)
CAUSE = "valid as a spreadsheet day number and as the digits of a date"


def read_weekdays(directory, values, **options):
    frame, path = pl.DataFrame({"time": values}).with_row_index(), directory / "bank"
    frame.write_csv(path) if frame["time"].dtype == pl.String else frame.write_parquet(path)
    return read_path(path, WEEKDAY_SCHEMA, **options)[:, 0].tolist()


def list_dates(first_date, day_count):
    return [first_date + timedelta(days=index) for index in range(day_count)]


@pytest.mark.parametrize("pattern", ["%m%d%y", "%d%m%y"])
@pytest.mark.parametrize(("convert", "day_count"), [(str, 1), (str, 4), (int, 2), (float, 4)])
def test_short_dates_are_read_only_with_their_format(tmp_path, pattern, convert, day_count):
    dates = list_dates(date(2026, 4, 4), day_count)
    values = list(map(convert, format_times(dates, pattern)))
    with pytest.raises(DataError, match=CAUSE):
        read_weekdays(tmp_path, values)
    expected = [item.isoweekday() for item in dates]
    assert read_weekdays(tmp_path, values, timestamp_format=pattern) == expected


@pytest.mark.parametrize("suffix", [",00", ".000", ".0000000000"])
def test_zero_decimals_do_not_hide_short_dates(tmp_path, suffix):
    values = [f"41926{suffix}", f"42026{suffix}"]
    with pytest.raises(DataError, match=CAUSE):
        read_weekdays(tmp_path, values)


@pytest.mark.parametrize(
    ("timestamp_format", "value"),
    [
        ("%H%M%S", "3.0000000000"),
        ("%H%M%S", "45858.00"),
        ("%y%j", "46113.00"),
        ("%y%m%d", "412.00"),
        ("%m%d%y", "42015.00"),
    ],
)
def test_format_of_digits_does_not_match_a_number_with_zero_decimals(timestamp_format, value):
    times, _ = parse_stated_format(pl.Series([value]), timestamp_format)
    assert times.to_list() == [None]


def test_whole_column_decides_for_unpadded_dates(tmp_path, monkeypatch):
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", 1)
    with pytest.raises(DataError, match=CAUSE):
        read_weekdays(tmp_path, ["41526", "41526", "41626"])
    assert read_weekdays(tmp_path, ["41526", "41626", "41627"]) == [1, 3, 4]


@pytest.mark.parametrize(("year", "pattern"), [(2013, "d"), (2013, ".1f"), (2026, "06d")])
@pytest.mark.parametrize("day_count", [1, 2, 400])
def test_day_numbers_are_read(tmp_path, year, pattern, day_count):
    dates = list_dates(date(year, 9, 9), day_count)
    values = [format((item - SPREADSHEET_EPOCH).days, pattern) for item in dates]
    assert read_weekdays(tmp_path, values) == [item.isoweekday() for item in dates]
