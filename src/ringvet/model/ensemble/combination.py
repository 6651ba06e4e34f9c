"""Divides the false positives among the signals. journal/score-combination.md has the trials.

Each signal is first a false-positive rate on the bank's own rows. A rate table then ranks it
beside the backbone: the pair (a, b) says that a row which the signal alone would catch at rate a
ranks with a row that the backbone alone would catch at rate b. Its first b is a ceiling, so rows
that the backbone is sure of keep their order whatever the signal does.

Where the consensus catches most fraud, the backbone has a ceiling too, which rises with the row's
consensus and local signals. journal/backbone-flood.md has its trials.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.curves import Curve, Values, fit_surprisal_curve
from ringvet.model.ensemble.signals import Signal

RateTable = Sequence[tuple[float, float]]

SHARPNESS = 3.0
"""How near the combination is to a maximum. At 1, the backbone crowds out the floor."""
LOCAL_SHARE = 0.25
"""The local model's false positives, relative to those of the experts' consensus."""
_END_OF_TABLE = ((0.02, 0.3), (1.0, 1.0))
_CEILING_SPAN, _CEILING_RISE = 100.0, 0.2
"""Past its first pair a table rises slightly, which keeps the signal's order."""
_CONSENSUS_RECALLS, _BACKBONE_MARGINS = (0.7, 0.9), (5.0, 3.0)
"""How far the backbone's surprisal may exceed a trusted signal's, by the consensus's recall."""
_RECALL_FALSE_POSITIVE_RATE = 0.01
_MIN_IMPLIED_RECALL = 0.85
"""A bank's own fraud rows overrate a weak consensus that happens to know that bank's patterns."""
_PRIOR_FRAUD_COUNT = 50
"""The weight of the implied recall, in fraud rows. It decides for a bank without any."""


def create_rate_tables(config: EnsembleConfig) -> dict[Signal, RateTable]:
    """Return tables that give the floor most of the alerts at 0.1% and at 1% false positives."""
    strict, lenient = 0.001 * config.backbone_share, 0.008 * config.backbone_share
    trusted = ((1e-5, 0.4 * strict), (1e-3, 1.2 * strict), (15e-4, 0.8 * lenient), (3e-3, lenient))
    return {
        "consensus": trusted,
        "local": [(LOCAL_SHARE * rate, rank) for rate, rank in trusted],
        # Malicious experts can raise this signal on any traffic, so it ranks after all the above.
        "minority": ((1e-4, lenient), (8e-3, 1.3 * lenient)),
    }


def fit_signal_curves(
    legitimate_signals: Mapping[Signal, Values], config: EnsembleConfig
) -> dict[Signal, Curve]:
    """Return the map from each signal to the backbone surprisal that it ranks with."""
    curves = {name: fit_surprisal_curve(values) for name, values in legitimate_signals.items()}
    for name, table in create_rate_tables(config).items():
        if name in curves:
            inputs, outputs = -np.log([*table, *_END_OF_TABLE])[::-1].T
            ranking = Curve(
                inputs=(*inputs, inputs[-1] + _CEILING_SPAN),
                outputs=(*outputs, outputs[-1] + _CEILING_RISE),
            )
            curves[name] = curves[name].compose_with(ranking)
    return curves


def fit_ceiling_curves(
    signals: Mapping[Signal, Values], is_fraud: NDArray[np.bool_], config: EnsembleConfig
) -> dict[Signal, Curve]:
    """Return the map from each trusted signal to the backbone's ceiling, or {} for no ceiling.

    The backbone's signal is not read, so a malicious backbone cannot change its ceiling.
    """
    if "consensus" not in signals or is_fraud.all():
        return {}
    implied_recall, recall = _estimate_recalls(signals["consensus"], is_fraud)
    if implied_recall < _MIN_IMPLIED_RECALL or recall < _CONSENSUS_RECALLS[0]:
        return {}
    margin = np.interp(recall, _CONSENSUS_RECALLS, _BACKBONE_MARGINS)
    offsets: dict[Signal, float] = {"consensus": margin, "local": margin + np.log(LOCAL_SHARE)}
    # An alert of the backbone alone ranks with an alert of one expert alone.
    minimum = -np.log(create_rate_tables(config)["minority"][0][1])
    curves = {}
    for name, offset in offsets.items():
        if name in signals:
            curve = fit_surprisal_curve(signals[name][~is_fraud])
            outputs = np.add(curve.outputs, offset).clip(min=minimum)
            curves[name] = Curve(inputs=curve.inputs, outputs=tuple(outputs))
    return curves


def _estimate_recalls(logits: Values, is_fraud: NDArray[np.bool_]) -> tuple[float, float]:
    """Return the recall that logits imply as likelihood ratios, and their recall of is_fraud."""
    legitimate_logits = logits[~is_fraud]
    threshold = np.quantile(legitimate_logits, 1 - _RECALL_FALSE_POSITIVE_RATE)
    implied = float(np.average(legitimate_logits > threshold, weights=np.exp(legitimate_logits)))
    caught_count = (logits[is_fraud] > threshold).sum() + _PRIOR_FRAUD_COUNT * implied
    return implied, float(caught_count / (is_fraud.sum() + _PRIOR_FRAUD_COUNT))


def combine_signals(
    signals: Mapping[Signal, Values],
    curves: Mapping[Signal, Curve],
    ceiling_curves: Mapping[Signal, Curve],
    row_count: int,
) -> Values:
    """Return a soft maximum over curves. A signal that is absent has its lowest value."""
    total = np.zeros(row_count)
    for name, curve in sorted(curves.items()):
        values = curve.map_values(signals[name]) if name in signals else curve.outputs[0]
        if name == "backbone" and name in signals and ceiling_curves:
            ceilings = np.maximum.reduce(
                [item.map_values(signals[source]) for source, item in ceiling_curves.items()]
            )
            rises = np.interp(values - ceilings, (0, _CEILING_SPAN), (0, _CEILING_RISE))
            values = np.minimum(values, ceilings + rises)
        total = np.logaddexp(total, SHARPNESS * values)
    return total / SHARPNESS
