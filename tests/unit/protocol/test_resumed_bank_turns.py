"""T7: a suspension does not give a bank a turn again that was refused for its content."""

import pytest

from ringvet.protocol.commands import FlagCheckpoint, SetMemberStatus
from ringvet.protocol.records import RefusalReason
from tests.support.ring_driver import RingDriver


def refuse_turn(ring, reason):
    ring.append(ring.build_opening())
    slot = ring.attempt.slot
    ring.append(ring.build_refusal(reason))
    return slot


def count_slots_after_suspension(ring, slot):
    for status in ("suspended", "active"):
        ring.append(ring.build_command(SetMemberStatus(name=slot.bank, status=status)))
    return sum(item.turn == slot.turn for item in ring.state.slots)


@pytest.mark.parametrize(
    ("version", "reason", "expected_count"),
    [
        (4, RefusalReason.MALFORMED, 0),
        (4, RefusalReason.TIMEOUT, 1),
        (3, RefusalReason.MALFORMED, 1),
    ],
)
def test_resumed_bank_repeats_only_a_missed_turn(version, reason, expected_count):
    ring = RingDriver(4, version)

    assert count_slots_after_suspension(ring, refuse_turn(ring, reason)) == expected_count


def test_resumed_bank_keeps_its_turn_in_a_lap_that_was_planned_again():
    ring = RingDriver(4)
    checkpoint_ids = ring.accept_attempts(5)
    slot = refuse_turn(ring, RefusalReason.MALFORMED)
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=checkpoint_ids[0])))

    assert count_slots_after_suspension(ring, slot) == 1
