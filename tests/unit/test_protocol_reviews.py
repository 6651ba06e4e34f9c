"""Reviews at the end of a run, their limits, and the circuit breaker."""

from types import SimpleNamespace

import pytest

from ringvet.model.schedule import TrainingConfig
from ringvet.protocol import commands, records
from ringvet.protocol.decisions import is_run_complete
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.timeouts import Timeouts
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.next_record import Advice, choose_next_record
from tests.ledger_cluster import run_in_event_loop
from tests.ring_driver import RingDriver
from tests.unit.test_replica_ballot import create_runner, decide_attempt

BANK_COUNT = 20


def raise_objections(ring, checkpoint_id):
    checkpoint = ring.state.checkpoints[checkpoint_id]
    for bank in [bank for bank in ring.banks if bank != checkpoint.bank][:2]:
        verdict = ring.build_attestation(bank, False, checkpoint)
        ring.append(records.ObjectionRaised(verdict=verdict))


def conclude_review(ring, confirmed):
    attempt = ring.open_vote()
    verdicts = ring.build_verdicts(failing=attempt.panel if confirmed else ())
    ring.append(
        records.ReviewConcluded(attempt_id=attempt.id, confirmed=confirmed, verdicts=verdicts)
    )


def choose_record(ring, contexts=()):
    updates = [SimpleNamespace(attempt_id=key, context=value) for key, value in contexts]
    history = SimpleNamespace(updates=updates, turn_index=0, planned_turn_count=None)
    advice = Advice(history, b"current limits", (), None)
    return choose_next_record(ring.state, advice, TrainingConfig(), Timeouts(), 1000)


def test_run_is_not_complete_while_a_review_is_due():
    ring = RingDriver(BANK_COUNT, lap_count=1)
    turn_id = ring.accept_attempts(BANK_COUNT)[-1]
    ring.accept_attempts(release=True)
    raise_objections(ring, turn_id)
    assert ring.state.is_complete() and not is_run_complete(ring.state)

    conclude_review(ring, confirmed=False)

    assert is_run_complete(ring.state)


@run_in_event_loop
async def test_release_with_an_objected_turn_is_proposed_again_after_the_review():
    ring = RingDriver(BANK_COUNT, lap_count=1)
    turn_id = ring.accept_attempts(BANK_COUNT)[-1]
    audit = ring.open_vote(release=True)
    raise_objections(ring, turn_id)
    with pytest.raises(InvalidRecordError, match="awaits its review"):
        ring.append(ring.build_acceptance())
    runner, _ = create_runner(ring, verdict_timeout_seconds=60)
    runner._policy = SimpleNamespace(check_release=lambda *_: None)

    record = await decide_attempt(ring, runner, dict.fromkeys(audit.panel, True))

    assert record.reason is RefusalReason.INTERRUPTED
    assert (ring.state.release, ring.state.failed_audit_count) == (None, 0)
    conclude_review(ring, confirmed=False)
    ring.accept_attempts(release=True)
    assert is_run_complete(ring.state)


def open_turn_beside_objections(window_size, later_turn_count):
    ring = RingDriver(BANK_COUNT, window_size=window_size)
    turn_id = ring.accept_attempts(2)[-1]
    ring.accept_attempts(later_turn_count)
    attempt = ring.open_vote()
    raise_objections(ring, turn_id)
    return ring, turn_id, attempt


@pytest.mark.parametrize("window_size", [2, 8])
@run_in_event_loop
async def test_turn_that_would_prune_the_parent_of_an_objected_turn_is_repeated(window_size):
    ring, turn_id, attempt = open_turn_beside_objections(window_size, window_size - 2)
    with pytest.raises(InvalidRecordError, match="awaits its review"):
        ring.append(ring.build_acceptance())
    runner, _ = create_runner(ring, verdict_timeout_seconds=60)

    record = await decide_attempt(ring, runner, dict.fromkeys(attempt.committee, True))

    assert record.reason is RefusalReason.INTERRUPTED
    assert choose_record(ring).source_id == turn_id
    conclude_review(ring, confirmed=False)
    (repeated_id,) = ring.accept_attempts()
    assert ring.state.checkpoints[repeated_id].slot == attempt.slot


def test_turn_that_leaves_a_due_review_possible_is_accepted():
    ring, turn_id, attempt = open_turn_beside_objections(8, 5)

    ring.append(ring.build_acceptance())

    assert (ring.state.tip.id, choose_record(ring).source_id) == (attempt.id, turn_id)


def open_split_review():
    ring = RingDriver(10, lap_count=1)
    raise_objections(ring, ring.accept_attempts(3)[-1])
    panel = ring.open_vote().panel
    return ring, {bank: index < 4 for index, bank in enumerate(panel[:8])}


@run_in_event_loop
async def test_split_review_waits_for_its_deciding_verdict():
    ring, votes = open_split_review()
    runner, _ = create_runner(ring, verdict_timeout_seconds=0.1)

    record = await decide_attempt(ring, runner, votes, lambda bank: None if bank in votes else 1)

    assert isinstance(record, records.ReviewConcluded) and len(record.verdicts) == 9


@run_in_event_loop
async def test_split_review_concludes_once_its_silent_bank_is_suspended():
    ring, votes = open_split_review()
    ring.append(
        ring.build_command(commands.SetMemberStatus(name=ring.attempt.panel[8], status="suspended"))
    )
    runner, _ = create_runner(ring, verdict_timeout_seconds=0.1)

    assert isinstance(await decide_attempt(ring, runner, votes), records.ReviewConcluded)


def test_objections_to_a_turn_after_a_release_do_not_delay_it():
    ring = RingDriver(BANK_COUNT)
    ring.accept_attempts(2)
    audit = ring.open_vote(release=True)
    raise_objections(ring, ring.accept_attempts()[0])

    ring.append(ring.build_acceptance())

    assert ring.state.release.id == audit.id


def test_review_uses_the_limits_of_the_reviewed_turn():
    ring = RingDriver(BANK_COUNT)
    turn_id, later_id = ring.accept_attempts(2)
    raise_objections(ring, turn_id)

    record = choose_record(ring, [(turn_id, b"its limits"), (later_id, b"later limits")])

    assert (record.kind, record.context) == (AttemptKind.REVIEW, b"its limits")


@pytest.mark.parametrize("limit", [0, 2])
def test_ring_pauses_after_the_review_that_exceeds_the_rollback_limit(limit):
    ring = RingDriver(BANK_COUNT, max_automatic_rollbacks_per_lap=limit)
    for _ in range(limit + 1):
        assert choose_record(ring).kind is AttemptKind.TRAIN
        (turn_id,) = ring.accept_attempts()
        raise_objections(ring, turn_id)
        conclude_review(ring, confirmed=True)

    assert turn_id not in ring.state.lineage
    record = choose_record(ring)
    assert isinstance(record, records.RingPaused)
    ring.append(record)
    ring.append(ring.build_command(commands.ResumeRing()))
    assert choose_record(ring).kind is AttemptKind.TRAIN
