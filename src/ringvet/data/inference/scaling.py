"""Robust scaling of numeric columns, rounded so that it does not reveal any single value."""

import math

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.inference.kinds import Omission
from ringvet.data.schema import NumericColumn

# The 99th percentile of absolute deviations over their median is 3.8 for a normal distribution.
_MAX_LINEAR_TAIL_RATIO = 7.0
# The 99th percentile of absolute deviations is encoded as at most this; clipping is at 4.
_ENCODED_TAIL = 3.0


def fit_numeric_column(values: pl.Series, is_required: bool) -> list[NumericColumn] | Omission:
    """Return the scaling of parsed values; a constant column is kept only if is_required."""
    numbers = values.filter(values.is_finite()).to_numpy()
    if len(numbers) == 0 or numbers.min() == numbers.max():
        if len(numbers) in (0, len(values)) and not is_required:
            return Omission("it is constant")
        # Whether the value is missing still carries information.
        return [NumericColumn(name=values.name)]
    median = float(np.quantile(numbers, 0.5, method="lower"))
    deviations = _get_deviations(numbers, median)
    typical_deviation, tail_deviation = np.quantile(deviations, [0.5, 0.99])
    center = round(median, 1 - math.floor(math.log10(typical_deviation))) + 0.0
    log_threshold = None
    if tail_deviation > _MAX_LINEAR_TAIL_RATIO * typical_deviation:
        magnitudes = np.abs(numbers[numbers != 0])
        # Around zero a signed column stays linear, so that its two halves do not separate.
        share = 0.5 if np.quantile(numbers, 0.05) < 0 else 0.05
        log_threshold = _round_significant(float(np.quantile(magnitudes, share)), 1)
        compressed = np.arcsinh(numbers / log_threshold)
        deviations = _get_deviations(compressed, float(np.arcsinh(median / log_threshold)))
        tail_deviation = np.quantile(deviations, 0.99)
    capped_deviations = np.minimum(deviations / tail_deviation, 1.0)
    relative_scale = max(math.sqrt(np.mean(capped_deviations**2)), 1 / _ENCODED_TAIL)
    scale = _round_significant(relative_scale * tail_deviation, 2)
    return [
        NumericColumn(name=values.name, center=center, scale=scale, log_threshold=log_threshold)
    ]


def _get_deviations(numbers: NDArray[np.float64], median: float) -> NDArray[np.float64]:
    """Leave out values equal to the median, which in a zero-inflated column are nearly all."""
    deviations: NDArray[np.float64] = np.abs(numbers[numbers != median] - median)
    return deviations


def _round_significant(value: float, digit_count: int) -> float:
    return float(f"{value:.{digit_count}g}")
