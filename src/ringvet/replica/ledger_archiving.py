"""Moves the oldest entries of a replica's log to the archives."""

import asyncio
from collections.abc import Callable

import structlog

from ringvet.archive.archive_set import ArchiveSet
from ringvet.consortium.config import ArchiveSettings
from ringvet.ledger.entry_log import WATCH_BATCH_SIZE, EntryLog, EntryLogError
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.ledger.segments import ArchivedPrefix
from ringvet.protocol.document import compute_digest
from ringvet.storage.failpoints import reach_failpoint

logger = structlog.get_logger()

MAX_SEGMENT_BYTES = 32 << 20
"""The entry that passes it ends a segment early."""
POLL_INTERVAL_SECONDS = 1.0
RETRY_INTERVAL_SECONDS = 10.0


async def _read_next_segment(
    log: EntryLog, prefix: ArchivedPrefix, entry_count: int
) -> list[bytes]:
    """Its end depends only on the entries, so the replicas share their segments."""
    entries: list[bytes] = []
    byte_count, stop = 0, prefix.length + entry_count
    entry_hash = compute_digest(prefix.last_entry) if prefix.length else ""
    for start in range(prefix.length, stop, WATCH_BATCH_SIZE):
        for entry in await log.read(start, min(WATCH_BATCH_SIZE, stop - start)):
            # A replica that started from a peer's snapshot has not folded these entries.
            if b"\n" in entry or b'"previous_hash":"%b"' % entry_hash.encode() not in entry:
                index = prefix.length + len(entries)
                raise EntryLogError(f"entry {index} of {log.path} breaks the hash chain")
            entries.append(entry)
            entry_hash = compute_digest(entry)
            if (byte_count := byte_count + len(entry)) >= MAX_SEGMENT_BYTES:
                return entries
    return entries


async def archive_segment(log: EntryLog, archives: ArchiveSet, entry_count: int) -> bool:
    """Upload the oldest entries, and return whether two copies hold them. If so, delete them."""
    entries = await _read_next_segment(log, old_prefix := log.prefix, entry_count)
    prefix, data = await asyncio.to_thread(old_prefix.add_segment, entries)
    reach_failpoint("ledger.before_segment_upload")
    if not await archives.store(prefix.segments[-1].digest, data):
        return False
    reach_failpoint("ledger.after_segment_upload")
    await log.replace_prefix(prefix)
    logger.info("ledger_segment_archived", start=old_prefix.length, stop=prefix.length)
    return True


async def archive_segments_continuously(
    log: EntryLog,
    archives: ArchiveSet,
    settings: ArchiveSettings,
    get_snapshot_length: Callable[[], int],
) -> None:
    """Without archives, nothing is deleted. A restart needs no entry that a snapshot covers."""
    while True:
        stop = min(get_snapshot_length(), log.length - settings.local_entry_count)
        if not archives or stop < log.prefix.length + settings.segment_entry_count:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            continue
        try:
            if await archive_segment(log, archives, settings.segment_entry_count):
                continue
        except (EntryLogError, LedgerUnavailableError) as error:
            logger.error("ledger_segment_not_archived", error=str(error))
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)
