"""A summary of the ring for operators, from the ring state and every replica's own report."""

import asyncio
import time
from datetime import UTC, datetime, timedelta
from typing import Literal

from ringvet.protocol.document import Document
from ringvet.protocol.identity import Role
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import RingState
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.transport.client import ClusterUnavailableError, RingClient

_STATE_TIMEOUT_SECONDS = 2.0
_POLL_INTERVAL_SECONDS = 0.5

Phase = Literal["unavailable", "running", "paused", "complete"]
Condition = Literal["running", "paused", "complete", "healthy", "connected"]
CheckpointStatus = Literal[
    "flagged", "current release", "previous release", "tip", "in window", "pruned"
]


class RingProgress(Document):
    run_id: str
    ledger_length: int
    lap: int | None
    """The lap of the current or next turn, or None if no turn remains."""
    lap_count: int | None
    remaining_turn_count: int
    """Turns left in that lap."""
    attempt_id: int | None
    attempt_kind: AttemptKind | None
    attempt_bank: str | None
    tip_id: int
    lineage_turn_count: int
    release_id: int | None
    pause_reason: str | None
    active_banks: tuple[str, ...]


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

    def has_reached(self, condition: Condition) -> bool:
        """Return whether condition holds. A complete ring also counts as running and as paused."""
        is_led = self.leader is not None and self.progress is not None
        if condition == "healthy":
            return is_led and all(item and item.is_ready for item in self.replicas.values())
        if condition == "connected":
            return is_led and not self.disconnected_banks
        return self.phase in (condition, "complete")


def get_checkpoint_status(state: RingState, checkpoint_id: int) -> CheckpointStatus:
    if state.checkpoints[checkpoint_id].flagged:
        return "flagged"
    if checkpoint_id in state.releases:
        return "current release" if checkpoint_id == state.releases[-1] else "previous release"
    if checkpoint_id in state.window:
        return "tip" if checkpoint_id == state.tip.id else "in window"
    return "pruned"


def summarize_progress(state: RingState) -> RingProgress:
    attempt = state.attempt
    open_slots = [attempt.slot] if attempt and attempt.slot else []
    slots = [slot for slot in dict.fromkeys(open_slots + state.slots) if state.is_scheduled(slot)]
    lap = slots[0].lap if slots else None
    return RingProgress(
        run_id=state.run_id,
        ledger_length=state.length,
        lap=lap,
        lap_count=state.lap_count,
        remaining_turn_count=sum(slot.lap == lap for slot in slots),
        attempt_id=attempt.id if attempt else None,
        attempt_kind=attempt.opening.kind if attempt else None,
        attempt_bank=attempt.opening.bank if attempt else None,
        tip_id=state.tip.id,
        lineage_turn_count=state.tip.height,
        release_id=state.release.id if state.release else None,
        pause_reason=state.pause_reason,
        active_banks=tuple(state.list_members(Role.BANK)),
    )


def _get_phase(state: RingState | None) -> Phase:
    if state is None:
        return "unavailable"
    if state.is_complete():
        return "complete"
    return "paused" if state.pause_reason is not None and state.attempt is None else "running"


async def _fetch_state(client: RingClient) -> RingState | None:
    try:
        return await client.get_state(_STATE_TIMEOUT_SECONDS)
    except ClusterUnavailableError:
        return None


async def fetch_status(client: RingClient) -> ClusterStatus:
    state, replicas = await asyncio.gather(_fetch_state(client), client.get_statuses())
    leaders = [status for status in replicas.values() if status and status.is_leader]
    leader = max(leaders, key=lambda status: status.ledger_length, default=None)
    progress = summarize_progress(state) if state else None
    activity = leader.activity if leader else _describe_leaderless_wait(replicas)
    deadline = None
    if activity.remaining_seconds is not None:
        deadline = datetime.now(UTC) + timedelta(seconds=activity.remaining_seconds)
    disconnected = (
        set(progress.active_banks) - set(leader.connected_banks) if progress and leader else set()
    )
    return ClusterStatus(
        phase=_get_phase(state),
        progress=progress,
        leader=leader.name if leader else None,
        activity=activity,
        deadline=deadline,
        disconnected_banks=tuple(sorted(disconnected)),
        replicas=replicas,
    )


def _describe_leaderless_wait(replicas: dict[str, ReplicaStatus | None]) -> Activity:
    absent = tuple(name for name, status in replicas.items() if not (status and status.is_ready))
    if 2 * len(absent) >= len(replicas):
        return Activity(awaiting="a majority of replicas to be ready", awaiting_from=absent)
    return Activity(awaiting="the election of a leader")


async def wait_for_status(
    client: RingClient, condition: Condition | None, timeout_seconds: float
) -> ClusterStatus:
    """Return the first status that meets condition, or the last one within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        status = await fetch_status(client)
        if not condition or status.has_reached(condition) or time.monotonic() >= deadline:
            return status
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
