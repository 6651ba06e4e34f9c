"""Checks of one numeric column. Each returns the first cause that explains the column."""

import numpy as np

from ringvet.data.checks.findings import (
    LARGE_ROW_COUNT,
    MIN_GROSS_ROW_COUNT,
    Finding,
    compute_lower_bound,
    has_enough_evidence,
    is_grossly_empty,
)
from ringvet.data.checks.magnitudes import (
    BINS_PER_DECADE,
    ZERO_BIN,
    Reference,
    compute_own_likelihood,
    find_bins,
)
from ringvet.data.checks.profile import NumberProfile
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.schema import ENCODED_LIMIT, NumericColumn

_MIN_DISTINCT_COUNT = 5
_MIN_GROSS_SENTINEL_COUNT = 3
_MIN_GROSS_SENTINEL_SHARE = 0.01
_MIN_GROSS_SPIKE_SHARE = 0.05
_MIN_SENTINEL_EXCESS_RATIO = 4
# Fraud amounts are up to 17 times the usual ones on public data (journal/scoring-checks.md).
_MIN_GROSS_UNIT_RATIO = 30
_MIN_CERTAIN_UNIT_RATIO = 70
_MAX_SMALLER_UNIT_MAGNITUDE = 0.15
_MIN_SHIFT_BIN_COUNT = 7
_SHIFTS = np.arange(-50, 51)
# Log-likelihood, per value and of all values, that another unit must gain.
_MIN_UNIT_GAIN, _MIN_TOTAL_UNIT_GAIN = 0.7, 12.0
_MIN_OUTSIDE_COUNT = 3
_MIN_OUTSIDE_SHARE, _MIN_GROSS_OUTSIDE_SHARE = 0.03, 0.9
_MIN_ZERO_FILLED_SHARE, _MAX_TRAINING_ZERO_SHARE = 0.95, 0.5
_MIN_CLIPPED_SHARE = 0.1


def compare_numbers(
    numbers: NumberStatistics, profile: NumberProfile, reference: Reference
) -> Finding | None:
    """Compare a column with its training distribution, which reference models."""
    if finding := _compare_sentinel(numbers, profile, reference) or _compare_zeros(
        numbers, reference
    ):
        return finding
    finding = _compare_unit(numbers, reference) or _compare_range(numbers, reference)
    # A few customers' city sizes do not show the column's range, but the schema's scale does.
    if finding and profile.has_few_values and numbers.clipped_share <= _MIN_OUTSIDE_SHARE:
        is_gross = numbers.value_count >= LARGE_ROW_COUNT
        return finding.model_copy(update={"is_gross": is_gross}) if finding.is_gross else None
    return finding


def check_numbers_against_schema(numbers: NumberStatistics) -> Finding | None:
    """Compare a column with the center and the scale that the schema gives it."""
    column = numbers.column
    if numbers.sentinel:
        is_clipped = abs(column.encode_value(numbers.sentinel.value)) >= ENCODED_LIMIT
        return _report_sentinel(numbers, is_outside=is_clipped, min_inside_share=np.inf)
    # A center near zero, as in a signed or a zero-inflated column, says nothing about the unit.
    ratio = numbers.median / column.center if abs(column.encode_value(0)) >= 0.5 else 0
    if numbers.has_few_values and numbers.clipped_share <= _MIN_OUTSIDE_SHARE:
        return None
    # Drained balances have a small median too, but another unit shrinks the high values as well.
    is_smaller = 0 < ratio <= 1 / _MIN_GROSS_UNIT_RATIO and (
        numbers.high_magnitude <= _MAX_SMALLER_UNIT_MAGNITUDE * abs(column.center)
    )
    if (is_smaller or ratio >= _MIN_GROSS_UNIT_RATIO) and _has_evidence(numbers):
        is_gross = _is_gross_unit(numbers, ratio, has_fraud_rows=False)
        detail = f"the median is about {_format_ratio(ratio)} times the schema's center"
        if numbers.clipped_share > _MIN_CLIPPED_SHARE:
            detail += f", and {_describe_clipping(numbers)}"
        return _report(numbers, "unit", f"{detail}; check the unit", 1, is_gross)
    is_unscaled_constant = column == NumericColumn(name=column.name) and numbers.distinct_count == 1
    if (
        numbers.clipped_share > _MIN_CLIPPED_SHARE
        and compute_lower_bound(numbers.clipped_share, numbers.value_count) > _MIN_OUTSIDE_SHARE
        and numbers.value_count >= 2 / _MIN_CLIPPED_SHARE
        and not is_unscaled_constant
    ):
        detail = f"{_describe_clipping(numbers)}; check the unit"
        return _report(numbers, "range", detail, numbers.clipped_share, is_gross=False)
    return None


def _compare_sentinel(
    numbers: NumberStatistics, profile: NumberProfile, reference: Reference
) -> Finding | None:
    if numbers.sentinel is None or numbers.sentinel.value in profile.sentinels:
        return None
    training_share = reference.envelope[find_bins(np.array([numbers.sentinel.value]))[0]]
    # A file of a few rows has too few other values to show that one of them stands apart.
    min_ratio = 1 if numbers.distinct_count >= MIN_GROSS_ROW_COUNT else _MIN_SENTINEL_EXCESS_RATIO
    if numbers.sentinel.count / numbers.value_count < min_ratio * training_share:
        return None
    return _report_sentinel(numbers, training_share == 0, _MIN_GROSS_SPIKE_SHARE)


def _report_sentinel(
    numbers: NumberStatistics, is_outside: bool, min_inside_share: float
) -> Finding:
    assert numbers.sentinel is not None
    count, share = numbers.sentinel.count, numbers.sentinel.count / numbers.value_count
    min_share = _MIN_GROSS_SENTINEL_SHARE if is_outside else min_inside_share
    is_gross = count >= _MIN_GROSS_SENTINEL_COUNT and share >= min_share
    detail = numbers.sentinel.describe(numbers.value_count)
    return _report(numbers, "sentinel", detail, share, is_gross)


def _compare_zeros(numbers: NumberStatistics, reference: Reference) -> Finding | None:
    share, training_share = numbers.histogram[ZERO_BIN], reference.envelope[ZERO_BIN]
    if share < _MIN_ZERO_FILLED_SHARE or training_share > _MAX_TRAINING_ZERO_SHARE:
        return None
    if compute_lower_bound(share, numbers.value_count) <= _MAX_TRAINING_ZERO_SHARE:
        return None
    detail = (
        f"{share:.0%} of the values are 0, against {training_share:.0%} in the training rows; "
        "check that the column was filled"
    )
    return _report(
        numbers,
        "zeros",
        detail,
        share,
        is_grossly_empty(share, training_share, numbers.value_count),
    )


def _compare_unit(numbers: NumberStatistics, reference: Reference) -> Finding | None:
    nonzero_share = 1 - numbers.histogram[ZERO_BIN]
    min_gain = max(_MIN_UNIT_GAIN * nonzero_share, _MIN_TOTAL_UNIT_GAIN / numbers.value_count)
    likelihoods = reference.compute_likelihoods(numbers.histogram, _SHIFTS)
    likelihood, shift = likelihoods[_SHIFTS == 0][0], _SHIFTS[likelihoods.argmax()]
    divergence = compute_own_likelihood(numbers.histogram) - likelihood
    if (
        abs(shift) < _MIN_SHIFT_BIN_COUNT
        or likelihoods.max() - likelihood < max(min_gain, divergence / 2)
        or numbers.distinct_count < 2
    ):
        return None
    ratio = 10 ** (shift / BINS_PER_DECADE)
    detail = (
        f"the values are about {_format_ratio(ratio)} times those in the training rows; "
        "check the unit"
    )
    return _report(
        numbers, "unit", detail, 1, _is_gross_unit(numbers, ratio, reference.has_fraud_rows)
    )


def _is_gross_unit(numbers: NumberStatistics, ratio: float, has_fraud_rows: bool) -> bool:
    # Without fraud rows to compare with, large values with a fraction may be fraud and not cents.
    could_be_fraud = not has_fraud_rows and not numbers.is_integral and ratio > 1
    min_ratio = _MIN_CERTAIN_UNIT_RATIO if could_be_fraud else _MIN_GROSS_UNIT_RATIO
    return max(ratio, 1 / ratio) >= min_ratio and _has_evidence(numbers)


def _compare_range(numbers: NumberStatistics, reference: Reference) -> Finding | None:
    share = reference.compute_outside_share(numbers.histogram)
    if (
        round(share * numbers.value_count) < _MIN_OUTSIDE_COUNT
        or compute_lower_bound(share, numbers.value_count) <= _MIN_OUTSIDE_SHARE
    ):
        return None
    detail = f"{share:.0%} of the values are far outside the range of the training rows"
    is_constant_in_training = np.count_nonzero(reference.envelope) == 1
    is_gross = share >= _MIN_GROSS_OUTSIDE_SHARE and not is_constant_in_training
    return _report(numbers, "range", detail, share, is_gross and _has_evidence(numbers))


def _has_evidence(numbers: NumberStatistics) -> bool:
    return has_enough_evidence(numbers.value_count, numbers.distinct_count, _MIN_DISTINCT_COUNT)


def _format_ratio(ratio: float) -> str:
    return f"{float(f'{ratio:.1g}'):,g}"


def _describe_clipping(numbers: NumberStatistics) -> str:
    return f"{numbers.clipped_share:.0%} of the values are outside the scaled range"


def _report(
    numbers: NumberStatistics, cause: str, detail: str, share: float, is_gross: bool
) -> Finding:
    name = numbers.column.name
    return Finding(cause=cause, column=name, detail=detail, affected_share=share, is_gross=is_gross)
