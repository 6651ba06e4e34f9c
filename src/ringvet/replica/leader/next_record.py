"""What an idle ring does next, as a function of its state and the policy's advice."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from ringvet.model.schedule import MAX_NEW_ROW_SHARE, TrainingConfig, plan_turn
from ringvet.protocol import records
from ringvet.protocol.continuous import get_trained_revision
from ringvet.protocol.decisions import find_base_id, find_release_failure, find_required_attempt
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import RingState, Slot
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.row_claims import RowClaim
from ringvet.vetting.evidence import History
from ringvet.vetting.policy import Policy
from ringvet.vetting.release import is_release_delayed


@dataclass(frozen=True)
class Advice:
    history: History
    context: bytes
    poisoned_ids: Sequence[int]
    coefficients: Mapping[int, float] | None
    """Those of the release that is due, or None for no release."""
    is_release_delayed: bool = False
    """Whether a flagged release alone refused the last proposal, so max_extra_turns is ignored."""


def consult_policy(
    policy: Policy, history: History, is_required: bool, is_release_due: bool, is_final: bool
) -> Advice:
    """Do all the policy's work for one step. It reads no ring state, so any thread may run it."""
    poisoned_ids = () if is_required else policy.find_poisoned_updates(history)
    is_releasing = is_release_due and not is_required
    coefficients = policy.plan_release(history, is_final) if is_releasing else None
    is_delayed = is_release_delayed(policy.settings.vetting, history)
    return Advice(history, policy.build_context(history), poisoned_ids, coefficients, is_delayed)


def choose_next_record(
    state: RingState,
    advice: Advice,
    training: TrainingConfig,
    timeouts: Timeouts,
    claim: RowClaim | None,
) -> records.Record:
    """Return the record that is due. claim is the next bank's, or None if that bank is dead."""
    build_opening = partial(
        records.AttemptOpened,
        parent_id=state.tip.id,
        context=advice.context,
        timeout_seconds=timeouts.verdict_timeout_seconds,
    )
    if state.rollback_count > state.rules.max_automatic_rollbacks_per_lap:
        # A review's flag is applied whatever the count, so the circuit breaker opens after it.
        return records.RingPaused(reason=f"{state.rollback_count} automatic rollbacks in one lap")
    if required := find_required_attempt(state):
        kind, source = required
        if source is None:
            return build_opening(kind=kind)
        assert source.parent_id is not None
        # Later limits are calibrated on the reviewed turn, and lack its cold-start margin.
        contexts = {update.attempt_id: update.context for update in advice.history.updates}
        return build_opening(
            kind=kind,
            context=contexts.get(source.id, advice.context),
            parent_id=source.parent_id,
            bank=source.bank,
            source_id=source.id,
            plan=source.plan,
        )
    if poisoned_ids := [item for item in advice.poisoned_ids if item in state.lineage]:
        return build_rollback(state, poisoned_ids)
    if advice.coefficients is not None:
        return build_opening(kind=AttemptKind.RELEASE)
    if not advice.is_release_delayed and (reason := find_release_failure(state)):
        return records.RingPaused(reason=reason)
    slot, history, base_id = state.slots[0], advice.history, find_base_id(state)
    if claim is None:
        return records.TurnSkipped(bank=slot.bank)
    assert base_id is not None
    revision = get_trained_revision(state, slot.bank) if state.rules.is_continuous else None
    row_count = claim.row_count
    if slot.is_incremental:
        row_count = min(row_count, math.ceil(claim.count_new_rows(revision) / MAX_NEW_ROW_SHARE))
    plan = plan_turn(training, history.turn_index, history.planned_turn_count, row_count)
    if is_after_first_model(state, slot) and state.list_lineage_turns(slot.bank):
        # Over a year the banks' end layers would drift apart.
        plan = plan.model_copy(update={"end_layer_learning_rate": 0.0})
    if revision != claim.revision:
        plan = plan.model_copy(update={"trained_revision": revision})
    return build_opening(
        kind=AttemptKind.TRAIN,
        parent_id=base_id,
        bank=slot.bank,
        lap=slot.lap,
        plan=plan.model_dump_json(),
        timeout_seconds=timeouts.turn_timeout_seconds,
    )


def is_after_first_model(state: RingState, slot: Slot) -> bool:
    """Extra turns, requeued turns and laps that a rollback plans again lack is_incremental."""
    rules = state.rules
    is_later_lap = rules.lap_count is not None and slot.lap > rules.lap_count
    return rules.is_continuous and (slot.is_incremental or is_later_lap)


def build_rollback(state: RingState, poisoned_ids: Sequence[int]) -> records.Record:
    """Return the flag, or a pause if the circuit breaker is open."""
    if state.rollback_count < state.rules.max_automatic_rollbacks_per_lap:
        return records.CheckpointsFlagged(checkpoint_ids=tuple(poisoned_ids))
    return records.RingPaused(
        reason=f"{state.rollback_count} automatic rollbacks in one lap, and checkpoints "
        f"{poisoned_ids[:20]} look poisoned too"
    )
