"""Keeps a replica's checkpoint and expert files complete and intact."""

import asyncio
from contextlib import suppress

import structlog

from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.storage.objects import ObjectUnavailableError

logger = structlog.get_logger()

REPAIR_INTERVAL_SECONDS = 1.0
MAX_FAILURES_PER_PASS = 8
SCRUB_BYTES_PER_SECOND = 16e6
SCRUB_OBJECT_INTERVAL_SECONDS = 0.05
SCRUB_PASS_INTERVAL_SECONDS = 5.0


async def repair_objects(store: CheckpointStore, digests: list[str]) -> None:
    """Verify or fetch each object once. A full disk or unreachable peers end the pass early."""
    failure_count = 0
    for digest in digests:
        try:
            await store.store_object(digest)
        except STORAGE_ERRORS as error:
            logger.warning("object_repair_failed", digest=digest, error=str(error))
            if digest in store.missing:
                # To the back of the queue, so that a lost object does not starve the others.
                store.missing[digest] = store.missing.pop(digest)
            failure_count += 1
            if store.write_error or failure_count == MAX_FAILURES_PER_PASS:
                return


async def repair_continuously(store: CheckpointStore) -> None:
    while True:
        await store.changes.wait_until(lambda: store.missing or store.index.garbage)
        with suppress(OSError):
            store.delete_garbage()
        await repair_objects(store, list(store.missing))
        if store.missing:
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)


async def scrub_continuously(store: CheckpointStore) -> None:
    """Read every object, newest first, so that corruption is found while the peers have it."""
    while True:
        await asyncio.sleep(SCRUB_PASS_INTERVAL_SECONDS)
        for digest in [*store.required_experts, *reversed(store.index.required)]:
            byte_count = 0
            with suppress(ObjectUnavailableError):
                byte_count = len(await store.read_from_disk(digest))
            await asyncio.sleep(SCRUB_OBJECT_INTERVAL_SECONDS + byte_count / SCRUB_BYTES_PER_SECOND)
