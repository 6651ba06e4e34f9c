"""A firewall that lets the replicas call only one follower."""

import asyncio
from contextlib import suppress
from unittest.mock import Mock

from ringvet.consortium.config import split_address
from tests.integration.test_raft_leader_mtu import TIMEOUTS, RelayedCluster, run_relayed_cluster
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop

pytestmark = BROKEN_PROMISE


class FirewalledCluster(RelayedCluster):
    blocked_ports = ()

    async def _forward_records(self, reader, writer, sender, receiver):
        port = writer.get_extra_info("peername")[1]

        def write_record(record):
            if sender == receiver or port not in self.blocked_ports:
                writer.write(record)

        filtered_writer = Mock(wraps=writer, write=write_record)
        await super()._forward_records(reader, filtered_writer, sender, receiver)


@run_in_event_loop
async def test_only_replica_that_can_be_called_may_replace_the_leader(tmp_path):
    cluster, may_take_over = FirewalledCluster(tmp_path), False
    ports = {item.name: split_address(item.address)[1] for item in cluster.configs["a"].replicas}
    async with run_relayed_cluster(cluster):
        health = cluster.ledgers["c"]._health
        cluster.blocked_ports = ports["a"], ports["b"]
        with suppress(TimeoutError):
            async with asyncio.timeout(10 * TIMEOUTS.heartbeat_timeout_seconds):
                await cluster.wait_until(lambda: health.is_healthier_than("a"))
                may_take_over = True
        if not cluster.ledgers["a"].get_wait_reason():
            raise RuntimeError("the firewall did not block the calls to the leader")

    assert may_take_over, "promise: a majority keeps the ring running"
