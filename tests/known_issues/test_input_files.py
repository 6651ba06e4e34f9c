"""Files that have the same bytes as a valid file with another meaning."""

from contextlib import suppress
from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from tests.unit.test_data_times import get_features, read_path
from tests.unit.test_data_whole_rows import FRAME, ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/sas-times.md")
def test_old_sas_times_are_right_or_refused(tmp_path):
    times = [datetime(2015, 1, 5) + index * timedelta(hours=7) for index in range(200)]
    seconds = [int((time - datetime(1960, 1, 1)).total_seconds()) for time in times]
    pl.DataFrame({"time": seconds}).write_parquet(tmp_path / "bank")
    with suppress(DataError):
        assert read_path(tmp_path / "bank", time_zone="UTC").tolist() == get_features(times)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/subtotals.md")
def test_subtotal_without_a_caption_is_refused(tmp_path):
    FRAME.write_csv(path := tmp_path / "bank.csv")
    schema = infer_schema([path], "y").schema
    parts = [FRAME[:300], FRAME[:300].select("amount").sum(), FRAME[300:]]
    pl.concat(parts, how="diagonal").write_csv(path)
    with suppress(DataError):
        assert len(read_path(path, schema)) == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/unnamed-codes.md")
def test_integer_codes_with_an_unknown_name_are_categories(tmp_path):
    FRAME.with_columns(resp=np.resize([5, 14, 51], ROW_COUNT)).write_csv(tmp_path / "bank.csv")
    assert infer_schema([tmp_path / "bank.csv"], "y").schema.columns[-1].kind == "categorical"
