"""Files whose values cannot be read reliably give an error instead of other rows."""

import numpy as np
import polars as pl
import pytest

from ringvet.data import inference
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import NumericColumn, Schema
from tests.support.data_times import read_path
from tests.support.data_uncommon_files import infer_with_column

SCHEMA = Schema(label="y", columns=(NumericColumn(name="amount", scale=8),))


@pytest.mark.parametrize("template", ["{}.-", "kr {},-", "{} Fr.-", "{}.\u2212"])
def test_inference_refuses_a_column_of_amounts_with_dashes(tmp_path, template):
    with pytest.raises(DataError, match="may be a sign or zero cents"):
        infer_with_column(tmp_path, "price", [template.format(item) for item in range(1, 200)])


def test_largest_int64_time_can_be_a_missing_value(tmp_path):
    times = pl.Series("time", [np.iinfo(np.int64).max]).cast(pl.Datetime("ns"))
    times.to_frame().write_parquet(tmp_path / "bank.parquet")
    rows = read_path(tmp_path / "bank.parquet", missing_values=["2262-04-11 23:47:16"])
    assert np.isnan(rows).all()


@pytest.mark.parametrize("write", [pl.DataFrame.write_csv, pl.DataFrame.write_parquet])
@pytest.mark.parametrize("amounts", [[3, 4], ["a", "b"]], ids=["valid", "invalid"])
def test_file_replaced_during_a_pass_is_refused(tmp_path, write, amounts):
    write(pl.DataFrame({"amount": [1, 2], "y": 0}), tmp_path / "bank")
    write(pl.DataFrame({"amount": amounts, "y": 0}), tmp_path / "next")
    started, opened = (
        FileReader(tmp_path / "bank", SCHEMA, InputOptions()).iterate_rows() for _ in range(2)
    )
    next(started)
    (tmp_path / "next").replace(tmp_path / "bank")
    for batches in (started, opened):
        with pytest.raises(DataError, match="changed while it was read"):
            list(batches)


def test_file_replaced_during_inference_is_refused(tmp_path, monkeypatch):
    sample_file = inference.sample_file

    def replace_and_sample(table, *arguments):
        pl.read_csv(table.path).reverse().write_csv(tmp_path / "next.csv")
        (tmp_path / "next.csv").replace(table.path)
        return sample_file(table, *arguments)

    monkeypatch.setattr(inference, "sample_file", replace_and_sample)
    with pytest.raises(DataError, match="changed while it was read"):
        infer_with_column(tmp_path, "shop", ["a", "b"])
