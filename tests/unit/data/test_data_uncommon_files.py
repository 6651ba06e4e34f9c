"""Uncommon but valid files give the right schema and rows, or an error that names the cause."""

from pathlib import Path

import numpy as np
import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.loading import iterate_batches
from ringvet.data.options import InputOptions
from ringvet.data.schema import CategoricalColumn, Schema, load_schema, save_schema
from ringvet.data.validation import validate_file
from tests.support.data_times import read_path
from tests.support.data_uncommon_files import (
    DAY_NUMBERS,
    TIMES,
    infer_with_column,
    read_encoded_rows,
)
from tests.support.data_whole_rows import AMOUNTS, FRAME, ROW_COUNT, read_amounts


@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        ("^x$", AMOUNTS[::-1], "numeric"),
        ("call_duration", [f"{minute:02}:30" for minute in range(20)], "categorical"),
        ("call_duration", [f"{minute}:30" for minute in range(26)], "categorical"),
        ("elapsed", [f"{hour}:05:30.5" for hour in range(20)], "categorical"),
        ("hour", [f"{1 + hour % 12}:30 {'AP'[hour // 12]}M" for hour in range(24)], "time"),
        ("x7", ["10.8.29", "11.2.10"], "categorical"),
        ("response_time", [f"{time}" for time in TIMES], "time"),
        ("app_version", ["10.8.29", "11.2.10"], "categorical"),
        ("version_date", ["10.8.2025", "21.2.2026"], "time"),
        *(
            ("dependant_count", [*"000111222", level], "categorical")
            for level in ("3+", ">2", "3 or more", "3-5", "more than 2")
        ),
        ("time", np.random.default_rng(0).uniform(33_000, 72_000, ROW_COUNT), "numeric"),
    ],
)
def test_column_gets_its_kind(tmp_path, name, values, expected):
    column = infer_with_column(tmp_path, name, values).schema.columns[-1]
    assert (column.source.strip(), column.kind) == (name, expected)


@pytest.mark.parametrize(
    ("name", "values", "options"),
    [
        *(
            (name, DAY_NUMBERS, {"epoch": "1899-12-30", "epoch_unit": "days"})
            for name in ("trans_date_trans_time", "created_at", "ts")
        ),
        (
            "created_at",
            [1_767_509_081 + 977 * index for index in range(99)],
            {"timestamp_format": "%s"},
        ),
        ("x7", ["05:30", "12:10"], {"timestamp_format": "%H:%M"}),
    ],
)
def test_number_or_undated_time_is_a_time_only_in_a_stated_format(tmp_path, name, values, options):
    if isinstance(values[0], str):
        assert "--time" in infer_with_column(tmp_path, name, values).omissions[name].flag
    else:
        with pytest.raises(DataError, match=r"row 2: .* is a number.*--timestamp-format.*--epoch"):
            infer_with_column(tmp_path, name, values)
    schema = infer_schema([tmp_path / "bank.csv"], "y", options=InputOptions(**options)).schema
    assert (schema.columns[-1].source, schema.columns[-1].kind) == (name, "time")


def test_numeric_time_beside_another_time_is_left_out(tmp_path):
    frame = FRAME.with_columns(booked=pl.Series(TIMES), unix_time=pl.Series(TIMES).dt.epoch("s"))
    frame.write_csv(tmp_path / "bank.csv")
    result = infer_schema([tmp_path / "bank.csv"], "y")
    assert "booked" in result.schema.source_names
    assert "--timestamp-format" in result.omissions["unix_time"].flag


@pytest.mark.parametrize("name", ["^x$", "^.*$", "^($", "*"])
@pytest.mark.parametrize("role", ["amount", "shop", "when", "y"])
@pytest.mark.parametrize("write", [pl.DataFrame.write_csv, pl.DataFrame.write_parquet])
def test_column_name_is_no_pattern(tmp_path, name, role, write):
    frame = FRAME.with_columns(shop=np.resize(["pos", "atm"], ROW_COUNT), when=pl.Series(TIMES))
    write(frame, plain_path := tmp_path / "plain")
    frame.columns = [name if item == role else item for item in frame.columns]
    write(frame, path := tmp_path / "bank")
    save_schema(infer_schema([path], frame.columns[2]).schema, tmp_path / "schema.toml")
    inferred_text = (tmp_path / "schema.toml").read_text()

    for text in (inferred_text, inferred_text.replace('$ "', '$"')):
        (tmp_path / "schema.toml").write_text(text)
        schema = load_schema(tmp_path / "schema.toml")
        assert validate_file(path, schema).ignored_columns == ()
        values = read_encoded_rows(path, schema)
        expected = read_encoded_rows(plain_path, infer_schema([plain_path], "y").schema)
        # The name "amount" selects another scale.
        np.testing.assert_array_equal(values[:, 1:], expected[:, 1:])
        np.testing.assert_array_equal(values[:, 0].argsort(), expected[:, 0].argsort())


def test_time_column_named_asterisk_may_differ_between_parquet_parts(tmp_path):
    frame = FRAME.hstack([pl.Series("*", TIMES)]).with_columns(items=pl.lit([1]))
    frame.write_parquet(tmp_path / "part-1.parquet")
    frame = frame.with_columns(pl.Series("*", TIMES, pl.Datetime("ms")))
    frame.write_parquet(tmp_path / "part-2.parquet")
    assert infer_schema([tmp_path], "y").schema.source_names == ("amount", "memo", "*")


def test_padded_title_with_a_number_is_skipped(tmp_path):
    path, rows = tmp_path / "bank.csv", FRAME.with_columns(y=False).write_csv()
    path.write_text(f"2026,Report,\n{rows}")
    assert read_amounts(path) == AMOUNTS

    path.write_text(f"20.5,shop,\n{rows.replace('false', '', 1)}")
    with pytest.raises(DataError, match="row 1 looks like a transaction"):
        read_amounts(path)


@pytest.mark.parametrize(
    ("text", "timestamp_format", "expected_hour"),
    [
        ("2026-01-17 12-30-00", "%F %H-%M-00", 12.5),
        ("2026-01-17 12-00-00", "%F %H-00-00", 12),
        ("2026-01-17 12-30-00-000", "%F %H-%M-%S-000", 12.5),
        ("2026-01-01 12:30", "%Y-%m-01 %H:%M", 12.5),
        ("2026-01-17 12-30-00 UTC", "%F %H-%M-00 UTC", 6.5),
        ("2026-01-17 12-30-00-0500", "%F %H-%M-00-0500", 11.5),
        ("2026-01-17 12-30-0000", "%F %H-%M-0000", 6.5),
        ("2026-01-17 12:30-00", "%F %H:%M-00", 6.5),
    ],
)
def test_literal_field_in_a_format_is_no_offset(tmp_path, text, timestamp_format, expected_hour):
    pl.DataFrame({"time": [text]}).write_parquet(tmp_path / "bank")
    options = {"timestamp_format": timestamp_format, "time_zone": "America/Chicago"}
    assert read_path(tmp_path / "bank", **options)[0, 0] == expected_hour


@pytest.mark.parametrize("second_sentinel", [-9999, 99999])
def test_every_sentinel_is_reported_and_left_out_of_the_scale(tmp_path, second_sentinel):
    ages = np.random.default_rng(0).integers(18, 90, ROW_COUNT).astype(float)
    ages[:60], ages[60:100] = -999, second_sentinel
    inferred = infer_with_column(tmp_path, "age", ages)
    expected = infer_with_column(tmp_path, "age", np.append([np.nan] * 100, ages[100:]))

    assert inferred.schema == expected.schema
    for value in (-999, second_sentinel):
        assert any(warning.endswith(f"--missing-value {value}.") for warning in inferred.warnings)


@pytest.mark.parametrize(
    "rows",
    [
        '"Best of,1,a,\nm,2,b,\nm,screen 27",c,\n',
        '"Best of, vol. 1,1,a\nscreen, 27",2,b\nm,3,c\n',
    ],
    ids=["trailing", "inner"],
)
def test_extra_separator_in_every_line_does_not_hide_stray_quotes(tmp_path, rows):
    (tmp_path / "bank.csv").write_text(f"memo,shop,amount\n{rows}")
    with pytest.raises(DataError, match="a quoted field spans"):
        read_amounts(tmp_path / "bank.csv")


def test_parquet_interval_column_is_an_error_only_if_it_is_a_feature():
    """DuckDB wrote the file from `select 'a' shop, to_minutes(1) gap`; pyarrow lacks the type."""
    path = Path(__file__).with_name("interval.parquet")
    shop, gap = (CategoricalColumn(name=name, levels=("a",)) for name in ("shop", "gap"))

    ((rows, _),) = iterate_batches(
        path, Schema(label="y", columns=(shop,)), InputOptions(), require_label=False
    )
    assert rows.tolist() == [[shop.encode_value("a")]]
    with pytest.raises(DataError, match=r"gap.*not a single value"):
        read_path(path, Schema(label="y", columns=(gap,)))
