"""Finds and repairs what the archives lack: at a bounded rate, or at once for a new archive."""

import asyncio
import random
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

import structlog

from ringvet.archive.archive_set import ArchiveSet, Copies
from ringvet.concurrency import map_concurrently
from ringvet.consortium.config import ArchiveSettings
from ringvet.protocol.state import Checkpoint
from ringvet.replica.archiving.local_objects import LocalObjects, list_checkpoints
from ringvet.replica.log import RingLog
from ringvet.replica.object_index import list_checkpoint_objects
from ringvet.replica.store import CheckpointStore

logger = structlog.get_logger()

RETRY_INTERVAL_SECONDS = 2.0
OBJECT_INTERVAL_SECONDS = 0.02
FILL_CHECKPOINT_COUNT = 256
RECHECK_CHECKPOINT_COUNT = 32
CONCURRENT_FILL_COUNT = 8
RETRIED_SEGMENT_COUNT = 64
"""Each sample looks for so many lost segments, which an operator may have uploaded again."""


class ArchiveIncompleteError(Exception):
    """A target failed before an object was checked or repaired."""


class ArchiveChecker:
    """list_segments returns the archived objects that belong to no checkpoint."""

    def __init__(
        self,
        log: RingLog,
        store: CheckpointStore,
        local: LocalObjects,
        settings: ArchiveSettings,
        list_segments: Callable[[], Sequence[str]],
    ) -> None:
        self._log, self._store, self._local, self._settings = log, store, local, settings
        self._archives: ArchiveSet = store.archives
        self._list_segments = list_segments
        self.lost_segments: set[str] = set()
        self._segment_holders: set[str] = set()
        """The targets that have been usable since this process filled their segments."""

    def get_filled_id(self, identity: str | None) -> int:
        return self._local.progress.filled_ids.get(identity or "", 0)

    def may_lack_segments(self, identity: str) -> bool:
        return identity not in self._segment_holders and bool(self._list_segments())

    async def _repair_object(self, digest: str, checkpoint_id: int | None) -> Copies:
        copies = await self._archives.replicate(digest, self._store.read_from_disk)
        if len(copies.damaged) == len(self._archives.connections) and not copies.byte_count:
            if checkpoint_id is None:
                self.lost_segments.add(digest)
            else:
                await self._local.mark_damaged(checkpoint_id)
        elif not copies.intact or copies.damaged - copies.intact:
            raise ArchiveIncompleteError
        else:
            self.lost_segments.discard(digest)
        return copies

    async def _fill_object(
        self, digest: str, checkpoint_id: int | None, identities: set[str]
    ) -> None:
        """Repair digest if a target has no file for it. That target may then lack others too."""
        presence = await self._archives.check_presence(digest)
        if not identities <= presence.keys():
            raise ArchiveIncompleteError
        if not (lacking := {item for item in identities if not presence[item]}):
            return
        copies = await self._repair_object(digest, checkpoint_id)
        if copies.intact and not lacking <= copies.intact:
            raise ArchiveIncompleteError
        holders = self._segment_holders
        if checkpoint_id is not None:
            holders = {item for item in identities if self.get_filled_id(item) > checkpoint_id}
        if stale := lacking & copies.intact & holders:
            logger.error("archive_incomplete", digest=digest, identities=sorted(stale))
            self._segment_holders -= stale
            filled_ids = self._local.progress.filled_ids | dict.fromkeys(stale, 0)
            await self._local.update_progress(filled_ids=filled_ids)

    async def _fill_objects(self, objects: Sequence[tuple[str, int | None]]) -> None:
        identities = self._archives.list_identities()
        await map_concurrently(
            lambda item: self._fill_object(*item, identities), objects, CONCURRENT_FILL_COUNT
        )

    def _list_archived(self, first_id: int, limit: int) -> list[Checkpoint]:
        end_id = self._local.progress.first_local_id
        return list_checkpoints(self._log.state, first_id, end_id, limit)

    async def fill_segments(self) -> bool:
        """Copy the segments that a new or returning target lacks. Return whether there was one."""
        identities = self._archives.list_identities()
        self._segment_holders &= identities
        if identities == self._segment_holders:
            return False
        await self._fill_objects([(item, None) for item in self._list_segments()])
        self._segment_holders = identities
        return True

    async def fill_targets(self) -> bool:
        """Copy a page of what a new or emptied target lacks. Return whether there was any."""
        identities, end_id = self._archives.list_identities(), self._local.progress.first_local_id
        filled_ids = {item: self.get_filled_id(item) for item in identities}
        if (first_id := min(filled_ids.values(), default=end_id)) >= end_id:
            return False
        page = self._list_archived(first_id, FILL_CHECKPOINT_COUNT)
        await self._fill_objects(_list_objects(page))
        next_id = page[-1].id + 1 if page else end_id
        advanced = {
            identity: max(filled_id, next_id)
            for identity, filled_id in filled_ids.items()
            if self.get_filled_id(identity) == filled_id
        }
        await self._local.update_progress(filled_ids=self._local.progress.filled_ids | advanced)
        return True

    async def check_sample(self) -> None:
        """Look for the newest and a random checkpoint and segment.

        That exposes a target that was restored from an older copy, or that has lost much.
        """
        lost_count = min(len(self.lost_segments), RETRIED_SEGMENT_COUNT)
        for digest in random.sample([*self.lost_segments], lost_count):
            await self._repair_object(digest, None)
        if digests := self._list_segments():
            await self._fill_objects(
                [(item, None) for item in {digests[-1], random.choice(digests)}]
            )
        if end_id := self._local.progress.first_local_id:
            for first_id in (end_id - 1, random.randrange(end_id)):
                await self._fill_objects(_list_objects(self._list_archived(first_id, 1)))

    async def upload_recovered_objects(self) -> None:
        """Archive the damaged checkpoints whose objects a peer or an operator has supplied."""
        index = self._store.index
        for digest in self._store.lost & index.derivations.keys() & index.required.keys():
            if self._store.is_archived(digest):  # A keyframe, which older objects can rebuild.
                await self._local.mark_damaged(index.required.get(digest, 0))
        for checkpoint in map(self._log.state.get_checkpoint, self._local.progress.damaged_ids):
            digests = list_checkpoint_objects(checkpoint)
            if all(map(self._store.is_durable, digests)):
                results = [await self._repair_object(item, checkpoint.id) for item in digests]
                if all(len(item.intact) == len(self._archives.connections) for item in results):
                    damaged_ids = set(self._local.progress.damaged_ids) - {checkpoint.id}
                    await self._local.update_progress(damaged_ids=tuple(sorted(damaged_ids)))

    async def recheck_continuously(self) -> None:
        """Read every copy in a loop. A restart continues where the last process was."""
        while True:
            progress = self._local.progress
            idle_seconds = time.time() - progress.recheck_unix_seconds
            is_due = not 0 <= idle_seconds < self._settings.recheck_interval_seconds
            has_archived = progress.first_local_id or self._list_segments()
            if is_due and has_archived and self._archives.list_identities():
                with suppress(ArchiveIncompleteError):
                    await self.recheck_page()
                    continue
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def recheck_page(self) -> None:
        page = self._list_archived(self._local.progress.recheck_id, RECHECK_CHECKPOINT_COUNT)
        segments = [(item, None) for item in ([] if page else self._list_segments())]
        for digest, checkpoint_id in (*_list_objects(page), *segments):
            await self._fill_object(digest, checkpoint_id, self._archives.list_identities())
            copies = await self._repair_object(digest, checkpoint_id)
            if repaired := copies.damaged & copies.intact:
                logger.warning("archived_object_repaired", digest=digest, identities=[*repaired])
            byte_count = copies.byte_count * len(copies.intact)
            transfer_seconds = byte_count / self._settings.recheck_bytes_per_second
            await asyncio.sleep(OBJECT_INTERVAL_SECONDS + transfer_seconds)
        if page:
            await self._local.update_progress(recheck_id=page[-1].id + 1)
        else:
            logger.info("archives_rechecked", first_local_id=self._local.progress.first_local_id)
            await self._local.update_progress(recheck_id=0, recheck_unix_seconds=time.time())


def _list_objects(checkpoints: Sequence[Checkpoint]) -> list[tuple[str, int | None]]:
    return [(digest, item.id) for item in checkpoints for digest in list_checkpoint_objects(item)]
