"""Fixtures and helpers that test_recovery_procedures.py shares with other tests."""

import shutil

from tests.support.procedures import (
    erase_disks,
    stop_processes,
)


def copy_disks(cluster, *names):
    """Leave the processes stopped."""
    stop_processes(cluster, *names)
    for name in names:
        directory = cluster.get_state_directory(name)
        shutil.copytree(directory, directory.with_name("old-state"))


def roll_disks_back(cluster, *names):
    erase_disks(cluster, *names)
    for name in names:
        directory = cluster.get_state_directory(name)
        directory.with_name("old-state").rename(directory)
