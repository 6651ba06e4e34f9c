"""A release's audit beside the turns, in the fold and in the history checker."""

import pytest

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.protocol import commands, records
from ringvet.protocol.decisions import AUDIT_RETRY_TURNS, find_release_failure, is_release_due
from ringvet.protocol.ledger import fold_entry, parse_snapshot
from ringvet.protocol.records import RefusalReason
from ringvet.protocol.summary import LedgerSummary
from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import RingDriver


def open_audit(bank_count=4, turn_count=4, **options):
    """Return a ring after turn_count turns, and a release of them that awaits its verdicts."""
    ring = RingDriver(bank_count, **options)
    ring.accept_attempts(turn_count)
    return ring, ring.open_vote(release=True)


def build_audit_acceptance(ring):
    with ring.select_audit():
        return ring.build_acceptance()


def refuse_audit(ring):
    with ring.select_audit():
        verdicts = ring.build_verdicts(failing=ring.banks)
        ring.append(ring.build_refusal(RefusalReason.PANEL_VOTE_FAILED, verdicts))


def list_servable_ids(ring):
    return [checkpoint.id for checkpoint in ring.state.list_servable_checkpoints()]


def summarize_ledger(ring):
    summary = LedgerSummary()
    for entry in ring.entries:
        summary.add_entry(entry)
    return summary


def test_release_is_accepted_during_a_later_turn_with_the_earlier_end_layers():
    ring, audit = open_audit()
    released_ids, acceptance = ring.state.list_updates(), build_audit_acceptance(ring)
    later_ids = ring.accept_attempts(4)
    turn = ring.open_vote()
    assert ring.state.list_lineage_turns(ring.banks[0], audit.id) == released_ids[:1]

    ring.append(acceptance)
    assert ring.state.open_attempts == {turn.id: turn}
    ring.append(ring.build_acceptance())

    assert ring.state.list_updates() == [*released_ids, *later_ids, turn.id]
    assert ring.state.release_turns == {audit.id: dict(zip(ring.banks, released_ids, strict=True))}
    assert summarize_ledger(ring).find_contributing_turns(audit.id) == set(released_ids)
    entries = ring.parse_entries()
    assert [*check_ledger(entries)[1], *check_rollbacks(entries)] == []


def test_no_turn_builds_on_a_pending_release_and_no_second_release_opens():
    ring, audit = open_audit(release_interval_turns=4)
    ring.accept_attempts()

    assert not is_release_due(ring.state)
    with pytest.raises(InvalidRecordError, match="parent_id"):
        ring.append(ring.build_opening().model_copy(update={"parent_id": audit.id}))
    with pytest.raises(InvalidRecordError, match="a release is still open"):
        ring.append(ring.build_opening(release=True))


@pytest.mark.parametrize("is_second_release", [False, True])
def test_checker_reports_a_second_open_turn_or_release(is_second_release):
    ring, _ = open_audit()
    if not is_second_release:
        ring.open_vote()
    ring.entries.append(ring.build_entry(ring.build_opening(is_second_release)))

    (violation,) = check_ledger(ring.parse_entries())[1]

    assert "opens before the last is decided" in violation.description


def test_checker_reports_a_release_that_opens_during_a_turn():
    ring = RingDriver(4)
    ring.accept_attempts()
    ring.open_vote()
    ring.entries.append(ring.build_entry(ring.build_opening(release=True)))

    (violation,) = check_ledger(ring.parse_entries())[1]

    assert "opens before the last is decided" in violation.description


@pytest.mark.parametrize("rules", [{"rollback_horizon": 32}, {"release_interval_turns": 16}])
def test_checker_reports_a_turn_beyond_the_limit_of_a_pending_release(rules):
    ring, audit = open_audit(**rules)
    ring.accept_attempts(16)
    ring.entries.append(ring.build_entry(ring.build_opening()))

    (violation,) = check_ledger(ring.parse_entries())[1]

    assert f"16 turns after the pending release {audit.id}" in violation.description


@pytest.mark.parametrize(
    "cause", ["first turn", "parent", "later turn", "bank", "policy", "circuit breaker", "reset"]
)
def test_flag_cancels_a_pending_release(cause):
    ring, audit = open_audit()
    first_id, (later_id,) = ring.state.lineage[1], ring.accept_attempts()
    acceptance = build_audit_acceptance(ring)
    actions = {
        "first turn": commands.FlagCheckpoint(checkpoint_id=first_id),
        "parent": commands.FlagCheckpoint(checkpoint_id=audit.opening.parent_id),
        "later turn": commands.FlagCheckpoint(checkpoint_id=later_id),
        "bank": commands.FlagBanks(names=(ring.banks[1],)),
        "reset": commands.ResetReference(),
    }
    causes = {name: ring.build_command(action) for name, action in actions.items()}
    causes["policy"] = records.CheckpointsFlagged(checkpoint_ids=(first_id,))
    causes["circuit breaker"] = records.RingPaused(reason="too many rollbacks")

    ring.append(causes[cause])

    assert audit.id not in list_servable_ids(ring)
    assert ring.state.failed_audit_count == 0
    assert summarize_ledger(ring).attempts[audit.id].reason == "rolled_back"
    with pytest.raises(InvalidRecordError, match=f"attempt {audit.id} is not open"):
        ring.append(acceptance)
    ring.entries.append(ring.build_entry(acceptance))
    (violation,) = check_ledger(ring.parse_entries())[1]
    assert f"attempt {audit.id}, not open" in violation.description


@pytest.mark.parametrize("confirmed", [False, True])
def test_review_runs_beside_an_audit_and_cancels_it_if_confirmed(confirmed):
    ring, audit = open_audit(bank_count=20)
    for bank in ring.banks[-2:]:
        verdict = ring.build_attestation(bank, False, ring.state.tip)
        ring.append(records.ObjectionRaised(verdict=verdict))
    review = ring.open_vote()
    verdicts = ring.build_verdicts(failing=ring.banks if confirmed else ())

    ring.append(
        records.ReviewConcluded(attempt_id=review.id, confirmed=confirmed, verdicts=verdicts)
    )

    assert ring.state.audit is (None if confirmed else audit)


def test_panel_of_a_turn_keeps_its_size_beside_an_enlarged_audit():
    ring, audit = open_audit(bank_count=40, minimum_audit_panel_size=29)
    turn = ring.open_vote()
    ring.append(ring.build_verifier_selection(panel=True))

    assert (len(turn.panel), len(audit.panel)) == (15, 29)


@pytest.mark.parametrize("rules", [{"rollback_horizon": 32}, {"release_interval_turns": 16}])
def test_long_audit_loses_its_parent_from_the_window_and_then_stops_the_turns(rules):
    ring, audit = open_audit(turn_count=40, **rules)
    last_turn_id = ring.state.list_lineage_turns(ring.banks[0])[0]
    ring.accept_attempts(16)

    assert list_servable_ids(ring) == [*ring.state.lineage[-8:], audit.id]
    with pytest.raises(InvalidRecordError, match="the open release must be decided first"):
        ring.append(ring.build_opening())
    snapshot = parse_snapshot(ring.state.model_dump_json())
    fold_entry(snapshot, ring.build_entry(build_audit_acceptance(ring)))
    assert snapshot.list_lineage_turns(ring.banks[0], audit.id)[0] == last_turn_id


def test_turns_beside_a_failed_audit_do_not_count_as_repair_and_the_ring_still_pauses():
    ring, _ = open_audit(release_interval_turns=12, max_extra_turns=12)
    for _ in range(2):
        ring.accept_attempts(AUDIT_RETRY_TURNS + 1)
        refuse_audit(ring)
        for _ in range(AUDIT_RETRY_TURNS):
            assert not (is_release_due(ring.state) or find_release_failure(ring.state))
            ring.accept_attempts()
        assert is_release_due(ring.state)
        ring.open_vote(release=True)
    refuse_audit(ring)

    assert "no release passed its audit" in find_release_failure(ring.state)


def test_run_ends_only_with_a_release_of_its_last_turn():
    ring, _ = open_audit(turn_count=2, lap_count=1)
    ring.accept_attempts(2)
    with pytest.raises(InvalidRecordError, match="the open release must be decided first"):
        ring.append(ring.build_opening())
    ring.append(build_audit_acceptance(ring))

    assert is_release_due(ring.state)
    ring.open_vote(release=True)
    assert not ring.state.is_complete()
    ring.append(build_audit_acceptance(ring))
    assert ring.state.is_complete()


def test_ring_whose_policy_selects_the_base_awaits_every_audit():
    ring, _ = open_audit(base_selection="policy")

    with pytest.raises(InvalidRecordError, match="the open release must be decided first"):
        ring.append(ring.build_opening())


@pytest.mark.parametrize("version", [1, 2])
def test_release_that_is_open_at_the_upgrade_continues_beside_the_turns(version):
    ring, audit = open_audit(version=version)
    with pytest.raises(InvalidRecordError, match="the open release must be decided first"):
        ring.append(ring.build_opening())

    ring.append(records.LedgerUpgraded(version=records.FIRST_ROLLING_VERSION))
    ring.accept_attempts(2)
    ring.append(build_audit_acceptance(ring))

    state = summarize_ledger(ring).state
    assert (state.release.id, state.release.height, state.tip.height) == (audit.id, 4, 6)
