"""One faulty peer of five does not block the rejoin of a restarted replica."""

import socket
from unittest.mock import AsyncMock

import pytest

from ringvet.consortium.config import split_address
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.replica.recovery import watchdog
from ringvet.replica.recovery.etcd_supervisor import EtcdSupervisor
from ringvet.simulation.cluster import find_free_address
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster


async def find_raft_leader(cluster):
    while True:
        for name, ledger in cluster.ledgers.items():
            if await ledger._member.is_raft_leader():
                return name


@pytest.mark.parametrize("is_raft_leader", [False, True])
@run_in_event_loop
async def test_replica_rejoins_without_the_client_port_of_one_peer(
    tmp_path, monkeypatch, is_raft_leader
):
    prepare_join = EtcdSupervisor.prepare_join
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
        # Otherwise the faulty peer is left out whenever its status is the last to arrive.
        monkeypatch.setattr(
            EtcdSupervisor,
            "prepare_join",
            lambda self, _, discard_log: prepare_join(self, "abde", discard_log),
        )

        await cluster.start("c")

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
