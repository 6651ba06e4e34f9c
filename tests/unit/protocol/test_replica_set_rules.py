"""The ledger's rules for changes of the replicas, and the checker's own."""

import json

import pytest

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.bench.history.replica_checks import check_replica_changes
from ringvet.consortium.authority import Authority
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import parse_snapshot
from ringvet.protocol.replica_set import ReplicasRestored
from ringvet.protocol.validation import InvalidRecordError
from tests.support.replica_sets import add_fourth_replica, build_change, build_set
from tests.support.ring_driver import REPLICAS, RingDriver, get_member


def build_acceptance(ring, *signers):
    return ring.build_acceptance(receipts=tuple(map(ring.build_attestation, signers)))


def test_replica_counts_in_the_receipt_quorum_only_between_promotion_and_removal():
    ring = RingDriver(4)
    ring.open_vote()
    ring.append(build_change(ring, REPLICAS, ["replica-3"]))
    with pytest.raises(InvalidRecordError, match="not an active member"):
        ring.append(build_acceptance(ring, "replica-0", "replica-3"))

    ring.append(build_change(ring, [*REPLICAS, "replica-3"]))
    with pytest.raises(InvalidRecordError, match="2 storage receipts, 3 required"):
        ring.append(build_acceptance(ring, "replica-0", "replica-3"))

    ring.append(build_change(ring, ["replica-0", "replica-2", "replica-3"]))
    with pytest.raises(InvalidRecordError, match="not an active member"):
        ring.append(build_acceptance(ring, "replica-0", "replica-1"))
    ring.append(build_acceptance(ring, "replica-0", "replica-3"))

    assert parse_snapshot(ring.state.model_dump_json().encode()).replica_set.cluster_revision == 3
    assert [*check_replica_changes(ring.parse_entries())] == []


@pytest.mark.parametrize(
    ("voter_names", "joining_names", "overrides", "message", "checker_message"),
    [
        ([*REPLICAS, "replica-4"], [], {}, "must be admitted and catch up", "never joined"),
        (REPLICAS[:2], ["replica-4"], {}, "exactly one", "changes 2 replicas"),
        (REPLICAS, [], {}, "exactly one", "changes 0 replicas"),
        (REPLICAS, ["replica-3"], {}, "is taken", "again"),
        (REPLICAS[:2], [], {"revision": 3}, "does not follow", "older set"),
        (REPLICAS[:2], [], {"authority": Authority.create()}, "not signed", "no authority"),
        (REPLICAS[:2], [], {"cluster_revision": 3}, "cluster_revision is 3", None),
        (REPLICAS[:2], [], {"removed_names": ["replica-2"]}, "lacks 'replica-3'", None),
        (REPLICAS[:2], [], {"removed_names": ["replica-3"]}, "lacks 'replica-2'", None),
        (REPLICAS[:1], [], {}, "at least 2", None),
        (REPLICAS, ["bank-00"], {}, "one replica's certificate", None),
        (REPLICAS[:2], REPLICAS[:1], {}, "one replica's certificate", None),
    ],
)
def test_invalid_change_is_refused_and_found_if_planted(
    voter_names, joining_names, overrides, message, checker_message
):
    ring = RingDriver(4)
    add_fourth_replica(ring)
    ring.append(build_change(ring, REPLICAS))
    entry = ring.build_entry(build_change(ring, voter_names, joining_names, **overrides))

    with pytest.raises(InvalidRecordError, match=message):
        ring.append_entry(entry)
    if checker_message:
        (violation,) = check_replica_changes([*ring.parse_entries(), json.loads(entry.to_bytes())])
        assert checker_message in violation.description


def test_second_of_two_concurrent_changes_is_refused():
    ring = RingDriver(4)
    later = build_change(ring, REPLICAS[:2], revision=2, cluster_revision=2)
    ring.append(build_change(ring, REPLICAS, ["replica-3"]))

    with pytest.raises(InvalidRecordError, match="another change of the replicas came first"):
        ring.append(later)


def test_leader_that_an_old_ledger_lacks_records_the_set_in_force():
    ring, voter_names = RingDriver(4), ["replica-2", "replica-3", "replica-4"]

    def build_entry(signer, certificate_name):
        record = ReplicasRestored(
            replica_set=build_set(ring.state, voter_names),
            leader_certificate=get_member(certificate_name).certificate,
        )
        return ring.build_entry(record, signer)

    with pytest.raises(InvalidRecordError, match="not a voting replica"):
        ring.append_entry(build_entry("replica-0", "replica-0"))
    with pytest.raises(InvalidRecordError, match="not an active member"):
        ring.append_entry(build_entry("replica-5", "replica-4"))
    ring.append_entry(build_entry("replica-4", "replica-4"))

    assert ring.state.list_members(Role.REPLICA) == voter_names
    assert ring.state.members["replica-0"].status == "removed"
    assert check_ledger(ring.parse_entries())[1] == []


def test_restored_ledger_does_not_admit_a_replica_that_joined_and_left_after_its_backup():
    lost_ring, ring = RingDriver(4), RingDriver(4)
    add_fourth_replica(lost_ring)
    lost_ring.append(build_change(lost_ring, REPLICAS))
    certificate = get_member(REPLICAS[0]).certificate
    ring.append(
        ReplicasRestored(replica_set=lost_ring.state.replica_set, leader_certificate=certificate)
    )
    entry = ring.build_entry(build_change(ring, REPLICAS, ["replica-3"]))

    with pytest.raises(InvalidRecordError, match="'replica-3' is taken"):
        ring.append_entry(entry)
    (violation,) = check_replica_changes([*ring.parse_entries(), json.loads(entry.to_bytes())])
    assert "again" in violation.description
