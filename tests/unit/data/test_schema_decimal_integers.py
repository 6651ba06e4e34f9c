"""Inference classifies the integers of a DECIMAL column like plain integers."""

from decimal import Decimal

import polars as pl
import pytest

from ringvet.data.inference import infer_schema

INDEXES = range(200)
FRAME = pl.DataFrame(
    {
        "overdraft": [index**2 * 37 % 4999 * (index % 3) for index in INDEXES],
        "failed_logins": [index % 6 for index in INDEXES],
        "has_email": [index // 3 % 2 for index in INDEXES],
        "merchant_codes": [(742, 4111, 5411, 5541, 5812)[index % 5] for index in INDEXES],
        "counter": INDEXES,
        "ten_digits": [10**9 + index**3 * 977 % 999_983 for index in INDEXES],
    }
)
LABELS = pl.Series("y", [int(index % 7 == 0) for index in INDEXES])
EXPECTED_KINDS = {
    **dict.fromkeys(("overdraft", "failed_logins", "has_email"), "numeric"),
    "merchant_codes": "categorical",
}


def infer_kinds(path):
    return {column.name: column.kind for column in infer_schema([path], "y").schema.columns}


@pytest.mark.parametrize("scale", [0, 2, 3, 4, 10, 18])
def test_scale_does_not_change_the_kind(tmp_path, scale):
    text = {item.name: [str(Decimal(f"{value:.{scale}f}")) for value in item] for item in FRAME}
    pl.DataFrame(text).hstack([LABELS]).write_csv(tmp_path / "bank.csv")
    FRAME.cast(pl.Decimal(38, scale)).hstack([LABELS]).write_parquet(tmp_path / "bank.parquet")
    assert infer_kinds(tmp_path / "bank.csv") == EXPECTED_KINDS
    assert infer_kinds(tmp_path / "bank.parquet") == EXPECTED_KINDS


def test_dotted_code_that_ends_in_zeros_is_no_decimal(tmp_path):
    codes = pl.Series([f"01.{4100 + 50 * (index % 5)}.0000" for index in INDEXES])
    FRAME.select("overdraft", gl=codes).hstack([LABELS]).write_csv(tmp_path / "bank.csv")
    assert infer_kinds(tmp_path / "bank.csv") == {"overdraft": "numeric", "gl": "categorical"}


def test_thousands_group_counts_as_digits(tmp_path):
    numbers = [f"{(10**9 + index**3) * 1000:,}" for index in INDEXES]
    frame = FRAME.select("overdraft", thirteen_digits=pl.Series(numbers))
    frame.hstack([LABELS]).write_csv(tmp_path / "bank.csv")
    assert infer_kinds(tmp_path / "bank.csv") == {"overdraft": "numeric"}
