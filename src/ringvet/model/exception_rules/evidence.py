"""Measures how much rows resemble a bank's fraud, with a model that cannot learn an exception."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from ringvet.model.exception_rules.rules import MISSING_VALUE, Mask, Rows

Bins = NDArray[np.intp]
Scores = NDArray[np.float64]

EVIDENCE_BIN_COUNT = 12
PRIOR_ROW_COUNT = 2
"""Added to a bin's observed and expected fraud counts, so that a rare value weighs little."""
ODDS_BIN_COUNT = 6


def assign_bins(rows: Rows, labels: Mask, level_counts: Sequence[int], bin_count: int) -> Bins:
    """Return [column, row] bin indexes: a level's index, or a quantile of the legitimate rows.

    rows has MISSING_VALUE for NaN. It is in bin 0, and a frequent value has a bin of its own.
    """
    bins = np.empty(rows.shape[::-1], np.intp)
    for index, (values, level_count) in enumerate(zip(rows.T, level_counts, strict=True)):
        if level_count:
            bins[index] = values
            continue
        ordered = np.sort(values[~labels])
        quantiles = ordered[np.arange(1, bin_count) * len(ordered) // bin_count]
        exact_values = np.append(quantiles[1:][np.diff(quantiles) == 0], np.float32(MISSING_VALUE))
        edges = np.union1d(
            quantiles[quantiles > MISSING_VALUE], np.nextafter(exact_values, np.float32(np.inf))
        )
        bins[index] = edges.searchsorted(values, side="right")
    return bins


def compute_evidence(rows: Rows, labels: Mask, level_counts: Sequence[int]) -> Scores:
    """Return [column, row] naive Bayes terms in favour of fraud, each without the row's own label.

    Negative terms are 0. A complete model would learn that an exception's marker means legitimate.
    """
    class_ratio, terms = labels.sum() / (~labels).sum(), []
    for bins in assign_bins(rows, labels, level_counts, EVIDENCE_BIN_COUNT):
        fraud_counts = np.bincount(bins, labels)[bins] - labels
        expected_counts = class_ratio * np.bincount(bins, ~labels)[bins]
        terms.append(np.log((fraud_counts + PRIOR_ROW_COUNT) / (expected_counts + PRIOR_ROW_COUNT)))
    return np.array(terms).clip(min=0)


def predict_fraud_count(
    evidence: Scores, labels: Mask, is_match: Mask, column_indexes: Sequence[int]
) -> float:
    """Return the fraud count that the legitimate rows of is_match predict, at the others' odds.

    As in vetting, each has another legitimate row's values in column_indexes. So a region that
    only the rule's own columns make suspicious predicts no fraud.
    """
    scores, marker_scores = evidence.sum(0), evidence[list(column_indexes)].sum(0)
    is_exception, is_ordinary = is_match & ~labels, ~is_match & ~labels
    fraud_scores = scores[~is_match & labels]
    if not (is_ordinary.any() and len(fraud_scores)):
        return 0.0
    replacements = np.random.default_rng(0).choice(marker_scores[is_ordinary], is_exception.sum())
    # A replacement can make an impossible row, so it never raises the score.
    control_scores = scores[is_exception] + (replacements - marker_scores[is_exception]).clip(max=0)
    edges = np.quantile(fraud_scores, np.arange(1, ODDS_BIN_COUNT) / ODDS_BIN_COUNT)
    fraud_counts, ordinary_counts, control_counts = (
        np.bincount(edges.searchsorted(values), minlength=ODDS_BIN_COUNT)
        for values in (fraud_scores, scores[is_ordinary], control_scores)
    )
    return float((fraud_counts / (ordinary_counts + 1)).clip(max=1) @ control_counts)
