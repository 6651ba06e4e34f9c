"""Fixtures and helpers that test_data_whole_rows.py shares with other tests."""

import numpy as np
import polars as pl

from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import NumericColumn, Schema

ROW_COUNT = 600
FRAME = pl.DataFrame(
    {
        "amount": np.random.default_rng(0).lognormal(4, 1, ROW_COUNT).round(2),
        "memo": "shop",
        "y": (np.arange(ROW_COUNT) % 20 == 7).astype(int),
    }
)
AMOUNTS = FRAME["amount"].to_list()


def read_amounts(path, **options):
    schema = Schema(label="y", columns=(NumericColumn(name="amount"),))
    frames = FileReader(path, schema, InputOptions(**options)).iterate_frames(require_label=False)
    return [value for frame, _ in frames for value in frame["amount"]]
