"""An operator whose admission is missing from the replicas' disks."""

import json

import pytest
from typer.testing import CliRunner

from ringvet.cli.main import app
from tests.support.commands import wait_until
from tests.support.live_cluster import admit_operator, create_cluster, run_command, wait_for
from tests.support.procedures import erase_disks, start_processes, stop_processes
from tests.support.recovery_procedures import copy_disks, roll_disks_back


def list_wait_reasons(config_path):
    """Return what each replica awaits, or an empty string if it does not answer."""
    output = CliRunner().invoke(app, ["status", "--json", "-c", str(config_path)]).stdout
    replicas = json.loads(output)["replicas"].values() if output else ()
    return [status["activity"]["awaiting"] if status else "" for status in replicas]


@pytest.mark.parametrize("replica_count", [1, 3])
def test_status_says_what_replicas_with_empty_disks_await(tmp_path, replica_count):
    with create_cluster(tmp_path, 2, 1, policy="none", replica_count=replica_count) as cluster:
        wait_for(cluster, "complete")
        config_path = admit_operator(cluster, "second", tmp_path / "second")
        erase_disks(cluster, *cluster.replica_configs)
        start_processes(cluster, *cluster.replica_configs)

        def count_waiting_replicas():
            return sum("has seen" in reason for reason in list_wait_reasons(config_path))

        wait_until(lambda: count_waiting_replicas() == replica_count, 120)


def test_its_command_exposes_a_disk_from_before_its_admission(tmp_path):
    with create_cluster(tmp_path, 2, 1, policy="none", replica_count=1) as cluster:
        (replica,) = cluster.replica_configs
        wait_for(cluster, "complete")
        stop_processes(cluster, *cluster.bank_configs)
        copy_disks(cluster, replica)
        cluster.start(replica)
        wait_for(cluster, "running")
        config_path = admit_operator(cluster, "second", tmp_path / "second")
        run_command("consortium", "pause", "-c", config_path)
        roll_disks_back(cluster, replica)
        cluster.start(replica)

        wait_until(lambda: "second has seen" in "".join(list_wait_reasons(config_path)), 120)
