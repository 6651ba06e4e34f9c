"""Which labels and values of a file apply, and how the others are reported."""

from datetime import date

import polars as pl
import pytest

from ringvet.bank import doctor
from ringvet.bank.rows.manifest import load_manifest
from ringvet.bank.rows.requests import DataHeldError
from ringvet.data.schema import CategoricalColumn
from tests.support.bank_rows import SCHEMA, StoredBank, describe_rows, generate_days

ROWS = generate_days(0).with_columns(fraud=pl.lit(None, pl.Int64))
HISTORY = generate_days(0, 10)
AMOUNT, FRAUD = pl.col("amount"), pl.col("fraud")


@pytest.fixture
def bank(tmp_path):
    return StoredBank(tmp_path)


def import_states(bank, kind, text, **columns):
    """Import a file with the label 1 for each upper-case letter of text, and 0 for the others."""
    rows = ROWS[[ord(letter) - ord("a") for letter in text.lower()]]
    rows = rows.with_columns(fraud=pl.Series([int(letter.isupper()) for letter in text]), **columns)
    return bank.import_rows(rows if kind == "rows" else rows.select("id", "fraud", *columns), kind)


def list_fraud_letters(bank):
    return "".join(chr(ord("A") + index) for index, row in enumerate(bank.list_rows()) if row[4])


def list_notices(bank):
    findings = doctor.check_stored_rows(bank.config)
    return [item.message for item in findings if item.cause == "data_ignored"]


@pytest.mark.parametrize(
    ("files", "expected", "ignored_count"),
    [
        pytest.param("labels:AB labels:bC labels:ABCD", "ACD", 1, id="weekly_list"),
        pytest.param("labels:A labels:a labels:B labels:ABC", "BC", 1, id="younger_overlap"),
        pytest.param("labels:ABCD labels:aB labels:ABCDE", "BCDE", 1, id="small_shared_part"),
        pytest.param("labels:ab rows:B labels:abC", "BC", 1, id="replaced_by_rows"),
        pytest.param("rows:AB labels:b labels:ABC", "AC", 1, id="stated_by_rows"),
        pytest.param("labels:ab labels:Abc labels:abcd", "", 0, id="exports_of_all_labels"),
        pytest.param("rows:ab rows:Abc rows:abcd", "", 0, id="exports_of_all_rows"),
        pytest.param("rows:ab rows:Abc rows:abd", "A", 1, id="older_export_of_rows"),
        pytest.param("rows:abc labels:A labels:B labels:aB", "B", 0, id="first_reversal"),
        pytest.param("labels:A labels:a labels:A", "A", 0, id="second_chargeback"),
        pytest.param("labels:A rows:a", "A", 1, id="first_zero"),
    ],
)
def test_replaced_label_returns_only_by_the_rules(bank, files, expected, ignored_count):
    if not files.startswith("rows:ab"):
        bank.import_rows(ROWS.head(5))
    for day, file in enumerate(files.split()):
        result = import_states(bank, *file.split(":"), exported_on=pl.lit(f"2025-02-0{day + 1}"))

    assert list_fraud_letters(bank) == expected
    assert result.ignored_count == len(result.notices) == ignored_count
    assert all(text.startswith("1 labels") and "--force" in text for text in result.notices)
    assert len(list_notices(bank)) == ignored_count


def test_equal_columns_in_another_format_and_order_are_a_redelivery_and_are_reported(bank):
    bank.import_rows(ROWS)
    labels = ROWS.head(2).select("id", "time", "amount", fraud=1, note=pl.Series(["x", None]))
    bank.import_rows(labels, "labels")
    bank.import_labels(labels, 0)

    result = bank.import_rows(bank.write_file(labels.reverse(), ".parquet"), "labels")

    assert (result.is_redelivery, result.ignored_count, list_fraud_letters(bank)) == (True, 2, "")
    assert "2 labels are ignored" in list_notices(bank)[0]


@pytest.mark.parametrize(
    ("text", "value"),
    [
        ("12,50", 12.5),
        ("NULL", None),
        ("", float("nan")),
        ("1", True),
        ("25/03/2026", date(2026, 3, 25)),
        ("03/25/2026", date(2026, 3, 25)),
        ("1e-05", 1e-5),
        ("7", 7.0),
        ("a  ", "a"),
    ],
)
def test_unread_value_is_the_same_as_text_and_as_a_typed_value(bank, text, value):
    labels = ROWS.head(1).select("id", fraud=1)
    bank.import_rows(labels.with_columns(note=pl.lit(text)), "labels")

    path = bank.write_file(labels.with_columns(note=pl.lit(value)), ".parquet")

    assert bank.import_rows(path, "labels").is_redelivery


def test_forced_import_clears_the_notice(bank):
    bank.import_rows(ROWS)
    bank.import_rows(ROWS.head(3).with_columns(AMOUNT + 1))
    result = bank.import_rows(path := bank.write_file(ROWS.head(5)))
    assert (result.changed_count, result.unchanged_count, result.ignored_count) == (0, 2, 3)
    assert "3 rows have values that another file replaced" in list_notices(bank)[0]

    assert bank.import_rows(path, is_forced=True).changed_count == 3
    assert list_notices(bank) == []


def test_first_zero_is_no_reason_to_hold_a_file(bank):
    bank.import_rows(ROWS)
    bank.import_labels(ROWS.head(25), 1)

    result = bank.import_rows(ROWS.with_columns(fraud=0))

    assert (result.changed_count, result.ignored_count) == (175, 25)
    assert "provisional" in result.notices[0]


def test_unmatched_labels_and_an_absent_label_column_are_reported(bank):
    bank.import_rows(HISTORY)

    assert "is that of a stored row" in bank.import_labels(generate_days(11), 1).notices[0]
    assert 'no column "fraud"' in bank.import_rows(generate_days(10).drop("fraud")).notices[0]
    assert not bank.import_rows(generate_days(12).with_columns(fraud=None)).notices
    assert len(list_notices(bank)) == 2


def test_code_in_another_spelling_is_the_same_value(bank):
    code = CategoricalColumn(name="shop", levels=("742", "5411"), code_type="integer")
    columns = tuple(code if item.name == "shop" else item for item in SCHEMA.columns)
    bank.schema = SCHEMA.model_copy(update={"columns": columns})
    bank.import_rows(rows := ROWS.with_columns(shop=pl.lit("0742")))
    bank.import_rows(corrected := rows.head(5).with_columns(AMOUNT + 1))

    assert bank.import_rows(rows.with_columns(shop=742)).is_redelivery
    result = bank.import_rows(rows.head(50).with_columns(shop=742))

    assert (result.changed_count, result.ignored_count) == (0, 5)
    assert bank.list_rows() == describe_rows(corrected, rows[5:])


@pytest.mark.parametrize(
    ("rows", "reason"),
    [(HISTORY, "reverses the labels"), (HISTORY.with_columns(fraud=None), "would be fraud")],
    ids=["labelled", "unlabelled"],
)
def test_inverted_file_of_labels_is_held(bank, rows, reason):
    bank.import_rows(rows)

    with pytest.raises(DataHeldError, match=f"{reason}.*import-labels --confirm"):
        bank.import_labels(HISTORY, FRAUD ^ 1)
    assert bank.list_rows() == describe_rows(rows)


def test_lists_of_chargebacks_and_of_reversals_are_not_held(bank):
    bank.import_rows((rows := generate_days(0, 30)).with_columns(fraud=0))

    assert bank.import_labels(fraud := rows.filter(fraud=1), 1).changed_count > 250
    assert bank.import_labels(fraud.head(40), 0).changed_count == 40


def test_withdrawal_decides_later_labels_again(bank):
    bank.import_rows(ROWS)
    number = import_states(bank, "labels", "AB").batch.number
    import_states(bank, "labels", "b")
    import_states(bank, "labels", "ABC")
    assert list_fraud_letters(bank) == "AC"

    bank.withdraw_batch(number)

    assert list_fraud_letters(bank) == "ABC"


def test_further_reading_of_a_file_claims_a_turn_and_an_erasure_does_not(bank):
    def get_sizes():
        return load_manifest(bank.config.state_directory).get_newest_batch_sizes()

    options, path = bank.config.input, bank.write_file(HISTORY)
    bank.update_config(input=options.model_copy(update={"fraud_values": ("0",)}))
    bank.import_rows(path)
    first_revision = max(get_sizes())
    bank.update_config(input=options)
    bank.import_rows(path, is_confirmed=True)
    ((revision, row_count),) = get_sizes().items()
    assert revision > first_revision and row_count == HISTORY.height
    assert sum(map(len, bank.load_rows().create_dataset().find_rows_after(1))) == HISTORY.height

    bank.delete_rows(HISTORY.head(1))
    bank.import_rows(HISTORY[10:20])
    assert max(get_sizes()) == revision


def test_erasure_keeps_the_options_of_the_last_file(bank):
    options = bank.config.input
    bank.update_config(input=options.model_copy(update={"missing_values": ("-1",)}))
    bank.import_rows(ROWS)
    bank.update_config(input=options)
    bank.import_rows(generate_days(1))

    bank.delete_rows(ROWS.head(1))

    assert load_manifest(bank.config.state_directory).find_newest_batch().input == options
