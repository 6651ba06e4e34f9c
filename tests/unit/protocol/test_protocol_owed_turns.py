"""A rolled-back turn stays owed until it is trained again, fails or is flagged."""

from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringvet.consortium.status import summarize_progress
from ringvet.protocol import commands, records
from ringvet.protocol.decisions import is_release_due
from ringvet.protocol.listing import get_checkpoint_statuses
from ringvet.protocol.owed_turns import find_unqueued_laps
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.timeouts import Timeouts
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.leader import requeueing
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.protocol_owed_turns import (
    ABSENT_BANK,
    BANK_COUNT,
    apply_action,
    create_ring_with_owed_turns,
    describe_violations,
)
from tests.support.requeueing_driver import RequeueingDriver


@pytest.mark.parametrize("max_deferral_count", [0, 3])
def test_turns_of_an_absent_bank_block_no_release_and_are_trained_on_its_return(max_deferral_count):
    ring, expected_turns = create_ring_with_owed_turns(max_deferral_count=max_deferral_count)
    assert summarize_progress(ring.state).owed_laps == {ABSENT_BANK: [1, 2, 3]}
    assert list(get_checkpoint_statuses(ring.state).values()).count("awaiting retraining") == 3

    ring.absent_banks = set()
    ring.complete_run()

    assert ring.list_turns() == expected_turns
    assert ring.state.owed_laps == {}
    assert describe_violations(ring) == []


def test_other_banks_train_between_the_owed_turns_of_a_bank():
    ring, _ = create_ring_with_owed_turns()
    tip_id, ring.absent_banks = ring.state.tip.id, set()
    apply_action(ring, commands.SetLapCount(lap_count=10))
    ring.complete_run()

    state = ring.state
    laps = [state.checkpoints[item].slot.lap for item in state.lineage if item > tip_id]
    indexes = [laps.index(lap) for lap in (1, 2, 3)]
    assert min(indexes[1] - indexes[0], indexes[2] - indexes[1]) > BANK_COUNT


def test_turns_that_version_3_dropped_are_trained_after_the_upgrade():
    ring, expected_turns = create_ring_with_owed_turns(version=3)
    with pytest.raises(InvalidRecordError, match="has version 3"):
        ring.append(records.TurnRequeued(bank=ABSENT_BANK, lap=1))

    ring.append(records.LedgerUpgraded(version=4))
    ring.absent_banks = set()
    ring.complete_run()

    assert ring.list_turns() == expected_turns


def test_only_max_retraining_laps_are_owed():
    ring, _ = create_ring_with_owed_turns(lap_count=6, max_retraining_laps=2)

    assert find_unqueued_laps(ring.state) == {ABSENT_BANK: [1, 2, 3]}


@pytest.mark.parametrize(("max_retraining_laps", "expected_laps"), [(16, [18, 19, 20]), (40, [])])
def test_suspended_bank_misses_only_the_laps_beyond_max_retraining_laps(
    max_retraining_laps, expected_laps
):
    ring = RequeueingDriver(BANK_COUNT, lap_count=40, max_retraining_laps=max_retraining_laps)
    ring.complete_run()
    unflagged_turns = set(ring.list_turns()[1:])
    apply_action(ring, commands.SetMemberStatus(name=ABSENT_BANK, status="suspended"))
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=ring.state.lineage[1]))
    while (21, "bank-00") not in ring.list_turns():
        assert ring.run_step()

    apply_action(ring, commands.SetMemberStatus(name=ABSENT_BANK, status="active"))
    ring.complete_run()

    missing_turns = unflagged_turns.difference(ring.list_turns())
    assert missing_turns == {(lap, ABSENT_BANK) for lap in expected_laps}
    assert describe_violations(ring) == []


@pytest.mark.parametrize(
    ("reason", "expected_laps"),
    [
        (RefusalReason.COMMITTEE_VOTE_FAILED, [2, 3]),
        (RefusalReason.NON_FINITE, [2, 3]),
        (RefusalReason.TIMEOUT, [1, 2, 3]),
        (RefusalReason.DISCONNECTED, [1, 2, 3]),
    ],
)
def test_failed_vetting_ends_the_debt_and_a_miss_does_not(reason, expected_laps):
    ring, _ = create_ring_with_owed_turns()
    ring.append(records.TurnRequeued(bank=ABSENT_BANK, lap=1))
    if reason in records.VOTE_REASONS:
        ring.append(ring.build_refusal(reason, ring.build_verdicts(ring.open_vote().verifiers)))
        assert ring.state.owed_laps == {ABSENT_BANK: [1, 2, 3]}
        verdicts = ring.build_verdicts(failing=ring.open_vote().verifiers)
    else:
        ring.append(ring.build_opening())
        verdicts = ()
    ring.append(ring.build_refusal(reason, verdicts))

    assert find_unqueued_laps(ring.state) == {ABSENT_BANK: expected_laps}
    assert ring.state.is_complete()


@pytest.mark.parametrize(
    ("action_name", "expected_laps"),
    [("flag_turn", [2, 3]), ("flag_bank", []), ("suspend", [1, 2, 3])],
)
def test_flag_ends_the_debt_and_a_suspension_does_not(action_name, expected_laps):
    ring, _ = create_ring_with_owed_turns()
    turn_id = min(item.id for item in ring.state.checkpoints.values() if item.bank == ABSENT_BANK)
    actions = {
        "flag_turn": commands.FlagCheckpoint(checkpoint_id=turn_id),
        "flag_bank": commands.FlagBanks(names=(ABSENT_BANK,)),
        "suspend": commands.SetMemberStatus(name=ABSENT_BANK, status="suspended"),
    }
    apply_action(ring, actions[action_name])
    apply_action(ring, commands.SetMemberStatus(name=ABSENT_BANK, status="active"))
    ring.absent_banks = set()
    ring.complete_run()

    assert [lap for lap, bank in ring.list_turns() if bank == ABSENT_BANK] == expected_laps


def test_turn_that_is_queued_trained_or_not_owed_cannot_be_requeued():
    ring, _ = create_ring_with_owed_turns()
    ring.append(records.TurnRequeued(bank=ABSENT_BANK, lap=1))

    for bank, lap in [(ABSENT_BANK, 1), (ABSENT_BANK, 4), ("bank-00", 1), ("bank-01", 2)]:
        with pytest.raises(InvalidRecordError, match="owes no unqueued turn"):
            ring.append(records.TurnRequeued(bank=bank, lap=lap))


def test_higher_lap_count_trains_the_turns_that_a_flag_undid_under_a_lower_one():
    ring = RequeueingDriver(BANK_COUNT, lap_count=6)
    ring.complete_run()
    turns, flagged = ring.list_turns(), ring.state.checkpoints[ring.state.lineage[9]]
    apply_action(ring, commands.SetLapCount(lap_count=2))
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=flagged.id))
    ring.complete_run()
    assert ring.list_turns() == turns[:8]

    apply_action(ring, commands.SetLapCount(lap_count=6))

    assert not ring.state.is_complete() and not is_release_due(ring.state)
    ring.complete_run()
    assert ring.list_turns() == [turn for turn in turns if turn != flagged.slot.turn]
    assert describe_violations(ring) == []


def test_lower_lap_count_keeps_a_deferred_turn_of_an_earlier_lap():
    ring = RequeueingDriver(BANK_COUNT)
    ring.append(records.TurnSkipped(bank="bank-00"))
    ring.accept_attempts(BANK_COUNT)
    apply_action(ring, commands.SetLapCount(lap_count=1))
    ring.complete_run()

    assert (1, "bank-00") in ring.list_turns()


@run_in_event_loop
async def test_connected_bank_that_misses_its_owed_turn_waits_twice_as_long_each_time(monkeypatch):
    ring, _ = create_ring_with_owed_turns()

    async def append_record(record):
        ring.append(record)

    clock = SimpleNamespace(seconds=1)
    monkeypatch.setattr(requeueing, "monotonic", lambda: clock.seconds)
    sessions = SimpleNamespace(is_alive=lambda _: True)
    requeuer = requeueing.Requeuer(
        SimpleNamespace(
            state=ring.state, sessions=sessions, append=append_record, timeouts=Timeouts()
        )
    )
    waited_seconds = []
    for _ in range(4):
        start_seconds = clock.seconds
        while not (record := requeuer.find_due_turn()):
            assert ring.state.is_complete()
            clock.seconds += 1
        waited_seconds.append(clock.seconds - start_seconds)
        await requeuer.requeue_turn(record)
        ring.append(ring.build_opening())
        ring.append(ring.build_refusal(RefusalReason.TIMEOUT))

    assert waited_seconds == [0, 20, 40, 80]


def test_checker_reports_a_leader_that_never_requeues(monkeypatch):
    ring, _ = create_ring_with_owed_turns()
    monkeypatch.setattr(RequeueingDriver, "requeue_turns", lambda _: None)
    ring.absent_banks = set()
    apply_action(ring, commands.SetLapCount(lap_count=5))
    ring.complete_run()

    (description,) = describe_violations(ring)
    assert "its owed laps [1, 2, 3] are not requeued" in description


def test_checker_reports_turns_that_a_lower_lap_count_dropped():
    ring = RequeueingDriver(BANK_COUNT, version=3, lap_count=4)
    ring.complete_run()
    apply_action(ring, commands.SetLapCount(lap_count=1))
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=ring.state.lineage[5]))
    apply_action(ring, commands.SetLapCount(lap_count=4))
    ring.accept_attempts(release=True)

    assert any("is offered its rolled-back laps" in item for item in describe_violations(ring))


STEPS = st.tuples(st.sampled_from(["train", "train", "flag", "absent", "laps"]), st.integers(0, 99))


@settings(max_examples=40, derandomize=True, database=None, deadline=None)
@given(st.lists(STEPS, min_size=4, max_size=14), st.sampled_from([0, 1, 3]))
def test_no_accepted_turn_is_lost_to_absences_flags_and_lap_counts(steps, max_deferral_count):
    ring = RequeueingDriver(
        BANK_COUNT, lap_count=4, rollback_horizon=32, max_deferral_count=max_deferral_count
    )
    ring.complete_run()
    state = ring.state
    for step, number in steps:
        if step == "train":
            all(ring.run_step() for _ in range(number % 40))
        elif step == "flag" and len(turn_ids := state.list_updates()) > 1:
            turn_id = turn_ids[1 + number % (len(turn_ids) - 1)]
            apply_action(ring, commands.FlagCheckpoint(checkpoint_id=turn_id))
        elif step == "absent":
            ring.absent_banks = {ring.banks[number % BANK_COUNT]} if number % 5 else set()
        elif step == "laps":
            apply_action(ring, commands.SetLapCount(lap_count=1 + number % 6))
    ring.absent_banks = set()
    apply_action(ring, commands.SetLapCount(lap_count=max(6, state.highest_lap)))
    ring.complete_run()

    checkpoints = (state.archive | state.checkpoints).values()
    accepted_turns = {item.slot.turn for item in checkpoints if item.slot}
    assert ring.list_turns() == sorted(accepted_turns.difference(state.removed_turns))
    assert state.owed_laps == {}
    assert describe_violations(ring) == []
