"""A new etcd cluster is empty, and no replica opens it with fewer entries than a founder held."""

import asyncio

import pytest

from ringvet.ledger.etcd_ledger import EtcdLedger
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.operations import request_recovery
from ringvet.replica.recovery.replicated import ReplicatedLedger
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster

MISSING_ENTRIES_REASON = "has seen 10 ledger entries, but the replicas present hold 5"


@pytest.fixture
def blocked_names(monkeypatch):
    """The replicas whose local log does not reach etcd, as if they had stopped just before.

    Their members start after that of c, which could not join a cluster that reports no quorum.
    """
    names, publish_entries = set(), EtcdLedger._publish_entries
    run_member, ledgers = ReplicatedLedger._run_member, {}

    async def run_member_after_c(ledger, start):
        ledgers[name := ledger._identity.name] = ledger
        while name in names and not ledgers["c"]._member.is_running:
            await asyncio.sleep(0.02)
        await run_member(ledger, start)

    async def publish_unless_blocked(ledger, *arguments):
        while ledger._replica_name in names:
            await asyncio.sleep(0.02)
        await publish_entries(ledger, *arguments)

    monkeypatch.setattr(EtcdLedger, "_publish_entries", publish_unless_blocked)
    monkeypatch.setattr(ReplicatedLedger, "_run_member", run_member_after_c)
    return names


async def append_without_last_replica(cluster):
    """Stop c with 5 entries, and a and b with 10 and an old copy of 5. No bank is a witness."""
    cluster.witnesses.clear()
    await cluster.append("a", 5)
    await cluster.check_entries("abc")
    await cluster.kill("abc")
    for name in "ab":
        cluster.copy_disk(name)
    await cluster.start("abc")
    await cluster.check_entries("abc")
    await cluster.kill("c")
    await cluster.append("a", 5)
    await cluster.check_entries("ab")
    await cluster.kill("ab")


async def cut_off_process(cluster, name):
    """End the calls from and to the replica name. Its etcd member runs on."""
    for peer in cluster.ledgers[name].peers._peers.values():
        peer.call = lambda *_: asyncio.Future()
    await cluster.servers[name].stop(None)


async def wait_for_verdict(cluster, name):
    """Return the wait reason of name after two checks of etcd in which it reached no peer."""
    ledger, check_count = cluster.ledgers[name], 0
    await cluster.wait_until(lambda: not ledger.peers.list_reachable_names())
    check_ledger = ledger._check_ledger

    async def count_check():
        nonlocal check_count
        await check_ledger()
        check_count += 1

    ledger._check_ledger = count_check
    await cluster.wait_until(lambda: check_count >= 2)
    return ledger.get_wait_reason() or "open"


@pytest.mark.parametrize("cause", ["voter_change", "forced_recovery"])
@run_in_event_loop
async def test_short_log_stays_closed_while_the_founders_are_unreachable(
    tmp_path, blocked_names, cause
):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_without_last_replica(cluster)
        blocked_names.update("ab")
        if cause == "voter_change":
            cluster.change_voters("abc")
        else:
            request_recovery(cluster.configs["a"], ("c",))
            await cluster.start("ab")
            await cluster.wait_until(lambda: all(cluster.ledgers[name].epoch for name in "ab"))
            await cluster.kill("ab")
        await cluster.start("abc")
        await cluster.wait_for_reason("c", MISSING_ENTRIES_REASON)

        for name in "ab":
            await cut_off_process(cluster, name)

        assert MISSING_ENTRIES_REASON in await wait_for_verdict(cluster, "c")
        await cluster.kill("ab")
        blocked_names.clear()
        await cluster.start("ab")
        await cluster.check_entries("abc")
        assert not StateLayout(cluster.configs["c"].state_directory).required_head_path.exists()


@run_in_event_loop
async def test_required_head_outlives_its_holders_until_a_forced_recovery(tmp_path, blocked_names):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_without_last_replica(cluster)
        blocked_names.update("ab")
        cluster.change_voters("abc")
        await cluster.start("abc")
        await cluster.wait_for_reason("c", MISSING_ENTRIES_REASON)
        await cluster.kill("abc")
        blocked_names.clear()
        for name in "ab":
            cluster.replace_disk(name, "old")

        await cluster.start("abc")

        for name in "abc":
            await cluster.wait_for_reason(name, MISSING_ENTRIES_REASON)
        request_recovery(cluster.configs["a"])
        del cluster.entries[5:]
        await cluster.append("a")
        await cluster.check_entries("abc")
