"""Fits one detector to noisy histograms of fraud and of ordinary rows. It reads no row.

The detector is a naive Bayes likelihood ratio over the columns in which the two differ.
"""

import math
from functools import cache

import numpy as np
import torch
from numpy.typing import NDArray
from scipy.special import softmax

from ringvet.model.experts.expert import Expert
from ringvet.model.patterns.histograms import INTERVAL_COUNT, CellLayout, Histogram

Shares = NDArray[np.float64]

MIN_RATIO = 0.02
"""The likelihood ratio of a value that the pattern lacks."""
RARE_SHARE = 5e-4
"""Is added to each cell's share of the ordinary rows, which limits what one column contributes."""
PURITIES = (1.0, 0.7, 0.4)
"""The shares of the fraud rows that may belong to the pattern."""
IRRELEVANCE_LOG_ODDS = 4.0
"""The prior odds that a numeric column has no part in the pattern."""
SHAPE_ERROR = 0.15
"""The relative error of a cell's share under the best candidate."""
LEVEL_MARGIN = 1.3
"""In deviations, above the highest count that noise gives among a column's levels."""
MIN_MEAN_LOGIT = 3.0
"""A detector with less on its own rows would raise no alert."""


def fit_pattern(fraud: Histogram, baseline: Histogram, layout: CellLayout) -> Expert | None:
    """Return None if the fraud rows have too little in common."""
    row_count, baseline_count = map(layout.estimate_row_count, (fraud, baseline))
    variance = (fraud.deviation / row_count) ** 2 + (baseline.deviation / baseline_count) ** 2
    # The last weight is that of the bins without a cell.
    weights, mean_logit = np.zeros(layout.cell_count + 1), 0.0
    for cells, is_numeric in layout.columns:
        counts, observed = baseline.counts[cells], fraud.counts[cells] / row_count
        ordinary = np.where(counts > baseline.deviation, counts, 0) + 0.01 * baseline.deviation
        ordinary /= ordinary.sum()
        estimate = _estimate_numeric_shares if is_numeric else _estimate_level_shares
        if (shares := estimate(observed, ordinary, variance, row_count)) is not None:
            rare_share = RARE_SHARE + 0.5 * baseline.deviation / baseline_count
            ratios = (shares + rare_share * MIN_RATIO) / (ordinary + rare_share)
            weights[cells] = np.log((1 - MIN_RATIO) * ratios + MIN_RATIO)
            mean_logit += float(shares @ weights[cells])
    if mean_logit < MIN_MEAN_LOGIT:
        return None
    return Expert(torch.from_numpy(weights[layout.bin_cells, None]).float(), torch.zeros(1))


def _estimate_level_shares(
    observed: Shares, ordinary: Shares, variance: float, row_count: float
) -> Shares | None:
    """Keep the levels with a significant excess. The others share the remaining rows."""
    excess = (observed - ordinary) / np.sqrt(variance + ordinary * (1 - ordinary) / row_count)
    is_kept = excess > math.sqrt(2 * math.log(len(observed))) + LEVEL_MARGIN
    if not is_kept.any():
        return None
    remainder = max(0, 1 - observed[is_kept].sum()) / max(1e-3, ordinary[~is_kept].sum())
    shares = np.where(is_kept, observed, remainder * ordinary)
    return np.asarray(shares / shares.sum())


def _estimate_numeric_shares(
    observed: Shares, ordinary: Shares, variance: float, row_count: float
) -> Shares | None:
    """Return the posterior mean over intervals and bell curves, or None if ordinary is likelier."""
    intervals, bells = _create_shapes()
    # The first kind is a range of the ordinary values. The others spread evenly over those.
    shapes = np.vstack([intervals * ordinary, np.vstack([intervals, bells]) * ordinary**0.3])
    shapes /= shapes.sum(1, keepdims=True)
    candidates = np.vstack(
        [*(item * shapes + (1 - item) * ordinary for item in PURITIES), ordinary]
    )
    variances = variance + candidates / row_count + (SHAPE_ERROR * candidates) ** 2
    scores = -0.5 * ((observed - candidates) ** 2 / variances + np.log(variances)).sum(1)
    scores[-1] += math.log(len(candidates)) + IRRELEVANCE_LOG_ODDS
    posterior = softmax(scores)
    return None if posterior[-1] > 0.5 else np.asarray(posterior @ candidates)


@cache
def _create_shapes() -> tuple[Shares, Shares]:
    """Return [shape, cell] for the intervals and for the bell curves."""
    cells = np.arange(INTERVAL_COUNT + 1)
    intervals = [
        (start <= cells) & (cells < stop)
        for stop in range(1, INTERVAL_COUNT + 1)
        for start in range(stop)
        if stop - start <= INTERVAL_COUNT // 2 or start == 0 or stop == INTERVAL_COUNT
    ]
    bells = [
        np.exp(-0.5 * ((cells - center) / width) ** 2) * (cells < INTERVAL_COUNT)
        for width in (0.5, 0.8, 1.2, 1.8, 2.7)
        for center in np.arange(-0.5, INTERVAL_COUNT, 0.5)
    ]
    return np.array([*intervals, cells == INTERVAL_COUNT], np.float64), np.array(bells)
