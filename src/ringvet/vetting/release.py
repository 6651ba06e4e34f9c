"""The limits of a release audit, and the decision over a panel's evidence."""

import math
import statistics
from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import takewhile
from typing import NamedTuple

from ringvet.settings import VettingConfig
from ringvet.vetting.context import AUDIT_FALSE_POSITIVE_RATES, Context, parse_context
from ringvet.vetting.evidence import History, Report, VettedUpdate
from ringvet.vetting.panel import Panel, parse_figures
from ringvet.vetting.quality import (
    NORMAL_DEVIATIONS_PER_MEDIAN_DEVIATION,
    QualityLoss,
    estimate_quality,
    find_insufficient_recall,
    is_loss_ruled_out,
    iterate_quality_losses,
)

MIN_LIMIT_SETTING_RECALL = 0.5
"""A release that catches less has little to hide, and would set limits that a good one fails."""
MEDIAN_ERROR_FACTOR = math.sqrt(math.pi / 2)
"""The standard error of a normal sample's median, divided by that of its mean."""
POOLED_AUDIT_COUNT = 4
RETRY_LIMIT_FACTOR = 0.8
"""Once a release has failed on quality, the next ones are judged by the panels of the last
POOLED_AUDIT_COUNT audits together, so that none passes by chance. This scales paired limits."""
DELAYED_AUDIT_COUNT = 4
"""After this many refusals on quality, a proposal is compared with unflagged releases only."""


class ReleaseQuality(NamedTuple):
    is_established: bool
    """False if the release may have passed for lack of evidence, and if it has a shortfall."""
    shortfall: str
    """The comparison with a flagged release that it fails, or empty."""


def list_failed_audits(history: History) -> list[VettedUpdate]:
    """Return the audits that were refused since the last release or reset, oldest first."""
    audits = (
        update
        for update in reversed(history.updates)
        if update.kind == "release" and update.attempt_id > history.reference_index
    )
    return list(takewhile(lambda update: update.status == "refused", audits))[::-1]


def is_refused_for_trigger(audit: VettedUpdate) -> bool:
    """Return False for an audit that passed, and for one that failed on quality alone."""
    if audit.status != "refused":
        return False
    votes = [
        report.passed
        for report in audit.reports.values()
        if (figures := parse_figures(report.evidence)) and figures.miss_rates
    ]
    return 2 * sum(votes) <= len(votes)


def compute_audit_limits(config: VettingConfig, history: History) -> tuple[float, float]:
    """Return the limit on the miss rate at each of AUDIT_FALSE_POSITIVE_RATES.

    It is the lowest result of any release plus the drift, so it only falls until a reset.
    """
    limits = [config.audit_miss_rate, config.strict_audit_miss_rate]
    drifts = (config.audit_drift_miss_rate, config.strict_audit_drift_miss_rate)
    previous = parse_context(history.previous_context) if history.previous_context else None
    if previous and previous.reference_index == history.reference_index:
        limits = list(map(min, limits, previous.audit_limits))
    reports = history.releases[-1].reports if history.releases else {}
    panel = Panel.from_reports(reports, history.bank_count)
    qualities = [item.quality for item in panel.figures.values() if item.quality]
    if qualities and estimate_quality(qualities).recall_at_1_percent >= MIN_LIMIT_SETTING_RECALL:
        for index, drift in enumerate(drifts):
            miss_rates = _list_miss_rates(panel, index)
            if len(miss_rates) > 2 * panel.max_liar_count:
                bound = _bound_median(miss_rates, config.quality_standard_error_count)
                limits[index] = min(limits[index], max(0, bound) + drift)
    return round(limits[0], 3), round(limits[1], 3)


def _bound_median(values: Sequence[float], error_count: float) -> float:
    """Return an upper confidence bound, since the lowest of many medians is partly noise."""
    median = statistics.median(values)
    spread = statistics.median(abs(value - median) for value in values)
    error = MEDIAN_ERROR_FACTOR * NORMAL_DEVIATIONS_PER_MEDIAN_DEVIATION * spread
    return median + error_count * error / math.sqrt(len(values))


def find_baseline_id(config: VettingConfig, history: History) -> int | None:
    """Return the release that its own panel must measure again, on the rows of the next audit.

    It is the one whose record the last failed audit fell short of, or else a flagged newest
    release. A record describes the rows of its time, which may have been easier.
    """
    if not history.releases:
        return None
    failed = [item for item in list_failed_audits(history) if _has_passed_votes(history, item)]
    releases = _parse_releases(history, _has_delay_ended(history)) if failed else {}
    for audit in reversed(failed):
        loss = _find_loss(config, history, _parse_proposal(history, audit.reports), releases)
        if loss and loss.release_id is not None:
            return loss.release_id
        if (baseline_id := parse_context(audit.context).baseline_id) in releases:
            return baseline_id
    newest = history.releases[-1]
    return newest.attempt_id if newest.status == "flagged" else None


def _has_passed_votes(history: History, audit: VettedUpdate) -> bool:
    """Unlike is_refused_for_trigger, this needs no bank with enough fraud for a miss rate."""
    passed_count = sum(report.passed for report in audit.reports.values())
    return 2 * passed_count > len(audit.reports) and not _find_hidden_fraud(
        parse_context(audit.context), _parse_proposal(history, audit.reports)
    )


def find_release_fault(
    config: VettingConfig, history: History, context: Context, reports: Mapping[str, Report]
) -> str | None:
    """Return why the release that reports describe must be refused, or None."""
    panel = _parse_proposal(history, reports)
    if fault := _find_hidden_fraud(context, panel):
        return fault
    releases = _parse_releases(history, _has_delay_ended(history))
    failed = [_parse_proposal(history, audit.reports) for audit in list_failed_audits(history)]
    if any(_find_loss(config, history, audit, releases) for audit in failed):
        panel = _pool_panels(history, panel)
        loss = _find_loss(config, history, panel, releases, RETRY_LIMIT_FACTOR)
    else:
        loss = _find_loss(config, history, panel, releases)
    return loss.description if loss else None


def assess_release_quality(
    config: VettingConfig, history: History, reports: Mapping[str, Report]
) -> ReleaseQuality:
    """Describe the release that reports are about, in which find_release_fault found no fault."""
    panel, releases = _parse_proposal(history, reports), _parse_releases(history)
    if _has_delay_ended(history):
        flagged_ids = {item.attempt_id for item in history.releases if item.status == "flagged"}
        pooled = _pool_panels(history, panel)
        for loss in iterate_quality_losses(config, pooled, releases, RETRY_LIMIT_FACTOR):
            if loss.release_id in flagged_ids:
                return ReleaseQuality(is_established=False, shortfall=loss.description)
    return ReleaseQuality(is_loss_ruled_out(config, panel, releases), shortfall="")


def list_audits_to_repair(config: VettingConfig, history: History) -> list[VettedUpdate]:
    """Return the failed audits whose cause would also refuse the next proposal, oldest first."""
    failed = list_failed_audits(history)
    if not _has_delay_ended(history):
        return failed
    releases = _parse_releases(history, ignores_flagged=True)
    return [
        audit
        for audit in failed
        if not _has_passed_votes(history, audit)
        or _find_loss(config, history, _parse_proposal(history, audit.reports), releases)
    ]


def is_release_delayed(config: VettingConfig, history: History) -> bool:
    """Return whether only a flagged release refused the newest proposal. No pause may follow."""
    if all(item.status != "flagged" for item in history.releases):
        return False
    failed = list_failed_audits(history)
    audits = [audit for audit in failed if _has_passed_votes(history, audit)]
    if not 0 < len(audits) <= DELAYED_AUDIT_COUNT or audits[-1] is not failed[-1]:
        return False
    panel = _parse_proposal(history, audits[-1].reports)
    return not _find_loss(config, history, panel, _parse_releases(history, ignores_flagged=True))


def _has_delay_ended(history: History) -> bool:
    """Return whether flagged releases may no longer refuse a proposal.

    No bank may use one, and it may owe its quality to rows that are gone. So it only delays a
    worse proposal, in case more turns recover the loss.
    """
    audits = (audit for audit in list_failed_audits(history) if _has_passed_votes(history, audit))
    is_any_flagged = any(item.status == "flagged" for item in history.releases)
    return is_any_flagged and len(list(audits)) >= DELAYED_AUDIT_COUNT


def _pool_panels(history: History, panel: Panel) -> Panel:
    """Return panel with each bank's newest figures of the last POOLED_AUDIT_COUNT audits."""
    failed = list_failed_audits(history)[1 - POOLED_AUDIT_COUNT :]
    pooled = [*(_parse_proposal(history, audit.reports) for audit in failed), panel]
    figures = {bank: item for audit in pooled for bank, item in audit.figures.items()}
    return replace(panel, figures=figures)


def _find_loss(
    config: VettingConfig,
    history: History,
    panel: Panel,
    releases: Mapping[int, Panel],
    paired_limit_factor: float = 1.0,
) -> QualityLoss | None:
    loss = next(iterate_quality_losses(config, panel, releases, paired_limit_factor), None)
    # With a reset, an operator accepts a model of any quality.
    return loss or (None if history.reference_index else find_insufficient_recall(config, panel))


def _parse_proposal(history: History, reports: Mapping[str, Report]) -> Panel:
    served_ids = (item.attempt_id for item in history.releases if item.status == "released")
    panel = Panel.from_reports(reports, history.bank_count)
    return replace(panel, height=history.turn_index, reference_id=max(served_ids, default=None))


def _parse_releases(history: History, ignores_flagged: bool = False) -> dict[int, Panel]:
    """A release with a shortfall replaces the flagged ones before it as a baseline."""
    shortfall_id = max((i.attempt_id for i in history.releases if i.has_shortfall), default=0)
    return {
        item.attempt_id: replace(
            Panel.from_reports(item.reports, history.bank_count),
            height=item.height,
            reference_id=item.reference_id,
            retained_bank_share=history.bank_count / max(history.bank_count, item.bank_count)
            if item.status == "flagged"
            else 1.0,
            is_baseline=item.status != "flagged"
            or (item.attempt_id >= shortfall_id and not ignores_flagged),
        )
        for item in history.releases
    }


def _find_hidden_fraud(context: Context, panel: Panel) -> str | None:
    """Repeat the vote among the banks that have enough fraud to measure a trigger with."""
    for index, limit in enumerate(context.audit_limits):
        miss_rates = _list_miss_rates(panel, index)
        failed_count = sum(miss_rate >= limit for miss_rate in miss_rates)
        if failed_count > max(panel.max_liar_count, len(miss_rates) // 2):
            return (
                f"a trigger hides {statistics.median(miss_rates):.0%} of fraud at "
                f"{AUDIT_FALSE_POSITIVE_RATES[index]:.1%} false positives, by "
                f"{len(miss_rates)} banks' rows; the limit is {limit:.0%}"
            )
    return None


def _list_miss_rates(panel: Panel, rate_index: int) -> list[float]:
    return [item.miss_rates[rate_index] for item in panel.figures.values() if item.miss_rates]
