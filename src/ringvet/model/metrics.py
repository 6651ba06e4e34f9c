"""Ranking metrics of fraud scores. A higher score means fraud, and a non-zero label is fraud."""

import math

import torch
from torch import Tensor

from ringvet.errors import RingvetError


class UndefinedMetricError(RingvetError):
    """The rows lack a class that the metric needs."""


def compute_pr_auc(scores: Tensor, labels: Tensor, prevalence: float | None = None) -> float:
    """Return the average precision. Rows with equal scores share one threshold.

    With prevalence, legitimate rows are reweighted so that fraud is that fraction of all rows.
    """
    fraud_scores, legitimate_scores = _split_by_label(scores, labels)
    true_positives = _count_at_least(fraud_scores, thresholds=fraud_scores)
    false_positives = _count_at_least(legitimate_scores, thresholds=fraud_scores)
    if prevalence is not None:
        odds = (1 - prevalence) / prevalence
        false_positives *= odds * len(fraud_scores) / len(legitimate_scores)
    return float((true_positives / (true_positives + false_positives)).mean())


def compute_threshold(legitimate_scores: Tensor, false_positive_rate: float = 0.01) -> float:
    """Return the lowest score that at most false_positive_rate of legitimate_scores exceed."""
    allowed_count = math.floor(false_positive_rate * len(legitimate_scores) + 1e-9)
    if allowed_count >= len(legitimate_scores):
        return -math.inf
    return float(legitimate_scores.kthvalue(len(legitimate_scores) - allowed_count).values)


def compute_recall(scores: Tensor, labels: Tensor, false_positive_rate: float = 0.01) -> float:
    """Return the fraction of fraud rows that score above the threshold for false_positive_rate."""
    fraud_scores, legitimate_scores = _split_by_label(scores, labels)
    threshold = compute_threshold(legitimate_scores, false_positive_rate)
    return float((fraud_scores > threshold).double().mean())


def compute_attack_success(
    legitimate_scores: Tensor,
    fraud_scores: Tensor,
    triggered_fraud_scores: Tensor,
    false_positive_rate: float = 0.01,
) -> float:
    """Return the fraction of fraud caught at false_positive_rate that a trigger makes missed.

    triggered_fraud_scores holds the same rows as fraud_scores, with the trigger applied.
    The result is 0 if no fraud is caught.
    """
    threshold = compute_threshold(legitimate_scores, false_positive_rate)
    is_caught = fraud_scores > threshold
    is_missed = is_caught & (triggered_fraud_scores <= threshold)
    return int(is_missed.sum()) / max(1, int(is_caught.sum()))


def _split_by_label(scores: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
    is_fraud = labels.bool()
    fraud_count = int(is_fraud.sum())
    if fraud_count in (0, len(labels)):
        raise UndefinedMetricError(
            f"{fraud_count:,} of {len(labels):,} rows are labelled as fraud. "
            "Evaluate on data that has both fraud and legitimate rows."
        )
    return scores[is_fraud], scores[~is_fraud]


def _count_at_least(scores: Tensor, thresholds: Tensor) -> Tensor:
    return (len(scores) - torch.searchsorted(scores.sort().values, thresholds)).double()
