"""Renders a ledger as one HTML page that loads nothing from anywhere."""

import secrets
from collections import Counter
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path

import jinja2

from ringvet.consortium.status import ClusterStatus, summarize_progress
from ringvet.consortium.status_warnings import (
    describe_missed_turns,
    describe_owed_turns,
    describe_warnings,
    format_names,
)
from ringvet.dashboard import charts
from ringvet.dashboard.release_quality import (
    assess_release,
    describe_quality,
    list_release_qualities,
)
from ringvet.protocol.decisions import find_objected_checkpoint, is_run_complete
from ringvet.protocol.experts.listing import (
    count_expert_statuses,
    format_expert_counts,
    list_expert_rows,
)
from ringvet.protocol.identity import Role, compute_fingerprint
from ringvet.protocol.listing import count_turns_to_retrain
from ringvet.protocol.owed_turns import find_unqueued_laps
from ringvet.protocol.state import RingState
from ringvet.protocol.summary import AttemptSummary, Intervention, LedgerSummary, summarize_phases
from ringvet.settings import LearningSettings
from ringvet.storage.files import write_atomically
from ringvet.vetting.policies import create_policy
from ringvet.vetting.policy import Policy
from ringvet.vetting.quality import summarize_quality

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


def format_time(unix_seconds: float) -> str:
    """No rule of the ledger limits an entry's unix_seconds to the range of datetime."""
    try:
        return f"{datetime.fromtimestamp(unix_seconds, UTC):%F %T} UTC"
    except (OverflowError, OSError, ValueError):
        return f"Unix time {unix_seconds}"


def count_trained_laps(state: RingState, kept_turns: Iterable[AttemptSummary]) -> int:
    """Return the number of laps with a turn in the lineage and none open or queued."""
    slots = (*state.slots, state.attempt.slot if state.attempt else None)
    return len({turn.lap for turn in kept_turns} - {slot.lap for slot in slots if slot})


def find_last_rollback(summary: LedgerSummary) -> Intervention | None:
    assert summary.state is not None
    flag_index = summary.state.last_flag_index
    return next((item for item in summary.interventions if item.entry_index == flag_index), None)


def group_missed_laps(turns: Iterable[tuple[int, str]]) -> dict[str, list[int]]:
    laps: dict[str, list[int]] = {}
    for lap, bank in turns:
        laps.setdefault(bank, []).append(lap)
    return dict(sorted(laps.items()))


def describe_page_warnings(state: RingState, status: ClusterStatus | None) -> Iterator[str]:
    if checkpoint := find_objected_checkpoint(state):
        yield f"banks object to checkpoint {checkpoint.id}, and its review is not concluded"
    if owed_laps := find_unqueued_laps(state):
        yield describe_owed_turns(owed_laps)
    if status and (banks := status.disconnected_banks):
        bank_count = len(state.list_members(Role.BANK))
        yield f"{len(banks)} of {bank_count} banks are not connected: {format_names(banks)}"
    replicas = status.replicas.items() if status else ()
    if names := [name for name, replica in replicas if not (replica and replica.is_ready)]:
        yield f"{len(names)} of {len(replicas)} replicas are not ready: {format_names(names)}"
    if status and status.undone_commands:
        types = format_names([action.type for action in status.undone_commands])
        yield f"the ledger has lost commands of this operator: {types}. See `ringvet status`."


def render_page(
    summary: LedgerSummary,
    status: ClusterStatus | None = None,
    before_id: int | None = None,
    confirmed_unix_seconds: float | None = None,
) -> str:
    """Return the live page, with the attempts before before_id, or without status a report."""
    state, turns = summary.state, summary.list_turns()
    context: dict[str, object] = {"nonce": secrets.token_hex(16), "status": status, "state": state}
    # A viewer need not be the operator whom describe_warnings asks to repeat undone_commands.
    context["warnings"] = [
        *(describe_page_warnings(state, status) if state else ()),
        *(describe_warnings(status.model_copy(update={"undone_commands": ()})) if status else ()),
    ]
    context["is_stale"] = bool(state and status and status.phase == "unavailable")
    if state is None:
        return _templates.get_template("page.html").render(context)
    attempts = [item for item in summary.attempts.values() if item.id < (before_id or state.length)]
    shown = attempts[-PAGE_ATTEMPT_COUNT:] if status else attempts
    kept_ids = summary.find_contributing_turns(state.tip.id)
    kept_turns = [turn for turn in turns if turn.id in kept_ids]
    badges, policy = charts.create_badges(summary), load_policy(state.settings)
    missed_turns, rollback = summary.list_missed_turns(), find_last_rollback(summary)
    return _templates.get_template("page.html").render(
        context,
        charts=charts,
        progress=summarize_progress(state),
        attempts=shown,
        badges=badges,
        policy=policy,
        assessment=assess_release(summary, policy.has_bank_checks),
        quality_markers=charts.list_quality_markers(list_release_qualities(summary), badges),
        rollback=rollback,
        retraining_count=count_turns_to_retrain(state) if rollback else 0,
        missed_laps=group_missed_laps(missed_turns),
        missed_description=describe_missed_turns(missed_turns),
        root_fingerprint=compute_fingerprint(state.root_certificate),
        last_entry_time=summary.last_entry and format_time(summary.last_entry.unix_seconds),
        confirmed_time=confirmed_unix_seconds and format_time(confirmed_unix_seconds),
        is_complete=is_run_complete(state),
        trained_lap_count=count_trained_laps(state, kept_turns),
        expert_rows=list_expert_rows(state),
        expert_counts=format_expert_counts(count_expert_statuses(state)),
        qualities={item.id: describe_quality(summarize_quality(item.audits)) for item in shown},
        has_older=len(shown) < len(attempts),
        has_newer=before_id is not None,
        refusals=Counter(turn.reason for turn in turns if badges[turn.id].text == "refused"),
        kept_row_count=sum(turn.row_count for turn in kept_turns),
        ring_markers=charts.list_ring_markers(state, turns, missed_turns, badges, status),
        phases=summarize_phases(turns[-PAGE_ATTEMPT_COUNT:] if status else turns),
        watchlist=describe_watchlist(summary),
        interventions=summary.interventions[-INTERVENTION_COUNT if status else 0 :],
        intervention_count=len(summary.interventions),
    )


def write_report(summary: LedgerSummary, path: Path) -> None:
    write_atomically(path, render_page(summary).encode())
