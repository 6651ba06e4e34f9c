"""The limits in "Losses that no replica can detect" of docs/threat-model.md."""

import pytest

from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.recovery.operations import request_recovery
from tests.support.ledger_cluster import BANK_NAMES, run_in_event_loop, run_ledger_cluster


async def assert_only_the_unseen_entry_is_lost(cluster, names):
    for name in names:
        assert await cluster.get_length(name) == len(cluster.entries) - 1
        assert await cluster.ledgers[name].read(0, len(cluster.entries)) == cluster.entries[:-1]


async def append_after_disk_copy(cluster, holders):
    """Copy every disk, then commit an entry that only holders and no bank have, and stop all."""
    await cluster.append("a", 3)
    await cluster.check_entries(cluster.names)
    await cluster.kill(cluster.names)
    for name in cluster.names:
        cluster.copy_disk(name)
    await cluster.start(cluster.names)
    await cluster.check_entries(cluster.names)
    await cluster.kill(name for name in cluster.names if name not in holders)
    await cluster.append("a")
    await cluster.kill(holders)
    cluster.witnesses = dict.fromkeys(BANK_NAMES)


@pytest.mark.parametrize(
    ("replica_count", "disks"),
    [(1, {"a": "old"}), (3, {"a": "old", "b": "old"}), (3, {"a": "old", "b": "empty"})],
    ids=["single", "two old", "old and empty"],
)
@run_in_event_loop
async def test_old_disks_of_a_majority_serve_a_prefix_until_a_bank_shows_a_later_entry(
    tmp_path, replica_count, disks
):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        await append_after_disk_copy(cluster, list(disks))
        for name, disk in disks.items():
            cluster.replace_disk(name, disk)

        await cluster.start(cluster.names)

        await assert_only_the_unseen_entry_is_lost(cluster, cluster.names)
        cluster.witnesses[BANK_NAMES[0]] = LedgerEntry.from_bytes(cluster.entries[-1])
        for name in cluster.names:
            await cluster.wait_for_reason(name, "has seen 4 ledger entries")


@run_in_event_loop
async def test_recovery_without_the_last_holder_of_an_entry_keeps_all_earlier_entries(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_after_disk_copy(cluster, "ab")
        cluster.replace_disk("b", "empty")

        request_recovery(cluster.configs["b"], ("a",))
        await cluster.start("bc")

        await assert_only_the_unseen_entry_is_lost(cluster, "bc")


@run_in_event_loop
async def test_restart_while_one_of_three_is_down_waits_for_it_and_loses_nothing(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        await cluster.check_entries("abc")
        await cluster.kill("cb")
        await cluster.start("b")

        await cluster.wait_for_reason("b", "c: 2 of 3 replicas are up")

        await cluster.start("c")
        await cluster.check_entries("abc")
