"""Fixtures and helpers that test_category_punctuation.py shares with other tests."""

import polars as pl

from ringvet.data.schema import CategoricalColumn, Schema
from tests.support.data_times import read_path


def read_categories(directory, values, version, fields, **options):
    pl.DataFrame({"shop": values}).write_parquet(directory / "bank.parquet")
    column = CategoricalColumn(name="shop", **fields)
    schema = Schema(version=version, label="y", columns=(column,))
    # read_path multiplies the encoding by 8.
    return (read_path(directory / "bank.parquet", schema, **options)[:, 0] / 8).tolist()
