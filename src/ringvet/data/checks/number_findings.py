"""How numeric findings are worded and when they are errors, with or without a profile."""

from ringvet.data.checks.findings import InputFinding, has_enough_evidence
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.inference.column_names import ColumnName
from ringvet.data.sentinels import Sentinel

MIN_OUTSIDE_SHARE = 0.03
_MIN_DISTINCT_COUNT = 5
_MIN_ERROR_SENTINEL_COUNT = 3
_MIN_ERROR_AMOUNT_COUNT, _MAX_PLAUSIBLE_AMOUNT = 10, 1e5
_MIN_ERROR_SENTINEL_SHARE = 0.01
# Fraud amounts are up to 17 times the usual ones on public data.
MIN_ERROR_UNIT_RATIO = 30
_MIN_CERTAIN_UNIT_RATIO = 70


def report_sentinel(
    numbers: NumberStatistics, sentinel: Sentinel, is_outside: bool, min_inside_share: float
) -> InputFinding:
    count, share = sentinel.count, sentinel.count / numbers.value_count
    min_share = _MIN_ERROR_SENTINEL_SHARE if is_outside else min_inside_share
    # Fraud often stays just under a round limit, so a few payments of 9,999 may be real.
    is_money = ColumnName.parse(numbers.column.name).is_money
    could_be_amount = is_money and 0 < sentinel.value < _MAX_PLAUSIBLE_AMOUNT
    min_count = _MIN_ERROR_AMOUNT_COUNT if could_be_amount else _MIN_ERROR_SENTINEL_COUNT
    is_error = count >= min_count and share >= min_share
    detail = sentinel.describe(numbers.value_count)
    return create_finding(numbers, "sentinel", detail, share, is_error)


def is_unit_error(numbers: NumberStatistics, ratio: float, has_fraud_rows: bool) -> bool:
    # Without fraud rows to compare with, large values with a fraction may be fraud and not cents.
    could_be_fraud = not has_fraud_rows and not numbers.is_integral and ratio > 1
    min_ratio = _MIN_CERTAIN_UNIT_RATIO if could_be_fraud else MIN_ERROR_UNIT_RATIO
    return max(ratio, 1 / ratio) >= min_ratio and has_evidence(numbers)


def has_evidence(numbers: NumberStatistics) -> bool:
    # Rows that were selected by one positive value, such as a suspected trigger, are no mismatch.
    if numbers.distinct_count == 1 and numbers.median > 0:
        return False
    return has_enough_evidence(numbers.value_count, numbers.distinct_count, _MIN_DISTINCT_COUNT)


def format_ratio(ratio: float) -> str:
    return f"{float(f'{ratio:.1g}'):,g}"


def create_finding(
    numbers: NumberStatistics, cause: str, detail: str, share: float, is_error: bool
) -> InputFinding:
    name = numbers.column.name
    return InputFinding(
        cause=cause, column=name, detail=detail, affected_share=share, is_error=is_error
    )
