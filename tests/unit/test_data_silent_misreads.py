"""Files whose values cannot be read reliably give an error instead of other rows."""

from datetime import datetime

import numpy as np
import polars as pl
import pyarrow.parquet
import pytest

from ringvet.data import inference
from ringvet.data.errors import DataError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import NumericColumn, Schema
from tests.unit.test_data_times import read_path
from tests.unit.test_data_uncommon_files import infer_with_column

SCHEMA = Schema(label="y", columns=(NumericColumn(name="amount", scale=8),))


@pytest.mark.parametrize(
    "values", [["Fr. 1.50", "Fr. 20.-"], ["\u20ac 1,50", "\u20ac 20,-"], ["1 CZK", "20,- CZK"]]
)
def test_dash_after_the_decimal_separator_is_refused(tmp_path, values):
    pl.DataFrame({"amount": values, "y": 0}).write_csv(tmp_path / "bank.csv", separator=";")
    with pytest.raises(DataError, match=r"row 3: .* may be a sign or zero cents"):
        read_path(tmp_path / "bank.csv", SCHEMA)


@pytest.mark.parametrize("template", ["{}.-", "kr {},-", "{} Fr.-", "{}.\u2212"])
def test_inference_refuses_a_column_of_amounts_with_dashes(tmp_path, template):
    with pytest.raises(DataError, match="may be a sign or zero cents"):
        infer_with_column(tmp_path, "price", [template.format(item) for item in range(1, 200)])


def test_dash_after_a_digit_is_a_sign(tmp_path):
    pl.DataFrame({"amount": ["5-", "20.00-"], "y": 0}).write_csv(tmp_path / "bank.csv")
    assert read_path(tmp_path / "bank.csv", SCHEMA).tolist() == [[-5], [-20]]


@pytest.mark.parametrize("placeholder", [datetime(9999, 12, 31), datetime(1, 1, 1)])
def test_int96_time_outside_the_nanosecond_range_is_refused(tmp_path, placeholder):
    table = pyarrow.table({"Time": [datetime(2026, 1, 17, 13, 30), None, placeholder]})
    pyarrow.parquet.write_table(
        table, tmp_path / "bank.parquet", use_deprecated_int96_timestamps=True, store_schema=False
    )
    with pytest.raises(DataError, match='"Time", row 3: an INT96 time'):
        read_path(tmp_path / "bank.parquet", missing_values=[placeholder.date().isoformat()])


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
