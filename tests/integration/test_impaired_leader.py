"""A leader that runs but cannot work loses its term, and only to a replica that can."""

import asyncio
import threading
from collections.abc import Iterator
from contextlib import (
    ExitStack,
    contextmanager,
)
from unittest.mock import patch

import pytest

from ringvet.ledger.ledger import LeadershipLostError
from ringvet.replica.recovery import health
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.channels import create_channel
from tests.support.impaired_leader import run_campaign, run_cluster_with_mtu_fault
from tests.support.ledger_cluster import LedgerCluster, run_in_event_loop, run_ledger_cluster

OBSERVATION_SECONDS = 6
"""Exceeds the heartbeat timeout, which detects a fault, plus the shortened impairment timeout."""


@pytest.fixture(autouse=True)
def shorten_impairment_timeout(monkeypatch):
    monkeypatch.setattr(health, "IMPAIRMENT_TIMEOUT_FACTOR", 1.5)


@contextmanager
def block_disk(cluster: LedgerCluster, name: str) -> Iterator[None]:
    unblocked = threading.Event()
    cluster.ledgers[name]._log._executor.submit(unblocked.wait)
    try:
        yield
    finally:
        unblocked.set()


@contextmanager
def disconnect_banks(cluster: LedgerCluster, name: str) -> Iterator[None]:
    cluster.names_without_banks.add(name)
    yield
    cluster.names_without_banks.remove(name)


@contextmanager
def block_calls(cluster: LedgerCluster, links: list[tuple[str, str]]) -> Iterator[None]:
    with ExitStack() as stack:
        for source, target in links:
            channel = create_channel(find_free_address(), cluster.credentials[source], target)
            peer = cluster.ledgers[source].peers._peers[target]
            stack.enter_context(patch.object(peer, "channel", channel))
        yield


def block_inbound_calls(cluster: LedgerCluster, name: str):
    return block_calls(cluster, [(peer, name) for peer in cluster.names if peer != name])


def block_outbound_calls(cluster: LedgerCluster, name: str):
    return block_calls(cluster, [(name, peer) for peer in cluster.names if peer != name])


@pytest.mark.parametrize(
    ("inject_fault", "expected_reason"),
    [
        (block_disk, "ledger.sqlite does not complete"),
        (disconnect_banks, "connections from the banks"),
        (block_inbound_calls, "connections both to and from b, c"),
        (block_outbound_calls, "connections both to and from b, c"),
    ],
)
@run_in_event_loop
async def test_healthy_follower_replaces_impaired_leader(tmp_path, inject_fault, expected_reason):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 2)
        old_leadership = await cluster.ledgers["a"].acquire_leadership()
        with inject_fault(cluster, "a"):
            cluster.entries.append(cluster.create_entry("a").to_bytes())
            pending_append = asyncio.create_task(old_leadership.append(2, cluster.entries[2]))
            await cluster.wait_until(lambda: cluster.ledgers["b"]._log.length == 3)
            async with run_campaign(cluster, "b") as campaign:
                await cluster.wait_until(campaign.done)
            await old_leadership.wait_until_lost()
            async with run_campaign(cluster, "a") as old_campaign:
                await cluster.wait_for_reason("a", expected_reason)
                await asyncio.sleep(1)
                assert not old_campaign.done()
            with pytest.raises(LeadershipLostError):
                await old_leadership.append(3, cluster.create_entry("a").to_bytes())
            cluster.entries.append(cluster.create_entry("b").to_bytes())
            await campaign.result().append(3, cluster.entries[3])

        await pending_append
        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("replica_count", [1, 3])
@run_in_event_loop
async def test_leader_keeps_term_if_every_replica_is_impaired(tmp_path, replica_count):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        leadership = await cluster.ledgers["a"].acquire_leadership()
        followers = [cluster.ledgers[name] for name in cluster.names[1:]]
        campaigns = [asyncio.create_task(ledger.acquire_leadership()) for ledger in followers]
        for inject_fault in (block_disk, disconnect_banks):
            with ExitStack() as stack:
                for name in cluster.names:
                    stack.enter_context(inject_fault(cluster, name))
                await asyncio.sleep(OBSERVATION_SECONDS)

        assert not any(campaign.done() for campaign in campaigns)
        await leadership.append(0, cluster.create_entry("a").to_bytes())
        assert await cluster.get_length("a") == 1
        for campaign in campaigns:
            campaign.cancel()


@run_in_event_loop
async def test_follower_without_banks_replaces_leader_with_a_blocked_disk(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        old_leadership = await cluster.ledgers["a"].acquire_leadership()
        cluster.names_without_banks.update(cluster.names)
        with block_disk(cluster, "a"):
            async with run_campaign(cluster, "b") as campaign:
                await cluster.wait_until(campaign.done)
            cluster.entries.append(cluster.create_entry("b").to_bytes())
            await campaign.result().append(0, cluster.entries[0])
            await old_leadership.wait_until_lost()
        await cluster.check_entries(cluster.names)


def block_both_directions(cluster: LedgerCluster, name: str, peer_names: str):
    links = [link for peer in peer_names for link in ((name, peer), (peer, name))]
    return block_calls(cluster, links)


@run_in_event_loop
async def test_takeover_needs_a_majority_without_the_leader_and_no_more(tmp_path):
    async with run_ledger_cluster(tmp_path, 5) as cluster:
        await cluster.append("a", 2)
        old_leadership = await cluster.ledgers["a"].acquire_leadership()
        await cluster.get_length("b")
        async with run_campaign(cluster, "b") as campaign:
            with block_both_directions(cluster, "a", "bc"):
                await asyncio.sleep(OBSERVATION_SECONDS)
                assert not campaign.done()
                with block_both_directions(cluster, "a", "d"):  # e does not campaign.
                    await cluster.wait_until(campaign.done)
                    await old_leadership.wait_until_lost()
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_outdated_reply_of_a_peer_does_not_protect_a_dead_leader(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.ledgers["a"].acquire_leadership()
        await cluster.get_length("b")
        with block_calls(cluster, [("b", "c")]):
            await asyncio.sleep(1)
            await cluster.kill("a")
            async with run_campaign(cluster, "b") as campaign:
                await cluster.wait_until(campaign.done)


@run_in_event_loop
async def test_follower_replaces_leader_whose_large_packets_are_dropped(tmp_path):
    async with run_cluster_with_mtu_fault(tmp_path, 1400) as (cluster, old_leadership):
        async with run_campaign(cluster, "b") as campaign:
            await cluster.wait_until(campaign.done)
        await old_leadership.wait_until_lost()
