"""The backups of docs/operations.md, on a running ring with overlapping audits and a flag."""

import shutil

import pytest

from ringvet.replica.recovery.backup_files import IncompleteBackupError, load_manifest
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    get_state,
    list_log_events,
    run_as_operator,
    run_command,
    wait_for,
)
from tests.support.procedures import (
    assert_ring_is_intact,
    erase_disks,
    read_ledger,
    run_as_replica,
    run_paused_ring,
    start_processes,
    stop_processes,
    wait_for_last_entry,
    wait_for_status_text,
)


def test_ring_is_intact_after_a_restore_and_the_loss_of_every_disk(tmp_path):
    with run_paused_ring(tmp_path) as cluster:
        names, backup = cluster.spec.replica_names, tmp_path / "backup"
        wait_for_last_entry(cluster)
        entries = read_ledger(cluster)
        delta_digest = get_state(cluster).tip.delta_digest
        stop_processes(cluster, names[0])
        (cluster.get_state_directory(names[0]) / "objects" / delta_digest).unlink()
        run_as_replica(cluster, names[0], "backup", tmp_path / "backup-of-stopped-replica")
        assert (tmp_path / "backup-of-stopped-replica" / "objects" / delta_digest).exists()
        run_as_replica(cluster, names[1], "backup", backup)
        erase_disks(cluster, *names)

        run_as_replica(cluster, names[2], "restore", backup)
        start_processes(cluster, *names)
        run_as_replica(cluster, names[2], "recover", "--yes")

        assert_ring_is_intact(cluster, entries)


def test_backup_of_a_replica_that_is_behind_or_locked_out_fails_and_keeps_its_copy(tmp_path):
    with run_paused_ring(tmp_path) as cluster:
        name, backup = cluster.spec.replica_names[0], tmp_path / "backup"
        stop_processes(cluster, name)
        run_as_operator(cluster, "checkpoint", "flag", get_state(cluster).tip.id)
        with pytest.raises(IncompleteBackupError, match=r"may be stale.*lacks entry"):
            run_as_replica(cluster, name, "backup", backup)
        assert load_manifest(backup).ledger_length < get_state(cluster).length

        start_processes(cluster, name)
        wait_for(cluster, "healthy")
        run_as_replica(cluster, name, "backup", backup)
        assert b"flag_checkpoint" in (backup / "ledger.jsonl").read_bytes()

        address, directory = cluster.addresses[0].address, tmp_path / "new-machine"
        run_command("enrol", "request", "replica", name, "--address", address, "-C", directory)
        run_as_operator(cluster, "member", "rotate", directory / f"{name}.request.json")
        wait_until(lambda: list_log_events(cluster, name, "key_rotated"))
        with pytest.raises(IncompleteBackupError, match=r"may be stale.*no quorum confirmed"):
            run_as_replica(cluster, name, "backup", backup)


def test_backup_of_a_single_replica_that_knows_of_later_entries_fails(tmp_path):
    with run_paused_ring(tmp_path, replica_count=1) as cluster:
        (name,), old_directory = cluster.spec.replica_names, tmp_path / "old-state"
        stop_processes(cluster, name)
        shutil.copytree(cluster.get_state_directory(name), old_directory)
        start_processes(cluster, name)
        wait_for(cluster, "healthy")
        run_as_operator(cluster, "consortium", "set-laps", 1000)
        run_as_replica(cluster, name, "backup", tmp_path / "current-backup")
        erase_disks(cluster, name)
        old_directory.rename(cluster.get_state_directory(name))
        start_processes(cluster, name)
        wait_for_status_text(cluster, "has seen [0-9,]+ ledger entries")

        with pytest.raises(IncompleteBackupError, match=r"may be stale.*has seen"):
            run_as_replica(cluster, name, "backup", tmp_path / "backup")
