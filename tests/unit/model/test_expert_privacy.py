import math

import numpy as np
import pytest
import torch
from scipy import integrate, stats

from ringvet.bench.membership import MembershipResult, attack_bank, format_membership_report
from ringvet.data.dataset import Dataset
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.features import FeatureMap, SparseMatrix
from ringvet.model.experts.gradient import GradientBasis
from ringvet.model.experts.privacy import (
    ROUNDING_MARGIN,
    GaussianMechanism,
    PrivacyBudget,
    compute_mu,
    subtract_spent_share,
)
from ringvet.model.experts.rows import LEGITIMATE_SHARE, PartlySpentDataset
from ringvet.model.experts.training import train_expert
from ringvet.model.privacy import SecretGenerator

CONFIG = EnsembleConfig()
LEVEL_COUNTS = (0, 0, 0, 5)


def create_rows(row_count):
    generator = torch.Generator().manual_seed(0)
    rows = torch.randn(row_count, 4, generator=generator).clamp(-4, 4)
    rows[:, 3] = torch.randint(4, (row_count,), generator=generator)
    return rows


@pytest.mark.parametrize(
    ("epsilon", "delta", "expected_mu", "expected_remaining_epsilon"),
    [
        (8, 1e-5, 1.664364567247866, 6.7236260388101075),
        (1, 1e-6, 0.2364676762827703, 0.8556060268136199),
        (0.1, 1e-9, 0.019896506989399557, 0.08602864389688779),
    ],
)
def test_accounting_equals_the_values_of_opacus_1_6(
    epsilon, delta, expected_mu, expected_remaining_epsilon
):
    remaining = subtract_spent_share(EnsembleConfig(epsilon=epsilon, delta=delta), 0.25)

    assert compute_mu(epsilon, delta) == pytest.approx(expected_mu, rel=1e-9)
    assert remaining.epsilon == pytest.approx(expected_remaining_epsilon, rel=1e-9)


@pytest.mark.parametrize(("epsilon", "delta"), [(8, 1e-5), (1, 1e-6), (0.1, 1e-9)])
def test_numerical_integration_confirms_the_configured_epsilon(epsilon, delta):
    mu = compute_mu(epsilon, delta)

    def integrate_delta(tested_epsilon):
        def compute_excess(value):
            densities = stats.norm.pdf([value - mu, value])
            return max(0, densities[0] - math.exp(tested_epsilon) * densities[1])

        return integrate.quad(compute_excess, 0, 15, epsabs=0, epsrel=1e-6, limit=200)[0]

    assert integrate_delta(epsilon) < delta < integrate_delta(0.99 * epsilon)


def test_noise_is_normal_with_the_accounted_deviation_and_never_repeats():
    mechanism = GaussianMechanism(CONFIG, SecretGenerator(b"secret"))
    first, second = (mechanism.add_noise(torch.ones(200_000)) for _ in range(2))

    assert stats.kstest((first - 1) * compute_mu(8, 1e-5), "norm").pvalue > 0.01
    assert abs(stats.pearsonr(first, second).statistic) < 0.01


def test_budget_refuses_a_share_beyond_its_total():
    budget = PrivacyBudget(0.75)

    assert budget.spend_share(0.25) == 0.5
    with pytest.raises(ValueError, match="exceeds the privacy budget"):
        budget.spend_share(1e-6)


@pytest.mark.parametrize("is_fraud", [False, True])
def test_gradient_of_a_misclassified_row_is_clipped_to_max_norm(is_fraud):
    layout, generator = BinLayout(LEVEL_COUNTS), torch.Generator().manual_seed(0)
    features = FeatureMap(layout)
    means, scales = torch.rand(2, len(features.prior_scales), 3, generator=generator)
    basis = GradientBasis(features, means, 5 * scales)
    weights = torch.randn(layout.bin_count, 3, generator=generator)
    expert = Expert(weights, torch.full((3,), -500.0 if is_fraud else 500.0))
    rows = torch.cat([create_rows(30), torch.tensor([[4, -4, math.nan, 4]])])

    for bins in layout.compute_bins(rows).split(1):
        errors = basis.clip_errors(expert, bins, is_fraud, weight=100, max_norm=0.25)
        summation = SparseMatrix.create_summation(bins, layout.bin_count)
        assert 0.249 < basis.sum_gradients([(summation, errors)]).norm() <= 0.25


@pytest.mark.parametrize("is_subsampled", [False, True])
@pytest.mark.parametrize(
    ("is_fraud", "share"), [(False, LEGITIMATE_SHARE), (True, 1), (True, 0.54)]
)
def test_added_row_moves_all_sums_of_a_training_by_at_most_its_budget(
    monkeypatch, is_fraud, share, is_subsampled
):
    """Replays one training's noisy answers to a training with one more, mislabelled, row."""
    add_noise, answers, sums, neighbour_sums = GaussianMechanism.add_noise, [], [], []
    noise_mechanism = GaussianMechanism(CONFIG, SecretGenerator(b"noise"))

    class CoupledGenerator(SecretGenerator):
        """Gives a row the same draw in both trainings, and always samples the added row."""

        def draw_uniform(self, count):
            draws = SecretGenerator(b"sampling").draw_uniform(count)
            return draws.masked_fill(torch.arange(count) % 300 == 0, 0)

    def record_answer(_, values):
        sums.append(values.double().clone())
        answers.append(add_noise(noise_mechanism, values))
        return answers[-1].clone()

    def replay_answer(_, values):
        neighbour_sums.append(values.double().clone())
        return answers[len(neighbour_sums) - 1].clone()

    def train_with(answer_query, fraud, legitimate):
        monkeypatch.setattr(GaussianMechanism, "add_noise", answer_query)
        shares = np.where(np.arange(len(fraud)) < 300, 1, share)
        dataset = PartlySpentDataset(Dataset(fraud.numpy(), legitimate.numpy()), shares)
        return train_expert(dataset, LEVEL_COUNTS, CONFIG)

    monkeypatch.setattr("ringvet.model.experts.training.SecretGenerator", CoupledGenerator)
    if is_subsampled:
        limits = {"BATCH_VALUE_COUNT": 1, "MIN_BATCH_ROW_COUNT": 1, "MAX_BATCH_VALUE_COUNT": 600}
        for name, limit in limits.items():
            monkeypatch.setattr(f"ringvet.model.experts.rows.{name}", limit)
    fraud, legitimate = create_rows(6300).split([300, 6000])
    fraud[:, 0] = 3
    expert = train_with(record_answer, fraud, legitimate)
    if is_fraud:
        fraud = torch.cat([fraud, torch.tensor([[-1, 4, math.nan, 4]])])
    else:
        legitimate = torch.cat([legitimate, fraud[:1]])
    neighbour_expert = train_with(replay_answer, fraud, legitimate)
    spent_share = sum((a - b).square().sum() for a, b in zip(sums, neighbour_sums, strict=True))

    assert neighbour_expert == expert is not None
    assert 0.9 < spent_share / share <= (1 - ROUNDING_MARGIN) ** -2


def test_decision_to_train_uses_a_noisy_count():
    dataset = Dataset.from_tensors(create_rows(100)[:, :1], torch.arange(100) < 20)
    experts = [train_expert(dataset, (0,), CONFIG, seed=seed) for seed in range(8)]

    assert 0 < experts.count(None) < 8


def test_training_repeats_only_with_a_seed():
    dataset = Dataset.from_tensors(create_rows(500)[:, :1], torch.arange(500) < 100)
    experts = [train_expert(dataset, (0,), CONFIG, seed=seed) for seed in (0, 0, None, None)]

    assert experts[0] == experts[1]
    assert len(set(experts)) == 3


def test_membership_attack_succeeds_on_the_control_only():
    rows = torch.randn(1500, 8, generator=torch.Generator().manual_seed(0))
    figures = attack_bank(Dataset.from_tensors(rows, torch.arange(1500) < 300), (0,) * 8, seed=0)
    results = [MembershipResult("random", "median", name, 150, figures[name]) for name in figures]

    assert figures["Expert"]["Fraud AUC"] < 0.65
    assert figures["LightGBM without privacy"]["Fraud AUC"] > 0.85
    assert format_membership_report(results).count("| random | median | 150 |") == 2
