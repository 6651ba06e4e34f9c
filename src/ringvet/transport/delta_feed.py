"""A turn's delta on its way to the followers and the committee, before the ledger names it.

They request it while the turn still trains, so its transfer overlaps with the sealing. It is only a
prefetch: a receiver uses the bytes if they have the sealed digest, and downloads what is missing.
A follower gets the turn's stream summary first, so one that has the delta has every artifact.
"""

import asyncio
from collections.abc import AsyncIterator, Callable

from ringvet.concurrency import ChangeNotifier
from ringvet.protocol.state import Attempt
from ringvet.storage.files import Buffer
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk
from ringvet.transport.download import LOOKAHEAD_CHUNK_COUNT, Download


class DeltaFeed:
    """The compressed chunks of one delta, for any number of readers.

    The leader compresses each chunk once, and a follower passes on those that it receives.
    """

    def __init__(self) -> None:
        self.is_closed = False
        """Whether no further chunk will be added. The chunks may still be incomplete."""
        self.changes = ChangeNotifier()
        self._chunks: list[messages.Chunk | asyncio.Future[messages.Chunk]] = []
        self._uncompressed = memoryview(b"")

    @classmethod
    def from_payload(cls, payload: Buffer) -> "DeltaFeed":
        """Return a complete feed, which compresses nothing until it has a reader."""
        feed = cls()
        feed._uncompressed, feed.is_closed = memoryview(payload), True
        return feed

    def add_chunk(self, chunk: messages.Chunk) -> None:
        self._chunks.append(chunk)
        self.changes.notify()

    def close(self) -> None:
        self.is_closed = True
        self.changes.notify()

    async def wait_until_started(self) -> None:
        """Return once iterate_chunks need not wait for another process to yield or to end."""
        await self.changes.wait_until(lambda: self._chunks or self.is_closed)

    async def iterate_chunks(self) -> AsyncIterator[messages.Chunk]:
        index = 0
        while True:
            self._start_compression(index + LOOKAHEAD_CHUNK_COUNT)
            if index < len(self._chunks):
                chunk = self._chunks[index]
                yield chunk if isinstance(chunk, messages.Chunk) else await asyncio.shield(chunk)
                index += 1
            elif self.is_closed:
                return
            else:
                await self.changes.wait()

    def _start_compression(self, chunk_count: int) -> None:
        payload, loop = self._uncompressed, asyncio.get_running_loop()

        def create_chunk(start: int) -> messages.Chunk:
            data = compress_chunk(payload[start : start + CHUNK_BYTES])
            return messages.Chunk(data=data, object_size=len(payload))

        for start in range(0, len(payload), CHUNK_BYTES)[len(self._chunks) : chunk_count]:
            self._chunks.append(loop.run_in_executor(None, create_chunk, start))


class DeltaPrefetch:
    """The receiving end of the feed of attempt."""

    def __init__(
        self, attempt: Attempt, store_summary: Callable[[bytes], object] = lambda _: None
    ) -> None:
        self.attempt, self._store_summary = attempt, store_summary
        self.replica = ""
        """The one that is being asked."""
        self.feed, self.download = DeltaFeed(), Download()

    def is_sealed_as(self, digest: str) -> bool:
        candidate = self.attempt.candidate
        return candidate is not None and candidate.delta_digest == digest

    def add_chunk(self, chunk: messages.Chunk) -> None:
        """Call only while feed is open. Afterwards, download belongs to whoever resumes it."""
        if chunk.stream_summary:
            self._store_summary(chunk.stream_summary)
        elif chunk.object_size:
            self.feed.add_chunk(chunk)
            self.download.append(chunk)

    async def wait_until_closed(self, stall_seconds: float) -> bool:
        """Close the feed if no chunk arrives for stall_seconds, and return False in that case."""
        try:
            while not self.feed.is_closed:
                async with asyncio.timeout(stall_seconds):
                    await self.feed.changes.wait()
        except TimeoutError:
            self.feed.close()
            return False
        return True
