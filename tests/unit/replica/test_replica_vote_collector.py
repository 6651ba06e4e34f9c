"""Votes and reviews in which banks are slow, silent or inconsistent, on an in-memory ledger."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from ringvet.bank.verifier import Verifier
from ringvet.concurrency import ChangeNotifier, run_until_first_completes
from ringvet.protocol import records
from ringvet.protocol.order import list_eligible_verifiers
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.leader.training import MAX_UNREAD_FRAME_COUNT, TrainingStream
from ringvet.transport import ring_pb2 as messages
from ringvet.vetting.evidence import Report
from ringvet.vetting.policy import Policy
from tests.support.replica_vote_collector import (
    MemoryLog,
    create_runner,
    decide_attempt,
)
from tests.support.ring_driver import REPLICAS, RingDriver, get_member
from tests.support.vetting_release import SETTINGS


@pytest.mark.parametrize("release", [False, True])
def test_split_vote_and_one_silent_bank_do_not_freeze_a_small_ring(release):
    ring = RingDriver(7 if release else 8)
    ring.accept_attempts(1)
    attempt = ring.open_vote(release)
    votes = {bank: index < 3 for index, bank in enumerate(attempt.verifiers[:6])}
    decision = asyncio.run(decide_attempt(ring, create_runner(ring, 0.5)[0], votes))
    assert decision.reason == "vote_undecided"
    retries = [slot.bank for slot in ring.state.slots if slot.deferral_count]
    assert retries == ([] if release else [attempt.opening.bank])


@pytest.mark.parametrize(("pass_count", "fail_count"), [(2, 1), (4, 2), (2, 4)])
def test_only_a_split_majority_makes_a_vote_undecided(pass_count, fail_count):
    ring = RingDriver(8)
    verifiers = ring.open_vote().committee
    verdicts = ring.build_verdicts(
        verifiers[pass_count:], silent=verifiers[pass_count + fail_count :]
    )
    with pytest.raises(InvalidRecordError):
        ring.append(ring.build_refusal(RefusalReason("vote_undecided"), verdicts))


def test_replacement_verifiers_get_time_to_download_and_score():
    ring = RingDriver(240, order="shuffled")
    verifiers = ring.open_vote().committee
    runner, _ = create_runner(ring, 600)
    votes = dict.fromkeys(verifiers[:4], True)
    deciding = decide_attempt(ring, runner, votes, lambda bank: None if bank in verifiers else 1.0)
    assert asyncio.run(deciding).type == "checkpoint_accepted"
    assert sum(entry.record.type == "verifiers_selected" for entry in ring.entries) <= 6


def test_audit_beside_training_waits_for_a_bank_that_is_busy_with_a_turn():
    ring = RingDriver(5)
    ring.accept_attempts()
    votes = dict.fromkeys(ring.open_vote(release=True).panel[:4], True)
    runner, _ = create_runner(ring, 0.5)
    runner._policy = Policy(SETTINGS)
    assert len(asyncio.run(decide_attempt(ring, runner, votes, lambda _: 0.7)).verdicts) == 5


def test_verdicts_survive_an_append_that_a_command_superseded():
    ring = RingDriver(4)
    votes = dict.fromkeys(ring.open_vote().committee, True)
    runner, term = create_runner(ring, 600)
    term.log.append = AsyncMock(side_effect=InvalidRecordError("superseded"))
    with pytest.raises(InvalidRecordError):
        asyncio.run(decide_attempt(ring, runner, votes))
    term.log = MemoryLog(ring)
    assert asyncio.run(decide_attempt(ring, runner, {})).type == "checkpoint_accepted"


def object_to_checkpoints(ring, banks, checkpoint_ids):
    """Object, then pass each review that follows. Return the number of reviews."""
    for checkpoint_id in checkpoint_ids:
        for bank in banks:
            verdict = ring.build_attestation(bank, False, ring.state.checkpoints[checkpoint_id])
            try:
                ring.append(records.ObjectionRaised(verdict=verdict))
            except InvalidRecordError:
                continue
    review_count = 0
    while ring.build_opening().kind is AttemptKind.REVIEW:
        attempt_id, verdicts = ring.open_vote().id, ring.build_verdicts()
        ring.append(
            records.ReviewConcluded(attempt_id=attempt_id, confirmed=False, verdicts=verdicts)
        )
        review_count += 1
    return review_count


def test_objectors_that_pass_their_own_review_lose_standing():
    ring = RingDriver(16)
    review_counts = [
        object_to_checkpoints(ring, ring.banks[-2:], ring.accept_attempts()) for _ in range(6)
    ]
    assert review_counts == [1, 1, 1, 0, 0, 0]


def test_objections_raised_in_advance_end_with_the_standing_of_their_banks():
    ring = RingDriver(240, order="shuffled")
    assert object_to_checkpoints(ring, ring.banks[-2:], ring.accept_attempts(7)) <= 3


@pytest.mark.parametrize(("version", "expected_kind"), [(3, "train"), (4, "review")])
def test_review_stays_due_if_an_objector_loses_standing_in_a_committee(version, expected_kind):
    ring = RingDriver(9, version=version)
    first, second = ring.banks[-2:]

    def accept_with_dissent():
        ring.append(ring.build_acceptance(ring.build_verdicts(failing=[first])))

    turn_id = ring.open_vote().id
    accept_with_dissent()
    ring.open_vote()
    verdict = ring.build_attestation(second, False, ring.state.checkpoints[turn_id])
    ring.append(records.ObjectionRaised(verdict=verdict))
    accept_with_dissent()

    assert ring.build_opening().kind == expected_kind


def test_crash_with_a_full_queue_leaves_no_gap_in_the_frames():
    frames = [messages.TrainRequest(frame=bytes([step])) for step in range(MAX_UNREAD_FRAME_COUNT)]
    stream = TrainingStream("bank-00")
    asyncio.run(stream.relay(SimpleNamespace(read=AsyncMock(side_effect=[*frames, None]))))
    *received, failure = (stream.inbound.get_nowait() for _ in range(stream.inbound.qsize()))
    assert received == frames[: len(received)]
    assert failure.reason is RefusalReason.DISCONNECTED


def test_failing_verdict_that_misses_the_acceptance_becomes_an_objection():
    ring = RingDriver()
    attempt = ring.open_vote()
    name = attempt.committee[-1]
    view = SimpleNamespace(changes=ChangeNotifier(), leader=REPLICAS[0], snapshot_count=1)
    workspace = AsyncMock(state=ring.state, view=view, credentials=get_member(name))
    workspace.name, workspace.get_end_layers.return_value = name, (None, None)
    workspace.cache.use_weights.return_value = Report(passed=False, score=9.0)
    submit, verifier = workspace.client.submit_attestation, Verifier(workspace)

    async def accept_without_the_verdict():
        await verifier.score_attempt(attempt)
        await asyncio.sleep(0.05)
        assert submit.await_count == 1
        ring.append(ring.build_acceptance(ring.build_verdicts(silent=[name])))
        view.changes.notify()
        await asyncio.sleep(0.05)

    asyncio.run(run_until_first_completes(accept_without_the_verdict(), verifier.submit_verdicts()))
    assert submit.await_count == 2
    ring.append(records.ObjectionRaised(verdict=submit.await_args.args[0]))


def test_split_vote_does_not_wait_for_a_bank_without_rows():
    ring = RingDriver(4)
    first, second, empty = ring.open_vote().verifiers
    runner, term = create_runner(ring, 3600)
    term.sessions.can_vote, term.sessions.is_alive = lambda bank: bank != empty, lambda _: True
    term.sessions.list_non_voting_banks = lambda: [empty]

    decision = asyncio.run(decide_attempt(ring, runner, {first: True, second: False}))

    assert decision.reason == "vote_undecided"


def test_two_silent_banks_do_not_keep_a_split_vote_open():
    ring = RingDriver(9)
    votes = {bank: index < 3 for index, bank in enumerate(ring.open_vote().verifiers[:6])}
    decision = asyncio.run(decide_attempt(ring, create_runner(ring, 0.5)[0], votes))
    assert decision.reason == "vote_undecided"


@pytest.mark.parametrize(("bank_count", "returned_count"), [(9, 1), (10, 2)])
def test_returned_bank_takes_the_seat_of_a_dead_one(bank_count, returned_count):
    ring = RingDriver(bank_count)
    attempt = ring.open_vote()
    banks = list_eligible_verifiers(ring.state, attempt.opening.bank)
    dead_banks = banks[: bank_count // 2]
    runner, term = create_runner(ring, verdict_timeout_seconds=1000)
    term.sessions.can_vote = term.sessions.is_alive = lambda bank: bank not in dead_banks
    term.sessions.list_non_voting_banks = dead_banks.copy

    def get_delay_seconds(bank):
        if set(ring.entries[-1].record.unavailable) == set(banks[: bank_count // 2]):
            del dead_banks[bank_count // 2 - returned_count :]
        return None if bank in dead_banks else 0.01

    decision = asyncio.run(decide_attempt(ring, runner, {}, get_delay_seconds))
    assert isinstance(decision, records.CheckpointAccepted)


def test_returned_bank_decides_a_split_vote():
    ring = RingDriver(9)
    attempt = ring.open_vote()
    banks = list_eligible_verifiers(ring.state, attempt.opening.bank)
    votes, dead_banks = {bank: index < 4 for index, bank in enumerate(banks[:6])}, banks[6:]
    runner, term = create_runner(ring, verdict_timeout_seconds=1000)
    term.sessions.can_vote = term.sessions.is_alive = lambda bank: bank not in dead_banks

    def list_non_voting_banks():
        """Restart the unselected bank once the collector has excluded it."""
        non_voting_banks = dead_banks.copy()
        if runner.collector.verdicts:
            del dead_banks[1:]
        return non_voting_banks

    term.sessions.list_non_voting_banks = list_non_voting_banks

    decision = asyncio.run(decide_attempt(ring, runner, votes, {banks[7]: 0.01}.get))
    assert isinstance(decision, records.CheckpointAccepted)
