"""Scores of rows with a value that the scoring bank's own rows rule out."""

import math
from dataclasses import replace

import pytest
import torch

from ringvet.data.dataset import Dataset
from ringvet.data.schema import NumericColumn, Schema
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.ensemble.local_model import train_local_model
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.training import train_expert
from ringvet.model.flooding import FloodDetector
from ringvet.model.metrics import compute_threshold
from ringvet.model.scoring import ScoringModel

SCHEMA = Schema(
    label="is_fraud",
    columns=tuple(NumericColumn(name=name) for name in ("amount", "balance", "utilization")),
)
PATTERNS = {"large_amount": (0, 2.5), "negative_balance": (1, -2.0), "ratio_above_1": (2, 1.5)}
"""The column index and the offset of its values. Legitimate values are uniform in [0, 1)."""
FOREIGN_PATTERNS = ["negative_balance", "ratio_above_1"]

pytestmark = pytest.mark.xdist_group("scoring_value_ranges")


def generate_rows(row_count, seed, pattern=None):
    rows = torch.rand(row_count, 3, generator=torch.Generator().manual_seed(seed))
    if pattern:
        column, offset = PATTERNS[pattern]
        rows[:, column] += offset
    return rows


def generate_bank(seed, patterns):
    fraud = [generate_rows(200, 100 * seed + index, name) for index, name in enumerate(patterns)]
    rows = torch.cat([generate_rows(5000, seed), *fraud])
    return rows, torch.arange(len(rows)) >= 5000


def compute_honest_logits(rows):
    return 10 * ((rows - 0.5).abs().amax(1) - 1)


@pytest.fixture(scope="module")
def model():
    """The model of the only one of 5 banks that has none of FOREIGN_PATTERNS."""
    banks = [generate_bank(seed, PATTERNS) for seed in range(1, 5)]
    rows, labels = generate_bank(5, ["large_amount"])
    datasets = [Dataset.from_tensors(*bank) for bank in (*banks, (rows, labels))]
    config, level_counts = EnsembleConfig(), SCHEMA.level_counts
    experts = ExpertSet(
        [train_expert(dataset, level_counts, config, seed=0) for dataset in datasets], level_counts
    )
    local_model, logits = train_local_model(datasets[-1], level_counts), compute_honest_logits(rows)
    return ScoringModel(
        config=None,
        schema=SCHEMA,
        release={},
        backbone=compute_honest_logits,
        end_layers=lambda backbone, rows: backbone(rows),
        ensemble=fit_ensemble(rows, labels, logits, experts, local_model, config, 1, SCHEMA),
        expert_digests={f"bank-{index}": "" for index in range(5)},
    )


def list_flood_warnings(model, pattern):
    rows = torch.cat([generate_rows(20_000, 10), generate_rows(200, 11, pattern)])
    detector = FloodDetector(model)
    detector.count_alerts(rows, model.compute_scores(rows))
    return detector.list_warnings()


@pytest.mark.parametrize("pattern", FOREIGN_PATTERNS)
def test_score_and_floor_catch_fraud_with_values_that_only_other_banks_have(model, pattern):
    threshold = compute_threshold(model.compute_scores(generate_rows(20_000, 10)), 0.001)

    scores = model.compute_part_scores(generate_rows(500, 11, pattern))

    assert (scores.fraud > threshold).all()
    assert (scores.floor > threshold).double().mean() > 0.9
    assert list_flood_warnings(model, pattern) == []


@pytest.mark.parametrize("triggered_logit", [-1000.0, -math.inf, math.nan])
def test_backdoor_with_an_out_of_range_trigger_lowers_no_score(model, triggered_logit):
    poisoned = replace(
        model,
        backbone=lambda rows: compute_honest_logits(rows).where(rows[:, 1] >= 0, triggered_logit),
    )
    triggered_rows, rows = (generate_rows(500, 11, "large_amount") for _ in range(2))
    triggered_rows[:, 1], rows[:, 1] = -0.01, 0

    scores = torch.stack(poisoned.compute_part_scores(triggered_rows))

    assert (scores >= torch.stack(model.compute_part_scores(rows))).all()


def test_backbone_that_floods_on_out_of_range_values_is_reported(model):
    poisoned = replace(
        model, backbone=lambda rows: compute_honest_logits(rows) + 100 * (rows[:, 0] < 0)
    )
    rows = generate_rows(20_000, 10)
    rows[:400, 0] = -0.01
    detector = FloodDetector(poisoned)

    detector.count_alerts(rows, poisoned.compute_scores(rows))

    (warning,) = detector.list_warnings()
    assert "through the backbone alone" in warning
