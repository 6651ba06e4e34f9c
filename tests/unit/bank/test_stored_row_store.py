"""A row store and backups of 0.5.0 open whole, and that release can open what this one writes."""

import json
import shutil
import tarfile
from pathlib import Path

import polars as pl
import pytest
import safetensors.numpy

from ringvet.bank.rows.manifest import MANIFEST_FILES, get_row_directory
from ringvet.bank.rows.store import open_store
from ringvet.bank.rows.store_backup import restore_stored_rows
from ringvet.consortium.kits import SEED_FILE
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import grow_schema
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days

ARCHIVE_PATH = Path(__file__).parents[2] / "stored/version-5/row-store.tar.xz"
ROWS = generate_days(0, 3, rows_per_day=40).with_columns(fraud=0)


@pytest.fixture
def bank(tmp_path):
    bank, directory = StoredBank(tmp_path), tmp_path / "stored"
    with tarfile.open(ARCHIVE_PATH) as tar:
        tar.extractall(directory, filter="tar")
    (bank.config.kit_directory / SEED_FILE).write_bytes((directory / SEED_FILE).read_bytes())
    bank.update_config(state_directory=directory / "state", data_path=directory / "data")
    columns = (*SCHEMA.columns, NumericColumn(name="risk"))
    bank.schema = grow_schema(SCHEMA, SCHEMA.model_copy(update={"columns": columns}))
    return bank


def assert_rows_are_unchanged(bank):
    rows, expected = bank.load_rows(), pl.read_parquet(bank.directory / "stored/expected.parquet")
    actual = rows.index.hstack(pl.concat(rows.iterate_values(), how="diagonal"))
    assert actual[expected.columns].sort("key").equals(expected.sort("key"))


def describe_format(directory):
    """Return the fields of the manifest's header and of its batches, and the indexes' schemas."""
    content = (directory / MANIFEST_FILES[0]).read_bytes()
    header = json.loads(safetensors.numpy.load(content[64:])["header"].tobytes())
    digests = filter(None, (batch["index_digest"] for batch in header["batches"]))
    schemas = {str(pl.read_parquet_schema(directory / f"{item[:32]}.parquet")) for item in digests}
    return header["version"], set(header), {frozenset(item) for item in header["batches"]}, schemas


def test_rows_and_data_key_are_unchanged_and_every_file_is_a_redelivery(bank):
    with open_store(bank.config, bank.schema) as store:
        store.commit()
    assert bank.load_rows().data_key == (bank.directory / "stored/data-key.txt").read_text()

    for path in sorted(bank.directory.glob("stored/file-*")):
        if "fraud" in (header := pl.read_csv(path).columns):
            assert bank.import_rows(path, "rows" if "time" in header else "labels").is_redelivery

    assert_rows_are_unchanged(bank)


@pytest.mark.parametrize("names", [("older", "newer"), ("newer", "older")], ids="-".join)
@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_backups_restore_in_any_order(bank, names, is_disk_lost):
    if is_disk_lost:
        shutil.rmtree(bank.config.state_directory)

    for name in names:
        restore_stored_rows(bank.config, bank.schema, bank.directory / "stored" / name)
    assert all(result.is_redelivery for result in bank.import_configured_files())

    assert_rows_are_unchanged(bank)


def test_withdrawal_keeps_the_rows_that_a_stored_batch_repeats(bank):
    bank.withdraw_batch(2)

    assert_rows_are_unchanged(bank)


def test_restore_keeps_a_second_chargeback_that_was_imported_before_it(bank):
    shutil.rmtree(bank.config.state_directory)
    bank.import_rows(ROWS[6:12].select("id", fraud=1, day=2), "labels")

    restore_stored_rows(bank.config, bank.schema, bank.directory / "stored/newer")

    assert bank.load_rows().manifest.batches[-1].table_digest is not None


def test_changes_keep_the_fields_and_columns_that_the_release_accepts(bank):
    directory = get_row_directory(bank.config.state_directory)
    expected = describe_format(directory)

    assert bank.import_labels(ROWS[6:14], 1).ignored_count == 2
    bank.import_rows(generate_days(0, 4, rows_per_day=40).with_columns(risk=1.0))
    bank.withdraw_batch(9)

    assert describe_format(directory) == expected
