"""Columns that were not filled: missing values, zeros, or one time of day."""

from collections.abc import Iterator

from ringvet.data.checks.findings import (
    LARGE_ROW_COUNT,
    InputFinding,
    compute_lower_bound,
    is_empty_column_error,
    is_mostly_empty,
    select_explanation,
)
from ringvet.data.checks.magnitudes import ZERO_BIN
from ringvet.data.checks.number_findings import create_finding
from ringvet.data.checks.profile import ColumnProfile, NumberProfile, TimeProfile, TrainingProfile
from ringvet.data.checks.statistics import BatchStatistics, NumberStatistics, TimeStatistics
from ringvet.data.checks.times import compare_lost_times

_MIN_MISSING_EXCESS = 0.15
_MIN_CERTAIN_ZERO_SHARE = 0.5
_MIN_EXPECTED_VALUE_COUNT = 20


def find_empty_columns(
    batch: BatchStatistics, profile: TrainingProfile, is_legitimate: bool | None
) -> Iterator[InputFinding | None]:
    """Yield the findings of every column. is_legitimate is the class of most rows, if known.

    A column that is as empty as in the fraud rows only is an error in legitimate rows, expected in
    fraud, and a warning if the class is unknown.
    """
    for name, legitimate_profile in profile.exclude_fraud().columns.items():
        for compare_column in (_compare_default_values, _compare_missing_share):
            finding = compare_column(name, batch, profile.columns[name])
            strict_finding = compare_column(name, batch, legitimate_profile)
            if strict_finding and strict_finding.is_error and is_legitimate is not False:
                update = {"is_error": bool(is_legitimate)}
                finding = select_explanation(finding, strict_finding.model_copy(update=update))
            if compare_column is _compare_missing_share and is_legitimate is not False:
                finding = finding or _compare_fuller_class(name, batch, profile)
            yield finding


def is_newly_empty(finding: InputFinding, profile: TrainingProfile) -> bool:
    """Return whether finding reports missing values or zeros in a column that had none."""
    column = profile.columns.get(finding.column or "")
    if column and finding.cause == "zeros" and isinstance(column.values, NumberProfile):
        return not any(ZERO_BIN in histogram for histogram in column.values.histograms)
    return column is not None and finding.cause == "missing" and not column.max_missing_share


def _compare_fuller_class(
    name: str, batch: BatchStatistics, profile: TrainingProfile
) -> InputFinding | None:
    """A profile of 0.3.0 has the missing shares of both classes, but not which is legitimate."""
    if name in profile.legitimate_missing_shares:
        return None
    column = profile.columns[name]
    column = column.model_copy(update={"max_missing_share": column.min_missing_share})
    finding = _compare_missing_share(name, batch, column)
    if not (finding and finding.is_error):
        return None
    detail = f"{finding.detail} of one class; only a new export records if that is the legitimate"
    return finding.model_copy(update={"detail": f"{detail} class", "is_error": False})


def _compare_default_values(
    name: str, batch: BatchStatistics, profile: ColumnProfile
) -> InputFinding | None:
    match batch.columns[name], profile.values:
        case NumberStatistics() as numbers, NumberProfile() as number_profile:
            return _compare_zeros(numbers, number_profile)
        case TimeStatistics() as times, TimeProfile() as time_profile:
            return compare_lost_times(name, times, time_profile)
    return None


def _compare_zeros(numbers: NumberStatistics, profile: NumberProfile) -> InputFinding | None:
    share, value_count = numbers.histogram[ZERO_BIN], numbers.value_count
    training_share = max(histogram.get(ZERO_BIN, 0) for histogram in profile.histograms)
    lower_bound = compute_lower_bound(share, max(1, value_count))
    is_zero_filled = (
        lower_bound - training_share > _MIN_MISSING_EXCESS
        if value_count >= LARGE_ROW_COUNT
        else is_mostly_empty(share, training_share) and lower_bound > _MIN_CERTAIN_ZERO_SHARE
    )
    if not is_zero_filled and not _lacks_every_value(share, training_share, value_count):
        return None
    detail = (
        f"{share:.0%} of the values are 0, against {training_share:.0%} in the training rows; "
        "check that the column was filled"
    )
    is_error = is_empty_column_error(share, training_share, value_count)
    return create_finding(numbers, "zeros", detail, share, is_error)


def _compare_missing_share(
    name: str, batch: BatchStatistics, profile: ColumnProfile
) -> InputFinding | None:
    share = 1 - batch.columns[name].value_count / batch.row_count
    if share > profile.max_missing_share:
        training_share = profile.max_missing_share
        excess = compute_lower_bound(share, batch.row_count) - training_share
    else:
        training_share = profile.min_missing_share
        excess = compute_lower_bound(1 - share, batch.row_count) - (1 - training_share)
    if excess <= _MIN_MISSING_EXCESS and not _lacks_every_value(
        share, profile.max_missing_share, batch.row_count
    ):
        return None
    return InputFinding(
        cause="missing",
        column=name,
        detail=f"{share:.0%} of the values are missing, against {training_share:.0%} in the "
        "training rows",
        affected_share=abs(share - training_share),
        is_error=is_empty_column_error(share, training_share, batch.row_count),
    )


def _lacks_every_value(share: float, training_share: float, row_count: int) -> bool:
    """Return whether a column is entirely empty in more rows than its sparsity explains."""
    expected_count = (1 - training_share) * row_count
    return (
        share == 1 and row_count >= LARGE_ROW_COUNT and expected_count >= _MIN_EXPECTED_VALUE_COUNT
    )
