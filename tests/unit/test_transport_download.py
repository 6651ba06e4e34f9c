import asyncio
import random

import pytest

from ringvet.transport import ring_pb2 as messages
from ringvet.transport.download import CHUNK_BYTES, Download, send_object

DATA = random.Random(0).randbytes(3 * CHUNK_BYTES + 5)


class ChunkQueue(asyncio.Queue):
    """The part of a gRPC context that send_object uses."""

    write = asyncio.Queue.put


@pytest.mark.parametrize("offset", [0, 100])
def test_bytes_are_relayed_before_the_object_has_loaded(offset):
    async def transfer():
        chunks, upstream, loaded = ChunkQueue(), Download(), asyncio.Future()
        upstream.append(messages.Chunk(data=DATA[:1000], object_size=len(DATA)))
        request = messages.FetchRequest(digest="digest", offset=offset)
        sending = asyncio.create_task(
            send_object(request, chunks, lambda _: loaded, {"digest": upstream})
        )
        relayed, keepalive = await chunks.get(), await chunks.get()
        loaded.set_result(DATA)
        await sending
        return relayed, keepalive, [chunks.get_nowait() for _ in range(chunks.qsize())]

    relayed, keepalive, remaining = asyncio.run(transfer())

    assert (relayed.data, relayed.object_size) == (DATA[offset:1000], len(DATA))
    assert keepalive == messages.Chunk()
    assert b"".join(chunk.data for chunk in remaining) == DATA[1000:]


def test_nothing_is_relayed_when_the_load_is_refused():
    async def refuse(digest):
        raise PermissionError(digest)

    chunks, upstream = ChunkQueue(), Download()
    upstream.append(messages.Chunk(data=DATA[:1000], object_size=len(DATA)))
    request = messages.FetchRequest(digest="digest")

    with pytest.raises(PermissionError):
        asyncio.run(send_object(request, chunks, refuse, {"digest": upstream}))
    assert chunks.empty()
