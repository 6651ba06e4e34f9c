"""A flag: removes turns, rewinds the ring, and schedules the turns after them for retraining.

A turn is a (lap, bank) pair, so a flag follows it through every checkpoint that it produced.
"""

from collections.abc import Collection, Iterable, Sequence

from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.owed_turns import add_owed_turns, remove_owed_turn
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.retention import (
    archive_old_checkpoints,
    load_archive,
    load_checkpoints,
    refill_state,
    update_served_releases,
)
from ringvet.protocol.rollback_scope import load_descendants
from ringvet.protocol.state import Checkpoint, RingState, Slot


def find_flag_target(state: RingState, checkpoint: Checkpoint) -> Checkpoint:
    """Return the checkpoint that first had the weights of checkpoint, which a restore copies."""
    ancestors = state.iterate_ancestors(checkpoint.id)
    return next(item for item in ancestors if item.kind is not AttemptKind.RESTORE or not item.id)


def flag_checkpoints(state: RingState, checkpoint_ids: Collection[int]) -> None:
    """Remove the releases and the turns that checkpoint_ids name."""
    if not state.has_rule(LedgerRule.RETRAINING):
        load_archive(state)
        queue_replays(state, checkpoint_ids)
        return
    targets = [find_flag_target(state, state.get_checkpoint(item)) for item in checkpoint_ids]
    digests = {target.digest for target in targets if target.kind is AttemptKind.RELEASE}
    if digests and state.has_rule(LedgerRule.FLAGS_BY_RELEASE_WEIGHTS):
        # A rollback to the parent of a release can give a second one with the same weights.
        releases = (item for item in state.checkpoints.values() if item.kind is AttemptKind.RELEASE)
        targets += [item for item in releases if item.digest in digests]
        targets += [item for digest in digests for item in state.archive.iterate_releases(digest)]
    turns = {target.slot.turn for target in targets if target.slot}
    state.removed_turns += sorted(turns - set(state.removed_turns))
    for turn in turns:
        remove_owed_turn(state, turn)
        targets += state.archive.iterate_turn(*turn)
    targets += [
        item for item in state.checkpoints.values() if item.slot and item.slot.turn in turns
    ]
    schedule_retraining(state, remove_checkpoints(state, targets))


def flag_repeated_releases(state: RingState) -> None:
    """Withdraw the releases with a flagged release's weights, which versions below 4 served."""
    if (audit := state.audit) and (
        state.get_checkpoint(audit.opening.parent_id).digest in state.unreleasable_digests
    ):
        state.abort_attempts(audit)
    checkpoints = (*state.archive.iterate_releases(), *state.checkpoints.values())
    releases = [item for item in checkpoints if item.kind is AttemptKind.RELEASE]
    digests = {item.digest for item in releases if item.is_removed}
    if release_ids := [item.id for item in releases if item.digest in digests and not item.flagged]:
        flag_checkpoints(state, release_ids)


def flag_banks(state: RingState, names: Collection[str], is_planned: bool = False) -> None:
    """Remove every turn of the banks in names, none of which may be active."""
    targets = [item for item in state.checkpoints.values() if item.bank in names]
    targets += [item for name in names for item in state.archive.iterate_updates(name)]
    state.owed_laps = {bank: laps for bank, laps in state.owed_laps.items() if bank not in names}
    schedule_retraining(state, remove_checkpoints(state, targets, is_planned))


def remove_checkpoints(
    state: RingState, targets: Iterable[Checkpoint], is_planned: bool = False
) -> list[Checkpoint]:
    """Flag targets with their descendants, and return the updates that left the lineage."""
    flagged_ids = set()
    for target in load_checkpoints(state, targets):
        target.is_removed = True
        flagged_ids.add(target.id)
        if target.kind is AttemptKind.RELEASE and target.parent_id is not None:
            digest = state.get_checkpoint(target.parent_id).digest
            state.unreleasable_digests = sorted({*state.unreleasable_digests, digest})
    return roll_back_checkpoints(state, flagged_ids, is_planned)


def roll_back_checkpoints(
    state: RingState, checkpoint_ids: Iterable[int], is_planned: bool = False
) -> list[Checkpoint]:
    """Like remove_checkpoints, but the turns of checkpoint_ids may be trained again.

    A deep rollback returns only the updates that schedule_retraining needs: see rollback_scope.py.
    """
    state.abort_attempts(state.attempt, state.audit)
    flagged_ids = set(checkpoint_ids)
    if flagged_ids and not is_planned:
        state.interim_release_ids = list_kept_interim_releases(state, flagged_ids)
    flagged_ids |= load_descendants(state, flagged_ids)
    for checkpoint in state.checkpoints.values():
        if checkpoint.id in flagged_ids or checkpoint.parent_id in flagged_ids:
            flagged_ids.add(checkpoint.id)
            checkpoint.flagged = True
    rolled_back = [state.checkpoints[item] for item in state.list_updates() if item in flagged_ids]
    state.lineage = [item for item in state.lineage if item not in flagged_ids]
    state.window = [item for item in state.window if item not in flagged_ids]
    state.last_flag_index = state.length
    refill_state(state)
    update_served_releases(state)
    return rolled_back


def list_kept_interim_releases(state: RingState, flagged_ids: set[int]) -> list[int]:
    """Return the interim releases that a flag of flagged_ids leaves in service."""
    if not state.has_rule(LedgerRule.INTERIM_FLAGS_BY_ANCESTRY):
        first_id = min(flagged_ids)
        return [item for item in state.interim_release_ids if item < first_id]
    update_ids = {
        item for item in flagged_ids if state.get_checkpoint(item).kind is not AttemptKind.RELEASE
    }
    # Interim releases share one lineage, so each has the turns of all earlier ones.
    first_id = find_first_interim_release(state, update_ids) or state.length
    return [i for i in state.interim_release_ids if i < first_id and i not in flagged_ids]


def find_first_interim_release(state: RingState, ancestor_ids: set[int]) -> int | None:
    """Return the oldest interim release that is built on one of ancestor_ids."""
    first_id, visited_ids = min(ancestor_ids, default=state.length), set[int]()
    for release_id in (item for item in state.interim_release_ids if item > first_id):
        for checkpoint in state.iterate_ancestors(release_id):
            if checkpoint.id in ancestor_ids:
                return release_id
            if checkpoint.id < first_id or checkpoint.id in visited_ids:
                break
            visited_ids.add(checkpoint.id)
    return None


def schedule_retraining(state: RingState, rolled_back: Sequence[Checkpoint]) -> None:
    """Give the banks their rolled-back turns again, in the same order.

    Laps that the rollback undid whole are planned again, so that the queue stays two laps long.
    """
    kept_slots = (state.checkpoints[item].slot for item in state.lineage)
    kept_laps = (*state.settled_laps.values(), *(slot.lap for slot in kept_slots if slot))
    queued_lap = 1 + max(kept_laps, default=0)
    slots = [item.slot for item in rolled_back if item.slot and not item.is_removed]
    state.rolled_back_lap = max([state.rolled_back_lap, *(slot.lap for slot in slots)])
    last_owed_lap = queued_lap + state.rules.max_retraining_laps
    add_owed_turns(state, (slot.turn for slot in slots if slot.lap <= last_owed_lap))
    if not state.has_rule(LedgerRule.OWED_TURNS):
        slots = list(filter(state.is_scheduled, slots))
    retraining_slots = slots + [slot for slot in state.slots if slot.is_retraining]
    last_lap = max((slot.lap for slot in retraining_slots), default=0)
    slots = [
        # A turn that was deferred still puts its bank on no committee.
        Slot(
            lap=slot.lap,
            bank=slot.bank,
            deferral_count=min(1, slot.deferral_count),
            is_retraining=True,
            is_incremental=slot.is_incremental,
            has_seat=slot.has_seat,
        )
        for slot in slots
        if slot.lap <= queued_lap
    ] + state.slots
    if last_lap > queued_lap:
        slots = [slot for slot in slots if slot.lap <= queued_lap]
        state.planned_lap = queued_lap
        state.retraining_lap = min(max(last_lap, state.retraining_lap), last_owed_lap)
    state.add_slots(slots, replace=True)
    state.move_unscheduled_slots_last()
    if rolled_back:
        state.extra_turn_count = state.failed_audit_count = 0
    archive_old_checkpoints(state)


def queue_replays(state: RingState, checkpoint_ids: Collection[int]) -> None:
    """Apply a flag of ledger version 1, after which the other deltas were replayed."""
    rolled_back = remove_checkpoints(state, [state.checkpoints[item] for item in checkpoint_ids])
    replay_ids = (*(item.id for item in rolled_back), *state.replay_queue)
    state.replay_queue = [item for item in replay_ids if item not in checkpoint_ids]
    slots = (state.checkpoints[item].slot for item in checkpoint_ids)
    state.removed_turns += [slot.turn for slot in slots if slot]


def retrain_replay_queue(state: RingState) -> None:
    """Schedule the turns that a ledger of version 1 had yet to replay."""
    if state.replay_queue:
        load_archive(state)
        state.abort_attempts(state.attempt)
        queued, state.replay_queue = [state.checkpoints[item] for item in state.replay_queue], []
        schedule_retraining(state, queued)
