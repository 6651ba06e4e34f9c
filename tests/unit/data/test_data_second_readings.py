"""A column's name or a line above the header does not override the values."""

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from tests.support.data_uncommon_files import TIMES, infer_with_column
from tests.support.data_whole_rows import AMOUNTS, ROW_COUNT, read_amounts

QUANTITIES = np.random.default_rng(0).normal(42_000, 2000, ROW_COUNT)


@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        ("dwell_time", QUANTITIES.astype(int), "numeric"),
        ("dwell_time", QUANTITIES, "numeric"),
        ("uptime", (QUANTITIES / 10 + 40_000).astype(int), "numeric"),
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
