"""Each row of "One replica, or a minority" in docs/operations.md: its symptom, then its remedy."""

import shutil
import signal
import socket

import pytest

from ringvet.bench.faults.disks import copy_directory
from ringvet.bench.faults.plan import FaultKind
from ringvet.consortium.config import split_address
from ringvet.replica.fold_snapshot import get_snapshot_path
from ringvet.replica.recovery.layout import StateLayout
from tests.support.commands import wait_until
from tests.support.live_cluster import get_state, wait_for
from tests.support.procedures import (
    assert_ring_is_intact,
    erase_disks,
    expect_log_event,
    hold_fault,
    pause_ring,
    read_ledger,
    run_ring_with_faults,
    start_processes,
    stop_processes,
    train_until_release,
    wait_for_status_text,
)


@pytest.fixture
def ring(tmp_path):
    """Yield a ring that trains, and its injector. Afterwards nothing accepted may be lost."""
    with run_ring_with_faults(tmp_path) as (cluster, injector):
        entries = read_ledger(cluster)
        train_until_release(cluster)
        yield cluster, injector
        assert_ring_is_intact(cluster, entries)


def get_leader(cluster):
    return wait_for(cluster, "healthy")["leader"]


def test_leader_crashes_freezes_is_cut_off_or_loses_its_member(ring):
    cluster, injector = ring
    symptoms = {
        FaultKind.KILL: "no answer",
        FaultKind.PAUSE: "no answer",
        FaultKind.PARTITION: "this replica has no quorum",
    }
    for kind, symptom in symptoms.items():
        with hold_fault(injector, kind, leader := get_leader(cluster)):
            wait_for_status_text(cluster, rf"{leader} .*{symptom}")
            train_until_release(cluster)
    leader = get_leader(cluster)
    with expect_log_event(cluster, leader, "etcd_exited", "etcd_starting"):
        injector.send_signal(leader, signal.SIGKILL, etcd_only=True)


def test_disk_is_old_or_empty_or_a_file_is_corrupt(ring, tmp_path):
    cluster, _ = ring
    layout = StateLayout(cluster.get_state_directory(name := get_leader(cluster)))
    pause_ring(cluster)
    stop_processes(cluster, name)
    copy_directory(layout.directory, tmp_path / "old-disk")
    start_processes(cluster, name)
    train_until_release(cluster)
    wait_for(cluster, "healthy")
    for is_old in (True, False):
        erase_disks(cluster, name)
        if is_old:
            shutil.copytree(tmp_path / "old-disk", layout.directory)
        start_processes(cluster, name)
        wait_for(cluster, "healthy")

    pause_ring(cluster)
    delta_path = layout.objects_directory / get_state(cluster).tip.delta_digest
    stop_processes(cluster, name)
    for path in layout.directory.glob("ledger.sqlite-*"):
        path.unlink()
    for path in (delta_path, layout.ledger_path, get_snapshot_path(layout.ledger_path)):
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"corrupt" * 1000)
    events = ("object_corrupt", "ledger_file_corrupt", "fold_snapshot_ignored")
    with expect_log_event(cluster, name, *events):
        start_processes(cluster, name)


def test_disk_is_full_or_etcd_cannot_start(ring):
    cluster, injector = ring
    name = get_leader(cluster)
    process_id = cluster.get_pid(name)
    with hold_fault(injector, FaultKind.DISK_FULL, name):
        wait_for_status_text(cluster, rf"(?i){name} .*an operator: .*(no space left|disk is full)")
        train_until_release(cluster)
    wait_for(cluster, "healthy")
    assert cluster.get_pid(name) == process_id

    stop_processes(cluster, name)
    host, port = split_address(cluster.replica_configs[name].etcd_client_bind_address)
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        wait_until(lambda: try_to_listen(listener, host, port))
        start_processes(cluster, name)
        wait_for_status_text(cluster, rf"{name} .*an operator: etcd cannot listen on")
        train_until_release(cluster)


def try_to_listen(listener, host, port):
    """Return False while the member of a killed replica still holds the port."""
    try:
        listener.bind((host, port))
    except OSError:
        return False
    listener.listen()
    return True
