"""When a set of replicas takes effect, and what members and disks keep of it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from ringvet.consortium import replica_changes
from ringvet.consortium.authority import DEFAULT_VALIDITY, Authority
from ringvet.consortium.config import ClientConfig, ReplicaAddress
from ringvet.consortium.kits import PrivateKeys
from ringvet.consortium.replica_addresses import ReplicaAddresses
from ringvet.ledger.ledger import LeadershipLostError
from ringvet.protocol.identity import Role
from ringvet.protocol.records import LedgerRecovered
from ringvet.replica.log import RingLog
from ringvet.replica.object_index import ObjectIndex
from ringvet.replica.recovery.cluster_switch import enter_cluster, load_stored_set, mark_member_data
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.replica_sets import ReplicaSetFollower
from ringvet.transport.client import RequestRefusedError
from ringvet.transport.roster import ReplicaRoster
from tests.support.replica_sets import add_fourth_replica, build_set
from tests.support.ring_driver import AUTHORITY, REPLICAS, RingDriver, get_member


def load_roster(directory):
    root_pem = AUTHORITY.root.certificate_pem
    return ReplicaRoster(directory / "roster.json", root_pem, get_member("bank-00").certificate)


def create_ended_log():
    ring = RingDriver(4)
    add_fourth_replica(ring)
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    log.fold.state = ring.state
    return log


def test_old_cluster_appends_nothing_after_the_change():
    log, leadership = create_ended_log(), AsyncMock()

    with pytest.raises(LeadershipLostError, match="changing"):
        asyncio.run(log.append(leadership, LedgerRecovered()))
    leadership.append.assert_not_called()


@pytest.mark.parametrize(
    ("prepared_peers", "missing_digests", "is_expected"),
    [
        (["replica-1", "replica-3"], [], True),
        (["replica-1", "replica-3"], ["candidate"], True),
        (["replica-1", "replica-3"], ["accepted"], False),
        (["replica-1", "replica-9"], [], False),
        (["replica-1"], [], False),
    ],
)
def test_set_takes_effect_once_a_majority_of_its_voters_hold_every_accepted_object(
    tmp_path, prepared_peers, missing_digests, is_expected
):
    index = ObjectIndex()
    index.required, index.open_objects = {"accepted": 1}, {"candidate"}
    store = SimpleNamespace(index=index, missing=dict.fromkeys(missing_digests))
    roster = load_roster(tmp_path)
    credentials = SimpleNamespace(identity=get_member(REPLICAS[0]).identity, roster=roster)
    follower = ReplicaSetFollower(create_ended_log(), store, credentials)
    ledger = SimpleNamespace(
        list_prepared_peers=lambda _: list(prepared_peers),
        get_prepared_revision=follower.get_prepared_revision,
    )

    async def run_first_check():
        task = asyncio.create_task(follower.adopt_continuously(ledger))
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(run_first_check())
    assert bool(roster.replica_set.revision) == is_expected
    assert "replica-2" in follower.get_wait_reason(ledger)


def test_roster_keeps_only_the_newest_genuine_set(tmp_path):
    state, roster = RingDriver(4).state, load_roster(tmp_path)
    expected = build_set(state, REPLICAS[1:], ["replica-3"], revision=2)
    foreign = build_set(state, REPLICAS, authority=Authority.create(), revision=3)
    roster.add_certificates([get_member(REPLICAS[0]).certificate])
    for replica_set in (expected, build_set(state, REPLICAS), foreign):
        roster.adopt_replica_set(replica_set)

    roster = load_roster(tmp_path)
    assert roster.replica_set == expected
    assert tuple(item.name for item in roster.list_current_identities()) == expected.names
    assert roster.get_trusted_pem().decode() == "".join(map(roster.get_trust_anchor, REPLICAS[1:]))


@pytest.mark.parametrize(("follows_moves", "expected"), [(True, "second:1"), (False, "proxy:1")])
def test_newest_announced_address_replaces_the_configured_one(tmp_path, follows_moves, expected):
    certificates = [
        AUTHORITY.issue_certificate(
            PrivateKeys().create_request("a", Role.REPLICA, f"{host}:1"),
            DEFAULT_VALIDITY,
            announces_address=host != "unannounced",
        )
        for host in ("first", "second", "unannounced")
    ]
    replica = ReplicaAddress(name="a", address="proxy:1", follows_moves=follows_moves)
    config, roster = ClientConfig(kit_directory=tmp_path, replicas=[replica]), load_roster(tmp_path)
    addresses = ReplicaAddresses(config, roster)
    assert dict(addresses) == {"a": "proxy:1"}

    roster.add_certificates(reversed(certificates))
    assert dict(addresses) == {"a": expected}


def test_etcd_data_is_set_aside_only_for_other_voters(tmp_path):
    state, layout = RingDriver(4).state, StateLayout(tmp_path)
    (tmp_path / "etcd").mkdir()
    enter_cluster(layout, build_set(state, REPLICAS, ["replica-3"]))
    assert (tmp_path / "etcd").exists()

    enter_cluster(layout, smaller := build_set(state, REPLICAS[:2]))
    assert not (tmp_path / "etcd").exists()
    assert not layout.discarded_log_marker_path.exists()  # A log that was lost still counts.
    assert load_stored_set(layout) == smaller

    mark_member_data(layout, smaller)
    enter_cluster(layout, smaller)
    assert (tmp_path / "etcd").exists()


def test_operator_signs_no_set_that_brings_back_a_replica_that_its_roster_knows_removed(
    tmp_path, monkeypatch
):
    """The ledger is from before the removal of replica-0."""
    state, roster = RingDriver(4).state, load_roster(tmp_path)
    roster.add_certificates(get_member(name).certificate for name in (*REPLICAS, "replica-3"))
    roster.adopt_replica_set(build_set(state, REPLICAS[1:]))
    config = SimpleNamespace(load_credentials=lambda: SimpleNamespace(roster=roster))
    monkeypatch.setattr(replica_changes, "submit_command", lambda *_: None)

    with pytest.raises(RequestRefusedError, match="member remove replica-0"):
        replica_changes._submit_set(config, AUTHORITY, state, REPLICAS, ["replica-3"])
    replica_set = replica_changes._submit_set(config, AUTHORITY, state, REPLICAS[1:], [])

    assert replica_set.removed_names == REPLICAS[:1]


def test_etcd_directory_that_is_restored_from_an_earlier_cluster_counts_as_lost(tmp_path):
    state, layout = RingDriver(4).state, StateLayout(tmp_path)
    earlier, later = build_set(state, REPLICAS[:2]), build_set(state, REPLICAS[1:], revision=2)
    later = later.model_copy(update={"cluster_revision": 2})
    enter_cluster(layout, earlier)
    mark_member_data(layout, earlier)
    enter_cluster(layout, later)
    mark_member_data(layout, later)
    enter_cluster(layout, later)
    assert (tmp_path / "etcd").exists()

    (tmp_path / "etcd").rename(tmp_path / "lost")
    (tmp_path / "etcd.previous-replicas").rename(tmp_path / "etcd")
    enter_cluster(layout, later)

    assert not (tmp_path / "etcd").exists()
    assert not layout.discarded_log_marker_path.exists()
