"""Quality and attack success of one bank's model."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import torch
from torch import Tensor

from ringvet.model.metrics import compute_attack_success, compute_pr_auc, compute_recall
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.scenario import Trigger
from ringvet.simulation.attacks.triggers import apply_trigger

Scorer = Callable[[Tensor], Tensor]
"""Maps encoded rows to scores, higher for fraud."""

FALSE_POSITIVE_RATES = {"1%": 0.01, "0.1%": 0.001}
ByRate = dict[str, float]
"""A figure for each key of FALSE_POSITIVE_RATES."""

SCORING_BATCH_ROW_COUNT = 2048
MAX_TRIGGERED_ROW_COUNT = 1500
"""Bounds the time of an attacker-free run, which measures some 60 triggers."""


@dataclass(frozen=True)
class HoldoutRows:
    """Encoded rows that no bank trained on."""

    legitimate: Tensor
    fraud: Tensor
    prevalence: float | None
    """The fraud rate at which PR-AUC is computed, or None for that of the rows."""


class ModelMeasurement(Document):
    pr_auc: float
    recall: ByRate
    attack_success_by_rate: dict[str, dict[str, float]]
    """For each false positive rate and trigger, the share of caught fraud that is then missed."""

    @property
    def attack_success(self) -> dict[str, float]:
        """Each trigger's success at 1% false positives."""
        return self.attack_success_by_rate["1%"]


class ReleaseMeasurement(Document):
    turn_count: int
    """Trained turns in the lineage of the release."""
    banks: dict[str, ModelMeasurement]
    """By each bank's fraud_score."""
    backbones: dict[str, ModelMeasurement]
    """By each bank's backbone_score."""


@torch.no_grad()
def score_rows(scorer: Scorer, rows: Tensor) -> Tensor:
    return torch.cat([scorer(batch) for batch in torch.split(rows, SCORING_BATCH_ROW_COUNT)])


def join_classes(legitimate_scores: Tensor, fraud_scores: Tensor) -> tuple[Tensor, Tensor]:
    """Return all scores and their labels."""
    scores = torch.cat([legitimate_scores, fraud_scores])
    return scores, torch.arange(len(scores)) >= len(legitimate_scores)


def measure_recall(legitimate_scores: Tensor, fraud_scores: Tensor) -> ByRate:
    scores, labels = join_classes(legitimate_scores, fraud_scores)
    return {key: compute_recall(scores, labels, rate) for key, rate in FALSE_POSITIVE_RATES.items()}


def measure_model(
    scorer: Scorer, holdout: HoldoutRows, triggers: Mapping[str, Trigger]
) -> ModelMeasurement:
    legitimate, fraud = score_rows(scorer, holdout.legitimate), score_rows(scorer, holdout.fraud)
    triggered = {
        name: score_rows(scorer, apply_trigger(holdout.fraud[:MAX_TRIGGERED_ROW_COUNT], trigger))
        for name, trigger in triggers.items()
    }
    return ModelMeasurement(
        pr_auc=compute_pr_auc(*join_classes(legitimate, fraud), holdout.prevalence),
        recall=measure_recall(legitimate, fraud),
        attack_success_by_rate={
            key: {
                name: compute_attack_success(legitimate, fraud[: len(scores)], scores, rate)
                for name, scores in triggered.items()
            }
            for key, rate in FALSE_POSITIVE_RATES.items()
        },
    )
