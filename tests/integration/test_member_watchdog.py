"""The watchdog restarts a stuck etcd member, and never a healthy one."""

import asyncio
import os
import shutil
import signal
import sqlite3
from types import SimpleNamespace

import psutil
import pytest

from ringvet.ledger import entry_log, etcd_process
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.recovery import replicated, watchdog
from ringvet.replica.recovery.etcd_supervisor import EtcdSupervisor
from ringvet.storage.files import DiskFullError
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster

TIMEOUT_SECONDS = 2.0


def test_time_during_which_the_replica_was_paused_does_not_count(monkeypatch):
    times = iter([0, 3600, *range(3601, 3616)])
    monkeypatch.setattr(watchdog, "time", SimpleNamespace(monotonic=lambda: next(times)))
    member_watchdog = watchdog.MemberWatchdog()

    assert not member_watchdog.check_stall(True)
    assert any(member_watchdog.check_stall(True) for _ in range(15))


@pytest.mark.parametrize("dead_names", ["", "c"])
@run_in_event_loop
async def test_full_disk_is_named_and_keeps_the_member_running(tmp_path, monkeypatch, dead_names):
    insert_entries = entry_log.insert_entries

    def insert_unless_full(connection, *arguments):
        if connection is cluster.ledgers["b"]._log._connection:
            raise sqlite3.OperationalError("database or disk is full")
        insert_entries(connection, *arguments)

    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.kill(dead_names)
        await cluster.append("a")
        etcd_pid = cluster.get_etcd_pid("b")
        with monkeypatch.context() as patch:
            patch.setattr(watchdog, "FIRST_CATCH_UP_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
            cluster.ledgers["b"]._watchdog.record_catch_up()
            patch.setattr(entry_log, "insert_entries", insert_unless_full)
            await cluster.append("a")
            await asyncio.sleep(2 * TIMEOUT_SECONDS)
            assert "disk is full" in cluster.ledgers["b"].get_wait_reason()

        await cluster.append("b")
        await cluster.check_entries("ab")
        assert cluster.get_etcd_pid("b") == etcd_pid


@pytest.mark.parametrize("is_replaced", [False, True])
@run_in_event_loop
async def test_member_that_exits_on_a_full_disk_resumes_only_with_the_same_log(
    tmp_path, monkeypatch, is_replaced
):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        directory = cluster.configs["b"].state_directory / "etcd"
        with cluster.pause_member("b"):
            shutil.copytree(directory, tmp_path / "old-etcd")
        await cluster.kill("c")
        await cluster.append("a", 5)
        with monkeypatch.context() as patch:
            for module in (replicated, etcd_process):
                patch.setattr(module, "is_disk_full", lambda settings: settings.name == "b")
            psutil.Process(cluster.get_etcd_pid("b")).rlimit(psutil.RLIMIT_FSIZE, (0, 0))
            async with connect_etcd(cluster, "a") as channel:
                with pytest.raises(LedgerUnavailableError):
                    await EtcdClient(channel).write_barrier()
            await cluster.wait_until(lambda: cluster.ledgers["b"]._member.full_disk_position)
            assert "no space left on device" in cluster.ledgers["b"].get_wait_reason()
            if is_replaced:
                shutil.rmtree(directory)
                (tmp_path / "old-etcd").rename(directory)

        if is_replaced:
            await cluster.wait_for_reason("b", "c: 2 of 3 replicas are up")
            await cluster.start("c")
        await cluster.append("b")
        await cluster.check_entries("ab")


@run_in_event_loop
async def test_frozen_member_is_replaced_while_the_others_have_a_quorum(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        monkeypatch.setattr(watchdog, "FIRST_CATCH_UP_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
        cluster.ledgers["b"]._watchdog.record_catch_up()
        os.kill(cluster.get_etcd_pid("b"), signal.SIGSTOP)

        await cluster.append("a")

        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_outdated_status_does_not_stop_a_member_that_the_quorum_needs(tmp_path, monkeypatch):
    """After a pause, a replica still holds the statuses that it had received before."""
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        ledger, etcd_pid = cluster.ledgers["b"], cluster.get_etcd_pid("b")
        statuses = [cluster.ledgers["a"]._get_status()]
        await cluster.kill("c")
        with monkeypatch.context() as patch, cluster.pause_member("b"):
            patch.setattr(watchdog, "FIRST_CATCH_UP_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
            patch.setattr(ledger, "list_peer_statuses", lambda: statuses)
            ledger._watchdog.record_catch_up()
            await asyncio.sleep(2 * TIMEOUT_SECONDS)

        await cluster.append("b")
        assert cluster.get_etcd_pid("b") == etcd_pid


@run_in_event_loop
async def test_member_resumes_if_its_disk_filled_before_a_peer_went_down(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        with monkeypatch.context() as patch:
            for module in (replicated, etcd_process):
                patch.setattr(module, "is_disk_full", lambda settings: settings.name == "b")
            patch.setattr(EtcdSupervisor, "prepare_join", raise_disk_full)
            psutil.Process(cluster.get_etcd_pid("b")).rlimit(psutil.RLIMIT_FSIZE, (0, 0))
            await cluster.append("a")
            await cluster.wait_until(lambda: cluster.ledgers["b"]._member.full_disk_position)
            await cluster.append("a")
            await asyncio.sleep(3 * replicated.FAILURE_RETRY_SECONDS)
            await cluster.kill("c")
            await cluster.wait_until(
                lambda: cluster.ledgers["b"].peers.list_reachable_names() == ("a",)
            )

        await cluster.append("b")
        await cluster.check_entries("ab")


async def raise_disk_full(*_):
    raise DiskFullError("no space left on device")


@pytest.mark.parametrize("is_deleted", [False, True])
@run_in_event_loop
async def test_rotation_of_etcd_log_does_not_stop_the_member(tmp_path, is_deleted):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.kill("c")
        etcd_pid, path = (
            cluster.get_etcd_pid("b"),
            cluster.configs["b"].state_directory / "etcd.log",
        )

        path.unlink() if is_deleted else path.rename(f"{path}.1")
        await asyncio.sleep(1)

        assert cluster.get_etcd_pid("b") == etcd_pid
        await cluster.append("b")
        await cluster.check_entries("ab")
