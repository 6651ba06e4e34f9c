"""Labels of sampled alerts lower the rank of a signal that floods, and of no other."""

from dataclasses import dataclass

import numpy as np
import pytest

from ringvet.model.ensemble.alert_samples import AlertSample, sample_alerts
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.correction import (
    LIFTING_SAMPLE_COUNT,
    LabelledAlerts,
    correct_calibration,
    measure_excess_rates,
)
from ringvet.model.ensemble.fitting import fit_calibration
from ringvet.model.inference.combination import combine_signals

ROW_COUNT, FRAUD_COUNT = 60_000, 600
SHIFTS = {"backbone": 5.0, "local": 3.0, "consensus": 4.0, "minority": 4.0}
IS_FRAUD = np.arange(ROW_COUNT) < FRAUD_COUNT


def generate_signals(seed, flood_share=0.0, flood_signal="backbone", flood_logit=30.0):
    rng = np.random.default_rng(seed)
    signals = {name: rng.normal(shift * IS_FRAUD) for name, shift in SHIFTS.items()}
    signals[flood_signal][ROW_COUNT - round(flood_share * ROW_COUNT) :] = flood_logit
    return signals


CALIBRATION = fit_calibration(generate_signals(0), IS_FRAUD, EnsembleConfig(), (), 0, ())


def compute_surprisals(signals):
    curves = CALIBRATION.surprisal_curves
    return {name: curves[name].map_values(values) for name, values in signals.items()}


@dataclass
class Window:
    """signals and is_fraud may be changed after the sample has been drawn."""

    signals: dict
    is_fraud: np.ndarray
    keys: np.ndarray
    sample: AlertSample
    labelled_keys: list


def create_window(seed, is_fraud=IS_FRAUD, **flood):
    signals = generate_signals(seed, **flood)
    keys = np.random.default_rng(seed).integers(2**64, size=ROW_COUNT, dtype=np.uint64)
    sample = sample_alerts(compute_surprisals(signals), keys)
    return Window(signals, is_fraud.copy(), keys, sample, sample.list_keys())


def measure_windows(*windows):
    keys = np.concatenate([window.keys for window in windows])
    labelled_keys = np.array([key for item in windows for key in item.labelled_keys], np.uint64)
    mask = np.isin(keys, labelled_keys)
    signals = {
        name: np.concatenate([window.signals[name] for window in windows])[mask] for name in SHIFTS
    }
    is_fraud = np.concatenate([window.is_fraud for window in windows])[mask]
    alerts = LabelledAlerts(keys[mask], is_fraud, compute_surprisals(signals))
    return measure_excess_rates([window.sample for window in windows], alerts)


def compute_scores(signals, excess_rates):
    calibration = correct_calibration(CALIBRATION, excess_rates, EnsembleConfig())
    return combine_signals(signals, calibration.signal_curves, ROW_COUNT)


def measure_recall_with_silent_backbone(signals, excess_rates):
    backbone = np.where(IS_FRAUD, -1000, signals["backbone"])
    scores = compute_scores(signals | {"backbone": backbone}, excess_rates)
    return np.mean(scores[IS_FRAUD] > np.quantile(scores[~IS_FRAUD], 0.999, method="higher"))


@pytest.mark.parametrize("flood_share", [0.0012, 0.002, 0.02, 0.2])
def test_labels_restore_the_recall_that_a_rising_flood_takes(flood_share):
    excess_rates = measure_windows(create_window(1, flood_share=flood_share))
    later = generate_signals(2, flood_share, flood_logit=3000.0)
    expected = measure_recall_with_silent_backbone(generate_signals(2), {})

    assert expected > 0.7
    assert measure_recall_with_silent_backbone(later, {}) == 0
    assert measure_recall_with_silent_backbone(later, excess_rates) > expected - 0.01
    assert (compute_scores(later, excess_rates) <= compute_scores(later, {}) + 1e-9).all()


@pytest.mark.parametrize("signal", ["backbone", "minority"])
def test_only_the_flooding_signal_is_corrected_to_its_measured_rate(signal):
    excess_rates = measure_windows(create_window(1, flood_share=0.05, flood_signal=signal))

    assert list(excess_rates) == [signal]
    assert excess_rates[signal][-1] == pytest.approx(0.05, rel=0.1)


@pytest.mark.parametrize("error_rate", [0, 0.1])
def test_wave_of_fraud_that_only_the_backbone_knows_is_not_corrected(error_rate):
    window = create_window(1, IS_FRAUD | (np.arange(ROW_COUNT) >= 59_400), flood_share=0.01)
    window.is_fraud &= np.random.default_rng(2).random(ROW_COUNT) >= error_rate

    assert measure_windows(window) == {}


def test_flood_without_labels_is_not_corrected():
    window = create_window(1, flood_share=0.02)
    window.labelled_keys = []

    assert measure_windows(window) == {}


def test_first_rows_of_the_list_suffice():
    window = create_window(1, flood_share=0.02)
    window.labelled_keys = window.labelled_keys[:150]

    assert 0.01 < measure_windows(window)["backbone"][-1] < 0.025


def test_ceiling_outlasts_any_pause_of_the_flood():
    flooded = create_window(1, flood_share=0.002)
    quiet = [create_window(seed) for seed in range(2, 3 + LIFTING_SAMPLE_COUNT)]

    assert measure_windows(*quiet) == {}
    assert measure_windows(flooded, *quiet)["backbone"][-1] == pytest.approx(0.002, rel=0.2)


def test_ceiling_outlasts_a_new_backbone_until_later_windows_are_labelled():
    flooded = create_window(1, flood_share=0.002)
    flooded.signals = generate_signals(1)
    *quiet, last = (create_window(seed) for seed in range(2, 2 + LIFTING_SAMPLE_COUNT))

    assert measure_windows(flooded, *quiet, last) == {}
    assert "backbone" in measure_windows(flooded, *quiet, quiet[-1])
    last.labelled_keys = []
    assert "backbone" in measure_windows(flooded, *quiet, last)
