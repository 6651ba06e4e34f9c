"""A backup from which ringvet 0.3.0 omitted accepted deltas. See tests/stored/README.md."""

import json
import re
import tarfile
from pathlib import Path

import pytest

from ringvet.bench.history.ledger_checks import check_ledger
from ringvet.consortium.kits import load_charter
from ringvet.replica.recovery.backup_files import IncompleteBackupError
from ringvet.settings import LearningSettings
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.planning import find_bank_files
from tests.support.live_cluster import run_as_operator, wait_for
from tests.support.procedures import (
    assert_ring_is_intact,
    erase_disks,
    run_as_replica,
    wait_for_status_text,
)
from tests.support.stored_archives import extract_archive

ARCHIVE_PATH = Path(__file__).parents[1] / "stored" / "version-3" / "incomplete-backup.tar.xz"
REPLICA = "replica-0"


@pytest.fixture
def cluster(tmp_path):
    """Return the stopped ring, whose replica still has its whole state."""
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="tar")
    directory = tmp_path / "incomplete-backup"
    charter = load_charter(directory)
    bank_files = find_bank_files(extract_archive("inputs", tmp_path) / "banks")
    settings = LearningSettings.model_validate_json(charter.settings)
    return LocalCluster(directory, ClusterSpec(bank_files, settings, charter.rules, 1))


def read_backup(backup):
    """Return its entries, and the ids of the accepted checkpoints whose delta it lacks."""
    entries = list(map(json.loads, (backup / "ledger.jsonl").read_bytes().splitlines()))
    model, _ = check_ledger(entries)
    accepted = [item for item in model.attempts.values() if item.is_accepted and item.delta_digest]
    omitted = [item for item in accepted if not (backup / "objects" / item.delta_digest).exists()]
    return entries, {item.id: item.kind for item in omitted}


def find_ids(prefix, text):
    return [int(item) for item in re.search(rf"{prefix} ([\d, ]+)\.", text)[1].split(",")]


def recover_ring(cluster):
    run_as_replica(cluster, REPLICA, "recover", "--yes")
    wait_for(cluster, "healthy")
    run_as_operator(cluster, "consortium", "set-laps", 1000)


def test_repeating_the_backup_completes_it(cluster):
    backup = cluster.directory / "backup"
    entries, omitted_kinds = read_backup(backup)
    assert set(omitted_kinds.values()) == {"train", "release"}

    run_as_replica(cluster, REPLICA, "backup", backup)
    erase_disks(cluster, REPLICA)
    run_as_replica(cluster, REPLICA, "restore", backup)

    with cluster:
        recover_ring(cluster)
        assert_ring_is_intact(cluster, entries)


def test_restore_names_the_omissions_and_the_flags_after_which_the_ring_continues(cluster):
    backup = cluster.directory / "backup"
    entries, omitted_kinds = read_backup(backup)
    erase_disks(cluster, REPLICA)

    with pytest.raises(IncompleteBackupError) as caught:
        run_as_replica(cluster, REPLICA, "restore", backup)

    assert find_ids("the deltas of checkpoints", str(caught.value)) == list(omitted_kinds)
    with cluster:
        recover_ring(cluster)
        wait_for_status_text(
            cluster, f"no replica has the deltas of checkpoints {min(omitted_kinds)}"
        )
        for checkpoint_id in find_ids("of each of:", str(caught.value)):
            run_as_operator(cluster, "checkpoint", "flag", checkpoint_id)
        assert_ring_is_intact(cluster, entries, omitted_kinds)
