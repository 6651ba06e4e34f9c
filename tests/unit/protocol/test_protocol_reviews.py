"""Reviews at the end of a run, their limits, and the circuit breaker."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol import commands, records
from ringvet.protocol.decisions import is_run_complete
from ringvet.protocol.ledger import fold_entry, parse_snapshot
from ringvet.protocol.listing import get_checkpoint_statuses
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.summary import ROLLED_BACK, LedgerSummary
from ringvet.protocol.timeouts import Timeouts
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.fold import is_flag
from ringvet.replica.leader.next_record import Advice, choose_next_record
from ringvet.replica.metrics import RingMetrics
from ringvet.replica.row_claims import RowClaim
from ringvet.vetting.policy import Policy
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.replica_vote_collector import create_runner, decide_attempt
from tests.support.ring_driver import RingDriver
from tests.support.vetting_release import SETTINGS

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
    history = SimpleNamespace(updates=updates, releases=(), turn_index=0, planned_turn_count=None)
    advice = Advice(history, b"current limits", (), None)
    return choose_next_record(ring.state, advice, TrainingConfig(), Timeouts(), RowClaim(1000))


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
    runner._policy = Policy(SETTINGS)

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


def build_split_refusal(ring):
    panel = ring.open_vote().panel
    verdicts = ring.build_verdicts(failing=panel[:4], silent=panel[8:])
    return ring.build_refusal(RefusalReason.VOTE_UNDECIDED, verdicts)


def list_violations(ring):
    entries = ring.parse_entries()
    return [*check_ledger(entries)[1], *check_rollbacks(entries)]


@run_in_event_loop
async def test_split_review_counts_a_deciding_verdict_within_the_timeout():
    ring, votes = open_split_review()
    runner, _ = create_runner(ring, verdict_timeout_seconds=60)

    record = await decide_attempt(ring, runner, votes, lambda bank: None if bank in votes else 1)

    assert isinstance(record, records.ReviewConcluded) and len(record.verdicts) == 9


@run_in_event_loop
async def test_split_review_rolls_its_turn_back_as_owed_after_the_timeout():
    ring, votes = open_split_review()
    reviewed, (runner, _) = ring.state.tip, create_runner(ring, verdict_timeout_seconds=0.1)

    record = await decide_attempt(ring, runner, votes)

    assert record.reason is RefusalReason.VOTE_UNDECIDED
    assert reviewed.id not in (*ring.state.lineage, *ring.state.window)
    assert (ring.state.owed_laps, ring.state.removed_turns) == ({reviewed.bank: [1]}, [])
    assert get_checkpoint_statuses(ring.state)[reviewed.id] == "awaiting retraining"
    assert not any(member.penalty for member in ring.state.members.values())
    retrained_id = ring.accept_attempts(8)[-1]
    assert ring.state.checkpoints[retrained_id].slot.turn == reviewed.slot.turn
    assert list_violations(ring) == []


def test_split_review_withdraws_the_releases_of_its_turn_until_the_retraining_ends():
    ring = RingDriver(10, lap_count=1)
    turn_ids = ring.accept_attempts(8)
    (release_id,) = ring.accept_attempts(release=True)
    ring.accept_attempts()
    audit = ring.open_vote(release=True)
    raise_objections(ring, turn_ids[-2])

    ring.append(build_split_refusal(ring))

    assert (ring.state.releases, ring.state.audit, ring.state.rollback_count) == ([], None, 1)
    with pytest.raises(InvalidRecordError, match="before the rolled-back turns are trained again"):
        ring.append(ring.build_opening(release=True))
    summary = LedgerSummary()
    for entry in ring.entries:
        summary.add_entry(entry)
    assert summary.attempts[audit.id].reason == ROLLED_BACK
    assert summary.attempts[turn_ids[-2]].is_flagged and summary.attempts[release_id].is_flagged
    (intervention,) = summary.interventions
    assert intervention.description.endswith("was split; 3 turns rolled back, 3 to train again")
    ring.accept_attempts(4)
    ring.accept_attempts(release=True)
    assert is_run_complete(ring.state) and ring.state.tip.height == 10
    assert list_violations(ring) == []


def test_split_review_is_a_flag_that_needs_the_archive():
    ring = RingDriver(10, rollback_horizon=32)
    turn_id = ring.accept_attempts(40)[-2]
    raise_objections(ring, turn_id)
    record = build_split_refusal(ring)

    assert is_flag(ring.state, record)
    with pytest.raises(InvalidRecordError, match="cannot be applied to a snapshot"):
        fold_entry(parse_snapshot(ring.state.model_dump_json().encode()), ring.build_entry(record))
    ring.append(record)
    assert (ring.state.last_flag_index, len(ring.state.lineage)) == (len(ring.entries) - 1, 32)


def test_turn_of_a_split_review_can_still_be_flagged():
    ring = RingDriver(10, lap_count=1)
    turn_id = ring.accept_attempts(3)[-1]
    raise_objections(ring, turn_id)
    ring.append(build_split_refusal(ring))

    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=turn_id)))

    assert (ring.state.owed_laps, len(ring.state.list_pending_slots())) == ({}, 7)


def test_ring_pauses_after_the_split_review_that_exceeds_the_rollback_limit():
    ring = RingDriver(10, max_automatic_rollbacks_per_lap=1)
    for _ in range(2):
        assert choose_record(ring).kind is AttemptKind.TRAIN
        raise_objections(ring, ring.accept_attempts()[0])
        ring.append(build_split_refusal(ring))

    assert isinstance(choose_record(ring), records.RingPaused)


def test_split_review_of_ledger_version_3_keeps_its_turn():
    ring = RingDriver(10, version=3)
    turn_id = ring.accept_attempts(3)[-1]
    raise_objections(ring, turn_id)

    ring.append(build_split_refusal(ring))

    assert ring.accept_attempts()[0] == ring.state.tip.id and ring.state.tip.parent_id == turn_id
    assert list_violations(ring) == []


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


@pytest.mark.parametrize("confirmed", [True, False])
@run_in_event_loop
async def test_metric_of_the_flag_alert_rises_with_a_confirmed_review(confirmed):
    ring = RingDriver(BANK_COUNT)
    raise_objections(ring, ring.accept_attempts(3)[-1])
    conclude_review(ring, confirmed)
    replica = MagicMock(log=SimpleNamespace(length=ring.state.length, state=ring.state))

    gauges = {name: value for name, _, value in RingMetrics(replica, None)._read_gauges(True)}

    assert gauges["last_flag_index"] == (ring.entries[-1].index if confirmed else 0)
