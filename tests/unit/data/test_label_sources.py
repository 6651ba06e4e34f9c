"""A label is read, or its file is refused. It never silently becomes unknown or legitimate."""

import polars as pl
import pytest

from ringvet.data.errors import DataError
from ringvet.data.file_lists import compute_input_digest, list_input_files, list_tables
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader, iterate_label_batches
from ringvet.data.schema import NumericColumn, Schema
from ringvet.data.validation import validate_bank_files

SCHEMA = Schema(version=5, label="is_fraud", columns=(NumericColumn(name="amount"),))
OPTIONS = InputOptions(id_columns=("id",))
ROWS = pl.DataFrame({"id": ["a", "b"], "amount": [1.5, 2.5]})
NAMES = ("amount", "is_fraud", "id")


def write_file(path, frame=ROWS):
    path.parent.mkdir(parents=True, exist_ok=True)
    (frame.write_parquet if ".parquet" in path.name else frame.write_csv)(path)
    return path


def read_row_labels(path, options=OPTIONS):
    batches = FileReader(path, SCHEMA, options).iterate_batches()
    return [label for batch in batches for label in batch.labels]


def read_labels(path, options=OPTIONS):
    batches = iterate_label_batches(path, "is_fraud", options, SCHEMA.version)
    return [label for batch in batches for label in batch.labels]


@pytest.mark.parametrize("suffix", [".tmp", ".TMP", ".part", ".partial", ".filepart"])
@pytest.mark.parametrize("name", ["day-2.parquet{}", "day-2{}/part-0.parquet"])
def test_incomplete_parquet_file_is_not_listed(tmp_path, name, suffix):
    complete = write_file(tmp_path / "day-1.parquet")
    digest = compute_input_digest(tmp_path)
    write_file(tmp_path / name.format(suffix))

    assert list_input_files(tmp_path, NAMES) == [complete]
    assert read_row_labels(tmp_path) == [None, None]
    assert compute_input_digest(tmp_path) == digest


def test_dangling_link_does_not_hide_other_files(tmp_path):
    (link := tmp_path / "day-1.csv").symlink_to("absent")
    path = write_file(tmp_path / "is_fraud=1" / "day-2.csv")
    assert list_input_files(tmp_path, NAMES) == list_input_files(tmp_path, ()) == [link, path]


@pytest.mark.parametrize("read_file", [read_row_labels, read_labels])
@pytest.mark.parametrize("part_name", ["part-0.csv", "part-0.parquet", "day=1/part-0.parquet"])
def test_label_in_a_directory_name_is_read(tmp_path, read_file, part_name):
    directories = [tmp_path / "is_fraud=0", tmp_path / "Is%20Fraud=true"]
    parts = [write_file(directory / part_name) for directory in directories]

    assert [read_file(part) for part in parts] == [[False] * 2, [True] * 2]
    assert [read_file(*list_tables(item)) for item in directories] == [[False] * 2, [True] * 2]
    for paths in (parts, directories):
        assert len({compute_input_digest(path, NAMES) for path in paths}) == 2


def test_id_in_a_directory_name_is_read_and_a_column_overrides_a_directory(tmp_path):
    path = write_file(tmp_path / "is_fraud=0/id=x/0.csv", pl.DataFrame({"is_fraud": [1]}))
    [batch] = iterate_label_batches(path, "is_fraud", OPTIONS, SCHEMA.version)
    assert (batch.ids.rows(), batch.labels.to_list()) == ([("x",)], [True])


def test_unread_partition_changes_no_digest(tmp_path):
    paths = [write_file(tmp_path / name) for name in ("day=1/0.csv", "0.csv")]
    assert compute_input_digest(paths[0], NAMES) == compute_input_digest(paths[1])


@pytest.mark.parametrize("name", ["isFraud", "is.fraud", "is_fraud?", "is_fruad", "Fraud"])
def test_similar_label_name_is_refused(tmp_path, name):
    frame = ROWS.with_columns(pl.lit(1).alias(name))
    write_file(tmp_path / "parts/0.parquet", ROWS.with_columns(is_fraud=0))
    write_file(tmp_path / "parts/1.parquet", frame)
    for path in (
        write_file(tmp_path / "day.csv", frame),
        write_file(tmp_path / f"{name}=1/day.csv"),
        tmp_path / "parts",
    ):
        with pytest.raises(DataError, match=r'no column "is_fraud" \(similar: '):
            read_row_labels(path)


def test_unlabelled_file_may_have_other_flags(tmp_path):
    frame = ROWS.with_columns(is_card=1, is_foreign=0, fraud_score=0.5)
    assert read_row_labels(write_file(tmp_path / "day.csv", frame)) == [None, None]


@pytest.mark.parametrize("read_file", [read_row_labels, read_labels])
@pytest.mark.parametrize("labels", [["F", "F"], ["f", None]])
def test_lone_f_needs_an_option(tmp_path, read_file, labels):
    path = write_file(tmp_path / "day.csv", ROWS.with_columns(is_fraud=pl.Series(labels)))
    for fields in ({}, {"fraud_values": ("1",)}, {"legitimate_values": ("ok",)}):
        with pytest.raises(DataError, match=r'every label is "F".*fraud_values'):
            read_file(path, OPTIONS.model_copy(update=fields))
    for key, value, expected in (
        ("fraud_values", "F", True),
        ("fraud_values", "T", False),
        ("legitimate_values", "F", False),
    ):
        assert read_file(path, OPTIONS.model_copy(update={key: (value,)}))[0] is expected


def test_rows_without_fraud_are_read_once_a_file_had_t(tmp_path):
    options, paths = OPTIONS, []
    for index, labels in enumerate([["T", "F"], [None, None], ["F", "F"], ["F", None]]):
        frame = ROWS.with_columns(is_fraud=pl.Series(labels, dtype=pl.String))
        paths.append(write_file(tmp_path / f"{index}.csv", frame))
        reader = FileReader(paths[-1], SCHEMA, options)
        [batch] = reader.iterate_batches()
        assert batch.labels.to_list() == [label and label == "T" for label in labels]
        options = options.attach_format(reader.resolved_format)
    assert validate_bank_files(paths, SCHEMA, OPTIONS).fraud_count == 1
