"""Ids, optional labels and the parts of a Parquet directory."""

import json
from datetime import UTC, datetime, timedelta, timezone

import polars as pl
import pyarrow
import pytest
from pyarrow import parquet

from ringvet.data.errors import DataError
from ringvet.data.inference import infer_schema
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader, iterate_label_batches
from ringvet.data.schema import NumericColumn, Schema
from tests.support.data_times import SCHEMA as TIME_SCHEMA
from tests.support.data_times import ZONE_NAME, read_path
from tests.support.data_whole_rows import AMOUNTS, FRAME, read_amounts

SCHEMA = Schema(label="y", columns=(NumericColumn(name="amount"),))
OPTIONS = InputOptions(id_columns=("id",))


def list_rows(batches):
    return [row for item in batches for row in zip(item.ids["id"], item.labels, strict=True)]


def write_parts(directory, **frames):
    for name, frame in frames.items():
        frame.write_parquet(directory / f"day={name}" / "0.parquet", mkdir=True)
    return directory


def test_ids_stay_text_and_labels_may_be_empty_or_absent(tmp_path):
    path = tmp_path / "bank.csv"
    path.write_text("ID,amount,y\n007,1,1\n 7 ,2,\n7.0,3,no\n")
    expected = [("007", True), ("7", None), ("7.0", False)]
    assert list_rows(FileReader(path, SCHEMA, OPTIONS).iterate_batches()) == expected
    assert list_rows(iterate_label_batches(path, "y", OPTIONS)) == expected
    path.write_text("id,amount\na,1\n,\n")
    assert list_rows(FileReader(path, SCHEMA, OPTIONS).iterate_batches()) == [("a", None)]
    with pytest.raises(DataError, match='no column "y"'):
        list(iterate_label_batches(path, "y", OPTIONS))


@pytest.mark.parametrize(
    "dtype", [pl.Int64, pl.Float64, pl.String, pl.Decimal(20, 0), pl.Decimal(20, 2)]
)
def test_integer_id_has_one_text_in_every_parquet_type(tmp_path, dtype):
    pl.DataFrame({"id": [10**15], "y": 1}).cast({"id": dtype}).write_parquet(tmp_path / "labels")
    assert list_rows(iterate_label_batches(tmp_path / "labels", "y", OPTIONS)) == [
        (str(10**15), True)
    ]


@pytest.mark.parametrize(
    ("value", "message"),
    [
        (None, "not an id"),
        (" ", "not an id"),
        ("NULL", "not an id"),
        (float("nan"), "not an id"),
        ("3.2185E+14", "rounded"),
        ("3E+14", "rounded"),
        (2.0**60, "rounded"),
    ],
)
def test_empty_or_rounded_id_is_refused(tmp_path, value, message):
    pl.DataFrame({"id": [value], "y": 1}).write_parquet(tmp_path / "labels")
    with pytest.raises(DataError, match=f'column "id", row 1: .*{message}'):
        list(iterate_label_batches(tmp_path / "labels", "y", OPTIONS))


def test_parts_may_differ_in_unused_columns_letter_case_and_label(tmp_path):
    frame = pl.DataFrame({"id": ["a"], "amount": 1.5, "y": 1})
    write_parts(
        tmp_path, a=frame, b=frame.rename(str.upper).with_columns(note=1), c=frame.drop("y")
    )
    reader = FileReader(tmp_path, SCHEMA, OPTIONS)
    assert list_rows(reader.iterate_batches()) == [("a", True), ("a", True), ("a", None)]
    assert read_amounts(tmp_path) == [1.5] * 3
    with pytest.raises(DataError, match=r'day=c/0.parquet: no column "y"'):
        list(reader.iterate_labelled_rows())


def test_error_names_the_part_and_its_row(tmp_path):
    labels = FRAME["y"].clone().scatter(4, 7)
    write_parts(tmp_path, a=FRAME, b=FRAME[:0], c=FRAME.with_columns(labels), d=FRAME)
    message = r'day=c/0.parquet: column "y", row 5: "7" is not a label'
    with pytest.raises(DataError, match=message):
        list(FileReader(tmp_path, SCHEMA, InputOptions()).iterate_labelled_rows())
    with pytest.raises(DataError, match=message):
        infer_schema([tmp_path], "y")


def test_inference_leaves_out_partition_keys_ids_and_columns_of_some_parts(tmp_path):
    frame = FRAME.with_columns(ref=pl.col("amount") * 2)
    parts = {"2026-01-05": frame, "2026-01-06": frame.with_columns(fee=pl.col("amount"))}
    write_parts(tmp_path, **parts)
    result = infer_schema([tmp_path], "y", options=InputOptions(id_columns=("REF",)))
    assert result.schema.source_names == ("amount", "memo")
    assert {name: item.reason[:24] for name, item in result.omissions.items()} == {
        "ref": "it identifies the transa",
        "day": "it is a partition key, w",
        "fee": "day=2026-01-05/0.parquet",
    }
    assert "day" in infer_schema([tmp_path], "y", times=["day"]).schema.source_names


def test_only_committed_databricks_parts_are_read(tmp_path):
    names = {number: f"part-00000-tid-{number}-a-1-c000.parquet" for number in (1, 2, 3)}
    for name in [*names.values(), "part-00001-tid-3-b-2-c000.parquet"]:
        FRAME.write_parquet(tmp_path / name)
    for number in names:
        (tmp_path / f"_started_{number}").touch()
    for number, removed in [(2, []), (3, [names[2]])]:
        commit = {"added": [names[number]], "removed": removed}
        (tmp_path / f"_committed_{number}").write_text(json.dumps(commit))
    assert read_amounts(tmp_path) == AMOUNTS
    (tmp_path / "_committed_1").write_text('{"added": [')
    with pytest.raises(DataError, match="_committed_1: not a complete commit file"):
        read_amounts(tmp_path)


def test_part_does_not_shift_the_times_of_the_others(tmp_path):
    time = datetime(2026, 1, 17, 13, 30)
    values = {"a": time, "b": time.replace(hour=19, tzinfo=UTC), "c": 1768678200}
    write_parts(tmp_path, **{key: pl.DataFrame({"time": [item]}) for key, item in values.items()})
    rows = read_path(tmp_path, time_zone=ZONE_NAME, timestamp_format="%s")
    assert rows.tolist() == [[13.5, 6]] * 3


@pytest.mark.parametrize(("offset_hours", "expected_hour"), [(5.5, 23.5), (-3.5, 14.5)])
def test_parquet_column_with_a_fixed_offset_is_read(tmp_path, offset_hours, expected_hour):
    time = datetime(2026, 1, 5, 18, tzinfo=UTC).astimezone(timezone(timedelta(hours=offset_hours)))
    parquet.write_table(pyarrow.table({"time": [time], "other": [[time]]}), tmp_path / "bank")
    assert read_path(tmp_path / "bank")[0, 0] == expected_hour
    assert read_path(tmp_path / "bank", time_zone=ZONE_NAME)[0, 0] == 12


@pytest.mark.parametrize("placeholder", [datetime(9999, 12, 31), datetime(1, 1, 1)])
def test_spark_int96_times_are_in_utc_and_may_be_placeholders(tmp_path, placeholder):
    fields = json.dumps({"fields": [{"name": "time", "type": "timestamp"}]})
    table = pyarrow.table({"time": [datetime(2026, 1, 17, 19, 30), placeholder]})
    table = table.replace_schema_metadata({"org.apache.spark.sql.parquet.row.metadata": fields})
    parquet.write_table(table, tmp_path / "bank", use_deprecated_int96_timestamps=True)
    options = InputOptions(time_zone=ZONE_NAME, missing_values=(placeholder.date().isoformat(),))
    [batch] = FileReader(tmp_path / "bank", TIME_SCHEMA, options).iterate_batches()
    assert batch.features["time"].to_list() == [datetime(2026, 1, 17, 13, 30), None]


def test_version_1_schema_reads_unix_times_as_utc_and_reports_it(tmp_path):
    (tmp_path / "bank.csv").write_text("time\n1768678200\n")
    schema = TIME_SCHEMA.model_copy(update={"version": 1})
    for time_zone, hour, names in ((None, 19, ["time"]), (ZONE_NAME, 13, [])):
        options = InputOptions(time_zone=time_zone, timestamp_format="%s")
        reader = FileReader(tmp_path / "bank.csv", schema, options)
        assert [item.features["time"][0].hour for item in reader.iterate_batches()] == [hour]
        assert reader.assumed_utc_columns == names
