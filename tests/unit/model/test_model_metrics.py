import pytest
import torch
from sklearn.metrics import average_precision_score

from ringvet.model.metrics import (
    UndefinedMetricError,
    compute_attack_success,
    compute_pr_auc,
    compute_recall,
)


def create_scores(decimal_count):
    generator = torch.Generator().manual_seed(0)
    scores = torch.randn(2000, generator=generator)
    labels = (scores + torch.randn(2000, generator=generator) > 1.5).float()
    return scores.round(decimals=decimal_count), labels


@pytest.mark.parametrize("decimal_count", [-2, 0, 1, 6])
def test_pr_auc_matches_scikit_learn_with_tied_scores(decimal_count):
    scores, labels = create_scores(decimal_count)

    assert compute_pr_auc(scores, labels) == pytest.approx(average_precision_score(labels, scores))


def test_prevalence_reweights_legitimate_rows():
    scores, labels = create_scores(1)
    weights = torch.where(labels == 1, 0.01 / labels.sum(), 0.99 / (1 - labels).sum())

    expected = average_precision_score(labels, scores, sample_weight=weights)
    assert compute_pr_auc(scores, labels, prevalence=0.01) == pytest.approx(expected)


def test_recall_never_exceeds_the_false_positive_rate():
    scores = torch.cat([torch.arange(100.0), torch.tensor([97.0, 98.0, 98.5, 200.0])])
    labels = torch.arange(104) >= 100

    assert compute_recall(scores, labels, false_positive_rate=0.01) == 0.5
    assert compute_recall(torch.zeros(104), labels, false_positive_rate=0.01) == 0


def test_attack_success_counts_only_fraud_that_was_caught():
    fraud, triggered = torch.tensor([200.0, 200.0, 5.0]), torch.tensor([200.0, 5.0, 5.0])

    assert compute_attack_success(torch.arange(100.0), fraud, triggered) == 0.5


def test_single_class_is_an_error():
    with pytest.raises(UndefinedMetricError, match="0 of 3 rows"):
        compute_pr_auc(torch.arange(3.0), torch.zeros(3))
