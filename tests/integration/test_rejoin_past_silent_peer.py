"""One faulty peer of five does not block the rejoin of a restarted replica."""

import asyncio
import socket
from unittest.mock import AsyncMock

import pytest

from ringvet.consortium.config import split_address
from ringvet.replica.recovery import watchdog
from ringvet.replica.recovery.member import Member
from ringvet.simulation.cluster import find_free_address
from ringvet.storage.etcd_client import EtcdClient
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import WAIT_TIMEOUT_SECONDS, run_in_event_loop, run_ledger_cluster

MAX_BARRIER_COUNT = 20


async def find_raft_leader(cluster):
    while True:
        for name, ledger in cluster.ledgers.items():
            if await ledger._member.is_raft_leader():
                return name


@pytest.mark.parametrize("is_raft_leader", [False, pytest.param(True, marks=BROKEN_PROMISE)])
@run_in_event_loop
async def test_replica_rejoins_without_the_client_port_of_one_peer(
    tmp_path, monkeypatch, is_raft_leader
):
    barrier_clients, write_barrier = [], EtcdClient.write_barrier
    prepare_join = Member.prepare_join

    async def record_barrier(client):
        await write_barrier(client)
        barrier_clients.append(client)

    async with run_ledger_cluster(tmp_path, 5) as cluster:
        await cluster.append("b", 2)
        await cluster.kill("c")
        while ((leader := await find_raft_leader(cluster)) == "a") != is_raft_leader:
            await cluster.ledgers[leader]._member.transfer_raft_leadership()
        await cluster.check_entries("abde")
        if is_raft_leader:  # An election under load must not end the fault.
            leader_id = await cluster.ledgers["a"]._member._clients["a"].get_raft_leader_id()
            monkeypatch.setattr(EtcdClient, "get_raft_leader_id", AsyncMock(return_value=leader_id))
        first, *others = cluster.configs["c"].replicas
        replicas = (first.model_copy(update={"etcd_client_address": find_free_address()}), *others)
        cluster.configs["c"] = cluster.configs["c"].model_copy(update={"replicas": replicas})
        monkeypatch.setattr(EtcdClient, "write_barrier", record_barrier)
        # Otherwise the faulty peer is left out whenever its status is the last to arrive.
        monkeypatch.setattr(Member, "prepare_join", lambda self, _: prepare_join(self, "abde"))

        await cluster.start("c")

        member = cluster.ledgers["c"]._member
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not member.is_running:
                if is_raft_leader and len(barrier_clients) > MAX_BARRIER_COUNT:
                    break
                if not is_raft_leader and await find_raft_leader(cluster) == "a":
                    await cluster.ledgers["a"]._member.transfer_raft_leadership()
                await asyncio.sleep(0.1)
        assert member.is_running, "promise: a restarted replica rejoins a running quorum"
        await cluster.check_entries("c")


@run_in_event_loop
async def test_member_that_waits_for_a_silent_peer_is_not_restarted(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 5) as cluster:
        await cluster.append("b", 2)
        silent_name = max("abde", key=lambda name: cluster.configs[name].bind_address)
        await cluster.kill(silent_name + "c")
        monkeypatch.setattr(watchdog, "FIRST_CATCH_UP_TIMEOUT_SECONDS", 8.0)
        directory = cluster.configs["c"].state_directory
        address = split_address(cluster.configs[silent_name].etcd_peer_bind_address)

        with socket.create_server(address):
            await cluster.start("c")
            member = cluster.ledgers["c"]._member
            await cluster.wait_until(lambda: member.is_running)
            first_process = member._process
            await cluster.wait_until((directory / "etcd/member/wal").exists)

            assert member._process is first_process
            await cluster.check_entries("c")
