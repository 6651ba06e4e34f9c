"""The limits of a release audit, and the decision over a panel's evidence."""

import statistics
from collections.abc import Mapping
from dataclasses import replace
from itertools import takewhile

from ringvet.vetting.context import AUDIT_FALSE_POSITIVE_RATES, Context, parse_context
from ringvet.vetting.evidence import History, Report, VettedUpdate
from ringvet.vetting.panel import Panel, parse_figures
from ringvet.vetting.quality import (
    find_insufficient_recall,
    find_quality_loss,
    is_loss_ruled_out,
    summarize_quality,
)
from ringvet.vetting.settings import VettingConfig

MIN_LIMIT_SETTING_RECALL = 0.5
"""A release that catches less has little to hide, and would set limits that a good one fails."""
POOLED_AUDIT_COUNT = 4
RETRY_LIMIT_FACTOR = 0.8
"""Once a release has failed on quality, the next ones are judged by the panels of the last
POOLED_AUDIT_COUNT audits together, so that none passes by chance. This scales paired limits."""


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
    quality = summarize_quality(reports.values())
    if quality and quality.recall_at_1_percent >= MIN_LIMIT_SETTING_RECALL:
        panel = Panel.from_reports(reports, history.bank_count)
        for index, drift in enumerate(drifts):
            miss_rates = _list_miss_rates(panel, index)
            if len(miss_rates) > 2 * panel.max_liar_count:
                limits[index] = min(limits[index], max(0, statistics.median(miss_rates)) + drift)
    return round(limits[0], 3), round(limits[1], 3)


def find_release_fault(
    config: VettingConfig, history: History, context: Context, reports: Mapping[str, Report]
) -> str | None:
    """Return why the release that reports describe must be refused, or None."""
    panel = _parse_proposal(history, reports)
    if fault := _find_hidden_fraud(context, panel):
        return fault
    releases = _parse_releases(history)
    failed = [_parse_proposal(history, audit.reports) for audit in list_failed_audits(history)]

    def find_quality_fault(audit: Panel, paired_limit_factor: float = 1.0) -> str | None:
        fault = find_quality_loss(config, audit, releases, paired_limit_factor)
        # With a reset, an operator accepts a model of any quality.
        return fault or (
            None if history.reference_index else find_insufficient_recall(config, audit)
        )

    if not any(map(find_quality_fault, failed)):
        return find_quality_fault(panel)
    pooled = [*failed, panel][-POOLED_AUDIT_COUNT:]
    newest_figures = {bank: item for audit in pooled for bank, item in audit.figures.items()}
    return find_quality_fault(replace(panel, figures=newest_figures), RETRY_LIMIT_FACTOR)


def is_quality_established(
    config: VettingConfig, history: History, reports: Mapping[str, Report]
) -> bool:
    """Return False if the release that reports describe may have passed for lack of evidence."""
    return is_loss_ruled_out(config, _parse_proposal(history, reports), _parse_releases(history))


def _parse_proposal(history: History, reports: Mapping[str, Report]) -> Panel:
    served_ids = (item.attempt_id for item in history.releases if item.status == "released")
    panel = Panel.from_reports(reports, history.bank_count)
    return replace(panel, height=history.turn_index, reference_id=max(served_ids, default=None))


def _parse_releases(history: History) -> dict[int, Panel]:
    return {
        item.attempt_id: replace(
            Panel.from_reports(item.reports, history.bank_count),
            height=item.height,
            reference_id=item.reference_id,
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
