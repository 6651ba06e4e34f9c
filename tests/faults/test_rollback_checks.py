"""The checker's model of a rollback against the ring state fold, on ledgers built in memory."""

import json

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.consortium.authority import DEFAULT_VALIDITY, Authority
from ringvet.consortium.kits import PrivateKeys
from ringvet.protocol import commands, records, rollback, transitions
from ringvet.protocol.decisions import find_required_attempt
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.owed_turns import find_unqueued_laps
from ringvet.protocol.state import RingState, Slot
from ringvet.protocol.validation import InvalidRecordError
from tests.support.requeueing_driver import RequeueingDriver
from tests.support.ring_driver import REPLICAS, RUN_ID, RingDriver, get_member

BANK_COUNT = 4


def describe_violations(ring):
    return [item.description for item in check_rollbacks(ring.parse_entries())]


def apply_action(ring, action):
    ring.append(ring.build_command(action))


def flag_checkpoint(ring, checkpoint_id):
    apply_action(ring, commands.FlagCheckpoint(checkpoint_id=checkpoint_id))


def retrain_and_release(ring):
    state = ring.state
    while (
        find_required_attempt(state)
        or state.count_retraining_turns()
        or state.tip.digest in state.unreleasable_digests
    ):
        ring.accept_attempts()
    ring.accept_attempts(release=True)


def run_step(ring, step, number):
    state, bank = ring.state, ring.banks[number % BANK_COUNT]
    if step == "train":
        ring.accept_attempts(1 + number % 12)
    elif step == "release":
        retrain_and_release(ring)
    elif step == "flag":
        checkpoint_ids = sorted(state.archive | state.checkpoints)
        flag_checkpoint(ring, checkpoint_ids[number % len(checkpoint_ids)])
    elif step == "flag_bank":
        apply_action(ring, commands.FlagBanks(names=(bank,)))
    elif step == "suspend" and len(state.list_members(Role.BANK)) > 2:
        apply_action(ring, commands.SetMemberStatus(name=bank, status="suspended"))
    elif step == "resume":
        apply_action(ring, commands.SetMemberStatus(name=bank, status="active"))
    elif step == "skip":
        for _ in range(1 + number % 12):
            ring.append(records.TurnSkipped(bank=state.slots[0].bank))
    elif step == "refuse" and not find_required_attempt(state):
        ring.append(ring.build_opening())
        reason = ("timeout", "interrupted", "no_data")[number % 3]
        ring.append(ring.build_refusal(records.RefusalReason(reason)))


STEP_NAMES = ["train"] * 3 + ["flag"] * 3 + ["release", "flag_bank", "skip", "refuse"]
STEP_NAMES += ["suspend", "resume"]
STEPS = st.lists(st.tuples(st.sampled_from(STEP_NAMES), st.integers(0, 200)), max_size=12)


@settings(max_examples=25, derandomize=True, deadline=None)
@given(STEPS)
@example([("release", 0), ("flag", 37)])
def test_fold_and_checker_agree_after_any_flags(steps):
    ring = RequeueingDriver(BANK_COUNT, rollback_horizon=32, max_retraining_laps=4)
    ring.accept_attempts(36)
    for step, number in steps:
        try:
            run_step(ring, step, number)
        except InvalidRecordError as error:
            assert step.startswith("flag"), error
    retrain_and_release(ring)

    model, violations = check_ledger(ring.parse_entries())

    assert violations == []
    assert describe_violations(ring) == []
    assert model.lineage[-len(ring.state.lineage) :] == ring.state.lineage
    assert model.releases[-2:] == ring.state.releases


def test_checker_reports_a_requeued_turn_that_displaces_an_interrupted_one(monkeypatch):
    def requeue_first(state, record):
        state.slots.insert(0, Slot(lap=record.lap, bank=record.bank, is_retraining=True))

    monkeypatch.setattr(transitions, "apply_requeueing", requeue_first)
    ring = RequeueingDriver(BANK_COUNT, lap_count=20)
    state, turn_ids = ring.state, ring.accept_attempts(2 * BANK_COUNT)
    flag_checkpoint(ring, turn_ids[0])
    absent_bank = state.checkpoints[turn_ids[2]].bank
    ring.absent_banks = {absent_bank}
    while absent_bank not in find_unqueued_laps(state) or state.slots[0].bank == absent_bank:
        ring.run_step()
    ring.append(ring.build_opening())
    ring.append(ring.build_refusal(records.RefusalReason.INTERRUPTED))
    ring.absent_banks = set()
    ring.append(ring.build_opening())

    _, (violation,) = check_ledger(ring.parse_entries())

    assert "the server's fault cost attempt" in violation.description


def test_release_waits_for_the_turns_of_two_overlapping_rollbacks():
    ring = RingDriver(BANK_COUNT)
    turn_ids = ring.accept_attempts(6 * BANK_COUNT)
    flag_checkpoint(ring, turn_ids[4 * BANK_COUNT + 1])
    flag_checkpoint(ring, turn_ids[0])
    retrain_and_release(ring)

    assert describe_violations(ring) == []


def ignore_removed_turns(monkeypatch):
    def add_slots(state, slots, replace=False):
        state.slots = ([] if replace else state.slots) + list(slots)

    monkeypatch.setattr(RingState, "add_slots", add_slots)


def keep_flagged_bank_active(monkeypatch):
    monkeypatch.setattr(transitions, "set_member_status", lambda *arguments: None)


def drop_one_rolled_back_turn(monkeypatch):
    original = rollback.schedule_retraining
    monkeypatch.setattr(
        rollback, "schedule_retraining", lambda state, items: original(state, items[:-1])
    )


def retrain_one_turn_twice(monkeypatch):
    original = rollback.schedule_retraining
    monkeypatch.setattr(
        rollback, "schedule_retraining", lambda state, items: original(state, [*items, items[-1]])
    )


def release_without_waiting(monkeypatch):
    monkeypatch.setattr(RingState, "count_retraining_turns", lambda state: 0)


def give_up_after_one_miss(monkeypatch):
    monkeypatch.setattr(transitions, "defer_slot", lambda *arguments: None)


@pytest.mark.parametrize(
    ("plant_bug", "expected_description"),
    [
        (None, None),
        (ignore_removed_turns, "the turn of bank-00 in lap 4 is flagged"),
        (keep_flagged_bank_active, "the turn of bank-03 in lap"),
        (drop_one_rolled_back_turn, "is offered its rolled-back laps"),
        (retrain_one_turn_twice, "as the second turn"),
        (release_without_waiting, "is offered its rolled-back laps"),
        (give_up_after_one_miss, "is offered its rolled-back laps"),
    ],
)
def test_bug_in_the_fold_is_caught(monkeypatch, plant_bug, expected_description):
    ring = RingDriver(BANK_COUNT)
    turn_ids = ring.accept_attempts(4 * BANK_COUNT)
    if plant_bug:
        plant_bug(monkeypatch)
    flag_checkpoint(ring, turn_ids[3 * BANK_COUNT])
    ring.append(records.TurnSkipped(bank=ring.state.slots[0].bank))
    retrain_and_release(ring)
    apply_action(ring, commands.FlagBanks(names=("bank-03",)))
    retrain_and_release(ring)

    descriptions = describe_violations(ring)

    assert bool(descriptions) is bool(plant_bug)
    assert not plant_bug or any(expected_description in item for item in descriptions)


def test_renewed_key_signs_from_its_record_on_and_the_old_key_does_not():
    ring, renewed = RingDriver(BANK_COUNT), get_member(REPLICAS[2], key_number=1)
    keys = PrivateKeys()
    request = keys.create_request(REPLICAS[2], Role.REPLICA, "localhost:1")
    foreign_certificate = Authority.create().issue_certificate(request, DEFAULT_VALIDITY)

    def describe_renewal(certificate, *signers):
        entries = list(ring.entries)
        record = records.CertificateRenewed(certificate=certificate)
        for signer in signers:
            fields = {"index": len(entries), "previous_hash": entries[-1].compute_hash()}
            entries.append(
                LedgerEntry.create(signer, RUN_ID, record=record, unix_seconds=0.0, **fields)
            )
            record = records.RingPaused(reason="")
        _, violations = check_ledger([json.loads(entry.to_bytes()) for entry in entries])
        return " ".join(item.description for item in violations)

    assert describe_renewal(renewed.certificate, renewed, renewed) == ""
    assert "not signed" in describe_renewal(renewed.certificate, renewed, get_member(REPLICAS[2]))
    assert "renews nothing" in describe_renewal(foreign_certificate, get_member(REPLICAS[0]))
