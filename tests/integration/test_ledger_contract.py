"""One contract for the embedded ledger (1 replica) and the etcd ledger (3 replicas)."""

import asyncio
import os

import pytest

from ringvet.ledger.ledger import MAX_ENTRY_BYTES, LeadershipLostError
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster

pytestmark = pytest.mark.parametrize("replica_count", [1, 3], ids=["sqlite", "etcd"])


@run_in_event_loop
async def test_every_reader_sees_every_entry_once_in_order(tmp_path, replica_count):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        reader = cluster.ledgers[cluster.names[-1]]
        await cluster.append("a", 3)

        async def collect_entries():
            stream = reader.watch(2)
            return [await anext(stream) for _ in range(98)]

        watched = asyncio.create_task(collect_entries())
        await cluster.append("a", 97)

        assert await watched == cluster.entries[2:]
        assert await reader.read(10, 5) == cluster.entries[10:15]
        assert await reader.read(100, 5) == []
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_only_the_current_term_appends_and_only_at_the_end(tmp_path, replica_count):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        first_ledger, second_name = cluster.ledgers["a"], cluster.names[-1]
        first = await first_ledger.acquire_leadership()
        await first.append(0, b"first")
        assert await first_ledger.get_leader() == "a"
        acquisition = asyncio.create_task(cluster.ledgers[second_name].acquire_leadership())
        await asyncio.sleep(1)
        assert not acquisition.done()

        await first.resign()
        second = await acquisition
        await first.wait_until_lost()
        with pytest.raises(LeadershipLostError):
            await first.append(1, b"deposed")
        with pytest.raises(LeadershipLostError):
            await second.append(2, b"gap")
        third = await first_ledger.acquire_leadership()
        with pytest.raises(LeadershipLostError):
            await third.append(0, b"overwrite")

        cluster.entries.append(b"first")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_largest_entries_survive_a_restart_of_every_replica(tmp_path, replica_count):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        leadership = await cluster.ledgers["a"].acquire_leadership()
        with pytest.raises(ValueError, match="limit"):
            await leadership.append(0, bytes(MAX_ENTRY_BYTES + 1))
        for index in range(10):
            cluster.entries.append(os.urandom(MAX_ENTRY_BYTES))
            await leadership.append(index, cluster.entries[-1])
        await leadership.resign()
        await cluster.append("a")  # A replica parses its last entry when it starts.
        await cluster.check_entries(cluster.names)

        await cluster.kill(cluster.names)
        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)
