"""The quality of a model, of its floor and of its parts on one labelled file."""

from pathlib import Path

import torch
from torch import Tensor

from ringvet.data.options import InputOptions
from ringvet.model.metrics import compute_pr_auc, compute_recall, compute_threshold
from ringvet.model.predict import DEFAULT_MISMATCH_POLICY, MismatchPolicy, iterate_scores
from ringvet.model.scoring import PartScores, ScoringModel
from ringvet.protocol.document import Document

STANDARD_FALSE_POSITIVE_RATES = (0.001, 0.01)


class OperatingPoint(Document):
    """Each part's recall is at that part's own threshold, and None if the model lacks the part."""

    false_positive_rate: float
    threshold: float
    """The fraud_score above which a row counts as fraud at false_positive_rate."""
    recall: float
    floor_recall: float
    """The fraction of fraud rows whose floor_score is above threshold."""
    backbone_recall: float | None
    local_recall: float | None


class Evaluation(OperatingPoint):
    """The output of `ringvet bank evaluate --json`. It is the point at --false-positive-rate."""

    model_id: str
    release: dict[str, str | int]
    expert_count: int
    row_count: int
    fraud_count: int
    pr_auc: float
    backbone_pr_auc: float | None
    local_pr_auc: float | None
    operating_points: tuple[OperatingPoint, ...]


def evaluate_model(
    model: ScoringModel,
    path: Path,
    options: InputOptions,
    false_positive_rate: float,
    policy: MismatchPolicy = DEFAULT_MISMATCH_POLICY,
) -> Evaluation:
    scores, labels = _score_file(model, path, options, policy)
    rates = sorted({*STANDARD_FALSE_POSITIVE_RATES, false_positive_rate})
    points = {rate: _measure_operating_point(scores, labels, rate) for rate in rates}
    backbone_pr_auc, local_pr_auc = (
        None if part is None else compute_pr_auc(part, labels)
        for part in (scores.backbone, scores.local)
    )
    return Evaluation(
        **dict(points[false_positive_rate]),
        model_id=model.identity.model_id,
        release=dict(model.release),
        expert_count=len(model.expert_digests),
        row_count=len(labels),
        fraud_count=int(labels.sum()),
        pr_auc=compute_pr_auc(scores.fraud, labels),
        backbone_pr_auc=backbone_pr_auc,
        local_pr_auc=local_pr_auc,
        operating_points=tuple(points.values()),
    )


def _score_file(
    model: ScoringModel, path: Path, options: InputOptions, policy: MismatchPolicy
) -> tuple[PartScores[Tensor], Tensor]:
    score_batches = [model.compute_part_scores(torch.empty(0, len(model.schema.columns)))]
    label_batches = [torch.empty(0, dtype=torch.bool)]
    for labels, batch in iterate_scores(
        model,
        lambda rows, source: (source.labels, model.compute_part_scores(torch.from_numpy(rows))),
        path,
        options,
        policy,
        label_mode="required",
    ):
        score_batches.append(batch)
        label_batches.append(torch.tensor(labels.to_numpy()))
    columns = zip(*score_batches, strict=True)
    scores = PartScores._make(None if item[0] is None else torch.cat(item) for item in columns)
    return scores, torch.cat(label_batches)


def _measure_operating_point(
    scores: PartScores[Tensor], labels: Tensor, rate: float
) -> OperatingPoint:
    recall = compute_recall(scores.fraud, labels, rate)
    threshold = compute_threshold(scores.fraud[~labels], rate)
    backbone_recall, local_recall = (
        None if part is None else compute_recall(part, labels, rate)
        for part in (scores.backbone, scores.local)
    )
    return OperatingPoint(
        false_positive_rate=rate,
        threshold=max(0.0, threshold),
        recall=recall,
        floor_recall=float((scores.floor[labels] > threshold).double().mean()),
        backbone_recall=backbone_recall,
        local_recall=local_recall,
    )
