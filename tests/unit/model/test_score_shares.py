"""Each part's share of the false positives follows its value on the bank's own rows."""

import numpy as np
import pytest
import torch

from ringvet.model.ensemble.combination import create_rank_curves
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.fitting import fit_calibration
from ringvet.model.ensemble.shares import MIN_SHARES, fit_shares
from ringvet.model.inference.combination import combine_signals
from ringvet.model.metrics import compute_pr_auc


def generate_signals(shifts, fraud_count, seed=0, legitimate_count=60_000):
    """Return independent log-likelihood ratios, with fraud shifted by shifts[name] deviations."""
    rng = np.random.default_rng(seed)
    is_fraud = np.arange(fraud_count + legitimate_count) < fraud_count
    signals = {name: shift * rng.normal(shift * (is_fraud - 0.5)) for name, shift in shifts.items()}
    return signals, is_fraud


@pytest.mark.parametrize("best_part", ["backbone", "local"])
def test_score_is_nearly_as_good_as_a_part_that_is_far_better_than_the_others(best_part):
    shifts = {"backbone": 0.5, "local": 0.5, "consensus": 0.5} | {best_part: 4.5}
    calibration = fit_calibration(*generate_signals(shifts, 600), EnsembleConfig(), (), 0, ())
    signals, is_fraud = generate_signals(shifts, 600, seed=1)

    scores = combine_signals(signals, calibration.signal_curves, len(is_fraud))

    actual, expected = (
        compute_pr_auc(torch.from_numpy(values), torch.from_numpy(is_fraud))
        for values in (scores, signals[best_part])
    )
    assert actual > expected - 0.04


def test_shares_approach_equality_as_fraud_rows_become_few():
    shifts = {"backbone": 2.5, "local": 3.5, "consensus": 2.5}

    none, few, many = (fit_shares(*generate_signals(shifts, count)) for count in (0, 5, 2000))

    assert none == dict.fromkeys(shifts, 1)
    assert many["local"] == 1
    assert all(many[name] <= 0.6 < few[name] for name in ("backbone", "consensus"))


def test_backbone_cannot_lower_the_ranks_of_the_experts():
    shifts = {"backbone": 1.0, "local": 3.0, "consensus": 3.0, "minority": 3.0}
    signals, is_fraud = generate_signals(shifts, 500)

    honest, attacked = (
        fit_calibration(item, is_fraud, EnsembleConfig(), (), 1, ())
        for item in (signals, signals | {"backbone": is_fraud * 100.0})
    )

    for name in ("consensus", "minority"):
        assert attacked.signal_curves[name] == honest.signal_curves[name]
    assert attacked.shares["local"] == MIN_SHARES["local"]


def measure_floor_share(name, shift, rate, legitimate_count=60_000):
    """Return the share of the false alerts at rate that the signal name has beside a backbone."""
    shifts = {"backbone": 3.5, name: shift}
    signals, is_fraud = generate_signals(shifts, 100, legitimate_count=legitimate_count)
    curves = fit_calibration(signals, is_fraud, EnsembleConfig(), (), 1, ()).signal_curves
    signals, _ = generate_signals(shifts, 0, seed=1, legitimate_count=400_000)
    backbone_ranks, ranks = (curves[key].map_values(signals[key]) for key in shifts)
    scores = combine_signals(signals, curves, len(ranks))
    return (ranks > backbone_ranks)[scores > np.quantile(scores, 1 - rate)].mean()


@pytest.mark.parametrize(
    ("name", "rate", "min_share"),
    [("consensus", 0.001, 0.6), ("local", 0.001, 0.3), ("minority", 0.01, 0.5)],
)
def test_signal_near_chance_loses_its_reserve_and_a_strong_one_keeps_it(name, rate, min_share):
    assert measure_floor_share(name, 0.3, rate) < 0.05
    assert measure_floor_share(name, 3.0, rate) > min_share


@pytest.mark.parametrize("name", ["consensus", "local", "minority"])
def test_high_logit_of_a_pattern_that_the_bank_lacks_ranks_high_although_the_signal_is_weak(name):
    def compute_rank(shift):
        signals, is_fraud = generate_signals({"backbone": 3.5, name: shift}, 100)
        calibration = fit_calibration(signals, is_fraud, EnsembleConfig(), (), 1, ())
        return calibration.signal_curves[name].map_values(np.array([8.0]))

    assert compute_rank(0.3) >= compute_rank(2.5)


def test_local_model_that_is_the_best_part_keeps_its_rank_at_low_logits():
    def compute_surprisal(backbone_shift):
        signals, is_fraud = generate_signals({"backbone": backbone_shift, "local": 3.0}, 500)
        signals["local"] /= 10
        calibration = fit_calibration(signals, is_fraud, EnsembleConfig(), (), 1, ())
        return calibration.surprisal_curves["local"].map_values(np.array([0.5]))

    assert compute_surprisal(2.0) > 6.5 > 4.1 > compute_surprisal(4.0)


def test_limited_surprisal_keeps_the_order_of_low_logits():
    signals, is_fraud = generate_signals({"backbone": 3.5, "local": 2.0}, 100)
    curve = fit_calibration(signals, is_fraud, EnsembleConfig(), (), 1, ()).surprisal_curves[
        "local"
    ]

    assert (np.diff(curve.map_values(np.arange(-15.0, 20))) > 0).all()


def test_only_the_experts_have_a_ceiling():
    curves = create_rank_curves(MIN_SHARES, EnsembleConfig())

    rises = {name: np.ptp(curve.map_values(np.array([20, 40]))) for name, curve in curves.items()}

    expected = {"backbone": 20, "local": 20, "consensus": 0, "minority": 0}
    expected |= {"pattern": 0, "confirmed_pattern": 0}
    assert rises == pytest.approx(expected, abs=0.1)


def test_weak_local_model_leaves_most_alerts_at_1_percent_to_the_minority():
    """On new kinds of customers it can fire 8 times as often as calibrated."""
    curves = create_rank_curves(MIN_SHARES, EnsembleConfig())

    rank = curves["local"].map_values(-np.log([0.001]))

    assert rank < curves["minority"].map_values(-np.log([0.006]))
