"""A restore is the union of two histories, and a repair gives the history back."""

import shutil
import uuid

import polars as pl
import pytest

from ringvet.bank.rows.batch_files import get_file_path
from ringvet.bank.rows.manifest import get_row_directory, load_manifest
from ringvet.bank.rows.requests import DataHeldError
from ringvet.bank.rows.store_backup import copy_stored_rows, restore_stored_rows
from ringvet.data.errors import DataError
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import grow_schema
from tests.support.bank_rows import SCHEMA, StoredBank, describe_rows, generate_days

DAY, NEXT_DAY, HISTORY = generate_days(10), generate_days(11), generate_days(0, 10)
AMOUNT, FRAUD = pl.col("amount"), pl.col("fraud")
GROWN = grow_schema(
    SCHEMA, SCHEMA.model_copy(update={"columns": (*SCHEMA.columns, NumericColumn(name="risk"))})
)
ORDERS = pytest.mark.parametrize("names", [("older", "newer"), ("newer", "older")], ids="-".join)


@pytest.fixture
def bank(tmp_path):
    return StoredBank(tmp_path)


def create_backup(bank, name="backup"):
    assert copy_stored_rows(bank.config.state_directory, bank.directory / name)[1] == []


def restore_backups(bank, *names):
    for name in names or ["backup"]:
        assert restore_stored_rows(bank.config, bank.schema, bank.directory / name)[1] == []


def lose_disk(bank):
    shutil.rmtree(bank.config.state_directory)


def damage_batch(bank, batch_index):
    directory = bank.config.state_directory
    digest = load_manifest(directory).batches[batch_index].index_digest
    get_file_path(get_row_directory(directory), digest).write_bytes(b"damaged")


def list_risks(bank):
    return pl.concat(bank.load_rows().iterate_values(), how="diagonal")["risk"].to_list()


@pytest.mark.parametrize("withdrawing_side", ["bank", "backup"])
def test_withdrawal_covers_the_other_import_of_its_file_and_no_later_file(bank, withdrawing_side):
    bank.import_rows(DAY)
    if withdrawing_side == "backup":
        bank.withdraw_batch(1)
    create_backup(bank)
    lose_disk(bank)
    bank.import_rows(DAY.reverse())
    bank.import_rows(later := pl.concat([DAY[:50], NEXT_DAY]))
    if withdrawing_side == "bank":
        bank.withdraw_batch(1)

    restore_backups(bank, "backup", "backup")

    assert bank.list_rows() == describe_rows(later)


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_restore_keeps_the_later_reading_of_a_file(bank, is_disk_lost):
    bank.import_rows(rows := DAY.with_columns(fraud=0))
    path = bank.write_file(DAY.head(5).select(id=pl.col("id") + "x", transaction="id", fraud=1))
    bank.import_rows(path, "labels")
    create_backup(bank)
    if is_disk_lost:
        lose_disk(bank)
    options = bank.config.input
    bank.update_config(input=options.model_copy(update={"id_columns": ("transaction",)}))
    bank.import_rows(path, "labels", is_confirmed=True)
    bank.update_config(input=options)

    restore_backups(bank)

    assert bank.list_rows() == describe_rows(rows.head(5).with_columns(fraud=1), rows[5:])


def test_restore_keeps_the_reading_that_found_its_ids_in_another_spelling(bank):
    bank.schema = SCHEMA.model_copy(update={"version": 4})
    ids = [str(uuid.uuid5(uuid.NAMESPACE_OID, item)) for item in DAY["id"]]
    bank.import_rows(rows := DAY.with_columns(id=pl.Series(ids), fraud=0))
    path = bank.write_file(rows[:5].select(pl.col("id").str.to_uppercase(), fraud=1))
    bank.import_rows(path, "labels")
    create_backup(bank)
    lose_disk(bank)
    bank.import_rows(path, "labels")

    restore_backups(bank)

    assert bank.list_rows() == describe_rows(rows[:5].with_columns(fraud=1), rows[5:])


@ORDERS
@pytest.mark.parametrize("is_same_file", [False, True])
def test_added_values_survive_any_order_of_restores(bank, names, is_same_file):
    rows = DAY.with_columns(risk=AMOUNT * 2)
    bank.import_rows(path := bank.write_file(rows if is_same_file else DAY))
    create_backup(bank, "older")
    bank.schema = GROWN
    assert bank.import_rows(path if is_same_file else rows).filled_count == rows.height
    create_backup(bank, "newer")
    lose_disk(bank)

    restore_backups(bank, *names)

    assert list_risks(bank) == rows["risk"].to_list()


def test_newer_file_decides_an_added_value_when_files_are_read_again(bank):
    first, third = DAY.with_columns(risk=1.0), NEXT_DAY.with_columns(risk=1.0)
    paths = [bank.write_file(rows) for rows in (first, first[:5].with_columns(risk=6.0), third)]
    for bank.schema in (SCHEMA, GROWN):
        for path in paths:
            bank.import_rows(path)
    assert list_risks(bank) == [6] * 5 + [1] * 395

    assert bank.import_rows(bank.write_file(first, ".parquet")).is_redelivery
    assert bank.import_rows(first[:50]).ignored_count == 5
    assert list_risks(bank) == [6] * 5 + [1] * 395


def test_backup_without_rows_keeps_labels_deletions_and_withdrawals(bank):
    bank.import_rows(wrong := DAY.with_columns(AMOUNT + 1))
    bank.import_labels(DAY[:5], 1)
    bank.withdraw_batch(1)
    bank.delete_rows(DAY[5:10])
    create_backup(bank)
    lose_disk(bank)

    restore_backups(bank)

    assert bank.import_rows(wrong).is_redelivery
    bank.import_rows(DAY)
    assert bank.list_rows() == describe_rows(DAY[:5].with_columns(fraud=1), DAY[10:])


@ORDERS
@pytest.mark.parametrize("erasure", ["withdrawn_deletion", "expiry"])
def test_erased_rows_stay_erased_in_any_order_of_restores(bank, names, erasure):
    bank.import_rows(HISTORY)
    create_backup(bank, "older")
    if erasure == "expiry":
        bank.update_config(retention_days=5)
        bank.import_rows(DAY)
        bank.update_config(retention_days=None)
    else:
        bank.delete_rows(HISTORY[:5])
        bank.withdraw_batch(2)
    expected = bank.list_rows()
    create_backup(bank, "newer")
    lose_disk(bank)

    restore_backups(bank, *names)

    assert bank.list_rows() == expected and expected[0] != describe_rows(HISTORY)[0]


@pytest.mark.parametrize("remedy", ["restore", "repair"])
def test_overlapping_list_is_decided_again_once_the_reversal_is_back(bank, remedy):
    bank.import_rows(rows := DAY.with_columns(fraud=0))
    bank.import_labels(rows[:5], 1)
    bank.import_labels(rows[:1], 0)
    create_backup(bank)
    damage_batch(bank, 2)
    bank.import_labels(rows[:6], 1)

    restore_backups(bank) if remedy == "restore" else bank.import_labels(rows[:1], 0)

    assert bank.list_rows() == describe_rows(rows[:1], rows[1:6].with_columns(fraud=1), rows[6:])


@ORDERS
def test_list_that_arrived_during_damage_is_decided_again_in_any_order(bank, names):
    bank.import_rows(DAY.with_columns(fraud=1))
    bank.import_labels(DAY[:1], 0)
    create_backup(bank, "older")
    damage_batch(bank, 0)
    bank.import_labels(DAY[:5], 1)
    copy_stored_rows(bank.config.state_directory, bank.directory / "newer")
    lose_disk(bank)

    for name in names:
        restore_stored_rows(bank.config, bank.schema, bank.directory / name)

    assert bank.list_rows()[0][4] == 0


@pytest.mark.parametrize("is_same_file", [False, True])
def test_only_the_same_file_has_the_position_of_an_invalid_one(bank, is_same_file):
    bank.import_rows(DAY.with_columns(fraud=None))
    bank.update_config(labels_path=bank.write_file(DAY[:1].select("id", fraud=pl.lit("maybe"))))
    with pytest.raises(DataError):
        bank.import_configured_files()
    bank.import_labels(DAY[:1], 1)

    if is_same_file:
        options = {"fraud_values": ("sure",), "legitimate_values": ("maybe",)}
        bank.update_config(input=bank.config.input.model_copy(update=options))
    else:
        bank.write_file(DAY[:1].select("id", fraud=0)).replace(bank.config.labels_path)
    bank.import_configured_files()

    assert bank.list_rows()[0][4] == is_same_file


def test_repaired_batch_stays_forced(bank):
    bank.import_rows(DAY)
    bank.import_rows(DAY[:5].with_columns(FRAUD ^ 1))
    bank.import_rows(path := bank.write_file(DAY[:5]), is_forced=True)
    damage_batch(bank, 2)

    bank.import_rows(path)

    assert bank.list_rows() == describe_rows(DAY)


def test_forced_file_repairs_the_batch_of_its_content_in_another_format(bank):
    bank.import_rows(bank.write_file(DAY, ".parquet"))
    bank.import_rows(NEXT_DAY)
    bank.import_rows(path := bank.write_file(DAY.reverse()), is_forced=True)
    damage_batch(bank, 0)

    bank.import_rows(path)

    assert not bank.load_rows().history.damaged_batches


def test_repair_is_held_while_a_deletion_is_damaged(bank):
    bank.import_rows(DAY)
    bank.delete_rows(DAY[:5])
    damage_batch(bank, 0)
    damage_batch(bank, 1)

    with pytest.raises(DataHeldError, match="batch 2 is damaged"):
        bank.import_rows(DAY)


@pytest.mark.parametrize("event", ["redelivery", "restore", "command"])
def test_held_file_keeps_its_position(bank, event):
    bank.import_rows(HISTORY)
    create_backup(bank)
    lose_disk(bank)
    bank.import_rows(HISTORY[100:])
    bank.config.data_path.mkdir()
    (held := DAY.with_columns(age=None)).write_csv(path := bank.config.data_path / "a.csv")
    (corrected := DAY[:5].with_columns(AMOUNT + 1)).write_csv(bank.config.data_path / "b.csv")
    with pytest.raises(DataHeldError):
        bank.import_configured_files()

    if event == "redelivery":
        bank.write_file(held.reverse()).replace(path)
    elif event == "restore":
        restore_backups(bank)
    else:
        bank.import_rows(path, is_confirmed=True)
    bank.import_configured_files(is_confirmed=True)

    assert bank.list_rows()[-DAY.height :] == describe_rows(corrected, held[5:])


def test_start_deletes_the_erased_rows_that_a_crash_left(bank):
    DAY.write_csv(bank.config.data_path)
    bank.import_configured_files()
    directory = get_row_directory(bank.config.state_directory)
    old_files = {path: path.read_bytes() for path in directory.glob("*.parquet")}
    bank.delete_rows(DAY[:5])
    for path, content in old_files.items():
        path.write_bytes(content)

    bank.import_configured_files(verifies_batches=True)

    assert not any(path.exists() for path in old_files)


def test_repair_keeps_the_repeats_of_rows_that_were_stored_again_during_the_damage(bank):
    bank.import_rows(path := bank.write_file(DAY))
    bank.import_rows(pl.concat([DAY, NEXT_DAY]))
    damage_batch(bank, 0)
    number = bank.import_rows(DAY[5:]).batch.number
    bank.import_rows(path)

    bank.withdraw_batch(number)
    bank.withdraw_batch(1)

    assert bank.list_rows() == describe_rows(DAY, NEXT_DAY)


def test_restored_withdrawn_deletion_keeps_the_rows_that_a_later_file_repeats(bank):
    bank.import_rows(DAY)
    create_backup(bank, "older")
    bank.delete_rows(DAY[:5])
    bank.withdraw_batch(2)
    create_backup(bank, "newer")
    lose_disk(bank)
    restore_backups(bank, "older")
    bank.import_rows(pl.concat([DAY[2:], NEXT_DAY]))

    restore_backups(bank, "newer")

    assert bank.list_rows() == describe_rows(DAY[2:], NEXT_DAY)
