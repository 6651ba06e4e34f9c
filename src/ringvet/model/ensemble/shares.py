"""Measures each part on a bank's own rows, and derives its share of the false positives."""

from collections.abc import Mapping

import numpy as np
import torch
from numpy.typing import NDArray

from ringvet.model.ensemble.curves import Values
from ringvet.model.ensemble.signals import Signal, add_local_support
from ringvet.model.metrics import compute_pr_auc

PREVALENCE = 0.01
"""The fraud rate at which PR-AUC is measured, since the calibration rows are sampled by class."""
PRIOR_FRAUD_COUNT = 30
"""With this many fraud rows, a share is halfway between 1 and its measured value in log space."""
LOCAL_EXPONENT = 2
"""The bank's own rows lack other banks' patterns, so they overrate its local model."""
MIN_SHARES: dict[Signal, float] = {"backbone": 0.05, "local": 0.25, "consensus": 0.6}
"""They bound what attackers gain by making a part look better or worse than it is."""
MAX_SUPPORT_WEIGHT = 0.5
SUPPORT_LOCAL_RATIOS, SUPPORT_GAIN_RATIOS = (0.35, 0.55), (1.1, 1.3)
"""The weight rises from 0 as the odds of the local model, and those of the sum, cross these
multiples of the backbone's. The backbone has trained on the rows, so its odds are too high."""


def fit_shares(
    signals: Mapping[Signal, Values], is_fraud: NDArray[np.bool_]
) -> dict[Signal, float]:
    """Return a share of at most 1 for each of MIN_SHARES, in proportion to its PR-AUC's odds.

    The backbone and the local model are compared with each other, and the consensus with the local
    model. The backbone thus has no influence on the consensus's share.
    """
    fraud_count = int(is_fraud.sum())
    odds = {
        name: _measure_odds(values, is_fraud)
        for name, values in signals.items()
        if name in MIN_SHARES and 0 < fraud_count < len(is_fraud)
    }

    def compute_share(name: Signal, other_name: Signal, exponent: float = 1) -> float:
        if not {name, other_name} <= odds.keys():
            return 1.0
        exponent *= fraud_count / (fraud_count + PRIOR_FRAUD_COUNT)
        return float(np.clip((odds[name] / odds[other_name]) ** exponent, MIN_SHARES[name], 1))

    return {
        "backbone": compute_share("backbone", "local"),
        "local": compute_share("local", "backbone", LOCAL_EXPONENT),
        "consensus": compute_share("consensus", "local"),
    }


def fit_support_weight(signals: Mapping[Signal, Values], is_fraud: NDArray[np.bool_]) -> float:
    """Return the weight for add_local_support.

    Two good parts with different errors are better as a sum than as a maximum. The sum ranks other
    banks' patterns lower, so a local model that is far behind the backbone gets no weight.
    """
    if not {"backbone", "local"} <= signals.keys() or is_fraud.all() or not is_fraud.any():
        return 0.0
    parts = signals["backbone"], signals["local"]
    backbone, local, both = (
        _measure_odds(values, is_fraud)
        for values in (*parts, add_local_support(*parts, MAX_SUPPORT_WEIGHT))
    )
    weight = np.interp(local / backbone, SUPPORT_LOCAL_RATIOS, (0, MAX_SUPPORT_WEIGHT))
    return float(weight * np.interp(both / backbone, SUPPORT_GAIN_RATIOS, (0, 1)))


def _measure_odds(values: Values, is_fraud: NDArray[np.bool_]) -> float:
    pr_auc = compute_pr_auc(torch.from_numpy(values), torch.from_numpy(is_fraud), PREVALENCE)
    return pr_auc / (1 - pr_auc + 1 / int(is_fraud.sum()))
