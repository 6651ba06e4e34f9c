"""Both ends of a chunked object transfer."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from time import monotonic

from blake3 import blake3

from ringvet.storage.buffers import allocate_buffer
from ringvet.storage.files import Buffer
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context

CHUNK_BYTES = 1 << 20
KEEPALIVE_INTERVAL_SECONDS = 0.5
RELAY_POLL_SECONDS = 0.01


class Download:
    """An object that is being received, hashed chunk by chunk into one allocation."""

    def __init__(self) -> None:
        self.restart()

    def restart(self) -> None:
        self.data, self.offset, self.hasher = allocate_buffer(0), 0, blake3()

    def append(self, chunk: messages.Chunk) -> None:
        if self.offset == 0:
            self.data = allocate_buffer(chunk.object_size)
        piece = chunk.data[: len(self.data) - self.offset]
        self.data[self.offset : self.offset + len(piece)] = piece
        self.hasher.update(piece)
        self.offset += len(piece)


async def send_object(
    request: messages.FetchRequest,
    context: Context,
    load: Callable[[str], Awaitable[Buffer]],
    downloads: Mapping[str, Download],
    count_bytes: Callable[[int, int], Awaitable[None]] | None = None,
) -> None:
    """Stream the result of load. If it is among downloads, relay its bytes as they arrive.

    Relayed bytes are not verified yet. The caller verifies the digest in any case. count_bytes is
    awaited before each chunk, with the sizes of the chunk and of the object.
    """
    offset, written_at = request.offset, monotonic()

    async def write_range(data: memoryview, end: int) -> None:
        nonlocal offset, written_at
        while offset < end:
            if count_bytes:
                await count_bytes(min(CHUNK_BYTES, end - offset), len(data))
            piece = bytes(data[offset : min(offset + CHUNK_BYTES, end)])
            await context.write(messages.Chunk(data=piece, object_size=len(data)))
            offset, written_at = offset + len(piece), monotonic()

    loading = asyncio.ensure_future(load(request.digest))
    try:
        while not (await asyncio.wait([loading], timeout=RELAY_POLL_SECONDS))[0]:
            if download := downloads.get(request.digest):
                await write_range(download.data, download.offset)
            # A slow disk or a long rebuild must not look like a stalled replica to the caller.
            if monotonic() - written_at >= KEEPALIVE_INTERVAL_SECONDS:
                await context.write(messages.Chunk())
                written_at = monotonic()
    finally:
        loading.cancel()
    data = memoryview(loading.result())
    await write_range(data, len(data))
