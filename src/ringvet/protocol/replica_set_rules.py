"""When the set of replicas may change, and what a change does to the ring state."""

from ringvet.protocol.identity import (
    InvalidCertificateError,
    Role,
    parse_certificate,
    verify_certificate,
)
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.replica_set import MIN_VOTER_COUNT, ChangeReplicas, ReplicaSet
from ringvet.protocol.state import Member, RingState

SINGLE_REPLICA_FAULT = (
    "a ring that was founded with one replica has no etcd, and cannot change its replicas"
)


def find_set_fault(state: RingState, replica_set: ReplicaSet) -> str | None:
    """Return why replica_set cannot follow that of state, however much they differ."""
    names = replica_set.names
    if not replica_set.is_signed_by_root(state.root_certificate):
        return "the set of replicas is not signed by this consortium's authority"
    if replica_set.revision <= state.replica_set.revision:
        return f"revision {replica_set.revision} does not follow {state.replica_set.revision}"
    try:
        pems = replica_set.certificates
        identities = [verify_certificate(pem, state.root_certificate) for pem in pems]
    except InvalidCertificateError as error:
        return str(error)
    certified = [(item.name, item.role) for item in identities]
    if certified != [(name, Role.REPLICA) for name in dict.fromkeys(names)] or len(pems) != len(
        names
    ):
        return "the set needs one replica's certificate for each of its names"
    for name in names:
        if name in state.members and state.members[name].identity.role is not Role.REPLICA:
            return f"the name {name!r} is taken"
    if len(replica_set.voter_names) < MIN_VOTER_COUNT:
        return f"at least {MIN_VOTER_COUNT} replicas must remain"
    return None


def find_change_fault(state: RingState, action: ChangeReplicas) -> str | None:
    old, new = state.replica_set, action.replica_set
    old_voters, new_voters = set(state.list_members(Role.REPLICA)), set(new.voter_names)
    old_joining, new_joining = set(old.joining_names), set(new.joining_names)
    if not state.has_rule(LedgerRule.REPLICA_CHANGES):
        return f"the ledger has version {state.version}"
    if len(old_voters) == 1:
        return SINGLE_REPLICA_FAULT
    if action.previous_revision != old.revision:
        return "another change of the replicas came first. Repeat the command."
    if fault := find_set_fault(state, new):
        return fault
    if len((old_voters ^ new_voters) | (old_joining ^ new_joining)) != 1:
        return "a change must admit, promote or remove exactly one replica"
    if names := (new_joining - old_joining) & {*state.members, *old.removed_names}:
        return f"the name {min(names)!r} is taken"
    if names := {*old.removed_names, *old_voters, *old_joining} - {*new.names, *new.removed_names}:
        return f"removed_names lacks {min(names)!r}"
    if names := new_voters - old_voters - old_joining:
        return f"{min(names)!r} must be admitted and catch up before it is promoted"
    expected = old.cluster_revision if old_voters == new_voters else new.revision
    if new.cluster_revision != expected:
        return f"cluster_revision is {new.cluster_revision}, not {expected}"
    return None


def apply_replica_set(state: RingState, replica_set: ReplicaSet) -> None:
    """A joining replica is suspended, so that it counts in no quorum and can sign nothing."""
    for identity in map(parse_certificate, replica_set.certificates):
        state.members.setdefault(identity.name, Member(identity=identity))
    for name, member in state.members.items():
        if name in replica_set.voter_names:
            state.set_status(name, "active")
        elif member.identity.role is Role.REPLICA:
            state.set_status(name, "suspended" if name in replica_set.joining_names else "removed")
    state.replica_set, state.replica_set_index = replica_set, state.length
