"""Lowers the rank of a signal whose sampled alerts the bank has labelled as legitimate.

Unlabelled rows give each group's alert count, and a few labels give its false share. A correction
is a non-decreasing curve, so the guarantee of docs/threat-model.md still holds.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.special import betaincinv

from ringvet.model.ensemble.alert_samples import (
    SAMPLED_SIGNALS,
    STRATUM_RATES,
    STRATUM_SURPRISALS,
    AlertGroup,
    AlertSample,
)
from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.combination import create_rank_curves
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.curves import CEILING_RISE, UPPER_SPAN, Curve, Values
from ringvet.model.ensemble.signals import Signal

LABEL_ERROR_RATE = 0.1
"""The share of fraud alerts that may be labelled as legitimate without any effect."""
EXCESS_RATIO = 2.0
"""A rate is corrected only if the false alerts exceed this multiple of the calibrated rate."""
CONFIDENCE_LEVEL = 0.95
LIFTING_SAMPLE_COUNT = 3
"""A correction outlasts a new model until this many samples of later rows have been labelled."""
MIN_LABELLED_SHARE = 0.5
"""A sample counts as labelled once this share of its rows is."""
_STRATUM_GAP = 1e-3


@dataclass(frozen=True)
class LabelledAlerts:
    """The sampled rows that have an explicit label, in any order."""

    keys: NDArray[np.uint64]
    is_fraud: NDArray[np.bool_]
    surprisals: Mapping[Signal, Values]
    """By the model that is to be corrected, which may be newer than the samples."""


def measure_excess_rates(
    samples: Sequence[AlertSample], alerts: LabelledAlerts
) -> dict[Signal, Values]:
    """Return each stratum's highest false-positive rate in any sample, or 0 if it is no excess.

    samples is oldest first. A flood can pause, so a sample counts for as long as the model ranks
    its false alerts high. It can also return in another form, so the latest samples count as they
    were ranked when drawn. A signal without an excess is left out.
    """
    positions = {key: index for index, key in enumerate(alerts.keys.tolist())}
    rates = {name: np.zeros(len(STRATUM_RATES)) for name in SAMPLED_SIGNALS}
    later_windows: set[int] = set()
    for sample in reversed(samples):
        is_lifted = len(later_windows - {sample.newest_key}) >= LIFTING_SAMPLE_COUNT
        for signal in rates.keys() & alerts.surprisals:
            groups = [group for group in sample.groups if group.signal == signal]
            for as_drawn in (False,) if is_lifted else (False, True):
                measured = _measure_sample(groups, alerts, positions, as_drawn)
                rates[signal] = np.maximum(rates[signal], measured)
        keys = sample.list_keys()
        if sum(key in positions for key in keys) >= MIN_LABELLED_SHARE * len(keys):
            later_windows.add(sample.newest_key)
    return {signal: values for signal, values in rates.items() if values.any()}


def _measure_sample(
    groups: Sequence[AlertGroup],
    alerts: LabelledAlerts,
    positions: Mapping[int, int],
    as_drawn: bool,
) -> Values:
    """A lower bound decides whether a rate is an excess, and the point estimate gives the rate."""
    bounds, estimates = np.zeros((2, len(STRATUM_RATES)))
    for group in groups:
        offsets = [offset for offset, key in enumerate(group.keys) if key in positions]
        if not offsets:
            continue
        # The sample ends at its last label. A row without one before that is no false alert.
        sample_size = offsets[-1] + 1
        indexes = np.array([positions[group.keys[offset]] for offset in offsets])
        surprisals = alerts.surprisals[group.signal][indexes[~alerts.is_fraud[indexes]]]
        if as_drawn:
            surprisals = np.full(len(surprisals), STRATUM_SURPRISALS[group.stratum_index])
        false_counts = (surprisals[:, None] >= STRATUM_SURPRISALS).sum(0)
        bounds += group.row_share * _bound_false_shares(false_counts, sample_size)
        estimates += group.row_share * false_counts / sample_size
    return np.where(bounds > EXCESS_RATIO * STRATUM_RATES, estimates, 0)


def _bound_false_shares(false_counts: NDArray[np.int64], sample_size: int) -> Values:
    """Return the Clopper-Pearson lower bounds, less LABEL_ERROR_RATE."""
    shares = betaincinv(false_counts, sample_size - false_counts + 1, 1 - CONFIDENCE_LEVEL)
    excess = np.where(false_counts > 0, shares - LABEL_ERROR_RATE, 0).clip(min=0)
    return np.asarray(excess / (1 - LABEL_ERROR_RATE))


def correct_calibration(
    calibration: ScoreCalibration, excess_rates: Mapping[Signal, Values], config: EnsembleConfig
) -> ScoreCalibration:
    """Return calibration with each signal of excess_rates ranked by them. No score rises."""
    ranks, curves = create_rank_curves(calibration.shares, config), dict(calibration.signal_curves)
    for name, rates in excess_rates.items():
        corrected = calibration.surprisal_curves[name].compose_with(_create_correction(rates))
        curves[name] = corrected.compose_with(ranks[name])
    return calibration.model_copy(update={"signal_curves": curves})


def _create_correction(excess_rates: Values) -> Curve:
    """Return the map from a calibrated surprisal to the one that excess_rates show.

    A corrected stratum is almost flat, since a flood can sit anywhere in it. For the highest, that
    is a ceiling: with a slope of 1, a flood could exceed its earlier logits and rank first again.
    """
    starts = STRATUM_SURPRISALS
    ends = np.append(starts[1:] - _STRATUM_GAP, starts[-1] + UPPER_SPAN)
    new_starts = -np.log(np.maximum(excess_rates, STRATUM_RATES))
    new_ends = np.where(excess_rates > 0, new_starts + CEILING_RISE, ends)
    outputs = np.stack([new_starts, new_ends], 1).ravel()
    return Curve(
        inputs=(0, *np.stack([starts, ends], 1).ravel()),
        outputs=(0, *np.minimum.accumulate(outputs[::-1])[::-1]),
    )
