"""An integer code is one category, with or without an exponent."""

import pytest

from ringvet.data.inference import infer_schema
from tests.support.category_exponents import COLUMN, read_codes
from tests.support.letter_codes import write_codes


@pytest.mark.parametrize(
    ("code", "digits"),
    [
        ("4e+05", "400000"),
        ("0E-7", "0"),
        ("0E-10", "0"),
        ("0.0e-18", "0"),
        ("4,1e+07", "41000000"),
        ("4.111111E7", "41111110"),
        ("5.411000000000000000e+03", "5411"),
        ("1.23456789012E11", "123456789012"),
    ],
)
def test_exponent_is_expanded_from_version_3(tmp_path, code, digits):
    assert read_codes(tmp_path, [code]) == COLUMN.encode_values([digits])
    assert read_codes(tmp_path, [code], missing_values=[digits]) == COLUMN.encode_values([None])
    assert read_codes(tmp_path, [code], version=2) == COLUMN.encode_values([code])


def test_alphanumeric_and_rounded_codes_are_kept(tmp_path):
    codes = ["4E05", "1.23457E+11", "1.25e+01", "9e+999", "1E-10", "5.0e-1"]
    assert read_codes(tmp_path, codes) == COLUMN.encode_values(codes)


def test_codes_that_no_decimal_type_writes_are_kept(tmp_path):
    codes = ["0", "0E-1", "0E-2", "0E-6", "0E-07", "5", "5E-0"]
    assert read_codes(tmp_path, codes) == COLUMN.encode_values(codes)


def test_inference_counts_both_spellings_as_one_level(tmp_path):
    path = write_codes(tmp_path / "bank.csv", ["4e+05", "400000", "411111"] * 20)
    schema = infer_schema([path], "y", categorical=["scope"], shared=["scope"]).schema
    assert schema.columns[0].levels == ("400000", "411111")


def test_decimal_zero_does_not_make_a_code_numeric(tmp_path):
    path = tmp_path / "bank.csv"
    path.write_text(
        "pos_entry_mode,y\n" + "0E-10,1\n5.0000000000,0\n90.0000000000,0\n0E-10,0\n" * 20
    )
    (column,) = infer_schema([path], "y").schema.columns
    assert column.kind == "categorical"
