"""A bank that scores with ten experts, some of which have patterns."""

import torch

from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.ensemble import fit_ensemble
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.privacy import GaussianMechanism
from ringvet.model.patterns.fitting import fit_pattern
from ringvet.model.patterns.histograms import CellLayout
from ringvet.model.patterns.slots import attach_patterns
from ringvet.model.privacy import SecretGenerator
from tests.support.model_ensemble import (
    HONEST_EXPERT,
    LAYOUT,
    LEVEL_COUNTS,
    SCHEMA,
    compute_true_logits,
    generate_rows,
)

CONFIG = EnsembleConfig()
TEST_ROWS, TEST_LABELS = generate_rows(60_000, 2000, seed=1)


def create_wave(row_count, seed):
    """About 0.04% of the legitimate rows have these values in columns 1 and 2."""
    rows, _ = generate_rows(row_count, 0, seed)
    rows[:, 1:3] = 1.9 + 0.6 * torch.rand(
        row_count, 2, generator=torch.Generator().manual_seed(seed)
    )
    return rows


def fit_wave():
    layout, mechanism = CellLayout(SCHEMA), GaussianMechanism(CONFIG, SecretGenerator(b"noise"))
    fraud = layout.release_histogram(create_wave(100, 2).numpy(), mechanism, 0.4)
    baseline = layout.release_histogram(generate_rows(5000, 0, 3)[0].numpy(), mechanism, 0.04)
    return fit_pattern(fraud, baseline, layout).to_bytes()


def create_level_pattern(level):
    weights = torch.zeros(LAYOUT.bin_count, 1)
    weights[int(LAYOUT.compute_bins(torch.tensor([[0, 0, 0, level]]))[0, 3])] = 1000
    return Expert(weights, torch.tensor([-30.0])).to_bytes()


def fit_bank(*patterns, own_wave_count=0, recent_rows=None):
    """Ten experts, of which the first ones have a pattern each."""
    rows, labels = generate_rows(30_000, 600, seed=0)
    rows[:own_wave_count] = create_wave(own_wave_count, 4)
    experts = [attach_patterns(HONEST_EXPERT, {1: item}, (), LAYOUT) for item in patterns]
    experts = ExpertSet(experts + [HONEST_EXPERT] * (10 - len(experts)), LEVEL_COUNTS)
    logits = compute_true_logits(rows)
    return fit_ensemble(rows, labels, logits, experts, None, CONFIG, 1, SCHEMA, recent_rows)


def compute_scores(ensemble, rows):
    return ensemble.compute_logits(rows, compute_true_logits(rows))


def measure_recall(ensemble, rows, rate, test_rows=TEST_ROWS):
    threshold = compute_scores(ensemble, test_rows[~TEST_LABELS]).quantile(1 - rate)
    return float((compute_scores(ensemble, rows) > threshold).float().mean())


PATTERN, WAVE = fit_wave(), create_wave(1000, 5)
