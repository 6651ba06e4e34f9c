"""No order or timing of restore, start and recover loses a ledger that a reachable disk holds."""

import asyncio
import socket
import time

import pytest

from ringvet.consortium.config import split_address
from ringvet.errors import RingvetError
from ringvet.ledger.entry_log import (
    get_incomplete_marker_path,
    iterate_entries,
    open_entry_log,
)
from ringvet.ledger.ledger import LedgerRewoundError
from ringvet.replica.recovery import absence
from ringvet.replica.recovery import ledger as replica_ledger
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.operations import request_recovery
from ringvet.simulation.cluster import find_free_address
from tests.support.ledger_cluster import LedgerCluster, run_in_event_loop, run_ledger_cluster
from tests.support.recovery_order import (
    FORK_TEXT,
    force_recovery,
    recover_from_an_earlier_backup,
    replace_replicas,
    restore_entries,
)


async def wait_for_reasons(cluster, names, text):
    for name in names:
        await cluster.wait_for_reason(name, text)


def list_abandoned_ledgers(cluster):
    directories = (config.state_directory for config in cluster.configs.values())
    return [path for item in directories for path in item.glob("ledger.sqlite.abandoned*")]


@pytest.mark.parametrize("disk", ["empty", "old"])
@run_in_event_loop
async def test_recovery_waits_for_the_restored_replica_that_starts_last(tmp_path, disk):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 2)
        await cluster.check_entries(cluster.names)
        await cluster.kill("a")
        cluster.copy_disk("a")
        await cluster.append("b", 3)
        await replace_replicas(cluster, "bc")
        cluster.replace_disk("a", disk)
        restore_entries(cluster, "c", cluster.entries)

        request_recovery(cluster.configs["a"])
        await cluster.start("ab")
        await wait_for_reasons(cluster, "ab", "c: the requested recovery waits for every replica")
        await cluster.start("c")

        await cluster.check_entries(cluster.names)
        assert list_abandoned_ledgers(cluster) == []


@run_in_event_loop
async def test_recovery_continues_without_a_replica_once_its_port_is_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(absence, "PROBE_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(absence, "MAX_FAILED_PROBE_COUNT", 4)
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill(cluster.names)

        with socket.create_server(split_address(cluster.configs["c"].bind_address)):
            request_recovery(cluster.configs["a"])
            await cluster.start("ab")
            await wait_for_reasons(cluster, "ab", "c: the requested recovery waits")
            await asyncio.sleep(4)
            assert [ledger.epoch for ledger in cluster.ledgers.values()] == [0, 0]

        proxy_address = split_address(cluster.configs["c"].bind_address)
        async with await asyncio.start_server(lambda _, writer: writer.close(), *proxy_address):
            await cluster.check_entries("ab")


@run_in_event_loop
async def test_no_option_starts_an_empty_ledger_while_a_replica_is_absent(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await replace_replicas(cluster, cluster.names)
        restore_entries(cluster, "c", cluster.entries)

        request_recovery(cluster.configs["a"], ("c",), is_empty_ledger_allowed=True)
        await cluster.start("ab")
        await wait_for_reasons(cluster, "ab", "c, or a restored backup")
        await cluster.start("c")

        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("replica_count", [1, 3])
@run_in_event_loop
async def test_recovery_that_precedes_the_restore_starts_no_empty_ledger(tmp_path, replica_count):
    async with run_ledger_cluster(tmp_path, replica_count) as cluster:
        await cluster.append("a", 5)
        await replace_replicas(cluster, cluster.names)
        await cluster.start(cluster.names)

        request_recovery(cluster.configs["a"])
        await wait_for_reasons(cluster, cluster.names, "with `--allow-empty`")
        await cluster.kill("a")
        restore_entries(cluster, "a", cluster.entries)
        request_recovery(cluster.configs["a"])
        await cluster.start("a")

        await cluster.check_entries(cluster.names)


async def create_fork(cluster, has_later_epoch):
    """Leave a running cluster on a second history, and return the entries of the first."""
    cluster.witnesses.clear()
    await cluster.append("a", 3)
    await cluster.check_entries(cluster.names)
    await cluster.kill(cluster.names)
    for name in cluster.names:
        cluster.copy_disk(name)
    await cluster.start(cluster.names)
    await cluster.append("a", 2)
    first_entries, cluster.entries = cluster.entries, cluster.entries[:3]
    await cluster.kill(cluster.names)
    for name in cluster.names:
        cluster.replace_disk(name, "old")
    await cluster.start(cluster.names)
    if has_later_epoch:
        await force_recovery(cluster, "a")
    await cluster.append("a", 4)
    await cluster.check_entries(cluster.names)
    return first_entries


@pytest.mark.parametrize("has_later_epoch", [False, True])
@pytest.mark.parametrize("replaced_names", ["a", "bc"])
@run_in_event_loop
async def test_operator_chooses_between_a_restored_ledger_and_the_peers(
    tmp_path, has_later_epoch, replaced_names
):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        restored_entries = await create_fork(cluster, has_later_epoch)
        await cluster.kill("a")
        restore_entries(cluster, "a", restored_entries)

        await cluster.start("a")
        await cluster.wait_for_reason("a", FORK_TEXT)
        await cluster.append("b")
        request_recovery(cluster.configs["a"])
        await wait_for_reasons(cluster, cluster.names, "differs from that of a")
        await replace_replicas(cluster, replaced_names)
        await cluster.start(replaced_names)

        if replaced_names == "bc":
            cluster.entries = restored_entries
        await cluster.check_entries(cluster.names)
        assert list_abandoned_ledgers(cluster) == []


@run_in_event_loop
async def test_ledger_that_no_recovery_abandoned_is_not_archived(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        first_entries = await create_fork(cluster, has_later_epoch=False)
        await cluster.kill("a")
        restore_entries(cluster, "a", first_entries)
        (cluster.configs["a"].state_directory / "ledger.sqlite.incomplete").unlink()

        await cluster.start("a")

        await cluster.wait_for_reason("a", FORK_TEXT)
        assert await cluster.ledgers["a"].read(0, 100) == first_entries


@run_in_event_loop
async def test_longer_abandoned_backup_does_not_stop_the_majority(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, 0)
        path = StateLayout(cluster.configs["a"].state_directory).ledger_path
        get_incomplete_marker_path(path).touch()

        for _ in range(2):
            await cluster.start("a")
            await cluster.wait_for_reason("a", FORK_TEXT)
            await asyncio.sleep(1)
            await cluster.append("b")
            await cluster.check_entries("bc")
            await cluster.kill("a")
        assert list_abandoned_ledgers(cluster) == []


@pytest.mark.parametrize("restarted_names", ["", "bc"])
@run_in_event_loop
async def test_returning_replica_adopts_a_recovery_from_an_earlier_backup(
    tmp_path, monkeypatch, restarted_names
):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds=0)
        await cluster.kill(restarted_names)

        await cluster.start(restarted_names + "a")
        with pytest.raises(LedgerRewoundError, match="abandoned"):
            await asyncio.wait_for(cluster.tasks["a"], 60)
        await cluster.start("a")

        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_higher_epoch_number_alone_abandons_no_ledger(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds=-86400)

        await cluster.start("a")
        await wait_for_reasons(cluster, "bc", "do not descend from each other")
        await replace_replicas(cluster, "a")
        await cluster.start("a")

        await cluster.check_entries(cluster.names)
        assert list_abandoned_ledgers(cluster) == []


@run_in_event_loop
async def test_empty_replica_gives_an_earlier_epoch_no_majority(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds=-86400)
        monkeypatch.setattr(replica_ledger, "time", time)
        await cluster.kill("b")
        await replace_replicas(cluster, "c")
        await cluster.start("ac")
        await cluster.wait_until(lambda: cluster.ledgers["c"].epoch == cluster.ledgers["a"].epoch)

        await cluster.start("b")

        await require_later_ledger_kept(cluster)


@run_in_event_loop
async def test_slow_clock_gives_up_no_ledger_for_a_majority_of_old_disks(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await recover_from_an_earlier_backup(cluster, monkeypatch, clock_error_seconds=-86400)
        await replace_replicas(cluster, "c")
        await cluster.kill("b")
        directory = cluster.configs["c"].state_directory
        for path in directory.glob("archive.replaced-1/*"):
            path.rename(directory / path.name)
        await cluster.start("ac")
        assert cluster.ledgers["c"].epoch == cluster.ledgers["a"].epoch

        await cluster.start("b")

        await require_later_ledger_kept(cluster)


async def require_later_ledger_kept(cluster):
    await cluster.wait_for_reason("b", "do not descend from each other")
    await asyncio.sleep(1)
    assert list_abandoned_ledgers(cluster) == []
    await replace_replicas(cluster, "ac")
    request_recovery(cluster.configs["b"])
    await cluster.start("ac")
    await cluster.check_entries(cluster.names)


def test_next_epoch_exceeds_one_from_a_clock_that_was_ahead():
    known_epoch = 2 * time.time_ns() // 10**6

    epochs = {replica_ledger.choose_next_epoch(known_epoch) for _ in range(8)}

    assert len(epochs) > 1
    assert min(epochs) > known_epoch


@pytest.mark.parametrize(
    ("names", "message"), [(("x",), "the replicas are a, b, c"), (("b", "c"), "needs a majority")]
)
def test_request_that_names_the_wrong_replicas_is_refused(tmp_path, names, message):
    config = LedgerCluster(tmp_path, 3).configs["a"]

    with pytest.raises(RingvetError, match=message):
        request_recovery(config, names)

    assert StateLayout(config.state_directory).load_recovery_request() is None


@run_in_event_loop
async def test_majority_moves_to_new_addresses_with_a_recovery(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 5)
        await cluster.kill(cluster.names)
        addresses = {"a": cluster.configs["a"].bind_address}
        cluster.configure(addresses | {name: find_free_address() for name in "bc"})

        await cluster.start(cluster.names)
        await force_recovery(cluster, "c")

        await cluster.append("b")
        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_returning_replica_rewinds_before_its_member_starts(tmp_path, monkeypatch):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        cluster.witnesses.clear()
        await cluster.append("a", 20)
        await cluster.kill("a")
        await replace_replicas(cluster, "bc")
        del cluster.entries[3:]
        restore_entries(cluster, "b", cluster.entries)
        await cluster.start("bc")
        await force_recovery(cluster, "b", "a")
        await cluster.append("b")
        await cluster.check_entries("bc")

        with socket.create_server(split_address(cluster.configs["a"].etcd_peer_bind_address)):
            await cluster.start("a")
            with pytest.raises(LedgerRewoundError, match="abandoned"):
                await asyncio.wait_for(cluster.tasks["a"], 60)
            await cluster.start("a")
            await cluster.append("b")

        await cluster.check_entries(cluster.names)


@run_in_event_loop
async def test_request_outlasts_the_adoption_of_an_earlier_recovery(tmp_path):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 2)
        await force_recovery(cluster, "a")
        await cluster.append("a", 2)
        await cluster.check_entries(cluster.names)
        await replace_replicas(cluster, "ab")
        await cluster.start("b")
        await cluster.wait_for_reason("b", "replica recover")
        await cluster.wait_until(cluster.ledgers["c"].get_wait_reason)

        request_recovery(cluster.configs["a"])
        await cluster.start("a")

        await cluster.check_entries(cluster.names)


@pytest.mark.parametrize("pattern", ["ledger.sqlite*", "ledger.sqlite", "ledger.sqlite-wal"])
@run_in_event_loop
async def test_running_replica_rewrites_a_deleted_ledger_file(tmp_path, pattern):
    async with run_ledger_cluster(tmp_path, 3) as cluster:
        await cluster.append("a", 3)
        path = StateLayout(cluster.configs["a"].state_directory).ledger_path
        for deleted_path in (deleted_paths := list(path.parent.glob(pattern))):
            deleted_path.unlink()

        await cluster.wait_until(lambda: all(item.exists() for item in deleted_paths))

        await cluster.append("a", 2)
        assert deleted_paths and list(iterate_entries(path)) == cluster.entries


@run_in_event_loop
async def test_deleted_wal_is_rewritten_although_a_reader_has_created_another(tmp_path):
    async with open_entry_log(path := tmp_path / "ledger.sqlite") as log:
        await log.append(0, [b"a", b"b"])
        (wal_path := tmp_path / "ledger.sqlite-wal").unlink()
        wal_path.touch()

        await log.rewrite_deleted_files()

        (copy_path := tmp_path / "copy.sqlite").write_bytes(path.read_bytes())
        assert list(iterate_entries(copy_path)) == [b"a", b"b"]
