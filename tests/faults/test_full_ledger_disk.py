"""A single replica whose SQLite ledger cannot be written, because its disk is full."""

import asyncio
import sqlite3
from contextlib import closing

import pytest

from ringvet.bench.faults.plan import FaultKind
from ringvet.consortium.connection import call_ring
from ringvet.errors import RingvetError
from ringvet.ledger import entry_log
from ringvet.protocol.commands import SetLapCount
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.support.live_cluster import wait_for
from tests.support.procedures import (
    assert_ring_is_intact,
    hold_fault,
    read_ledger,
    run_ring_with_faults,
    wait_for_status_text,
)


def test_paused_replica_reports_a_full_disk_only_until_there_is_space(tmp_path):
    with run_ring_with_faults(tmp_path, replica_count=1) as (cluster, injector):
        (name,), entries = cluster.replica_configs, read_ledger(cluster)
        command = SetLapCount(lap_count=5000)

        with hold_fault(injector, FaultKind.DISK_FULL, name):
            with pytest.raises(RingvetError):
                call_ring(cluster.operator_config, lambda client: client.submit_command(command, 2))
            wait_for_status_text(cluster, r"ledger\.sqlite: database or disk is full")

        wait_for(cluster, "healthy")
        assert_ring_is_intact(cluster, entries)


@run_in_event_loop
async def test_write_error_ends_with_the_fault_although_nothing_is_appended(tmp_path, monkeypatch):
    def fail_write(_failpoint):
        raise sqlite3.OperationalError("database or disk is full")

    async with run_ledger_cluster(tmp_path, 1) as cluster:
        await cluster.append("a")
        ledger = cluster.ledgers["a"]
        with monkeypatch.context() as patch:
            patch.setattr(entry_log, "reach_failpoint", fail_write)
            with pytest.raises(entry_log.EntryLogError):
                await ledger._log.append(1, [b"entry"])
            await asyncio.sleep(1)
            assert "disk is full" in ledger.get_wait_reason()

        await cluster.wait_until(lambda: ledger.get_wait_reason() is None)


@run_in_event_loop
async def test_write_error_stays_while_the_database_fails_beside_free_space(tmp_path):
    async with entry_log.open_entry_log(tmp_path / "ledger.sqlite") as log:
        await log._run(lambda: log._connection.execute("PRAGMA busy_timeout = 0").close())
        with closing(sqlite3.connect(log.path)) as writer:
            writer.execute("BEGIN IMMEDIATE")
            with pytest.raises(entry_log.EntryLogError):
                await log.append(0, [b"entry"])
            await log.probe_write()
            assert "locked" in str(log.write_error)

        await log.probe_write()
        assert log.write_error is None
