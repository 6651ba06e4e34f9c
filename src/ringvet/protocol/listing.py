"""What became of each accepted checkpoint, in the words that lists and reports show."""

from typing import Literal

from ringvet.protocol.owed_turns import find_unqueued_laps
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import Checkpoint, RingState

CheckpointStatus = Literal[
    "tip",
    "in window",
    "pruned",
    "current release",
    "previous release",
    "flagged",
    "awaiting retraining",
    "retrained",
    "rolled back",
]


def get_checkpoint_statuses(state: RingState) -> dict[int, CheckpointStatus]:
    """Return the status of every checkpoint that state holds, by id in ascending order."""
    checkpoints = {item.id: item for item in state.iterate_checkpoints()}
    kept_turns = {item.slot.turn for item in checkpoints.values() if item.slot and not item.flagged}
    pending_turns = {slot.turn for slot in state.list_pending_slots()}
    pending_turns |= {
        (lap, bank) for bank, laps in find_unqueued_laps(state).items() for lap in laps
    }

    def get_status(checkpoint: Checkpoint) -> CheckpointStatus:
        if checkpoint.id in state.releases:
            return "current release" if checkpoint is state.release else "previous release"
        if checkpoint.id in state.window:
            return "tip" if checkpoint is state.tip else "in window"
        if not checkpoint.flagged:
            return "pruned"
        if checkpoint.is_removed or checkpoint.kind is AttemptKind.RELEASE:
            return "flagged"
        if (slot := checkpoint.slot) is None:
            return "rolled back"
        if slot.turn in kept_turns:
            return "retrained"
        is_unplanned = (
            slot.lap > state.planned_lap and state.is_scheduled(slot) and state.is_active(slot.bank)
        )
        return (
            "awaiting retraining" if is_unplanned or slot.turn in pending_turns else "rolled back"
        )

    return {item.id: get_status(item) for item in checkpoints.values()}


def count_turns_to_retrain(state: RingState) -> int:
    """Return how many rolled-back turns will be trained again. Call with the whole archive."""
    statuses = get_checkpoint_statuses(state)
    slots = (
        state.get_checkpoint(item).slot
        for item in statuses
        if statuses[item] == "awaiting retraining"
    )
    return len(state.replay_queue) + len({slot.turn for slot in slots if slot})
