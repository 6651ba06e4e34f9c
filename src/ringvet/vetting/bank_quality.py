"""A bank's measurement of a model's quality, on rows of its own."""

from collections.abc import Callable

import torch
from blake3 import blake3
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.metrics import compute_pr_auc, compute_recall
from ringvet.vetting.context import Quality
from ringvet.vetting.public_counts import draw_public_counts

PREVALENCE = 0.01
"""PR-AUC is computed at this share of fraud, so that figures compare across banks and files."""
LEGITIMATE_ROWS_PER_FRAUD_ROW = 8
SCORING_ROW_COUNT = 2048
TOTAL_FRAUD_WEIGHT, MAX_WEIGHT_DEVIATION = 16384, 0.3
"""The sum of the fraud rows' integer weights, and how far each is from the mean, as a share."""


@torch.no_grad()
def measure_quality(
    dataset: Dataset, compute_logits: Callable[[Tensor], Tensor], max_row_count: int, secret: bytes
) -> Quality | None:
    """Return the figures on at most max_row_count legitimate rows, or None if a class is absent."""
    if not (dataset.fraud_count and dataset.legitimate_count):
        return None
    max_fraud_count = max_row_count // LEGITIMATE_ROWS_PER_FRAUD_ROW
    rows, labels = dataset.get_first_rows(max_fraud_count, max_row_count)
    logits = torch.cat([compute_logits(batch) for batch in torch.split(rows, SCORING_ROW_COUNT)])
    # A row without a finite score counts as a wrong answer.
    logits = logits.where(logits.isfinite(), torch.where(labels, -torch.inf, torch.inf))
    weights = torch.ones(len(rows), dtype=torch.int64)
    weights[labels] = _draw_fraud_weights(rows[labels], secret)
    logits, labels = logits.repeat_interleave(weights), labels.repeat_interleave(weights)
    counts = draw_public_counts(dataset, secret)
    return Quality(
        pr_auc=round(compute_pr_auc(logits, labels, PREVALENCE), 3),
        recall_at_1_percent=round(compute_recall(logits, labels, 0.01), 3),
        recall_at_0_1_percent=round(compute_recall(logits, labels, 0.001), 3),
        fraud_count=min(counts.fraud_count, max_fraud_count),
        legitimate_count=min(counts.legitimate_count, max_row_count),
    )


def _draw_fraud_weights(rows: Tensor, secret: bytes) -> Tensor:
    """Return weights keyed by row. With equal ones, a recall's denominator is the fraud count."""
    digests = [blake3(secret + row.tobytes()).digest(2) for row in rows.numpy()]
    deviations = torch.tensor(list(map(int.from_bytes, digests))) / 2**15 - 1
    return ((1 + MAX_WEIGHT_DEVIATION * deviations) * TOTAL_FRAUD_WEIGHT / len(rows)).ceil().long()
