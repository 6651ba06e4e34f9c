"""A summary of the ring for operators, from the ring state and every replica's own report."""

import asyncio
import time
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Annotated, Literal

from pydantic import Field

from ringvet.consortium.acknowledged_commands import StoredCommand, list_undone_actions
from ringvet.consortium.expiry import find_expiring_certificates
from ringvet.protocol.amendments.rules import list_awaited_banks, list_unconsenting_banks
from ringvet.protocol.commands import Action
from ringvet.protocol.decisions import can_reach_quorum, is_run_complete
from ringvet.protocol.document import Document
from ringvet.protocol.experts.decisions import list_pending_experts
from ringvet.protocol.experts.listing import (
    ListedStatus,
    count_expert_statuses,
    list_undecided_expert_banks,
)
from ringvet.protocol.identity import Role
from ringvet.protocol.owed_turns import (
    count_awaited_owed_turns,
    count_deep_retraining_turns,
    find_last_retrained_lap,
    find_unqueued_laps,
)
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import RingState
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.protocol.voting import get_majority
from ringvet.transport.client import ClusterUnavailableError, RingClient

_STATE_TIMEOUT_SECONDS = 2.0
_POLL_INTERVAL_SECONDS = 0.5

Phase = Literal["unavailable", "running", "paused", "complete"]
Condition = Literal["running", "paused", "complete", "healthy", "connected", "experts"]


class RingProgress(Document):
    run_id: str
    ledger_length: int
    head_hash: str = ""
    lap: int | None
    """The lap of the current or next turn, or None if no turn remains."""
    lap_count: int | None
    is_continuous: bool = False
    """Whether new rows start another lap once the ring is complete."""
    remaining_turn_count: int
    """Turns left in that lap."""
    attempt_id: int | None
    attempt_kind: AttemptKind | None
    attempt_bank: str | None
    tip_id: int
    lineage_turn_count: int
    release_id: int | None
    is_quality_established: bool = False
    """Whether the audit of that release ruled out a loss of quality."""
    release_shortfall: str = ""
    """By how much that release is below a flagged one, if that exceeds the limit."""
    withdrawing_banks: tuple[str, ...] = ()
    """Those whose turns and experts score until the next release."""
    pending_release_id: int | None
    """The release that a panel is auditing."""
    pause_reason: str | None
    active_banks: tuple[str, ...]
    retraining_turn_count: int
    """Rolled-back turns that the next release waits for."""
    last_retrained_lap: int | None = None
    """If set, the rolled-back laps up to this one are trained again after that release."""
    total_retraining_turn_count: int | None = None
    """The turns that remain up to the end of last_retrained_lap."""
    missed_banks: tuple[str, ...] = ()
    """The active banks that missed their latest turn."""
    missed_round_count: int = 0
    """Times that most banks have missed a turn since one was last trained."""
    owed_laps: dict[str, list[int]] = Field(default_factory=dict)
    """By bank, the laps of rolled-back turns that are trained when it returns."""
    failed_audit_count: int
    expert_counts: dict[ListedStatus, int]
    """Banks by the status of their latest expert."""
    undecided_expert_banks: tuple[str, ...] = ()
    """The active banks that have submitted no expert yet, or whose latest one is pending."""
    joining_replicas: tuple[str, ...] = ()
    """Those that are admitted and not yet promoted."""
    amendment_id: int | None = None
    """The newest amendment in force."""
    pending_amendment_id: int | None = None
    consent_awaited_banks: tuple[str, ...] = ()
    """The active banks without whose consent the pending amendment is not enacted."""
    unconsenting_banks: tuple[str, ...] = ()
    """The active banks that keep their own values in place of an amendment in force."""


class ClusterStatus(Document):
    """The output of `ringvet status --json`."""

    version: Literal[1] = 1
    phase: Phase
    progress: RingProgress | None
    """None while no replica can prove that its ledger is current."""
    leader: str | None
    activity: Activity
    deadline: datetime | None
    """When activity times out, on this machine's clock."""
    disconnected_banks: tuple[str, ...]
    replicas: dict[str, ReplicaStatus | None]
    """None for a replica that does not answer."""
    duplicate_banks: tuple[str, ...] = ()
    """The banks of which a second process was refused in the last hour."""
    rejected_data_banks: tuple[str, ...] = ()
    """The connected banks that have not loaded their present data file."""
    expiring_certificates: dict[str, datetime] = Field(default_factory=dict)
    """The members whose certificate expires within 30 days, or has expired, earliest first."""
    audit_activity: Activity | None = None
    """What the leader awaits for the pending release."""
    banks_without_rows: tuple[str, ...] = ()
    """The connected banks that cannot vote on turns and releases."""
    vote_blocking_banks: tuple[str, ...] = ()
    """banks_without_rows, if too few others are left for a quorum."""
    expert_blocking_banks: tuple[str, ...] = ()
    """The banks without legitimate rows, if too few others are left to check an expert."""
    undone_commands: tuple[Annotated[Action, Field(discriminator="type")], ...] = ()
    """This operator's acknowledged commands that the ledger lacks, oldest first."""

    def has_reached(self, condition: Condition) -> bool:
        """Return whether condition holds. A complete ring also counts as running and as paused."""
        leader = self.replicas.get(self.leader or "")
        is_led = leader is not None and leader.is_ready and self.progress is not None
        if condition == "running" and not is_led:
            return False
        if condition == "healthy":
            # A replica lacks no object of the entries that it has yet to apply, by its own report.
            required_length = self.progress.ledger_length if self.progress else 0
            healthy = [
                item
                for item in self.replicas.values()
                if item and item.is_healthy() and item.ledger_length >= required_length
            ]
            # The counts differ while an object that was lost is back on only some of the disks.
            reports = {(item.epoch, item.lost_object_count) for item in healthy}
            return is_led and len(healthy) == len(self.replicas) and len(reports) == 1
        if condition == "experts":
            return self.progress is not None and not self.progress.undecided_expert_banks
        if condition == "connected":
            return is_led and not self.disconnected_banks
        return self.phase in (condition, "complete")


def summarize_progress(state: RingState) -> RingProgress:
    attempt = state.attempt
    slots = state.list_pending_slots()
    lap = slots[0].lap if slots else None
    return RingProgress(
        run_id=state.run_id,
        ledger_length=state.length,
        head_hash=state.head_hash,
        lap=lap,
        lap_count=state.lap_count,
        is_continuous=state.rules.is_continuous,
        remaining_turn_count=sum(slot.lap == lap for slot in slots),
        attempt_id=attempt.id if attempt else None,
        attempt_kind=attempt.opening.kind if attempt else None,
        attempt_bank=attempt.opening.bank if attempt else None,
        tip_id=state.tip.id,
        lineage_turn_count=state.tip.height,
        release_id=state.release.id if state.release else None,
        is_quality_established=bool(state.release and state.release.is_quality_established),
        release_shortfall=state.release.shortfall if state.release else "",
        withdrawing_banks=tuple(state.withdrawing_banks),
        pending_release_id=state.audit.id if state.audit else None,
        pause_reason=state.pause_reason,
        active_banks=tuple(state.list_members(Role.BANK)),
        retraining_turn_count=count_awaited_owed_turns(state),
        last_retrained_lap=find_last_retrained_lap(state),
        total_retraining_turn_count=count_deep_retraining_turns(state),
        missed_banks=tuple(sorted(filter(state.is_active, state.missed_slots))),
        missed_round_count=state.missed_round_count,
        owed_laps=find_unqueued_laps(state),
        failed_audit_count=state.failed_audit_count,
        expert_counts=count_expert_statuses(state),
        undecided_expert_banks=tuple(list_undecided_expert_banks(state)),
        joining_replicas=state.replica_set.joining_names,
        amendment_id=state.amendments.enacted_id or None,
        pending_amendment_id=state.amendments.latest_id if state.amendments.pending else None,
        consent_awaited_banks=tuple(list_awaited_banks(state)),
        unconsenting_banks=tuple(list_unconsenting_banks(state, state.amendments.revealing_id)),
    )


def _get_phase(state: RingState | None, leader: ReplicaStatus | None) -> Phase:
    if state is None:
        return "unavailable"
    # A bank that is shown as connected must not be missing from a run that is shown as complete.
    may_requeue = find_unqueued_laps(state) and (
        leader is None or leader.is_requeue_due or leader.ledger_length != state.length
    )
    if is_run_complete(state) and not may_requeue:
        return "complete"
    return "paused" if state.pause_reason is not None and not state.open_attempts else "running"


def _list_blocking_banks(state: RingState | None, banks: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(sorted(banks)) if state and not can_reach_quorum(state, len(banks)) else ()


def describe_blocked_vote(bank_names: str) -> str:
    return f"too few banks can vote. These have no rows: {bank_names}."


def describe_blocked_experts(bank_names: str) -> str:
    return f"too few banks can check an expert. These have no legitimate rows: {bank_names}."


async def _fetch_state(client: RingClient) -> RingState | None:
    try:
        return await client.get_state(_STATE_TIMEOUT_SECONDS)
    except ClusterUnavailableError:
        return None


async def fetch_status(
    client: RingClient,
    stored_commands: Sequence[StoredCommand] = (),
    catch_up_seconds: float = 0.0,
) -> ClusterStatus:
    """Read the ring's state, and catch_up_seconds later each replica's report."""
    # In this order, a replica that becomes ready during the wait for the state is shown as ready.
    state = await _fetch_state(client)
    await asyncio.sleep(catch_up_seconds)
    replicas = await client.get_statuses()
    answers = [status for status in replicas.values() if status]
    leaders = [status for status in answers if status.is_leader]
    leader = max(leaders, key=lambda status: status.ledger_length, default=None)
    progress = summarize_progress(state) if state else None
    activity = (
        leader.activity
        if leader
        else _describe_leaderless_wait(
            {
                name: item
                for name, item in replicas.items()
                if name not in client.credentials.roster.replica_set.joining_names
            }
        )
    )
    deadline = None
    if activity.remaining_seconds is not None:
        deadline = datetime.now(UTC) + timedelta(seconds=activity.remaining_seconds)
    disconnected = (
        set(progress.active_banks) - set(leader.connected_banks) if progress and leader else set()
    )
    undone_commands: tuple[Action, ...] = ()
    if state:
        undone_commands = await list_undone_actions(
            client, stored_commands, state, includes_unverified=True
        )
    return ClusterStatus(
        phase=_get_phase(state if any(status.is_ready for status in answers) else None, leader),
        progress=progress,
        leader=leader.name if leader else None,
        activity=activity,
        audit_activity=leader.audit_activity if leader else None,
        deadline=deadline,
        disconnected_banks=tuple(sorted(disconnected)),
        replicas=replicas,
        duplicate_banks=tuple(sorted({bank for item in answers for bank in item.duplicate_banks})),
        rejected_data_banks=tuple(sorted(leader.rejected_data_banks)) if leader else (),
        banks_without_rows=tuple(sorted(leader.banks_without_rows)) if leader else (),
        vote_blocking_banks=_list_blocking_banks(state, leader.banks_without_rows)
        if leader
        else (),
        expert_blocking_banks=_list_blocking_banks(state, leader.banks_without_legitimate_rows)
        if leader and state and list_pending_experts(state)
        else (),
        undone_commands=undone_commands,
        expiring_certificates=find_expiring_certificates(state, client.credentials),
    )


def _describe_leaderless_wait(replicas: dict[str, ReplicaStatus | None]) -> Activity:
    waiting = [status for status in replicas.values() if status and not status.is_ready]
    if len(waiting) >= get_majority(len(replicas)):
        return waiting[0].activity
    absent = tuple(name for name, status in replicas.items() if not (status and status.is_ready))
    if len(replicas) - len(absent) < get_majority(len(replicas)):
        return Activity(awaiting="a majority of replicas to be ready", awaiting_from=absent)
    return Activity(awaiting="the election of a leader")


async def wait_for_status(
    client: RingClient,
    condition: Condition | None,
    timeout_seconds: float,
    stored_commands: Sequence[StoredCommand] = (),
) -> ClusterStatus:
    """Return the first status that meets condition, or the last one within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    # The followers of a busy ring are always a few entries behind the newest state.
    catch_up_seconds = _POLL_INTERVAL_SECONDS if condition == "healthy" else 0.0
    while True:
        status = await fetch_status(client, stored_commands, catch_up_seconds)
        if not condition or status.has_reached(condition) or time.monotonic() >= deadline:
            return status
        await asyncio.sleep(_POLL_INTERVAL_SECONDS - catch_up_seconds)
