"""Which archived checkpoints a rollback loads. Their number does not follow its depth."""

from collections.abc import Iterable
from itertools import chain, islice, takewhile

from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.retention import (
    extend_lineage,
    load_archive,
    load_checkpoints,
    unsettle_turn,
)
from ringvet.protocol.state import Checkpoint, RingState

MAX_LOADED_TURN_COUNT = 2048
"""A rollback of more archived turns flags them as one range of ids."""


def load_descendants(state: RingState, checkpoint_ids: Iterable[int]) -> set[int]:
    """Before a rollback, load those descendants of checkpoint_ids on which its result depends.

    The lineage then has them in order, and may have gaps. Return the ids of loaded descendants
    whose parents may be absent. The archive already shows the unloaded ones as flagged.
    """
    if state.rules.base_selection == "policy":  # Only its lineage can branch.
        load_archive(state)
    checkpoints = map(state.checkpoints.__getitem__, checkpoint_ids)
    parents = (item for item in checkpoints if item.kind is not AttemptKind.RELEASE)
    first = min((item for item in parents if not item.flagged), key=_get_id, default=None)
    descendant_ids: set[int] = set()
    if first and _is_deep(state, first):
        descendant_ids = _load_deep_descendants(state, first.id)
    elif first:
        load_checkpoints(state, state.archive.iterate_unflagged(first.id))
    extend_lineage(state, first.id if first else state.length)
    state.checkpoints = dict(sorted(state.checkpoints.items()))
    return descendant_ids


def _get_id(checkpoint: Checkpoint) -> int:
    return checkpoint.id


def _is_deep(state: RingState, first: Checkpoint) -> bool:
    """_load_deep_descendants searches each earlier lap, which costs as much as loading a turn."""
    oldest = state.checkpoints[state.lineage[0]]
    max_count = MAX_LOADED_TURN_COUNT + (first.slot.lap if first.slot else 0)
    is_settled = first.id < oldest.id and bool(state.archive)
    is_far = oldest.height - first.height > max_count
    return is_settled and is_far and state.has_rule(LedgerRule.OWED_TURNS)


def _list_settled_checkpoints(state: RingState, first_id: int) -> list[Checkpoint]:
    """Return the loaded checkpoints that have left the lineage by age, from first_id on."""
    return [
        item
        for key, item in sorted(state.checkpoints.items())
        if first_id <= key < state.lineage[0]
        and not (item.flagged or item.kind is AttemptKind.RELEASE)
    ]


def _load_deep_descendants(state: RingState, first_id: int) -> set[int]:
    archive = state.archive
    # A release may have opened beside the first turn. Whatever opened after it is built on it.
    later = state.iterate_checkpoints(first_id + 1)
    releases = list(takewhile(lambda item: item.kind is AttemptKind.RELEASE, later))
    start_id = max([first_id, *map(_get_id, load_checkpoints(state, releases))]) + 1

    # Each bank's first undone turn records what was settled before it.
    for bank in state.settled_attempts:
        load_checkpoints(state, islice(archive.iterate_unflagged(first_id, bank=bank), 1))
    for checkpoint in reversed(_list_settled_checkpoints(state, first_id)):
        unsettle_turn(state, checkpoint)

    # schedule_retraining reads the turns up to its last owed lap, and the highest lap.
    last_lap = 1 + max(state.settled_laps.values(), default=0) + state.rules.max_retraining_laps
    for lap in range(1, last_lap + 1):
        load_checkpoints(state, archive.iterate_unflagged(first_id, lap=lap))
    later_laps = range(state.highest_lap, last_lap, -1)
    turns = chain.from_iterable(archive.iterate_unflagged(first_id, lap=lap) for lap in later_laps)
    load_checkpoints(state, islice(turns, 1))

    settled = _list_settled_checkpoints(state, first_id)
    for checkpoint in settled:
        checkpoint.previous_settlement = None
    state.lineage = [*map(_get_id, settled), *state.lineage]
    archive.flag_range(start_id, state.length)
    return {item for item in state.checkpoints if item >= start_id}
