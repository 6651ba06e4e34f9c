"""Replicas repair corrupt ledger entries from whichever copy is intact."""

import asyncio
import shutil
from contextlib import closing

import pytest
from structlog.testing import capture_logs

from ringvet.ledger.entry_log import connect_database, insert_entries, iterate_entries
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.ledger import LedgerRewoundError
from ringvet.replica.recovery.operations import request_recovery
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop, run_ledger_cluster
from tests.support.ledger_recovery import corrupt_entry


async def append_and_trim(cluster, count):
    """Leave only the last 10 entries in etcd, and stop, which empties SQLite's WAL files."""
    await cluster.append("a", count)
    await cluster.check_entries(cluster.names)
    async with connect_etcd(cluster, "a") as channel:
        await EtcdClient(channel).delete_entries(count - 10)
    await cluster.kill(cluster.names)


def list_archives(cluster):
    directories = (config.state_directory for config in cluster.configs.values())
    return [path for directory in directories for path in directory.glob("*.corrupt-*")]


@pytest.mark.parametrize("running_names", ["abc", "ab"])
@run_in_event_loop
async def test_running_replicas_repair_entries_in_place(tmp_path, running_names):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_and_trim(cluster, 50)
        await cluster.start(cluster.names)
        await cluster.check_entries(cluster.names)
        await cluster.kill(set(cluster.names) - set(running_names))
        etcd_pids = list(map(cluster.get_etcd_pid, running_names))
        indexes = {"a": (10, 11), "b": (20,), "c": (30,)}

        with capture_logs() as events:
            for name in running_names:
                for index in indexes[name]:
                    corrupt_entry(cluster, name, index)
            expected = {index for name in running_names for index in indexes[name]}
            await cluster.wait_until(
                lambda: (
                    expected
                    == {
                        item["index"] for item in events if item["event"] == "ledger_entry_repaired"
                    }
                )
            )

        await cluster.append("a")
        await cluster.check_entries(running_names)
        for name in running_names:
            path = cluster.configs[name].state_directory / "ledger.sqlite"
            assert list(iterate_entries(path)) == cluster.entries
        assert list(map(cluster.get_etcd_pid, running_names)) == etcd_pids
        assert not list_archives(cluster)


@run_in_event_loop
async def test_running_replica_with_a_corrupt_last_entry_copies_it_after_a_restart(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_and_trim(cluster, 50)
        await cluster.start(cluster.names)
        await cluster.check_entries(cluster.names)

        corrupt_entry(cluster, "c", 49)

        with pytest.raises(LedgerRewoundError):
            await cluster.wait_until(lambda: False)
        await cluster.start("c")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_stopped_replicas_with_different_corrupt_entries_repair_each_other(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_and_trim(cluster, 200)
        indexes = {"a": (10, 100, 150), "b": (20, 100, 151), "c": (30, 150, 151)}
        for name in cluster.names:
            for index in indexes[name]:
                corrupt_entry(cluster, name, index)

        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)
        await cluster.append("c")


@run_in_event_loop
async def test_forced_recovery_joins_the_intact_entries_of_corrupt_files(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_and_trim(cluster, 200)
        cluster.replace_disk("c", "empty")
        for name, indexes in {"a": (10, 150), "b": (100,)}.items():
            shutil.rmtree(cluster.configs[name].state_directory / "etcd")
            for index in indexes:
                corrupt_entry(cluster, name, index)
        request_recovery(cluster.configs["a"])

        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_forced_recovery_ignores_abandoned_entries_in_a_corrupt_file(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        abandoned = cluster.create_entry("a").to_bytes()
        request_recovery(cluster.configs["a"])
        await cluster.wait_until(lambda: all(item.epoch for item in cluster.ledgers.values()))
        await cluster.check_entries(cluster.names)
        path = cluster.configs["b"].state_directory / "ledger.sqlite.corrupt-1"
        with closing(connect_database(path)) as connection:
            insert_entries(connection, 5, [abandoned])
        epoch = cluster.ledgers["a"].epoch

        request_recovery(cluster.configs["a"])

        await cluster.wait_until(lambda: all(x.epoch > epoch for x in cluster.ledgers.values()))
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_copy_from_another_ledger_is_not_used(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await append_and_trim(cluster, 50)
        for name in cluster.names:
            corrupt_entry(cluster, name, 20)
        path = cluster.configs["a"].state_directory / "ledger.sqlite.corrupt-9"
        forked = cluster.entries[20].replace(b'"unix_seconds":0.0', b'"unix_seconds":1.0')
        assert forked != cluster.entries[20]
        with closing(connect_database(path)) as connection:
            insert_entries(connection, 20, [forked])

        await cluster.start(cluster.names)

        await asyncio.gather(*(cluster.wait_for_reason(name, "entry 20") for name in "abc"))
        with closing(connect_database(path.with_suffix(".corrupt-10"))) as connection:
            insert_entries(connection, 20, [cluster.entries[20]])
        await cluster.check_entries(cluster.names)
