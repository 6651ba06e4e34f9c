"""A replica or a bank that starts on a full disk says so, and resumes once there is space."""

import errno
import os
import shutil
import sqlite3
from contextlib import closing
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from ringvet.consortium.connection import call_ring
from ringvet.ledger import entry_log
from ringvet.replica.full_disk import has_space
from ringvet.simulation.cluster import LocalCluster
from tests.support.commands import wait_until
from tests.support.live_cluster import TIMEOUT_SECONDS, list_log_events, wait_for
from tests.support.procedures import create_procedure_spec, pause_ring, read_ledger, wait_for_state


def simulate_full_disk(marker_path, role, name):
    """While marker_path exists, a replica has no free space, and SQLite cannot open a file."""
    get_usage, connect = shutil.disk_usage, entry_log.connect_database

    def connect_unless_full(path):
        assert not marker_path.exists()
        return connect(path)

    if role == "replica":
        entry_log.connect_database = connect_unless_full
        shutil.disk_usage = lambda path: (
            SimpleNamespace(free=0) if marker_path.exists() else get_usage(path)
        )


def test_replica_waits_for_space_before_it_opens_its_ledger(tmp_path):
    marker_path = tmp_path / "disk-is-full"
    marker_path.touch()
    initializer = partial(simulate_full_disk, marker_path)

    def get_wait_reason():
        (status,) = call_ring(
            cluster.operator_config, lambda client: client.get_statuses()
        ).values()
        return status.activity.awaiting if status else ""

    spec = create_procedure_spec(tmp_path, replica_count=1, process_initializer=initializer)
    with LocalCluster(tmp_path, spec) as cluster:
        wait_until(lambda: cluster.raise_failure() or get_wait_reason(), TIMEOUT_SECONDS)
        assert "no space left on device" in get_wait_reason()

        marker_path.unlink()

        assert wait_for(cluster, "connected")["progress"]["ledger_length"] > 0


def get_wait_reason(cluster, name):
    cluster.raise_failure()
    status = call_ring(cluster.operator_config, lambda client: client.get_statuses())[name]
    return status.activity.awaiting if status else ""


def fail_directory_creation(marker_path, directory_name, _role, name):
    """On ext4, unlike on tmpfs, a new directory needs a block."""
    create = Path.mkdir

    def create_unless_full(path, *arguments, **options):
        if path.name == directory_name and marker_path.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        create(path, *arguments, **options)

    if name in ("bank-000", "replica-0"):
        Path.mkdir = create_unless_full


@pytest.mark.parametrize("directory_name", ["state", "end-layers"])
def test_new_members_wait_for_space_for_their_directories(tmp_path, directory_name):
    (marker_path := tmp_path / "disk-is-full").touch()
    initializer = partial(fail_directory_creation, marker_path, directory_name)
    spec = create_procedure_spec(tmp_path, replica_count=1, process_initializer=initializer)

    def list_bank_reports():
        cluster.raise_failure()
        if not cluster.children["bank-000"].log_path.exists():
            return []
        return list_log_events(cluster, "bank-000", "state_directory_not_created")

    with LocalCluster(tmp_path, spec) as cluster:
        wait_until(list_bank_reports, TIMEOUT_SECONDS)
        assert "No space left on device" in list_bank_reports()[0]["error"]
        if directory_name == "state":
            wait_until(lambda: "No space left" in get_wait_reason(cluster, "replica-0"))

        marker_path.unlink()

        wait_for_state(cluster, lambda state: state.list_lineage_turns("bank-000"))


def fail_ledger_copy(marker_path, is_tail_verified, _role, name):
    insert, count = entry_log.insert_entries, entry_log._count_entries

    def insert_unless_full(connection, start, entries):
        if marker_path.exists() and start == 0:
            connection.execute("PRAGMA max_page_count = 1")
        insert(connection, start, entries)

    if name == "replica-2":
        entry_log.insert_entries = insert_unless_full
        if not is_tail_verified:
            entry_log._count_entries = lambda path, _: count(path, 0)


@pytest.mark.parametrize("is_tail_verified", [True, False], ids=["at_the_open", "after_the_open"])
def test_replica_waits_for_space_to_repair_its_ledger(tmp_path, is_tail_verified):
    marker_path = tmp_path / "disk-is-full"
    initializer = partial(fail_ledger_copy, marker_path, is_tail_verified)
    spec = create_procedure_spec(tmp_path, process_initializer=initializer)

    with LocalCluster(tmp_path, spec) as cluster:
        wait_for_state(cluster, lambda state: state.length > 10)
        pause_ring(cluster)
        entries = read_ledger(cluster)
        cluster.kill("replica-2", restart=False)
        path = cluster.get_state_directory("replica-2") / "ledger.sqlite"
        with closing(sqlite3.connect(path)) as connection, connection:
            # A peer that answers in time would repair a corrupt value in place, without new space.
            connection.execute("DELETE FROM entries WHERE entry_index = 5")
        marker_path.touch()
        cluster.start("replica-2")
        wait_until(lambda: "disk is full" in get_wait_reason(cluster, "replica-2"), TIMEOUT_SECONDS)

        marker_path.unlink()

        wait_until(lambda: list_log_events(cluster, "replica-2", "ledger_file_corrupt"))
        wait_for(cluster, "healthy")
        cluster.raise_failure()
        assert len(list(entry_log.iterate_entries(path))) >= len(entries)
        assert not list_log_events(cluster, "replica-2", "ledger_entry_repaired")


@pytest.mark.parametrize(("inode_count", "expected"), [(1000, False), (0, True)])
def test_file_system_without_free_inodes_is_full_unless_it_reports_none(
    tmp_path, monkeypatch, inode_count, expected
):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1 << 30))
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_files=inode_count, f_favail=0))

    assert has_space(tmp_path) is expected
