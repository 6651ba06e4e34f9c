"""A bank's measurement of a model's quality, on rows of its own."""

from collections.abc import Callable

import torch
from torch import Tensor

from ringvet.data.dataset import Dataset
from ringvet.model.metrics import compute_pr_auc, compute_recall
from ringvet.vetting.context import Quality

PREVALENCE = 0.01
"""PR-AUC is computed at this share of fraud, so that figures compare across banks and files."""
LEGITIMATE_ROWS_PER_FRAUD_ROW = 8
SCORING_ROW_COUNT = 2048


@torch.no_grad()
def measure_quality(
    dataset: Dataset, compute_logits: Callable[[Tensor], Tensor], max_row_count: int
) -> Quality | None:
    """Return the figures on at most max_row_count legitimate rows, or None if a class is absent."""
    if not (dataset.fraud_count and dataset.legitimate_count):
        return None
    rows, labels = dataset.get_first_rows(
        max_row_count // LEGITIMATE_ROWS_PER_FRAUD_ROW, max_row_count
    )
    logits = torch.cat([compute_logits(batch) for batch in torch.split(rows, SCORING_ROW_COUNT)])
    # A row without a finite score counts as a wrong answer.
    logits = logits.where(logits.isfinite(), torch.where(labels, -torch.inf, torch.inf))
    return Quality(
        pr_auc=round(compute_pr_auc(logits, labels, PREVALENCE), 3),
        recall_at_1_percent=round(compute_recall(logits, labels, 0.01), 3),
        recall_at_0_1_percent=round(compute_recall(logits, labels, 0.001), 3),
        fraud_count=int(labels.sum()),
        legitimate_count=int((~labels).sum()),
    )
