"""Finds a bank's exception rules from its labelled rows alone.

No checkpoint is an input, so no other bank can make this one lower its scores.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from ringvet.data.dataset import Dataset
from ringvet.model.exception_rules.evidence import (
    Bins,
    Scores,
    assign_bins,
    compute_evidence,
    predict_fraud_count,
)
from ringvet.model.exception_rules.rules import (
    Condition,
    ExceptionRule,
    ExceptionRules,
    Mask,
    Rows,
    replace_missing_values,
)

FRAUD_SAMPLE_COUNT, LEGITIMATE_SAMPLE_COUNT = 2048, 32768
MIN_CLASS_ROW_COUNT = 8
MAX_CONDITION_COUNT = 3
CONDITION_BIN_COUNT = 48
MIN_CONDITION_GAIN = 1.15
"""A further condition must multiply a rule's separation by this."""
MIN_EXPECTED_FRAUD_COUNT = 15.0
"""For each condition, since a search over longer rules finds more empty regions by chance."""
MIN_ODDS_RATIO = 10.0
"""A rule's expected fraud count, divided by its fraud count plus 1."""
MIN_ENRICHMENT = 4.0
"""A rule's expected fraud odds, relative to the fraud odds of the bank's other rows."""
OFFSET_FACTOR = 2.5
"""Lowering the mean odds of logits with deviation s takes sqrt(1 + pi s^2 / 8) times the log odds
ratio. This is for s = 3.7, about the spread of a backbone's logits on fraud."""
CONDITION_COST_LOGITS = 1.0
"""A longer rule is chosen only if each further condition adds this to its offset."""

_SUSPICIOUS, _FRAUD, _ORDINARY = _GROUPS = range(3)


def find_exception_rules(
    dataset: Dataset, level_counts: Sequence[int], max_rule_count: int
) -> ExceptionRules:
    """Return the rules that dataset supports. Equal arguments give equal rules."""
    rows, labels = _sample_rows(dataset)
    found = ExceptionRules()
    while len(found.rules) < max_rule_count and (rule := _find_rule(rows, labels, level_counts)):
        found = ExceptionRules(rules=(*found.rules, rule))
        rows, labels = _remove_matching_rows(rows, labels, found)
    return found


def revise_exception_rules(
    exceptions: ExceptionRules, dataset: Dataset, level_counts: Sequence[int]
) -> ExceptionRules:
    """Return the rules of exceptions that dataset still supports, with its counts and offsets.

    The dataset that they were found in returns them unchanged.
    """
    rows, labels = _sample_rows(dataset)
    kept = ExceptionRules()
    for stored in exceptions.rules:
        if not _has_enough_rows(labels):
            break
        is_match = ExceptionRules(rules=(stored,)).match_any_rule(rows)
        evidence = compute_evidence(rows, labels, level_counts)
        if rule := _measure_rule(stored.conditions, is_match, evidence, labels):
            kept = ExceptionRules(rules=(*kept.rules, rule))
            rows, labels = _remove_matching_rows(rows, labels, kept)
    return kept


def remove_exceptions(dataset: Dataset, exceptions: ExceptionRules) -> Dataset:
    """Return dataset without the legitimate rows that match a rule. Every fraud row stays."""
    if not exceptions.rules:
        return dataset
    is_exception = dataset.match_legitimate_rows(exceptions.match_any_rule)
    return dataset.select_rows(np.ones(dataset.fraud_count, bool), ~is_exception)


def _sample_rows(dataset: Dataset) -> tuple[Rows, Mask]:
    rows, labels = dataset.get_spaced_rows(FRAUD_SAMPLE_COUNT, LEGITIMATE_SAMPLE_COUNT)
    return replace_missing_values(rows.numpy()), labels.numpy()


def _remove_matching_rows(
    rows: Rows, labels: Mask, exceptions: ExceptionRules
) -> tuple[Rows, Mask]:
    is_kept = labels | ~exceptions.match_any_rule(rows)
    return rows[is_kept], labels[is_kept]


def _has_enough_rows(labels: Mask) -> bool:
    return bool(min(labels.sum(), (~labels).sum()) >= MIN_CLASS_ROW_COUNT)


def _find_rule(rows: Rows, labels: Mask, level_counts: Sequence[int]) -> ExceptionRule | None:
    """Return the best conjunction whose rows resemble fraud and are almost never fraud, if any."""
    if not _has_enough_rows(labels):
        return None
    evidence = compute_evidence(rows, labels, level_counts)
    scores = evidence.sum(0)
    is_suspicious = scores > np.median(scores[labels])
    groups = np.select([labels, is_suspicious], [_FRAUD, _SUSPICIOUS], _ORDINARY)
    rules = (
        _measure_rule(conditions, is_match, evidence, labels)
        for conditions, is_match in _iterate_conjunctions(rows, groups, level_counts)
    )
    return max(filter(None, rules), key=_rank_rule, default=None)


def _measure_rule(
    conditions: tuple[Condition, ...], is_match: Mask, evidence: Scores, labels: Mask
) -> ExceptionRule | None:
    """Return the rule with these conditions, or None if the rows of is_match are no exception."""
    column_indexes = sorted({item.column_index for item in conditions})
    expected_count = predict_fraud_count(evidence, labels, is_match, column_indexes)
    fraud_count, legitimate_count = int(labels[is_match].sum()), int((~labels)[is_match].sum())
    other_odds = labels[~is_match].sum() / max(1, (~labels)[~is_match].sum())
    odds_ratio = expected_count / (fraud_count + 1)
    if odds_ratio < MIN_ODDS_RATIO or expected_count < max(
        MIN_EXPECTED_FRAUD_COUNT * len(conditions), MIN_ENRICHMENT * other_odds * legitimate_count
    ):
        return None
    return ExceptionRule(
        conditions=conditions,
        offset_logits=round(OFFSET_FACTOR * math.log(odds_ratio), 2),
        legitimate_count=legitimate_count,
        fraud_count=fraud_count,
        expected_fraud_count=round(expected_count, 1),
    )


def _rank_rule(rule: ExceptionRule) -> float:
    return rule.offset_logits - CONDITION_COST_LOGITS * len(rule.conditions)


def _iterate_conjunctions(
    rows: Rows, groups: NDArray[np.intp], level_counts: Sequence[int]
) -> Iterator[tuple[tuple[Condition, ...], Mask]]:
    """Yield conjunctions that select the suspicious group, each with the rows that it matches.

    They are each column's best condition, and the greedy extensions of the best of those.
    """
    bins = assign_bins(rows, groups == _FRAUD, level_counts, CONDITION_BIN_COUNT)
    totals = np.bincount(groups, minlength=len(_GROUPS)) + 1

    def rank_ranges(is_match: Mask) -> list[tuple[float, int, int, int]]:
        indexes = np.flatnonzero(is_match)
        matching_groups = groups[indexes]
        ranges = (
            (*_find_bin_range(bins[column, indexes], matching_groups, totals, not count), column)
            for column, count in enumerate(level_counts)
        )
        return sorted((item for item in ranges if item[0] > 0), reverse=True)

    conditions: tuple[Condition, ...] = ()
    is_match, separation = np.ones(len(rows), bool), 0.0
    while len(conditions) < MAX_CONDITION_COUNT and (ranges := rank_ranges(is_match)):
        if ranges[0][0] <= MIN_CONDITION_GAIN * separation:
            return
        extensions = []
        for _, first_bin, last_bin, column in ranges[:1] if conditions else ranges:
            is_in_range = (bins[column] >= first_bin) & (bins[column] <= last_bin)
            # The limits are values that the bank has seen, so a rule covers no unseen extreme.
            values = rows[is_in_range, column]
            condition = Condition(column_index=column, minimum=values.min(), maximum=values.max())
            extensions.append(((*conditions, condition), is_match & is_in_range))
        yield from extensions
        (conditions, is_match), separation = extensions[0], ranges[0][0]


def _find_bin_range(
    bins: Bins, groups: NDArray[np.intp], totals: NDArray[np.intp], is_numeric: bool
) -> tuple[float, int, int]:
    """Return the best separation of one column, and the first and last bin that give it.

    Separation is the covered share of the suspicious group, times the logarithm of its ratio to
    the larger covered share of the other groups.
    """
    bin_count = bins.max() + 1
    counts = np.bincount(groups * bin_count + bins, minlength=len(_GROUPS) * bin_count)
    sums = np.pad(counts.reshape(len(_GROUPS), -1).cumsum(1), ((0, 0), (1, 0)))
    firsts = lasts = np.arange(bin_count)
    if is_numeric:
        firsts, lasts = np.triu_indices(bin_count)
        is_valid = (firsts > 0) | (lasts == 0)  # Missing values, in bin 0, join no range.
        firsts, lasts = firsts[is_valid], lasts[is_valid]
    covered = sums[:, lasts + 1] - sums[:, firsts]
    shares = (covered + 1) / totals[:, None]
    ratios = shares[_SUSPICIOUS] / shares[[_FRAUD, _ORDINARY]].max(0)
    separations = covered[_SUSPICIOUS] / totals[_SUSPICIOUS] * np.log(ratios)
    index = separations.argmax()
    return float(separations[index]), int(firsts[index]), int(lasts[index])
