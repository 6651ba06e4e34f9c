"""A turn that a vote refuses has exactly one more attempt, which a panel decides."""

import pytest

from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.protocol.commands import FlagCheckpoint, SetMemberStatus
from ringvet.protocol.decisions import is_release_due
from ringvet.protocol.ledger import parse_snapshot
from ringvet.protocol.records import AttemptRefused, RefusalReason, TurnSkipped
from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import REPLICAS, RingDriver


def outvote_turn(ring):
    """Return the lap and bank of the next turn, which all its verifiers fail."""
    attempt = ring.open_vote()
    reason = RefusalReason.COMMITTEE_VOTE_FAILED
    ring.append(ring.build_refusal(reason, ring.build_verdicts(failing=attempt.verifiers)))
    return attempt.slot.turn


def train_until(ring, turn):
    ring.accept_attempts([slot.turn for slot in ring.state.slots].index(turn))


def test_second_attempt_follows_other_turns_and_only_a_panel_accepts_it():
    ring = RingDriver(20)
    turn = outvote_turn(ring)
    ring.state = parse_snapshot(ring.state.model_dump_json().encode())
    ring.accept_attempts(8)

    assert ring.open_vote().slot.turn == turn
    with pytest.raises(InvalidRecordError, match="the vote is contested"):
        ring.append(ring.build_acceptance())
    ring.append(ring.build_verifier_selection(panel=True))
    ring.append(ring.build_acceptance())

    assert ring.state.tip.slot.turn == turn and ring.state.outvoted_turns == []
    ring.accept_attempts()


@pytest.mark.parametrize("evasion", ["none", "skip", "timeout", "suspension"])
def test_no_turn_has_a_third_attempt(evasion):
    ring = RingDriver(5, lap_count=1)
    lap, bank = turn = outvote_turn(ring)
    if evasion != "suspension":
        train_until(ring, turn)
    if evasion == "skip":
        ring.append(TurnSkipped(bank=bank))
    elif evasion == "timeout":
        ring.append(ring.build_opening())
        ring.append(ring.build_refusal(RefusalReason.TIMEOUT))
    elif evasion == "suspension":
        for status in ("suspended", "active"):
            ring.append(ring.build_command(SetMemberStatus(name=bank, status=status)))
    train_until(ring, turn)

    assert outvote_turn(ring) == turn

    assert turn not in {slot.turn for slot in ring.state.slots}
    assert ring.state.outvoted_turns == [] and ring.state.refused_laps[bank] == lap


def test_retrained_turn_stays_owed_and_delays_the_release_until_its_second_attempt():
    ring = RingDriver(5, lap_count=1)
    turn_ids = ring.accept_attempts(5)
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=turn_ids[-2])))

    lap, bank = outvote_turn(ring)

    assert ring.state.owed_laps == {bank: [lap]} and not is_release_due(ring.state)
    assert list(check_rollbacks(ring.parse_entries()))
    ring.accept_attempts()
    assert ring.state.tip.slot.turn == (lap, bank) and not ring.state.owed_laps
    assert not list(check_rollbacks(ring.parse_entries()))


def test_failed_server_check_is_final():
    ring = RingDriver(5)
    attempt, reason = ring.open_vote(), RefusalReason.SERVER_CHECK_FAILED
    receipts = (ring.build_attestation(REPLICAS[0], passed=False),)

    ring.append(AttemptRefused(attempt_id=attempt.id, reason=reason, receipts=receipts))

    assert attempt.slot not in ring.state.slots


def test_ledger_of_version_5_has_one_attempt():
    ring = RingDriver(5, version=5)

    turn = outvote_turn(ring)

    assert turn not in {slot.turn for slot in ring.state.slots}
    assert "outvoted_turns" not in ring.state.model_dump_json()


def test_missed_second_attempt_is_forgotten():
    ring = RingDriver(5, max_deferral_count=0)
    train_until(ring, turn := outvote_turn(ring))
    ring.append(TurnSkipped(bank=turn[1]))

    ring.accept_attempts(10)

    assert ring.state.outvoted_turns == []
