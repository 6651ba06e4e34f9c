"""A change of a bank's membership neither repeats one of its turns nor cancels an owed one."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.model.config import MODEL_PRESETS
from ringvet.model.schedule import TrainingConfig, plan_turn
from ringvet.protocol import commands
from ringvet.protocol.command_effects import is_in_effect
from ringvet.protocol.ledger import fold_entry, parse_snapshot
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.state import Slot
from ringvet.replica.leader import candidates
from ringvet.replica.leader.training import TrainingStream
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.replica_vote_collector import create_runner
from tests.support.ring_driver import RingDriver, get_member

BANK = "bank-00"


def suspend_and_resume(ring, bank):
    """Return the laps queued for bank, on which a snapshot and the whole state must agree."""
    snapshot, start = parse_snapshot(ring.state.model_dump_json().encode()), len(ring.entries)
    for status in ("suspended", "active"):
        ring.append(ring.build_command(commands.SetMemberStatus(name=bank, status=status)))
    for entry in ring.entries[start:]:
        fold_entry(snapshot, entry)
    assert snapshot.slots == ring.state.slots
    return [slot.lap for slot in ring.state.slots if slot.bank == bank]


@pytest.mark.parametrize(("version", "expected_laps"), [(3, [1, 2]), (4, [2])])
def test_resumed_bank_does_not_repeat_a_turn_beyond_the_horizon(version, expected_laps):
    ring = RingDriver(40, version=version, rollback_horizon=32)
    ring.accept_attempts(35)

    assert suspend_and_resume(ring, BANK) == expected_laps


def test_resumed_bank_repeats_a_turn_that_was_rolled_back_from_beyond_the_horizon():
    ring = RingDriver(40, rollback_horizon=32)
    turn_id = ring.accept_attempts(35)[0]
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=turn_id)))

    assert suspend_and_resume(ring, "bank-01") == [1, 2]


def test_resumed_bank_still_counts_among_the_turns_to_retrain():
    ring = RingDriver(4)
    turn_id = ring.accept_attempts(3)[0]
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=turn_id)))
    expected = {slot.turn for slot in ring.state.list_pending_slots(is_retraining_only=True)}

    suspend_and_resume(ring, "bank-01")

    turns = {slot.turn for slot in ring.state.list_pending_slots(is_retraining_only=True)}
    assert (1, "bank-01") in turns
    assert turns == expected


async def run_owed_turn(monkeypatch, action, is_signature_valid=True):
    """Apply action after the leader has received the completion of an owed turn of bank-01."""
    ring = RingDriver(4)
    turn_id = ring.accept_attempts(2)[0]
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=turn_id)))
    plan = plan_turn(TrainingConfig(), 0, None, 1000).model_dump_json()
    ring.append(ring.build_opening().model_copy(update={"plan": plan}))
    sealing = ring.build_sealing()

    async def receive_completion():
        ring.append(ring.build_command(action))
        overrides = {} if is_signature_valid else {"signature": "0" * 128}
        return sealing.completion.model_copy(update=overrides)

    trainer = AsyncMock(first_step_at=0, last_step_at=0, receive_completion=receive_completion)
    monkeypatch.setattr(candidates, "TurnTrainer", Mock(return_value=trainer))
    monkeypatch.setattr(candidates, "StreamTracker", Mock())
    policy = Mock(has_stream_check=False)
    builder = candidates.CandidateBuilder(AsyncMock(), policy, MODEL_PRESETS["tiny"], "cpu")
    builder._thread = AsyncMock(**{"run.return_value": SimpleNamespace(row_count=1)})
    builder._seal_turn = AsyncMock(return_value=(Mock(), sealing))
    runner, term = create_runner(ring, verdict_timeout_seconds=60)
    term.sessions.is_alive = lambda _: True
    term.sessions.has_link_outage = lambda: False
    runner._builder, runner.stream = builder, TrainingStream("bank-01")
    await runner.run_attempt(ring.attempt, {})
    builder._store.offer_feed.assert_not_called()  # No bank sees a delta without its completion.
    return ring.entries[-1].record.reason, ring.state.owed_laps


@run_in_event_loop
async def test_suspension_before_the_sealing_leaves_the_turn_owed(monkeypatch):
    action = commands.SetMemberStatus(name="bank-01", status="suspended")

    result = await run_owed_turn(monkeypatch, action)

    assert result == (RefusalReason.MEMBER_INACTIVE, {"bank-01": [1]})


@run_in_event_loop
async def test_key_rotation_before_the_sealing_leaves_the_turn_owed(monkeypatch):
    action = commands.RotateKey(certificate=get_member("bank-01", 1).certificate)

    result = await run_owed_turn(monkeypatch, action)

    assert result == (RefusalReason.DISCONNECTED, {"bank-01": [1]})


@run_in_event_loop
async def test_invalid_completion_of_an_unchanged_member_is_malformed(monkeypatch):
    result = await run_owed_turn(monkeypatch, commands.PauseRing(), is_signature_valid=False)

    assert result == (RefusalReason.MALFORMED, {})


def test_repeated_bank_flag_aborts_the_sealed_turn_of_a_suspended_bank():
    ring, flag = RingDriver(4), commands.FlagBanks(names=(BANK,))
    ring.accept_attempts(1)
    for action in (flag, commands.SetMemberStatus(name=BANK, status="active")):
        ring.append(ring.build_command(action))
    while ring.state.slots[0].bank != BANK:
        ring.accept_attempts(1)
    ring.open_vote()
    ring.append(ring.build_command(commands.SetMemberStatus(name=BANK, status="suspended")))

    assert not is_in_effect(ring.state, flag)
    ring.append(ring.build_command(flag))
    assert ring.state.attempt is None
    assert is_in_effect(ring.state, flag)


@pytest.mark.parametrize(("version", "expected_indices"), [(3, [4]), (4, [0, 5])])
def test_bank_admitted_during_the_last_turn_of_a_lap_trains_in_that_lap(version, expected_indices):
    ring, bank = RingDriver(4, version=version), "bank-04"
    ring.accept_attempts(3)
    ring.open_vote()

    ring.append(ring.build_command(commands.AdmitMember(certificate=get_member(bank).certificate)))
    ring.append(ring.build_acceptance())

    slots = [slot for slot in ring.state.slots if slot.lap <= 2]
    assert [index for index, slot in enumerate(slots) if slot.bank == bank] == expected_indices
    ring.accept_attempts(len(slots))


def test_admission_beyond_the_lap_count_leaves_a_deferred_turn_first():
    ring = RingDriver(4)
    ring.accept_attempts(7)
    ring.open_vote()
    ring.state.add_slots([deferred := Slot(lap=1, bank=BANK, deferral_count=1)])
    certificate = get_member("bank-04").certificate

    ring.append(ring.build_command(commands.SetLapCount(lap_count=1)))
    ring.append(ring.build_command(commands.AdmitMember(certificate=certificate)))

    assert ring.state.slots[0] == deferred


def test_interrupted_turn_beyond_the_lap_count_leaves_a_deferred_turn_first():
    ring = RingDriver(4)
    ring.accept_attempts(7)
    ring.open_vote()
    ring.state.add_slots([deferred := Slot(lap=1, bank=BANK, deferral_count=1)])

    ring.append(ring.build_command(commands.SetLapCount(lap_count=1)))
    ring.append(ring.build_refusal(RefusalReason.INTERRUPTED))

    assert ring.state.slots[0] == deferred


def test_bank_admitted_while_only_a_deferred_turn_remains_trains_in_that_lap():
    ring = RingDriver(4, lap_count=1)
    ring.accept_attempts(3)
    ring.append(opening := ring.build_opening())
    ring.append(ring.build_refusal(RefusalReason.TIMEOUT))
    certificate = get_member("bank-04").certificate

    ring.append(ring.build_command(commands.AdmitMember(certificate=certificate)))

    turns = [slot.turn for slot in ring.state.list_pending_slots()]
    assert turns == [(1, opening.bank), (1, "bank-04")]
