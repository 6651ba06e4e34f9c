"""An audit takes no processor time, bandwidth or cached checkpoint from a turn."""

import asyncio
from functools import partial
from time import monotonic
from unittest.mock import AsyncMock, MagicMock, Mock

import torch

from ringvet.bank import priority
from ringvet.concurrency import AsyncCache
from ringvet.model.codec.delta import encode_delta
from ringvet.model.config import MODEL_PRESETS
from ringvet.protocol.document import compute_digest
from ringvet.replica import downloads
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.checkpoints import CheckpointCache, build_candidate
from ringvet.transport.client import RingClient
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk
from ringvet.transport.download import Download, ObjectSender
from tests.support.ring_driver import RingDriver


def test_audit_stops_at_its_next_tensor_operation_until_the_turn_ends(monkeypatch):
    monkeypatch.setattr(priority, "MAX_PAUSE_SECONDS", 60)
    gate, events = priority.PriorityGate(), []
    thread, audits = priority.GatedThread("audit", gate), []

    def compute_tensor(name):
        torch.ones(1)
        events.append(name)

    async def run_turn():
        audits.append(asyncio.create_task(thread.run(compute_tensor, "audit")))
        await asyncio.sleep(0.1)
        await asyncio.to_thread(compute_tensor, "turn")

    async def run_both():
        await gate.run_first(run_turn())
        await audits[0]

    asyncio.run(run_both())
    assert events == ["turn", "audit"]


def test_download_of_a_turn_delays_that_of_a_release_but_only_up_to_the_limit(monkeypatch):
    monkeypatch.setattr(downloads, "SATURATING_BYTES_PER_SECOND", 1e-6)
    ring, replica, served_digests = RingDriver(), Mock(), []
    ring.accept_attempts()
    release_digest, tip_digest = ring.open_vote(True).candidate.digest, ring.state.tip.digest
    replica.log.state, replica.log.changes.wait = ring.state, asyncio.Future
    replica.settings.model = MODEL_PRESETS["tiny"]
    replica.store.cache = CheckpointCache(256, 2, AsyncMock(), Mock())
    for digest in (release_digest, tip_digest):
        replica.store.cache.weights.put(digest, torch.zeros(256, dtype=torch.float16))
    server = downloads.DownloadServer(replica, ObjectSender())

    async def download_object(digest):
        await server.serve_object(messages.FetchRequest(digest=digest), AsyncMock(), Mock())
        served_digests.append(digest)

    async def download_all():
        await download_object(tip_digest)
        release_download = asyncio.create_task(download_object(release_digest))
        await download_object(tip_digest)
        await release_download

    started_at = monotonic()
    asyncio.run(download_all())
    assert monotonic() - started_at >= downloads.MAX_RELEASE_PAUSE_SECONDS
    assert served_digests == [tip_digest, tip_digest, release_digest]


def test_paused_download_ends_its_call_and_resumes_from_the_same_replica_and_offset():
    data, may_read, requests = bytes(2 * CHUNK_BYTES), asyncio.Event(), []
    chunk = messages.Chunk(
        data=compress_chunk(memoryview(data)[:CHUNK_BYTES]), object_size=len(data)
    )

    def start_call(replica, request):
        assert may_read.is_set()
        may_read.clear()
        requests.append((replica, request.offset))
        call = MagicMock(cancel=partial(asyncio.get_running_loop().call_soon, may_read.set))
        call.__aiter__.return_value = [chunk] * (2 - request.offset // CHUNK_BYTES)
        return call

    client = Mock(_order_replicas=lambda _: ["first", "second"])
    client._take_prefetched_bytes = AsyncMock(return_value=Download())
    client.get_stub = lambda replica, bulk: Mock(Fetch=partial(start_call, replica))
    may_read.set()

    download = RingClient.fetch_object(client, compute_digest(data), may_read=may_read)
    assert asyncio.run(download) == data
    assert requests == [("first", 0), ("first", CHUNK_BYTES)]


def test_pinned_values_are_kept_beyond_the_capacity_until_they_are_unpinned():
    pinned_keys = {"a"}
    cache = AsyncCache(2, lambda: pinned_keys)
    for key in "abcd":
        cache.put(key, key)
    assert [key for key in "abcde" if key in cache] == ["a", "c", "d"]

    pinned_keys.clear()
    cache.put("e", "e")
    assert [key for key in "abcde" if key in cache] == ["d", "e"]


def test_rebuild_from_a_long_chain_evicts_neither_the_tip_nor_an_unsaved_delta():
    delta = encode_delta(torch.full((256,), 1.0))
    weights = keyframe = torch.zeros(256, dtype=torch.float16)
    digest, derivations = "keyframe", {}
    for index in range(1000):
        parent_digest, (weights, digest) = digest, build_candidate(weights, delta)
        derivations[digest] = parent_digest, f"delta {index}"

    async def load_delta(_digest):
        return delta.payload

    cache = CheckpointCache(256, 3, load_delta, derivations.get)
    cache.weights.put("tip", keyframe)
    cache.weights.put("keyframe", keyframe)
    cache.deltas.put("unsaved", delta)

    assert torch.equal(asyncio.run(cache.get_weights(digest)), weights)
    assert "tip" in cache.weights
    assert "unsaved" in cache.deltas
