"""Fixtures and helpers that test_model_ensemble.py shares with other tests."""

import math

import torch

from ringvet.data.schema import CategoricalColumn, NumericColumn, Schema
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.expert_set import ExpertSet

SCHEMA = Schema(
    label="label",
    columns=(
        *(NumericColumn(name=name) for name in "xyz"),
        CategoricalColumn(name="code", levels=tuple(map(str, range(50)))),
    ),
)
LEVEL_COUNTS = SCHEMA.level_counts
LAYOUT = BinLayout(LEVEL_COUNTS)
FRAUD_SHIFT = 4.0
LATER_LEVEL = 51


def generate_rows(row_count, fraud_count, seed):
    """Fraud is shifted in column 0. LATER_LEVEL does not occur."""
    generator = torch.Generator().manual_seed(seed)
    rows = torch.randn(row_count, 4, generator=generator)
    rows[:, 3] = torch.randint(2, LATER_LEVEL, (row_count,), generator=generator)
    labels = torch.arange(row_count) < fraud_count
    rows[:, 0] = (rows[:, 0] + FRAUD_SHIFT * (labels.float() - 0.5)).clamp(-4, 4)
    return rows, labels


def compute_true_logits(rows):
    return FRAUD_SHIFT * rows[:, 0]


def create_linear_expert(column, slope, bias=0.0):
    grid = torch.zeros(2001, 4)
    grid[:, column] = torch.linspace(-4, 4, len(grid))
    weights = torch.zeros(LAYOUT.bin_count, 1)
    weights[LAYOUT.compute_bins(grid)[:, column].long(), 0] = slope * grid[:, column]
    return Expert(weights, torch.tensor([bias])).to_bytes()


def fit_experts(experts, local_model=None, row_count=30_000, fraud_count=600):
    rows, labels = generate_rows(row_count, fraud_count, seed=0)
    expert_set = ExpertSet(experts, LEVEL_COUNTS)
    logits = compute_true_logits(rows)
    config, malicious_count = EnsembleConfig(), math.ceil(len(experts) / 10)
    return fit_ensemble(
        rows, labels, logits, expert_set, local_model, config, malicious_count, SCHEMA
    )


HONEST_EXPERT = create_linear_expert(0, FRAUD_SHIFT)
SILENT_EXPERT = create_linear_expert(0, 0, bias=-1000.0)
