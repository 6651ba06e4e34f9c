"""Edited rows get no second privacy budget, whatever else the file holds."""

from itertools import combinations

import numpy as np
import polars as pl
import pytest

from ringvet.bank.privacy_budget import SubmissionId
from ringvet.bank.row_fingerprints import RowFingerprints
from ringvet.data.schema import NumericColumn, Schema
from tests.unit import test_bank_privacy_budget as budget_tests
from tests.unit.test_bank_privacy_budget import NEW_ROWS, OLD_ROWS, Bank

ROW_COUNT, EDITED_ROW_COUNT = 3000, 60


def use_columns(monkeypatch, column_count):
    columns = tuple(NumericColumn(name=f"c{index}") for index in range(column_count))
    schema = Schema(label="fraud", columns=columns)
    settings = budget_tests.SETTINGS.model_copy(update={"data_schema": schema})
    monkeypatch.setattr(budget_tests, "SETTINGS", settings)


def generate_rows(seed, column_count=16):
    """The first EDITED_ROW_COUNT rows are fraud. Columns from c16 on have few distinct values."""
    values = np.random.default_rng(seed).normal(size=(column_count, ROW_COUNT)).round(4)
    values[16:] = values[16:].round(1)
    columns = {f"c{index}": column for index, column in enumerate(values)}
    return pl.DataFrame(columns | {"fraud": np.arange(ROW_COUNT) < EDITED_ROW_COUNT})


def recompute_columns(frame, indexes):
    other = generate_rows(99, frame.width - 1).head(frame.height)
    return frame.with_columns(other[f"c{index}"] for index in indexes)


def count_trained_rows(bank):
    return sum(map(sum, bank.class_counts))


@pytest.mark.parametrize(
    ("duplicate_count", "fraud_copy_count", "column_indexes"),
    [(200, 1, range(0, 16, 4)), (0, 3, [0]), (200, 3, range(0, 16, 4))],
    ids=["legitimate", "fraud", "both"],
)
def test_duplicate_rows_do_not_hide_edited_ones(
    tmp_path, monkeypatch, duplicate_count, fraud_copy_count, column_indexes
):
    use_columns(monkeypatch, 16)
    bank, old_rows, new_rows = Bank(tmp_path), generate_rows(0), generate_rows(1)
    fraud, legitimate = old_rows.head(EDITED_ROW_COUNT), old_rows.slice(EDITED_ROW_COUNT)
    legitimate = pl.concat([legitimate, legitimate.head(duplicate_count)])
    bank.load_rows(legitimate, *fraud_copy_count * [fraud])
    edited = recompute_columns(fraud, column_indexes)
    bank.load_rows(legitimate, *fraud_copy_count * [edited], new_rows)

    fraud_count, legitimate_count = bank.class_counts[1]
    assert fraud_count <= EDITED_ROW_COUNT
    assert legitimate_count > 0.95 * ROW_COUNT


def test_columns_with_few_values_identify_rows_after_16_others_are_recomputed(
    tmp_path, monkeypatch
):
    use_columns(monkeypatch, 30)
    bank, old_rows = Bank(tmp_path), generate_rows(0, 30)
    bank.load_rows(old_rows)
    bank.load_rows(edited := recompute_columns(old_rows, range(16)))
    assert count_trained_rows(bank) == ROW_COUNT

    bank.load_rows(edited, generate_rows(1, 30))
    assert 1.95 * ROW_COUNT < count_trained_rows(bank) <= 2 * ROW_COUNT


def test_stored_fingerprints_of_16_columns_are_extended_from_the_data_file(tmp_path, monkeypatch):
    def keep_16_columns(codes):
        fingerprints = from_codes(codes)
        return RowFingerprints(fingerprints.column_indexes[:16], fingerprints.codes[:16])

    use_columns(monkeypatch, 30)
    bank, old_rows, from_codes = Bank(tmp_path), generate_rows(0, 30), RowFingerprints.from_codes
    with monkeypatch.context() as patch:
        patch.setattr(RowFingerprints, "from_codes", keep_16_columns)
        bank.load_rows(old_rows)
    bank.load_rows(old_rows, new_rows := generate_rows(1, 30))
    bank.load_rows(recompute_columns(old_rows, range(16)), new_rows)

    assert 1.95 * ROW_COUNT < count_trained_rows(bank) <= 2 * ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rows have no identifier")
def test_rows_with_every_column_recomputed_get_no_new_budget(tmp_path, monkeypatch):
    use_columns(monkeypatch, 16)
    bank, old_rows = Bank(tmp_path), generate_rows(0)
    bank.load_rows(old_rows)
    bank.load_rows(recompute_columns(old_rows, range(16)))

    assert count_trained_rows(bank) == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk holds the spent rows")
@pytest.mark.parametrize("is_ledger_restored", [False, True])
def test_spent_rows_get_no_new_budget_after_their_record_is_lost(tmp_path, is_ledger_restored):
    first_bank, second_bank = Bank(tmp_path / "first"), Bank(tmp_path / "second")
    for bank in (first_bank, second_bank):
        bank.directory.mkdir()
    first_bank.load_rows(OLD_ROWS)
    second_bank.latest = SubmissionId() if is_ledger_restored else first_bank.latest
    second_bank.load_rows(NEW_ROWS)
    second_bank.load_rows(NEW_ROWS, OLD_ROWS)

    assert not set(first_bank.trained_rows) & set(second_bank.trained_rows)


def test_rows_that_differ_in_one_column_do_not_hide_edited_ones(tmp_path, monkeypatch):
    use_columns(monkeypatch, 16)
    bank, old_rows = Bank(tmp_path), generate_rows(0)
    fraud, legitimate = old_rows.head(EDITED_ROW_COUNT), old_rows.slice(EDITED_ROW_COUNT)
    split_payments = recompute_columns(legitimate.tail(200), [0])
    bank.load_rows(legitimate, split_payments, fraud)
    bank.load_rows(legitimate, split_payments, recompute_columns(fraud, [0]), generate_rows(1))

    fraud_count, legitimate_count = bank.class_counts[1]
    assert fraud_count <= EDITED_ROW_COUNT
    assert legitimate_count > 0.95 * ROW_COUNT


def add_split_payments(frame):
    return pl.concat([frame, frame.tail(500).with_columns(pl.col("c0") / 2 + 1)])


@pytest.mark.parametrize(
    ("edited_count", "column_indexes", "retained_count"),
    [
        (1, [0], ROW_COUNT),
        (EDITED_ROW_COUNT, [0], ROW_COUNT),
        (EDITED_ROW_COUNT, [0], 0),
        (20, [0, 5, 9], ROW_COUNT),
        (EDITED_ROW_COUNT, [0, 5, 9], ROW_COUNT // 2),
        pytest.param(
            EDITED_ROW_COUNT,
            [0, 5, 9],
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no retained row measures chance matches"
            ),
        ),
    ],
)
def test_split_payments_among_old_and_added_rows_do_not_hide_edited_ones(
    tmp_path, monkeypatch, edited_count, column_indexes, retained_count
):
    use_columns(monkeypatch, 16)
    bank = Bank(tmp_path)
    old_rows, new_rows = (add_split_payments(generate_rows(seed)) for seed in (0, 1))
    bank.load_rows(old_rows)
    edited = recompute_columns(old_rows.head(edited_count), column_indexes)
    bank.load_rows(edited, old_rows.slice(edited_count, retained_count), new_rows)

    fraud_count, legitimate_count = bank.class_counts[1]
    assert fraud_count <= EDITED_ROW_COUNT
    assert legitimate_count > 0.95 * new_rows.height


@pytest.mark.parametrize("column_count", [2, 3, 4])
@pytest.mark.parametrize("edited_count", [1, 5])
def test_few_edited_rows_of_a_narrow_schema_get_no_new_budget(
    tmp_path, monkeypatch, column_count, edited_count
):
    use_columns(monkeypatch, column_count)
    bank, old_rows = Bank(tmp_path), generate_rows(0, column_count)
    bank.load_rows(old_rows)
    edited = recompute_columns(old_rows.head(edited_count), [0])
    new_rows = generate_rows(1, column_count).with_columns(fraud=False)
    bank.load_rows(edited, old_rows.slice(edited_count), new_rows)

    fraud_count, legitimate_count = bank.class_counts[1]
    assert fraud_count == 0
    assert legitimate_count > 0.99 * ROW_COUNT


@pytest.mark.parametrize("column_indexes", list(combinations(range(5), 2)), ids=str)
def test_any_two_of_five_coarse_columns_may_be_recomputed(column_indexes):
    old_codes, other_codes = np.random.default_rng(0).integers(
        200, size=(2, ROW_COUNT, 5), dtype=np.uint16
    )
    is_edited = np.isin(np.arange(5), column_indexes)
    fingerprints = RowFingerprints.from_codes(old_codes)

    assert fingerprints.mask_matches(np.where(is_edited, other_codes, old_codes)[:100]).all()


@pytest.mark.parametrize("filled_count", [10, ROW_COUNT])
def test_rows_whose_missing_values_are_filled_get_no_new_budget(
    tmp_path, monkeypatch, filled_count
):
    use_columns(monkeypatch, 16)
    bank, rows = Bank(tmp_path), generate_rows(0).with_columns(fraud=True)
    is_present = np.random.default_rng(2).random((16, ROW_COUNT)) > 0.4
    old_rows = rows.with_columns(
        pl.when(pl.Series(mask)).then(f"c{index}") for index, mask in enumerate(is_present)
    )
    bank.load_rows(old_rows)
    new_rows = generate_rows(1).with_columns(fraud=False)
    bank.load_rows(old_rows.head(filled_count).fill_null(0), old_rows.slice(filled_count), new_rows)

    fraud_count, legitimate_count = bank.class_counts[1]
    assert fraud_count == 0
    assert legitimate_count > 0.95 * ROW_COUNT


@pytest.mark.parametrize(
    ("old_value", "new_value"),
    [(-999.0, None), (0.0, "real"), ("real", None)],
    ids=["sentinel_emptied", "zero_filled", "value_emptied"],
)
def test_rows_with_scattered_placeholders_get_no_new_budget(
    tmp_path, monkeypatch, old_value, new_value
):
    use_columns(monkeypatch, 16)
    bank, rows = Bank(tmp_path), generate_rows(0).with_columns(fraud=True)
    is_kept = np.random.default_rng(2).random((16, ROW_COUNT)) > 0.4

    def replace_cells(value):
        if value == "real":
            return rows
        return rows.with_columns(
            pl.when(pl.Series(mask)).then(f"c{index}").otherwise(value)
            for index, mask in enumerate(is_kept)
        )

    bank.load_rows(replace_cells(old_value))
    bank.load_rows(replace_cells(new_value), generate_rows(1).with_columns(fraud=False))

    fraud_count, legitimate_count = bank.class_counts[1]
    assert fraud_count == 0
    assert legitimate_count > 0.95 * ROW_COUNT
