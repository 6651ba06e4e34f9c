"""Histograms of numbers on one signed logarithmic grid.

Every column shares the grid, so another unit is a shift, and two columns compare bin by bin.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

Histogram = NDArray[np.float64]

BINS_PER_DECADE = 8
_MIN_EXPONENT, _MAX_EXPONENT = -8, 16
_MAGNITUDE_BIN_COUNT = (_MAX_EXPONENT - _MIN_EXPONENT) * BINS_PER_DECADE
ZERO_BIN = _MAGNITUDE_BIN_COUNT
BIN_COUNT = 2 * _MAGNITUDE_BIN_COUNT + 1
_OFFSETS = np.arange(BIN_COUNT) - ZERO_BIN
_DISTANCES = np.where(
    np.sign(_OFFSETS)[:, None] == np.sign(_OFFSETS), np.abs(_OFFSETS[:, None] - _OFFSETS), np.inf
)
_IS_NEAR = _DISTANCES <= BINS_PER_DECADE // 2


def _create_kernel(deviation: float) -> NDArray[np.float64]:
    weights = np.exp(-0.5 * (_DISTANCES / deviation) ** 2)
    return np.asarray(weights / weights.sum(axis=1, keepdims=True))


# The wide part and the floor bound what one unusual value can cost.
_SMOOTHING = 0.89 * _create_kernel(0.7) + 0.1 * _create_kernel(4.0) + 0.01 / BIN_COUNT


def find_bins(numbers: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return the bin index of each of numbers, none of which is NaN."""
    exponents = np.log10(np.maximum(np.abs(numbers), 10.0**_MIN_EXPONENT)) - _MIN_EXPONENT
    offsets = np.minimum(np.rint(exponents * BINS_PER_DECADE) + 1, _MAGNITUDE_BIN_COUNT)
    return np.asarray(ZERO_BIN + np.sign(numbers) * offsets, dtype=np.int64)


def describe_bin(index: int) -> str:
    if index == ZERO_BIN:
        return "0"
    magnitude = 10 ** ((abs(index - ZERO_BIN) - 1) / BINS_PER_DECADE + _MIN_EXPONENT)
    return f"near {np.sign(index - ZERO_BIN) * float(f'{magnitude:.2g}'):,.10g}"


def create_histogram(numbers: NDArray[np.float64]) -> Histogram:
    """Return the share of numbers in each bin."""
    return np.bincount(find_bins(numbers), minlength=BIN_COUNT) / max(1, len(numbers))


def expand_histogram(shares: Mapping[int, float]) -> Histogram:
    histogram = np.zeros(BIN_COUNT)
    histogram[list(shares)] = list(shares.values())
    return histogram


def compute_own_likelihood(histogram: Histogram) -> float:
    """Return the log-likelihood per value that histogram has as its own training distribution."""
    bins = np.flatnonzero(histogram)
    return float(histogram[bins] @ np.log(histogram[bins] @ _SMOOTHING[np.ix_(bins, bins)]))


class Reference:
    """One column's training distribution.

    log_densities has a row each for mostly legitimate rows, equal shares, and mostly fraud.
    """

    def __init__(self, class_histograms: Sequence[Histogram]) -> None:
        self.has_fraud_rows = len(class_histograms) > 1
        self.min_fraud_bin_share = float(
            class_histograms[-1].min(where=class_histograms[-1] > 0, initial=1)
        )
        """At least one over the number of fraud rows, so it bounds their sampling error."""
        self.envelope: Histogram = np.max(class_histograms, axis=0)
        fraud_shares = np.array([[0.03], [0.5], [0.97]])
        mixtures = (1 - fraud_shares) * class_histograms[0] + fraud_shares * class_histograms[-1]
        bins = np.flatnonzero(self.envelope)
        self.log_densities = np.log(mixtures[:, bins] @ _SMOOTHING[bins])

    def compute_likelihoods(
        self, histogram: Histogram, shifts: NDArray[np.int64]
    ) -> NDArray[np.float64]:
        """Return the best mixture's log-likelihood per value after each shift towards zero."""
        bins = np.flatnonzero(histogram)
        offsets = np.clip(np.abs(_OFFSETS[bins]) - shifts[:, None], 1, _MAGNITUDE_BIN_COUNT)
        shifted_bins = ZERO_BIN + np.sign(_OFFSETS[bins]) * offsets
        return np.asarray((self.log_densities[:, shifted_bins] @ histogram[bins]).max(axis=0))

    def compute_outside_share(self, histogram: Histogram) -> float:
        """Return the share of histogram that is over half a decade from every training value."""
        is_near = _IS_NEAR[self.envelope > 0].any(axis=0)
        return float(histogram[~is_near].sum())
