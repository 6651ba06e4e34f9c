"""A timestamp_format with %s reads every unit, and keeps the checks of Unix time."""

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from tests.unit.test_data_times import INSTANTS, LOCAL_TIMES, ZONE_NAME, get_features, read_path

SECONDS = [int(instant.timestamp()) for instant in INSTANTS]


def read_values(tmp_path, values, pattern, dtype=pl.String, **options):
    path = tmp_path / "bank.parquet"
    pl.Series("time", values, dtype).to_frame().write_parquet(path)
    return read_path(path, time_zone=ZONE_NAME, timestamp_format=pattern, **options)


@pytest.mark.parametrize("factor", [1, 10**3, 10**6, 10**9])
@pytest.mark.parametrize(
    ("template", "pattern"),
    [("/Date({})/", "/Date(%s)/"), ("/Date({}-0500)/", "/Date(%s%z)/"), ("{}.0", "%s%.f")],
)
def test_embedded_unix_time_has_any_unit(tmp_path, template, pattern, factor):
    values = [template.format(item * factor) for item in SECONDS]
    assert np.allclose(read_values(tmp_path, values, pattern), get_features(LOCAL_TIMES))


@pytest.mark.parametrize("values", [["@400000000000"], ["@1768575845000", "@170000000000"]])
def test_embedded_number_of_unknown_unit_is_refused(tmp_path, values):
    with pytest.raises(DataError, match=f"row {len(values)}: .*timestamp_format"):
        read_values(tmp_path, values, "@%s")


def test_embedded_placeholder_seconds_can_be_missing_values(tmp_path):
    values, dates = ["@1768575845", "@0", "@253402214400"], ["1970-01-01", "9999-12-31"]
    rows = read_values(tmp_path, values, "@%s", missing_values=dates)
    assert np.isnan(rows[:, 0]).tolist() == [False, True, True]


def test_day_numbers_are_not_read_as_fractional_unix_time(tmp_path):
    assert read_values(tmp_path, ["46039.75"], "%s%.f").tolist() == [[18, 6]]


def test_fractional_unix_format_does_not_make_other_numbers_times(tmp_path):
    path = tmp_path / "bank.csv"
    pl.DataFrame({"x7": np.add(SECONDS, 0.25), "y": 0}).write_csv(path)
    schema = infer_schema([path], "y", options=InputOptions(timestamp_format="%s%.f")).schema
    assert [column.kind for column in schema.columns] == ["numeric"]


@pytest.mark.parametrize("dtype", [pl.String, pl.Categorical])
@pytest.mark.parametrize("pattern", [None, "%s", "%s%.f"])
def test_rounded_unix_time_is_refused(tmp_path, pattern, dtype):
    with pytest.raises(DataError, match="has lost the digits"):
        read_values(tmp_path, [f"{item * 1000:.5E}" for item in SECONDS], pattern, dtype)


@pytest.mark.parametrize("pattern", [None, "%s"])
def test_rounded_unix_time_is_refused_as_integers_beside_exact_ones(tmp_path, pattern):
    values = [*(round(item, -4) for item in SECONDS), *SECONDS[:30]]
    with pytest.raises(DataError, match="has lost the digits"):
        read_values(tmp_path, values, pattern, pl.Int64)


def test_unix_times_of_whole_hours_are_read(tmp_path):
    values = [1_767_240_000 + 3600 * index for index in range(1000)]
    assert len(read_values(tmp_path, values, "%s", pl.Int64)) == 1000


def test_fractional_seconds_before_1990_are_read(tmp_path):
    assert read_values(tmp_path, ["499996800.5"], "%s%.f").tolist() == [[18, 1]]
