"""Inference and validation accept and refuse the same files as a bank's import."""

import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn, Schema
from ringvet.data.validation import validate_file

SCHEMA = Schema(label="y", columns=(NumericColumn(name="amount"),))
ID_OPTIONS = InputOptions(id_columns=("id",))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "bank.csv"


def test_empty_labels_are_counted(path):
    path.write_text("amount,y\n5,1\n6,0\n7,\n8,\n")

    summary = validate_file(path, SCHEMA).format_summary()

    assert summary.endswith("valid, 4 rows, 1 of them fraud and 2 unlabelled")


def test_inference_counts_an_empty_label_as_legitimate(path):
    index = pl.int_range(400)
    rows = pl.select(amount=index % 37 * 1.5, y=(index % 10 == 0).cast(int))
    rows.write_csv(path)
    expected = infer_schema([path], "y").schema
    rows.with_columns(pl.col("y").replace(0, None)).write_csv(path)

    assert infer_schema([path], "y").schema == expected


@pytest.mark.parametrize(("row", "subject"), [("a,5,1", "labels"), ("a,9,0", "values")])
def test_id_with_two_contents_is_invalid(path, row, subject):
    path.write_text(f"id,amount,y\na,5,0\nb,6,0\n{row}\n")

    with pytest.raises(DataError, match=f"rows 1 and 3 have the same id, but different {subject}"):
        validate_file(path, SCHEMA, ID_OPTIONS)


def test_repeated_row_is_valid(path):
    path.write_text("id,amount,y\na,5,0\na,5,0\n")

    assert validate_file(path, SCHEMA, ID_OPTIONS).row_count == 2
