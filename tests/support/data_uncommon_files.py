"""Fixtures and helpers that test_data_uncommon_files.py shares with other tests."""

from datetime import datetime, timedelta

import numpy as np
import polars as pl

from ringvet.data.inference import infer_schema
from ringvet.data.loading import iterate_batches
from ringvet.data.options import InputOptions
from tests.support.data_whole_rows import FRAME, ROW_COUNT

TIMES = [datetime(2026, 1, 5) + index * timedelta(minutes=47) for index in range(ROW_COUNT)]
DAY_NUMBERS = [(time - datetime(1899, 12, 30)) / timedelta(days=1) for time in TIMES]


def infer_with_column(directory, name, values):
    column = pl.Series(name, np.resize(values, ROW_COUNT))
    FRAME.hstack([column]).write_csv(directory / "bank.csv")
    return infer_schema([directory / "bank.csv"], "y")


def read_encoded_rows(path, schema):
    batches = iterate_batches(path, schema, InputOptions(), require_label=True)
    return np.concatenate([rows for rows, _ in batches])
