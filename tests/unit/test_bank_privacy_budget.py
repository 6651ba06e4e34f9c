"""No row trains a second expert, whatever happens to the data file or to the record."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import polars as pl
import pytest

from ringvet.bank.privacy_budget import BUDGET_DIRECTORY, PrivacyBudget, SubmissionId, store_entry
from ringvet.bank.training_jobs import MIN_UNSPENT_ROW_COUNT, create_budget_entry
from ringvet.consortium.config import BankConfig, ReplicaAddress
from ringvet.data.options import InputOptions
from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.config import MODEL_PRESETS
from ringvet.model.ensemble.expert_privacy import compute_mu
from ringvet.model.ensemble.expert_rows import COUNT_SHARE
from ringvet.vetting.settings import LearningSettings

SCHEMA = Schema(
    label="fraud", columns=(NumericColumn(name="x", center=0.5, scale=0.3), NumericColumn(name="y"))
)
SETTINGS = LearningSettings(data_schema=SCHEMA, model=MODEL_PRESETS["tiny"])


def generate_rows(seed, row_count=3000):
    rng = np.random.default_rng(seed)
    x, y, label = rng.random((3, row_count)).round(6)
    return pl.DataFrame({"x": x, "y": y, "fraud": label < 0.1})


OLD_ROWS, NEW_ROWS, LATER_ROWS = map(generate_rows, range(3))


def count_classes(frame):
    return frame["fraud"].sum(), (~frame["fraud"]).sum()


class Bank:
    """Stores and submits each entry, and records the rows that each expert was given."""

    def __init__(self, directory: Path):
        self.directory, self.latest = directory, SubmissionId()
        self.class_counts, self.trained_rows = [], []

    def create_expert(self, name, settings, dataset, previous):
        self.class_counts.append((dataset.fraud_count, dataset.legitimate_count))
        rows, _ = dataset.get_first_rows(dataset.row_count, dataset.row_count)
        self.trained_rows += map(tuple, rows.tolist())
        return f"expert {len(self.class_counts)}".encode()

    def load_rows(self, *frames, name="bank.csv", has_fingerprints=True, **options):
        path, frame = self.directory / name, pl.concat(frames)
        frame.write_csv(path) if path.suffix == ".csv" else frame.write_parquet(path)
        config = BankConfig(
            kit_directory=self.directory,
            state_directory=self.directory,
            replicas=(ReplicaAddress(name="replica", address="127.0.0.1:1"),),
            data_path=path,
            input=InputOptions(**options),
        )
        entry = create_budget_entry(
            "bank", config, SETTINGS, self.latest, 0, None, self.create_expert
        )
        if entry:
            entry = entry if has_fingerprints else replace(entry, fingerprints=None)
            store_entry(self.directory, entry)
            self.latest = entry.header.submission


class SmallBank(Bank):
    """Gets no expert from under 40 fraud rows, and sums the share of the budget that it spends."""

    spent_share = 0

    def create_expert(self, name, settings, dataset, previous):
        share = (compute_mu(settings.ensemble.epsilon, 1e-5) / compute_mu(8, 1e-5)) ** 2
        has_expert = dataset.fraud_count >= 40
        self.spent_share += share * (1 if has_expert else COUNT_SHARE)
        return super().create_expert(name, settings, dataset, previous) if has_expert else None


@pytest.fixture
def bank(tmp_path):
    bank = Bank(tmp_path)
    bank.load_rows(OLD_ROWS)
    assert bank.class_counts == [count_classes(OLD_ROWS)]
    return bank


@pytest.mark.parametrize(
    ("frame", "name"),
    [
        (OLD_ROWS.reverse(), "bank.csv"),
        (OLD_ROWS.with_columns(~pl.col("fraud")), "bank.csv"),
        (OLD_ROWS.select("fraud", "y", "x"), "bank.parquet"),
        (OLD_ROWS.with_columns(pl.col("x").round(5)), "bank.csv"),
        (OLD_ROWS.with_columns(x=NEW_ROWS["x"]), "bank.csv"),
        (pl.concat([OLD_ROWS, OLD_ROWS.with_columns(pl.col("x").round(5))]), "bank.csv"),
        (pl.concat([OLD_ROWS, *20 * [OLD_ROWS.filter("fraud")]]), "bank.csv"),
    ],
    ids=["reordered", "relabelled", "converted", "rounded", "recomputed", "both", "oversampled"],
)
def test_the_same_rows_get_no_new_budget(bank, frame, name):
    bank.load_rows(frame, name=name)

    assert bank.latest.generation == len(bank.class_counts) == 1


def test_conversion_to_float32_gives_old_rows_no_new_budget(bank):
    frame = pl.concat([OLD_ROWS, NEW_ROWS]).cast({pl.Float64: pl.Float32})
    bank.load_rows(frame, name="bank.parquet")

    assert bank.class_counts[1] == count_classes(NEW_ROWS)


def test_each_row_trains_one_expert_even_if_it_leaves_the_file_and_returns(bank):
    bank.load_rows(NEW_ROWS)
    frame = pl.concat([OLD_ROWS, NEW_ROWS, LATER_ROWS])
    bank.load_rows(frame.sample(fraction=1, shuffle=True, seed=0))

    assert bank.class_counts == list(map(count_classes, (OLD_ROWS, NEW_ROWS, LATER_ROWS)))
    assert len(set(bank.trained_rows)) == len(bank.trained_rows) == frame.height


def test_appended_copies_train_with_their_own_labels(bank):
    copies = OLD_ROWS.with_columns(~pl.col("fraud"))
    bank.load_rows(OLD_ROWS, copies)

    assert bank.class_counts[1] == count_classes(copies)


@pytest.mark.parametrize("is_shuffled", [False, True], ids=["newest_first", "shuffled"])
def test_old_label_never_trains_again_in_place_of_a_new_copy(bank, is_shuffled):
    frame, copies = OLD_ROWS, OLD_ROWS.with_columns(fraud=False)
    for seed in range(3):
        frame = pl.concat([copies, frame])
        bank.load_rows(frame.sample(fraction=1, shuffle=True, seed=seed) if is_shuffled else frame)

    assert bank.class_counts[1:] == 3 * [count_classes(copies)]


def test_few_new_rows_keep_their_budget_until_there_are_enough(bank):
    bank.load_rows(OLD_ROWS, NEW_ROWS.head(MIN_UNSPENT_ROW_COUNT - 1))
    assert bank.latest.generation == 1

    bank.load_rows(OLD_ROWS, NEW_ROWS, LATER_ROWS)
    assert sum(bank.class_counts[1]) == NEW_ROWS.height + LATER_ROWS.height

    bank.load_rows(OLD_ROWS, NEW_ROWS, LATER_ROWS, generate_rows(3, row_count=2999))
    assert bank.latest.generation == 2


def test_training_that_gives_no_expert_is_not_repeated_on_the_same_rows(tmp_path):
    bank = Bank(tmp_path)
    bank.create_expert = lambda *_: None
    for _ in range(2):
        bank.load_rows(OLD_ROWS)

    assert bank.latest == SubmissionId(generation=1, digest=None)


@pytest.mark.parametrize(
    "failure", ["empty_disk", "old_disk", "damaged_entry", "second_process", "other_options"]
)
def test_incomplete_record_spends_every_row_on_file_and_no_later_one(bank, failure):
    bank.load_rows(OLD_ROWS, NEW_ROWS)
    first_path, second_path = sorted((bank.directory / BUDGET_DIRECTORY).iterdir())
    if failure in ("empty_disk", "old_disk"):
        second_path.unlink()
    if failure == "empty_disk":
        first_path.unlink()
    if failure == "damaged_entry":
        first_path.write_bytes(first_path.read_bytes()[:-1])
    if failure == "second_process":
        bank.latest = SubmissionId(generation=2, digest="0" * 64)
    options = {"time_zone": "Asia/Tokyo"} if failure == "other_options" else {}

    bank.load_rows(OLD_ROWS.clear(), **options)
    bank.load_rows(OLD_ROWS, NEW_ROWS, LATER_ROWS, **options)
    assert len(bank.class_counts) == 2

    bank.load_rows(OLD_ROWS, NEW_ROWS, LATER_ROWS, newest_rows := generate_rows(3), **options)
    assert bank.class_counts[2:] == [count_classes(newest_rows)]


def test_submissions_that_the_ledger_lost_are_offered_again_in_order(bank):
    bank.load_rows(OLD_ROWS, NEW_ROWS)
    budget = PrivacyBudget(bank.directory)

    first = budget.find_successor(SubmissionId())
    second = budget.find_successor(first.header.submission)

    assert (first.expert, second.expert) == (b"expert 1", b"expert 2")
    assert budget.find_successor(second.header.submission) is None


def test_new_rows_beside_rounded_ones_keep_their_budget(bank):
    bank.load_rows(OLD_ROWS.with_columns(pl.col("x") + 1e-6), NEW_ROWS)

    assert bank.class_counts[1] == pytest.approx(count_classes(NEW_ROWS), rel=0.03)


def test_expert_trains_on_one_copy_of_each_fraud_row(tmp_path):
    bank = Bank(tmp_path)
    bank.load_rows(OLD_ROWS, *9 * [OLD_ROWS.filter("fraud")])

    assert bank.class_counts == [count_classes(OLD_ROWS)]


@pytest.mark.parametrize("step_row_count", [5, 60])
def test_growing_file_accumulates_rows_until_they_give_an_expert(tmp_path, step_row_count):
    bank, row_count = SmallBank(tmp_path), 0
    while not bank.class_counts and row_count < 600:
        row_count += step_row_count
        bank.load_rows(OLD_ROWS.head(row_count))

    assert bank.class_counts == [count_classes(OLD_ROWS.head(row_count))]
    assert 0.9 < bank.spent_share <= 1


@pytest.mark.parametrize("step_label_count", [1, 50])
def test_fraud_whose_label_arrives_late_reaches_an_expert(tmp_path, step_label_count):
    bank = SmallBank(tmp_path)
    for fraud_count in range(0, 51, step_label_count):
        bank.load_rows(OLD_ROWS.with_columns(fraud=pl.int_range(pl.len()) < fraud_count))

    assert list(map(sum, bank.class_counts)) == [OLD_ROWS.height]
    assert 0.9 < bank.spent_share <= 1


@pytest.mark.parametrize("is_rounded_at_upgrade", [False, True])
def test_entry_without_fingerprints_protects_its_rows_from_rounding(
    tmp_path, is_rounded_at_upgrade
):
    bank, rounded = Bank(tmp_path), OLD_ROWS.with_columns(pl.col("x").round(5))
    bank.load_rows(OLD_ROWS, has_fingerprints=False)

    bank.load_rows(rounded if is_rounded_at_upgrade else OLD_ROWS)
    bank.load_rows(rounded)

    assert bank.latest.generation == 1


def test_migration_to_fingerprints_spends_no_new_row(tmp_path):
    bank = Bank(tmp_path)
    bank.load_rows(OLD_ROWS, has_fingerprints=False)
    for _ in range(2):
        bank.load_rows(OLD_ROWS, NEW_ROWS)

    assert bank.class_counts[1:] == [count_classes(NEW_ROWS)]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_assumed_spent_entry_does_not_cover_a_later_loss(bank, is_deleted):
    bank.load_rows(NEW_ROWS)
    bank.load_rows(NEW_ROWS, time_zone="UTC")
    (path,) = bank.directory.glob("privacy-budget/1.*")
    path.unlink() if is_deleted else path.write_bytes(path.read_bytes()[:-1])

    for _ in range(2):
        bank.load_rows(OLD_ROWS, NEW_ROWS, time_zone="UTC")
    bank.load_rows(OLD_ROWS, NEW_ROWS, LATER_ROWS, time_zone="UTC")

    assert len(bank.class_counts) == 3
    assert len(set(bank.trained_rows)) == len(bank.trained_rows)
