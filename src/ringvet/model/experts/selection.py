"""Chooses which detectors an expert keeps, and bounds their false positives."""

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.experts.expert import Expert
from ringvet.model.experts.format import MAX_DETECTOR_COUNT
from ringvet.model.experts.rows import PrivateRows

SUPPORT_SHARE, TAIL_SHARE = 0.03, 0.05
"""The shares of a fraud row's and a legitimate row's privacy budget that selection spends."""
SUPPORT_LOGIT = 3.0
"""A detector's support is the number of fraud rows that it scores highest, and above this."""
MIN_SUPPORT_DEVIATIONS, HALVING_SUPPORT_DEVIATIONS = 1.5, 2.5
"""The supports at which a detector is kept and has its logits halved, in deviations of noise."""
NEUTRAL_LOGIT = -3.0
"""A detector with little support is mostly noise, so its logits are scaled towards this."""
MAX_POSITIVE_FRACTION = 0.1
"""The share of legitimate rows with a positive logit, divided equally among the detectors."""
SHIFTS = (0.0, 1.0, 2.0, 4.0, 8.0)


def select_detectors(rows: PrivateRows, trained: Expert, previous: Expert | None) -> Expert:
    """Return previous's detectors, and those of trained that have support in the fraud rows."""

    def find_highest_detectors(bins: Tensor) -> Tensor:
        logits = functional.pad(trained.compute_detector_logits(bins), (0, 1), value=SUPPORT_LOGIT)
        return logits.argmax(1, keepdim=True)

    counts, deviation = rows.release_histogram(
        find_highest_detectors, len(trained.biases) + 1, is_fraud=True, share=SUPPORT_SHARE
    )
    supports = counts[:-1] / deviation
    # Every replacement would otherwise add a few detectors whose support is only noise.
    min_support = MIN_SUPPORT_DEVIATIONS * (1 if previous is None else 2)
    scales = 1 / (1 + HALVING_SUPPORT_DEVIATIONS / supports.clamp(min=1))
    expert = Expert(
        scales * trained.weights, scales * (trained.biases - NEUTRAL_LOGIT) + NEUTRAL_LOGIT
    ).select_detectors(supports >= supports.max().clamp(max=min_support))
    if previous is not None:
        expert = Expert(
            torch.cat([previous.weights, expert.weights], 1),
            torch.cat([previous.biases, expert.biases]),
        )
    return _limit_false_positives(rows, merge_detectors(expert, MAX_DETECTOR_COUNT))


def merge_detectors(expert: Expert, max_count: int) -> Expert:
    while len(expert.biases) > max_count:
        expert = _merge_closest_detectors(expert)
    return expert


def _limit_false_positives(rows: PrivateRows, expert: Expert) -> Expert:
    """Lower each detector that leads on more than its share of positive legitimate rows."""
    shifts = torch.tensor(SHIFTS)

    def find_tail_cells(bins: Tensor) -> Tensor:
        logits = expert.compute_detector_logits(bins)
        intervals = torch.bucketize(logits.logsumexp(1, keepdim=True), shifts[:-1])
        return logits.argmax(1, keepdim=True) * len(shifts) + intervals

    counts, deviation = rows.release_histogram(
        find_tail_cells, len(expert.biases) * len(shifts), is_fraud=False, share=TAIL_SHARE
    )
    tail_counts = counts.view(-1, len(shifts))[:, 1:].flip(1).cumsum(1).flip(1)
    # The margin keeps noise from lowering a detector a little at each replacement.
    limit = MAX_POSITIVE_FRACTION * rows.legitimate_count / len(expert.biases) + 6 * deviation
    return Expert(expert.weights, expert.biases - shifts[(tail_counts > limit).cumprod(1).sum(1)])


def _merge_closest_detectors(expert: Expert) -> Expert:
    """Replace the two detectors whose weights correlate most with their mean."""
    correlations = expert.weights.T.corrcoef().nan_to_num().fill_diagonal_(-torch.inf)
    first, second = divmod(int(correlations.argmax()), len(correlations))
    mixing = torch.eye(len(correlations))
    mixing[[first, second], first] = 0.5
    mixing = mixing[:, torch.arange(len(mixing)) != second]
    return Expert(expert.weights @ mixing, expert.biases @ mixing)
