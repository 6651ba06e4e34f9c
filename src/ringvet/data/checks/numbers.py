"""Comparing one numeric column with its training distribution."""

import numpy as np

from ringvet.data.checks.findings import (
    LARGE_ROW_COUNT,
    MIN_GROSS_ROW_COUNT,
    Finding,
    compute_lower_bound,
    is_grossly_empty,
)
from ringvet.data.checks.magnitudes import (
    BINS_PER_DECADE,
    ZERO_BIN,
    Reference,
    compute_own_likelihood,
    find_bins,
)
from ringvet.data.checks.number_findings import (
    MIN_OUTSIDE_SHARE,
    create_finding,
    format_ratio,
    has_evidence,
    is_gross_unit,
    report_sentinel,
)
from ringvet.data.checks.profile import NumberProfile
from ringvet.data.checks.statistics import NumberStatistics

_MIN_GROSS_SPIKE_SHARE = 0.05
_MIN_SENTINEL_EXCESS_RATIO = 4
_MIN_SHIFT_BIN_COUNT, _MIN_CERTAIN_SHIFT_BIN_COUNT = 7, 14
_SHIFTS = np.arange(-50, 51)
# Log-likelihood, per value and of all values, that another unit must gain.
_MIN_UNIT_GAIN, _MIN_TOTAL_UNIT_GAIN = 0.7, 12.0
_MIN_SAME_SHAPE_GAIN, _MAX_SAME_SHAPE_RESIDUAL = 0.25, 0.1
_MAX_UNIT_RESIDUAL, _MAX_TOTAL_UNIT_NOISE = 0.2, 4.0
_MIN_CERTAIN_OUTSIDE_SHARE = 0.5
_MIN_OUTSIDE_COUNT = 3
_MIN_GROSS_OUTSIDE_SHARE = 0.9
_MIN_ZERO_FILLED_SHARE, _MAX_TRAINING_ZERO_SHARE = 0.95, 0.5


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
    if finding and profile.has_few_values and numbers.clipped_share <= MIN_OUTSIDE_SHARE:
        is_gross = numbers.value_count >= LARGE_ROW_COUNT
        return finding.model_copy(update={"is_gross": is_gross}) if finding.is_gross else None
    return finding


def _compare_sentinel(
    numbers: NumberStatistics, profile: NumberProfile, reference: Reference
) -> Finding | None:
    if numbers.sentinel is None or numbers.sentinel.value in profile.sentinels:
        return None
    training_share = reference.envelope[find_bins(np.array([numbers.sentinel.value]))[0]]
    if numbers.sentinel.is_round and training_share > 0:
        return None
    # A file of a few rows has too few other values to show that one of them stands apart.
    min_ratio = 1 if numbers.distinct_count >= MIN_GROSS_ROW_COUNT else _MIN_SENTINEL_EXCESS_RATIO
    if numbers.sentinel.count / numbers.value_count < min_ratio * training_share:
        return None
    return report_sentinel(numbers, training_share == 0, _MIN_GROSS_SPIKE_SHARE)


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
    return create_finding(
        numbers,
        "zeros",
        detail,
        share,
        is_grossly_empty(share, training_share, numbers.value_count),
    )


def _compare_unit(numbers: NumberStatistics, reference: Reference) -> Finding | None:
    likelihoods = reference.compute_likelihoods(numbers.histogram, _SHIFTS)
    likelihood, shift = likelihoods[_SHIFTS == 0][0], _SHIFTS[likelihoods.argmax()]
    divergence = compute_own_likelihood(numbers.histogram) - likelihood
    gain = likelihoods.max() - likelihood
    residual = divergence - gain
    min_gain = _compute_min_unit_gain(numbers, reference, residual)
    if (
        abs(shift) < _MIN_SHIFT_BIN_COUNT
        or gain < max(min_gain, divergence / 2)
        or numbers.distinct_count < 2
    ):
        return None
    ratio = 10 ** (shift / BINS_PER_DECADE)
    detail = (
        f"the values are about {format_ratio(ratio)} times those in the training rows; "
        "check the unit"
    )
    # Another unit keeps the shape. A new fraud pattern, such as brand-new payees, is narrower.
    is_certain = (
        abs(shift) >= _MIN_CERTAIN_SHIFT_BIN_COUNT
        and residual <= _MAX_UNIT_RESIDUAL + _MAX_TOTAL_UNIT_NOISE / numbers.value_count
    ) or reference.compute_outside_share(numbers.histogram) >= _MIN_CERTAIN_OUTSIDE_SHARE
    is_gross = bool(is_certain) and is_gross_unit(numbers, ratio, reference.has_fraud_rows)
    return create_finding(numbers, "unit", detail, 1, is_gross)


def _compute_min_unit_gain(
    numbers: NumberStatistics, reference: Reference, residual: float
) -> float:
    """Return the log-likelihood per value that a shift must gain; residual is what it leaves."""
    gain = _MIN_UNIT_GAIN * float(1 - numbers.histogram[ZERO_BIN])
    # Ten times the usual amounts resemble fraud and gain little, but keep the legitimate shape.
    has_same_shape = residual <= _MAX_SAME_SHAPE_RESIDUAL and numbers.value_count >= LARGE_ROW_COUNT
    if has_same_shape and reference.has_fraud_rows:
        fraud_noise = _MIN_TOTAL_UNIT_GAIN * reference.min_fraud_bin_share
        gain = min(gain, max(_MIN_SAME_SHAPE_GAIN, fraud_noise))
    return max(gain, _MIN_TOTAL_UNIT_GAIN / numbers.value_count)


def _compare_range(numbers: NumberStatistics, reference: Reference) -> Finding | None:
    share = reference.compute_outside_share(numbers.histogram)
    if (
        round(share * numbers.value_count) < _MIN_OUTSIDE_COUNT
        or compute_lower_bound(share, numbers.value_count) <= MIN_OUTSIDE_SHARE
    ):
        return None
    detail = f"{share:.0%} of the values are far outside the range of the training rows"
    is_constant_in_training = np.count_nonzero(reference.envelope) == 1
    is_gross = share >= _MIN_GROSS_OUTSIDE_SHARE and not is_constant_in_training
    return create_finding(numbers, "range", detail, share, is_gross and has_evidence(numbers))
