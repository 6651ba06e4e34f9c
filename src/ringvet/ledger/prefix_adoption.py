"""A log that is far behind takes a peer's list of archived segments instead of their entries."""

import asyncio

from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.segments import ArchivedPrefix, encode_segment
from ringvet.protocol.document import compute_digest
from ringvet.storage.objects import ObjectUnavailableError


async def adopt_prefix(log: EntryLog, prefix: ArchivedPrefix) -> bool:
    """Return whether log now ends with prefix, which must continue it.

    Its own entries may be the last copy, so it deletes them only once it has verified two others.
    """
    if (archives := log.archives) is None:
        return False
    for start, segment in zip(
        [0, *(item.stop for item in prefix.segments)], prefix.segments, strict=False
    ):
        if max(start, log.prefix.length) >= min(segment.stop, log.length):
            continue
        try:
            if log.prefix.length <= start and segment.stop <= log.length:
                data = encode_segment(await log.read(start, segment.stop - start))
            else:
                data = bytes(await archives.fetch(segment.digest))
        except ObjectUnavailableError:
            return False
        digest = await asyncio.to_thread(compute_digest, data)
        if digest != segment.digest or not await archives.store(digest, data):
            return False
    await log.replace_prefix(prefix)
    return True
