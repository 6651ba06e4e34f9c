"""The bounds in "Rows that a bank cannot tell apart" of docs/threat-model.md."""

import shutil

import polars as pl
import pytest

from ringvet.bank.rows.requests import DataHeldError
from tests.support import bank_privacy_budget, bank_rows
from tests.support.bank_privacy_budget import NEW_ROWS, OLD_ROWS, Bank, count_classes


def test_corrected_options_replace_the_rows_and_leave_them_spent(tmp_path):
    bank = Bank(tmp_path)
    bank.deliver_rows(OLD_ROWS, fraud_values=("0",))
    bank.deliver_rows(OLD_ROWS, fraud_values=())

    assert bank.class_counts == [count_classes(OLD_ROWS)[::-1]]
    assert bank.list_rows() == bank_rows.describe_rows(OLD_ROWS)


def test_short_replacement_without_ids_is_held_below_85_percent(tmp_path):
    bank = Bank(tmp_path, ())
    bank.deliver_rows(OLD_ROWS)
    NEW_ROWS.head(2549).write_csv(bank.config.data_path)
    with pytest.raises(DataHeldError, match="2,549 rows, against 3,000"):
        bank.import_configured_files()

    NEW_ROWS.head(2550).write_csv(bank.config.data_path)
    assert bank.import_configured_files()[0].new_count == 2550


@pytest.mark.parametrize("id_columns", [("id",), ()])
def test_edited_copy_beside_its_original_spends_one_more_budget(tmp_path, id_columns):
    bank = Bank(tmp_path, id_columns)
    bank.deliver_rows(OLD_ROWS)
    copies = OLD_ROWS.with_columns(pl.col("id") + "x", pl.col("amount") + 1)
    for _ in range(2):
        bank.deliver_rows(pl.concat([OLD_ROWS, copies]))

    assert bank.class_counts == [count_classes(OLD_ROWS)] * 2


def test_lost_record_without_times_covers_the_rows_that_are_stored_then(tmp_path, monkeypatch):
    schema = bank_rows.SCHEMA.model_copy(update={"columns": bank_rows.SCHEMA.columns[:3]})
    monkeypatch.setattr(bank_rows, "SCHEMA", schema)
    settings = bank_rows.SETTINGS.model_copy(update={"data_schema": schema})
    monkeypatch.setattr(bank_privacy_budget, "SETTINGS", settings)
    bank = Bank(tmp_path)
    bank.deliver_rows(rows := pl.concat([OLD_ROWS, NEW_ROWS]))
    shutil.rmtree(bank.config.state_directory)

    bank.deliver_rows(OLD_ROWS)
    bank.deliver_rows(rows)

    assert len(bank.class_counts) == 2 and 0 < sum(bank.class_counts[1]) <= NEW_ROWS.height
