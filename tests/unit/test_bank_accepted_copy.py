"""What a bank keeps of its data file in its state directory."""

import shutil
from datetime import datetime

import polars as pl
import pytest

from ringvet.bank import accepted_data
from ringvet.bank.accepted_data import get_accepted_config, load_accepted_data, store_accepted_data
from ringvet.bank.data_admission import admit_data_file
from ringvet.bank.data_inspection import inspect_data_file
from ringvet.data.columns import create_time_columns
from ringvet.data.errors import SourceError
from ringvet.data.options import InputOptions
from ringvet.data.reading import FileReader
from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.data.tables.sources import get_source_status
from tests.unit.test_bank_data_watcher import (
    NEW_ROWS,
    OLD_ROWS,
    SETTINGS,
    config,  # noqa: F401
    run_watcher,
)

# ruff: noqa: F811

PERSONAL_ROWS = OLD_ROWS.with_columns(card_holder=pl.lit("ignored value"))


def store_byte_copy(config):
    """Replace the accepted copy and its record with those that 0.3.0 stored."""
    accepted = load_accepted_data(directory := config.state_directory)
    shutil.rmtree(accepted.get_copy_path(directory))
    summary = accepted.summary.model_copy(update={"source_digest": "0" * 64})
    update = {"file_name": "rows.csv", "copy_digest": None, "summary": summary}
    store_accepted_data(directory, accepted := accepted.model_copy(update=update))
    shutil.copy(config.data_path, accepted.get_copy_path(directory))


@pytest.mark.parametrize("has_byte_copy", [False, True])
def test_state_directory_holds_no_value_of_an_ignored_column(config, has_byte_copy):
    PERSONAL_ROWS.write_csv(config.data_path)
    admit_data_file(config, SETTINGS)
    if has_byte_copy:
        store_byte_copy(config)
        admit_data_file(config, SETTINGS)
    paths = [path for path in config.state_directory.rglob("*") if path.is_file()]

    assert not [path for path in paths if b"ignored value" in path.read_bytes()]
    assert pl.read_parquet(get_accepted_config(config).data_path).columns == OLD_ROWS.columns


def test_byte_copy_is_loaded_while_the_data_file_is_held(config):
    admit_data_file(config, SETTINGS)
    store_byte_copy(config)
    OLD_ROWS.head(990).write_csv(config.data_path)

    assert run_watcher(config) == (OLD_ROWS.height, True)


@pytest.mark.parametrize("is_parquet", [False, True])
def test_copy_encodes_to_the_rows_of_its_source(config, is_parquet):
    def encode_file(config):
        batches = FileReader(config.data_path, schema, config.input).iterate_labelled_rows()
        return [(rows.tobytes(), labels.tobytes()) for rows, labels in batches]

    columns = NumericColumn(name="amount", scale=900), CategoricalColumn(name="shop", levels=("é",))
    schema = Schema(label="fraud", columns=(*columns, *create_time_columns("time")))
    options = InputOptions(encoding="latin-1", time_zone="Europe/Paris", missing_values=("-99",))
    config = config.model_copy(update={"input": options})
    config.data_path.write_text(
        "Title\nName;Amount;Shop;Time;Fraud\na;1.234;é;2026-01-31T23:05:00Z;yes\n"
        'b;(2,50);"x\ny";2026-07-01T14:05:00+02:00;no\nc;-99;;;no\n',
        encoding="latin-1",
    )
    if is_parquet:
        config.data_path.unlink()
        frame = pl.DataFrame({"amount": [0.1], "time": datetime(2026, 1, 31, 23), "fraud": True})
        typed_columns = pl.col("amount").cast(pl.Float32), pl.col("time").dt.epoch("s")
        for name, part in (("é", frame), ("x", frame.with_columns(typed_columns))):
            part.write_parquet(config.data_path / f"shop={name}" / "0.parquet", mkdir=True)

    admit_data_file(config, SETTINGS.model_copy(update={"data_schema": schema}))

    assert encode_file(get_accepted_config(config)) == encode_file(config) != []


def test_copy_of_the_same_content_is_written_again_only_if_it_is_damaged(config):
    admit_data_file(config, SETTINGS)
    status = get_source_status(copy_path := get_accepted_config(config).data_path)
    shutil.copy(config.data_path, config.data_path.with_name("new")).replace(config.data_path)
    admit_data_file(config, SETTINGS)
    assert get_source_status(copy_path) == status

    shutil.copy(copy_path / "0.parquet", copy_path / "1.parquet")
    assert run_watcher(config) == (OLD_ROWS.height, False)


def test_file_that_changes_after_its_inspection_is_not_accepted(config):
    candidate, _ = inspect_data_file(config, SETTINGS)
    NEW_ROWS.write_csv(config.data_path)

    with pytest.raises(SourceError, match="changed while it was read"):
        accepted_data.copy_data_file(config, SETTINGS.data_schema, candidate)


@pytest.mark.parametrize(("suffix", "is_held"), [("", True), ("\n", False)])
def test_cut_last_value_is_held_and_an_edited_one_is_not(config, suffix, is_held):
    config.data_path.write_text(text := OLD_ROWS.select("fraud", "amount", "age").write_csv())
    admit_data_file(config, SETTINGS)
    config.data_path.write_text(text[:-2] + suffix)

    expected = ["it is a truncated copy of the previous file"] * is_held
    assert inspect_data_file(config, SETTINGS)[1] == expected
