"""Limits the rank of a floor signal by its own logit.

A false-positive rate alone gives a signal its whole reserve however little it knows, and a few
thousand rows do not measure the rate of its highest logits. The logits of the experts and of the
local model are log-likelihood ratios, so a low one is weak evidence even if it is rare.
"""

import math
from collections.abc import Mapping

import numpy as np

from ringvet.model.ensemble.curves import Curve
from ringvet.model.ensemble.signals import Signal

LOGIT_OFFSETS: dict[Signal, float] = {
    "local": 3.5,
    "consensus": 4.0,
    "minority": 3.0,
    "pattern": 3.0,
    "confirmed_pattern": 3.0,
}
"""A logit x counts as a false-positive rate of at least 1 / (1 + exp(x + offset))."""
CONSENSUS_OFFSET_SLOPE = 2.0
"""Per log of malicious_count. A mean over more experts includes more that lack a row's pattern."""
MIN_CONSENSUS_OFFSET = 5.0
"""Applies to a malicious_count of 1, where a lower offset removes most of the floor at 0.1%."""
_LIMIT_GRID = np.arange(-8.0, 17.0)


def limit_surprisals(
    curves: Mapping[Signal, Curve], malicious_count: int, local_share: float
) -> dict[Signal, Curve]:
    """Return curves, which map each signal to its surprisal, lowered to what LOGIT_OFFSETS allow.

    A local model with a local_share of 1 has measured at least as good as the backbone, and is
    exempt. No offset depends on the backbone, so it cannot take a signal below its limit.
    """
    offsets, limited = dict(LOGIT_OFFSETS), dict(curves)
    offsets["consensus"] += CONSENSUS_OFFSET_SLOPE * math.log(max(1, malicious_count))
    offsets["consensus"] = max(offsets["consensus"], MIN_CONSENSUS_OFFSET)
    if local_share == 1:
        del offsets["local"]
    for name in offsets.keys() & curves:
        logits = np.union1d(curves[name].inputs, _LIMIT_GRID - offsets[name])
        outputs = curves[name].map_values(logits).clip(max=np.logaddexp(0, logits + offsets[name]))
        limited[name] = Curve(inputs=tuple(logits), outputs=tuple(np.maximum.accumulate(outputs)))
    return limited
