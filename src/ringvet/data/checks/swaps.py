"""Numeric columns whose values belong under each other's names."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ringvet.data.checks.findings import MIN_ERROR_ROW_COUNT, InputFinding
from ringvet.data.checks.magnitudes import Reference, compute_own_likelihood
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.errors import quote_text

# Log-likelihood, per value and of all values, that a column must gain under another name. When all
# columns have drifted, as with other customers, some pair matches by chance, so it rises with that.
_MIN_GAIN_RANGE, _MIN_GAIN_TO_DRIFT_RATIO, _MIN_TOTAL_GAIN = (0.04, 0.3), 8, 10.0
# The share of a column's divergence that may remain under the other name.
_MAX_RESIDUAL_SHARE = 0.4
# The divergence that may remain in any column, past sampling noise, as a share of the swap's gain.
_MAX_ERROR_UNEXPLAINED_SHARE = 0.2
_MAX_ERROR_RESIDUAL, _MAX_TOTAL_NOISE = 0.3, 10.0
_MAX_SUSPECT_COUNT = 500

Matrix = NDArray[np.float64]


@dataclass(frozen=True)
class _Explanation:
    """Each column's divergence under its own name, and its residual one under matches."""

    matches: dict[int, int]
    divergences: Matrix
    residuals: Matrix


def find_swapped_columns(
    columns: Mapping[str, tuple[NumberStatistics, Reference]],
) -> dict[str, InputFinding]:
    """Return a finding for each column on a cycle in which each matches the next one's training.

    One column that resembles another is no evidence, since fraud alone moves a column that far.
    """
    names = [name for name, item in columns.items() if item[0].value_count >= MIN_ERROR_ROW_COUNT]
    if len(names) < 2:
        return {}
    value_counts = np.array([columns[name][0].value_count for name in names])
    histograms = np.array([columns[name][0].histogram for name in names])
    log_densities = np.stack([columns[name][1].log_densities for name in names], axis=1)
    own_likelihoods = np.array(list(map(compute_own_likelihood, histograms)))
    # The rows have one share of fraud, so each explanation uses one mixture for every column.
    explanations = [
        _explain_columns(histograms, own_likelihoods, item, value_counts) for item in log_densities
    ]
    is_stable = np.array([not columns[name][0].has_few_values for name in names])
    # The worst column may have a defect of its own, so the best mixture without it counts too.
    candidates = (
        min(explanations, key=lambda item: item.residuals.sum()),
        min(explanations, key=lambda item: item.residuals.sum() - item.residuals.max()),
    )
    return max(
        (_report_swaps(item, names, value_counts, is_stable) for item in candidates),
        key=lambda findings: (any(item.is_error for item in findings.values()), len(findings)),
    )


def _report_swaps(
    explanation: _Explanation, names: list[str], value_counts: Matrix, is_stable: NDArray[np.bool_]
) -> dict[str, InputFinding]:
    # Other customers or a new fraud pattern move many columns, some onto each other by chance.
    max_gain = (explanation.divergences - explanation.residuals).max()
    residuals = explanation.residuals - _MAX_TOTAL_NOISE / value_counts
    is_matched = np.isin(np.arange(len(names)), list(explanation.matches))
    swap_residual = residuals[is_stable & is_matched].max(initial=0)
    # One other column that has moved is a second defect, not general drift.
    drift = np.sort(residuals[is_stable & ~is_matched])[:-1].max(initial=0)
    unexplained = max(swap_residual, drift)
    is_error = bool(
        unexplained <= min(_MAX_ERROR_UNEXPLAINED_SHARE * max_gain, _MAX_ERROR_RESIDUAL)
    )
    return {
        names[index]: InputFinding(
            cause="swap",
            column=names[index],
            detail=f"the values match column {quote_text(names[other_index])} of the training "
            "rows; check whether the columns are swapped",
            affected_share=1,
            is_error=is_error,
        )
        for index, other_index in explanation.matches.items()
    }


def _explain_columns(
    histograms: Matrix, own_likelihoods: Matrix, log_densities: Matrix, value_counts: Matrix
) -> _Explanation:
    divergences = own_likelihoods - (histograms * log_densities).sum(axis=1)
    drift = np.quantile(divergences, 0.25, method="lower") if len(divergences) > 2 else 0
    drift_gain = np.clip(_MIN_GAIN_TO_DRIFT_RATIO * drift, *_MIN_GAIN_RANGE)
    min_gains = np.maximum(drift_gain, _MIN_TOTAL_GAIN / value_counts)
    max_residuals = np.minimum(divergences - min_gains, _MAX_RESIDUAL_SHARE * divergences)
    suspects = np.flatnonzero(divergences > min_gains)
    suspects = suspects[np.argsort(-divergences[suspects])[:_MAX_SUSPECT_COUNT]]
    table = own_likelihoods[suspects, None] - histograms[suspects] @ log_densities[suspects].T
    table[table > max_residuals[suspects, None]] = np.inf
    matches = {int(suspects[row]): int(suspects[column]) for row, column in _find_cycles(table)}
    matched_indexes = [matches.get(index, index) for index in range(len(divergences))]
    residuals = own_likelihoods - (histograms * log_densities[matched_indexes]).sum(axis=1)
    return _Explanation(matches, divergences, residuals)


def _find_cycles(costs: Matrix) -> list[tuple[int, int]]:
    """Return pairs (index, its cheapest match) that form cycles. An infinite cost is no match.

    Matching is repeated without the indexes off a cycle, which may have taken another's match.
    """
    indexes = np.arange(len(costs))
    while len(indexes):
        table = costs[np.ix_(indexes, indexes)]
        matches = indexes[table.argmin(axis=1)]
        is_retained = np.isfinite(table.min(axis=1))
        if is_retained.all():
            is_retained = np.isin(indexes, matches)
        if is_retained.all():
            return list(zip(indexes, matches, strict=True))
        indexes = indexes[is_retained]
    return []
