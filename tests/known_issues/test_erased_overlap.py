"""A file whose labels are decided again lacks the overlap that a deletion has erased."""

import polars as pl

from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.bank_rows import StoredBank, generate_days

pytestmark = BROKEN_PROMISE


def test_reversal_survives_the_deletion_of_another_row_and_a_withdrawal(tmp_path):
    bank, rows = StoredBank(tmp_path), generate_days(0).with_columns(fraud=0)
    bank.import_rows(rows)
    number = bank.import_labels(rows[2:3], 0).batch.number
    bank.import_labels(rows[:2], 1)
    bank.import_rows(rows[:3].select("id").with_columns(fraud=pl.Series([0, 1, 0])), "labels")
    bank.delete_rows(rows[1:2])
    expected_rows = bank.list_rows()
    assert bank.load_rows().index["label"].sum() == 0

    bank.withdraw_batch(number)

    assert bank.list_rows() == expected_rows, "promise: a deletion changes no other row's label"
