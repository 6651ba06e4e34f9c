"""Which version of its end layers a bank's process must hold."""

from collections.abc import Collection

from ringvet.protocol.state import RingState


def count_missing_turns(state: RingState, bank: str, stored_ids: Collection[int]) -> int:
    """Return the number of bank's turns that are newer than every one of stored_ids.

    A sealed turn counts, since it may be accepted at any moment.
    """
    attempt, turn_ids = state.attempt, state.list_lineage_turns(bank)
    if attempt and attempt.candidate and attempt.slot and attempt.slot.bank == bank:
        turn_ids = [attempt.id, *turn_ids]
    return next((index for index, item in enumerate(turn_ids) if item in stored_ids), len(turn_ids))
