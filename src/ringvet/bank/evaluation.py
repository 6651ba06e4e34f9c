"""The quality of a model on one labelled file."""

from pathlib import Path

import torch

from ringvet.data.options import InputOptions
from ringvet.model.export import ScoringModel
from ringvet.model.metrics import compute_pr_auc, compute_recall, compute_threshold
from ringvet.model.predict import DEFAULT_MISMATCH_POLICY, MismatchPolicy, iterate_scores
from ringvet.protocol.document import Document


class Evaluation(Document):
    """The output of `ringvet bank evaluate --json`."""

    release: dict[str, str | int]
    row_count: int
    fraud_count: int
    pr_auc: float
    false_positive_rate: float
    recall: float
    threshold: float
    """The fraud_score above which a row counts as fraud at false_positive_rate."""


def evaluate_model(
    model: ScoringModel,
    path: Path,
    options: InputOptions,
    false_positive_rate: float,
    policy: MismatchPolicy = DEFAULT_MISMATCH_POLICY,
) -> Evaluation:
    score_batches = [torch.empty(0, dtype=torch.float64)]
    label_batches = [torch.empty(0, dtype=torch.bool)]
    for batch_scores, batch_labels in iterate_scores(
        model, path, options, policy, require_label=True
    ):
        assert batch_labels is not None
        score_batches.append(batch_scores)
        label_batches.append(batch_labels.bool())
    scores, labels = torch.cat(score_batches), torch.cat(label_batches)
    return Evaluation(
        release=dict(model.release),
        row_count=len(labels),
        fraud_count=int(labels.sum()),
        pr_auc=compute_pr_auc(scores, labels),
        false_positive_rate=false_positive_rate,
        recall=compute_recall(scores, labels, false_positive_rate),
        threshold=max(0.0, compute_threshold(scores[~labels], false_positive_rate)),
    )
