"""Replicas resume from the etcd data and backup of earlier releases. See tests/stored/README.md."""

import json
import shutil
import tarfile
from contextlib import ExitStack, contextmanager

import pytest

from ringvet.ledger.etcd_salvage import replay_raft_log
from ringvet.protocol.records import FIRST_ROLLING_VERSION
from tests.support.commands import run_command
from tests.support.stored_archives import ARCHIVE_DIRECTORY, STORED_DIRECTORY
from tests.support.stored_deployment import start_member
from tests.support.stored_runs import reserve_stored_ports


def extract_run(version, output_directory):
    path = ARCHIVE_DIRECTORY.parents[1] / f"version-{version}" / "run-3-replicas.tar.xz"
    with tarfile.open(path) as archive:
        archive.extractall(output_directory, filter="tar")
    for path in output_directory.rglob("*.toml"):
        path.write_text(path.read_text().replace(STORED_DIRECTORY, str(output_directory)))
    run = output_directory / "run-3-replicas"
    directories = sorted(run.glob("replicas/*"))
    assert len(directories) == 3
    return run, directories


@contextmanager
def resume_run(run, directories):
    """Start the replicas, and check that they append a command to the stored ledger."""
    with reserve_stored_ports(run), ExitStack() as stack:
        for directory in directories:
            start_member(stack, "replica", directory)
        for arguments in (
            "status --wait healthy --timeout 150",
            "consortium pause",
            "ledger export",
        ):
            run_command(*arguments.split(), cwd=run / "operator")
        ledger = (run / "operator/ledger.jsonl").read_bytes()
        assert ledger.startswith((run / "ledger.jsonl").read_bytes())
        assert b'"pause_ring"' in ledger
        assert json.loads(ledger.splitlines()[-1])["version"] == FIRST_ROLLING_VERSION
        yield ledger


@pytest.mark.parametrize("version", [3, 4])
def test_stored_members_are_kept_and_fence_a_new_leader(tmp_path, version):
    run, directories = extract_run(version, tmp_path)

    with resume_run(run, directories):
        logs = [(directory / "log.jsonl").read_text() for directory in directories]

    for log in logs:
        assert "etcd_starting" in log
        assert "etcd_data_corrupt" not in log
        assert "epoch_changed" not in log


@pytest.mark.parametrize("version", [3, 4])
def test_forced_recovery_reads_the_entries_of_a_stored_raft_log(tmp_path, version):
    run, (directory, *_) = extract_run(version, tmp_path)
    shutil.rmtree(directory / "state/etcd/member/snap")
    expected = (run / "ledger.jsonl").read_bytes().splitlines()

    entries = replay_raft_log(directory / "state/etcd", 0)

    assert [entries[index] for index in range(len(expected))] == expected


def test_stored_backup_restores_the_ring_and_is_extended(tmp_path):
    run, directories = extract_run(4, tmp_path)
    for directory in directories:
        shutil.rmtree(directory / "state")
    run_command("replica", "restore", run / "backup", cwd=directories[0])
    run_command("replica", "recover", "--yes", cwd=directories[0])

    with resume_run(run, directories) as ledger:
        run_command("replica", "backup", run / "backup", cwd=directories[1])

    assert (run / "backup/ledger.jsonl").read_bytes().startswith(ledger)
