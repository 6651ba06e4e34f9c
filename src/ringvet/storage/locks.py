"""Locks between processes. The kernel releases each when its holder exits or is killed."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from filelock import BaseFileLock, FileLock

from ringvet.storage.files import PRIVATE_FILE_MODE


def create_file_lock(path: Path) -> BaseFileLock:
    """Return a lock that serialises short jobs, also over NFS. Deleting path releases it."""
    return FileLock(path, mode=PRIVATE_FILE_MODE)


@contextmanager
def try_lock_directory(directory: Path) -> Iterator[bool]:
    """Yield whether this process now holds the lock, which survives the deletion of every file.

    filelock can lock only a regular file, and a second process locks a new one once it is deleted.
    """
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_locked = True
        except BlockingIOError:
            is_locked = False
        yield is_locked
    finally:
        os.close(descriptor)


@contextmanager
def lock_directory(directory: Path, busy_error: Exception) -> Iterator[None]:
    """Hold the lock of directory, or raise busy_error if another process does."""
    with try_lock_directory(directory) as is_locked:
        if not is_locked:
            raise busy_error
        yield
