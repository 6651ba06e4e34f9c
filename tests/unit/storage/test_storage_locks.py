"""Locks between processes."""

import pytest
from filelock import Timeout

from ringvet.storage.locks import create_file_lock, lock_directory, try_lock_directory


def test_directory_lock_survives_the_deletion_of_its_files(tmp_path):
    (tmp_path / "lock").touch()
    with lock_directory(tmp_path, RuntimeError("first")):
        (tmp_path / "lock").unlink()
        with pytest.raises(RuntimeError, match="busy"):
            lock_directory(tmp_path, RuntimeError("busy")).__enter__()

    with try_lock_directory(tmp_path) as is_locked:
        assert is_locked


def test_file_lock_is_exclusive_only_until_its_file_is_deleted(tmp_path):
    path = tmp_path / "lock"
    with create_file_lock(path):
        with pytest.raises(Timeout):
            create_file_lock(path).acquire(blocking=False)
        path.unlink()
        with create_file_lock(path).acquire(blocking=False) as second_lock:
            assert second_lock.is_locked
