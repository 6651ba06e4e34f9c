"""Withdrawal and retention keep the rows that a stored file still describes."""

import shutil
from datetime import timedelta

import numpy as np
import polars as pl
import pytest

from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.bank.rows.batch_files import get_file_path
from ringvet.bank.rows.manifest import get_row_directory, load_manifest
from ringvet.bank.rows.store import has_expired_rows
from tests.support.bank_rows import StoredBank, describe_rows, generate_days

DAY, BOTH_DAYS = generate_days(0), generate_days(0, 2)


def get_batch_path(bank, batch_index, field):
    directory = bank.config.state_directory
    digest = getattr(load_manifest(directory).batches[batch_index], field)
    return get_file_path(get_row_directory(directory), digest)


def test_withdrawal_keeps_the_rows_of_a_later_cumulative_file(tmp_path):
    bank = StoredBank(tmp_path)
    number = bank.import_rows(DAY).batch.number
    bank.import_rows(BOTH_DAYS)
    bank.withdraw_batch(number)

    assert bank.list_rows() == describe_rows(BOTH_DAYS)


def generate_overlapping_file(rng, day):
    """Return a new day, and some rows of DAY with one of two amounts and any label."""
    rows = DAY.head(40).sample(25, seed=int(rng.integers(1000)))
    labels = pl.Series([[0, 1, None][index] for index in rng.integers(0, 3, 25)], dtype=pl.Int64)
    rows = rows.with_columns(pl.col("amount") + rng.integers(0, 2, 25), fraud=labels)
    return pl.concat([rows, generate_days(day, rows_per_day=5)])


@pytest.mark.parametrize("seed", range(6))
def test_withdrawn_files_leave_the_rows_of_a_bank_that_never_imported_them(tmp_path, seed):
    rng = np.random.default_rng(seed)
    files = [generate_overlapping_file(rng, day) for day in range(1, 7)]
    withdrawn_indexes = rng.permutation(6)[:3]
    bank, control = StoredBank(tmp_path / "bank"), StoredBank(tmp_path / "control")
    numbers = [bank.import_rows(rows, is_confirmed=True).batch.number for rows in files]
    for index, rows in enumerate(files):
        if index not in withdrawn_indexes:
            control.import_rows(rows, is_confirmed=True)
    for item in (bank, control):
        item.delete_rows(DAY.head(5))
    for index in withdrawn_indexes:
        bank.withdraw_batch(numbers[index])

    assert bank.list_rows() == control.list_rows()


@pytest.mark.parametrize("withdrawing_side", ["bank", "backup"])
def test_restore_across_a_withdrawal_keeps_repeated_rows(tmp_path, withdrawing_side):
    bank = StoredBank(tmp_path)
    state_directory = bank.config.state_directory
    bank.import_rows(DAY)
    bank.import_rows(BOTH_DAYS[50:])
    shutil.copytree(state_directory, tmp_path / "old")
    create_bank_backup(bank.config, tmp_path / "before")
    bank.withdraw_batch(1)
    create_bank_backup(bank.config, tmp_path / "after")
    if withdrawing_side == "bank":
        get_batch_path(bank, 1, "values_digest").write_bytes(b"damaged")
    else:
        shutil.rmtree(state_directory)
        (tmp_path / "old").rename(state_directory)

    for _ in range(2):
        backup_name = "before" if withdrawing_side == "bank" else "after"
        restore_end_layers(bank.config, tmp_path / backup_name)
        assert bank.list_rows() == describe_rows(BOTH_DAYS[50:])


def test_repeated_rows_outlive_a_batch_that_was_repaired_from_a_reordered_file(tmp_path):
    bank = StoredBank(tmp_path)
    bank.import_rows(DAY)
    bank.import_rows(BOTH_DAYS[50:])
    get_batch_path(bank, 0, "index_digest").unlink()
    bank.import_rows(DAY.reverse())
    bank.withdraw_batch(1)

    assert bank.list_rows() == describe_rows(BOTH_DAYS[50:])


def test_cumulative_file_takes_under_a_byte_for_each_repeated_row(tmp_path):
    bank = StoredBank(tmp_path)
    bank.import_rows(generate_days(0, 20))
    bank.import_rows(generate_days(0, 21))

    assert get_batch_path(bank, 1, "repeats_digest").stat().st_size < 20 * DAY.height


def test_retention_follows_a_corrected_time(tmp_path):
    bank = StoredBank(tmp_path, retention_days=8, label_delay_days=0)
    bank.import_rows(DAY)
    bank.import_rows(corrected := DAY.head(5).with_columns(pl.col("time") + timedelta(4)))
    bank.import_rows(later_day := generate_days(10))
    assert bank.list_rows() == describe_rows(corrected, later_day)
    assert not has_expired_rows(bank.config, load_manifest(bank.config.state_directory))

    bank.import_rows(last_day := generate_days(14))
    assert bank.list_rows() == describe_rows(later_day, last_day)
