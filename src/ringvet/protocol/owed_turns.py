"""Rolled-back turns that have not been trained again."""

from collections.abc import Iterable

from ringvet.protocol.identity import Role
from ringvet.protocol.state import RingState

Turn = tuple[int, str]


def add_owed_turns(state: RingState, turns: Iterable[Turn]) -> None:
    for lap, bank in sorted(set(turns).difference(state.removed_turns)):
        state.owed_laps[bank] = sorted({lap, *state.owed_laps.get(bank, ())})


def remove_owed_turn(state: RingState, turn: Turn) -> None:
    lap, bank = turn
    if lap in (laps := state.owed_laps.get(bank, [])):
        laps.remove(lap)
        if not laps:
            del state.owed_laps[bank]


def find_unqueued_laps(state: RingState) -> dict[str, list[int]]:
    """Return, by active bank, the laps of owed turns that only a TurnRequeued record brings back.

    Laps beyond lap_count, and laps that will be planned again, are left out.
    """
    if not state.owed_laps:
        return {}
    last_lap = min(state.planned_lap, state.lap_count or state.planned_lap)
    queued_turns = {slot.turn for slot in state.list_pending_slots()}
    unqueued_laps = {
        bank: [lap for lap in laps if lap <= last_lap and (lap, bank) not in queued_turns]
        for bank, laps in state.owed_laps.items()
    }
    return {bank: laps for bank, laps in unqueued_laps.items() if laps and state.is_active(bank)}


def count_awaited_owed_turns(state: RingState) -> int:
    """Return the number of rolled-back turns that are trained again before the next release."""
    unqueued_laps = find_unqueued_laps(state)
    return sum(
        lap <= (state.lap_count or lap) and lap not in unqueued_laps.get(bank, ())
        for bank, laps in state.owed_laps.items()
        if state.is_active(bank)
        for lap in laps
    )


def find_last_retrained_lap(state: RingState) -> int | None:
    """Return the last rolled-back lap, if it is beyond those that the next release waits for."""
    lap = min(state.rolled_back_lap, state.lap_count or state.rolled_back_lap)
    return lap if lap > max(state.retraining_lap, state.planned_lap) else None


def count_deep_retraining_turns(state: RingState) -> int | None:
    """Return the number of turns up to the end of find_last_retrained_lap, if there is one.

    A snapshot does not say how far that lap had come, so all of its turns are counted.
    """
    if (last_lap := find_last_retrained_lap(state)) is None:
        return None
    unplanned_count = (last_lap - state.planned_lap) * len(state.list_members(Role.BANK))
    removed_count = sum(
        state.planned_lap < lap <= last_lap and state.is_active(bank)
        for lap, bank in state.removed_turns
    )
    return len(state.list_pending_slots()) + unplanned_count - removed_count


def get_requeued_deferral_count(state: RingState) -> int:
    """Return a requeued slot's deferral_count. Like a deferred slot's, but one miss drops it."""
    return state.rules.max_deferral_count + 1
