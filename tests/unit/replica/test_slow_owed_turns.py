"""T22: owed turns that time out again and again hold back no release."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.protocol import commands, records
from ringvet.protocol.decisions import find_required_attempt, is_release_due
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.history import EvidenceLog
from ringvet.replica.leader import requeueing
from ringvet.replica.leader.attempts import AttemptRunner
from ringvet.replica.leader.training import AttemptFailedError
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.protocol_owed_turns import (
    ABSENT_BANK,
    apply_action,
    create_ring_with_owed_turns,
    describe_violations,
)
from tests.support.requeueing_driver import RequeueingDriver
from tests.support.slow_owed_turns import MAX_STEP_COUNT, create_term


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=1)
    monkeypatch.setattr(requeueing, "monotonic", lambda: clock.seconds)
    return clock


@pytest.mark.parametrize(("is_requeued", "expected_count"), [(False, 1), (True, 0)])
@run_in_event_loop
async def test_timeout_counts_towards_a_takeover_unless_its_turn_was_requeued(
    is_requeued, expected_count
):
    ring, _ = create_ring_with_owed_turns()
    if is_requeued:
        ring.append(records.TurnRequeued(bank=ABSENT_BANK, lap=1))
    else:
        apply_action(ring, commands.FlagCheckpoint(checkpoint_id=ring.state.list_updates()[1]))
    while find_required_attempt(ring.state):
        ring.accept_attempts()
    term = create_term(ring)
    builder = Mock(train=AsyncMock(side_effect=AttemptFailedError(RefusalReason.TIMEOUT, "slow")))
    runner = AttemptRunner(term, AsyncMock(), builder, None, EvidenceLog())
    assert ring.state.slots[0].is_retraining

    await runner.run_new_attempt(ring.build_opening(), None)

    assert ring.entries[-1].record.reason is RefusalReason.TIMEOUT
    assert term.sessions.record_turn_timeout.call_count == expected_count


@run_in_event_loop
async def test_release_is_due_although_the_timeouts_outlast_the_maximum_backoff(clock):
    ring = RequeueingDriver(16, lap_count=1)
    ring.complete_run()
    state, requeuer = ring.state, requeueing.Requeuer(create_term(ring))
    update_ids = state.list_updates()
    slow_banks = ring.absent_banks = {state.checkpoints[item].bank for item in update_ids[-6:]}
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=update_ids[1]))

    for _ in range(MAX_STEP_COUNT):
        if record := requeuer.find_due_turn():
            await requeuer.requeue_turn(record)
        elif is_release_due(state):
            break
        elif state.slots[0].bank in slow_banks and not find_required_attempt(state):
            ring.append(ring.build_opening())
            clock.seconds += Timeouts().turn_timeout_seconds
            ring.append(ring.build_refusal(RefusalReason.TIMEOUT))
        else:
            ring.accept_attempts()

    assert is_release_due(state)
    ring.accept_attempts(release=True)
    assert describe_violations(ring) == []
    clock.seconds += requeueing.MAX_BACKOFF_SECONDS
    while record := requeuer.find_due_turn():
        await requeuer.requeue_turn(record)
    assert {slot.bank for slot in state.list_pending_slots()} == slow_banks


@run_in_event_loop
async def test_missed_turn_is_requeued_after_a_rollback_to_a_released_tip(clock):
    ring, _ = create_ring_with_owed_turns()
    state, requeuer = ring.state, requeueing.Requeuer(create_term(ring))
    lineage_length, ring.absent_banks = len(state.lineage), set()
    ring.complete_run()
    ring.absent_banks = {ABSENT_BANK}
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=state.lineage[lineage_length]))
    ring.complete_run()
    assert len(state.lineage) == lineage_length
    await requeuer.requeue_turn(expected := requeuer.find_due_turn())
    ring.complete_run()

    assert requeuer.find_due_turn() is None
    clock.seconds += requeueing.MAX_BACKOFF_SECONDS
    assert requeuer.find_due_turn() == expected
