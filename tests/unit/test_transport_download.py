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


def create_download(data):
    download = Download()
    download.append(messages.Chunk(data=compress_chunk(data), object_size=len(DATA)))
    return download


async def transfer_object(sender, data):
    async def load_object(digest):
        return data

    chunks, download = ChunkQueue(), Download()
    await sender.send_object(messages.FetchRequest(digest="digest"), chunks, load_object, {})
    while not chunks.empty():
        download.append(chunks.get_nowait())
    return download


@pytest.mark.parametrize("offset", [0, 101])
def test_bytes_are_relayed_before_the_object_has_loaded(offset):
    async def transfer():
        chunks, upstream, loaded = ChunkQueue(), create_download(DATA[:1000]), asyncio.Future()
        request = messages.FetchRequest(digest="digest", offset=offset)
        sending = asyncio.create_task(
            ObjectSender().send_object(request, chunks, lambda _: loaded, {"digest": upstream})
        )
        relayed, keepalive = await chunks.get(), await chunks.get()
        loaded.set_result(DATA)
        await sending
        return relayed, keepalive, [chunks.get_nowait() for _ in range(chunks.qsize())]

    relayed, keepalive, remaining = asyncio.run(transfer())

    assert (decompress_chunk(relayed.data), relayed.object_size) == (DATA[offset:1000], len(DATA))
    assert keepalive == messages.Chunk()
    assert b"".join(decompress_chunk(chunk.data) for chunk in remaining) == DATA[1000:]


def test_nothing_is_relayed_when_the_load_is_refused():
    async def refuse(digest):
        raise PermissionError(digest)

    chunks, upstream = ChunkQueue(), create_download(DATA[:1000])
    request = messages.FetchRequest(digest="digest")

    with pytest.raises(PermissionError):
        asyncio.run(ObjectSender().send_object(request, chunks, refuse, {"digest": upstream}))
    assert chunks.empty()


def test_corrupt_relayed_chunk_is_not_served_once_the_object_has_loaded():
    async def transfer():
        sender, chunks, loaded = ObjectSender(), ChunkQueue(), asyncio.Future()
        downloads = {"digest": create_download(bytes(CHUNK_BYTES))}
        request = messages.FetchRequest(digest="digest")
        relay = asyncio.create_task(
            sender.send_object(request, chunks, lambda _: loaded, downloads)
        )
        await chunks.get()
        loaded.set_result(DATA)
        await relay
        return await transfer_object(sender, DATA)

    assert asyncio.run(transfer()).data == DATA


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
