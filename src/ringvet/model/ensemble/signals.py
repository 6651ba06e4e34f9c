"""The signals of a row. None of them falls when a part's logit rises."""

from typing import Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ringvet.model.arrays import AnyArray, convert_to_numpy
from ringvet.model.ensemble.curves import Values

Signal = Literal["backbone", "local", "consensus", "minority", "pattern", "confirmed_pattern"]
"""consensus leaves out as many of a row's highest experts as may be malicious; minority is them.
pattern is the highest of all patterns, and confirmed_pattern of those in the bank's own fraud."""

SILENT_LOGIT = -30.0
"""An expert's logit counts as at least this."""
MAX_EXPERT_LOGIT = 12.0
"""And as at most this, which bounds what one row of unreported fraud adds to its penalty."""
FLOODING_EXCESS, FLOODING_SLOPE = 7.0, 5.0
"""The penalty steepens once an expert is at its highest on about 0.7% of legitimate rows."""
MAX_BACKBONE_LOGIT = 1e4
MIN_SUPPORT_LOGIT = 1.0
"""The local model's logit counts as at least this in the backbone's signal. A lower one says
nothing about a pattern that only other banks have seen."""
SHARPNESS = 3.0
"""How near the combination is to a maximum. At 1, the backbone crowds out the floor."""


def add_local_support(backbone: Values, local: Values, weight: float) -> Values:
    """Return the backbone's signal, which is higher where the local model agrees with it."""
    return backbone + weight * np.maximum(local, MIN_SUPPORT_LOGIT) if weight else backbone


def compute_penalties(legitimate_logits: AnyArray) -> tuple[float, ...]:
    """Return what to subtract from each expert's logits, given them as [row, expert].

    A true likelihood ratio has a mean of at most 1 on legitimate rows. An expert is scaled down by
    its own excess alone, so no other expert can displace it.
    """
    ratios = np.exp(convert_to_numpy(legitimate_logits).clip(max=MAX_EXPERT_LOGIT))
    means = ratios.sum(0, dtype=np.float64) / max(1, len(ratios))
    excess = np.log(means.clip(min=1))
    return tuple(excess + FLOODING_SLOPE * (excess - FLOODING_EXCESS).clip(min=0))


def apply_penalties(logits: AnyArray, penalties: ArrayLike) -> NDArray[np.float32]:
    """Return the experts' logits as they count, as [row, expert]."""
    counted = np.minimum(convert_to_numpy(logits), np.float32(MAX_EXPERT_LOGIT))
    return np.subtract(counted, np.asarray(penalties, np.float32), out=counted)  # type: ignore[no-any-return]


def rank_experts(logits: AnyArray, penalties: ArrayLike) -> NDArray[np.float32]:
    """Return each row's penalised logits in ascending order."""
    ranked = apply_penalties(logits, penalties)
    ranked.sort()
    return ranked
