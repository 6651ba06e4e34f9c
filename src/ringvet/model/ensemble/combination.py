"""Divides the false positives among the signals.

Each signal is first a surprisal: -log of its false-positive rate on the bank's own rows. A curve
then maps it to a rank, which is the surprisal of a part with a share of 1. A rate table describes
such a curve: the pair (a, b) says that a row which the signal alone would catch at rate a has rank
-log(b). Its first b is a ceiling.
"""

import math
from collections.abc import Mapping

import numpy as np

from ringvet.model.ensemble.config import EnsembleConfig
from ringvet.model.ensemble.curves import CEILING_RISE, UPPER_SPAN, Curve
from ringvet.model.ensemble.signals import Signal

LOCAL_RESERVE = 0.5
"""The share with which the local model's reserve is scaled, whatever its value."""
_END_OF_TABLE = ((0.02, 0.3), (1.0, 1.0))
_CEILING_SPAN = 100.0
_SURPRISAL_GRID = np.append(np.arange(0, 16, 0.5), UPPER_SPAN)


def create_rank_curves(
    shares: Mapping[Signal, float], config: EnsembleConfig
) -> dict[Signal, Curve]:
    """Return the map from each signal's surprisal to its rank.

    Shares alone would leave a weak floor no alerts, so a table reserves some for each trusted
    signal, just before the thresholds for 0.1% and 1% false positives.
    """
    first_rate, second_rate = 0.001 * config.backbone_share, 0.01 * config.backbone_share

    def create_reserve(share: float, last_rate: float) -> Curve:
        return _convert_rate_table(
            (1e-5, 0.4 * first_rate),
            (9e-4, 1.4 * first_rate),
            (13e-4, 0.8 * second_rate),
            (last_rate, second_rate),
            share=share,
        )

    def create_line(share: float) -> Curve:
        return Curve(
            inputs=(0, UPPER_SPAN), outputs=(math.log(share), UPPER_SPAN + math.log(share))
        )

    # No other bank can write the local model, so it needs no ceiling. Its reserve ends early: on
    # new kinds of customers it fires several times as often, and would displace the minority.
    local_curves = create_line(shares["local"]), create_reserve(LOCAL_RESERVE, 15e-4)
    knots = np.union1d(local_curves[1].inputs, _SURPRISAL_GRID)
    local_ranks = np.maximum(*(curve.map_values(knots) for curve in local_curves))
    return {
        "backbone": create_line(shares["backbone"]),
        "local": Curve(inputs=tuple(knots), outputs=tuple(local_ranks)),
        "consensus": create_reserve(shares["consensus"], 25e-4),
        # Malicious experts can raise this signal on any traffic, so it ranks after the reserves.
        "minority": _convert_rate_table((1e-4, second_rate), (6e-3, 1.3 * second_rate)),
        # So can one bank's pattern, which has a reserve of its own since no other bank supports it.
        "pattern": _convert_rate_table((1e-4, 0.9 * second_rate), (3e-3, 1.1 * second_rate)),
        "confirmed_pattern": _convert_rate_table(
            (1e-5, 0.8 * first_rate),
            (9e-4, 1.3 * first_rate),
            (13e-4, 0.6 * second_rate),
            (3e-3, 0.8 * second_rate),
        ),
    }


def _convert_rate_table(*pairs: tuple[float, float], share: float = 1.0) -> Curve:
    """share multiplies the first rate of each pair."""
    inputs, outputs = -np.log([*pairs, *_END_OF_TABLE])[::-1].T
    inputs -= math.log(share)
    return Curve(
        inputs=(*inputs, inputs[-1] + _CEILING_SPAN),
        outputs=(*outputs, outputs[-1] + CEILING_RISE),
    )
