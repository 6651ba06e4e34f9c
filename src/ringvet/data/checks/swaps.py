"""Numeric columns whose values belong under each other's names."""

from collections.abc import Mapping

import numpy as np

from ringvet.data.checks.findings import MIN_GROSS_ROW_COUNT, Finding
from ringvet.data.checks.magnitudes import Reference, compute_own_likelihood
from ringvet.data.checks.statistics import NumberStatistics
from ringvet.data.errors import quote_text

# Log-likelihood, per value and of all values, that a column must gain under another name.
# When all columns have drifted, as with other customers, some pair matches by chance.
_MIN_GAIN_RANGE, _MIN_GAIN_TO_DRIFT_RATIO, _MIN_TOTAL_GAIN = (0.04, 0.3), 5, 10.0
# The share of a column's divergence that may remain under the other name.
_MAX_RESIDUAL_SHARE = 0.34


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
    log_densities = np.array([columns[name][1].log_densities for name in names])
    own_likelihoods = np.array(list(map(compute_own_likelihood, histograms)))[:, None]
    # The rows have one share of fraud, so every column is compared with the same mixture.
    divergences = own_likelihoods - np.einsum("cmb,cb->cm", log_densities, histograms)
    mixture = np.minimum(divergences, 1).sum(axis=0).argmin()
    divergences = divergences[:, mixture]
    drift_gain = np.clip(_MIN_GAIN_TO_DRIFT_RATIO * np.median(divergences), *_MIN_GAIN_RANGE)
    min_gains = np.maximum(drift_gain, _MIN_TOTAL_GAIN / value_counts)
    suspects = np.flatnonzero(divergences > min_gains)
    residuals = (
        own_likelihoods[suspects] - histograms[suspects] @ log_densities[suspects, mixture].T
    )
    max_residuals = np.minimum(divergences - min_gains, _MAX_RESIDUAL_SHARE * divergences)
    matches = {
        names[index]: names[suspects[row.argmin()]]
        for index, row in zip(suspects, residuals, strict=True)
        if row.min() <= max_residuals[index]
    }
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
