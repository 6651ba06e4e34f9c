"""Numeric columns whose values belong under each other's names."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from ringvet.data.checks.findings import MIN_GROSS_ROW_COUNT, Finding
from ringvet.data.checks.magnitudes import Reference, compute_own_likelihood
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.errors import quote_text

# Log-likelihood, per value and of all values, that a column must gain under another name. When all
# columns have drifted, as with other customers, some pair matches by chance, so it rises with that.
_MIN_GAIN_RANGE, _MIN_GAIN_TO_DRIFT_RATIO, _MIN_TOTAL_GAIN = (0.04, 0.3), 8, 10.0
# The share of a column's divergence that may remain under the other name.
_MAX_RESIDUAL_SHARE = 0.4


def find_swapped_columns(
    columns: Mapping[str, tuple[NumberStatistics, Reference]],
) -> dict[str, Finding]:
    """Return a finding for each column on a cycle in which each matches the next one's training.

    One column that resembles another is no evidence, since fraud alone moves a column that far.
    """
    names = [name for name, item in columns.items() if item[0].value_count >= MIN_GROSS_ROW_COUNT]
    if len(names) < 2:
        return {}
    value_counts = np.array([columns[name][0].value_count for name in names])
    histograms = np.array([columns[name][0].histogram for name in names])
    log_densities = np.stack([columns[name][1].log_densities for name in names], axis=2)
    own_likelihoods = np.array(list(map(compute_own_likelihood, histograms)))[:, None]
    # The rows have one share of fraud, so each explanation uses one mixture for every column.
    explanations = []
    for mixture_densities in log_densities:
        divergences = own_likelihoods - histograms @ mixture_densities
        cycles = _find_cycles(divergences, value_counts)
        indexes = range(len(names))
        residuals = divergences[indexes, [cycles.get(index, index) for index in indexes]]
        explanations.append((residuals.sum(), residuals.max(), cycles))
    _, max_residual, cycles = min(explanations, key=lambda item: item[0])
    # A file of fraud shifts further columns, and without fraud rows no mixture accounts for that.
    has_fraud_rows = any(reference.has_fraud_rows for _, reference in columns.values())
    return {
        names[index]: Finding(
            cause="swap",
            column=names[index],
            detail=f"the values match column {quote_text(names[other_index])} of the training "
            "rows; check whether the columns are swapped",
            affected_share=1,
            is_gross=has_fraud_rows or max_residual <= _MIN_GAIN_RANGE[1],
        )
        for index, other_index in cycles.items()
    }


def _find_cycles(
    divergences: NDArray[np.float64], value_counts: NDArray[np.int64]
) -> dict[int, int]:
    """divergences[i, j] compares the values of column i with the training rows of column j."""
    own_divergences = divergences.diagonal()
    drift = np.quantile(own_divergences, 0.25, method="lower") if len(divergences) > 2 else 0
    drift_gain = np.clip(_MIN_GAIN_TO_DRIFT_RATIO * drift, *_MIN_GAIN_RANGE)
    min_gains = np.maximum(drift_gain, _MIN_TOTAL_GAIN / value_counts)
    max_residuals = np.minimum(own_divergences - min_gains, _MAX_RESIDUAL_SHARE * own_divergences)
    suspects = np.flatnonzero(own_divergences > min_gains)
    best_matches = {index: suspects[divergences[index, suspects].argmin()] for index in suspects}
    matches = {
        int(index): int(other_index)
        for index, other_index in best_matches.items()
        if divergences[index, other_index] <= max_residuals[index]
    }
    while off_cycle := matches.keys() - set(matches.values()):
        matches = {index: other for index, other in matches.items() if index not in off_cycle}
    return matches
