"""Each join gets a new etcd member id, and no interruption of it shrinks the quorum."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.etcd_membership import replace_member
from ringvet.protocol.voting import get_majority
from ringvet.simulation.cluster import find_free_address
from tests.support.etcd_programs import TESTED_RELEASES, select_etcd_release
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster


async def list_member_ids(cluster):
    async with connect_etcd(cluster, "a") as channel:
        return {member.member_id for member in await EtcdClient(channel).list_members()}


async def interrupt_join(cluster, monkeypatch, name):
    """Kill the replica name between the removal of its member and the addition of the next."""
    is_removed = asyncio.Event()

    async def block_addition(*_):
        is_removed.set()
        await asyncio.Event().wait()

    await cluster.kill(name)
    with monkeypatch.context() as patch:
        patch.setattr(EtcdClient, "add_member", block_addition)
        await cluster.start(name)
        await is_removed.wait()
        await cluster.kill(name)
    assert len(await list_member_ids(cluster)) == len(cluster.names) - 1


@TESTED_RELEASES
@pytest.mark.parametrize(("replica_count", "names"), [(3, "c"), (4, "d"), (5, "de")])
@run_in_event_loop
async def test_joins_replace_member_ids_and_keep_the_quorum_size(
    tmp_path, monkeypatch, release, replica_count, names
):
    select_etcd_release(monkeypatch, release)
    member_counts = []

    def record_member_count(change):
        async def apply_change(client, argument):
            await change(client, argument)
            member_counts.append(len(await client.list_members()))
            await asyncio.sleep(0.3)  # Lets the other join overlap.

        return apply_change

    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        await cluster.append("a", 3)
        old_ids = await list_member_ids(cluster)
        await cluster.kill(names)
        await cluster.append("a")
        for method in ("add_member", "remove_member"):
            monkeypatch.setattr(
                EtcdClient, method, record_member_count(getattr(EtcdClient, method))
            )

        await cluster.start(names)

        await cluster.check_entries(cluster.names)
        new_ids = await list_member_ids(cluster)
    assert len(new_ids) == replica_count
    assert len(new_ids - old_ids) == len(names)
    assert set(map(get_majority, member_counts)) == {get_majority(replica_count)}


@run_in_event_loop
async def test_next_join_completes_an_interrupted_replacement(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 5) as cluster:
        await cluster.append("a", 3)
        await interrupt_join(cluster, monkeypatch, "e")

        await cluster.kill("d")
        await cluster.start("d")

        await cluster.check_entries("abcd")
        assert len(await list_member_ids(cluster)) == 5
        await cluster.start("e")
        await cluster.append("e")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_join_that_completes_its_own_replacement_removes_no_further_member(
    tmp_path, monkeypatch
):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await interrupt_join(cluster, monkeypatch, "b")
        urls = {
            item.name: f"https://{item.etcd_peer_address}" for item in cluster.configs["b"].replicas
        }
        monkeypatch.setattr(EtcdClient, "remove_member", remove_member := AsyncMock())

        async with connect_etcd(cluster, "a") as channel:
            assert await replace_member(EtcdClient(channel), "b", urls) == urls

        remove_member.assert_not_called()
        assert len(await list_member_ids(cluster)) == 3


@run_in_event_loop
async def test_ring_resumes_after_a_power_loss_during_a_replacement(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        await interrupt_join(cluster, monkeypatch, "b")
        await cluster.append("a")
        await cluster.kill("ac")

        await cluster.start("bac")

        await cluster.append("b")
        await cluster.check_entries(cluster.names)


@TESTED_RELEASES
@run_in_event_loop
async def test_old_disk_with_a_removed_member_yields_to_a_lagging_member(
    tmp_path, monkeypatch, release
):
    select_etcd_release(monkeypatch, release)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        await cluster.kill("b")
        cluster.copy_disk("b")
        await cluster.start("b")
        await cluster.check_entries(cluster.names)
        await cluster.kill("c")
        await cluster.append("a", 3)
        await cluster.kill("ab")
        cluster.replace_disk("b", "old")

        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)
        assert (cluster.configs["b"].state_directory / "etcd.replaced").exists()


@pytest.mark.parametrize("is_holder_restarted", [False, True])
@run_in_event_loop
async def test_ring_resumes_after_a_disk_is_lost_during_another_replicas_replacement(
    tmp_path, monkeypatch, is_holder_restarted
):
    """b sorts before c among the empty members, and only c is still a member."""
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        await interrupt_join(cluster, monkeypatch, "b")
        await cluster.append("a")
        await cluster.kill(names := "ac" if is_holder_restarted else "c")
        cluster.replace_disk("c", "empty")

        await cluster.start(f"b{names}")

        await cluster.append("b")
        await cluster.check_entries(cluster.names)
        assert len(await list_member_ids(cluster)) == 3


@run_in_event_loop
async def test_old_disk_with_a_removed_member_yields_although_the_holder_has_moved(tmp_path):
    """b dials a's old address, so etcd never tells it that its member was removed."""
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        await cluster.kill("b")
        cluster.copy_disk("b")
        await cluster.start("b")
        await cluster.check_entries(cluster.names)
        await cluster.kill("c")
        await cluster.append("a", 3)
        await cluster.kill("ab")
        cluster.replace_disk("b", "old")
        addresses = {name: config.bind_address for name, config in cluster.configs.items()}
        cluster.configure(addresses | {"a": find_free_address()})

        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)
