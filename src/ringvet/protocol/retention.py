"""Which checkpoints a snapshot of the ring state holds, and which are only in its archive."""

from collections.abc import Iterable
from itertools import islice, takewhile

from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import SERVED_RELEASE_COUNT, Checkpoint, RingState


def archive_old_checkpoints(state: RingState) -> None:
    """Keep rollback_horizon checkpoints of the lineage, and at most as many beside it."""
    horizon = state.rules.rollback_horizon
    if len(state.checkpoints) <= horizon or state.replay_queue:
        return
    for checkpoint_id in state.lineage[:-horizon]:
        _settle_turn(state, state.checkpoints[checkpoint_id])
    del state.lineage[:-horizon]
    pinned = {*state.lineage, *state.window, *state.releases}
    other_ids = [item for item in state.checkpoints if item not in pinned]
    for index, checkpoint_id in enumerate(other_ids):
        if checkpoint_id < state.lineage[0] or index < len(other_ids) - horizon:
            state.archive.add_checkpoint(state.checkpoints.pop(checkpoint_id))
            state.archived_count += 1


def _settle_turn(state: RingState, checkpoint: Checkpoint) -> None:
    if (bank := checkpoint.bank) is None:
        return
    lap = state.settled_laps.get(bank, 0)
    checkpoint.previous_settlement = state.settled_attempts.get(bank, 0), lap
    if checkpoint.trained_attempt_id:
        state.settled_attempts[bank] = checkpoint.trained_attempt_id
    if checkpoint.slot:
        state.settled_laps[bank] = max(checkpoint.slot.lap, lap)


def unsettle_turn(state: RingState, checkpoint: Checkpoint) -> None:
    if checkpoint.bank and (settlement := checkpoint.previous_settlement):
        checkpoint.previous_settlement = None
        for values, value in zip(
            (state.settled_attempts, state.settled_laps), settlement, strict=True
        ):
            values[checkpoint.bank] = value
            if not value:
                del values[checkpoint.bank]


def load_checkpoints(state: RingState, checkpoints: Iterable[Checkpoint]) -> list[Checkpoint]:
    """Move checkpoints out of the archive if they are in it, and return them for modification."""
    loaded, archived_count = [], len(state.archive)
    for checkpoint in checkpoints:
        if checkpoint.id not in state.checkpoints:
            state.checkpoints[checkpoint.id] = state.archive.take_checkpoint(checkpoint)
        loaded.append(state.checkpoints[checkpoint.id])
    state.archived_count -= archived_count - len(state.archive)
    return loaded


def extend_lineage(state: RingState, first_id: int, length: int = 0) -> None:
    """Add ancestors until the lineage starts before first_id and is longer than length."""

    def iterate_ancestors() -> Iterable[Checkpoint]:
        checkpoint, count = state.checkpoints[state.lineage[0]], len(state.lineage)
        while checkpoint.parent_id is not None and (checkpoint.id >= first_id or count <= length):
            yield (checkpoint := state.get_checkpoint(checkpoint.parent_id))
            count += 1

    ancestors = load_checkpoints(state, iterate_ancestors())
    for checkpoint in ancestors:
        unsettle_turn(state, checkpoint)
    state.lineage = [item.id for item in reversed(ancestors)] + state.lineage


def refill_state(state: RingState) -> None:
    """After a rollback, load all that update_served_releases and archive_old_checkpoints keep."""
    archived = state.archive.iterate_unflagged_releases()
    releases = [*islice(archived, SERVED_RELEASE_COUNT)] + [
        item
        for item in state.checkpoints.values()
        if item.kind is AttemptKind.RELEASE and not item.flagged
    ]
    releases.sort(key=lambda item: item.id)
    served = load_checkpoints(state, releases[-SERVED_RELEASE_COUNT:])
    new_ids = (item.id for item in served if not state.release_turns.get(item.id))
    horizon = state.rules.rollback_horizon
    extend_lineage(state, min(new_ids, default=state.length), horizon)
    newest = islice(state.archive.iterate_checkpoints(state.length, is_descending=True), horizon)
    load_checkpoints(state, takewhile(lambda item: item.id >= state.lineage[0], newest))
    state.checkpoints = dict(sorted(state.checkpoints.items()))


def load_archive(state: RingState) -> None:
    """Undo archive_old_checkpoints. Call only if state has its whole archive."""
    load_checkpoints(state, state.archive.iterate_checkpoints())
    state.checkpoints = dict(sorted(state.checkpoints.items()))
    for checkpoint in state.checkpoints.values():
        checkpoint.previous_settlement = None
    state.settled_attempts, state.settled_laps = {}, {}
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
    # The lineage no longer tells the turns of an interim release, so one that has left stays out.
    interim_ids = set(state.releases).intersection(state.interim_release_ids)
    state.releases = [
        item.id
        for item in state.checkpoints.values()
        if item.kind is AttemptKind.RELEASE and (not item.flagged or item.id in interim_ids)
    ][-SERVED_RELEASE_COUNT:]
    state.release_turns = {
        release_id: state.release_turns.get(release_id)
        or state.settled_attempts
        | state.find_latest_turns(item for item in state.lineage if item < release_id)
        for release_id in state.releases
    }
