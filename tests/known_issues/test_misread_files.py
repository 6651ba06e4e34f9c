"""Uncommon but valid files that are misread or refused."""

from contextlib import suppress

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.test_data_times import read_path
from tests.unit.test_data_whole_rows import AMOUNTS, FRAME, ROW_COUNT, read_amounts

pytestmark = BROKEN_PROMISE


@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        ("^x$", AMOUNTS[::-1], {"numeric"}),
        ("call_duration", [f"{minute:02}:30" for minute in range(20)], {"numeric", "categorical"}),
        ("app_version", ["10.8.29", "11.2.10"], {"categorical"}),
        ("dependant_count", [*"000111222", "3+"], {"categorical"}),
    ],
)
def test_column_gets_its_kind(tmp_path, name, values, expected):
    column, kind = pl.Series(name, np.resize(values, ROW_COUNT)), None
    FRAME.hstack([column]).write_csv(tmp_path / "bank.csv")
    with suppress(DataError, IndexError):
        kind = infer_schema([tmp_path / "bank.csv"], "y").schema.columns[-1].kind
    assert kind in expected, "promise: a valid column is classified"


def test_missing_value_with_three_decimals_matches_in_a_file_with_decimal_commas(tmp_path):
    (tmp_path / "bank.csv").write_text("amount;y\n2,5;0\n-1;0\n")
    with suppress(DataError):
        amounts = read_amounts(tmp_path / "bank.csv", missing_values=("-1.000",))
        assert amounts == [2.5, None], "promise: the same rows or an error"


def test_padded_title_with_a_number_is_skipped(tmp_path):
    (tmp_path / "bank.csv").write_text(f"2026,Report,\n{FRAME.with_columns(y=False).write_csv()}")
    amounts = None
    with suppress(DataError):
        amounts = read_amounts(tmp_path / "bank.csv")
    assert amounts == AMOUNTS, "promise: title rows are accepted"


def test_literal_seconds_in_a_format_are_no_offset(tmp_path):
    pl.DataFrame({"time": ["2026-01-17 12-30-00"]}).write_parquet(tmp_path / "bank")
    options = {"timestamp_format": "%F %H-%M-00", "time_zone": "America/Chicago"}
    hour = read_path(tmp_path / "bank", **options)[0, 0]
    assert hour == 12.5, "promise: a time without a zone is read as written"
