"""Known issues: entries of which no running process has a copy. See journal/old-disks.md."""

import pytest

from ringvet.replica.recovery.operations import request_recovery
from tests.ledger_cluster import BANK_NAMES, run_in_event_loop, run_ledger_cluster


class EntryLostError(Exception):
    """A replica answers without an acknowledged entry."""


EXPECTED_LOSS = pytest.mark.xfail(strict=True, raises=EntryLostError, reason="no copy is reachable")


async def require_entries(cluster, names):
    """Raise EntryLostError unless each replica holds every acknowledged entry once it answers."""
    for name in names:
        if (length := await cluster.get_length(name)) < len(cluster.entries):
            raise EntryLostError(f"{name} answers with {length} of {len(cluster.entries)} entries")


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


@EXPECTED_LOSS
@pytest.mark.parametrize(
    ("replica_count", "disks"),
    [(1, {"a": "old"}), (3, {"a": "old", "b": "old"}), (3, {"a": "old", "b": "empty"})],
    ids=["single", "two old", "old and empty"],
)
@run_in_event_loop
async def test_entry_survives_old_disks_of_a_majority(tmp_path, replica_count, disks):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        await append_after_disk_copy(cluster, list(disks))
        for name, disk in disks.items():
            cluster.replace_disk(name, disk)

        await cluster.start(cluster.names)

        await require_entries(cluster, cluster.names)


@EXPECTED_LOSS
@run_in_event_loop
async def test_entry_survives_a_recovery_without_its_last_holder(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_after_disk_copy(cluster, "ab")
        cluster.replace_disk("b", "empty")

        request_recovery(cluster.configs["b"], ("a",))
        await cluster.start("bc")

        await require_entries(cluster, "bc")
