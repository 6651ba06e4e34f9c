"""Too small a path MTU on the etcd ports of the Raft leader, while its replica port is intact."""

import asyncio
from contextlib import suppress

from tests.integration.test_raft_leader_mtu import TIMEOUTS, RelayedCluster, run_relayed_cluster
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop

pytestmark = BROKEN_PROMISE

APPEND_TIMEOUT_SECONDS = 10 * TIMEOUTS.heartbeat_timeout_seconds
FAULT_COUNT = 4
"""On a loaded machine, a spontaneous election can end one stall."""


class EtcdRelayedCluster(RelayedCluster):
    async def _start_relay(self, stack, source, target, address, port=0):
        if source and address in {replica.address for replica in self.configs[source].replicas}:
            return address
        return await super()._start_relay(stack, source, target, address, port)


@run_in_event_loop
async def test_majority_appends_while_only_large_etcd_packets_are_dropped(tmp_path):
    async with run_relayed_cluster(EtcdRelayedCluster(tmp_path)) as cluster:
        expected_count = len(cluster.entries) + 3 * FAULT_COUNT
        with suppress(TimeoutError):
            for _ in range(FAULT_COUNT):
                async with asyncio.timeout(APPEND_TIMEOUT_SECONDS):
                    cluster.faulty_name = await cluster.get_raft_leader_name()
                    await cluster.append(min(set(cluster.names) - {cluster.faulty_name}), 3)

    assert len(cluster.entries) == expected_count, "promise: a majority keeps the ring running"
