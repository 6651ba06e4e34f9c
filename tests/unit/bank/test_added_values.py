"""A bank's stored rows under a grown schema: they gain values, and keep their identity."""

import numpy as np
import polars as pl
import pytest

from ringvet.bank.experts.privacy_budget import EntryHeader, SubmissionId
from ringvet.bank.experts.spent_rows import RowMatcher
from ringvet.bank.rows.requests import DataHeldError
from ringvet.data.schema import NumericColumn
from ringvet.data.schema_growth import grow_schema
from tests.support.bank_rows import SCHEMA, StoredBank, generate_days

AMOUNT, AGE, SHOP, *TIMES = SCHEMA.columns
COLUMNS = AMOUNT, AGE, SHOP.model_copy(update={"levels": (*SHOP.levels, "d")}), *TIMES
GROWN = grow_schema(
    SCHEMA, SCHEMA.model_copy(update={"columns": (*COLUMNS, NumericColumn(name="risk"))})
)


def generate_rows(first_day, day_count=1):
    rows = generate_days(first_day, day_count)
    shop = pl.when(pl.col("age") > 75).then(pl.lit("d")).otherwise("shop")
    return rows.with_columns(shop=shop, risk=pl.col("age") / 32)


def read_encoded_rows(bank):
    rows = bank.load_rows()
    return rows.encoded[np.arange(rows.index.height)]


def list_held_out_rows(bank):
    _, held_out = bank.load_rows().create_dataset().split_rows(0.1)
    return held_out.get_first_rows(10**6, 10**6)[0][:, : len(SCHEMA.columns)].tolist()


@pytest.mark.parametrize("id_columns", [("id",), ()], ids=["ids", "no_ids"])
def test_unchanged_data_path_gives_its_values_and_keeps_held_out_rows_and_budget(
    tmp_path, id_columns
):
    bank, frame = StoredBank(tmp_path, id_columns), generate_rows(0, 5)
    bank.update_config(data_path=bank.write_file(frame))
    bank.import_configured_files()
    held_out_rows, is_spent = list_held_out_rows(bank), np.arange(frame.height) % 3 == 0
    header = EntryHeader(base=SubmissionId(), submission=SubmissionId(generation=1), epoch=0)
    entry = RowMatcher(bank.load_rows()).create_entry(header, is_spent, b"expert")

    bank.schema = GROWN.withhold_columns({5, 6})
    assert not bank.import_configured_files()
    assert not np.nan_to_num(read_encoded_rows(bank)[:, 5:]).any()
    bank.schema = GROWN
    assert read_encoded_rows(bank)[:, 5].astype(bool).tolist() == (frame["shop"] == "d").to_list()
    bank.import_configured_files()

    assert read_encoded_rows(bank)[:, 6].tolist() == frame["risk"].to_list()
    assert list_held_out_rows(bank) == held_out_rows
    shares = RowMatcher(bank.load_rows()).compute_shares([entry])
    assert shares.possible.tolist() == is_spent.tolist()
    assert not bank.import_configured_files()


def test_export_with_the_new_column_fills_old_rows_and_undoes_no_correction(tmp_path):
    bank, old, new = StoredBank(tmp_path), generate_rows(0), generate_rows(1)
    bank.import_rows(old.drop("risk"))
    bank.import_rows(old.head(1).drop("risk").with_columns(amount=1.0))
    bank.schema = GROWN
    bank.import_rows(generate_rows(2).drop("risk"))

    result = bank.import_rows(export_path := bank.write_file(pl.concat([old, new])))

    assert (result.new_count, result.changed_count) == (200, 0)
    expected = [*old["risk"][1:], *[np.nan] * 201, *new["risk"]]
    np.testing.assert_array_equal(read_encoded_rows(bank)[:, 6], expected)
    assert pl.concat(bank.load_rows().iterate_values(), how="diagonal")["amount"][199] == 1

    bank.import_rows(new.head(2).with_columns(risk=pl.Series([-1.0, None])))
    assert bank.import_rows(export_path).is_redelivery
    assert read_encoded_rows(bank)[400:402, 6].tolist() == [-1, new["risk"][1]]


def test_rows_of_a_withdrawn_batch_move_to_a_later_one_with_more_columns(tmp_path):
    bank, old, new = StoredBank(tmp_path), generate_rows(0).drop("risk"), generate_rows(1)
    number = bank.import_rows(old).batch.number
    bank.schema = GROWN
    bank.import_rows(pl.concat([old, new], how="diagonal"))

    bank.withdraw_batch(number)

    np.testing.assert_array_equal(read_encoded_rows(bank)[:, 6], [*new["risk"], *[np.nan] * 200])


def test_previous_file_restores_the_values_that_a_withdrawn_file_replaced(tmp_path):
    bank, rows = StoredBank(tmp_path), generate_rows(0)
    bank.schema = GROWN
    bank.import_rows(path := bank.write_file(rows))
    number = bank.import_rows(generate_rows(0, 2).with_columns(risk=-1.0)).batch.number
    bank.withdraw_batch(number)

    assert bank.import_rows(path).is_redelivery

    assert read_encoded_rows(bank)[:, 6].tolist() == rows["risk"].to_list()


def test_withdrawal_restores_the_added_values_that_its_file_replaced(tmp_path):
    bank, rows = StoredBank(tmp_path), generate_rows(0)
    bank.schema = GROWN
    bank.import_rows(rows)
    number = bank.import_rows(generate_rows(0, 2).with_columns(risk=-1.0)).batch.number

    bank.withdraw_batch(number)

    values = read_encoded_rows(bank)[:, 6].tolist()
    assert values == rows["risk"].to_list(), "promise: a withdrawal undoes its file"


def test_added_column_in_another_unit_is_held_and_an_absent_one_is_not(tmp_path):
    bank, history = StoredBank(tmp_path), generate_rows(0, 10)
    bank.import_rows(path := bank.write_file(history))
    bank.schema = GROWN
    bank.import_rows(path)

    with pytest.raises(DataHeldError, match="risk"):
        bank.import_rows(generate_rows(10, 2).with_columns(pl.col("risk") * 100))
    assert not bank.import_rows(generate_rows(10, 2).drop("risk")).warnings
    assert not bank.import_rows(generate_rows(12, 2)).warnings


def test_frequent_new_code_is_held_until_an_amendment_lists_it(tmp_path):
    bank = StoredBank(tmp_path)
    bank.import_rows(generate_days(0, 10))
    shop = SHOP.model_copy(update={"levels": (*SHOP.levels, "web-01")})
    rows = generate_days(10, 2).with_columns(shop=pl.lit("web-01"))
    with pytest.raises(DataHeldError, match="web-01"):
        bank.import_rows(rows)

    target = SCHEMA.model_copy(update={"columns": (AMOUNT, AGE, shop, *TIMES)})
    bank.schema = grow_schema(SCHEMA, target)

    assert bank.import_rows(rows).new_count == rows.height
