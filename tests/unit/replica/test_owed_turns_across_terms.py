"""Banks whose owed turns time out, while leaders replace each other."""

import pytest

from ringvet.protocol import commands
from ringvet.protocol.decisions import find_required_attempt, is_release_due
from ringvet.protocol.records import RefusalReason
from ringvet.replica.leader.requeueing import Requeuer
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.protocol_owed_turns import apply_action
from tests.support.requeueing_driver import RequeueingDriver
from tests.support.slow_owed_turns import MAX_STEP_COUNT, create_term


@pytest.mark.parametrize("has_takeovers", [False, True])
@run_in_event_loop
async def test_release_is_due_while_laps_remain(has_takeovers):
    ring = RequeueingDriver(7, lap_count=100, release_interval_turns=4)
    while len(ring.state.list_updates()) < 7:
        assert ring.run_step()
    state, requeuer = ring.state, Requeuer(create_term(ring))
    update_ids = state.list_updates()
    slow_banks = ring.absent_banks = {state.checkpoints[item].bank for item in update_ids[-3:]}
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=update_ids[1]))

    for _ in range(MAX_STEP_COUNT):
        if record := requeuer.find_due_turn():
            await requeuer.requeue_turn(record)
        elif is_release_due(state):
            break
        elif (slot := state.slots[0]).bank in slow_banks and not find_required_attempt(state):
            ring.append(ring.build_opening())
            ring.append(ring.build_refusal(RefusalReason.TIMEOUT))
            if has_takeovers and not slot.is_retraining:
                requeuer = Requeuer(create_term(ring))
        else:
            ring.accept_attempts()

    assert is_release_due(state), "promise: owed turns do not hold back a release"
