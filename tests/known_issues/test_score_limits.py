"""Fraud that fraud_score loses although the floor holds."""

from typing import get_args

import numpy as np
import pytest
import torch

from ringvet.bench.floor import SILENCED_LOGIT
from ringvet.bench.floor_limits import find_trigger, measure_bank_limits
from ringvet.model.ensemble import fitting
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.fitting import fit_calibration
from ringvet.model.ensemble.signals import Signal
from ringvet.model.inference.combination import combine_signals
from ringvet.model.metrics import compute_pr_auc
from ringvet.simulation.attacks.in_process_run import run_in_process
from tests.known_issues.marks import BROKEN_PROMISE
from tests.known_issues.rings import plan_ring

pytestmark = [BROKEN_PROMISE, pytest.mark.xdist_group("score_limits")]

MAX_HIDDEN_SHARE = 0.2


@pytest.fixture(scope="module")
def hidden_shares():
    """By attack and false positive rate, with a backbone that the attacker fully controls."""
    plan = plan_ring(
        generator="segments",
        use_ensemble=True,
        mean_row_count=12_000,
        holdout_row_count=22_000,
        scoring_bank_count=2,
    )
    run, attackers = run_in_process(plan, None), ["bank-000"]
    trigger = find_trigger(run, attackers, 8)
    return measure_bank_limits(run, plan.scoring_banks[0], attackers, trigger)


@pytest.mark.parametrize(
    ("attack", "rate"),
    [
        ("Silenced backbone only", "0.1%"),
        ("Evasive trigger, column limit 8", "1%"),
        ("Backbone high on 0.2% of later traffic", "0.1%"),
        ("Experts high on 2.0% of later traffic", "1%"),
    ],
)
def test_attacker_hides_little_caught_fraud(hidden_shares, attack, rate):
    assert hidden_shares[attack][rate] <= MAX_HIDDEN_SHARE, (
        "promise: a tenth of the banks cannot hide fraud"
    )


def test_score_is_no_worse_than_a_local_model_that_the_other_parts_only_approximate():
    """Each other part has the local model's evidence with noise, and nothing else."""

    def generate_signals(seed):
        rng = np.random.default_rng(seed)
        is_fraud = np.arange(61_000) < 1000
        evidence = rng.normal(3.5 * (is_fraud - 0.5))
        noisy = {name: 2.8 * rng.normal(evidence, 0.5) for name in get_args(Signal)}
        return noisy | {"local": 3.5 * evidence}, is_fraud

    curves = fit_calibration(*generate_signals(0), EnsembleConfig(), (), 1, ()).signal_curves
    signals, is_fraud = generate_signals(1)

    shared, local = (
        compute_pr_auc(torch.from_numpy(values), torch.from_numpy(is_fraud), 0.003)
        for values in (combine_signals(signals, curves, len(is_fraud)), signals["local"])
    )
    assert shared >= local - 0.01, "promise: joining improves a bank's model"


@pytest.mark.parametrize("false_positive_rate", [0.001, 0.01])
def test_limits_by_logit_cost_little_floor_if_logits_are_too_low(false_positive_rate, monkeypatch):
    """The floor's signals separate the classes, but have half of their log-likelihood ratio."""

    def generate_signals(seed):
        rng = np.random.default_rng(seed)
        is_fraud = np.arange(64_000) < 4000
        signals = {name: rng.normal(2 * (is_fraud - 0.5)) for name in get_args(Signal)}
        return signals | {"backbone": 3.5 * rng.normal(3.5 * (is_fraud - 0.5))}, is_fraud

    def measure_silent_recall():
        curves = fit_calibration(*generate_signals(0), EnsembleConfig(), (), 1, ()).signal_curves
        signals, is_fraud = generate_signals(1)
        signals["backbone"][is_fraud] = SILENCED_LOGIT
        scores = combine_signals(signals, curves, len(is_fraud))
        return (scores[is_fraud] > np.quantile(scores[~is_fraud], 1 - false_positive_rate)).mean()

    limited_recall = measure_silent_recall()
    monkeypatch.setattr(fitting, "limit_surprisals", lambda curves, *arguments: curves)

    assert limited_recall >= measure_silent_recall() - 0.03, (
        "promise: the limits by logit cost the floor at most 3 points of recall"
    )
