"""Numeric columns that by themselves say nothing about fraud."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

# With fewer rows of a class, sampling error alone approaches _MAX_WEAK_DISTANCE.
_MIN_CLASS_ROW_COUNT = 500
_MAX_WEAK_DISTANCE = 0.05
_MIN_STRONG_DISTANCE = 0.2
# A rare pattern hardly moves the distance, but multiplies the share of fraud in a tail.
_TAIL_SHARE = 0.005
_MAX_FRAUD_TAIL_SHARE = 0.025


def find_weak_columns(numbers: pl.DataFrame, is_fraud: NDArray[np.bool_]) -> set[str]:
    """Return the columns that are distributed alike in both classes, unless nearly all are.

    Without a strong column, the signal must lie in interactions between the weak ones.
    """
    names, largest_distance = set(), 0.0
    for column in numbers:
        values = column.to_numpy()
        is_finite = np.isfinite(values)
        fraud, legitimate = (np.sort(values[is_finite & rows]) for rows in (is_fraud, ~is_fraud))
        if min(len(fraud), len(legitimate)) < _MIN_CLASS_ROW_COUNT:
            continue
        distance = _compute_distance(fraud, legitimate)
        largest_distance = max(largest_distance, distance)
        low, high = np.quantile(legitimate, [_TAIL_SHARE, 1 - _TAIL_SHARE], method="nearest")
        tail_share = np.mean((fraud < low) | (fraud > high))
        if distance < _MAX_WEAK_DISTANCE and tail_share < _MAX_FRAUD_TAIL_SHARE:
            names.add(column.name)
    return names if largest_distance >= _MIN_STRONG_DISTANCE else set()


def _compute_distance(first: NDArray[np.float64], second: NDArray[np.float64]) -> float:
    """Return the Kolmogorov-Smirnov distance between two sorted samples."""
    points = np.concatenate([first, second])
    shares = [np.searchsorted(item, points, "right") / len(item) for item in (first, second)]
    return float(np.abs(shares[0] - shares[1]).max())
