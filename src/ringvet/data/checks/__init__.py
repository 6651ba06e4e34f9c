"""Finding what is readable but probably wrong in a batch of rows."""

from ringvet.data.checks.codes import check_codes_against_schema, compare_codes
from ringvet.data.checks.distributions import find_shifted_columns
from ringvet.data.checks.empty_columns import find_empty_columns
from ringvet.data.checks.findings import (
    MIN_ERROR_ROW_COUNT,
    InputFinding,
    rank_findings,
    select_explanation,
)
from ringvet.data.checks.magnitudes import Reference, expand_histogram
from ringvet.data.checks.numbers import (
    compare_numbers,
    exclude_excess_zeros,
    has_legitimate_distribution,
    separate_sentinels,
)
from ringvet.data.checks.profile import (
    CodeProfile,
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


def check_batch(batch: BatchStatistics, profile: TrainingProfile | None) -> list[InputFinding]:
    """Return the findings, most important first: against profile, or else against the schema.

    This is a pure function, so it serves a file and a request alike.
    """
    if profile is None or not profile.columns or not batch.columns:
        return rank_findings(
            finding for name in batch.columns for finding in _check_against_schema(name, batch)
        )
    findings: dict[str, InputFinding | None] = {}
    sentinel_findings, numeric_columns = [], {}
    for name, statistics in batch.columns.items():
        match statistics, profile.columns[name].values if statistics.value_count else None:
            case NumberStatistics() as numbers, NumberProfile() as number_profile:
                reference = Reference(list(map(expand_histogram, number_profile.histograms)))
                sentinels, numbers = separate_sentinels(numbers, number_profile, reference)
                sentinel_findings += sentinels
                if numbers.value_count:
                    numeric_columns[name] = numbers, reference
                    findings[name] = compare_numbers(numbers, number_profile, reference)
            case CodeStatistics() as codes, CodeProfile() as code_profile:
                findings[name] = compare_codes(codes, code_profile)
            case TimeStatistics() as times, TimeProfile() as time_profile:
                findings[name] = compare_times(name, times, time_profile)
    # Excess zeros are placeholders, or else the real values of the column that was swapped in.
    filled_columns = {
        name: (exclude_excess_zeros(numbers, reference), reference)
        for name, (numbers, reference) in numeric_columns.items()
    }
    for columns in (filled_columns, numeric_columns):
        for name, swap in find_swapped_columns(columns).items():
            findings[name] = select_explanation(swap, findings[name])
    # One legitimate column decides, since a defect can make any other column resemble fraud.
    votes = [has_legitimate_distribution(*column) for column in numeric_columns.values()]
    is_legitimate = max((vote for vote in votes if vote is not None), default=None)
    empty_findings = find_empty_columns(batch, profile, is_legitimate)
    explained = rank_findings([*findings.values(), *sentinel_findings, *empty_findings])
    shifts = find_shifted_columns(batch, profile)
    others = [item for item in shifts if not _is_explained(item, explained)]
    for name, added_batch in batch.added_columns.items():
        if name in profile.added_columns:
            others += check_batch(added_batch, profile.added_columns[name])
    return rank_findings([*explained, *others])


def _is_explained(shift: InputFinding, findings: list[InputFinding]) -> bool:
    """Return whether findings that name a cause cover most of the values that moved."""
    shares = (
        item.affected_share
        for item in findings
        if item.column == shift.column and item.cause != "missing"
    )
    return 2 * sum(shares) >= shift.affected_share


def _check_against_schema(name: str, batch: BatchStatistics) -> list[InputFinding | None]:
    statistics = batch.columns[name]
    if statistics.value_count == 0:
        if batch.row_count < MIN_ERROR_ROW_COUNT:
            return []
        # Not an error, since the schema does not say whether this bank ever had the column.
        detail = "100% of the values are missing"
        return [InputFinding(cause="missing", column=name, detail=detail, affected_share=1)]
    if isinstance(statistics, NumberStatistics):
        return check_numbers_against_schema(statistics)
    if isinstance(statistics, CodeStatistics):
        return [check_codes_against_schema(statistics)]
    return [check_times_of_day(name, statistics)]
