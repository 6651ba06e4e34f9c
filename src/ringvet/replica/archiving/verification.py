"""`ringvet replica verify-archives`: what each target holds of the archived objects."""

import asyncio
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain, takewhile
from pathlib import Path

from ringvet.archive.archive_set import REQUIRED_COPY_COUNT, TRANSFER_TIMEOUT_SECONDS, ArchiveSet
from ringvet.archive.backends import ArchiveError
from ringvet.archive.connection import TargetConnection
from ringvet.concurrency import map_concurrently
from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ConfigError, ReplicaConfig
from ringvet.consortium.kits import load_charter
from ringvet.errors import RingvetError
from ringvet.ledger.entry_log import load_prefix
from ringvet.ledger.segments import ArchivedPrefix
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.state import RingState
from ringvet.replica.archiving.progress_file import load_archive_progress
from ringvet.replica.fold_snapshot import load_fold
from ringvet.replica.object_index import list_checkpoint_objects
from ringvet.replica.recovery.backup_files import LEDGER_FILE, load_manifest
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.stored_ledger import iterate_ledger
from ringvet.storage.files import Buffer
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError

CONCURRENT_READ_COUNT = 8
MAX_LISTED_COUNT = 8


@dataclass
class TargetReport:
    connection: TargetConnection
    intact_count: int = 0
    byte_count: int = 0
    damaged_count: int = 0
    repaired_count: int = 0

    def describe(self, is_quick: bool) -> str:
        if self.connection.error:
            return f"{self.connection.location}: FAILED: {self.connection.error}"
        counts = f"{self.intact_count:,} present, {self.damaged_count:,} absent"
        if not is_quick:
            counts = (
                f"{self.intact_count:,} intact ({self.byte_count / 1e6:,.1f} MB uncompressed), "
                f"{self.damaged_count:,} absent or corrupt"
            )
        repairs = f", {self.repaired_count:,} of them repaired" if self.repaired_count else ""
        return f"{self.connection.location}: {counts}{repairs}"


@dataclass
class ArchiveReport:
    first_local_id: int
    targets: list[TargetReport]
    is_quick: bool
    object_count: int = 0
    lost_names: dict[str, None] = field(default_factory=dict)

    def is_intact(self) -> bool:
        return len(self.targets) >= REQUIRED_COPY_COUNT and all(
            item.connection.is_usable and item.damaged_count == item.repaired_count
            for item in self.targets
        )

    def describe(self) -> Iterator[str]:
        yield (
            f"This replica has archived {self.object_count:,} objects, for the checkpoints below "
            f"{self.first_local_id}."
            if self.object_count
            else "This replica has archived nothing yet."
        )
        yield from (item.describe(self.is_quick) for item in self.targets)
        if len(self.targets) < REQUIRED_COPY_COUNT:
            yield "[archive] needs a second target or a backup_directory. Nothing is deleted."
        if names := list(self.lost_names):
            listed = ", ".join(names[:MAX_LISTED_COUNT]) + ", ..." * (len(names) > MAX_LISTED_COUNT)
            yield f"No target that answers holds {len(names):,} of them: {listed}."
        elif any(item.damaged_count > item.repaired_count for item in self.targets):
            yield "A running replica repairs them by itself. --repair does it now."


def _load_state(config: ReplicaConfig) -> RingState:
    path = StateLayout(config.state_directory).ledger_path
    fold = load_fold(path, load_charter(config.kit_directory).root_certificate)
    for entry in map(LedgerEntry.from_bytes, iterate_ledger(config, fold.length)):
        fold.apply_entry(fold.validate_stored_entry(entry), entry)
    if fold.state is None:
        raise RingvetError(f"{path} holds no entries. Run this on another replica.")
    return fold.state


async def _verify_objects(
    report: ArchiveReport,
    archives: ArchiveSet,
    objects: Iterable[tuple[str, str]],
    read_copy: Callable[[str], Buffer] | None,
) -> None:
    async def is_held(item: TargetReport, digest: str) -> bool:
        call, target = item.connection.call, item.connection.target
        if report.is_quick:
            return await call(target.contains, digest, timeout_seconds=TRANSFER_TIMEOUT_SECONDS)
        data = await call(target.get, digest, timeout_seconds=TRANSFER_TIMEOUT_SECONDS)
        item.byte_count += len(data or b"")
        return data is not None

    async def read_local_object(digest: str) -> Buffer:
        assert read_copy is not None
        return await asyncio.to_thread(read_copy, digest)

    async def verify_object(named_digest: tuple[str, str]) -> None:
        (name, digest), damaged, has_copy = named_digest, [], False
        report.object_count += 1
        for item in report.targets:
            with suppress(ArchiveError):
                if item.connection.is_usable and await is_held(item, digest):
                    item.intact_count, has_copy = item.intact_count + 1, True
                elif item.connection.is_usable:
                    item.damaged_count += 1
                    damaged.append(item)
        if damaged and read_copy:
            intact = (await archives.replicate(digest, read_local_object)).intact
            has_copy |= bool(intact)
            for item in damaged:
                item.repaired_count += item.connection.identity in intact
        if not has_copy:
            report.lost_names[f"{digest[:16]} of {name}"] = None

    await archives.probe_targets()
    await map_concurrently(verify_object, objects, CONCURRENT_READ_COUNT)


def _create_copy_reader(
    objects_directory: Path, prefix: ArchivedPrefix, backup_directory: Path | None
) -> Callable[[str], Buffer]:
    """Return a function that reads a verified object or segment from the replica or the backup."""
    stores, spans, offset = [ObjectStore(objects_directory)], dict[str, tuple[int, int]](), 0
    if backup_directory:
        load_manifest(backup_directory)
        stores.append(ObjectStore(backup_directory / "objects"))
    for segment in prefix.segments:
        spans[segment.digest], offset = (offset, segment.byte_count), offset + segment.byte_count

    def read_copy(digest: str) -> Buffer:
        if backup_directory and (span := spans.get(digest)):
            with (backup_directory / LEDGER_FILE).open("rb") as file:
                file.seek(span[0])
                if compute_digest(data := file.read(span[1])) == digest:
                    return data
        for store in stores:
            with suppress(ObjectUnavailableError):
                return store.get(digest)
        raise ObjectUnavailableError(f"neither the replica nor the backup has {digest[:16]}")

    return read_copy


def verify_archives(
    config: ReplicaConfig, is_quick: bool, repairs: bool, backup_directory: Path | None = None
) -> ArchiveReport:
    """Check every object that the replica, which may be running, counts as archived.

    With repairs, backup_directory supplies the objects and segments that no target has.
    """
    if not (archives := open_archives(config)):
        raise ConfigError("this replica's configuration has no [[archive.targets]]")
    state, directory = _load_state(config), StateLayout(config.state_directory).objects_directory
    end_id = load_archive_progress(state, directory).first_local_id
    objects = (
        (f"checkpoint {item.id}", digest)
        for item in takewhile(lambda item: item.id < end_id, state.iterate_checkpoints())
        for digest in list_checkpoint_objects(item)
    )
    prefix = load_prefix(StateLayout(config.state_directory).ledger_path)
    segments = ((f"the ledger below entry {item.stop}", item.digest) for item in prefix.segments)
    report = ArchiveReport(end_id, list(map(TargetReport, archives.connections)), is_quick)
    read_copy = _create_copy_reader(directory, prefix, backup_directory) if repairs else None
    asyncio.run(_verify_objects(report, archives, chain(segments, objects), read_copy))
    return report
