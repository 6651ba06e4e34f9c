"""The evidence that a replica keeps for the vetting policy."""

import pytest

from ringvet.protocol.commands import FlagCheckpoint
from ringvet.replica.history import HISTORY_LENGTH, EvidenceLog
from tests.support.ring_driver import RingDriver


class ObservedRing(RingDriver):
    def __init__(self, bank_count, **rules):
        self.evidence = EvidenceLog()
        super().__init__(bank_count, **rules)
        self.evidence.read_entry = self.entries.__getitem__

    def append_entry(self, entry):
        attempt = self.state and self.state.find_attempt(entry.record)
        super().append_entry(entry)
        self.evidence.observe(self.state, entry.record, attempt)

    def list_updates(self):
        return self.evidence.build_history(self.state).updates


@pytest.mark.parametrize(
    ("kept_count", "undone_count"), [(40, 8), (40, HISTORY_LENGTH + 8), (HISTORY_LENGTH + 8, 40)]
)
def test_rollback_of_any_depth_restores_the_evidence_of_the_new_tip(kept_count, undone_count):
    ring = ObservedRing(bank_count=3)
    ring.accept_attempts(kept_count)
    expected_updates = ring.list_updates()
    flagged_id = ring.accept_attempts(undone_count)[0]

    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=flagged_id)))

    assert len(expected_updates) == min(kept_count, HISTORY_LENGTH)
    assert ring.list_updates() == expected_updates


def test_rollback_keeps_the_audit_of_an_ancestor_that_was_decided_after_the_flagged_turn():
    ring = ObservedRing(bank_count=3)
    kept_ids = ring.accept_attempts(2)
    release_id = ring.open_vote(release=True).id
    later_id, flagged_id = ring.accept_attempts(2)
    ring.append(ring.build_acceptance())
    ring.accept_attempts()

    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=flagged_id)))

    assert [item.attempt_id for item in ring.list_updates()] == [*kept_ids, later_id, release_id]


def accept_release(ring):
    release_id = ring.open_vote(release=True).id
    ring.append(ring.build_acceptance())
    return release_id


def test_release_records_its_height_and_the_release_that_was_served_during_its_audit():
    ring = ObservedRing(bank_count=3)
    ring.accept_attempts(2)
    served_id = accept_release(ring)
    flagged_id = ring.accept_attempts(2)[1]
    accept_release(ring)
    ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=flagged_id)))
    accept_release(ring)

    releases = ring.evidence.build_history(ring.state).releases

    expected = [(2, None), (4, served_id), (3, served_id)]
    assert [(item.height, item.reference_id) for item in releases] == expected


def test_release_records_whether_it_was_accepted_with_a_shortfall():
    ring = ObservedRing(bank_count=3)
    for shortfall in ("", "quality index is 0.1 below"):
        ring.accept_attempts(2)
        ring.open_vote(release=True)
        ring.append(ring.build_acceptance().model_copy(update={"shortfall": shortfall}))

    releases = ring.evidence.build_history(ring.state).releases

    assert [item.has_shortfall for item in releases] == [False, True]
