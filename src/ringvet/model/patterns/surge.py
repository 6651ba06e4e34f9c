"""Notices, from noisy counts, a surge of confirmed fraud that the published experts miss.

A bank's own score must not choose the rows. Its local model, backbone and calibration have read
rows without noise, so one row could change the choice of all others.
"""

import math
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray

from ringvet.model.experts.expert_set import ExpertSet
from ringvet.model.experts.privacy import GaussianMechanism

CAUGHT_LOGIT = 4.0
"""The experts' consensus exceeds it on about 0.3% of legitimate rows."""
CAUGHT_WEIGHT = 0.3
"""A caught row offsets this much of a missed one, so ordinary fraud makes no surge."""
DRIFT = 1.0
"""Is subtracted at each count, so that noise alone seldom makes a surge."""
SURGE_THRESHOLD = 45.0
COUNT_SHARE = 0.02


def mask_missed_rows(
    rows: NDArray[np.float32],
    experts: Sequence[bytes],
    own_expert: bytes | None,
    malicious_count: int,
    level_counts: Sequence[int],
) -> NDArray[np.bool_]:
    """A row is caught by more than malicious_count experts, or by a pattern of own_expert."""
    logits = ExpertSet(experts, level_counts).compute_logits(rows)
    is_caught = (logits > CAUGHT_LOGIT).sum(1) > malicious_count
    own = ExpertSet([own_expert] if own_expert else [], level_counts)
    if own.patterns:
        is_caught |= (own.patterns.compute_logits(rows) > CAUGHT_LOGIT).any(1)
    return np.asarray(~is_caught)


def release_count(count: float, mechanism: GaussianMechanism) -> float:
    """Spend COUNT_SHARE of the budget of each row, which adds between -1 and 1 to count."""
    unit = math.sqrt(COUNT_SHARE)
    return float(mechanism.add_noise(torch.tensor([count * unit], dtype=torch.float64))) / unit


def update_surge(surge: float, is_missed: NDArray[np.bool_], mechanism: GaussianMechanism) -> float:
    """Return the next value of the cumulative sum. It is 0 while no surge is under way."""
    count = float(np.where(is_missed, 1, -CAUGHT_WEIGHT).sum())
    return max(0.0, surge + release_count(count, mechanism) - DRIFT)
