"""Replicas resume from the etcd data of ringvet 0.3.0. See tests/stored/README.md."""

import tarfile
from contextlib import ExitStack

from tests.commands import run_command
from tests.integration.test_stored_deployment import start_member
from tests.integration.test_stored_runs import reserve_stored_ports
from tests.stored_archives import ARCHIVE_DIRECTORY, STORED_DIRECTORY

ARCHIVE_PATH = ARCHIVE_DIRECTORY.parents[1] / "version-3" / "run-3-replicas.tar.xz"


def test_stored_members_are_kept_and_fence_a_new_leader(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="tar")
    for path in tmp_path.rglob("*.toml"):
        path.write_text(path.read_text().replace(STORED_DIRECTORY, str(tmp_path)))
    run = tmp_path / "run-3-replicas"
    directories = sorted(run.glob("replicas/*"))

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
    assert len(directories) == 3
    for directory in directories:
        log = (directory / "log.jsonl").read_text()
        assert "etcd_starting" in log
        assert "etcd_data_corrupt" not in log
        assert "epoch_changed" not in log
