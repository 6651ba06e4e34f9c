"""An audit's figures give the order of magnitude of a bank's fraud count, and no row's label."""

import statistics

import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.vetting.bank_quality import measure_quality
from ringvet.vetting.public_counts import draw_public_counts

SECRETS = [f"secret {index}".encode() for index in range(300)]
ROWS = torch.randn(3000, 2, generator=torch.Generator().manual_seed(0)).numpy()


def create_dataset(fraud_count, legitimate_count=2000):
    return Dataset(ROWS[::-1][:fraud_count] + 2.5, ROWS[:legitimate_count])


def draw_fraud_counts(*class_counts):
    return [draw_public_counts(create_dataset(*class_counts), item).fraud_count for item in SECRETS]


@pytest.mark.parametrize("fraud_count", [0, 5, 53, 700])
def test_public_count_is_repeatable_and_unbiased_over_banks(fraud_count):
    counts = draw_fraud_counts(fraud_count)

    assert counts == draw_fraud_counts(fraud_count)
    assert statistics.fmean(counts) == pytest.approx(fraud_count, rel=0.1)


@pytest.mark.parametrize("fraud_count", [3, 53])
def test_two_audits_do_not_reveal_the_label_of_an_added_row(fraud_count):
    before = torch.tensor(draw_fraud_counts(fraud_count, 2000))
    fraud_rate, legitimate_rate = (
        (torch.tensor(draw_fraud_counts(*counts)) > before).float().mean()
        for counts in [(fraud_count + 1, 2000), (fraud_count, 2001)]
    )

    assert fraud_rate - legitimate_rate < 0.25


def test_mean_over_many_files_does_not_give_the_fraud_count():
    datasets = [create_dataset(53, count) for count in range(2000, 2050)]
    means = [
        statistics.fmean(draw_public_counts(dataset, secret).fraud_count for dataset in datasets)
        for secret in SECRETS[:20]
    ]

    assert statistics.median(abs(mean - 53) for mean in means) > 3


def test_neither_the_counts_nor_the_recall_of_an_audit_give_the_fraud_count():
    dataset = create_dataset(53)
    qualities = [measure_quality(dataset, lambda rows: rows[:, 0], 8192, s) for s in SECRETS[:40]]
    exact_recalls = {round(caught_count / 53, 3) for caught_count in range(54)}

    assert not any(item.fraud_count == 53 or item.legitimate_count == 2000 for item in qualities)
    assert sum(item.recall_at_1_percent in exact_recalls for item in qualities) < 8
