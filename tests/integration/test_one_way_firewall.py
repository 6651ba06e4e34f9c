"""A firewall that lets the replicas call only one follower."""

from unittest.mock import Mock

from ringvet.consortium.config import split_address
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.raft_leader_mtu import RelayedCluster, run_relayed_cluster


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
async def test_only_replica_that_can_be_called_replaces_the_leader(tmp_path):
    cluster = FirewalledCluster(tmp_path)
    ports = {item.name: split_address(item.address)[1] for item in cluster.configs["a"].replicas}
    async with run_relayed_cluster(cluster):
        old_leadership = await cluster.ledgers["a"].acquire_leadership()

        cluster.blocked_ports = ports["a"], ports["b"]

        await cluster.wait_until(lambda: cluster.ledgers["c"]._health.is_healthier_than("a"))
        assert not cluster.ledgers["b"]._health.is_healthier_than("a")
        leadership = await cluster.ledgers["c"].acquire_leadership()
        entry = cluster.create_entry("c")
        await leadership.append(entry.index, entry.to_bytes())
        await old_leadership.wait_until_lost()
        await cluster.wait_for_reason("a", "connections both to and from b, c")
