"""Builds signed sets of replicas for a RingDriver."""

from ringvet.protocol.identity import Role
from ringvet.protocol.replica_set import ChangeReplicas, ReplicaSet
from tests.support.ring_driver import AUTHORITY, REPLICAS, get_member


def build_set(state, voter_names, joining_names=(), authority=AUTHORITY, **overrides):
    previous = state.replica_set
    is_same_cluster = set(voter_names) == set(state.list_members(Role.REPLICA))
    known_names = {*state.list_members(Role.REPLICA), *previous.names, *previous.removed_names}
    fields = {
        "revision": previous.revision + 1,
        "cluster_revision": previous.cluster_revision if is_same_cluster else previous.revision + 1,
        "voter_names": voter_names,
        "joining_names": joining_names,
        "removed_names": sorted(known_names - {*voter_names, *joining_names}),
        "certificates": [get_member(name).certificate for name in (*voter_names, *joining_names)],
    }
    return authority.sign_replica_set(ReplicaSet(**fields | overrides))


def build_change(ring, *arguments, **overrides):
    replica_set = build_set(ring.state, *arguments, **overrides)
    previous_revision = ring.state.replica_set.revision
    return ring.build_command(
        ChangeReplicas(previous_revision=previous_revision, replica_set=replica_set)
    )


def add_fourth_replica(ring):
    ring.append(build_change(ring, REPLICAS, ["replica-3"]))
    ring.append(build_change(ring, [*REPLICAS, "replica-3"]))
