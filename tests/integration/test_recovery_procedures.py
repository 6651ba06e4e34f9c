"""The forced recoveries of docs/operations.md, on a ring with overlapping audits and a flag."""

import json
import shutil

import pytest
from typer.testing import CliRunner

from ringvet.cli.main import app
from ringvet.errors import RingvetError
from ringvet.transport.client import ClusterUnavailableError
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    TIMEOUT_SECONDS,
    get_state,
    list_log_events,
    rotate_key,
    run_as_bank,
    run_as_operator,
    wait_for,
)
from tests.support.procedures import (
    assert_ring_is_intact,
    erase_disks,
    pause_ring,
    read_ledger,
    run_as_replica,
    run_paused_ring,
    start_processes,
    stop_processes,
    train_until_release,
    wait_for_last_entry,
    wait_for_state,
)
from tests.support.recovery_procedures import copy_disks, roll_disks_back


def wait_for_status_text(cluster, text):
    arguments = ["status", "--config", str(cluster.kits.operator.with_name("operator.toml"))]
    wait_until(lambda: text in CliRunner().invoke(app, arguments).output, TIMEOUT_SECONDS)


def list_undone_commands(cluster):
    return json.loads(run_as_operator(cluster, "status", "--json"))["undone_commands"]


@pytest.mark.parametrize("replica_count", [1, 3])
def test_operator_exposes_old_disks_and_is_told_to_repeat_its_flag(tmp_path, replica_count):
    with run_paused_ring(tmp_path, replica_count) as cluster:
        names, banks = cluster.spec.replica_names, list(cluster.bank_configs)
        entries, release_id = read_ledger(cluster), get_state(cluster).release.id
        stop_processes(cluster, *banks)
        copy_disks(cluster, *names)
        start_processes(cluster, *names)
        wait_for(cluster, "healthy")
        run_as_operator(cluster, "checkpoint", "flag", release_id)
        roll_disks_back(cluster, *names)

        start_processes(cluster, *names, *banks)
        wait_for_status_text(cluster, "operator has seen")
        with pytest.raises(ClusterUnavailableError):
            run_as_bank(cluster, banks[0], "export", "--output", tmp_path / "flagged-export")

        run_as_replica(cluster, names[0], "recover", "--yes")
        wait_for(cluster, "healthy")
        (action,) = list_undone_commands(cluster)
        assert (action["type"], action["checkpoint_id"]) == ("flag_checkpoint", release_id)
        assert "lost your command flag_checkpoint" in run_as_operator(cluster, "status")
        run_as_operator(cluster, "checkpoint", "flag", release_id)
        assert list_undone_commands(cluster) == []
        assert_ring_is_intact(cluster, entries)


def test_returning_replica_names_the_undone_flag_and_its_ledger_can_be_resumed(tmp_path):
    with run_paused_ring(tmp_path) as cluster:
        names, banks = cluster.spec.replica_names, list(cluster.bank_configs)
        holder, emptied, lagging = names
        release_id = get_state(cluster).release.id
        stop_processes(cluster, lagging, *banks)
        run_as_operator(cluster, "checkpoint", "flag", release_id)
        entries = read_ledger(cluster)
        wait_until(
            lambda: (
                list_log_events(cluster, holder, "entry_applied")[-1]["index"] >= len(entries) - 1
            )
        )
        stop_processes(cluster, holder)
        erase_disks(cluster, emptied)
        start_processes(cluster, emptied, lagging)
        wait_for_status_text(cluster, f"{holder}: 2 of 3 replicas are up")

        run_as_replica(cluster, emptied, "recover", "--yes", "--without", holder)
        wait_for(cluster, "paused")
        wait_until(lambda: read_ledger(cluster)[-1]["epoch"])
        start_processes(cluster, holder)
        wait_until(lambda: list_log_events(cluster, holder, "command_undone"), TIMEOUT_SECONDS)
        (event,) = list_log_events(cluster, holder, "command_undone")
        assert event["action"]["checkpoint_id"] == release_id

        stop_processes(cluster, *names)
        for name in names:
            run_as_replica(cluster, name, "replace")
        directory = cluster.get_state_directory(holder)
        for source, target in (("ledger.sqlite.abandoned-1", "ledger.sqlite"), ("objects",) * 2):
            (directory / "archive.replaced-1" / source).rename(directory / target)
        start_processes(cluster, *names, *banks)
        run_as_replica(cluster, holder, "recover", "--yes")

        assert_ring_is_intact(cluster, entries)
        assert list_undone_commands(cluster) == []


@pytest.mark.parametrize("restored_index", [0, 1], ids=["surviving disk", "empty disk"])
def test_older_backup_does_not_replace_the_surviving_ledger(tmp_path, restored_index):
    with run_paused_ring(tmp_path) as cluster:
        names, backup = cluster.spec.replica_names, tmp_path / "backup"
        run_as_replica(cluster, names[0], "backup", backup)
        train_until_release(cluster)
        pause_ring(cluster)
        wait_for_last_entry(cluster)
        entries = read_ledger(cluster)
        stop_processes(cluster, names[0])
        erase_disks(cluster, *names[1:])

        run_as_replica(cluster, names[restored_index], "restore", backup)
        run_as_replica(cluster, names[1], "recover", "--yes")
        start_processes(cluster, *names[1:])
        wait_for_status_text(cluster, f"{names[0]}: the requested recovery waits")
        start_processes(cluster, names[0])

        assert_ring_is_intact(cluster, entries)


def test_restored_ledger_replaces_a_fork(tmp_path):
    with run_paused_ring(tmp_path) as cluster:
        names, banks = cluster.spec.replica_names, list(cluster.bank_configs)
        wait_for_last_entry(cluster)
        backup, state = tmp_path / "backup", get_state(cluster)
        stop_processes(cluster, *banks)
        copy_disks(cluster, *names)
        start_processes(cluster, *names)
        wait_for(cluster, "healthy")
        run_as_operator(cluster, "checkpoint", "flag", state.release.id)
        wait_for(cluster, "healthy")
        run_as_replica(cluster, names[0], "backup", backup)
        entries = read_ledger(cluster)
        roll_disks_back(cluster, *names)
        record_directory = cluster.kits.operator.with_name("acknowledged-commands")
        hidden_directory = record_directory.rename(tmp_path / "absent-operator")
        record_directory.mkdir()
        start_processes(cluster, *names)
        wait_for(cluster, "healthy")
        run_as_operator(cluster, "consortium", "set-laps", 1000)
        shutil.rmtree(record_directory)
        hidden_directory.rename(record_directory)
        wait_for_status_text(cluster, "that differs")

        stop_processes(cluster, *names)
        for name in names:
            run_as_replica(cluster, name, "replace")
        run_as_replica(cluster, names[2], "restore", backup)
        start_processes(cluster, *names, *banks)
        run_as_replica(cluster, names[2], "recover", "--yes")

        assert_ring_is_intact(cluster, entries)


def test_repeated_flag_of_an_abandoned_checkpoint_is_refused(tmp_path):
    with run_paused_ring(tmp_path, replica_count=1) as cluster:
        (name,), backup = cluster.spec.replica_names, tmp_path / "backup"
        run_as_replica(cluster, name, "backup", backup)
        train_until_release(cluster)
        abandoned_id = get_state(cluster).list_updates()[-1]
        run_as_operator(cluster, "checkpoint", "flag", abandoned_id)
        erase_disks(cluster, name)
        run_as_replica(cluster, name, "restore", backup)
        run_as_replica(cluster, name, "recover", "--yes")
        start_processes(cluster, name)
        train_until_release(cluster)
        wait_for_state(cluster, lambda state: state.length > abandoned_id)

        with pytest.raises(RingvetError, match=f"abandoned the checkpoint {abandoned_id} "):
            run_as_operator(cluster, "checkpoint", "flag", abandoned_id, "--reason", "again")

        assert "flag_checkpoint" not in [item["type"] for item in list_undone_commands(cluster)]


def test_status_omits_lost_commands_that_later_ones_made_obsolete(tmp_path):
    with run_paused_ring(tmp_path, replica_count=1) as cluster:
        (name,), backup = cluster.spec.replica_names, tmp_path / "backup"
        release_id = get_state(cluster).release.id
        run_as_replica(cluster, name, "backup", backup)
        run_as_operator(cluster, "checkpoint", "flag", release_id)
        rotate_key(cluster, cluster.kits.auditor)
        erase_disks(cluster, name)
        run_as_replica(cluster, name, "restore", backup)
        run_as_replica(cluster, name, "recover", "--yes")
        start_processes(cluster, name)
        wait_for(cluster, "healthy")
        types = [item["type"] for item in list_undone_commands(cluster)]
        assert types == ["flag_checkpoint", "rotate_key"]

        run_as_operator(cluster, "checkpoint", "flag", release_id, "--reason", "another reason")
        rotate_key(cluster, cluster.kits.auditor)

        assert list_undone_commands(cluster) == []


def test_bank_with_a_certificate_that_the_old_disk_lacks_exposes_it(tmp_path):
    with run_paused_ring(tmp_path, replica_count=1) as cluster:
        (name,), (bank, *other_banks) = cluster.spec.replica_names, cluster.bank_configs
        copy_disks(cluster, name)
        start_processes(cluster, name)
        stop_processes(cluster, bank)
        rotate_key(cluster, cluster.kits.banks[bank])
        start_processes(cluster, bank)
        train_until_release(cluster)
        stop_processes(cluster, *other_banks)
        shutil.rmtree(cluster.operator_config.command_directory)
        cluster.operator_config.command_directory.mkdir()

        roll_disks_back(cluster, name)
        start_processes(cluster, name)

        wait_for_status_text(cluster, f"{bank} has seen")


def test_entry_signed_with_a_key_that_the_old_disk_lacks_exposes_it(tmp_path):
    with run_paused_ring(tmp_path, replica_count=1) as cluster:
        (name,), address = cluster.spec.replica_names, cluster.addresses[0].address
        copy_disks(cluster, name)
        start_processes(cluster, name)
        rotate_key(cluster, cluster.kits.replicas[name], "--address", address, count=1)
        stop_processes(cluster, name)
        start_processes(cluster, name)
        train_until_release(cluster)
        rotate_key(cluster, cluster.kits.replicas[name], "--address", address, count=1)

        roll_disks_back(cluster, name)
        start_processes(cluster, name)

        wait_for_status_text(cluster, " has seen")
