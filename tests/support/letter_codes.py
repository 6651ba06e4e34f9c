"""Fixtures and helpers that test_letter_codes.py shares with other tests."""

import numpy as np
import polars as pl

from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader


def write_codes(path, codes):
    pl.DataFrame({"scope": list(codes), "y": 0}).write_csv(path)
    return path


def read_first_column(path, schema, **options):
    batches = FileReader(path, schema, InputOptions(**options)).iterate_rows()
    return np.concatenate(list(batches))[:, 0].tolist()
