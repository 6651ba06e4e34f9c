"""Renders a ledger as one HTML page that loads nothing from anywhere."""

import secrets
from collections import Counter
from functools import lru_cache
from pathlib import Path

import jinja2

from ringvet.consortium.status import ClusterStatus, summarize_progress
from ringvet.dashboard import charts
from ringvet.protocol.experts.listing import (
    count_expert_statuses,
    format_expert_counts,
    list_expert_rows,
)
from ringvet.protocol.listing import get_checkpoint_statuses
from ringvet.protocol.summary import LedgerSummary, summarize_phases
from ringvet.storage.files import write_atomically
from ringvet.vetting.bank_quality import PREVALENCE
from ringvet.vetting.context import Quality
from ringvet.vetting.policies import create_policy
from ringvet.vetting.policy import Policy
from ringvet.vetting.quality import summarize_quality
from ringvet.vetting.settings import LearningSettings

PAGE_ATTEMPT_COUNT = 240
INTERVENTION_COUNT = 50

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader("ringvet.dashboard"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


@lru_cache(maxsize=1)
def load_policy(settings_json: str) -> Policy:
    return create_policy(LearningSettings.model_validate_json(settings_json))


def describe_watchlist(summary: LedgerSummary) -> list[str]:
    """Return the suspected triggers in column names, the most suspicious first."""
    assert summary.state is not None
    return load_policy(summary.state.settings).describe_watchlist(summary.context)


def describe_quality(quality: Quality | None) -> str:
    if quality is None:
        return ""
    return (
        f"PR-AUC {quality.pr_auc:.3f} at {PREVALENCE:.0%} fraud, recall "
        f"{quality.recall_at_0_1_percent:.1%} at 0.1% false positives and "
        f"{quality.recall_at_1_percent:.1%} at 1%"
    )


def render_page(
    summary: LedgerSummary, status: ClusterStatus | None = None, before_id: int | None = None
) -> str:
    """Return the live page, with the attempts before before_id, or without status a report."""
    state, turns = summary.state, summary.list_turns()
    context: dict[str, object] = {"nonce": secrets.token_hex(16), "status": status, "state": state}
    if state is None:
        return _templates.get_template("page.html").render(context)
    attempts = [item for item in summary.attempts.values() if item.id < (before_id or state.length)]
    shown = attempts[-PAGE_ATTEMPT_COUNT:] if status else attempts
    kept_ids = summary.find_contributing_turns(state.tip.id)
    disconnected = set(status.disconnected_banks if status else ())
    return _templates.get_template("page.html").render(
        context,
        charts=charts,
        progress=summarize_progress(state),
        attempts=shown,
        checkpoint_statuses=get_checkpoint_statuses(state),
        expert_rows=list_expert_rows(state),
        expert_counts=format_expert_counts(count_expert_statuses(state)),
        qualities={item.id: describe_quality(summarize_quality(item.audits)) for item in shown},
        has_older=len(shown) < len(attempts),
        has_newer=before_id is not None,
        refusals=Counter(turn.reason for turn in turns if turn.outcome == "refused"),
        kept_row_count=sum(turn.row_count for turn in turns if turn.id in kept_ids),
        ring_markers=charts.list_ring_markers(state, turns, disconnected),
        phases=summarize_phases(turns[-PAGE_ATTEMPT_COUNT:] if status else turns),
        watchlist=describe_watchlist(summary),
        interventions=summary.interventions[-INTERVENTION_COUNT if status else 0 :],
    )


def write_report(summary: LedgerSummary, path: Path) -> None:
    write_atomically(path, render_page(summary).encode())
