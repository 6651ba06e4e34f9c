"""With malicious_fraction = 0, every expert counts."""

import torch

from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.metrics import compute_pr_auc
from tests.support.model_ensemble import (
    HONEST_EXPERT,
    LEVEL_COUNTS,
    SCHEMA,
    SILENT_EXPERT,
    generate_rows,
)


def test_one_expert_reaches_the_score_and_the_floor():
    rows, labels = generate_rows(10_000, 300, seed=0)
    experts, blind_logits = ExpertSet([SILENT_EXPERT, HONEST_EXPERT], LEVEL_COUNTS), rows[:, 1]
    ensemble = fit_ensemble(rows, labels, blind_logits, experts, None, EnsembleConfig(), 0, SCHEMA)

    rows, labels = generate_rows(10_000, 300, seed=1)
    parts = ensemble.compute_part_logits(rows, torch.zeros(len(rows)))

    for logits in (parts.expert, parts.floor, parts.fraud):
        assert compute_pr_auc(logits, labels) > 0.9
