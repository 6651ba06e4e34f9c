"""Measures each part on a bank's own rows, and derives its share of the false positives."""

from collections.abc import Mapping

import numpy as np
import torch
from numpy.typing import NDArray

from ringvet.model.ensemble.curves import Values
from ringvet.model.ensemble.signals import Signal
from ringvet.model.metrics import compute_pr_auc

PREVALENCE = 0.01
"""The fraud rate at which PR-AUC is measured, since the calibration rows are sampled by class."""
PRIOR_FRAUD_COUNT = 30
"""With this many fraud rows, a share is halfway between 1 and its measured value in log space."""
LOCAL_EXPONENT = 2
"""The bank's own rows lack other banks' patterns, so they overrate its local model."""
MIN_SHARES: dict[Signal, float] = {"backbone": 0.05, "local": 0.25, "consensus": 0.6}
"""They bound what attackers gain by making a part look better or worse than it is."""


def fit_shares(
    signals: Mapping[Signal, Values], is_fraud: NDArray[np.bool_]
) -> dict[Signal, float]:
    """Return a share of at most 1 for each of MIN_SHARES, in proportion to its PR-AUC's odds.

    The backbone and the local model are compared with each other, and the consensus with the local
    model. The backbone thus has no influence on the consensus's share.
    """
    fraud_count, labels = int(is_fraud.sum()), torch.from_numpy(is_fraud)
    pr_aucs = {
        name: compute_pr_auc(torch.from_numpy(values), labels, PREVALENCE)
        for name, values in signals.items()
        if name in MIN_SHARES and 0 < fraud_count < len(is_fraud)
    }
    odds = {name: value / (1 - value + 1 / fraud_count) for name, value in pr_aucs.items()}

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
