"""Turns that their bank missed as often as max_deferral_count allows."""

from ringvet.protocol.identity import Role
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.order import get_max_unavailable_count
from ringvet.protocol.owed_turns import get_requeued_deferral_count
from ringvet.protocol.state import RingState, Slot


def record_missed_turn(state: RingState, slot: Slot) -> list[Slot]:
    """Call for a slot that leaves the queue untrained. Return the slots to queue again.

    A minority of the banks must not hold up the ring, so their turns are dropped. Once most banks
    have missed their latest turn, the timeouts or the replicas' links are at fault, and dropping
    those turns would complete the run with a fraction of its rows.
    """
    if slot.deferral_count == get_requeued_deferral_count(state):
        state.missed_requeues[slot.bank] = slot.lap
        return []
    if not state.has_rule(LedgerRule.REPEATED_MISSED_TURNS) or not state.is_scheduled(slot):
        return []
    state.missed_slots[slot.bank] = slot
    banks = [bank for bank in state.list_members(Role.BANK) if bank in state.missed_slots]
    if len(banks) <= get_max_unavailable_count(state):
        return []
    slots, state.missed_slots = [state.missed_slots[bank] for bank in banks], {}
    state.missed_round_count += 1
    # A rollback may have queued a turn again, removed it, or made its lap unplanned.
    excluded_turns = {item.turn for item in state.slots}.union(state.removed_turns)
    update = {"deferral_count": min(1, state.rules.max_deferral_count), "remaining_distance": 0}
    return [
        item.model_copy(update=update)
        for item in slots
        if item.lap <= state.planned_lap and item.turn not in excluded_turns
    ]


def record_decided_turn(state: RingState, slot: Slot) -> None:
    """Call for a turn that was accepted, or refused for its content."""
    state.missed_slots.pop(slot.bank, None)
    state.outvoted_turns = [turn for turn in state.outvoted_turns if turn != slot.turn]
    state.missed_round_count = 0
