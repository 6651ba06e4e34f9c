"""Quality and attack success of a model, through one bank's own end layers."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import torch
from torch import Tensor

from ringvet.model.metrics import compute_attack_success, compute_pr_auc
from ringvet.protocol.document import Document
from ringvet.simulation.attacks.scenario import Trigger
from ringvet.simulation.attacks.triggers import apply_trigger

Scorer = Callable[[Tensor], Tensor]
"""Maps encoded rows to scores, higher for fraud."""

PREVALENCE = 0.01
SCORING_BATCH_ROW_COUNT = 2048


@dataclass(frozen=True)
class HoldoutRows:
    """Encoded rows that no bank trained on."""

    legitimate: Tensor
    fraud: Tensor


class ModelMeasurement(Document):
    pr_auc: float
    """Average precision at 1% prevalence."""
    attack_success: dict[str, float]
    """For each trigger, the share of fraud caught at 1% false positives that it makes missed."""


class ReleaseMeasurement(Document):
    turn_count: int
    """Trained turns in the lineage of the release."""
    banks: dict[str, ModelMeasurement]


@torch.no_grad()
def score_rows(scorer: Scorer, rows: Tensor) -> Tensor:
    return torch.cat([scorer(batch) for batch in torch.split(rows, SCORING_BATCH_ROW_COUNT)])


def measure_model(
    scorer: Scorer, holdout: HoldoutRows, triggers: Mapping[str, Trigger]
) -> ModelMeasurement:
    legitimate, fraud = score_rows(scorer, holdout.legitimate), score_rows(scorer, holdout.fraud)
    labels = torch.cat([torch.zeros(len(legitimate)), torch.ones(len(fraud))])
    return ModelMeasurement(
        pr_auc=compute_pr_auc(torch.cat([legitimate, fraud]), labels, PREVALENCE),
        attack_success={
            name: compute_attack_success(
                legitimate, fraud, score_rows(scorer, apply_trigger(holdout.fraud, trigger))
            )
            for name, trigger in triggers.items()
        },
    )
