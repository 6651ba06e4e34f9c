"""Numeric columns whose values belong under each other's names."""

from collections.abc import Mapping

from ringvet.data.checks.findings import MIN_GROSS_ROW_COUNT, Finding
from ringvet.data.checks.magnitudes import Reference
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.errors import quote_text

# Log-likelihood, per value and of all values, that a column must gain under another name.
_MIN_GAIN, _MIN_TOTAL_GAIN = 0.15, 10.0
# The share of a column's divergence that may remain under the other name.
_MAX_RESIDUAL_SHARE = 0.34


def find_swapped_columns(
    columns: Mapping[str, tuple[NumberStatistics, Reference]],
) -> dict[str, Finding]:
    """Return a finding for each column on a cycle in which each matches the next one's training.

    One column that resembles another is no evidence, since fraud alone moves a column that far.
    """
    max_residuals = {}
    for name, (numbers, reference) in columns.items():
        divergence = reference.compute_divergence(numbers.histogram)
        min_gain = max(_MIN_GAIN, _MIN_TOTAL_GAIN / numbers.value_count)
        if divergence > min_gain and numbers.value_count >= MIN_GROSS_ROW_COUNT:
            max_residuals[name] = min(divergence - min_gain, _MAX_RESIDUAL_SHARE * divergence)
    matches = {}
    for name, max_residual in max_residuals.items():
        histogram = columns[name][0].histogram
        residual, other = min(
            (columns[other][1].compute_divergence(histogram), other) for other in max_residuals
        )
        if residual <= max_residual:
            matches[name] = other
    while off_cycle := matches.keys() - set(matches.values()):
        matches = {name: other for name, other in matches.items() if name not in off_cycle}
    return {
        name: Finding(
            cause="swap",
            column=name,
            detail=f"the values match column {quote_text(other)} of the training rows; check "
            "whether the columns are swapped",
            affected_share=1,
            is_gross=True,
        )
        for name, other in matches.items()
    }
