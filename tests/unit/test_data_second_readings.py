"""A column's name, a missing value or a line above the header does not override the values."""

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.loading import iterate_batches
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn, Schema
from ringvet.data.tables import delimited
from tests.unit.test_data_uncommon_files import DAY_NUMBERS, TIMES, infer_with_column
from tests.unit.test_data_whole_rows import AMOUNTS, ROW_COUNT, read_amounts

QUANTITIES = np.random.default_rng(0).normal(42_000, 2000, ROW_COUNT)
SCHEMA = Schema(
    label="y", columns=tuple(NumericColumn(name=name, scale=8192) for name in ("amount", "age"))
)


@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        ("dwell_time", QUANTITIES.astype(int), "numeric"),
        ("dwell_time", QUANTITIES, "numeric"),
        ("uptime", (QUANTITIES / 10 + 40_000).astype(int), "numeric"),
        ("txn_time", DAY_NUMBERS, "time"),
        ("created_on", np.floor(DAY_NUMBERS), "time"),
        ("fecha_revision", [f"{time}" for time in TIMES], "time"),
        ("fecha_revision", [f"{13 + day % 15}.{1 + day % 11}.2025" for day in range(99)], "time"),
        ("api_version", ["2024-06-20", "2025-03-31"], "categorical"),
        (
            "app_version",
            [f"{1 + index % 9}.8.{10 + index % 7}" for index in range(63)],
            "categorical",
        ),
        ("auth_response_time", [f"{time:%T}" for time in TIMES], "time"),
        ("auth_response_time", [f"00:{minute:02}:30" for minute in range(20)], "categorical"),
        ("elapsed_time", [f"{hour:02}:05:30" for hour in range(20)], "categorical"),
    ],
)
def test_values_decide_under_an_ambiguous_name(tmp_path, name, values, expected):
    column = infer_with_column(tmp_path, name, values).schema.columns[-1]
    assert (column.source, column.kind) == (name, expected)


def read_ages(path, **options):
    batches = iterate_batches(path, SCHEMA, InputOptions(**options), require_label=False)
    return np.concatenate([rows for rows, _ in batches])[:, 1] * 8192


@pytest.mark.parametrize("block_character_count", [1, 1 << 20])
@pytest.mark.parametrize(
    ("last_row", "missing", "expected"),
    [
        ("2,5;30", "9.999", np.nan),
        ("2;30,0", "9.999", np.nan),
        ("2.5;30", "9.999", 9999),
        ("2.5;30", "9,999", np.nan),
        ("2,5;30", "9,999", 9999),
        ("2;30", "9,999", np.nan),
    ],
)
def test_missing_value_in_an_integer_column_follows_the_file(
    tmp_path, monkeypatch, block_character_count, last_row, missing, expected
):
    monkeypatch.setattr(delimited, "BLOCK_CHARACTER_COUNT", block_character_count)
    (path := tmp_path / "bank.csv").write_text(f"amount;age\n1;9999\n{last_row}\n")
    np.testing.assert_array_equal(read_ages(path, missing_values=[missing]), [expected, 30])


def test_missing_value_in_a_file_of_integers_needs_the_decimal_separator(tmp_path):
    (path := tmp_path / "bank.csv").write_text("amount;age\n1;9999\n")
    with pytest.raises(DataError, match=r'missing value "9.999".*--decimal-separator'):
        read_ages(path, missing_values=["9.999"])
    assert np.isnan(read_ages(path, missing_values=["9.999"], decimal_separator=",")).all()


def write_below_line(path, line):
    frame = pl.DataFrame({"amount": AMOUNTS}).select(
        pl.lit("pos").alias("channel"), pl.lit("2026-01-17 09:30").alias("time"), "amount", y=0
    )
    path.write_text(f"{line}\n{frame.with_columns(shop=pl.lit('a')).write_csv()}")
    return path


@pytest.mark.parametrize(
    "line",
    ["pos,2026-01-17 09:00,950.5,1,", "pos,,950.5,1,b", "pos,NA,950.5,,b", ",2026-01-17,950,1,"],
)
def test_row_with_missing_values_above_the_header_is_refused(tmp_path, line):
    with pytest.raises(DataError, match="row 1 looks like a transaction"):
        read_amounts(write_below_line(tmp_path / "bank.csv", line))


@pytest.mark.parametrize(
    "line", ["Period,2026-01-01,2026-01-31,,", "Exported,2026-01-31 08:00,,,", "Report,,2026,,all"]
)
def test_title_with_numbers_above_the_header_is_skipped(tmp_path, line):
    assert read_amounts(write_below_line(tmp_path / "bank.csv", line)) == AMOUNTS
