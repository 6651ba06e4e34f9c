"""Archives in directories, for the tests of ledger segments."""

from contextlib import contextmanager

from ringvet.archive.archive_set import ArchiveSet
from ringvet.archive.backends import DirectoryBackend
from ringvet.archive.targets import ArchiveTarget
from ringvet.consortium.config import ArchiveLocation


def create_archive_directories(directory, count=2):
    paths = [directory / "archives" / str(index) for index in range(count)]
    for path in paths:
        path.mkdir(parents=True, exist_ok=True)
    return paths


def create_locations(directory):
    return tuple(ArchiveLocation(directory=path) for path in create_archive_directories(directory))


def create_archives(directory, count=2):
    backends = map(DirectoryBackend, create_archive_directories(directory, count))
    return ArchiveSet([ArchiveTarget(backend, bytes(32)) for backend in backends])


@contextmanager
def unmount_archives(directory):
    moved_path = (directory / "archives").rename(directory / "unmounted")
    try:
        yield
    finally:
        moved_path.rename(directory / "archives")
