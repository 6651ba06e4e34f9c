"""Fixtures and helpers that test_category_exponents.py shares with other tests."""

from ringvet.data.schema import CategoricalColumn, Schema
from tests.support.letter_codes import read_first_column, write_codes

COLUMN = CategoricalColumn(name="scope", bucket_count=10_000)


def read_codes(tmp_path, codes, version=3, **options):
    schema = Schema(version=version, label="y", columns=(COLUMN,))
    return read_first_column(write_codes(tmp_path / "bank.csv", codes), schema, **options)
