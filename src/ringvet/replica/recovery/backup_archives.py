"""Finds the archived checkpoints that a backup or a restore cannot leave to the archives."""

import asyncio
from contextlib import suppress
from itertools import takewhile

from ringvet.archive.archive_set import PROBE_TIMEOUT_SECONDS, ArchiveSet
from ringvet.archive.backends import ArchiveError
from ringvet.concurrency import map_concurrently
from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ConfigError, ReplicaConfig
from ringvet.protocol.archive_status import ArchiveProgress
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.replica.archiving.local_objects import MAX_DAMAGED_COUNT
from ringvet.replica.object_index import list_checkpoint_objects
from ringvet.transport.credentials import KitError

CONCURRENT_CHECK_COUNT = 16


async def _is_absent(archives: ArchiveSet, digest: str) -> bool:
    """Return whether a target answers, and none has digest. One that has failed is not asked."""
    has_answer = False
    for item in archives.connections:
        if item.error is None:
            with suppress(ArchiveError):
                contains = item.target.contains
                if await item.call(contains, digest, timeout_seconds=PROBE_TIMEOUT_SECONDS):
                    return False
                has_answer = True
    return has_answer


async def _find_absent_ids(
    archives: ArchiveSet, state: RingState, progress: ArchiveProgress
) -> set[int]:
    absent_ids: set[int] = set()

    async def check_checkpoint(checkpoint: Checkpoint) -> None:
        for digest in list_checkpoint_objects(checkpoint):
            if await _is_absent(archives, digest):
                absent_ids.add(checkpoint.id)

    # The initial checkpoint and the anchors expose a target that is empty or an old copy.
    sample_ids = {0, *(checkpoint_id for checkpoint_id, _ in progress.anchors)}
    for checkpoint_id in sample_ids.difference(progress.damaged_ids):
        # A release has no object.
        ancestors = state.iterate_ancestors(checkpoint_id)
        await check_checkpoint(next(filter(list_checkpoint_objects, ancestors)))
    if absent_ids - set(progress.damaged_ids) or len(progress.damaged_ids) >= MAX_DAMAGED_COUNT:
        end_id = progress.first_local_id
        archived = takewhile(lambda item: item.id < end_id, state.iterate_checkpoints())
        await map_concurrently(check_checkpoint, archived, CONCURRENT_CHECK_COUNT)
    return absent_ids


def list_lost_ids(config: ReplicaConfig, state: RingState, progress: ArchiveProgress) -> list[int]:
    """Return the ids below progress.first_local_id with an object that the archives have lost.

    Every object is looked up only if a sample is absent, or if progress.damaged_ids is full.
    """
    lost_ids = set(progress.damaged_ids)
    if progress.first_local_id:
        with suppress(ConfigError, KitError, OSError):  # A backup is written without a kit too.
            lost_ids |= asyncio.run(_find_absent_ids(open_archives(config), state, progress))
    return sorted(lost_ids)
