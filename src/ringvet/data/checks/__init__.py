"""Finding what is readable but probably wrong in a batch of rows."""

from ringvet.data.checks.codes import check_codes_against_schema, compare_codes
from ringvet.data.checks.findings import (
    MIN_GROSS_ROW_COUNT,
    Finding,
    compute_lower_bound,
    is_grossly_empty,
    rank_findings,
)
from ringvet.data.checks.magnitudes import Reference, expand_histogram
from ringvet.data.checks.numbers import compare_numbers
from ringvet.data.checks.profile import (
    CodeProfile,
    ColumnProfile,
    NumberProfile,
    TimeProfile,
    TrainingProfile,
)
from ringvet.data.checks.scales import check_numbers_against_schema
from ringvet.data.checks.statistics import (
    BatchStatistics,
    CodeStatistics,
    NumberStatistics,
    TimeStatistics,
)
from ringvet.data.checks.swaps import find_swapped_columns
from ringvet.data.checks.times import check_times_of_day, compare_times

_MIN_MISSING_EXCESS = 0.15


def check_batch(batch: BatchStatistics, profile: TrainingProfile | None) -> list[Finding]:
    """Return the findings, most important first: against profile, or else against the schema.

    This is a pure function, so it serves a file and a request alike.
    """
    if profile is None or not profile.columns:
        return rank_findings(_check_against_schema(name, batch) for name in batch.columns)
    findings: dict[str, Finding | None] = {}
    numeric_columns = {}
    for name, statistics in batch.columns.items():
        match statistics, profile.columns[name].values if statistics.value_count else None:
            case NumberStatistics() as numbers, NumberProfile() as number_profile:
                reference = Reference(list(map(expand_histogram, number_profile.histograms)))
                numeric_columns[name] = numbers, reference
                findings[name] = compare_numbers(numbers, number_profile, reference)
            case CodeStatistics() as codes, CodeProfile() as code_profile:
                findings[name] = compare_codes(codes, code_profile)
            case TimeStatistics() as times, TimeProfile() as time_profile:
                findings[name] = compare_times(name, times, time_profile)
    for name, swap in find_swapped_columns(numeric_columns).items():
        # A swap replaces what it explains unless that is more severe.
        findings[name] = min(filter(None, (swap, findings[name])), key=lambda item: item.rank)
    missing = (_compare_missing_share(name, batch, profile.columns[name]) for name in batch.columns)
    return rank_findings([*findings.values(), *missing])


def _check_against_schema(name: str, batch: BatchStatistics) -> Finding | None:
    statistics = batch.columns[name]
    if statistics.value_count == 0:
        if batch.row_count < MIN_GROSS_ROW_COUNT:
            return None
        # Not gross, since the schema does not say whether this bank ever had the column.
        detail = "100% of the values are missing"
        return Finding(cause="missing", column=name, detail=detail, affected_share=1)
    if isinstance(statistics, NumberStatistics):
        return check_numbers_against_schema(statistics)
    if isinstance(statistics, CodeStatistics):
        return check_codes_against_schema(statistics)
    return check_times_of_day(name, statistics)


def _compare_missing_share(
    name: str, batch: BatchStatistics, profile: ColumnProfile
) -> Finding | None:
    share = 1 - batch.columns[name].value_count / batch.row_count
    if share > profile.max_missing_share:
        training_share = profile.max_missing_share
        excess = compute_lower_bound(share, batch.row_count) - training_share
    else:
        training_share = profile.min_missing_share
        excess = compute_lower_bound(1 - share, batch.row_count) - (1 - training_share)
    if excess <= _MIN_MISSING_EXCESS:
        return None
    return Finding(
        cause="missing",
        column=name,
        detail=f"{share:.0%} of the values are missing, against {training_share:.0%} in the "
        "training rows",
        affected_share=abs(share - training_share),
        is_gross=is_grossly_empty(share, training_share, batch.row_count),
    )
