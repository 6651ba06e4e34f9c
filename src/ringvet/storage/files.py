"""File operations whose results survive a power loss."""

import errno
import fcntl
import fnmatch
import itertools
import os
import secrets
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import BinaryIO

from ringvet.errors import RingvetError
from ringvet.storage.failpoints import reach_failpoint

Buffer = bytes | bytearray | memoryview

PRIVATE_FILE_MODE = 0o600
TEMPORARY_SUFFIX = ".partial"
_TEMPORARY_PATTERN = f".*.{'[0-9a-f]' * 12}{TEMPORARY_SUFFIX}"
"""Names of 0.4.0 have 8 digits. Its running writers hold no lock, so they would seem abandoned."""


class DiskFullError(RingvetError):
    """A write failed because the file system or the user's quota is full."""


class NotRegularFileError(RingvetError, OSError):
    """A path cannot be replaced atomically, because it does not name a regular file."""


@contextmanager
def convert_disk_full_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise DiskFullError(
            f"cannot write {path}: {error.strerror}. Free space on that file system or enlarge it."
        ) from error


def list_matching_paths(directory: Path, pattern: str) -> list[Path]:
    """Unlike Path.glob, raise OSError if directory exists but cannot be listed."""
    try:
        return [path for path in directory.iterdir() if fnmatch.fnmatchcase(path.name, pattern)]
    except FileNotFoundError:
        return []


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and deletion of the files in directory durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def evict_cached_pages(descriptor: int) -> None:
    """Make the next read come from the disk, and not from the pages of the write before it."""
    with suppress(AttributeError, OSError):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Durably create directory and its missing parents."""
    if directory.is_dir():
        return
    create_directory(directory.parent)
    with convert_disk_full_errors(directory):
        directory.mkdir(mode, exist_ok=True)
        sync_directory(directory.parent)


def refuse_root_in_foreign_directory(directory: Path) -> None:
    """Raise RingvetError if root would create files in directory that its owner cannot use."""
    directory = directory.absolute()
    path = next(item for item in (directory, *directory.parents) if item.exists())
    if os.geteuid() == 0 and (owner_id := path.stat().st_uid):
        raise RingvetError(
            f"{path} belongs to user id {owner_id}, who could not use files that root creates. "
            f"Run this command as that user, for example with `sudo -u '#{owner_id}'`."
        )


def resolve_output_path(path: Path) -> Path:
    """Return the directory entry that a write to path must replace, after symbolic links."""
    with suppress(FileNotFoundError):
        if not stat.S_ISREG(path.stat().st_mode):
            raise NotRegularFileError(
                f"cannot write {path}: it is a directory, pipe, socket or device. "
                "Name a regular file."
            )
    target = path
    while target.is_symlink():
        # Replacing the target of /dev/stdout would discard what a shell has appended to it.
        if target.parent.resolve().is_relative_to("/proc"):
            raise NotRegularFileError(
                f"cannot write {path}: it is an open file descriptor. Name a regular file."
            )
        target = target.parent / target.readlink()
    return target


@cache
def _remove_abandoned_files(directory: Path) -> None:
    """Delete the temporary files whose writer has died, once for each process and directory."""
    with suppress(OSError):
        for path in list_matching_paths(directory, _TEMPORARY_PATTERN):
            with (
                suppress(OSError),
                os.fdopen(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file,
            ):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                path.unlink()


def _lock_new_file(file: BinaryIO) -> bool:
    """Return False if another process holds a lock on file."""
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:  # On a file system without locks, no file counts as abandoned.
        return not isinstance(error, BlockingIOError)
    return True


@contextmanager
def _create_temporary_file(path: Path, mode: int) -> Iterator[tuple[Path, BinaryIO]]:
    """Yield a new file beside path. Its lock, which ends with its writer, marks it as in use."""
    while True:
        temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(6)}{TEMPORARY_SUFFIX}")
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        try:
            with os.fdopen(descriptor, "wb") as file:
                # Otherwise another process took the file for abandoned before it was locked.
                if _lock_new_file(file) and temporary_path.exists():
                    yield temporary_path, file
                    return
        except BaseException:
            temporary_path.unlink(missing_ok=True)
            raise


@contextmanager
def open_atomically(path: Path, mode: int = 0o644) -> Iterator[BinaryIO]:
    """Yield a file that replaces path on success. A crash leaves the old or the new content."""
    path = resolve_output_path(path)
    with convert_disk_full_errors(path):
        create_directory(path.parent)
        _remove_abandoned_files(path.parent.absolute())
        reach_failpoint("file.before_write")
        with _create_temporary_file(path, mode) as (temporary_path, file):
            yield file
            file.flush()
            reach_failpoint("file.before_fsync")
            os.fsync(file.fileno())
            reach_failpoint("file.before_rename")
            temporary_path.replace(path)
        sync_directory(path.parent)


def write_atomically(path: Path, data: Buffer, mode: int = 0o644) -> None:
    """Replace path with data, so that a crash leaves either the old or the new content."""
    with open_atomically(path, mode) as file:
        file.write(data)


def remove_temporary_files(directory: Path) -> None:
    """Delete what interrupted writes left in directory. Call before any write to it starts."""
    for path in directory.glob(f".*{TEMPORARY_SUFFIX}"):
        path.unlink(missing_ok=True)


def choose_archive_path(path: Path, label: str) -> Path:
    """Return the first of PATH.LABEL-1, PATH.LABEL-2, ... that does not exist."""
    candidates = (Path(f"{path}.{label}-{number}") for number in itertools.count(1))
    return next(candidate for candidate in candidates if not candidate.exists())
