"""Too small a path MTU on the etcd ports of the Raft leader, while its replica port is intact."""

import asyncio
from unittest.mock import patch

import pytest

from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.recovery.replicated import STALLED_WRITE_REASON
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.support.raft_leader_mtu import TIMEOUTS, RelayedCluster, run_relayed_cluster

APPEND_TIMEOUT_SECONDS = 10 * TIMEOUTS.heartbeat_timeout_seconds
FAULT_COUNT = 4
"""On a loaded machine, a spontaneous election can end one stall."""


class EtcdRelayedCluster(RelayedCluster):
    async def _start_relay(self, stack, source, target, address, port=0):
        if source and address in {replica.address for replica in self.configs[source].replicas}:
            return address
        return await super()._start_relay(stack, source, target, address, port)


@pytest.mark.parametrize("repetition", range(FAULT_COUNT))
@run_in_event_loop
async def test_majority_appends_while_only_large_etcd_packets_are_dropped(tmp_path, repetition):
    async with run_relayed_cluster(EtcdRelayedCluster(tmp_path)) as cluster:
        faulty_name = cluster.faulty_name = await cluster.get_raft_leader_name()
        healthy_names = [name for name in cluster.names if name != faulty_name]

        await asyncio.wait_for(cluster.append(healthy_names[0], 3), APPEND_TIMEOUT_SECONDS)

        await cluster.check_entries(healthy_names)


@run_in_event_loop
async def test_every_replica_reports_an_append_that_does_not_commit(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        client, error = cluster.ledgers["a"]._backend.client, LedgerUnavailableError("timeout")
        with patch.object(client, "append_entries", side_effect=error):
            append = asyncio.create_task(cluster.append("a"))
            for name in cluster.names:
                await cluster.wait_for_reason(name, STALLED_WRITE_REASON)

        await append
        await cluster.check_entries(cluster.names)
