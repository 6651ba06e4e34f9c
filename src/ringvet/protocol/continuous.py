"""Continuous training: a complete ring starts another lap for the banks that claim new rows.

No claim can be verified, so the lap's other banks and its order are drawn once the claims are
recorded.
"""

from collections.abc import Collection
from math import ceil

from ringvet.protocol.commands import SetLapCount
from ringvet.protocol.decisions import find_required_attempt, is_release_due
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.order import shuffle_banks
from ringvet.protocol.records import LapStarted
from ringvet.protocol.state import Attempt, RingState, Slot

KEPT_REVISION_COUNT = 3
"""For each bank. After a rollback of more of its turns, all its rows count as new."""
MIN_AVERAGED_TURN_COUNT = 32
"""The mean of fewer turns varies so much that releases of small rings fail their quality check."""


def get_max_averaged_turn_count(state: RingState) -> int | None:
    """Return the limit on a release's average, without which a small ring lags by many laps."""
    turn_count = ceil(state.rules.averaging_lap_count * len(state.active_names[Role.BANK]))
    return max(MIN_AVERAGED_TURN_COUNT, turn_count) if state.rules.is_continuous else None


def get_trained_revision(state: RingState, bank: str) -> int | None:
    """Return the revision of bank's rows at its newest turn in the lineage, if that is known."""
    revisions = state.trained_revisions.get(bank)
    return revisions[max(revisions)] if revisions else None


def record_trained_revision(state: RingState, attempt: Attempt) -> None:
    """Call for an accepted turn. Only the first turn on each revision is kept."""
    assert attempt.candidate is not None
    assert attempt.candidate.completion is not None
    bank, revision = attempt.candidate.completion.signer, attempt.candidate.completion.data_revision
    if revision is not None and revision != get_trained_revision(state, bank):
        revisions = [*sorted(state.trained_revisions.get(bank, {}).items()), (attempt.id, revision)]
        state.trained_revisions[bank] = dict(revisions[-KEPT_REVISION_COUNT:])


def apply_continuous_rollback(state: RingState) -> None:
    """Make the rolled-back rows new again, and end the run with the laps that are trained again."""
    state.trained_revisions = {
        bank: {turn_id: item for turn_id, item in revisions.items() if turn_id <= state.tip.id}
        for bank, revisions in state.trained_revisions.items()
    }
    if state.rules.is_continuous and state.lap_count:
        last_lap = max(state.rules.lap_count or 0, state.planned_lap, state.retraining_lap)
        state.lap_count = min(state.lap_count, last_lap)
        state.move_unscheduled_slots_last()


def apply_lap_count(state: RingState, action: SetLapCount) -> None:
    """A ring that becomes continuous finishes its laps, or without a lap count the current one."""
    lap_count, changes = action.lap_count, dict[str, object](is_continuous=action.is_continuous)
    if action.is_continuous and lap_count is None:
        lap_count = state.lap_count or max(1, state.planned_lap - 1)
    is_new_count = action.is_continuous and (action.lap_count or not state.rules.is_continuous)
    if is_new_count and state.has_rule(LedgerRule.KEPT_LAP_COUNTS):
        changes["lap_count"] = lap_count  # The first model's, which no rollback shortens.
    state.rules = state.rules.model_copy(update=changes)
    state.lap_count, state.extra_turn_count = lap_count, 0
    state.move_unscheduled_slots_last()


def is_awaiting_claims(state: RingState) -> bool:
    """Return whether the ring is continuous, and has no turn left in its laps."""
    return state.rules.is_continuous and not state.list_pending_slots() and bool(state.slots)


def is_release_postponed(state: RingState) -> bool:
    """Return whether the extra turns repaired nothing, so the ring idles with its old release.

    New rows may succeed where the old ones failed. The failed audits still count towards a pause.
    """
    return (
        state.extra_turn_count >= state.rules.max_extra_turns
        and state.failed_audit_count > 0
        and state.release is not None
        and is_awaiting_claims(state)
        and not (state.open_attempts or is_release_due(state) or find_required_attempt(state))
    )


def find_next_lap(state: RingState) -> int:
    """Return the first lap beyond lap_count in which no extra turn has been decided."""
    slots = filter(None, (state.checkpoints[item].slot for item in state.lineage))
    used_laps = [*(slot.lap for slot in slots), *state.refused_laps.values()]
    lap = 1 + max([state.lap_count or 0, *used_laps])
    flagged_laps = {item for item, _ in state.removed_turns}
    while state.has_rule(LedgerRule.UNIQUE_STARTED_LAPS) and lap in flagged_laps:
        lap += 1  # Its flagged bank would have no turn.
    return lap


def count_lap_turns(state: RingState, claimant_count: int) -> int:
    """Return the turns of a lap. Without has_full_laps, colluders expect up to twice their share.

    The claimants are then at most malicious_fraction of the lap, or it has half of the banks.
    """
    bank_count, fraction = len(state.active_names[Role.BANK]), state.rules.malicious_fraction
    if state.rules.has_full_laps:
        return bank_count
    diluted_count = ceil(round(claimant_count / fraction, 6)) if fraction else 0
    return max(claimant_count, min(ceil(bank_count / 2), diluted_count))


def list_lap_banks(state: RingState, claimants: Collection[str], seed: str) -> list[str]:
    """Return the claimants and the randomly drawn other banks, in the order of their turns."""
    banks = state.list_members(Role.BANK)
    others = shuffle_banks(set(banks).difference(claimants), f"refreshers {seed}")
    selected = {*claimants, *others[: count_lap_turns(state, len(claimants)) - len(claimants)]}
    banks = [bank for bank in banks if bank in selected]
    return shuffle_banks(banks, seed) if state.rules.order == "shuffled" else banks


def apply_lap_start(state: RingState, record: LapStarted) -> None:
    """Replace the queue. Its order was known when the banks chose whether to claim."""
    banks = list_lap_banks(state, record.claimants, record.seed)
    has_seat = len(banks) == len(state.active_names[Role.BANK])
    slots = (
        Slot(lap=record.lap, bank=bank, is_incremental=True, has_seat=has_seat) for bank in banks
    )
    state.add_slots(slots, replace=True)
    state.lap_count = state.planned_lap = record.lap
    state.highest_lap = max(state.highest_lap, record.lap)
    state.rollback_count = state.extra_turn_count = 0


def is_lap_plan_due(state: RingState) -> bool:
    """Return whether the queue lacks a lap beyond the current one, or a lap with seats."""
    if not state.slots or state.planned_lap <= state.slots[0].lap:
        return True
    seat_count = sum(slot.has_seat for slot in state.slots)
    return seat_count < len(state.slots) and 2 * seat_count < len(state.active_names[Role.BANK])
