"""Under schema version 4, a backup and a new store can hash two spellings of one id."""

import shutil

import polars as pl

from ringvet.bank.backup import create_bank_backup, restore_end_layers
from tests.known_issues.marks import BROKEN_PROMISE
from tests.unit.bank.test_id_spellings import create_bank

pytestmark = BROKEN_PROMISE


def test_restore_merges_rows_that_were_imported_again_in_another_spelling(tmp_path):
    bank, rows, _ = create_bank(tmp_path)
    bank.import_rows(rows.with_columns(pl.col("id").str.to_uppercase()))
    create_bank_backup(bank.config, tmp_path / "backup")
    shutil.rmtree(bank.config.state_directory)
    bank.import_rows(rows)

    restore_end_layers(bank.config, tmp_path / "backup")

    row_count = bank.load_rows().index.height
    assert row_count == rows.height, "promise: the spellings of one UUID are one id"
