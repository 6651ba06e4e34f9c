"""Damage to head/term or head/length in a minority of etcd databases falsifies nothing."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock

import pytest
from aetcd.rpc.rpc_pb2 import PutRequest, RequestOp, TxnRequest
from aetcd.rpc.rpc_pb2_grpc import KVStub

from ringvet.ledger.etcd_client import ENTRY_KEY_PREFIX, LENGTH_KEY, EtcdClient
from ringvet.ledger.ledger import LedgerUnavailableError, add_checksum
from ringvet.replica.recovery.operations import request_recovery
from tests.support.etcd_head_damage import (
    DAMAGE_CASES,
    ENTRY_COUNT,
    flip_bit,
    get_database_path,
    start_term,
)
from tests.support.etcd_programs import list_archives
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster

COMPACTED_WRITE_COUNT = 7000
"""Exceeds snapshot-count plus the 5,000 entries that etcd keeps for a slow follower."""


async def assert_lengths_until_repaired(cluster, names):
    """Assert that names report no wrong length until each has set its etcd data aside."""
    async with asyncio.timeout(60):
        while list_archives(cluster) != [f"{name}/etcd.corrupt" for name in names]:
            for name in names:
                with suppress(LedgerUnavailableError):
                    assert await cluster.ledgers[name].get_length() == len(cluster.entries)
            await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    ("replica_count", "names", "case"),
    [*((3, "c", case) for case in DAMAGE_CASES), (5, "de", "term value")],
)
@run_in_event_loop
async def test_damaged_follower_does_not_lead_and_repairs_itself(
    tmp_path, replica_count, names, case
):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        leadership = await start_term(cluster)
        claims = [asyncio.create_task(cluster.ledgers[name].acquire_leadership()) for name in names]

        for name in names:
            flip_bit(cluster, name, case)
        repair = asyncio.create_task(assert_lengths_until_repaired(cluster, names))
        await asyncio.wait([repair, *claims], return_when=asyncio.FIRST_COMPLETED)

        assert not any(claim.done() for claim in claims)
        await repair
        for claim in claims:
            claim.cancel()
        await leadership.resign()
        await cluster.append(names[0])
        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("case", ["term value", "lower length"])
@run_in_event_loop
async def test_damaged_leader_steps_down_and_repairs_itself(tmp_path, case):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        leadership = await start_term(cluster)

        flip_bit(cluster, "a", case)

        await assert_lengths_until_repaired(cluster, "a")
        await leadership.wait_until_lost()
        await cluster.append("a")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_key_that_is_damaged_during_a_power_loss_is_repaired(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await start_term(cluster)
        await cluster.kill(cluster.names)

        flip_bit(cluster, "c", "term key")
        await cluster.start(cluster.names)

        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_two_members_that_disagree_wait_for_the_third(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await start_term(cluster)
        await cluster.kill("b")

        flip_bit(cluster, "c", "term value")

        for name in "ac":
            await cluster.wait_for_reason(name, "this member's head differs from another's")
        assert list_archives(cluster) == []
        await cluster.start("b")
        await assert_lengths_until_repaired(cluster, "c")
        await cluster.append("c")
        await cluster.check_entries(cluster.names)


async def force_snapshot_from(cluster, name):
    """Make name the Raft leader, and compact its Raft log beyond a stopped member's end."""
    clients = cluster.ledgers[name]._member._clients
    names = {item.member_id: item.name for item in await clients[name].list_members()}
    (member_id,) = (key for key in names if names[key] == name)
    while True:
        with suppress(LedgerUnavailableError, KeyError):  # An election is in progress.
            if (leader_id := await clients[name].get_raft_leader_id()) == member_id:
                break
            await clients[names[leader_id]].move_raft_leader(member_id)
        await asyncio.sleep(0.1)
    async with connect_etcd(cluster, name) as channel:
        for _ in range(COMPACTED_WRITE_COUNT // 100):
            puts = (KVStub(channel).Put(PutRequest(key=b"other/key")) for _ in range(100))
            await asyncio.gather(*puts, return_exceptions=True)
        await KVStub(channel).Put(PutRequest(key=b"other/last"))
    await cluster.wait_until(lambda: b"other/last" in get_database_path(cluster, name).read_bytes())


@pytest.mark.parametrize("case", ["higher length", "term value"])
@run_in_event_loop
async def test_ring_survives_a_snapshot_from_the_damaged_member(tmp_path, case):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await (await start_term(cluster)).resign()
        await cluster.kill("b")
        await force_snapshot_from(cluster, "a")

        flip_bit(cluster, "a", case)
        await cluster.wait_until(
            lambda: (
                list_archives(cluster)
                or "differs" in (cluster.ledgers["a"].get_wait_reason() or "")
            )
        )
        await cluster.start("b")

        await cluster.append("c")
        await cluster.check_entries(cluster.names)


async def damage_snapshot_source_during_power_loss(cluster, case="higher length"):
    await cluster.kill("b")
    await force_snapshot_from(cluster, "a")
    await cluster.kill("c")
    with suppress(LedgerUnavailableError):
        # The longest Raft log wins the next election.
        await cluster.ledgers["a"]._backend.client.write_barrier()
    await cluster.kill("a")

    flip_bit(cluster, "a", case)
    await cluster.start(cluster.names)


@pytest.mark.parametrize("is_recovered", [False, True])
@run_in_event_loop
async def test_ring_resumes_after_a_power_loss_raised_the_length_of_the_snapshot_source(
    tmp_path, monkeypatch, is_recovered
):
    if is_recovered:  # As if trimming had left no entry that shows the length.
        monkeypatch.setattr(EtcdClient, "read_last_append", AsyncMock(return_value=None))
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await (await start_term(cluster)).resign()

        await damage_snapshot_source_during_power_loss(cluster)
        if is_recovered:
            await cluster.wait_for_reason("a", "no reachable replica holds ledger entry 5")
            request_recovery(cluster.configs["a"])

        await cluster.check_entries(cluster.names)
        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("case", ["malformed length", "malformed term"])
@run_in_event_loop
async def test_ring_resumes_after_a_snapshot_spread_a_malformed_head(tmp_path, case):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await (await start_term(cluster)).resign()

        await damage_snapshot_source_during_power_loss(cluster, case)

        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("is_quota_reached", [False, True])
@run_in_event_loop
async def test_raised_length_is_repaired_after_a_republished_batch(tmp_path, is_quota_reached):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await (await start_term(cluster)).resign()
        ledger = cluster.ledgers["a"]
        async with connect_etcd(cluster, "a") as channel:
            await KVStub(channel).Put(PutRequest(key=LENGTH_KEY, value=b"1"))
        await cluster.wait_until(
            lambda: any(item._backend.published_length for item in cluster.ledgers.values())
        )
        if is_quota_reached:
            await ledger._quota_guard._reclaim_space()

        await damage_snapshot_source_during_power_loss(cluster)

        await cluster.check_entries(cluster.names)
        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("is_batch", [False, True])
@run_in_event_loop
async def test_length_is_not_lowered_if_the_key_of_the_last_entry_is_damaged(tmp_path, is_batch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", ENTRY_COUNT)
        backend, length = cluster.ledgers["a"]._backend, ENTRY_COUNT + 1 + is_batch
        values = {LENGTH_KEY: b"%d" % length}
        for index in range(ENTRY_COUNT, length):
            prefix = ENTRY_KEY_PREFIX if index < length - 1 else b"untry\0"
            values[b"%s%012d" % (prefix, index)] = add_checksum(index, cluster.entries[-1])
        puts = [RequestOp(request_put=PutRequest(key=key, value=values[key])) for key in values]
        async with connect_etcd(cluster, "a") as channel:
            await KVStub(channel).Txn(TxnRequest(success=puts))

        for name in cluster.names:
            await cluster.wait_for_reason(name, "no reachable replica holds ledger entry")

        assert (await backend.client.read_head()).length == length


@pytest.mark.parametrize("case", ["lower length", "higher length", "length key"])
@run_in_event_loop
async def test_member_with_a_damaged_length_is_discarded_without_a_third(tmp_path, case):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await (await start_term(cluster)).resign()
        await cluster.kill("b")

        flip_bit(cluster, "c", case)

        await cluster.wait_until(lambda: list_archives(cluster))
        await cluster.start("b")
        await cluster.append("c")
        await cluster.check_entries(cluster.names)
        assert list_archives(cluster) == ["c/etcd.corrupt"]


@run_in_event_loop
async def test_intact_length_fits_the_entries_that_trimming_leaves(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        client = cluster.ledgers["a"]._backend.client
        await client.verify_length(0)
        await cluster.append("a", ENTRY_COUNT)
        await cluster.check_entries(cluster.names)
        for stop in (0, ENTRY_COUNT - 1, ENTRY_COUNT):
            await client.delete_entries(stop)
            for length in (0, ENTRY_COUNT - 1, ENTRY_COUNT):  # A lower one is only outdated.
                await client.verify_length(length)


@run_in_event_loop
async def test_confirmation_does_not_wait_for_a_paused_member(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        with cluster.pause_member("c"):
            await cluster.append("a", 3)
            await cluster.check_entries("ab")
        await cluster.check_entries(cluster.names)
        assert list_archives(cluster) == []
