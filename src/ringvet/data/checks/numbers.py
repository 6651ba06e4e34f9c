"""Comparing one numeric column with its training distribution."""

import numpy as np

from ringvet.data.checks.findings import (
    LARGE_ROW_COUNT,
    MIN_ERROR_ROW_COUNT,
    InputFinding,
    compute_lower_bound,
    is_empty_column_error,
    select_explanation,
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
    is_unit_error,
    report_sentinel,
)
from ringvet.data.checks.profile import NumberProfile
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.sentinels import Sentinel

_MIN_ERROR_SPIKE_SHARE = 0.05
_MIN_SENTINEL_EXCESS_RATIO = 4
_MIN_SHIFT_BIN_COUNT, _MIN_CERTAIN_SHIFT_BIN_COUNT = 7, 14
_SHIFTS = np.arange(-50, 51)
# Log-likelihood, per value and of all values, that another unit must gain.
_MIN_UNIT_GAIN, _MIN_TOTAL_UNIT_GAIN = 0.7, 12.0
_MIN_SAME_SHAPE_GAIN, _MAX_SAME_SHAPE_RESIDUAL = 0.25, 0.1
_MAX_UNIT_RESIDUAL, _MAX_TOTAL_UNIT_NOISE = 0.2, 4.0
_MIN_CERTAIN_OUTSIDE_SHARE = 0.5
_MIN_OUTSIDE_COUNT = 3
_MIN_ERROR_OUTSIDE_SHARE = 0.9


def separate_sentinels(
    numbers: NumberStatistics, profile: NumberProfile, reference: Reference
) -> tuple[list[InputFinding], NumberStatistics]:
    """Return a finding for each sentinel, and the statistics of the other values."""
    findings = {
        sentinel.value: finding
        for sentinel in numbers.sentinels
        if (finding := _compare_sentinel(numbers, sentinel, profile, reference))
    }
    return list(findings.values()), numbers.exclude_values(np.isin(numbers.values, list(findings)))


def exclude_excess_zeros(numbers: NumberStatistics, reference: Reference) -> NumberStatistics:
    """Remove the zeros beyond the training rows' share, which would hide a unit or a swap."""
    is_zero, training_share = numbers.values == 0, reference.envelope[ZERO_BIN]
    if not is_zero.any() or compute_lower_bound(is_zero.mean(), len(is_zero)) <= training_share:
        return numbers
    expected_count = (~is_zero).sum() * training_share / (1 - training_share)
    return numbers.exclude_values(is_zero & (is_zero.cumsum() > expected_count))


def compare_numbers(
    numbers: NumberStatistics,
    profile: NumberProfile,
    reference: Reference,
) -> InputFinding | None:
    """Compare a column without sentinels with its training distribution, which reference models."""
    if not (numbers := exclude_excess_zeros(numbers, reference)).value_count:
        return None
    finding = select_explanation(
        _compare_unit(numbers, reference), _compare_range(numbers, reference)
    )
    # A few customers' city sizes do not show the column's range, but the schema's scale does.
    if finding and profile.has_few_values and numbers.clipped_share <= MIN_OUTSIDE_SHARE:
        is_error = numbers.value_count >= LARGE_ROW_COUNT
        return finding.model_copy(update={"is_error": is_error}) if finding.is_error else None
    return finding


def has_legitimate_distribution(numbers: NumberStatistics, reference: Reference) -> bool | None:
    """Return whether a column rules out mostly fraud or mostly legitimate rows; None if neither."""
    likelihoods = reference.log_densities @ numbers.histogram
    noise = _MIN_TOTAL_UNIT_GAIN * max(reference.min_fraud_bin_share, 1 / numbers.value_count)
    gain = likelihoods[0] - likelihoods[-1]
    residual = compute_own_likelihood(numbers.histogram) - likelihoods.max()
    return bool(gain > 0) if abs(gain) > max(_MIN_SAME_SHAPE_GAIN, noise, residual) else None


def _compare_sentinel(
    numbers: NumberStatistics, sentinel: Sentinel, profile: NumberProfile, reference: Reference
) -> InputFinding | None:
    training_share = reference.envelope[find_bins(np.array([sentinel.value]))[0]]
    if sentinel.value in profile.sentinels:
        # A price may become frequent. A placeholder that fills the column leaves it empty.
        share = sentinel.count / numbers.value_count
        if sentinel.is_placeholder and is_empty_column_error(
            share, training_share, numbers.value_count
        ):
            return report_sentinel(numbers, sentinel, True, _MIN_ERROR_SPIKE_SHARE)
        return None
    if (sentinel.is_round or sentinel.is_ambiguous) and training_share > 0:
        return None
    # A file of a few rows has too few other values to show that one of them stands apart.
    min_ratio = 1 if numbers.distinct_count >= MIN_ERROR_ROW_COUNT else _MIN_SENTINEL_EXCESS_RATIO
    if sentinel.count / numbers.value_count < min_ratio * training_share:
        return None
    return report_sentinel(numbers, sentinel, training_share == 0, _MIN_ERROR_SPIKE_SHARE)


def _compare_unit(numbers: NumberStatistics, reference: Reference) -> InputFinding | None:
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
    is_error = bool(is_certain) and is_unit_error(numbers, ratio, reference.has_fraud_rows)
    return create_finding(numbers, "unit", detail, 1, is_error)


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


def _compare_range(numbers: NumberStatistics, reference: Reference) -> InputFinding | None:
    share = reference.compute_outside_share(numbers.histogram)
    if (
        round(share * numbers.value_count) < _MIN_OUTSIDE_COUNT
        or compute_lower_bound(share, numbers.value_count) <= MIN_OUTSIDE_SHARE
    ):
        return None
    detail = f"{share:.0%} of the values are far outside the range of the training rows"
    is_constant_in_training = np.count_nonzero(reference.envelope) == 1
    is_error = share >= _MIN_ERROR_OUTSIDE_SHARE and not is_constant_in_training
    return create_finding(numbers, "range", detail, share, is_error and has_evidence(numbers))
