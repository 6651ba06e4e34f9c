"""Banks whose owed turns time out, after the final release has failed its audit."""

from types import SimpleNamespace

import pytest

from ringvet.protocol import commands
from ringvet.protocol.decisions import is_release_due
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.leader import requeueing
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.protocol_owed_turns import apply_action
from tests.support.requeueing_driver import RequeueingDriver
from tests.support.slow_owed_turns import MAX_STEP_COUNT, create_term


@pytest.mark.parametrize("slow_bank_count", [3, 5, 8])
@run_in_event_loop
async def test_extra_turn_follows_a_failed_audit(monkeypatch, slow_bank_count):
    clock = SimpleNamespace(seconds=1)
    monkeypatch.setattr(requeueing, "monotonic", lambda: clock.seconds)
    ring = RequeueingDriver(16, lap_count=1)
    ring.complete_run()
    state, requeuer = ring.state, requeueing.Requeuer(create_term(ring))
    update_ids = state.list_updates()
    ring.absent_banks = {state.checkpoints[item].bank for item in update_ids[-slow_bank_count:]}
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=update_ids[1]))
    while not is_release_due(state):
        assert ring.run_step()
    verdicts = ring.build_verdicts(failing=ring.open_vote(release=True).verifiers)
    ring.append(ring.build_refusal(RefusalReason.PANEL_VOTE_FAILED, verdicts))
    assert state.failed_audit_count == 1

    for _ in range(MAX_STEP_COUNT):
        while record := requeuer.find_due_turn():
            await requeuer.requeue_turn(record)
        if is_extra_turn_next := not state.list_pending_slots():
            break
        ring.append(ring.build_opening())
        clock.seconds += Timeouts().turn_timeout_seconds
        ring.append(ring.build_refusal(RefusalReason.TIMEOUT))

    assert is_extra_turn_next, "promise: owed turns hold back neither a release nor the run's end"
