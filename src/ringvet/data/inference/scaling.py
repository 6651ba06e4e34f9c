"""Scaling of numeric columns.

The parameters are rounded to a fixed grid, so that none of them is a value from the file.
"""

import math

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.data.columns import NumericColumn
from ringvet.data.inference.choices import Omission
from ringvet.data.inference.column_names import ColumnName
from ringvet.data.sentinels import find_sentinel

# The 99th percentile of absolute deviations over their median is 3.8 for a normal distribution.
_MAX_LINEAR_TAIL_RATIO = 7.0
# The 99th percentile of absolute deviations is encoded as at most this; clipping is at 4.
_ENCODED_TAIL = 3.0
# If this share of fraud would be encoded beyond _ENCODED_EDGE, the scale is widened until the
# median of those rows is at _ENCODED_FRAUD_TAIL.
_MIN_FRAUD_TAIL_SHARE = 0.05
_ENCODED_EDGE = 3.5
_ENCODED_FRAUD_TAIL = 2.5
# A scale any wider would flatten the usual values.
_MAX_WIDENING = 4.0
# The model overfits less to a column that it receives at a lower amplitude.
_WEAK_COLUMN_WIDENING = 2.0
# With too little fraud to show its tail, leave room for the larger values of other banks' fraud.
_UNKNOWN_TAIL_WIDENING = 2.0
# On a logarithmic scale, this resolves a flag's 0 and 1, and clips at 3,000 times the center.
_UNKNOWN_SPREAD_SCALE = 2.0
_CENTER_DIGIT_COUNT = 2
# Within these magnitudes, ratios are finite. Larger numbers, such as 3.4e38, stand for infinity.
_MAGNITUDE_RANGE = (1e-100, 1e30)


def fit_numeric_column(
    values: pl.Series,
    is_fraud: NDArray[np.bool_],
    *,
    is_required: bool,
    is_shared: bool,
    is_weak: bool,
) -> tuple[NumericColumn, list[str]] | Omission:
    """Return the scaling of parsed values, and warnings."""
    is_finite = np.abs(values.to_numpy()) <= _MAGNITUDE_RANGE[1]
    numbers, is_fraud = values.to_numpy()[is_finite], is_fraud[is_finite]
    numbers[np.abs(numbers) < _MAGNITUDE_RANGE[0]] = 0
    if len(numbers) == 0 and not is_required:
        return Omission("no value is within ±1e30")
    if len(numbers) == 0 or numbers.min() == numbers.max():
        center = _round_significant(numbers[0], _CENTER_DIGIT_COUNT) if len(numbers) else 0.0
        log_threshold = min(1.0, abs(center) or 1.0)
        column = NumericColumn(
            name=values.name,
            center=center,
            scale=_UNKNOWN_SPREAD_SCALE,
            log_threshold=log_threshold,
        )
        return column, []
    warnings = []
    while sentinel := find_sentinel(numbers):
        warnings.append(sentinel.describe(len(values)))
        is_other = numbers != sentinel.value
        if len(np.unique(numbers[is_other])) <= 1:
            break
        numbers, is_fraud = numbers[is_other], is_fraud[is_other]
    column = _fit_scaling(values.name, numbers, is_fraud, is_weak)
    if not is_shared:
        center = _round_significant(column.center, _CENTER_DIGIT_COUNT)
        offset = abs(column.compress_value(center) - column.compress_value(column.center))
        if offset > 2 * column.scale:
            warnings.append(
                "its values differ only in digits that the schema does not reveal, so it is "
                "encoded coarsely; if it holds no personal data, name it with --share"
            )
        scale = max(column.scale, _round_significant(offset, 1))
        column = column.model_copy(update={"center": center, "scale": scale})
    return column, warnings


def _fit_scaling(
    name: str, numbers: NDArray[np.float64], is_fraud: NDArray[np.bool_], is_weak: bool
) -> NumericColumn:
    fraud_numbers = numbers[is_fraud]
    # The sample has more than its share of fraud, so the other rows describe the usual values.
    if len(np.unique(numbers[~is_fraud])) > 1:
        numbers = numbers[~is_fraud]
    median = float(np.quantile(numbers, 0.5, method="lower"))
    deviations = _get_deviations(numbers, median)
    typical_deviation, tail_deviation = np.quantile(deviations, [0.5, 0.99])
    center = round(median, 1 - math.floor(math.log10(typical_deviation))) + 0.0
    log_threshold = None
    is_fraud_tail_unknown = _MIN_FRAUD_TAIL_SHARE * len(fraud_numbers) < 1
    is_heavy_tailed = tail_deviation > _MAX_LINEAR_TAIL_RATIO * typical_deviation
    if is_heavy_tailed or (is_fraud_tail_unknown and ColumnName.parse(name).is_money):
        magnitudes = np.abs(numbers[numbers != 0])
        # Around zero a signed column stays linear, so that its two halves do not separate.
        share = 0.5 if np.quantile(numbers, 0.05) < 0 else 0.05
        log_threshold = _round_significant(float(np.quantile(magnitudes, share)), 1)
        numbers, fraud_numbers = (np.arcsinh(x / log_threshold) for x in (numbers, fraud_numbers))
        median = float(np.quantile(numbers, 0.5, method="lower"))
        deviations = _get_deviations(numbers, median)
        tail_deviation = np.quantile(deviations, 0.99)
    capped_deviations = np.minimum(deviations / tail_deviation, 1.0)
    scale = max(math.sqrt(np.mean(capped_deviations**2)), 1 / _ENCODED_TAIL) * tail_deviation
    fraud_deviations = np.abs(fraud_numbers - median)
    fraud_tail = fraud_deviations[fraud_deviations > _ENCODED_EDGE * scale]
    if len(fraud_tail) > _MIN_FRAUD_TAIL_SHARE * len(fraud_numbers):
        scale = min(np.median(fraud_tail) / _ENCODED_FRAUD_TAIL, _MAX_WIDENING * scale)
    elif is_weak:
        scale *= _WEAK_COLUMN_WIDENING
    elif log_threshold and is_fraud_tail_unknown:
        scale *= _UNKNOWN_TAIL_WIDENING
    scale = _round_significant(scale, 2)
    return NumericColumn(name=name, center=center, scale=scale, log_threshold=log_threshold)


def _get_deviations(numbers: NDArray[np.float64], median: float) -> NDArray[np.float64]:
    """Leave out values equal to the median, which in a zero-inflated column are nearly all."""
    deviations: NDArray[np.float64] = np.abs(numbers[numbers != median] - median)
    return deviations


def _round_significant(value: float, digit_count: int) -> float:
    return float(f"{value:.{digit_count}g}")
