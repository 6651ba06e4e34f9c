"""Divides the false positives among the signals. journal/score-combination.md has the trials.

Each signal is first a false-positive rate on the bank's own rows. A rate table then ranks it
beside the backbone: the pair (a, b) says that a row which the signal alone would catch at rate a
ranks with a row that the backbone alone would catch at rate b. Its first b is a ceiling, so rows
that the backbone is sure of keep their order whatever the signal does.
"""

from collections.abc import Mapping, Sequence

import numpy as np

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


def combine_signals(
    signals: Mapping[Signal, Values], curves: Mapping[Signal, Curve], row_count: int
) -> Values:
    """Return a soft maximum over curves. A signal that is absent has its lowest value."""
    total = np.zeros(row_count)
    for name, curve in sorted(curves.items()):
        values = curve.map_values(signals[name]) if name in signals else curve.outputs[0]
        total = np.logaddexp(total, SHARPNESS * values)
    return total / SHARPNESS
