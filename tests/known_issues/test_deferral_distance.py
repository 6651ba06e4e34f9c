"""T6: a missed turn moves back 8, then 16, then 32 turns."""

from ringvet.protocol.records import RefusalReason
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ring_driver import RingDriver


@BROKEN_PROMISE
def test_missed_turn_moves_back_eight_turns_in_a_small_ring():
    ring = RingDriver(4, lap_count=10)
    ring.append(ring.build_opening())
    missed_turn = ring.attempt.slot.turn
    ring.append(ring.build_refusal(RefusalReason.TIMEOUT))

    turns = [ring.state.checkpoints[item].slot.turn for item in ring.accept_attempts(9)]
    assert turns.index(missed_turn) == 8, "promise: the turn moves back 8 turns"
