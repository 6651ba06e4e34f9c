"""Decides which objects stay on the replica's disk, given how far it has archived."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import islice

import structlog

from ringvet.model.schedule import TrainingConfig, get_averaging_turn_count
from ringvet.protocol.archive_status import ArchiveProgress
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.state import Attempt, Checkpoint, RingState
from ringvet.replica.archiving.progress_file import save_archive_progress
from ringvet.replica.log import RingLog
from ringvet.replica.object_index import ObjectIndex, is_keyframe, list_checkpoint_objects
from ringvet.replica.store import CheckpointStore
from ringvet.storage.files import DiskFullError
from ringvet.vetting.stream.state import count_window_turns

logger = structlog.get_logger()

PAGE_CHECKPOINT_COUNT = 256
MAX_DAMAGED_COUNT = 64
"""Each damaged checkpoint is asked for every few seconds. The next recheck finds the others."""


def list_checkpoints(state: RingState, first_id: int, end_id: int, limit: int) -> list[Checkpoint]:
    return [item for item in islice(state.iterate_checkpoints(first_id), limit) if item.id < end_id]


class LocalObjects:
    """Everything that a turn or a release reads stays local, so neither waits for an archive."""

    def __init__(
        self,
        log: RingLog,
        store: CheckpointStore,
        get_training: Callable[[], TrainingConfig],
        local_count: int,
    ) -> None:
        self._log, self._store = log, store
        self._get_training, self._local_count = get_training, local_count
        self.progress = ArchiveProgress()
        self._tip_id = 0
        self._index_lock, self._file_lock = asyncio.Lock(), asyncio.Lock()
        log.observers.append(self._observe)

    def _observe(self, _entry: LedgerEntry, _attempt: Attempt | None) -> None:
        tip, index = self._log.state.tip, self._store.index
        if index.first_id and self._tip_id not in (tip.id, tip.parent_id):  # A rollback.
            self._require_lineage(index)
            self._store.queue_required_objects(index.newly_required)
        self._tip_id = tip.id

    def _require_lineage(self, index: ObjectIndex) -> None:
        """The summaries have a margin, so that a rollback to a local checkpoint finds its own."""
        state = self._log.state
        delta_count = get_averaging_turn_count(self._get_training(), state.tip.height)
        summary_count = count_window_turns(len(state.list_members(Role.BANK))) + self._local_count
        index.require_lineage(state, delta_count + 1, summary_count)

    async def update_progress(self, **fields: object) -> None:
        """A stale file costs only repeated work, so a full disk does not prevent a deletion."""
        self.progress = self.progress.model_copy(update=fields)
        async with self._file_lock:
            with suppress(OSError, DiskFullError):
                await asyncio.to_thread(save_archive_progress, self._store.directory, self.progress)

    async def mark_damaged(self, checkpoint_id: int) -> None:
        """Make the replica ask its peers for the checkpoint's objects, and report the lost ones."""
        damaged_ids = self.progress.damaged_ids
        if checkpoint_id not in damaged_ids:
            logger.error("archived_object_lost", checkpoint_id=checkpoint_id)
            if len(damaged_ids) < MAX_DAMAGED_COUNT:
                await self.update_progress(damaged_ids=(*damaged_ids, checkpoint_id))
                await self.rebuild_index()

    async def rebuild_index(self) -> None:
        """Derive the store's index from progress. Entries may be applied meanwhile."""
        async with self._index_lock:
            state, progress = self._log.state, self.progress
            index = ObjectIndex(next_id := progress.first_local_id)
            for checkpoint in map(state.get_checkpoint, sorted(progress.damaged_ids)):
                if is_keyframe(checkpoint) and checkpoint.parent_id is not None:
                    parent = state.get_checkpoint(checkpoint.parent_id)
                    index.add_checkpoints(state, [parent, checkpoint])  # It can be rebuilt.
                index.require_objects(checkpoint.id, list_checkpoint_objects(checkpoint))
            open_id = min(state.open_attempts, default=state.length)
            while page := list_checkpoints(state, next_id, open_id, PAGE_CHECKPOINT_COUNT):
                index.add_checkpoints(state, page)
                next_id = page[-1].id + 1
                await asyncio.sleep(0)
            absent_digests, _ = await self._store.compare_files(index.required)
            index.newly_required = []
            index.add_checkpoints(state, state.iterate_checkpoints(next_id))
            index.require_bases(state)
            if index.first_id:
                self._require_lineage(index)
            self._tip_id = state.tip.id
            self._store.replace_index(index, absent_digests)
            self._store.queue_required_objects(index.newly_required)
