"""Keeps a replica's checkpoint and expert files complete and intact."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import takewhile

import structlog

from ringvet.concurrency import map_concurrently
from ringvet.replica.lost_objects import is_absent_from_peers
from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.storage.objects import ObjectUnavailableError
from ringvet.transport.client import RingClient

logger = structlog.get_logger()

REPAIR_INTERVAL_SECONDS = 1.0
LOST_OBJECT_INTERVAL_SECONDS = 5.0
MAX_FAILURES_PER_PASS = 8
CONCURRENT_REPAIR_COUNT = 4
SCRUB_BYTES_PER_SECOND = 16e6
SCRUB_OBJECT_INTERVAL_SECONDS = 0.05
SCRUB_PASS_INTERVAL_SECONDS = 5.0


async def repair_objects(store: CheckpointStore, peers: RingClient, digests: list[str]) -> None:
    """Verify or fetch each object once. A full disk or unreachable peers end the pass early."""
    failure_count, is_stopped = 0, False

    async def repair_object(digest: str) -> None:
        nonlocal failure_count, is_stopped
        try:
            await store.store_object(digest)
        except STORAGE_ERRORS as error:
            is_unreadable = isinstance(error, ObjectUnavailableError)
            if digest in store.index.required and store.is_archived(digest):
                is_unreadable &= all(item.is_usable for item in store.archives.connections)
            is_lost = is_unreadable and await is_absent_from_peers(peers, digest)
            if not is_lost:
                logger.warning("object_repair_failed", digest=digest, error=str(error))
                failure_count += 1
            elif digest not in store.lost:
                logger.error("object_lost", digest=digest)
            store.requeue_object(digest, is_lost)
            is_stopped |= bool(store.write_error and not is_lost)
            is_stopped |= failure_count >= MAX_FAILURES_PER_PASS

    # Archiving may have ended the need for an object since the pass began.
    remaining = filter(store.is_retained, takewhile(lambda _: not is_stopped, digests))
    await map_concurrently(repair_object, remaining, CONCURRENT_REPAIR_COUNT)


async def repair_continuously(store: CheckpointStore, peers: RingClient) -> None:
    while True:
        await store.changes.wait_until(lambda: store.missing)
        await repair_objects(store, peers, list(store.missing))
        if store.missing:
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)


async def delete_garbage_continuously(store: CheckpointStore) -> None:
    while True:
        await store.changes.wait_until(lambda: store.index.garbage)
        with suppress(OSError):
            await store.delete_garbage()


async def probe_writes_continuously(
    store: CheckpointStore, has_unwritable_peer: Callable[[], bool]
) -> None:
    """Also probe after a peer's failure, so that a replica with the same fault does not lead."""
    while True:
        await asyncio.sleep(REPAIR_INTERVAL_SECONDS)
        if store.write_error or has_unwritable_peer():
            await store.probe_write()


async def retry_lost_objects(store: CheckpointStore, peers: RingClient) -> None:
    """Look for the lost objects again, since an operator may put them on any replica's disk."""
    while True:
        await asyncio.sleep(LOST_OBJECT_INTERVAL_SECONDS)
        await store.recover_completed_copies()
        await repair_objects(store, peers, list(store.lost))


async def scrub_continuously(store: CheckpointStore) -> None:
    """Read every object, newest first, so that corruption is found while the peers have it."""
    while True:
        await asyncio.sleep(SCRUB_PASS_INTERVAL_SECONDS)
        digests = [*store.required_experts, *reversed(store.index.required)]
        for digest in filter(store.is_retained, digests):
            byte_count = 0
            with suppress(ObjectUnavailableError):
                byte_count = len(await store.read_from_disk(digest))
            await asyncio.sleep(SCRUB_OBJECT_INTERVAL_SECONDS + byte_count / SCRUB_BYTES_PER_SECOND)
