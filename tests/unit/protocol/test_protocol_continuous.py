"""The laps that new rows start: who trains and verifies in them, and what a rollback undoes."""

from itertools import pairwise

import pytest

from ringvet.bench.history.lap_checks import check_started_laps
from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.protocol.command_effects import is_in_effect
from ringvet.protocol.commands import FlagCheckpoint, PauseRing, SetLapCount
from ringvet.protocol.continuous import get_trained_revision, list_lap_banks
from ringvet.protocol.ledger import parse_snapshot
from ringvet.protocol.records import RefusalReason, TurnSkipped
from ringvet.protocol.rules import RingRules
from ringvet.protocol.validation import InvalidRecordError
from tests.support.continuous import build_lap_start, create_idle_ring, finish_laps, import_rows
from tests.support.ring_driver import RingDriver, create_digest

CONTINUOUS = SetLapCount(lap_count=None, is_continuous=True)


def find_violations(entries):
    return [*check_ledger(entries)[1], *check_rollbacks(entries), *check_started_laps(entries)]


def flag_turn(ring, attempt):
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=attempt.id)))


@pytest.mark.parametrize(
    ("claimant_count", "turn_count"), [(1, 10), (2, 15), (15, 15), (22, 22), (30, 30)]
)
def test_lap_has_its_claimants_and_only_enough_others(claimant_count, turn_count):
    ring = create_idle_ring(30)
    claimants, length = ring.banks[:claimant_count], ring.state.length

    import_rows(ring, claimants)
    banks = [attempt.slot.bank for attempt in finish_laps(ring)]

    assert len(set(banks)) == len(banks) == turn_count
    assert set(claimants) <= set(banks)
    assert ring.state.length - length == 3 + 4 * (turn_count + 1)
    assert {get_trained_revision(ring.state, bank) for bank in claimants} == {2}
    assert find_violations(ring.parse_entries()) == []


@pytest.mark.parametrize("claimant_count", [1, 2, 10])
def test_claimants_have_only_their_share_of_a_lap_by_default(claimant_count):
    ring = create_idle_ring(has_full_laps=RingRules().has_full_laps)

    import_rows(ring, ring.banks[:claimant_count])

    assert sorted(attempt.slot.bank for attempt in finish_laps(ring)) == ring.banks
    assert find_violations(ring.parse_entries()) == []


@pytest.mark.parametrize("claimant_count", [1, 3, 12, 24])
def test_colluders_that_claim_get_at_most_twice_their_share_and_cannot_gather(claimant_count):
    ring = RingDriver(240, order="shuffled", has_full_laps=False)
    colluders = set(ring.banks[:24])
    laps = [
        [
            bank in colluders
            for bank in list_lap_banks(ring.state, ring.banks[:claimant_count], seed)
        ]
        for seed in map(create_digest, range(200))
    ]
    pairs = [all(pair) for lap in laps for pair in pairwise(lap)]

    assert sum(map(sum, laps)) / sum(map(len, laps)) <= 0.2
    assert sum(pairs) / len(pairs) <= 0.045


def test_committee_of_a_partial_lap_is_the_next_trainer_and_slides_through_all_banks():
    ring = create_idle_ring(60)
    import_rows(ring, ring.banks[:30])
    attempts = finish_laps(ring)

    trainers = {attempt.slot.bank for attempt in attempts}
    seats = [bank for attempt in attempts for bank in attempt.committee[1:]]
    assert 0.3 < sum(bank not in trainers for bank in seats) / len(seats) < 0.7
    for attempt, successor in pairwise(attempts):
        assert len(set(attempt.committee)) == 7
        assert attempt.committee[0] == successor.slot.bank
        assert len(set(successor.committee) - set(attempt.committee)) <= 3
    assert len(set(seats)) >= 30


@pytest.mark.parametrize("cause", ["not continuous", "turns left", "paused", "stranger", "old lap"])
def test_lap_starts_only_in_an_idle_continuous_ring_for_its_banks(cause):
    ring = create_idle_ring(8, is_continuous=cause != "not continuous")
    if cause == "turns left":
        import_rows(ring, ring.banks[:1])
    if cause == "paused":
        ring.append(ring.build_command(PauseRing()))
    record = build_lap_start(ring, ["operator" if cause == "stranger" else ring.banks[0]])

    with pytest.raises(InvalidRecordError):
        ring.append(record.model_copy(update={"lap": record.lap - (cause == "old lap")}))


def test_rows_stay_new_after_a_refusal_and_become_new_after_a_rollback():
    ring = create_idle_ring(8)
    import_rows(ring, ring.banks)
    ring.append(opening := ring.build_opening())
    ring.append(ring.build_refusal(RefusalReason.MALFORMED))
    first, flagged, *later = finish_laps(ring)
    assert get_trained_revision(ring.state, opening.bank) == 1

    flag_turn(ring, flagged)

    state = parse_snapshot(ring.state.model_dump_json().encode())
    assert get_trained_revision(state, first.slot.bank) == 2
    assert {get_trained_revision(state, item.slot.bank) for item in (flagged, *later)} == {1}
    assert [item.slot.bank for item in finish_laps(ring)] == [item.slot.bank for item in later]
    assert {get_trained_revision(ring.state, item.slot.bank) for item in later} == {2}


def test_lap_after_extra_turns_gives_no_bank_two_turns_of_one_lap():
    ring = create_idle_ring(8)
    ring.accept_attempts(3)
    finish_laps(ring)

    import_rows(ring, ring.banks)

    assert [attempt.slot.lap for attempt in finish_laps(ring)] == [3] * 8
    assert find_violations(ring.parse_entries()) == []


def test_rollback_of_many_laps_retrains_a_bounded_number_and_the_ring_goes_on():
    ring = create_idle_ring(10, max_retraining_laps=2, rollback_horizon=32)
    attempts, sizes = [], []
    for day in range(40):
        import_rows(ring, ring.banks[day % 3 : 3])
        attempts += finish_laps(ring)
        sizes.append(len(ring.state.model_dump_json()))
    assert sizes[-1] < 1.05 * sizes[20]

    flag_turn(ring, attempts[2])

    assert {attempt.slot.lap for attempt in finish_laps(ring)} == {2, 3, 4, 5}
    import_rows(ring, ring.banks[:1])
    assert [attempt.slot.lap for attempt in finish_laps(ring)] == [6] * 5
    assert find_violations(ring.parse_entries()) == []


def test_lap_after_a_deep_rollback_includes_a_bank_whose_later_turn_was_flagged():
    ring, attempts = create_idle_ring(4, has_full_laps=True, max_retraining_laps=1), []
    for _ in range(5):
        import_rows(ring, ring.banks[:1])
        attempts += finish_laps(ring)
    for attempt in (attempts[-1], attempts[-5], attempts[0]):
        flag_turn(ring, attempt)
    finish_laps(ring)

    for _ in range(3):
        import_rows(ring, ring.banks[:1])
        assert sorted(attempt.slot.bank for attempt in finish_laps(ring)) == ring.banks
    assert find_violations(ring.parse_entries()) == []


def test_flag_keeps_the_laps_that_an_operator_added_before_continuous_training():
    ring = RingDriver(4, lap_count=1)
    for action in (SetLapCount(lap_count=8), CONTINUOUS):
        ring.append(ring.build_command(action))
    turn_id = ring.accept_attempts(6)[-1]

    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=turn_id)))
    finish_laps(ring)

    assert ring.state.tip.height == 8 * 4 - 1


def test_retrained_partial_laps_keep_committees_from_all_banks():
    ring = create_idle_ring(60)
    import_rows(ring, ring.banks[:1])
    attempts = finish_laps(ring)
    import_rows(ring, ring.banks[:1])
    finish_laps(ring)

    flag_turn(ring, attempts[1])
    retrained = finish_laps(ring)

    trainers = {attempt.slot.bank for attempt in retrained}
    seats = [bank for attempt in retrained for bank in attempt.committee[1:]]
    assert len(retrained) == 18
    assert sum(bank not in trainers for bank in seats) > len(seats) / 2


def test_dead_bank_does_not_hold_up_a_started_lap():
    ring = create_idle_ring(8)
    import_rows(ring, ring.banks[:1])
    dead_bank = ring.state.slots[0].bank
    while ring.state.list_pending_slots():
        if ring.state.slots[0].bank == dead_bank:
            ring.append(TurnSkipped(bank=dead_bank))
        else:
            ring.accept_attempts()

    assert finish_laps(ring) == []
    import_rows(ring, ring.banks[:1])
    assert len(finish_laps(ring)) == 4
    assert find_violations(ring.parse_entries()) == []


@pytest.mark.parametrize(("lap_count", "turn_count"), [(None, 5), (2, 13)])
def test_operator_turns_continuous_training_on_and_off(lap_count, turn_count):
    ring = RingDriver(8, lap_count=lap_count)
    ring.data_revisions = dict.fromkeys(ring.banks, 1)
    ring.accept_attempts(3)

    ring.append(ring.build_command(CONTINUOUS))
    assert len(finish_laps(ring)) == turn_count
    import_rows(ring, ring.banks[:1])
    finish_laps(ring)
    assert is_in_effect(ring.state, CONTINUOUS)
    action = SetLapCount(lap_count=ring.state.lap_count)
    assert not is_in_effect(ring.state, action)

    ring.append(ring.build_command(action))
    assert not is_in_effect(ring.state, CONTINUOUS)
    assert find_violations(ring.parse_entries()) == []
    with pytest.raises(InvalidRecordError, match="does not await new rows"):
        import_rows(ring, ring.banks[:1])


@pytest.mark.parametrize(
    ("turn_count", "description"), [(1, "are offered lap 2"), (20, "but is not in lap 2")]
)
def test_checker_finds_a_lap_with_too_few_or_too_many_banks(monkeypatch, turn_count, description):
    monkeypatch.setattr("ringvet.protocol.continuous.count_lap_turns", lambda *_: turn_count)
    ring = create_idle_ring()
    for _ in range(2):
        import_rows(ring, ring.banks[:1])
        finish_laps(ring)

    assert any(description in item.description for item in find_violations(ring.parse_entries()))


def test_checker_finds_a_started_lap_in_a_ring_with_a_lap_count(monkeypatch):
    monkeypatch.setattr("ringvet.protocol.continuous.is_awaiting_claims", lambda _: True)
    ring = create_idle_ring(8, is_continuous=False)
    import_rows(ring, ring.banks[:1])

    (violation,) = find_violations(ring.parse_entries())
    assert "awaits no rows" in violation.description
