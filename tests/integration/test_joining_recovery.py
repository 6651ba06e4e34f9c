"""A forced recovery keeps the entries of a replica that is admitted and not yet promoted."""

from contextlib import asynccontextmanager

import pytest

from ringvet.errors import RingvetError
from ringvet.replica.recovery.operations import request_recovery
from tests.support.ledger_cluster import LedgerCluster, run_in_event_loop


@asynccontextmanager
async def run_after_loss(directory, disk):
    """Yield stopped replicas: c has 5 entries, the joining d has 10, and a and b lost data."""
    cluster = LedgerCluster(directory, 4)
    cluster.change_voters("abc", "d")
    try:
        await cluster.start("abcd")
        await cluster.check_entries("abc")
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
        await cluster.wait_until(lambda: cluster.ledgers["d"].log.length == 10)
        await cluster.kill("abd")
        for name in "ab":
            cluster.replace_disk(name, disk)
        yield cluster
    finally:
        await cluster.kill(list(cluster.tasks))


@run_in_event_loop
async def test_recovery_waits_for_a_joining_replica_and_copies_its_entries(tmp_path):
    async with run_after_loss(tmp_path, "empty") as cluster:
        with pytest.raises(RingvetError, match="request the recovery on one of a, b, c"):
            request_recovery(cluster.configs["d"])
        request_recovery(cluster.configs["c"])
        await cluster.start("abc")
        await cluster.wait_for_reason("c", "d: the requested recovery waits for every replica")

        await cluster.start("d")

        await cluster.check_entries("abc")
        await cluster.append("a")
        await cluster.wait_until(lambda: cluster.ledgers["d"].log.length == 11)


@run_in_event_loop
async def test_recovery_without_a_joining_replica_abandons_its_entries(tmp_path):
    async with run_after_loss(tmp_path, "empty") as cluster:
        request_recovery(cluster.configs["c"], ("b", "d"))

        await cluster.start("ac")

        del cluster.entries[5:]
        await cluster.check_entries("ac")


@run_in_event_loop
async def test_joining_replica_keeps_a_ledger_that_no_recovery_abandoned(tmp_path):
    async with run_after_loss(tmp_path, "old") as cluster:
        entries, cluster.entries = cluster.entries, cluster.entries[:5]
        await cluster.start("abc")
        await cluster.append("a")

        await cluster.start("d")

        await cluster.wait_for_reason("d", "an operator: the peers have another ledger")
        assert await cluster.ledgers["d"].read(0, 11) == entries
