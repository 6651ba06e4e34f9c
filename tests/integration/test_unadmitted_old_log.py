"""No etcd member votes with an old Raft log, even one whose start was not subject to admission.

No bank sees the last entry, as with a command while the banks are down.
"""

import asyncio
import shutil
import sqlite3
from contextlib import suppress
from unittest.mock import Mock

import psutil
import pytest

from ringvet.ledger import entry_log, etcd_process
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.recovery import replicated
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.credentials import Credentials
from tests.support.ledger_cluster import connect_etcd, run_in_event_loop
from tests.support.raft_leader_mtu import RelayedCluster, run_relayed_cluster

CLONE_NAME = "B"
READ_TIMEOUT_SECONDS = 50


class PartitionedCluster(RelayedCluster):
    """The machine CLONE_NAME has b's kit, and b's addresses within its partition."""

    partitions = ("abc",)

    async def start_relays(self, stack):
        await super().start_relays(stack)
        config = self.configs["b"]
        directory = config.kit_directory.parent.with_name("clone")
        keys = ("bind_address", "etcd_peer_bind_address", "etcd_client_bind_address")
        fields = {key: find_free_address() for key in keys}
        self._clone_addresses = {getattr(config, key): fields[key] for key in keys}
        replicas = []
        for replica in config.replicas:
            peer = self.configs[replica.name]
            addresses = {
                key: await self._start_relay(stack, CLONE_NAME, replica.name, address)
                for key, address in (
                    ("address", peer.bind_address),
                    ("etcd_client_address", peer.etcd_client_bind_address),
                )
            }
            replicas.append(replica.model_copy(update=addresses))
        fields |= {
            "replicas": tuple(replicas),
            "kit_directory": shutil.copytree(config.kit_directory, directory / "kit"),
            "state_directory": directory / "state",
        }
        self.configs[CLONE_NAME] = config.model_copy(update=fields)
        self.credentials[CLONE_NAME] = Credentials.load(directory / "kit")

    def _require_link(self, source, target):
        if not any(source in names and target in names for names in self.partitions):
            raise ConnectionError(f"{source} and {target} are in different partitions")

    def _resolve_target(self, source, target, address):
        if target == "b" and any({source, CLONE_NAME} <= set(names) for names in self.partitions):
            target, address = CLONE_NAME, self._clone_addresses[address]
        self._require_link(source, target)
        return target, address

    async def _forward_records(self, reader, writer, sender, receiver):
        def write_record(record):
            self._require_link(sender, receiver)
            writer.write(record)

        filtered_writer = Mock(wraps=writer, write=write_record)
        await super()._forward_records(reader, filtered_writer, sender, receiver)


async def assert_no_entry_is_lost(cluster):
    """c must wait, or answer with every acknowledged entry."""
    with suppress(TimeoutError):
        length = await asyncio.wait_for(cluster.get_length("c"), READ_TIMEOUT_SECONDS)
        assert length == len(cluster.entries), "one old disk of three loses no entry"


async def assert_admission_keeps_entries(cluster):
    await cluster.wait_for_reason("b", "a: 2 of 3 replicas are up")
    cluster.partitions = ("abc",)
    await cluster.check_entries("abc")


async def wait_until_leaderless(cluster):
    """As the Raft leader, c would remember b's log position, and a member with less panics."""
    async with connect_etcd(cluster, "c") as channel:
        while True:
            with suppress(LedgerUnavailableError):
                if not await EtcdClient(channel).get_raft_leader_id():
                    return
            await asyncio.sleep(0.1)


async def append_with_clone(cluster):
    """Replace b, which runs on in isolation, and commit an entry on a and the clone alone."""
    cluster.partitions, cluster.witnesses = ("aBc", "b"), {}
    cluster.names.append(CLONE_NAME)
    await cluster.start(CLONE_NAME)
    await cluster.check_entries("aBc")
    cluster.partitions = ("aB", "b", "c")
    await cluster.append("a")
    await wait_until_leaderless(cluster)


@pytest.mark.parametrize(
    "stopped_names", ["", CLONE_NAME], ids=["two_machines", "replacement_stopped"]
)
@run_in_event_loop
async def test_entry_survives_a_running_copy_of_one_replica(tmp_path, stopped_names):
    async with run_relayed_cluster(PartitionedCluster(tmp_path)) as cluster:
        await append_with_clone(cluster)

        await cluster.kill(stopped_names)
        cluster.partitions = ("aB", "bc")

        await assert_no_entry_is_lost(cluster)
        cluster.partitions = ("abc",)
        await cluster.check_entries("abc")


@run_in_event_loop
async def test_replaced_machine_that_returns_does_not_evict_its_successor(tmp_path):
    async with run_relayed_cluster(PartitionedCluster(tmp_path)) as cluster:
        await append_with_clone(cluster)
        etcd_pid = cluster.get_etcd_pid(CLONE_NAME)

        cluster.partitions = ("aBbc",)

        await cluster.wait_for_reason("b", "this replica's etcd member was replaced")
        await cluster.append("a", 3)
        await asyncio.sleep(3)
        await cluster.check_entries("aBc")
        assert cluster.get_etcd_pid(CLONE_NAME) == etcd_pid


@run_in_event_loop
async def test_entry_survives_a_restarted_copy_of_one_replica(tmp_path):
    async with run_relayed_cluster(PartitionedCluster(tmp_path)) as cluster:
        await append_with_clone(cluster)

        await cluster.kill("bB")
        cluster.partitions = ("a", "bc")
        await cluster.start("b")

        await assert_admission_keeps_entries(cluster)


async def replace_log_after_full_disk(cluster, monkeypatch, is_position_read):
    """Commit an entry on a and in b's Raft log alone. Give b an old etcd/ after etcd's exit."""
    directory = cluster.configs["b"].state_directory / "etcd"
    with cluster.pause_member("b"):
        old_directory = shutil.copytree(directory, directory.with_name("old-etcd"))
    cluster.partitions, cluster.witnesses = ("ab", "c"), {}
    insert_entries = entry_log.insert_entries

    def insert_unless_full(connection, *arguments):
        if connection is cluster.ledgers["b"]._log._connection:
            raise sqlite3.OperationalError("database or disk is full")
        insert_entries(connection, *arguments)

    def replace_directory():
        shutil.rmtree(directory)
        old_directory.rename(directory)

    def report_full_disk_after_exit(settings):
        if settings.name == "b" and not is_position_read:
            replace_directory()
        return settings.name == "b"

    with monkeypatch.context() as patch:
        patch.setattr(entry_log, "insert_entries", insert_unless_full)
        patch.setattr(replicated, "is_disk_full", lambda settings: settings.name == "b")
        patch.setattr(etcd_process, "is_disk_full", report_full_disk_after_exit)
        await cluster.append("a")
        await cluster.wait_until(lambda: cluster.ledgers["b"]._log.write_error)
        psutil.Process(cluster.get_etcd_pid("b")).rlimit(psutil.RLIMIT_FSIZE, (0, 0))
        async with connect_etcd(cluster, "a") as channel:
            with pytest.raises(LedgerUnavailableError):
                await EtcdClient(channel).write_barrier()
        await cluster.wait_until(lambda: cluster.ledgers["b"]._member._crash_count)
        if is_position_read:
            replace_directory()
        await wait_until_leaderless(cluster)
        cluster.partitions = ("a", "bc")
        await cluster.wait_until(
            lambda: cluster.ledgers["b"].peers.list_reachable_names() == ("c",)
        )


@run_in_event_loop
async def test_entry_survives_an_old_log_from_just_after_a_full_disk_exit(tmp_path, monkeypatch):
    async with run_relayed_cluster(PartitionedCluster(tmp_path)) as cluster:
        await replace_log_after_full_disk(cluster, monkeypatch, is_position_read=False)

        await assert_no_entry_is_lost(cluster)


@run_in_event_loop
async def test_entry_survives_an_old_log_once_the_position_has_been_read(tmp_path, monkeypatch):
    async with run_relayed_cluster(PartitionedCluster(tmp_path)) as cluster:
        await replace_log_after_full_disk(cluster, monkeypatch, is_position_read=True)

        await assert_admission_keeps_entries(cluster)
