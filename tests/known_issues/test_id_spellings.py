"""Ids that an import does not recognise."""

import shutil
from uuid import NAMESPACE_OID, uuid5

import polars as pl

from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.bank.rows.id_keys import IdResolver
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.bank_rows import StoredBank, generate_days

pytestmark = BROKEN_PROMISE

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


def test_withdrawn_file_stays_out_when_it_is_sent_with_its_ids_in_another_spelling(tmp_path):
    bank, first, wrong = create_bank(tmp_path)
    bank.import_rows(first)
    bank.withdraw_batch(bank.import_rows(wrong).batch.number)
    bank.import_rows(wrong)
    assert bank.load_rows().index.height == first.height

    bank.import_rows(wrong.with_columns(pl.col("id").str.to_uppercase()))

    assert bank.load_rows().index.height == first.height, "promise: a withdrawn file stays out"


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
