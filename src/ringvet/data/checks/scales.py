"""Comparing one numeric column with its scaling in the schema, for lack of a profile."""

import numpy as np

from ringvet.data.checks.findings import InputFinding, compute_lower_bound
from ringvet.data.checks.number_findings import (
    MIN_ERROR_UNIT_RATIO,
    MIN_OUTSIDE_SHARE,
    create_finding,
    format_ratio,
    has_evidence,
    is_unit_error,
    report_sentinel,
)
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.schema import ENCODED_LIMIT, NumericColumn

_MAX_SMALLER_UNIT_MAGNITUDE = 0.15
_MIN_CLIPPED_SHARE = 0.1


def check_numbers_against_schema(numbers: NumberStatistics) -> list[InputFinding | None]:
    """Report each sentinel, and compare the other values with the schema's center and scale."""
    findings = {}
    for sentinel in numbers.sentinels:
        is_clipped = abs(numbers.column.encode_value(sentinel.value)) >= ENCODED_LIMIT
        if is_clipped or not sentinel.is_ambiguous:
            findings[sentinel.value] = report_sentinel(numbers, sentinel, is_clipped, np.inf)
    numbers = numbers.exclude_values(np.isin(numbers.values, list(findings)))
    return [*findings.values(), _compare_scale(numbers)]


def _compare_scale(numbers: NumberStatistics) -> InputFinding | None:
    column = numbers.column
    # A center near zero, as in a signed or a zero-inflated column, says nothing about the unit.
    ratio = numbers.median / column.center if abs(column.encode_value(0)) >= 0.5 else 0
    if numbers.has_few_values and numbers.clipped_share <= MIN_OUTSIDE_SHARE:
        return None
    # Drained balances have a small median too, but another unit shrinks the high values as well.
    is_smaller = 0 < ratio <= 1 / MIN_ERROR_UNIT_RATIO and (
        numbers.high_magnitude <= _MAX_SMALLER_UNIT_MAGNITUDE * abs(column.center)
    )
    if (is_smaller or ratio >= MIN_ERROR_UNIT_RATIO) and has_evidence(numbers):
        is_error = is_unit_error(numbers, ratio, has_fraud_rows=False)
        detail = f"the median is about {format_ratio(ratio)} times the schema's center"
        if numbers.clipped_share > _MIN_CLIPPED_SHARE:
            detail += f", and {_describe_clipping(numbers)}"
        return create_finding(numbers, "unit", f"{detail}; check the unit", 1, is_error)
    is_unscaled_constant = column == NumericColumn(name=column.name) and numbers.distinct_count == 1
    if (
        numbers.clipped_share > _MIN_CLIPPED_SHARE
        and compute_lower_bound(numbers.clipped_share, numbers.value_count) > MIN_OUTSIDE_SHARE
        and numbers.value_count >= 2 / _MIN_CLIPPED_SHARE
        and not is_unscaled_constant
    ):
        detail = f"{_describe_clipping(numbers)}; check the unit"
        return create_finding(numbers, "range", detail, numbers.clipped_share, is_error=False)
    return None


def _describe_clipping(numbers: NumberStatistics) -> str:
    return f"{numbers.clipped_share:.0%} of the values are outside the scaled range"
