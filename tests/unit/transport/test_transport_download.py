import asyncio
import random

import numpy as np
import pytest
import zstandard
from blake3 import blake3

from ringvet.transport import download as download_module
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk, decompress_chunk
from ringvet.transport.download import Download, ObjectSender

DATA = random.Random(0).randbytes(3 * CHUNK_BYTES + 5)
OVERSIZED_CHUNK = bytes(CHUNK_BYTES + 1)


class ChunkQueue(asyncio.Queue):
    """The part of a gRPC context that send_object uses."""

    write = asyncio.Queue.put


async def transfer_object(sender, data):
    async def load_object(digest):
        return data

    chunks, download = ChunkQueue(), Download()
    await sender.send_object(messages.FetchRequest(digest="digest"), chunks, load_object)
    while not chunks.empty():
        download.append(chunks.get_nowait())
    return download


@pytest.mark.parametrize("offset", [0, 101])
def test_keepalive_is_sent_while_the_object_loads(offset):
    async def transfer():
        chunks, loaded = ChunkQueue(), asyncio.Future()
        request = messages.FetchRequest(digest="digest", offset=offset)
        sending = asyncio.create_task(ObjectSender().send_object(request, chunks, lambda _: loaded))
        keepalive = await chunks.get()
        loaded.set_result(DATA)
        await sending
        return keepalive, [chunks.get_nowait() for _ in range(chunks.qsize())]

    keepalive, chunks = asyncio.run(transfer())

    assert keepalive == messages.Chunk()
    assert b"".join(decompress_chunk(chunk.data) for chunk in chunks) == DATA[offset:]


@pytest.mark.parametrize("size", [0, 1, 2, 7, CHUNK_BYTES])
def test_frame_holds_the_even_bytes_and_then_the_odd_ones(size):
    frame = compress_chunk(data := DATA[:size])

    assert zstandard.decompress(frame, CHUNK_BYTES) == data[::2] + data[1::2]
    assert decompress_chunk(frame) == data


def test_concurrent_downloads_share_each_compressed_chunk(monkeypatch):
    sizes = []

    def record_compression(data):
        sizes.append(len(data))
        return compress_chunk(data)

    async def transfer():
        sender = ObjectSender()
        return await asyncio.gather(*(transfer_object(sender, DATA) for _ in range(3)))

    monkeypatch.setattr(download_module, "compress_chunk", record_compression)

    assert all(download.data == DATA for download in asyncio.run(transfer()))
    assert sum(sizes) == len(DATA)


def test_object_larger_than_the_chunk_cache_is_transferred(monkeypatch):
    monkeypatch.setattr(download_module, "CACHED_CHUNK_COUNT", 1)

    assert asyncio.run(transfer_object(ObjectSender(), DATA)).data == DATA


def test_fixed_point_weights_compress_to_under_half():
    integers = np.random.default_rng(0).integers(-32, 33, CHUNK_BYTES)
    data = (integers / 2**10).astype(np.float16).tobytes()

    download = asyncio.run(transfer_object(ObjectSender(), data))

    assert download.hasher.digest() == blake3(data).digest()
    assert download.wire_bytes < len(data) / 2


@pytest.mark.parametrize(
    "frame",
    [b"", b"invalid", compress_chunk(OVERSIZED_CHUNK), zstandard.compress(OVERSIZED_CHUNK)],
    ids=["empty", "invalid", "oversized", "oversized_with_content_size"],
)
def test_invalid_or_oversized_frame_adds_nothing(frame):
    download = Download()
    download.append(messages.Chunk(data=frame, object_size=len(DATA)))

    assert download.offset == 0
