"""Which restarts resume by themselves, which wait, and for whom."""

import asyncio
import shutil
import time
from contextlib import asynccontextmanager, suppress

import pytest

from ringvet.bench.faults.torn_writes import SECTOR_BYTES
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.etcd_process import EtcdProcess
from ringvet.ledger.etcd_wal import iterate_records
from ringvet.ledger.ledger import LedgerRewoundError, LedgerUnavailableError
from ringvet.replica.recovery import create_etcd_settings
from ringvet.replica.recovery.etcd_supervisor import EtcdSupervisor
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.operations import request_recovery
from tests.support.etcd_programs import TESTED_RELEASES, list_archives, select_etcd_release
from tests.support.ledger_cluster import (
    BANK_NAMES,
    LedgerCluster,
    connect_etcd,
    flip_bytes,
    run_in_event_loop,
    run_ledger_cluster,
)

OBSERVATION_SECONDS = 3.0
"""Longer than the grace period of the banks."""
DISK_CASES = pytest.mark.parametrize(
    ("replica_count", "disk"), [(3, "old"), (3, "empty"), (5, "old"), (5, "empty")]
)


async def leave_entries_on_minority(
    cluster: LedgerCluster, disk: str
) -> tuple[list[str], list[str]]:
    """Commit 20 entries on a bare majority, stop it, and take them from one of its disks.

    Return the replicas that still hold the entries, and a majority that does not.
    """
    split = len(cluster.names) // 2
    holders, (damaged, *lagging) = cluster.names[:split], cluster.names[split:]
    await cluster.append("a", 5)
    await cluster.check_entries(cluster.names)
    with cluster.pause_member(damaged):  # After a restart, etcd would refuse the copy's member id.
        cluster.copy_disk(damaged)
    await cluster.check_entries([damaged])
    await cluster.kill(lagging)
    await cluster.append("a", 20)
    await cluster.kill([*holders, damaged])
    cluster.replace_disk(damaged, disk)
    cluster.witnesses = dict.fromkeys(BANK_NAMES)
    return holders, [damaged, *lagging]


async def assert_waiting(cluster: LedgerCluster, names, reason_prefix: str) -> None:
    """Assert that the replicas name what they await, start no member and answer no read."""
    for name in names:
        await cluster.wait_for_reason(name, reason_prefix)
    await asyncio.sleep(OBSERVATION_SECONDS)
    for name in names:
        assert (await cluster.wait_for_reason(name, reason_prefix)).startswith(reason_prefix)
        assert not (cluster.configs[name].state_directory / "etcd.pid").exists()
        with pytest.raises(LedgerUnavailableError):
            await cluster.ledgers[name].get_length()


@DISK_CASES
@run_in_event_loop
async def test_unsupervised_etcd_loses_acknowledged_entries(tmp_path, replica_count, disk):
    """The control: the same disks without admission. If etcd kept the entries, this would fail."""
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        _, majority = await leave_entries_on_minority(cluster, disk)
        processes = []
        try:
            for name in reversed(majority):
                cluster.configs[name].state_directory.mkdir(exist_ok=True)
                settings = create_etcd_settings(cluster.configs[name], cluster.credentials[name])
                processes.append(EtcdProcess(settings, "unused", is_new_cluster=False))
                await asyncio.sleep(1)
            async with connect_etcd(cluster, majority[-1]) as channel:
                head = None
                while head is None:
                    await asyncio.sleep(0.1)
                    assert not any(process.exit_code for process in processes[: len(majority) - 1])
                    if processes[-1].exit_code is not None:  # It started before any peer listened.
                        processes.append(EtcdProcess(settings, "unused", is_new_cluster=False))
                    with suppress(LedgerUnavailableError):
                        head = await EtcdClient(channel).read_head()
        finally:
            await asyncio.gather(*(process.stop() for process in processes))

        assert (len(cluster.entries), head.length) == (25, 5)


@DISK_CASES
@run_in_event_loop
async def test_majority_waits_for_entries_that_no_bank_has_seen(tmp_path, replica_count, disk):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        holders, majority = await leave_entries_on_minority(cluster, disk)

        await cluster.start(majority)
        await assert_waiting(cluster, majority, f"{', '.join(holders)}:")
        cluster.witnesses.clear()
        await cluster.start(holders)

        await cluster.check_entries(majority)
        await cluster.append(majority[0])
        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("disk", ["old", "empty"])
@run_in_event_loop
async def test_replica_that_never_stopped_waits_for_entries_that_it_missed(tmp_path, disk):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("b")
        cluster.copy_disk("b")
        await cluster.start("b")
        await cluster.check_entries(cluster.names)
        cluster.witnesses.clear()
        with cluster.pause_member("c"):
            await cluster.append("a", 20)
            await cluster.kill("ab")
        cluster.replace_disk("b", disk)

        await cluster.start("b")
        await assert_waiting(cluster, "b", "a:")
        await cluster.start("a")

        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_five_replicas_with_one_down_may_restart_only_one_at_a_time(tmp_path):
    """Two old disks of five are within the bound, so four replicas can lack a committed entry."""
    async with run_ledger_cluster(tmp_path, 5) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("a")
        for name in "bc":
            await cluster.kill(name)
            cluster.copy_disk(name)
            await cluster.start(name)
            await cluster.check_entries(name)
        await cluster.start("a")
        await cluster.check_entries(cluster.names)
        cluster.witnesses.clear()
        with cluster.pause_member("d"), cluster.pause_member("e"):
            await cluster.append("a", 20)
            await cluster.kill("abc")
        for name in "bc":
            cluster.replace_disk(name, "old")

        await cluster.start("bc")
        await assert_waiting(cluster, "bc", "a: 4 of 5 replicas are up")
        await cluster.start("a")

        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("replica_count", [3, 5])
@run_in_event_loop
async def test_power_loss_resumes_without_banks_once_all_are_back(tmp_path, replica_count):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        await cluster.append("a", 20)
        await cluster.kill(cluster.names)
        cluster.witnesses.clear()

        await cluster.start(cluster.names[1:])
        await assert_waiting(cluster, cluster.names[1:], "a:")
        await cluster.start("a")

        await cluster.append("c")
        await cluster.check_entries(cluster.names)


@TESTED_RELEASES
@run_in_event_loop
async def test_torn_record_and_an_old_disk_lose_no_entry(tmp_path, monkeypatch, release):
    select_etcd_release(monkeypatch, release)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        old, torn, holder = cluster.names
        await cluster.append(holder, 5)
        await cluster.check_entries(cluster.names)
        with cluster.pause_member(old):
            cluster.copy_disk(old)
        await cluster.append(holder)
        await cluster.check_entries(cluster.names)
        await cluster.kill(cluster.names)
        cluster.witnesses = dict.fromkeys(BANK_NAMES)
        records = list(iterate_records(cluster.configs[torn].state_directory / "etcd"))
        record = next(item for item in records if cluster.entries[-1] in item.data)
        with record.segment.open("r+b") as file:
            offset = file.seek((record.end_offset - 8) // SECTOR_BYTES * SECTOR_BYTES)
            file.write(bytes(records[-1].end_offset - offset))
        cluster.replace_disk(old, "old")
        for name in (torn, holder):
            cluster.truncate_local_log(name, 5)
        run_member = EtcdSupervisor.run

        @asynccontextmanager
        async def start_holder_late(member: EtcdSupervisor, *arguments):
            await asyncio.sleep(OBSERVATION_SECONDS * (member.settings.name == holder))
            async with run_member(member, *arguments):
                yield

        monkeypatch.setattr(EtcdSupervisor, "run", start_holder_late)
        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)
        assert list_archives(cluster) == []


@run_in_event_loop
async def test_majority_of_empty_disks_waits_for_the_operator(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await leave_entries_on_minority(cluster, "empty")
        cluster.replace_disk("a", "empty")

        await cluster.start(cluster.names)
        await assert_waiting(cluster, cluster.names, "an operator: a, b have no etcd log")
        request_recovery(cluster.configs["a"])

        del cluster.entries[5:]
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_log_that_was_discarded_for_a_rejoin_is_no_lost_disk(tmp_path, monkeypatch):
    remove_data, is_removed = EtcdSupervisor.remove_data, asyncio.Event()

    async def stop_after_removal(member: EtcdSupervisor, *arguments) -> None:
        await remove_data(member, *arguments)
        if (member.settings.state_directory / "etcd.discarded").exists():
            is_removed.set()
            await asyncio.Event().wait()

    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("b")
        with monkeypatch.context() as patch:
            patch.setattr(EtcdSupervisor, "remove_data", stop_after_removal)
            await cluster.start("b")
            await cluster.wait_until(is_removed.is_set)
        since, peers = time.monotonic(), cluster.ledgers["a"].peers
        await cluster.wait_until(lambda: len(peers.list_statuses(since)) == 2)
        assert [item.position for item in peers.list_statuses(since) if item.name == "b"] == [None]
        await cluster.kill(cluster.names)
        cluster.replace_disk("c", "empty")

        await cluster.start(cluster.names)

        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("disk", ["old", "empty"])
@run_in_event_loop
async def test_one_bank_exposes_the_loss_of_every_disk(tmp_path, monkeypatch, replica_count, disk):
    saved_epochs, save_epoch = set(), StateLayout.save_epoch

    def record_epoch(layout, epoch):
        saved_epochs.add(epoch)
        save_epoch(layout, epoch)

    monkeypatch.setattr(StateLayout, "save_epoch", record_epoch)
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        await cluster.append("a", 2)
        await cluster.check_entries(cluster.names)
        await cluster.kill(cluster.names)
        for name in cluster.names:
            cluster.copy_disk(name)
        await cluster.start(cluster.names)
        await cluster.append("a", 3)
        await cluster.kill(cluster.names)
        for name in cluster.names:
            cluster.replace_disk(name, disk)
        witnesses = cluster.witnesses
        if disk == "empty":
            cluster.witnesses = {"bank-0": None}

        await cluster.start(cluster.names)
        if disk == "empty":
            await assert_waiting(cluster, cluster.names, "a majority of the banks")
            cluster.witnesses = witnesses
        await assert_waiting(cluster, cluster.names, "a restored backup: bank-2 has seen 5")
        request_recovery(cluster.configs["a"], is_empty_ledger_allowed=disk == "empty")

        del cluster.entries[2 if disk == "old" else 0 :]
        await cluster.check_entries(cluster.names)
        (epoch,) = {ledger.epoch for ledger in cluster.ledgers.values()}
        assert saved_epochs - {0} == {epoch}


@run_in_event_loop
async def test_single_replica_with_a_corrupt_ledger_waits_for_the_operator(tmp_path):
    async with run_ledger_cluster(tmp_path, 1) as cluster:
        await cluster.append("a", 5)
        await cluster.kill("a")
        flip_bytes(cluster.configs["a"].state_directory, "ledger.sqlite*")
        cluster.witnesses = dict.fromkeys(BANK_NAMES)

        for _ in range(2):
            await cluster.start("a")
            await assert_waiting(cluster, "a", "an operator:")
            await cluster.kill("a")
        request_recovery(cluster.configs["a"], is_empty_ledger_allowed=True)
        cluster.entries.clear()
        for _ in range(2):
            await cluster.start("a")
            await cluster.append("a")
            await cluster.check_entries("a")
            await cluster.kill("a")


@run_in_event_loop
async def test_forced_recovery_continues_and_the_absent_replica_follows(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await leave_entries_on_minority(cluster, "empty")
        await cluster.start("bc")
        await cluster.wait_for_reason("b", "ringvet replica recover")

        request_recovery(cluster.configs["b"], ("a",))
        del cluster.entries[5:]
        await cluster.wait_until(lambda: cluster.ledgers["c"].epoch)
        await cluster.append("c", 3)
        await cluster.start("a")
        with pytest.raises(LedgerRewoundError, match=r"ledger\.sqlite\.abandoned-1"):
            await cluster.tasks["a"]
        await cluster.start("a")

        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_forced_recovery_overrides_no_later_wait(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.check_entries(cluster.names)
        await cluster.kill("c")
        request_recovery(cluster.configs["a"], ("c",))
        await cluster.wait_until(lambda: cluster.ledgers["b"].epoch)
        epoch = cluster.ledgers["b"].epoch
        cluster.witnesses.clear()
        await cluster.append("a", 3)
        await cluster.kill("ab")
        cluster.replace_disk("b", "empty")
        # The files of a replica that stopped just after it had entered the epoch.
        directory = cluster.configs["c"].state_directory
        shutil.rmtree(directory / "etcd")
        (directory / "etcd.discarded").touch()
        (directory / "epoch.json").write_text(f'{{"is_forced":true,"number":{epoch},"version":1}}')

        await cluster.start("bc")
        await assert_waiting(cluster, "bc", "a:")
        assert cluster.ledgers["b"].epoch == epoch
        await cluster.start("a")

        await cluster.check_entries(cluster.names)
