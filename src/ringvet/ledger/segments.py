"""The oldest entries of a log, which have moved to the archives as immutable segments."""

import asyncio
from bisect import bisect_right
from collections.abc import Sequence
from functools import partial
from typing import Protocol

from pydantic import PositiveInt

from ringvet.concurrency import AsyncCache
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.document import Digest, Document, compute_digest
from ringvet.storage.files import Buffer
from ringvet.storage.objects import AbsentFromArchivesError, ObjectUnavailableError

CACHED_SEGMENT_COUNT = 2


class SegmentLostError(LedgerUnavailableError):
    """Every archive answered, and none has the segment."""


class SegmentStore(Protocol):
    """Implemented by archive.archive_set.ArchiveSet."""

    async def fetch(self, digest: str) -> Buffer:
        """Return the verified object, or raise ObjectUnavailableError."""

    async def store(self, digest: str, data: Buffer) -> bool:
        """Upload data, and return whether two independent copies hold it verified."""


def encode_segment(entries: Sequence[bytes]) -> bytes:
    return b"".join(entry + b"\n" for entry in entries)


class Segment(Document):
    """An object with one entry on each line, from the end of the segment before."""

    stop: PositiveInt
    byte_count: PositiveInt
    digest: Digest


class ArchivedPrefix(Document):
    segments: tuple[Segment, ...] = ()
    last_entry: bytes = b""
    """Kept here, so that a log knows its head without the archives."""

    @property
    def length(self) -> int:
        """The index of the first entry that the log itself stores."""
        return self.segments[-1].stop if self.segments else 0

    @property
    def digests(self) -> list[str]:
        return [segment.digest for segment in self.segments]

    def find_segment_indexes(self, index: int) -> range:
        """Return the indexes of the entries in the segment with the entry index."""
        stops = [0, *(segment.stop for segment in self.segments)]
        position = bisect_right(stops, index)
        return range(stops[position - 1], stops[position])

    def add_segment(self, entries: Sequence[bytes]) -> tuple["ArchivedPrefix", bytes]:
        """Return the prefix that ends with entries, and the content of their segment."""
        data = encode_segment(entries)
        segment = Segment(
            stop=self.length + len(entries), byte_count=len(data), digest=compute_digest(data)
        )
        return ArchivedPrefix(segments=(*self.segments, segment), last_entry=entries[-1]), data


class SegmentReader:
    """Downloads one segment at a time, which bounds its memory."""

    def __init__(self, archives: SegmentStore | None) -> None:
        self._archives = archives
        self._cache = AsyncCache[list[bytes]](CACHED_SEGMENT_COUNT)
        self._lock = asyncio.Lock()

    async def read(self, prefix: ArchivedPrefix, start: int, limit: int) -> list[bytes]:
        """Return up to limit entries of the segment with the entry start, which prefix covers."""
        if start == prefix.length - 1:
            return [prefix.last_entry]
        segment = prefix.segments[bisect_right(prefix.segments, start, key=lambda item: item.stop)]
        entries = await self._cache.get(
            segment.digest, partial(self._load_segment, start, segment.stop)
        )
        offset = start - (segment.stop - len(entries))
        return entries[offset : offset + limit]

    async def _load_segment(self, index: int, stop: int, digest: str) -> list[bytes]:
        subject = f"ledger entry {index} is only in the archives"
        if self._archives is None:
            raise LedgerUnavailableError(f"{subject}, and [[archive.targets]] names none")
        async with self._lock:
            try:
                return bytes(await self._archives.fetch(digest)).split(b"\n")[:-1]
            except ObjectUnavailableError as error:
                is_lost = isinstance(error, AbsentFromArchivesError)
                raise (SegmentLostError if is_lost else LedgerUnavailableError)(
                    f"{subject}, and {error}. The next segment starts at entry {stop}"
                ) from error
