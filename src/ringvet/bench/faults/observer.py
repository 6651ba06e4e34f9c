"""A client that keeps reading from every replica while faults run, and records the answers."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

import grpc

from ringvet.bench.history.events import EventWriter
from ringvet.concurrency import ChangeNotifier, run_for_each
from ringvet.consortium.config import ReplicaAddress
from ringvet.errors import RingvetError
from ringvet.protocol.state import RingState
from ringvet.protocol.status import ReplicaStatus
from ringvet.simulation.cluster import LocalCluster
from ringvet.transport.client import ClusterUnavailableError, RingClient

POLL_INTERVAL_SECONDS = 0.2
CONDITION_INTERVAL_SECONDS = 0.02
STALL_TIMEOUT_SECONDS = 180.0


class RingStalledError(RingvetError):
    """The ring did not reach an expected state."""


class RingObserver:
    """It bypasses the emulated links, so it also questions replicas that are cut off."""

    def __init__(self, cluster: LocalCluster, writer: EventWriter) -> None:
        self.statuses: dict[str, ReplicaStatus] = {}
        self.status_times: dict[str, float] = {}
        """When the request that each status answers was sent."""
        self.latest_state: RingState | None = None
        self.undone_turn_count = 0
        """Turns that flags of old turns and of banks took out, which is no sign of a stall."""
        self.flagged_turn_count = 0
        """Turns that any of the operator's flags took out. Automatic rollbacks do not count."""
        self.address_changes = ChangeNotifier()
        self._cluster, self._writer = cluster, writer

    @property
    def state(self) -> RingState:
        assert self.latest_state is not None
        return self.latest_state

    def count_turns(self) -> int:
        return self.state.tip.height + self.undone_turn_count

    def get_leader(self) -> str | None:
        leaders = [status for status in self.statuses.values() if status.is_leader]
        return max(leaders, key=lambda status: status.ledger_length).name if leaders else None

    def has_caught_up(self, replica: str, since: float) -> bool:
        """Return whether replica has reported, after since, that it lacks nothing."""
        status = self.statuses.get(replica)
        is_complete = status is not None and status.is_ready and not status.missing_object_count
        return is_complete and self.status_times[replica] > since

    async def run(self) -> None:
        async def poll_replica(item: ReplicaAddress) -> None:
            try:
                await self._poll(item.name, item.address)
            finally:
                self.statuses.pop(item.name, None)

        await run_for_each(poll_replica, lambda: self._cluster.addresses, self.address_changes)

    async def _poll(self, replica: str, address: str) -> None:
        credentials = self._cluster.operator_config.load_credentials()
        async with RingClient({replica: address}, credentials) as client:
            while True:
                try:
                    start_time = time.time()
                    self.statuses[replica] = await client.get_status(replica)
                    self.status_times[replica] = start_time
                    await self._read_state(client, replica)
                except grpc.aio.AioRpcError:
                    self.statuses.pop(replica, None)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _read_state(self, client: RingClient, replica: str) -> None:
        with suppress(ClusterUnavailableError):
            start_time = time.time()
            state = await client.get_state(timeout_seconds=0)
            self._writer.record(
                "state_read",
                process=f"a client of {replica}",
                start_time=start_time,
                length=state.length,
                hash=state.head_hash,
                release_id=state.release.id if state.release else None,
                experts=state.list_experts(state.release.id if state.release else None),
            )
            self.update_state(state)

    def update_state(self, state: RingState) -> None:
        previous = self.latest_state
        if previous and state.length <= previous.length:
            return
        if previous and state.command_ids[-1:] != previous.command_ids[-1:]:
            self.flagged_turn_count += max(0, previous.tip.height - state.tip.height)
        self.latest_state = state

    async def wait_until(
        self,
        subject: str,
        predicate: Callable[[], object],
        timeout_seconds: float = STALL_TIMEOUT_SECONDS,
    ) -> None:
        """Raise RingStalledError, with each replica's activity, unless predicate becomes true."""
        deadline = time.monotonic() + timeout_seconds
        while self.latest_state is None or not predicate():
            self._cluster.raise_failure()
            if time.monotonic() > deadline:
                activities = "; ".join(
                    f"{name} is {status.activity.describe()}"
                    for name, status in sorted(self.statuses.items())
                )
                raise RingStalledError(f"no {subject} within {timeout_seconds} s: {activities}")
            await asyncio.sleep(CONDITION_INTERVAL_SECONDS)

    async def wait_for_turns(self, turn_count: int) -> None:
        """Wait until turn_count more deltas are in the lineage."""
        await self.wait_until("ring state", lambda: True)
        expected_count = self.count_turns() + turn_count
        await self.wait_until(
            f"lineage of {expected_count} turns", lambda: self.count_turns() >= expected_count
        )

    async def wait_for_lap(self, lap: int) -> None:
        """Wait until the next turn is in lap or later. A new ring has no slots yet."""
        await self.wait_until(
            f"lap {lap}", lambda: self.state.slots and self.state.slots[0].lap >= lap
        )

    async def wait_for_replicas(self, replicas: list[str]) -> None:
        since = time.time()
        await self.wait_until(
            f"recovery of {', '.join(replicas)}",
            lambda: all(self.has_caught_up(replica, since) for replica in replicas),
        )
