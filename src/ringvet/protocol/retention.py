"""Which checkpoints a snapshot of the ring state holds, and which are only in its archive."""

from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import SERVED_RELEASE_COUNT, RingState


def archive_old_checkpoints(state: RingState) -> None:
    """Keep rollback_horizon checkpoints of the lineage, and at most as many beside it."""
    horizon = state.rules.rollback_horizon
    if len(state.checkpoints) <= horizon or state.replay_queue:
        return
    state.settled_attempts |= state.find_latest_turns(state.lineage[:-horizon])
    for slot in filter(None, (state.checkpoints[item].slot for item in state.lineage[:-horizon])):
        state.settled_laps[slot.bank] = max(slot.lap, state.settled_laps.get(slot.bank, 0))
    del state.lineage[:-horizon]
    pinned = {*state.lineage, *state.window, *state.releases}
    other_ids = [item for item in state.checkpoints if item not in pinned]
    for index, checkpoint_id in enumerate(other_ids):
        if checkpoint_id < state.lineage[0] or index < len(other_ids) - horizon:
            state.archive[checkpoint_id] = state.checkpoints.pop(checkpoint_id)
            state.archived_count += 1


def load_archive(state: RingState) -> None:
    """Undo archive_old_checkpoints. Call only if state has its whole archive."""
    state.checkpoints = dict(sorted((state.archive | state.checkpoints).items()))
    state.archive, state.archived_count, state.settled_attempts = {}, 0, {}
    state.settled_laps = {}
    state.lineage = list_ancestors(state, state.tip.id)


def list_ancestors(state: RingState, tip_id: int) -> list[int]:
    """Return the retained part of the parent chain that ends with tip_id, oldest first."""
    ancestor_ids = []
    checkpoint_id: int | None = tip_id
    while checkpoint_id in state.checkpoints:
        ancestor_ids.append(checkpoint_id)
        checkpoint_id = state.checkpoints[checkpoint_id].parent_id
    return ancestor_ids[::-1]


def update_served_releases(state: RingState) -> None:
    """Serve the newest unflagged releases, each with the end layers that it was audited with."""
    state.releases = [
        item.id
        for item in state.checkpoints.values()
        if item.kind is AttemptKind.RELEASE and not item.flagged
    ][-SERVED_RELEASE_COUNT:]
    state.release_turns = {
        release_id: state.release_turns.get(release_id)
        or state.settled_attempts
        | state.find_latest_turns(item for item in state.lineage if item < release_id)
        for release_id in state.releases
    }
