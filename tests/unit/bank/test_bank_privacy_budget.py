"""No row trains a second expert, whatever happens to the bank's files or to the record."""

import shutil
from datetime import timedelta
from types import SimpleNamespace

import polars as pl
import pytest

from ringvet.bank.experts import spent_rows
from ringvet.bank.experts.privacy_budget import BUDGET_DIRECTORY, BudgetStore, SubmissionId
from ringvet.bank.experts.training_jobs import MIN_UNSPENT_ROW_COUNT
from ringvet.model.experts.privacy import compute_mu
from ringvet.model.experts.rows import COUNT_SHARE
from tests.support.bank_privacy_budget import LATER_ROWS, NEW_ROWS, OLD_ROWS, Bank, count_classes
from tests.support.bank_rows import FIRST_DAY, generate_days

ID_CHOICES = pytest.mark.parametrize("id_columns", [("id",), ()], ids=["ids", "no_ids"])
FRAUD, TIME = pl.col("fraud"), pl.col("time")
FUTURE_ROWS = generate_days(50, 15)
RECOMPUTED_COLUMNS = {
    "amount": pl.col("amount").reverse(),
    "age": pl.col("age") + 1,
    "shop": pl.lit("b"),
    "time": TIME + timedelta(hours=31),
}
EDITS = {
    "reordered": OLD_ROWS.reverse(),
    "relabelled": OLD_ROWS.with_columns(FRAUD ^ 1),
    "rounded": OLD_ROWS.with_columns(pl.col("amount").round()),
    "recomputed": OLD_ROWS.with_columns(**RECOMPUTED_COLUMNS),
    "few_recomputed": pl.concat([OLD_ROWS[:3].with_columns(**RECOMPUTED_COLUMNS), OLD_ROWS[3:]]),
    "emptied": OLD_ROWS.with_columns(pl.when(pl.col("age") > 30).then(pl.col("amount", "age"))),
}


@pytest.fixture(autouse=True)
def set_clock(monkeypatch):
    """A lost record is noticed after LATER_ROWS, and before FUTURE_ROWS."""
    now = (FIRST_DAY + timedelta(47)).timestamp()
    monkeypatch.setattr(spent_rows, "time", SimpleNamespace(time=lambda: now))


class SmallBank(Bank):
    """Gets no expert from under 40 fraud rows, and sums the share of the budget that it spends."""

    spent_share = 0

    def create_expert(self, name, settings, dataset, previous):
        share = (compute_mu(settings.ensemble.epsilon, 1e-5) / compute_mu(8, 1e-5)) ** 2
        has_expert = dataset.fraud_count >= 40
        self.spent_share += share * (1 if has_expert else COUNT_SHARE)
        return super().create_expert(name, settings, dataset, previous) if has_expert else None


def create_trained_bank(directory, id_columns=("id",)):
    bank = Bank(directory, id_columns)
    bank.deliver_rows(OLD_ROWS)
    assert bank.class_counts == [count_classes(OLD_ROWS)]
    return bank


@pytest.mark.parametrize("edit", EDITS)
def test_edited_rows_with_ids_stay_spent_and_added_rows_keep_their_budget(tmp_path, edit):
    bank = create_trained_bank(tmp_path)
    bank.deliver_rows(pl.concat([EDITS[edit], NEW_ROWS]))

    assert bank.class_counts[1:] == [count_classes(NEW_ROWS)]


@pytest.mark.parametrize("edit", EDITS)
def test_added_rows_without_ids_train_only_while_every_spent_row_is_unchanged(tmp_path, edit):
    bank = create_trained_bank(tmp_path, ())
    bank.deliver_rows(pl.concat([EDITS[edit], NEW_ROWS]))

    is_unchanged = edit in ("reordered", "relabelled")
    assert bank.class_counts[1:] == [count_classes(NEW_ROWS)] * is_unchanged


@pytest.mark.parametrize("change", ["none", "edited", "absent"])
def test_declaring_ids_spends_no_row_twice(tmp_path, change):
    bank = create_trained_bank(tmp_path, ())
    old_rows = {"none": OLD_ROWS, "edited": EDITS["few_recomputed"], "absent": OLD_ROWS[2500:]}
    bank.deliver_rows(pl.concat([old_rows[change], NEW_ROWS]), id_columns=("id",))
    bank.deliver_rows(pl.concat([EDITS["recomputed"], FUTURE_ROWS]))

    expected = [NEW_ROWS, FUTURE_ROWS] if change == "none" else [FUTURE_ROWS]
    assert bank.class_counts[1:] == list(map(count_classes, expected))


def test_history_that_gets_its_ids_after_the_first_import_stays_spent(tmp_path):
    bank = create_trained_bank(tmp_path, ())
    bank.update_config(input=bank.config.input.model_copy(update={"id_columns": ("id",)}))
    bank.import_rows(NEW_ROWS)
    bank.train_expert()
    assert len(bank.list_rows()) == OLD_ROWS.height + NEW_ROWS.height

    bank.deliver_rows(EDITS["recomputed"])

    assert bank.class_counts[1:] == [count_classes(NEW_ROWS)]


def test_declaring_ids_keeps_what_a_training_without_an_expert_spent(tmp_path):
    bank = SmallBank(tmp_path, ())
    bank.deliver_rows(OLD_ROWS.head(300))
    bank.deliver_rows(OLD_ROWS.head(300), id_columns=("id",))
    bank.deliver_rows(EDITS["recomputed"])

    assert list(map(sum, bank.class_counts)) == [OLD_ROWS.height]
    assert bank.spent_share == pytest.approx(1, abs=0.005)


def test_rows_added_with_a_changed_input_option_train_an_expert(tmp_path):
    bank = create_trained_bank(tmp_path)
    options = {"time_zone": "Europe/Berlin", "unmarked_time_zone": "UTC"}
    bank.deliver_rows(pl.concat([OLD_ROWS, NEW_ROWS]), **options)

    assert bank.class_counts[1:] == [count_classes(NEW_ROWS)]


def test_rows_that_return_under_other_ids_stay_spent(tmp_path):
    bank = create_trained_bank(tmp_path)
    bank.deliver_rows(pl.concat([OLD_ROWS.with_columns(pl.col("id") + "x"), NEW_ROWS]))

    assert bank.class_counts[1:] == [count_classes(NEW_ROWS)]


@pytest.mark.parametrize("removal", ["withdrawal", "deletion", "retention"])
def test_rows_that_are_removed_and_return_stay_spent(tmp_path, removal):
    bank = create_trained_bank(tmp_path)
    if removal == "withdrawal":
        bank.withdraw_batch(1)
    elif removal == "deletion":
        bank.delete_rows(OLD_ROWS)
        bank.withdraw_batch(2)
    else:
        bank.update_config(retention_days=15)
    bank.import_rows(NEW_ROWS)
    assert len(bank.list_rows()) < NEW_ROWS.height + 20
    bank.update_config(retention_days=None)
    bank.import_rows(EDITS["recomputed"], is_forced=True, is_confirmed=True)
    bank.train_expert()

    assert len(bank.list_rows()) == OLD_ROWS.height + NEW_ROWS.height
    assert bank.class_counts[1:] == [count_classes(NEW_ROWS)]


def test_late_chargeback_reaches_an_expert(tmp_path):
    bank = Bank(tmp_path, label_delay_days=15)
    for rows, due_rows in ((OLD_ROWS, None), (NEW_ROWS, OLD_ROWS), (LATER_ROWS, NEW_ROWS)):
        if due_rows is not None:
            bank.import_labels(due_rows.filter(fraud=1), 1)
        bank.import_rows(rows.drop("fraud"))
        bank.import_labels(rows.filter(fraud=1).head(5), 1)
        bank.train_expert()

    fraud_count, legitimate_count = map(sum, zip(*bank.class_counts, strict=True))
    mature_rows = pl.concat([OLD_ROWS, NEW_ROWS]).filter(
        LATER_ROWS["time"].max() - timedelta(15) >= TIME
    )
    assert (fraud_count, legitimate_count) == count_classes(mature_rows)


@ID_CHOICES
def test_few_new_rows_keep_their_budget_until_there_are_enough(tmp_path, id_columns):
    bank = create_trained_bank(tmp_path, id_columns)
    bank.deliver_rows(pl.concat([OLD_ROWS, NEW_ROWS.head(MIN_UNSPENT_ROW_COUNT - 1)]))
    assert bank.latest.generation == 1

    bank.deliver_rows(rows := pl.concat([OLD_ROWS, NEW_ROWS, LATER_ROWS]))
    assert sum(bank.class_counts[1]) == NEW_ROWS.height + LATER_ROWS.height

    bank.deliver_rows(pl.concat([rows, generate_days(45, 15).head(2999)]))
    assert bank.latest.generation == 2
    assert len(set(bank.trained_rows)) == len(bank.trained_rows)


@ID_CHOICES
def test_training_that_gives_no_expert_is_not_repeated_on_the_same_rows(tmp_path, id_columns):
    bank = Bank(tmp_path, id_columns)
    bank.create_expert = lambda *_: None
    for _ in range(2):
        bank.deliver_rows(OLD_ROWS)

    assert bank.latest == SubmissionId(generation=1, digest=None)


@ID_CHOICES
@pytest.mark.parametrize("failure", ["empty_disk", "old_disk", "damaged_entry", "second_process"])
def test_incomplete_record_spends_every_past_row_and_no_later_one(tmp_path, id_columns, failure):
    """The rows of the lost entries return only after the bank has noticed the loss."""
    bank = create_trained_bank(tmp_path, id_columns)
    bank.deliver_rows(pl.concat([OLD_ROWS, NEW_ROWS]))
    first_path, second_path = sorted((bank.config.state_directory / BUDGET_DIRECTORY).iterdir())
    if failure in ("empty_disk", "old_disk"):
        second_path.unlink()
    if failure == "empty_disk":
        first_path.unlink()
    if failure == "damaged_entry":
        first_path.write_bytes(first_path.read_bytes()[:-1])
    if failure == "second_process":
        bank.latest = SubmissionId(generation=2, digest="0" * 64)
    shutil.rmtree(bank.config.state_directory / "rows")

    bank.deliver_rows(OLD_ROWS.head(200))
    bank.deliver_rows(rows := pl.concat([OLD_ROWS, NEW_ROWS, LATER_ROWS]))
    assert len(bank.class_counts) == 2

    bank.deliver_rows(pl.concat([rows, FUTURE_ROWS]))
    assert bank.class_counts[2:] == [count_classes(FUTURE_ROWS)]


def test_submissions_that_the_ledger_lost_are_offered_again_in_order(tmp_path):
    bank = create_trained_bank(tmp_path)
    bank.deliver_rows(NEW_ROWS)
    budget = BudgetStore(bank.config.state_directory)

    first = budget.find_successor(SubmissionId())
    second = budget.find_successor(first.header.submission)

    assert (first.expert, second.expert) == (b"expert 1", b"expert 2")
    assert budget.find_successor(second.header.submission) is None


@ID_CHOICES
def test_expert_trains_on_one_copy_of_each_fraud_row(tmp_path, id_columns):
    bank = Bank(tmp_path, id_columns)
    copies = [OLD_ROWS.filter(fraud=1).with_columns(pl.col("id") + suffix) for suffix in "abc"]
    bank.deliver_rows(pl.concat([OLD_ROWS, *copies]))

    assert bank.class_counts == [count_classes(OLD_ROWS)]


@ID_CHOICES
@pytest.mark.parametrize("step_row_count", [50, 150])
def test_growing_file_accumulates_rows_until_they_give_an_expert(
    tmp_path, id_columns, step_row_count
):
    bank, row_count = SmallBank(tmp_path, id_columns), 0
    while not bank.class_counts and row_count < 1500:
        row_count += step_row_count
        bank.deliver_rows(OLD_ROWS.head(row_count))

    assert bank.class_counts == [count_classes(OLD_ROWS.head(row_count))]
    assert 0.9 < bank.spent_share <= 1


@ID_CHOICES
@pytest.mark.parametrize("step_label_count", [2, 50])
def test_corrected_labels_reach_the_first_expert(tmp_path, id_columns, step_label_count):
    bank = SmallBank(tmp_path, id_columns)
    for fraud_count in range(0, 51, step_label_count):
        bank.deliver_rows(OLD_ROWS.with_columns(fraud=pl.int_range(pl.len()) < fraud_count))

    assert list(map(sum, bank.class_counts)) == [OLD_ROWS.height]
    assert 0.9 < bank.spent_share <= 1
