"""Under schema version 4, an id in another spelling undoes no deletion and no withdrawal."""

import shutil
from uuid import NAMESPACE_OID, uuid5

import polars as pl
import pytest

from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.bank.rows.id_keys import IdResolver
from ringvet.bank.rows.removal import delete_rows
from ringvet.bank.rows.store import open_store
from tests.support.bank_rows import StoredBank, generate_days

ID_KEY, SCHEMA_VERSION = bytes(32), 4


def resolve_ids(ids, known_keys=()):
    resolver = IdResolver(ID_KEY, SCHEMA_VERSION, pl.Series(known_keys, dtype=pl.UInt64))
    return resolver.resolve_keys(pl.DataFrame({"id": ids}))


def create_bank(directory):
    """Return a bank, and two days of rows whose ids are UUIDs."""
    bank = StoredBank(directory)
    bank.schema = bank.schema.model_copy(update={"version": SCHEMA_VERSION})
    first, second = (
        (rows := generate_days(day)).with_columns(
            id=pl.Series([str(uuid5(NAMESPACE_OID, str(item))) for item in rows["id"]])
        )
        for day in (0, 1)
    )
    return bank, first, second


def test_one_stored_id_in_a_rare_spelling_is_found_in_a_large_file():
    uuids = [uuid5(NAMESPACE_OID, str(index)) for index in range(20_000)]
    stored_keys, ids = resolve_ids([uuids[1].hex.upper()]), list(map(str, uuids))
    assert resolve_ids(ids[:500], stored_keys)[1] == stored_keys[0]

    key = resolve_ids(ids, stored_keys)[1]

    assert key == stored_keys[0], "promise: the spellings of one UUID are one id"


@pytest.mark.parametrize("is_store_canonical", [False, True])
def test_store_finds_one_id_in_another_spelling_in_a_large_file(tmp_path, is_store_canonical):
    bank, rows = create_bank(tmp_path)[0], generate_days(0, 20).drop("id").with_row_index("id", 1)
    plain, padded = (rows.with_columns(id=pl.format(text, "id")) for text in ("{}", "{}.000"))
    stored, later = (plain, padded) if is_store_canonical else (padded, plain)
    bank.import_rows(stored[:200])

    bank.import_rows(pl.concat([later[200:201], later[1:2], later[201:]]), is_confirmed=True)

    assert bank.load_rows().index.height == rows.height


def test_withdrawn_file_stays_out_when_it_is_sent_with_its_ids_in_another_spelling(tmp_path):
    bank, first, wrong = create_bank(tmp_path)
    bank.import_rows(first)
    bank.withdraw_batch(bank.import_rows(wrong).batch.number)
    bank.import_rows(wrong)
    assert bank.load_rows().index.height == first.height

    bank.import_rows(wrong.with_columns(pl.col("id").str.to_uppercase()))

    assert bank.load_rows().index.height == first.height, "promise: a withdrawn file stays out"
    bank.import_rows(
        wrong.with_columns(pl.col("id").str.to_uppercase(), amount=pl.col("amount") + 1)
    )
    assert bank.load_rows().index.height == first.height + wrong.height


def test_restore_keeps_a_deletion_whose_ids_have_another_spelling(tmp_path):
    bank, first, second = create_bank(tmp_path)
    bank.import_rows(first)
    create_bank_backup(bank.config, tmp_path / "backup")
    shutil.rmtree(bank.config.state_directory)
    bank.import_rows(second)
    bank.delete_rows(first.head(10))
    bank.delete_rows(first.tail(10).with_columns(pl.col("id").str.to_uppercase()))

    restore_end_layers(bank.config, tmp_path / "backup")

    deleted_count = first.height + second.height - bank.load_rows().index.height
    assert deleted_count >= 10
    assert deleted_count == 20, "promise: a restore undoes no deletion"


def test_restore_keeps_a_deletion_of_ids_that_the_backup_has_in_a_rare_spelling(tmp_path):
    bank, first, second = create_bank(tmp_path)
    bank.import_rows(first.with_columns(pl.col("id").str.replace_all("-", "").str.to_uppercase()))
    create_bank_backup(bank.config, tmp_path / "backup")
    shutil.rmtree(bank.config.state_directory)
    bank.import_rows(second)
    bank.delete_rows(first.head(10))

    restore_end_layers(bank.config, tmp_path / "backup")

    assert bank.load_rows().index.height == first.height + second.height - 10


def test_restore_brings_back_no_row_of_a_withdrawn_deletion_in_another_spelling(tmp_path):
    bank, first, second = create_bank(tmp_path)
    bank.import_rows(first)
    create_bank_backup(bank.config, tmp_path / "backup")
    shutil.rmtree(bank.config.state_directory)
    bank.import_rows(second)
    upper = first.head(10).with_columns(pl.col("id").str.to_uppercase())
    with open_store(bank.config, bank.schema) as store:
        number = delete_rows(store, bank.write_file(upper)).batch.number
        store.commit()
    bank.withdraw_batch(number)

    restore_end_layers(bank.config, tmp_path / "backup")

    assert bank.load_rows().index.height == first.height + second.height - 10
    bank.import_rows(first.head(10), is_confirmed=True)
    assert bank.load_rows().index.height == first.height + second.height


def test_aliases_of_a_deletion_are_not_counted_and_resolve_no_id_after_its_withdrawal(tmp_path):
    bank, first, second = create_bank(tmp_path)
    bank.import_rows(first)
    upper = second.head(10).with_columns(pl.col("id").str.to_uppercase())
    results = []
    for rows in (second.head(10), upper):
        with open_store(bank.config, bank.schema) as store:
            results.append(delete_rows(store, bank.write_file(rows)))
            store.commit()
    assert [(item.new_count, item.batch.reported_count) for item in results] == [(10, 10)] * 2

    for result in results:
        bank.withdraw_batch(result.batch.number)
    bank.import_rows(second.drop("fraud"), is_confirmed=True)
    bank.import_labels(upper, 1, is_confirmed=True)

    assert bank.load_rows().index.tail(second.height)["label"].sum() == 10


def test_deletion_of_a_decimal_id_spares_a_later_id_with_another_scale(tmp_path):
    bank, first, second = create_bank(tmp_path)
    bank.import_rows(first)
    bank.delete_rows(pl.DataFrame({"id": ["7.1"]}))

    bank.import_rows(second.head(1).with_columns(id=pl.lit("7.10")), is_confirmed=True)

    assert bank.load_rows().index.height == first.height + 1
