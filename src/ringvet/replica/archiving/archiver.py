"""Uploads the objects of old checkpoints, and deletes those that two targets hold verified.

Each replica does so by itself, and relies on no other's verification when it deletes.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import takewhile

import structlog

from ringvet.archive.archive_set import REQUIRED_COPY_COUNT
from ringvet.concurrency import map_concurrently, run_until_first_completes
from ringvet.consortium.config import ArchiveSettings, ConfigError
from ringvet.model.schedule import TrainingConfig
from ringvet.protocol.archive_status import ArchiveStatus
from ringvet.protocol.state import Checkpoint
from ringvet.replica.archiving.checks import ArchiveChecker, ArchiveIncompleteError
from ringvet.replica.archiving.local_objects import MAX_DAMAGED_COUNT, LocalObjects
from ringvet.replica.archiving.progress_file import PROGRESS_FILE, load_archive_progress
from ringvet.replica.log import RingLog
from ringvet.replica.object_index import list_checkpoint_objects
from ringvet.replica.store import CheckpointStore
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.client import RingClient

logger = structlog.get_logger()

PROBE_INTERVAL_SECONDS = 5.0
POLL_INTERVAL_SECONDS = 1.0
CONCURRENT_UPLOAD_COUNT = 4
BATCH_DIVISOR = 32
"""A batch is this fraction of the local checkpoints, since the index is rebuilt after each."""
MIN_BATCH_LIMIT = 64


class Archiver:
    def __init__(
        self,
        log: RingLog,
        store: CheckpointStore,
        peers: RingClient,
        settings: ArchiveSettings,
        get_training: Callable[[], TrainingConfig],
        list_segments: Callable[[], Sequence[str]] = tuple,
    ) -> None:
        self._log, self._store, self._peers, self._settings = log, store, peers, settings
        self._archives = store.archives
        if not self._archives and (path := store.directory / PROGRESS_FILE).exists():
            raise ConfigError(
                f"{path} says that old objects were moved to archives, but the configuration has "
                "no [archive]. Add it again. If objects/ holds all objects, delete that file."
            )
        self.local = LocalObjects(log, store, get_training, settings.local_checkpoint_count)
        self.checker = ArchiveChecker(log, store, self.local, settings, list_segments)
        self._upload_errors: dict[str, str] = {}
        """By location, why the last batch or page failed. A probe only reads, and would pass."""
        self._unknown_names: set[str] = set()
        """Files in objects/ that are neither retained nor in any target."""
        self._has_unverified_files = True
        self._is_leading: Callable[[], bool] = bool

    async def load_index(self) -> None:
        """Call once the replica has caught up with the ledger. It calls no archive."""
        if self._archives:
            self.local.progress = load_archive_progress(self._log.state, self._store.directory)
            if not self.local.progress.first_local_id:
                await self._adopt_progress()
        await self.local.rebuild_index()

    async def _adopt_progress(self) -> bool:
        """What a peer has archived is on no peer's disk, and need not be copied to this one."""
        statuses = filter(None, (await self._peers.get_statuses()).values())
        reports = [item.archive.progress for item in statuses if item.archive]
        candidates = [self.local.progress, *(item.restrict_to(self._log.state) for item in reports)]
        best = max(candidates, key=lambda item: item.first_local_id)
        if is_ahead := best is not self.local.progress:
            await self.local.update_progress(**dict(best))
        return is_ahead

    def _list_complete_targets(self) -> set[str]:
        end_id, identities = self.local.progress.first_local_id, self._archives.list_identities()
        return {item for item in identities if self.checker.get_filled_id(item) >= end_id}

    def get_status(self) -> ArchiveStatus | None:
        if not self._archives:
            return None
        complete, problems = self._list_complete_targets(), []
        for item in self._archives.connections:
            if error := item.error or self._upload_errors.get(item.location):
                problems.append(f"{item.location}: {error}")
                complete.discard(item.identity or "")
            elif item.identity and item.identity not in complete:
                filled_id = self.checker.get_filled_id(item.identity)
                problems.append(f"{item.location}: it is being filled, at checkpoint {filled_id}")
            elif item.identity and self.checker.may_lack_segments(item.identity):
                problems.append(f"{item.location}: it is being filled with the ledger's segments")
        if len(self._archives.connections) < REQUIRED_COPY_COUNT:
            problems.append("[archive] needs a second target or a backup_directory")
        if count := len(self.checker.lost_segments):
            problems.append(f"no archive has {count} of the ledger's segments")
        return ArchiveStatus(
            progress=self.local.progress,
            identities=tuple(sorted(self._archives.list_identities())),
            problems=tuple(problems),
            is_deleting=len(complete) >= REQUIRED_COPY_COUNT,
            local_checkpoint_count=len(self._store.index.local_ids),
        )

    async def run(self, is_leading: Callable[[], bool]) -> None:
        self._is_leading = is_leading
        if not self._archives:
            await asyncio.Event().wait()
        await self._log.changes.wait_until(lambda: self._log.length)
        await run_until_first_completes(
            self._probe_continuously(),
            self._sample_continuously(),
            self._move_continuously(),
            self.checker.recheck_continuously(),
        )

    async def _probe_continuously(self) -> None:
        while True:
            await self._archives.probe_targets()
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def _sample_continuously(self) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            with suppress(ArchiveIncompleteError):
                await self.checker.check_sample()
                await self.checker.upload_recovered_objects()
            is_far_behind = len(self._store.missing) > self._settings.local_checkpoint_count
            if is_far_behind and await self._adopt_progress():
                await self.local.rebuild_index()
                self._has_unverified_files = True

    async def _move_continuously(self) -> None:
        while True:
            if not await self.move_objects():
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def move_objects(self) -> bool:
        """Fill a page of each incomplete target, and archive a batch. Return False if neither."""
        usable, has_moved = self._archives.list_usable(), False
        for step in (self.checker.fill_segments, self.checker.fill_targets, self._archive_batch):
            with suppress(ArchiveIncompleteError):
                has_moved |= await step()
        self._upload_errors |= {item.location: item.error or "" for item in usable}
        return has_moved

    def _list_due_checkpoints(self) -> list[Checkpoint]:
        state, local_ids = self._log.state, self._store.index.local_ids
        local_count = self._settings.local_checkpoint_count
        min_count = local_count // BATCH_DIVISOR
        # The leader lags, so that the followers compress and upload, and it only verifies.
        local_count += 2 * min_count * self._is_leading()
        if (due_count := len(local_ids) - local_count) <= min_count:
            return []
        due_ids = local_ids[: min(due_count, max(MIN_BATCH_LIMIT, due_count // BATCH_DIVISOR))]
        open_id = min(state.open_attempts, default=state.length)  # An audit is decided late.
        return [state.get_checkpoint(item) for item in due_ids if item < open_id]

    async def _archive_batch(self) -> bool:
        """Archive the oldest local checkpoints, and return whether there were any."""
        first_id, complete = self.local.progress.first_local_id, self._list_complete_targets()
        if len(complete) < REQUIRED_COPY_COUNT or first_id != self._store.index.first_id:
            return False
        batch, verified = self._list_due_checkpoints(), set[str]()

        async def upload_objects(checkpoint: Checkpoint) -> None:
            for digest in list_checkpoint_objects(checkpoint):
                copies = await self._archives.replicate(digest, self._store.read_from_disk)
                if complete <= copies.intact:
                    verified.add(digest)
                elif digest not in self._store.lost or not complete <= copies.damaged:
                    raise ArchiveIncompleteError
            finished_ids.add(checkpoint.id)

        finished_ids = set[int]()
        # A burst takes cores from a turn, so it is only for a backlog.
        limit = CONCURRENT_UPLOAD_COUNT if len(batch) >= MIN_BATCH_LIMIT else 1
        with suppress(ArchiveIncompleteError):
            await map_concurrently(upload_objects, batch, limit)
        batch = list(takewhile(lambda item: item.id in finished_ids, batch))
        is_current = complete <= self._list_complete_targets()
        if not is_current or first_id != self.local.progress.first_local_id:
            return False
        if batch:
            await self._commit_batch(batch, complete, verified)
        if batch or self._has_unverified_files:
            await self._delete_archived_files(verified)
        return bool(batch)

    async def _commit_batch(
        self, batch: list[Checkpoint], identities: set[str], verified: set[str]
    ) -> None:
        progress = self.local.progress.add_anchor(batch[-1])
        lost_ids = [item.id for item in batch if set(list_checkpoint_objects(item)) - verified]
        reach_failpoint("archive.before_progress")
        await self.local.update_progress(
            anchors=progress.anchors,
            filled_ids=progress.filled_ids | dict.fromkeys(identities, progress.first_local_id),
            damaged_ids=(*progress.damaged_ids, *lost_ids)[:MAX_DAMAGED_COUNT],
        )
        await self.local.rebuild_index()
        logger.info("checkpoints_archived", count=len(batch), last_id=batch[-1].id)

    async def _delete_archived_files(self, verified: set[str]) -> None:
        """Besides verified, those are left by a crash, or were in use when they were archived."""
        _, names = await self._store.compare_files(self._store.index.required)
        self._unknown_names &= names
        self._has_unverified_files = False

        async def delete_file(digest: str) -> None:
            if digest not in verified:
                copies = await self._archives.replicate(digest)
                if len(copies.damaged) == len(self._archives.connections) and not copies.intact:
                    self._unknown_names.add(digest)
                    return
                if len(copies.intact & self._list_complete_targets()) < REQUIRED_COPY_COUNT:
                    self._has_unverified_files |= bool(copies.intact)
                    return
            reach_failpoint("archive.before_delete")
            with suppress(OSError):
                await self._store.delete_unless_retained(digest)

        digests = [
            item for item in names - self._unknown_names if not self._store.is_retained(item)
        ]
        await map_concurrently(delete_file, digests, CONCURRENT_UPLOAD_COUNT)
