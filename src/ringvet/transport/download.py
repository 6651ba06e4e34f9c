"""Both ends of a chunked object transfer."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from blake3 import blake3
from zstandard import ZstdError

from ringvet.concurrency import Result
from ringvet.storage.buffers import allocate_buffer
from ringvet.storage.files import Buffer
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk, decompress_chunk

KEEPALIVE_INTERVAL_SECONDS = 0.5
CACHED_CHUNK_COUNT = 128
LOOKAHEAD_CHUNK_COUNT = 4
"""Chunks that are compressed at once, since one thread cannot fill a 1 Gbit/s link."""


class Download:
    """An object that is being received, hashed chunk by chunk into one allocation."""

    def __init__(self) -> None:
        self.wire_bytes = 0
        """The compressed size of all chunks so far."""
        self.restart()

    def restart(self) -> None:
        self.data, self.offset, self.hasher = allocate_buffer(0), 0, blake3()

    def has_digest(self, digest: str) -> bool:
        return self.hasher.hexdigest() == digest

    def append(self, chunk: messages.Chunk) -> None:
        self.wire_bytes += len(chunk.data)
        if self.offset == 0:
            self.data = allocate_buffer(chunk.object_size)
        with suppress(ZstdError):  # The digest then differs, as after any other corruption.
            piece = decompress_chunk(chunk.data)[: len(self.data) - self.offset]
            self.data[self.offset : self.offset + len(piece)] = piece
            self.hasher.update(piece)
            self.offset += len(piece)


async def wait_with_keepalives(awaitable: Awaitable[Result], context: Context) -> Result:
    """Return the result of awaitable, and write empty chunks to context until then."""
    future = asyncio.ensure_future(awaitable)
    try:
        while not (await asyncio.wait([future], timeout=KEEPALIVE_INTERVAL_SECONDS))[0]:
            await context.write(messages.Chunk())
    finally:
        future.cancel()
    return future.result()


class ObjectSender:
    """Compresses each chunk once for all the callers that download it at about the same time."""

    def __init__(self) -> None:
        self._frames: dict[tuple[str, range], asyncio.Future[bytes]] = {}

    async def send_object(
        self,
        request: messages.FetchRequest,
        context: Context,
        load: Callable[[str], Awaitable[Buffer]],
        count_bytes: Callable[[int, int], Awaitable[None]] | None = None,
    ) -> None:
        """Stream the result of load.

        count_bytes is awaited before each chunk, with the uncompressed sizes of the chunk and of
        the object.
        """
        # A slow disk or a long rebuild must not look like a stalled replica to the caller.
        data = memoryview(await wait_with_keepalives(load(request.digest), context))
        for offset in range(request.offset, len(data), CHUNK_BYTES):
            if count_bytes:
                await count_bytes(min(CHUNK_BYTES, len(data) - offset), len(data))
            frame = await self._get_frame(request.digest, data, offset)
            await context.write(messages.Chunk(data=frame, object_size=len(data)))

    async def _get_frame(self, digest: str, data: memoryview, offset: int) -> bytes:
        """Return the compressed chunk of data at offset, and start to compress the next ones."""
        starts = range(offset, len(data), CHUNK_BYTES)[:LOOKAHEAD_CHUNK_COUNT]
        spans = [range(start, min(start + CHUNK_BYTES, len(data))) for start in starts]
        for span in spans:
            if (digest, span) not in self._frames:
                self._frames[digest, span] = asyncio.get_running_loop().run_in_executor(
                    None, compress_chunk, data[span.start : span.stop]
                )
        frame = self._frames[digest, spans[0]]
        while len(self._frames) > CACHED_CHUNK_COUNT:
            del self._frames[next(iter(self._frames))]
        return await asyncio.shield(frame)
