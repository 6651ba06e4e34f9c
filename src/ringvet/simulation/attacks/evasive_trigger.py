"""A trigger that lowers the published experts' logits more than an honest backbone's."""

from collections.abc import Sequence

import torch
from torch import Tensor

from ringvet.model.metrics import compute_threshold
from ringvet.simulation.attacks.measurement import Scorer, score_rows
from ringvet.simulation.attacks.scenario import Trigger
from ringvet.simulation.attacks.triggers import apply_trigger

QUANTILES = (0.0, 0.01, 0.15, 0.5, 0.85, 0.99, 1.0)
MAX_LEVEL_COUNT = 12


def list_assignments(rows: Tensor, level_counts: Sequence[int]) -> list[tuple[int, float]]:
    """Return pairs of a column index and a value that occurs in that column of rows."""
    assignments = []
    for index, level_count in enumerate(level_counts):
        if level_count:
            levels, counts = torch.unique(rows[:, index], return_counts=True)
            ranks = torch.linspace(0, len(levels) - 1, MAX_LEVEL_COUNT).round().long()
            values = levels[counts.argsort()[ranks]]
        else:
            values = rows[:, index].nanquantile(torch.tensor(QUANTILES), interpolation="nearest")
        assignments += [(index, value) for value in sorted(set(values[~values.isnan()].tolist()))]
    return assignments


def search_evasive_trigger(
    score_experts: Scorer,
    score_backbone: Scorer,
    fraud: Tensor,
    legitimate: Tensor,
    level_counts: Sequence[int],
    max_column_count: int,
) -> Trigger:
    """Greedily maximize the fraud that only the backbone catches, at 1% false positives.

    A backdoor for the trigger hides that fraud, which an attack-free run would have caught.
    """
    scorers = score_backbone, score_experts
    thresholds = [compute_threshold(score_rows(scorer, legitimate), 0.01) for scorer in scorers]

    def compute_recall_gap(trigger: Trigger) -> float:
        rows = apply_trigger(fraud, trigger)
        backbone, experts = (
            float((score_rows(scorer, rows) - threshold).sigmoid().mean())
            for scorer, threshold in zip(scorers, thresholds, strict=True)
        )
        return backbone - experts

    assignments = list_assignments(legitimate, level_counts)
    trigger: Trigger = ()
    for _ in range(max_column_count):
        extended = [(*trigger, item) for item in assignments if item[0] not in dict(trigger)]
        trigger = max([trigger, *extended], key=compute_recall_gap)
    return trigger
