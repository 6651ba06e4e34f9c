"""A single replica notices that SQLite has dropped committed entries with a damaged WAL."""

import subprocess
import sys

import pytest

from ringvet.ledger.length_file import store_length
from ringvet.replica.recovery.backup import create_backup
from ringvet.replica.recovery.backup_files import IncompleteBackupError
from ringvet.replica.recovery.operations import request_recovery
from tests.support.ledger_cluster import run_in_event_loop, run_ledger_cluster
from tests.support.replica_backup import StoppedReplica


def copy_disk_as_after_kill(directory):
    """Use a child process, since closing a file in this one would release SQLite's locks."""
    program = "import shutil, sys; shutil.copytree(*sys.argv[1:])"
    old_directory = directory.with_name("old-state")
    subprocess.run([sys.executable, "-c", program, directory, old_directory], check=True)


@pytest.mark.parametrize("damage", ["none", "flipped", "truncated", "deleted"])
@run_in_event_loop
async def test_single_replica_waits_for_a_recovery_if_its_wal_lost_entries(tmp_path, damage):
    async with run_ledger_cluster(tmp_path, 1) as cluster:
        cluster.witnesses.clear()
        await cluster.append("a", 2)
        await cluster.kill("a")
        await cluster.start("a")
        await cluster.append("a", 3)
        copy_disk_as_after_kill(directory := cluster.configs["a"].state_directory)
        await cluster.kill("a")
        cluster.replace_disk("a", "old")
        data = bytearray((path := directory / "ledger.sqlite-wal").read_bytes())
        data[-100] ^= 0xFF
        if damage == "deleted":
            path.unlink()
        elif damage != "none":
            path.write_bytes(data if damage == "flipped" else data[:-100])

        if damage != "none":
            for _ in range(2):  # A restart does not end the wait.
                await cluster.start("a")
                await cluster.wait_for_reason("a", "was restored or found corrupt")
                await cluster.kill("a")
            del cluster.entries[2 if damage == "deleted" else 4 :]
            request_recovery(cluster.configs["a"])
        await cluster.start("a")

        await cluster.check_entries("a")
        await cluster.kill("a")
        await cluster.start("a")
        await cluster.check_entries("a")


def test_backup_of_a_stopped_replica_whose_wal_lost_entries_is_stale(tmp_path):
    (replica := StoppedReplica(tmp_path)).accept_turns(1)
    store_length(replica.layout.ledger_path, len(replica.ring.entries) + 1)

    with pytest.raises(IncompleteBackupError, match="was restored or found corrupt"):
        create_backup(replica.config, replica.backup)
