"""Fits the patterns' penalties on a bank's own rows, and lets its labels confirm them."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.special import gammainc

from ringvet.model.ensemble.calibration import PatternCalibration
from ringvet.model.ensemble.curves import Values
from ringvet.model.ensemble.signals import Signal, apply_penalties, compute_penalties

MAX_AGE_PENALTY = 2.5
"""A pattern is lowered by log(n + 1), up to this, if n authors have a newer one."""
HIT_LOGIT = 4.0
"""A row is a hit of a pattern whose logit exceeds this, before its prior penalty."""
KNOWN_RATE = 0.003
"""Fraud that another part catches at this false-positive rate confirms no pattern."""
RESERVE_LOGIT, MAX_NEW_SHARE = 2.0, 0.003
"""A pattern keeps its ceiling while it exceeds this logit on so many more of the newest rows."""
RESERVE_RATE, QUOTA_LOGIT = 0.003, 3.0
"""The unconfirmed patterns exceed this logit on at most this share of the legitimate rows."""
MIN_HIT_COUNT = 3
MAX_CHANCE = 1e-3
"""The probability that any of the patterns is confirmed by chance."""


def calibrate_patterns(
    logits: NDArray[np.float32],
    recent_logits: NDArray[np.float32],
    owners: Sequence[int],
    unix_seconds: Sequence[int],
    signals: Mapping[Signal, Values],
    is_fraud: NDArray[np.bool_],
) -> tuple[PatternCalibration, ...]:
    """The logits are [row, pattern], of the calibration rows and of the newest rows without fraud.

    The former are months old, so a pattern could otherwise flood with any value that is newer.
    """
    penalties = np.maximum(compute_penalties(logits[~is_fraud]), compute_penalties(recent_logits))
    is_hit, is_missed = apply_penalties(logits, penalties) > HIT_LOGIT, is_fraud.copy()
    # An attacker could otherwise publish what every bank knows, to have its ceiling lifted.
    for name in signals.keys() - {"minority"} if not is_fraud.all() else ():
        is_missed &= signals[name] <= np.quantile(signals[name][~is_fraud], 1 - KNOWN_RATE)
    hit_counts = is_hit[is_missed].sum(0)
    rates = (is_hit[~is_fraud].sum(0) + 1) / ((~is_fraud).sum() + 1)
    chances = gammainc(hit_counts.clip(min=1), rates * is_missed.sum())  # A Poisson tail.
    is_confirmed = (hit_counts >= MIN_HIT_COUNT) & (chances * len(penalties) < MAX_CHANCE)
    old_share, new_share = (
        (apply_penalties(item, penalties) > RESERVE_LOGIT).sum(0) / max(1, len(item))
        for item in (logits[~is_fraud], recent_logits)
    )
    is_confirmed &= new_share <= 2 * old_share + MAX_NEW_SHARE
    priors = _compute_prior_penalties(owners, unix_seconds)[~is_confirmed]
    penalties[~is_confirmed] += priors
    # The newest rows are left out, since they hold the unlabelled fraud of a true pattern.
    counted = apply_penalties(logits[~is_fraud], penalties)[:, ~is_confirmed]
    penalties[~is_confirmed] += _compute_quota_penalties(counted, np.exp(-priors))
    return tuple(
        PatternCalibration(penalty=penalty, is_confirmed=bool(item))
        for penalty, item in zip(penalties, is_confirmed, strict=True)
    )


def _compute_prior_penalties(owners: Sequence[int], unix_seconds: Sequence[int]) -> Values:
    """Newer patterns come first, since the backbone learns the others. An author's share one prior.

    An author chooses its times, so it counts once however many patterns it has.
    """
    _, authors, counts = np.unique(owners, return_inverse=True, return_counts=True)
    times = np.array(unix_seconds, np.int64)
    newest_times = np.array([times[authors == author].max() for author in range(len(counts))])
    age_penalties = np.log1p((newest_times > times[:, None]).sum(1)).clip(max=MAX_AGE_PENALTY)
    return np.asarray(age_penalties + np.log(counts[authors]))


def _compute_quota_penalties(logits: NDArray[np.float32], weights: Values) -> Values:
    """Return what lowers each pattern to its weighted max-min fair share of RESERVE_RATE.

    logits is [legitimate row, pattern]. A pattern within its share gets 0.
    """
    counts, penalties = (logits > QUOTA_LOGIT).sum(0), np.zeros(len(weights))
    free_count, free_weight = RESERVE_RATE * len(logits), weights.sum()
    for index in np.argsort(counts / weights):
        quota = int(free_count * min(1, weights[index] / free_weight))
        if counts[index] > quota:
            penalties[index] = np.partition(logits[:, index], -quota - 1)[-quota - 1] - QUOTA_LOGIT
        free_count -= min(counts[index], quota)
        free_weight -= weights[index]
    return penalties
