"""The weights of a flagged release are never released or served again."""

import pytest

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.rollback_checks import check_rollbacks
from ringvet.protocol import commands, records
from ringvet.protocol.decisions import find_required_attempt, is_release_due
from ringvet.protocol.summary import LedgerSummary
from ringvet.protocol.validation import InvalidRecordError
from tests.support.ring_driver import RingDriver, create_digest

RELEASE_DIGEST = create_digest("release")


def flag_checkpoint(ring, checkpoint_id):
    ring.append(ring.build_command(commands.FlagCheckpoint(checkpoint_id=checkpoint_id)))


def accept_release(ring):
    """Accept a release with RELEASE_DIGEST, as the same tip and history give the same weights."""
    ring.append(ring.build_opening(release=True))
    ring.append(ring.build_sealing().model_copy(update={"digest": RELEASE_DIGEST}))
    ring.append(ring.build_verifier_selection())
    ring.append(ring.build_acceptance())
    return ring.state.release.id


def roll_back_to_parent_of_flagged_release(extra_turn_count, version=records.LEDGER_VERSION):
    ring = RingDriver(4, version, lap_count=1)
    ring.accept_attempts(4)
    flag_checkpoint(ring, accept_release(ring))
    extra_turn_ids = ring.accept_attempts(extra_turn_count)
    ring.accept_attempts(release=True)
    flag_checkpoint(ring, extra_turn_ids[0])
    while find_required_attempt(ring.state):
        ring.accept_attempts()
    return ring


@pytest.mark.parametrize("extra_turn_count", [2, 8], ids=["parent in window", "parent restored"])
def test_parent_of_a_flagged_release_is_not_released_again(extra_turn_count):
    ring = roll_back_to_parent_of_flagged_release(extra_turn_count)

    assert not is_release_due(ring.state)
    with pytest.raises(InvalidRecordError, match="a release of these weights was flagged"):
        ring.append(ring.build_opening(release=True))
    ring.accept_attempts()
    assert is_release_due(ring.state)


def test_flag_of_a_release_withdraws_the_others_with_its_weights():
    ring = RingDriver(4)
    ring.accept_attempts(4)
    accept_release(ring)
    flag_checkpoint(ring, *ring.accept_attempts())

    flag_checkpoint(ring, accept_release(ring))

    assert ring.state.releases == []


def test_upgrade_withdraws_flagged_weights_that_version_3_released_again():
    ring = roll_back_to_parent_of_flagged_release(2, version=3)
    release_id, lineage = accept_release(ring), list(ring.state.lineage)

    ring.append(records.LedgerUpgraded(version=4))

    summary = LedgerSummary()
    for entry in ring.entries:
        summary.add_entry(entry)
    assert (ring.state.releases, ring.state.lineage) == ([], lineage)
    assert summary.attempts[release_id].is_flagged


@pytest.mark.parametrize("extra_turn_count", [2, 8], ids=["parent in window", "parent restored"])
def test_upgrade_cancels_a_pending_release_of_flagged_weights(extra_turn_count):
    ring = roll_back_to_parent_of_flagged_release(extra_turn_count, version=3)
    ring.open_vote(release=True)

    ring.append(records.LedgerUpgraded(version=4))

    assert ring.state.audit is None
    assert not is_release_due(ring.state)


def test_flag_of_the_release_that_an_audit_compares_with_cancels_the_audit():
    ring = RingDriver(4)
    ring.accept_attempts(4)
    (release_id,) = ring.accept_attempts(release=True)
    ring.accept_attempts(2)
    ring.open_vote(release=True)

    flag_checkpoint(ring, release_id)

    assert ring.state.audit is None
    ring.accept_attempts(release=True)
    entries = ring.parse_entries()
    assert [*check_ledger(entries)[1], *check_rollbacks(entries)] == []


def test_checker_reports_a_release_with_flagged_weights():
    ring = roll_back_to_parent_of_flagged_release(2)
    ring.state.unreleasable_digests = []
    accept_release(ring)

    (violation,) = check_rollbacks(ring.parse_entries())

    assert "with a flagged release's weights" in violation.description
