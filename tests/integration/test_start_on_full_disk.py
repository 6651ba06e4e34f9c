"""A replica that starts on a full disk says so, and resumes once there is space."""

import shutil
from functools import partial
from types import SimpleNamespace

from ringvet.consortium.connection import call_ring
from ringvet.simulation.cluster import LocalCluster
from ringvet.storage import entry_log
from tests.commands import wait_until
from tests.live_cluster import TIMEOUT_SECONDS, wait_for
from tests.procedures import create_procedure_spec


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
