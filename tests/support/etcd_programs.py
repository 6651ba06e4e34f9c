"""The etcd releases that `make test` installs, scripts that stand in for etcd, and its files."""

import subprocess
import sys
from functools import cache
from pathlib import Path

import pytest

from ringvet.ledger.etcd_binary import ETCD_VARIABLE, find_etcd
from ringvet.ledger.etcd_wal import read_log_position

TESTED_RELEASES = pytest.mark.parametrize("release", ["3.4", "3.5"])


@cache
def find_programs_by_release() -> dict[str, Path]:
    paths = [*sorted(Path(sys.prefix, "etcd-versions").glob("*")), *filter(None, [find_etcd()])]
    outputs = {path: subprocess.check_output([path, "--version"], text=True) for path in paths}
    return {output.split()[2].rpartition(".")[0]: path for path, output in outputs.items()}


def select_etcd_release(monkeypatch: pytest.MonkeyPatch, release: str) -> None:
    """Make the replicas that start from now on run release, or skip the test."""
    if (path := find_programs_by_release().get(release)) is None:
        pytest.skip(f"needs etcd {release} in {sys.prefix}/etcd-versions; see docs/deployment.md")
    monkeypatch.setenv(ETCD_VARIABLE, str(path))


def select_etcd_script(monkeypatch: pytest.MonkeyPatch, directory: Path, command: str) -> None:
    find_programs_by_release()  # The cached result must not include the script.
    path = directory / "etcd-script"
    path.write_text(f"#!/bin/sh\n{command}\n")
    path.chmod(0o755)
    monkeypatch.setenv(ETCD_VARIABLE, str(path))


def read_position(cluster, name):
    return read_log_position(cluster.configs[name].state_directory / "etcd")


def list_archives(cluster):
    return [
        f"{name}/{path.name}"
        for name, config in cluster.configs.items()
        for path in config.state_directory.glob("etcd.*")
        if path.is_dir()
    ]
