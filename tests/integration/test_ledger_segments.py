"""Replicas that have archived their oldest entries recover, and still serve those entries."""

import json
import os
import re
import shutil
import signal
import time
from contextlib import asynccontextmanager
from functools import partial

import pytest

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.consortium.config import ArchiveSettings
from ringvet.ledger import etcd_ledger
from ringvet.ledger.entry_log import load_prefix
from ringvet.protocol.ledger import LedgerEntry, fold_ledger
from ringvet.replica import history
from ringvet.replica.ledger_archiving import archive_segment
from ringvet.replica.recovery.backup_files import load_manifest
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.operations import request_recovery
from ringvet.storage.failpoints import set_failpoint_hook
from tests.support import live_cluster as live
from tests.support.ledger_cluster import LedgerCluster, run_in_event_loop
from tests.support.procedures import erase_disks, run_as_replica, start_processes
from tests.support.segment_archives import create_archives, create_locations, unmount_archives

REPLICAS = ("replica-0", "replica-1", "replica-2")
ARCHIVING_FAILPOINTS = (
    "snapshot.before_commit",
    "ledger.before_segment_upload",
    "ledger.after_segment_upload",
    "ledger.before_prefix_commit",
)
REPLACEMENT_FAILPOINTS = (
    "ledger.before_prefix_commit",
    "snapshot.after_download",
    "snapshot.before_rename",
)


@asynccontextmanager
async def run_archived_cluster(directory, monkeypatch):
    """Each replica has archived 40 of 50 entries. The old disk of c holds 5."""
    monkeypatch.setattr(etcd_ledger, "RETAINED_ENTRY_COUNT", 4)
    monkeypatch.setattr(etcd_ledger, "BATCH_ENTRY_COUNT", 4)
    cluster, archives = LedgerCluster(directory, 3), create_archives(directory)
    cluster.archives = archives
    try:
        await cluster.start(cluster.names)
        await cluster.append("a", 5)
        await cluster.check_entries(cluster.names)
        await cluster.kill("c")
        cluster.copy_disk("c")
        await cluster.start("c")
        await cluster.append("a", 45)
        await cluster.check_entries(cluster.names)
        for ledger in cluster.ledgers.values():
            for _ in range(4):
                assert await archive_segment(ledger.log, archives, 10)
        yield cluster
    finally:
        await cluster.kill(list(cluster.tasks))


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("is_forced", [False, True])
@run_in_event_loop
async def test_replica_that_is_behind_takes_the_list_of_segments(
    tmp_path, monkeypatch, disk, is_forced
):
    async with run_archived_cluster(tmp_path, monkeypatch) as cluster:
        await cluster.kill(cluster.names if is_forced else "c")
        cluster.replace_disk("c", disk)
        if is_forced:
            for name in "ab":
                shutil.rmtree(cluster.configs[name].state_directory / "etcd")
            request_recovery(cluster.configs["a"])

        await cluster.start(cluster.names if is_forced else "c")
        await cluster.append("c", 2)

        await cluster.check_entries(cluster.names)
        assert cluster.ledgers["c"].log.prefix == cluster.ledgers["a"].log.prefix
        assert (cluster.ledgers["c"].epoch > 0) == is_forced


@run_in_event_loop
async def test_archived_entry_of_a_bank_is_compared_once_an_archive_answers(tmp_path, monkeypatch):
    async with run_archived_cluster(tmp_path, monkeypatch) as cluster:
        entry = LedgerEntry.from_bytes(cluster.entries[3])
        fields = {"index": 3, "previous_hash": entry.previous_hash, "record": entry.record}
        forked = LedgerEntry.create(
            cluster.credentials["a"], entry.run_id, unix_seconds=1.0, **fields
        )
        with unmount_archives(tmp_path):
            cluster.witnesses["bank-0"] = entry
            cluster.witnesses["bank-1"] = forked
            await cluster.wait_until(
                lambda: "bank-1" in cluster.ledgers["a"]._witnesses._unconfirmed
            )
            await cluster.append("a", 3)

        assert "bank-1" in await cluster.wait_for_reason("a", "entry 3")


def initialize_process(failpoint_directory, _role, name):
    """replica-2 crashes once at each failpoint that has a file in failpoint_directory."""

    def crash_once(failpoint):
        if name == REPLICAS[2] and (path := failpoint_directory / failpoint).exists():
            path.unlink()
            os.kill(os.getpid(), signal.SIGKILL)

    history.HISTORY_LENGTH = 4
    set_failpoint_hook(crash_once)


def wait_until(predicate):
    deadline = time.monotonic() + live.TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_ring_with_archived_entries_survives_crashes_a_replacement_and_an_old_flag(tmp_path):
    (failpoint_directory := tmp_path / "failpoints").mkdir()
    settings = ArchiveSettings(
        targets=create_locations(tmp_path), local_entry_count=4, segment_entry_count=8
    )
    initializer = partial(initialize_process, failpoint_directory)
    cluster = live.create_cluster(
        tmp_path, bank_count=4, lap_count=1, archive=settings, process_initializer=initializer
    )
    paths = [StateLayout(cluster.get_state_directory(name)).ledger_path for name in REPLICAS]

    def arm_failpoints(names):
        for name in names:
            (failpoint_directory / name).touch()

    def count_ready_events():
        return len(live.list_log_events(cluster, REPLICAS[2], "replica_ready"))

    def wait_for_prefixes(length):
        wait_until(lambda: not any(failpoint_directory.iterdir()))
        live.wait_for(cluster, "healthy")
        wait_until(lambda: all(load_prefix(path).length >= length for path in paths))

    arm_failpoints(ARCHIVING_FAILPOINTS)
    with cluster:
        live.wait_for(cluster, "complete")
        state = live.get_state(cluster)
        absent_bank, witnessed_length = state.tip.bank, state.length
        first, second = (state.checkpoints[item] for item in state.list_updates()[:2])
        live.run_as_operator(cluster, "member", "suspend", absent_bank)
        cluster.kill(absent_bank, restart=False)
        while live.get_state(cluster).length < witnessed_length + 24:
            live.train_lap(cluster)
        wait_for_prefixes(witnessed_length + 2)

        cluster.kill(REPLICAS[2], restart=False)
        shutil.rmtree(paths[2].parent)
        arm_failpoints(REPLACEMENT_FAILPOINTS)
        with unmount_archives(tmp_path):  # So only a peer's snapshot can make it ready.
            ready_count = count_ready_events()
            cluster.start(REPLICAS[2])
            wait_until(lambda: count_ready_events() > ready_count)
        wait_for_prefixes(witnessed_length + 2)

        cluster.start(absent_bank)
        live.run_as_operator(cluster, "member", "resume", absent_bank)
        live.run_as_operator(cluster, "checkpoint", "flag", second.id)
        live.wait_for(cluster, "complete")
        state = live.get_state(cluster)
        listed = live.run_as_operator(cluster, "checkpoint", "list", "--all", "--json")
        live.run_as_operator(cluster, "ledger", "export", "--output", tmp_path / "export.jsonl")
        config_path = cluster.kits.replicas[REPLICAS[2]].with_name("replica.toml")
        # The leader may be archiving, and a recursive deletion would race with its writes.
        (tmp_path / "archives" / "0" / "objects").rename(tmp_path / "lost-objects")
        report = live.run_command("replica", "verify-archives", "--repair", "--config", config_path)
        live.run_command("replica", "backup", tmp_path / "backup", "--config", config_path)

    assert re.search(r"This replica has archived [1-9]", report)
    lines = (tmp_path / "export.jsonl").read_bytes().splitlines()
    assert "valid" in live.run_command("ledger", "verify", tmp_path / "export.jsonl")
    assert fold_ledger(map(LedgerEntry.from_bytes, lines[: state.length])) == state
    assert check_ledger(list(map(json.loads, lines)))[1] == []
    backup_lines = (tmp_path / "backup" / "ledger.jsonl").read_bytes().splitlines()
    assert backup_lines[: len(lines)] == lines
    statuses = {item["id"]: item["status"] for item in json.loads(listed)}
    assert first.id in state.lineage and statuses[second.id] == "flagged"
    assert any(state.checkpoints[item].bank == absent_bank for item in state.lineage)


def test_ring_is_exported_backed_up_and_restored_after_a_segment_is_lost(tmp_path):
    settings = ArchiveSettings(
        targets=create_locations(tmp_path), local_entry_count=4, segment_entry_count=8
    )
    initializer = partial(initialize_process, tmp_path / "no-failpoints")
    cluster = live.create_cluster(
        tmp_path, bank_count=4, lap_count=1, archive=settings, process_initializer=initializer
    )
    paths = [StateLayout(cluster.get_state_directory(name)).ledger_path for name in REPLICAS]

    def export_entries(*options):
        path = tmp_path / "export.jsonl"
        live.run_as_operator(cluster, "ledger", "export", "--output", path, *options)
        return path.read_bytes().splitlines()

    with cluster:
        live.wait_for(cluster, "complete")
        while live.get_state(cluster).length < 40:
            live.train_lap(cluster)
        wait_until(lambda: all(load_prefix(path).length >= 24 for path in paths))
        lines = export_entries()
        for path in tmp_path.glob(f"archives/*/*/*/{load_prefix(paths[0]).segments[1].digest}"):
            path.unlink()
        run_as_replica(cluster, REPLICAS[0], "backup", tmp_path / "backup")
        assert load_manifest(tmp_path / "backup").snapshot

        erase_disks(cluster, *REPLICAS)
        run_as_replica(cluster, REPLICAS[1], "restore", tmp_path / "backup")
        start_processes(cluster, *REPLICAS)
        run_as_replica(cluster, REPLICAS[1], "recover", "--yes")
        live.wait_for(cluster, "healthy")
        live.train_lap(cluster)

        assert export_entries("--stop", 8) == lines[:8]
        later_lines = export_entries("--start", 16)
        assert later_lines[: len(lines) - 16] == lines[16:]
        entries = map(LedgerEntry.from_bytes, lines[:16] + later_lines)
        assert fold_ledger(entries).tip.id > len(lines)
