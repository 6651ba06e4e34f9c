"""Renders a ledger as the dashboard's pages, or as one report. Neither loads anything."""

import secrets
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from functools import lru_cache, partial
from pathlib import Path
from typing import Literal, NamedTuple
from urllib.parse import urlencode

import jinja2

from ringvet.consortium.status import ClusterStatus, summarize_progress
from ringvet.consortium.status_warnings import (
    describe_missed_turns,
    describe_owed_turns,
    describe_warnings,
    format_names,
)
from ringvet.dashboard import charts
from ringvet.dashboard.banks import format_laps, list_bank_names, summarize_banks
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
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.refusal_causes import REFUSAL_CAUSES
from ringvet.protocol.state import RingState
from ringvet.protocol.summary import AttemptSummary, Intervention, LedgerSummary, summarize_phases
from ringvet.settings import LearningSettings
from ringvet.storage.files import write_atomically
from ringvet.vetting.evidence import Report, VettedUpdate
from ringvet.vetting.policies import create_policy
from ringvet.vetting.policy import Policy
from ringvet.vetting.quality import summarize_quality

CHARTED_ATTEMPT_COUNT = 240
PAGE_ROW_COUNT, REPORT_ROW_COUNT = 100, 500
"""Of one table of attempts or interventions."""
REPORT_BANK_ROW_COUNT, MIN_BANK_ROW_COUNT = 2400, 5
"""The banks' pages of a report share the first."""

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader("ringvet.dashboard"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


class PageQuery(NamedTuple):
    """The path and the parameters of a live page."""

    view: Literal["", "banks", "bank", "refusals"] = ""
    name: str = ""
    before: int | None = None
    reason: str = ""

    def format_url(self, **changes: object) -> str:
        parameters = {key: value for key, value in (self._asdict() | changes).items() if value}
        return f"./{parameters.pop('view', '')}?{urlencode(parameters)}".removesuffix("?")


class AttemptPage(NamedTuple):
    attempts: Sequence[AttemptSummary]
    """Newest first."""
    total_count: int
    has_older: bool


def select_page(
    attempts: Sequence[AttemptSummary], row_count: int, before_id: int | None = None
) -> AttemptPage:
    """Return the newest row_count of attempts, which are oldest first, that precede before_id."""
    earlier = [item for item in attempts if item.id < before_id] if before_id else attempts
    return AttemptPage(earlier[-row_count:][::-1], len(attempts), len(earlier) > row_count)


@lru_cache(maxsize=1)
def load_policy(settings_json: str) -> Policy:
    return create_policy(LearningSettings.model_validate_json(settings_json))


def describe_watchlist(summary: LedgerSummary) -> list[str]:
    """Return the suspected triggers in column names, the most suspicious first."""
    assert summary.state is not None
    return load_policy(summary.state.settings).describe_watchlist(summary.context)


def describe_suspected_trigger(policy: Policy, attempt: AttemptSummary) -> str:
    """Unlike the watchlist, this depends only on attempt's verdicts, which no rollback removes."""
    update = VettedUpdate(
        attempt_id=attempt.id,
        kind="release" if attempt.kind is AttemptKind.RELEASE else "train",
        author=attempt.bank,
        status="refused" if attempt.outcome == "refused" else "in_lineage",
        context=attempt.context,
        server_report=Report.from_score(0.0),
        reports={bank: Report(**dict(item)) for bank, item in attempt.evidence.items()},
    )
    return policy.describe_suspected_trigger(update) if attempt.evidence else ""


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
    query: PageQuery | None = None,
    confirmed_unix_seconds: float | None = None,
    show_all: bool = False,
) -> str:
    """Return the live page that query names, or without status a report with all the pages."""
    state, turns, query = summary.state, summary.list_turns(), query or PageQuery()
    context: dict[str, object] = {"nonce": secrets.token_hex(16), "status": status, "state": state}
    # A viewer need not be the operator whom describe_warnings asks to repeat undone_commands.
    context["warnings"] = [
        *(describe_page_warnings(state, status) if state else ()),
        *(describe_warnings(status.model_copy(update={"undone_commands": ()})) if status else ()),
    ]
    context["is_stale"] = bool(state and status and status.phase == "unavailable")
    if state is None:
        return _templates.get_template("page.html").render(context)
    attempts, names = list(summary.attempts.values()), list_bank_names(state)
    kept_ids = summary.find_contributing_turns(state.tip.id)
    kept_turns = [turn for turn in turns if turn.id in kept_ids]
    badges, policy = charts.create_badges(summary, kept_ids), load_policy(state.settings)
    missed_turns, rollback = summary.list_missed_turns(), find_last_rollback(summary)
    refusals = [item for item in attempts if badges[item.id].text == "refused"]
    bank_refusals = [item for item in refusals if query.name in ("", item.bank)]
    row_count = bank_row_count = PAGE_ROW_COUNT
    urls = {name: PageQuery("bank", name).format_url() for name in names}
    if status:
        listed = [item for item in bank_refusals if query.reason in ("", item.reason)]
        refusal_page = select_page(listed, row_count, query.before)
    else:
        row_count = state.length if show_all else REPORT_ROW_COUNT
        share = max(MIN_BANK_ROW_COUNT, REPORT_BANK_ROW_COUNT // max(1, len(names)))
        bank_row_count = state.length if show_all else share
        urls = {name: f"#bank-{index}" for index, name in enumerate(names)}
        refusal_page = select_report_refusals(refusals, row_count)
    return _templates.get_template("page.html").render(
        context,
        query=query,
        charts=charts,
        select_page=select_page,
        format_laps=format_laps,
        format_time=format_time,
        describe_audit=lambda attempt: describe_quality(summarize_quality(attempt.audits)),
        describe_trigger=partial(describe_suspected_trigger, policy),
        progress=summarize_progress(state),
        lineage_page=select_page(attempts, row_count, query.before),
        badges=badges,
        policy=policy,
        assessment=assess_release(summary, policy.has_bank_checks),
        release_qualities=list_release_qualities(summary),
        rollback=rollback,
        retraining_count=count_turns_to_retrain(state) if rollback else 0,
        missed_description=missed_turns and describe_missed_turns(missed_turns),
        root_fingerprint=compute_fingerprint(state.root_certificate),
        last_entry_time=summary.last_entry and format_time(summary.last_entry.unix_seconds),
        confirmed_time=confirmed_unix_seconds and format_time(confirmed_unix_seconds),
        is_complete=is_run_complete(state),
        trained_lap_count=count_trained_laps(state, kept_turns),
        expert_rows=list_expert_rows(state),
        expert_counts=format_expert_counts(count_expert_statuses(state)),
        banks=summarize_banks(summary, status, badges, kept_ids),
        bank_urls=urls,
        bank_row_count=bank_row_count,
        refusals=refusals,
        refusal_page=refusal_page,
        refusal_causes=REFUSAL_CAUSES,
        reason_counts=Counter(item.reason for item in bank_refusals).most_common(),
        refused_turn_count=sum(item.kind is AttemptKind.TRAIN for item in refusals),
        kept_row_count=sum(turn.row_count for turn in kept_turns),
        ring_markers=charts.list_ring_markers(state, turns, missed_turns, badges, status),
        score_markers=charts.list_score_markers(attempts[-CHARTED_ATTEMPT_COUNT:], badges),
        phases=summarize_phases(turns[-CHARTED_ATTEMPT_COUNT:] if status else turns),
        watchlist=describe_watchlist(summary),
        interventions=summary.interventions[-row_count:],
        intervention_count=len(summary.interventions),
    )


def select_report_refusals(refusals: Sequence[AttemptSummary], row_count: int) -> AttemptPage:
    """Return the newest row_count of each reason, so that timeouts displace no poisoned turn."""
    counts: Counter[str | None] = Counter()
    selected = []
    for attempt in reversed(refusals):
        counts[attempt.reason] += 1
        if counts[attempt.reason] <= row_count:
            selected.append(attempt)
    return AttemptPage(selected, len(refusals), len(selected) < len(refusals))


def write_report(summary: LedgerSummary, path: Path, show_all: bool = False) -> None:
    write_atomically(path, render_page(summary, show_all=show_all).encode())
