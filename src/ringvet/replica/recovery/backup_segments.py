"""The archived segments in a backup's ledger file, and the fold snapshot that bridges absent ones.

Each segment keeps its byte range even while it is absent, so that any later copy can fill it in.
"""

import asyncio
import os
import shutil
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryFile
from typing import BinaryIO

import structlog

from ringvet.archive.archive_set import ArchiveSet
from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ReplicaConfig
from ringvet.ledger.segments import Segment
from ringvet.protocol.document import compute_digest
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.fold_database import FoldDatabase, UnusableSnapshotError, remove_database
from ringvet.replica.fold_snapshot import read_snapshot, verify_rows
from ringvet.replica.recovery.backup_files import SNAPSHOT_PREFIX, BackupError
from ringvet.storage.files import Buffer, convert_disk_full_errors, create_directory, sync_directory
from ringvet.storage.objects import ObjectUnavailableError

logger = structlog.get_logger()


def _read_range(path: Path, offset: int, byte_count: int) -> bytes:
    with suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(offset)
        return file.read(byte_count)
    return b""


class SegmentCopy:
    """Takes each segment from the ledger file at path, or else from the archives."""

    def __init__(self, config: ReplicaConfig, path: Path, segments: Sequence[Segment]) -> None:
        self._config, self._path, self._segments = config, path, segments
        self.absent_ranges: list[range] = []
        """The entry indices of each segment that neither source has intact."""

    @cached_property
    def _archives(self) -> ArchiveSet:
        asyncio.run((archives := open_archives(self._config)).probe_targets())
        return archives

    def may_archives_hold_more(self) -> bool:
        """Return whether a segment is absent, and an archive did not answer."""
        return bool(self.absent_ranges) and not (
            self._archives and all(item.is_usable for item in self._archives.connections)
        )

    def describe_absent_entries(self) -> str:
        return ", ".join(f"{item[0]:,} to {item[-1]:,}" for item in self.absent_ranges)

    def _iterate_contents(self, start_offset: int = 0) -> Iterator[tuple[int, Buffer, bool]]:
        """Yield the offset and content of each segment, and whether the archives supplied it."""
        offset = start_index = 0
        for segment in self._segments:
            if offset + segment.byte_count > start_offset:
                yield offset, *self._load_segment(segment, offset, start_index)
            offset, start_index = offset + segment.byte_count, segment.stop

    def _load_segment(self, segment: Segment, offset: int, start_index: int) -> tuple[Buffer, bool]:
        data = _read_range(self._path, offset, segment.byte_count)
        if compute_digest(data) == segment.digest:
            return data, False
        try:
            fetch = self._archives.fetch(segment.digest, asks_failed_targets=False)
            return asyncio.run(fetch), True
        except ObjectUnavailableError:
            self.absent_ranges.append(range(start_index, segment.stop))
            # What the file has of the segment may be the last copy of those entries.
            return data[: segment.byte_count - 1].ljust(segment.byte_count - 1) + b"\n", False

    def write_segments(self, file: BinaryIO, start_offset: int) -> None:
        """Write their bytes from start_offset on."""
        for offset, data, _ in self._iterate_contents(start_offset):
            file.write(data[max(0, start_offset - offset) :])

    @contextmanager
    def open_repaired_file(self) -> Iterator[BinaryIO]:
        """Yield the repaired file, or a repaired temporary copy if the file cannot be written."""
        try:
            self._repair_segments()
        except OSError as error:
            logger.warning("backup_segment_not_repaired", path=str(self._path), error=str(error))
        else:
            with self._path.open("rb") as file:
                yield file
            return
        self.absent_ranges.clear()
        create_directory(directory := self._config.state_directory, 0o700)
        with self._path.open("rb") as source, TemporaryFile(dir=directory) as copy:
            with convert_disk_full_errors(directory):
                self.write_segments(copy, 0)
                source.seek(copy.tell())
                shutil.copyfileobj(source, copy)
                copy.flush()
            yield copy

    def _repair_segments(self) -> None:
        """Overwrite the damaged and absent ones in place."""
        for offset, data, is_fetched in self._iterate_contents():
            if is_fetched:
                with self._path.open("r+b") as file:
                    file.seek(offset)
                    file.write(data)
                logger.warning("backup_segment_repaired", path=str(self._path), offset=offset)


@contextmanager
def open_verified_snapshot(path: Path, root_certificate: str) -> Iterator[ReplicaFold]:
    with closing(FoldDatabase(path)) as database:
        snapshot, fold = read_snapshot(database, root_certificate)
        asyncio.run(verify_rows(database, snapshot))
        yield fold


def store_snapshot(source_path: Path, directory: Path, root_certificate: str) -> int:
    """Copy the snapshot of a replica, which may be running, into directory. Return its length."""
    remove_database(path := directory / f"{SNAPSHOT_PREFIX}incoming")
    try:
        path.touch(0o600)
        FoldDatabase(source_path).copy_to(path)
        with open_verified_snapshot(path, root_certificate) as fold:
            length = fold.length
        with path.open("rb") as file:
            os.fsync(file.fileno())
        path.replace(directory / f"{SNAPSHOT_PREFIX}{length}")
    except (sqlite3.Error, UnusableSnapshotError) as error:
        raise BackupError(
            f"a ledger segment is unavailable, and {source_path} cannot be copied in its place: "
            f"{error}. Back up another replica."
        ) from error
    finally:
        remove_database(path)
    sync_directory(directory)
    return length
