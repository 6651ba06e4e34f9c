"""Fits a ScoreCalibration on a bank's own rows."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from ringvet.model.ensemble.calibration import ScoreCalibration
from ringvet.model.ensemble.combination import create_rank_curves
from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.curves import Values, fit_logit_curve, fit_surprisal_curve
from ringvet.model.ensemble.evidence import limit_surprisals
from ringvet.model.ensemble.shares import fit_shares
from ringvet.model.ensemble.signals import Signal, add_local_support
from ringvet.model.inference.combination import combine_signals


def fit_calibration(
    signals: Mapping[Signal, Values],
    is_fraud: NDArray[np.bool_],
    config: EnsembleConfig,
    value_ranges: Sequence[tuple[float, float]],
    malicious_count: int,
    expert_penalties: Sequence[float],
    support_weight: float = 0.0,
) -> ScoreCalibration:
    """signals were computed with the three arguments after config, and without support_weight."""
    shares = fit_shares(signals, is_fraud)
    if support_weight:  # The local model's share stays, since the floor depends on it.
        backbone = add_local_support(signals["backbone"], signals["local"], support_weight)
        signals = {**signals, "backbone": backbone}
        shares["backbone"] = fit_shares(signals, is_fraud)["backbone"]
    surprisals = {name: fit_surprisal_curve(values[~is_fraud]) for name, values in signals.items()}
    surprisals = limit_surprisals(surprisals, malicious_count, shares["local"])
    ranks = create_rank_curves(shares, config)
    curves = {name: curve.compose_with(ranks[name]) for name, curve in surprisals.items()}
    combined = combine_signals(signals, curves, len(is_fraud))
    return ScoreCalibration(
        value_ranges=tuple(value_ranges),
        malicious_count=malicious_count,
        expert_penalties=tuple(expert_penalties),
        support_weight=support_weight,
        signal_curves=curves,
        logit_curve=fit_logit_curve(combined[~is_fraud], combined[is_fraud]),
        surprisal_curves=surprisals,
        shares=shares,
        alert_curve=fit_surprisal_curve(combined[~is_fraud]),
    )
