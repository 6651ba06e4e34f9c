"""Confirmed fraud that the experts miss becomes a pattern, within each row's privacy budget."""

import itertools
import shutil
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
import torch

from ringvet.bank.experts import pattern_jobs, pattern_publication, privacy_budget
from ringvet.bank.experts.pattern_jobs import create_pattern_record
from ringvet.bank.experts.pattern_publication import create_pattern_entry
from ringvet.bank.experts.pattern_records import PatternRecord
from ringvet.bank.experts.privacy_budget import (
    BUDGET_DIRECTORY,
    BudgetStore,
    SubmissionId,
    store_entry,
    store_pattern_record,
)
from ringvet.bank.experts.spent_rows import RowMatcher
from ringvet.bank.experts.training_jobs import create_budget_entry
from ringvet.bank.rows.manifest import SECONDS_PER_DAY
from ringvet.data.encoding import encode_features
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.format import extract_patterns
from ringvet.model.experts.privacy import GaussianMechanism
from ringvet.model.experts.rows import LEGITIMATE_SHARE
from ringvet.model.patterns.surge import COUNT_SHARE
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank, generate_days

LAYOUT = BinLayout(SCHEMA.level_counts)
OLD_ROWS = generate_days(0, 20)
ID_CHOICES = pytest.mark.parametrize("id_columns", [("id",), ()], ids=["ids", "no_ids"])


def create_wave(day, row_count=100, amount=300, label=1):
    amounts = amount * np.random.default_rng(day).uniform(1, 1.3, row_count)
    return generate_days(day, rows_per_day=row_count).with_columns(
        amount=amounts.round(2), shop=pl.lit("c"), fraud=pl.lit(label, pl.Int64)
    )


def create_constant_expert(logit):
    return Expert(torch.zeros(LAYOUT.bin_count, 1), torch.tensor([logit])).to_bytes()


@pytest.fixture(autouse=True)
def seed_noise(monkeypatch):
    seeds = itertools.count()
    token_bytes = lambda _: str(next(seeds)).encode()  # noqa: E731
    monkeypatch.setattr(pattern_jobs, "secrets", SimpleNamespace(token_bytes=token_bytes))


class Bank(StoredBank):
    """Takes the steps of BackgroundTrainer, in a ring that accepts every expert."""

    def __init__(self, directory, id_columns=("id",), rows=OLD_ROWS, **fields):
        super().__init__(directory, id_columns, **fields)
        self.latest, self.expert, self.datasets, self.other_experts = SubmissionId(), None, [], []
        self.file_rows = rows.clear()
        self.deliver_rows(rows)

    def create_expert(self, name, settings, dataset, previous):
        self.datasets.append(dataset)
        return create_constant_expert(-5.0)

    def deliver_rows(self, rows):
        self.file_rows = pl.concat([self.file_rows, rows], how="vertical_relaxed")
        self.file_rows.write_csv(self.config.data_path)
        self.import_configured_files(is_confirmed=True)
        self.update_expert()

    def deliver_labels(self, rows, label):
        self.import_labels(rows, label, is_confirmed=True)
        self.update_expert()

    def load_budget(self):
        return BudgetStore(self.config.state_directory)

    def check_rows(self):
        arguments = self.latest.generation, self.other_experts, self.expert, 1
        if record := create_pattern_record(self.config, SETTINGS, *arguments):
            store_pattern_record(self.config.state_directory, record)

    def update_expert(self):
        if self.load_budget().needs_migration(self.load_rows().manifest.has_only_ids):
            self.train_expert()
        self.check_rows()
        lifetime_days = self.config.pattern_lifetime_days
        self.submit_entry(
            create_pattern_entry(
                self.load_budget(), self.latest, 0, self.expert, LAYOUT, lifetime_days
            )
        )
        self.train_expert()

    def train_expert(self):
        arguments = self.latest, 0, self.expert, self.create_expert
        self.submit_entry(create_budget_entry("a", self.config, SETTINGS, *arguments))

    def submit_entry(self, entry):
        if entry:
            store_entry(self.config.state_directory, entry)
            self.latest, self.expert = entry.header.submission, entry.expert or self.expert

    def count_patterns(self):
        return len(extract_patterns(self.expert))

    def measure_hit_rate(self, rows):
        patterns = ExpertSet([self.expert], SCHEMA.level_counts).patterns
        return (patterns.compute_logits(encode_features(rows, SCHEMA)).max(1) > 3).mean()

    def count_used_rows(self, use):
        return sum(len(item.row_hashes.get(use, ())) for item in self.load_budget().pattern_records)


@ID_CHOICES
def test_wave_of_fraud_alone_gives_a_pattern_that_recalls_later_rows(tmp_path, id_columns):
    bank = Bank(tmp_path, id_columns)
    assert (bank.latest.generation, bank.count_patterns()) == (1, 0)

    bank.deliver_rows(create_wave(20))

    assert (bank.latest.generation, bank.count_patterns(), len(bank.datasets)) == (2, 1, 1)
    assert bank.measure_hit_rate(create_wave(21)) > 0.9
    assert bank.measure_hit_rate(generate_days(30, 20)) < 0.005
    assert bank.load_budget().is_complete(bank.latest, 0)


def test_fraud_on_a_day_of_unlabelled_rows_does_not_wait_for_label_delay_days(tmp_path):
    bank, wave = Bank(tmp_path), create_wave(20)
    rows = pl.concat([generate_days(21, rows_per_day=900), wave])
    bank.deliver_rows(rows.with_columns(fraud=pl.lit(None, pl.Int64)))

    bank.deliver_labels(wave, 1)

    assert bank.measure_hit_rate(create_wave(22)) > 0.9


def test_rows_of_several_imports_add_up_and_are_counted_once(tmp_path):
    bank = Bank(tmp_path)

    for day in (20, 21):
        assert not bank.count_patterns()
        bank.deliver_rows(create_wave(day, 32))

    assert bank.count_patterns() == 1
    assert bank.count_used_rows("counted") == bank.count_used_rows("fitted") == 64


def test_continuing_wave_spends_no_second_pattern(tmp_path):
    bank = Bank(tmp_path)

    for day in range(20, 24):
        bank.deliver_rows(create_wave(day))

    assert (bank.latest.generation, bank.count_used_rows("fitted")) == (2, 100)


@pytest.mark.parametrize(("catching_count", "pattern_count"), [(1, 1), (2, 0)])
def test_only_more_experts_than_may_be_malicious_prevent_a_pattern(
    tmp_path, catching_count, pattern_count
):
    bank = Bank(tmp_path)
    bank.other_experts = [create_constant_expert(9.0)] * catching_count + [b"invalid"]

    bank.deliver_rows(create_wave(20))

    assert bank.count_patterns() == pattern_count


def test_fraud_with_nothing_in_common_gives_an_empty_generation(tmp_path):
    bank = Bank(tmp_path)

    bank.deliver_rows(generate_days(20, rows_per_day=100).with_columns(fraud=pl.lit(1, pl.Int64)))

    assert (bank.latest, bank.count_patterns()) == (SubmissionId(generation=2), 0)


def test_row_that_an_expert_read_as_legitimate_can_join_a_pattern(tmp_path):
    wave = create_wave(20, label=0)
    bank = Bank(tmp_path, rows=pl.concat([OLD_ROWS, wave]))

    bank.deliver_labels(wave, 1)

    assert bank.measure_hit_rate(create_wave(21)) > 0.9


def test_row_that_an_earlier_release_spent_joins_no_pattern(tmp_path):
    wave = create_wave(20, label=0)
    bank = Bank(tmp_path, rows=pl.concat([OLD_ROWS, wave]))
    (entry,) = bank.load_budget().entries
    for path in (bank.config.state_directory / BUDGET_DIRECTORY).iterdir():
        path.unlink()
    header = entry.header.model_copy(update={"version": 2})
    store_entry(bank.config.state_directory, type(entry)(**vars(entry) | {"header": header}))

    bank.deliver_labels(wave, 1)
    assert bank.count_used_rows("counted") == 0
    bank.deliver_rows(create_wave(21))
    assert bank.count_used_rows("fitted") == bank.count_used_rows("baseline") == 0
    bank.deliver_rows(generate_days(22, 5).with_columns(fraud=pl.lit(0, pl.Int64)))

    assert (bank.count_patterns(), bank.count_used_rows("fitted")) == (1, 100)


@pytest.mark.parametrize(("reversed_count", "pattern_count"), [(5, 1), (80, 0)])
def test_reversed_labels_retract_a_pattern(tmp_path, reversed_count, pattern_count):
    bank, wave = Bank(tmp_path), create_wave(20)
    bank.deliver_rows(wave)

    bank.deliver_labels(wave[:reversed_count], 0)
    assert bank.count_patterns() == pattern_count
    bank.deliver_labels(wave, 1)

    assert bank.count_patterns() == pattern_count
    assert bank.count_used_rows("counted") == 100


@pytest.mark.parametrize("retention_days", [None, 30])
@pytest.mark.parametrize("removal", ["withdrawal", "deletion", "replaced_file"])
def test_erased_rows_retract_a_pattern(tmp_path, removal, retention_days):
    id_columns = () if removal == "replaced_file" else ("id",)
    bank, wave = (
        Bank(tmp_path, id_columns, retention_days=retention_days, label_delay_days=10),
        create_wave(20),
    )
    bank.deliver_rows(wave)
    assert bank.count_patterns() == 1

    if removal == "withdrawal":
        bank.withdraw_batch(bank.load_rows().manifest.batches[-1].number)
    elif removal == "deletion":
        bank.delete_rows(wave)
    else:
        bank.file_rows = OLD_ROWS
        bank.deliver_rows(wave.clear())
    bank.update_expert()

    assert bank.count_patterns() == 0


def test_erased_rows_retract_a_pattern_whose_record_has_no_days(tmp_path, monkeypatch):
    """0.5.0 stored none."""
    to_bytes = PatternRecord.to_bytes
    monkeypatch.setattr(PatternRecord, "to_bytes", lambda x: to_bytes(replace(x, fitted_days=None)))
    bank, wave = Bank(tmp_path, retention_days=365), create_wave(20)
    bank.deliver_rows(wave)
    assert bank.count_patterns() == 1

    bank.delete_rows(wave)
    bank.update_expert()

    assert bank.count_patterns() == 0


def test_expired_rows_retract_no_pattern_even_once_retention_days_is_unset(tmp_path):
    bank = Bank(tmp_path, retention_days=30, label_delay_days=10)
    bank.deliver_rows(create_wave(20))

    bank.import_rows(generate_days(21, 35, 20), is_confirmed=True)
    bank.update_expert()
    assert bank.load_rows().index.height < 35 * 20
    bank.update_config(retention_days=None)
    bank.import_rows(generate_days(56, 1, 20), is_confirmed=True)
    bank.update_expert()

    assert bank.count_patterns() == 1


def test_next_expert_keeps_the_pattern_and_reads_its_rows_with_what_they_have_left(tmp_path):
    bank = Bank(tmp_path)
    bank.deliver_rows(create_wave(20))
    patterns = extract_patterns(bank.expert)

    bank.deliver_rows(generate_days(21, 15).with_columns(fraud=pl.lit(0, pl.Int64)))

    assert bank.datasets[1].fraud_shares == pytest.approx([0.54] * 100)
    assert extract_patterns(bank.expert) == patterns


def test_expired_pattern_becomes_a_regular_detector(tmp_path, monkeypatch):
    bank = Bank(tmp_path, pattern_lifetime_days=2)
    bank.deliver_rows(create_wave(20))
    later = max(extract_patterns(bank.expert)) + 3 * SECONDS_PER_DAY
    monkeypatch.setattr(pattern_publication, "time", SimpleNamespace(time=lambda: later))

    for _ in range(2):
        bank.update_expert()

    experts = ExpertSet([bank.expert], SCHEMA.level_counts)
    assert (bank.latest.generation, experts.patterns) == (3, None)
    assert (experts.compute_logits(encode_features(create_wave(21), SCHEMA)) > 1).mean() > 0.9


def test_withdrawn_pattern_is_not_published_again(tmp_path):
    bank = Bank(tmp_path)
    bank.deliver_rows(create_wave(20))
    bank.expert = None

    bank.deliver_rows(create_wave(21, amount=0.5))

    assert bank.count_patterns() == 1
    assert bank.measure_hit_rate(create_wave(22)) == 0


def test_loss_of_a_published_record_is_noticed(tmp_path):
    bank = Bank(tmp_path)
    bank.deliver_rows(create_wave(20))

    (path,) = (bank.config.state_directory / BUDGET_DIRECTORY).glob("1.*.pattern.spent")
    path.write_bytes(path.read_bytes()[:-1])

    assert not bank.load_budget().is_complete(bank.latest, 0)


def test_declaring_ids_keeps_the_rows_of_a_pattern_spent(tmp_path):
    bank = Bank(tmp_path, id_columns=())
    bank.deliver_rows(create_wave(20))
    bank.update_config(input=bank.config.input.model_copy(update={"id_columns": ("id",)}))

    bank.deliver_rows(generate_days(21, 15).with_columns(fraud=pl.lit(0, pl.Int64)))

    assert [item.fraud_count for item in bank.datasets[1:]] == [0]
    assert bank.count_used_rows("counted") == 100


def declare_ids(bank):
    bank.update_config(input=bank.config.input.model_copy(update={"id_columns": ("id",)}))
    bank.deliver_rows(OLD_ROWS.clear())
    assert not bank.load_budget().needs_migration(has_ids=True)


def test_declaring_ids_after_a_lost_record_keeps_absent_rows_spent(tmp_path):
    bank = Bank(tmp_path, id_columns=())
    shutil.rmtree(bank.config.state_directory)
    bank.file_rows = OLD_ROWS[3000:]
    bank.file_rows.write_csv(bank.config.data_path)
    bank.import_configured_files(is_confirmed=True)
    bank.train_expert()
    declare_ids(bank)

    bank.deliver_rows(OLD_ROWS[:3000])

    assert len(bank.datasets) == 1


@pytest.mark.parametrize(("row_count", "expected_share"), [(100, 1), (20, 0.04)])
def test_declaring_ids_keeps_the_share_of_absent_rows_that_a_check_has_used(
    tmp_path, row_count, expected_share
):
    """100 rows are fitted, and 20 only counted."""
    bank, wave = Bank(tmp_path, id_columns=()), create_wave(20, row_count)
    bank.deliver_rows(wave)
    bank.file_rows = OLD_ROWS
    declare_ids(bank)

    bank.import_rows(wave, is_confirmed=True)

    shares = RowMatcher(bank.load_rows()).compute_shares(bank.load_budget().list_current_entries())
    assert shares.possible[-row_count:] == pytest.approx([expected_share] * row_count)


@pytest.mark.parametrize("first_label", [0, 1, None])
def test_one_row_moves_all_noisy_sums_by_at_most_its_budget(tmp_path, monkeypatch, first_label):
    """Replays one bank's noisy answers to a bank with one more row, whose label keeps changing."""
    add_noise, answers, sums, expert_shares = GaussianMechanism.add_noise, [], ([], []), []
    added = create_wave(40, 1, amount=300 if first_label else 0.5)

    def run_bank(index):
        def answer_query(mechanism, values):
            sums[index].append(values.double().clone())
            if index == 0:
                answers.append(add_noise(mechanism, values))
            return answers[len(sums[index]) - 1].clone()

        monkeypatch.setattr(GaussianMechanism, "add_noise", answer_query)
        (directory := tmp_path / str(index)).mkdir()
        bank, row = Bank(directory), added[:index]
        legitimate = generate_days(21, 45).with_columns(fraud=pl.lit(0, pl.Int64))
        first = row.with_columns(fraud=pl.lit(first_label, pl.Int64))
        bank.deliver_rows(pl.concat([create_wave(20), first]))
        bank.deliver_rows(legitimate.filter(pl.col("id") != "T40-0")[:4000])
        for day, (label, amount) in enumerate([(1, 0.5), (0, 90), (1, 900)], 70):
            wave = create_wave(day, amount=amount)
            bank.import_rows(wave.drop("fraud"), is_confirmed=True)
            labels = pl.concat([wave, row.with_columns(fraud=pl.lit(label, pl.Int64))])
            bank.deliver_labels(labels, labels["fraud"])
        bank.deliver_rows(legitimate[4100:])
        expert_shares.append(
            sum(
                item.fraud_shares.sum() + LEGITIMATE_SHARE * item.legitimate_count
                for item in bank.datasets
            )
        )
        return bank

    banks = [run_bank(index) for index in range(2)]
    pattern_share = sum(float((a - b).square().sum()) for a, b in zip(*sums, strict=True))

    assert len(banks[0].datasets) == len(banks[1].datasets) == 3
    assert pattern_share > 0.4
    assert 0.9 < pattern_share + expert_shares[1] - expert_shares[0] <= 1 + 1e-6


def test_expert_leaves_a_fraud_row_the_share_of_a_count_whose_record_was_lost(tmp_path):
    """After a restore, the rows return in an import that is too large to be counted again."""
    bank = Bank(tmp_path)
    shutil.copytree(bank.config.state_directory, tmp_path / "backup")
    bank.deliver_rows(create_wave(20, 20))
    assert (bank.latest.generation, bank.count_used_rows("counted")) == (1, 20)
    shutil.rmtree(bank.config.state_directory)
    shutil.copytree(tmp_path / "backup", bank.config.state_directory)

    bank.deliver_rows(generate_days(21, 15).with_columns(fraud=pl.lit(0, pl.Int64)))

    assert bank.count_used_rows("counted") == 0
    assert bank.datasets[1].fraud_shares == pytest.approx([1 - COUNT_SHARE] * 20)


@pytest.mark.parametrize("restore_count", [1, pytest.param(2, marks=BROKEN_PROMISE)])
def test_row_that_is_counted_again_after_each_restore_stays_within_its_budget(
    tmp_path, restore_count
):
    bank, count_share = Bank(tmp_path), 0.0
    shutil.copytree(bank.config.state_directory, tmp_path / "backup")
    bank.import_rows(wave := create_wave(20, 20), is_confirmed=True)
    for index in range(restore_count + 1):
        if index:
            shutil.rmtree(bank.config.state_directory)
            shutil.copytree(tmp_path / "backup", bank.config.state_directory)
            bank.import_rows(wave, is_confirmed=True)
        bank.update_expert()
        assert (bank.latest.generation, bank.count_used_rows("counted")) == (1, 20)
        count_share += COUNT_SHARE

    legitimate = generate_days(21, 15).with_columns(fraud=pl.lit(0, pl.Int64))
    bank.import_rows(legitimate, is_confirmed=True)
    bank.update_expert()

    total_share = count_share + bank.datasets[1].fraud_shares.max()
    assert total_share <= 1 + 1e-6, "promise: a row spends at most its privacy budget"


def test_old_entries_lose_their_experts_and_keep_what_they_spent(tmp_path, monkeypatch):
    monkeypatch.setattr(privacy_budget, "KEPT_EXPERT_COUNT", 1)
    bank = Bank(tmp_path)
    bank.deliver_rows(create_wave(20))
    bank.deliver_rows(generate_days(21, 15))
    before, matcher = bank.load_budget(), RowMatcher(bank.load_rows())

    for _ in range(2):
        bank.load_budget().delete_old_experts(bank.latest)

    after = bank.load_budget()
    assert [entry.expert for entry in after.entries] == [None, None, bank.expert]
    assert after.digests == before.digests
    assert after.is_complete(bank.latest, 0)
    shares = [matcher.compute_spent_shares(item.entries) for item in (before, after)]
    assert set(shares[0]) == {LEGITIMATE_SHARE, 1}
    assert (shares[0] == shares[1]).all()
    assert after.find_successor(SubmissionId()) is None
    assert after.find_successor(after.entries[1].header.submission).expert == bank.expert


def test_check_may_have_the_time_of_a_pattern_whose_record_was_lost(tmp_path, monkeypatch):
    monkeypatch.setattr(pattern_jobs, "time", SimpleNamespace(time=lambda: 2**32))
    bank = Bank(tmp_path)
    bank.deliver_rows(create_wave(20))
    (path,) = (bank.config.state_directory / BUDGET_DIRECTORY).glob("1.*.pattern.spent")
    path.unlink()
    bank.train_expert()

    for day in (21, 22):
        bank.deliver_rows(generate_days(day))

    assert bank.count_patterns() == 1
