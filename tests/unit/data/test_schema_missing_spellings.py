"""Inference lists NA or None as a level only if the files show that it is a category."""

import polars as pl
import pytest

from ringvet.data.inference import infer_schema


def infer_files(tmp_path, files):
    """Each of files is (the category's values, one value of a numeric column)."""
    paths = [tmp_path / f"{index}.csv" for index in range(len(files))]
    for path, (values, amount) in zip(paths, files, strict=True):
        amounts = [amount, *(f"{index}.5" for index in range(1, 50 * len(values)))]
        pl.DataFrame({"origin": values * 50, "amount": amounts, "y": 0}).write_csv(path)
    return infer_schema(paths, "y")


@pytest.mark.parametrize(
    ("spelling", "files"),
    [
        ("NA", [(["DE", "FR", "NA"], "NA")]),
        ("NA", [(["DE", "FR", "NA"], "1")]),
        ("NA", [(["north", "south", "NA"], "1")]),
        ("NA", [(["EU", "APAC", "NA"], "NA")]),
        ("NA", [(["pos", "atm", "", "NA"], "NA")]),
        ("None", [(["pos", "atm", "", "None"], "None")]),
        ("NA", [(["pos", "atm", "NA"], "1"), (["pos", "atm", None], "1")]),
        ("NA", [(["DE", "FR", "NA"], "NA"), (["DE", "NA", None], "1")]),
    ],
)
def test_missing_spelling_encodes_like_an_empty_value(tmp_path, spelling, files):
    result = infer_files(tmp_path, files)
    column = result.schema.columns[0]

    assert column.encode_value(spelling) == column.encode_value(None)
    assert any("is read as a missing value" in warning for warning in result.warnings)


@pytest.mark.parametrize(
    ("level", "files"),
    [
        ("na", [(["ZA", "NA", "BW", None], None)]),
        ("na", [(["EU", "NA", "APAC"], None)]),
        ("none", [(["pin", "otp", "none"], "1"), (["pin", "none", None], "NA")]),
    ],
)
def test_category_that_spells_a_missing_value_is_listed(tmp_path, level, files):
    result = infer_files(tmp_path, files)

    assert level in result.schema.columns[0].levels
    assert result.warnings == []
