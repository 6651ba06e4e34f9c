"""T6: a missed turn moves back 8, then 16, then 32 turns."""

import pytest

from ringvet.protocol.commands import SetLapCount
from ringvet.protocol.records import RefusalReason, TurnSkipped
from ringvet.protocol.state import RingState
from tests.support.ring_driver import RingDriver


def count_deferred_turns(ring):
    """Let the next turn time out, and return how many are accepted before it is next again."""
    ring.append(ring.build_opening())
    missed_turn, turn_count = ring.attempt.slot.turn, 0
    ring.append(ring.build_refusal(RefusalReason.TIMEOUT))
    ring.state = RingState.model_validate_json(ring.state.model_dump_json())
    while ring.state.slots[0].turn != missed_turn:
        assert ring.state.planned_lap == ring.state.slots[0].lap + 1
        turn_count += len(ring.accept_attempts())
    return turn_count


def train_remaining_turns(ring):
    """Return the sorted turns of the lineage at the end of the run."""
    while ring.state.is_scheduled(ring.state.slots[0]):
        ring.accept_attempts()
    return sorted(ring.state.checkpoints[item].slot.turn for item in ring.state.list_updates())


@pytest.mark.parametrize("lap_count", [None, 40])
@pytest.mark.parametrize("bank_count", [2, 4, 20])
def test_missed_turn_moves_back_the_whole_distance_in_a_small_ring(bank_count, lap_count):
    ring = RingDriver(bank_count, lap_count=lap_count)

    assert [count_deferred_turns(ring) for _ in range(3)] == [8, 16, 32]


def test_missed_turn_does_not_move_past_the_end_of_the_run():
    ring = RingDriver(4, lap_count=5)

    assert [count_deferred_turns(ring) for _ in range(3)] == [8, 11, 0]


def test_ledger_version_3_limits_the_distance_to_the_queue():
    assert count_deferred_turns(RingDriver(4, version=3, lap_count=10)) == 7


@pytest.mark.parametrize("lap_count", [5, 18, 20])
def test_bank_that_is_dead_for_56_turns_loses_none(lap_count):
    ring = RingDriver(4, lap_count=18)
    for _ in range(56):
        if ring.state.slots[0].bank == ring.banks[0]:
            ring.append(TurnSkipped(bank=ring.banks[0]))
        else:
            ring.accept_attempts()
    ring.append(ring.build_command(SetLapCount(lap_count=lap_count)))

    turns = [turn for turn in train_remaining_turns(ring) if turn[0] <= lap_count]
    assert turns == [(lap, bank) for lap in range(1, lap_count + 1) for bank in ring.banks]
