"""Too small a path MTU at the replica whose etcd member is the Raft leader."""

import asyncio

import pytest

from tests.support.ledger_cluster import (
    run_in_event_loop,
    run_ledger_cluster,
)
from tests.support.raft_leader_mtu import (
    RelayedCluster,
    run_relayed_cluster,
)

STALL_TIMEOUT_SECONDS = 90


@run_in_event_loop
async def test_majority_appends_while_large_packets_of_the_raft_leader_are_dropped(tmp_path):
    async with run_relayed_cluster(RelayedCluster(tmp_path)) as cluster:
        faulty_name = cluster.faulty_name = await cluster.get_raft_leader_name()
        healthy_names = [name for name in cluster.names if name != faulty_name]

        await asyncio.wait_for(cluster.append(healthy_names[0], 3), STALL_TIMEOUT_SECONDS)

        await cluster.check_entries(healthy_names)
        await cluster.wait_until(cluster.ledgers[faulty_name].get_wait_reason)


@pytest.mark.parametrize("is_cancelled", [False, True])
@run_in_event_loop
async def test_paused_member_resumes_without_admission(tmp_path, is_cancelled):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.kill("c")
        await cluster.append("a")
        member, pid = cluster.ledgers["a"]._member, cluster.get_etcd_pid("a")

        task = asyncio.create_task(member._process.pause_execution(duration_seconds=1))
        await asyncio.sleep(0)
        assert member.is_paused
        if is_cancelled:
            task.cancel()
        await asyncio.wait([task])

        await cluster.append("b")
        await cluster.check_entries("ab")
        assert not member.is_paused
        assert cluster.get_etcd_pid("a") == pid
