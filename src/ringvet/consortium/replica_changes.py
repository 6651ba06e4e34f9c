"""The operator's side of admitting, promoting, moving and removing replicas.

The checks here only keep the ring available. The replicas themselves keep a change from losing
data: see replica/replica_sets.py.
"""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress

from ringvet.consortium.authority import Authority
from ringvet.consortium.config import ClientConfig
from ringvet.consortium.connection import call_ring, submit_command
from ringvet.consortium.documents import SigningRequest
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.replica_set import (
    MAX_REPLICA_COUNT,
    MIN_VOTER_COUNT,
    ChangeReplicas,
    ReplicaSet,
)
from ringvet.protocol.replica_set_rules import SINGLE_REPLICA_FAULT
from ringvet.protocol.state import RingState
from ringvet.protocol.status import ReplicaStatus
from ringvet.protocol.voting import get_majority
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError, RingClient

POLL_INTERVAL_SECONDS = 0.2
MOVE_TIMEOUT_SECONDS = 10.0
ROSTER_TIMEOUT_SECONDS = 10.0
SWITCH_TIMEOUT_SECONDS = 300.0


async def _fetch_state(client: RingClient) -> RingState:
    """Return the state, once the roster has its replicas' keys or a timeout has passed."""
    state, roster = await client.get_state(), client.credentials.roster
    with suppress(TimeoutError):
        async with asyncio.timeout(ROSTER_TIMEOUT_SECONDS):
            names = {*state.list_members(Role.REPLICA), *state.replica_set.joining_names}
            await roster.changes.wait_until(lambda: names <= roster.certificates.keys())
    return state


def _describe_problem(status: ReplicaStatus | None, ledger_length: int) -> str | None:
    if status is None:
        return "does not answer"
    if not status.is_ready:
        return f"is {status.activity.describe()}"
    if status.ledger_length < ledger_length:
        return f"has {status.ledger_length:,} of {ledger_length:,} ledger entries"
    return f"lacks {status.missing_object_count:,} objects" if status.missing_object_count else None


def _require_healthy(
    config: ClientConfig, names: Sequence[str], count: int, state: RingState, timeout_seconds: float
) -> None:
    """Raise RequestRefusedError unless count of names are up, and have caught up with state."""

    async def wait_for_replicas(client: RingClient) -> None:
        deadline, caught_up = time.monotonic() + timeout_seconds, set[str]()
        while True:
            statuses = await client.get_statuses()
            problems = {name: _describe_problem(statuses.get(name), state.length) for name in names}
            # In a busy ring, each replica lacks the newest object for a moment.
            caught_up |= {name for name in names if not problems[name]}
            caught_up &= {name for name, item in statuses.items() if item and item.is_ready}
            if len(caught_up) >= count:
                return
            if time.monotonic() >= deadline:
                causes = "; ".join(f"{n} {problems[n]}" for n in names if n not in caught_up)
                raise RequestRefusedError(
                    f"the change would stop the ring, so nothing was changed: {causes}. It needs "
                    f"{count} of {', '.join(names)} to be healthy."
                )
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    call_ring(config, wait_for_replicas)


def _require_free_address(client: RingClient, request: SigningRequest) -> None:
    for name, address in client.addresses.items():
        if name != request.name and address == request.address:
            raise RequestRefusedError(f"{address} is the address of {name}")


def _get_replica_status(state: RingState, name: str) -> str:
    if name not in state.members or state.members[name].identity.role is not Role.REPLICA:
        raise RequestRefusedError(f"{name!r} is not a replica; `ringvet member list` shows them")
    return state.members[name].status


def _submit_set(
    config: ClientConfig,
    authority: Authority,
    state: RingState,
    voter_names: Sequence[str],
    joining_names: Sequence[str],
    new_certificate: str | None = None,
) -> ReplicaSet:
    roster, previous = config.load_credentials().roster, state.replica_set
    certificates, names = roster.certificates, {*voter_names, *joining_names}
    previous_names = {*state.list_members(Role.REPLICA), *previous.joining_names}
    # After a restore from an old backup, only the roster may know of a removal.
    removed_names = {*previous.removed_names, *roster.replica_set.removed_names}
    if (returned := names & removed_names) and not names < previous_names:
        name = min(returned)
        advice = f". Repeat `ringvet member remove {name}` first" if name in previous_names else ""
        raise RequestRefusedError(f"{name!r} was removed for good{advice}")
    if new_certificate:
        certificates[parse_certificate(new_certificate).name] = new_certificate
    if not certificates.keys() >= names:
        raise RequestRefusedError(
            f"{config.kit_directory} lacks the replicas' certificates. Make it writable, and "
            "repeat the command."
        )
    revision = max(previous.revision + 1, time.time_ns() // 1_000_000)
    is_same_cluster = set(voter_names) == set(state.list_members(Role.REPLICA))
    unsigned = ReplicaSet(
        revision=revision,
        cluster_revision=previous.cluster_revision if is_same_cluster else revision,
        voter_names=tuple(voter_names),
        joining_names=tuple(joining_names),
        removed_names=tuple(sorted(removed_names | (previous_names - names))),
        certificates=tuple(certificates[name] for name in (*voter_names, *joining_names)),
    )
    replica_set = authority.sign_replica_set(unsigned)
    submit_command(
        config, ChangeReplicas(previous_revision=previous.revision, replica_set=replica_set)
    )
    return replica_set


def _wait_until_in_force(config: ClientConfig, replica_set: ReplicaSet) -> None:
    """Return once the roster has replica_set, and a replica leads with a current ledger."""

    async def wait_for_leader(client: RingClient) -> None:
        deadline, roster = time.monotonic() + SWITCH_TIMEOUT_SECONDS, client.credentials.roster
        while time.monotonic() < deadline:
            if roster.replica_set.revision >= replica_set.revision:
                statuses = (await client.get_statuses()).values()
                if any(item and item.is_leader and item.is_ready for item in statuses):
                    return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise ClusterUnavailableError(
            "the change is in the ledger, and the ring resumes by itself once "
            f"{', '.join(replica_set.voter_names)} are all up."
        )

    call_ring(config, wait_for_leader)


def admit_replica(
    config: ClientConfig, authority: Authority, request: SigningRequest, certificate: str
) -> ReplicaSet:
    """Let a new replica copy the ledger and the objects. Return the set for its grant."""

    async def fetch_checked_state(client: RingClient) -> RingState:
        state = await _fetch_state(client)
        _require_free_address(client, request)
        return state

    state = call_ring(config, fetch_checked_state)
    voter_names, joining_names = state.list_members(Role.REPLICA), state.replica_set.joining_names
    if member := state.members.get(request.name):
        if member.status == "removed" or member.identity.public_key != request.signing_key:
            raise RequestRefusedError(f"the name {request.name!r} is taken")
        _wait_until_in_force(config, state.replica_set)
        return state.replica_set
    if len(voter_names) == 1:
        raise RequestRefusedError(SINGLE_REPLICA_FAULT)
    if len(voter_names) + len(joining_names) >= MAX_REPLICA_COUNT:
        raise RequestRefusedError(f"a ring has at most {MAX_REPLICA_COUNT} replicas")
    joining_names += (request.name,)
    return _submit_set(config, authority, state, voter_names, joining_names, certificate)


def change_replica(
    config: ClientConfig, authority: Authority, name: str, is_removal: bool, timeout_seconds: float
) -> ReplicaSet:
    """Promote or remove the replica name, and return the set once it is in force.

    Every voter of that set gets timeout_seconds to be healthy, since its first start needs all.
    """
    state = call_ring(config, _fetch_state)
    status, replica_set = _get_replica_status(state, name), state.replica_set
    if status == "removed" and not is_removal:
        raise RequestRefusedError(f"{name!r} was removed for good")
    if status != ("removed" if is_removal else "active"):
        voter_names = [item for item in state.list_members(Role.REPLICA) if item != name]
        voter_names += [] if is_removal else [name]
        joining_names = [item for item in replica_set.joining_names if item != name]
        if len(voter_names) < MIN_VOTER_COUNT:
            raise RequestRefusedError(f"at least {MIN_VOTER_COUNT} replicas must remain")
        if voter_names != state.list_members(Role.REPLICA):
            _require_healthy(config, voter_names, len(voter_names), state, timeout_seconds)
        replica_set = _submit_set(config, authority, state, voter_names, joining_names)
    _wait_until_in_force(config, replica_set)
    return replica_set


def require_safe_move(config: ClientConfig, request: SigningRequest) -> None:
    """Raise RequestRefusedError unless the ring keeps its quorum while that replica moves."""

    async def fetch_checked_state(client: RingClient) -> RingState:
        state = await client.get_state()
        _require_free_address(client, request)
        return state

    state = call_ring(config, fetch_checked_state)
    _get_replica_status(state, request.name)
    voter_names = state.list_members(Role.REPLICA)
    is_moved = state.members[request.name].identity.public_key == request.signing_key
    if request.name in voter_names and len(voter_names) > 1 and not is_moved:
        other_names = [name for name in voter_names if name != request.name]
        if len(other_names) < (quorum := get_majority(len(voter_names))):
            raise RequestRefusedError("a ring of 2 replicas stops while one moves. Add one first.")
        _require_healthy(config, other_names, quorum, state, MOVE_TIMEOUT_SECONDS)


def is_replica(config: ClientConfig, name: str) -> bool:
    """Return whether name is or was a replica, by the roster, which needs no quorum."""

    async def look_up_name(client: RingClient) -> bool:
        return name in client.addresses or name in client.credentials.roster.identities

    return call_ring(config, look_up_name)
