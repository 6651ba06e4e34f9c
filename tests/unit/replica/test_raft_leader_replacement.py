"""When a replica transfers its member's Raft leadership, pauses the member, or does neither."""

import math
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from types import SimpleNamespace

import pytest

from ringvet.ledger.etcd_client import Term
from ringvet.replica.recovery.admission import PeerStatus
from ringvet.replica.recovery.health import HealthMonitor
from ringvet.replica.recovery.peers import Peers
from ringvet.replica.recovery.replicated import ReplicatedLedger
from tests.support.ledger_cluster import run_in_event_loop


@dataclass(frozen=True)
class Observation:
    """What one check of the replica finds. Checks are one heartbeat timeout apart."""

    is_raft_leader: bool = True
    can_read: bool = True
    can_write: bool = True
    is_connected: bool = True
    is_disconnection_confirmed: bool = False
    is_replication_blocked: bool = False


HEALTHY = Observation()
SLOW_DISKS = Observation(can_write=False)
SMALL_ETCD_MTU = replace(SLOW_DISKS, is_replication_blocked=True)
BLOCKED_DISKS = replace(SLOW_DISKS, can_read=False)
CPU_OVERLOAD = replace(BLOCKED_DISKS, is_connected=False)
NO_STATUSES = Observation(is_connected=False, is_disconnection_confirmed=True)
SMALL_MTU = replace(NO_STATUSES, can_write=False)
RUNNING_FOLLOWER = replace(NO_STATUSES, is_raft_leader=False)
STALLED_FOLLOWER = replace(SMALL_MTU, is_raft_leader=False)


class ScriptedReplica:
    """A stub of ReplicatedLedger and its member, peers and health monitor."""

    _timeout_seconds, _quorum, _stalled_check_count = 0, 2, 0

    def __init__(self, observations: Sequence[Observation]) -> None:
        self.actions: dict[int, str] = {}
        """By the number of the check, counted from 1."""
        self._member = self._health = self.peers = self
        self._log = SimpleNamespace(length=0)
        self._observations, self._check_count = observations, 0

    def _get_status(self) -> PeerStatus:
        if self._check_count == len(self._observations):
            raise EOFError
        self._current = self._observations[self._check_count]
        self._check_count += 1
        self._log.length += self._current.can_write
        return PeerStatus(name="a", has_quorum=self._current.can_read)

    def list_latest_statuses(self) -> list[PeerStatus]:
        return [
            PeerStatus(
                name="b",
                has_quorum=self._current.can_read,
                is_write_failing=not self._current.can_write,
            )
        ]

    def find_disconnection(self) -> str | None:
        return None if self._current.is_connected else "connections"

    def is_disconnection_confirmed(self) -> bool:
        return self._current.is_disconnection_confirmed

    async def is_raft_leader(self) -> bool:
        return self._current.is_raft_leader

    async def can_commit_write(self) -> bool:
        return self._current.can_write

    async def is_replication_blocked(self) -> bool:
        return self._current.is_replication_blocked

    async def pause_raft_leader(self) -> None:
        self.actions[self._check_count] = "pause"

    async def transfer_raft_leadership(self) -> None:
        self.actions[self._check_count] = "transfer"


CASES = {
    "small MTU": ([SMALL_MTU] * 25, {3: "pause", 9: "pause", 21: "pause"}),
    "small MTU, first large entry later": ([NO_STATUSES] * 20 + [SMALL_MTU], {21: "pause"}),
    "small MTU at a follower": ([STALLED_FOLLOWER] * 25, {}),
    "small MTU, elected again": (
        ([SMALL_MTU] * 3 + [RUNNING_FOLLOWER] * 3) * 3,
        {3: "pause", 9: "pause", 15: "pause"},
    ),
    "small MTU at every replica": (
        ([SMALL_MTU] * 6 + [RUNNING_FOLLOWER] + [STALLED_FOLLOWER] * 3) * 3,
        {3: "pause", 15: "pause"},
    ),
    "small MTU on etcd's ports": ([SMALL_ETCD_MTU] * 25, {3: "pause", 9: "pause", 21: "pause"}),
    "large entries on a slow link": (([SMALL_ETCD_MTU] * 2 + [HEALTHY]) * 8, {}),
    "slow disks": ([SLOW_DISKS] * 25, {}),
    "blocked disks": ([BLOCKED_DISKS] * 10, {3: "transfer", 9: "transfer"}),
    "CPU overload": (([CPU_OVERLOAD] * 4 + [HEALTHY]) * 5, {}),
}


@pytest.mark.parametrize(("observations", "expected_actions"), CASES.values(), ids=CASES)
@run_in_event_loop
async def test_raft_leader_is_replaced_only_on_lasting_evidence(observations, expected_actions):
    replica = ScriptedReplica(observations)

    with suppress(EOFError):
        await ReplicatedLedger._replace_isolated_raft_leader(replica)

    assert replica.actions == expected_actions


@pytest.mark.parametrize(
    ("leadership", "reachable_names", "caller_count", "expected"),
    [
        pytest.param(object(), (), 1, None, id="leader_with_a_caller"),
        pytest.param(object(), ("c",), 0, "connections", id="leader_without_callers"),
        pytest.param(None, ("b",), 0, None, id="follower_that_calls_the_leader"),
        pytest.param(None, ("c",), 1, "connections", id="follower_that_calls_a_follower"),
        pytest.param(None, (), 0, "connections", id="isolated_follower"),
    ],
)
def test_only_calls_to_the_leader_leave_a_replica_ready(
    leadership, reachable_names, caller_count, expected
):
    ledger = object.__new__(ReplicatedLedger)
    ledger._scrub_error = None
    ledger._wait_reason, ledger._log = None, SimpleNamespace(write_error=None)
    ledger._backend = SimpleNamespace(leadership=leadership)
    ledger.peers = object.__new__(Peers)
    ledger.peers._peers = {
        name: SimpleNamespace(
            status=PeerStatus(name=name, term=term),
            request_time=math.inf if name in reachable_names else -math.inf,
            failure_count=0,
            inbound_time=-math.inf,
            call_time=math.inf if index < caller_count else -math.inf,
        )
        for index, (name, term) in enumerate([("b", Term(replica="b", nonce="")), ("c", None)])
    }
    ledger._stalled_check_count, ledger._timeout_seconds = 0, 2
    ledger._health = HealthMonitor("a", 3, None, ledger.peers, lambda: True, lambda: True, 2)
    ledger._health.is_disconnection_confirmed = lambda: True
    ledger._health.find_impairment = lambda: "connections"
    assert ledger.get_wait_reason() == expected
