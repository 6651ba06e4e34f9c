"""A backup has the rows that were imported by id, and a restore undoes no later change."""

import shutil

import polars as pl
import pytest

from ringvet.bank.backup import BackupError, create_bank_backup, restore_end_layers
from ringvet.bank.local_model_store import LOCAL_MODEL_FILE, load_or_train_local_model
from ringvet.bank.rows.manifest import load_manifest
from ringvet.data.options import InputOptions
from tests.support.bank_rows import SCHEMA, StoredBank, describe_rows, generate_days

DAY, NEXT_DAY = generate_days(0), generate_days(1)
CORRECTED = DAY.head(5).with_columns(pl.col("amount") + 1)
RELABELLED = DAY[5:10].with_columns(pl.col("fraud") ^ 1)
BACKED_UP = CORRECTED, RELABELLED, DAY[15:]


@pytest.fixture
def bank(tmp_path):
    bank = StoredBank(tmp_path)
    DAY.write_csv(bank.config.data_path)
    bank.import_configured_files()
    bank.import_rows(CORRECTED)
    bank.import_labels(RELABELLED, pl.col("fraud"))
    bank.delete_rows(DAY[10:15])
    assert create_bank_backup(bank.config, tmp_path / "backup")[1] == []
    return bank


@pytest.mark.parametrize("start", ["none", "same_file", "longer_file", "lost_options"])
def test_restore_on_an_empty_disk_keeps_corrections_labels_and_deletions(bank, tmp_path, start):
    shutil.rmtree(bank.config.state_directory)
    config = bank.config
    if start == "longer_file":
        pl.concat([DAY, NEXT_DAY]).write_csv(config.data_path)
    if start == "lost_options":
        bank.update_config(input=InputOptions())
    if start != "none":
        bank.import_configured_files()
    bank.config = config

    assert restore_end_layers(config, tmp_path / "backup").batch_count == 4
    assert restore_end_layers(config, tmp_path / "backup").batch_count == 0
    bank.import_configured_files()

    assert bank.list_rows() == describe_rows(*BACKED_UP, *[NEXT_DAY] * (start == "longer_file"))
    numbers = [batch.number for batch in load_manifest(config.state_directory).batches]
    assert len(set(numbers)) == len(numbers)


def test_restore_repairs_damage_and_undoes_no_later_change(bank, tmp_path):
    bank.delete_rows(DAY[15:20])
    bank.withdraw_batch(2)
    bank.import_rows(NEXT_DAY)
    digest = load_manifest(bank.config.state_directory).batches[0].values_digest
    next(bank.config.state_directory.glob(f"rows/{digest[:16]}*")).write_bytes(b"damaged")

    restore_end_layers(bank.config, tmp_path / "backup")

    assert bank.list_rows() == describe_rows(DAY[:5], RELABELLED, DAY[20:], NEXT_DAY)


def test_damaged_batch_is_reported_by_backup_and_restore(bank, tmp_path):
    digest = load_manifest(bank.config.state_directory).batches[1].values_digest
    (path,) = bank.config.state_directory.glob(f"rows/{digest[:16]}*")
    path.write_bytes(b"damaged")
    assert create_bank_backup(bank.config, tmp_path / "later")[1] == [path]
    shutil.rmtree(bank.config.state_directory)

    with pytest.raises(BackupError, match=path.name):
        restore_end_layers(bank.config, tmp_path / "later")
    assert bank.list_rows() == describe_rows(DAY[:5], RELABELLED, DAY[15:])
    restore_end_layers(bank.config, tmp_path / "backup")
    assert bank.list_rows() == describe_rows(*BACKED_UP)


def test_backup_without_ids_has_the_format_and_no_rows(tmp_path):
    bank = StoredBank(tmp_path, ())
    DAY.write_csv(bank.config.data_path, separator=";")
    bank.import_configured_files()
    create_bank_backup(bank.config, tmp_path / "backup")
    shutil.rmtree(bank.config.state_directory)

    restore_end_layers(bank.config, tmp_path / "backup")

    options = load_manifest(bank.config.state_directory).attach_format(bank.config.input)
    assert options.stored_format.separator == ";"
    assert not list(tmp_path.glob("backup/**/*.parquet"))


def test_backup_after_a_deletion_lacks_the_calibration_sample_with_the_deleted_rows(bank, tmp_path):
    load_or_train_local_model(bank.config, SCHEMA)
    create_bank_backup(bank.config, tmp_path / "before")
    bank.delete_rows(DAY[15:20])
    create_bank_backup(bank.config, tmp_path / "after")

    assert (tmp_path / "before" / LOCAL_MODEL_FILE).exists()
    assert not (tmp_path / "after" / LOCAL_MODEL_FILE).exists()
    shutil.rmtree(bank.config.state_directory)
    restore_end_layers(bank.config, tmp_path / "after")
    assert bank.list_rows() == describe_rows(CORRECTED, RELABELLED, DAY[20:])
