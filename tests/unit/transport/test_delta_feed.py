"""A turn's delta reaches the committee early, and any failure of its feed costs only time."""

import asyncio
import random
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from ringvet.concurrency import ChangeNotifier
from ringvet.model.config import MODEL_PRESETS
from ringvet.protocol.document import compute_digest
from ringvet.protocol.identity import Role
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.downloads import DownloadServer
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import RingClient
from ringvet.transport.compression import CHUNK_BYTES, compress_chunk, decompress_chunk
from ringvet.transport.delta_feed import DeltaFeed, DeltaPrefetch
from ringvet.transport.download import ObjectSender
from tests.support.credentials import create_mock_credentials

DATA = random.Random(0).randbytes(6 * CHUNK_BYTES + 5)
DIGEST, ATTEMPT_ID = compute_digest(DATA), 7


def create_chunks(data, offset=0):
    pieces = (data[start : start + CHUNK_BYTES] for start in range(offset, len(data), CHUNK_BYTES))
    return [messages.Chunk(data=compress_chunk(item), object_size=len(data)) for item in pieces]


def join_chunks(chunks):
    return b"".join(decompress_chunk(chunk.data) for chunk in chunks)


async def fetch_after_feed(
    feed_chunks, is_stalled=False, sealed_digest=DIGEST, frozen_replica=None
):
    """Return the downloaded bytes, and the (replica, offset) of each request for DIGEST."""
    client, requests = RingClient({"first": "", "second": ""}, create_mock_credentials()), []

    async def iterate_feed():
        for chunk in feed_chunks:
            yield chunk
        if is_stalled:
            await asyncio.Future()

    def start_call(replica, request):
        call = MagicMock(
            initial_metadata=asyncio.Future if replica == frozen_replica else AsyncMock()
        )
        if request.attempt_id:
            call.__aiter__ = lambda _: iterate_feed()
        else:
            requests.append((replica, request.offset))
            call.__aiter__.return_value = create_chunks(DATA, request.offset)
        return call

    client.get_stub = lambda replica, bulk: Mock(Fetch=partial(start_call, replica))
    attempt = Mock(id=ATTEMPT_ID, candidate=Mock(delta_digest=sealed_digest))
    prefetch = DeltaPrefetch(attempt)
    prefetching = asyncio.create_task(client.run_prefetch(prefetch, client.order_sources()))
    await asyncio.sleep(0)
    data = await client.fetch_object(DIGEST, stall_seconds=600)
    prefetching.cancel()
    return data, requests


@pytest.mark.parametrize(
    ("chunk_count", "is_stalled", "expected_requests"),
    [
        (7, False, []),
        (0, False, [("first", 0)]),
        (2, False, [("first", 2 * CHUNK_BYTES)]),
        (2, True, [("second", 2 * CHUNK_BYTES)]),
    ],
    ids=["complete", "empty", "ended", "stalled"],
)
def test_download_requests_only_what_the_feed_lacks(chunk_count, is_stalled, expected_requests):
    result = asyncio.run(fetch_after_feed(create_chunks(DATA)[:chunk_count], is_stalled))

    assert result == (DATA, expected_requests)


def test_feed_of_a_frozen_replica_is_replaced_by_that_of_the_next(monkeypatch):
    monkeypatch.setattr("ringvet.transport.client.FEED_START_TIMEOUT_SECONDS", 0.01)

    result = asyncio.run(fetch_after_feed(create_chunks(DATA)[:2], frozen_replica="first"))

    assert result == (DATA, [("second", 2 * CHUNK_BYTES)])


async def prefetch_during_turn(monkeypatch, iterate_first_feed, candidate):
    """Return the prefetch of a client whose second replica has the whole delta."""
    monkeypatch.setattr("ringvet.transport.client.FEED_KEEPALIVE_TIMEOUT_SECONDS", 0.2)
    client = RingClient({"first": "", "second": ""}, create_mock_credentials())
    prefetch = DeltaPrefetch(Mock(id=ATTEMPT_ID, candidate=candidate))
    calls = {name: MagicMock(initial_metadata=AsyncMock()) for name in client.replica_names}
    calls["first"].__aiter__ = lambda _: iterate_first_feed()
    calls["second"].__aiter__.return_value = create_chunks(DATA)
    client.get_stub = lambda replica, bulk: Mock(Fetch=lambda _: calls[replica])
    prefetching = asyncio.create_task(client.run_prefetch(prefetch, client.order_sources()))
    assert await prefetch.wait_until_closed(stall_seconds=10)
    prefetching.cancel()
    return prefetch


def test_feed_whose_keepalives_stop_during_the_turn_is_replaced(monkeypatch):
    async def iterate_feed():
        yield messages.Chunk()
        await asyncio.Future()

    prefetch = asyncio.run(prefetch_during_turn(monkeypatch, iterate_feed, candidate=None))

    assert (prefetch.replica, prefetch.download.hasher.hexdigest()) == ("second", DIGEST)


@pytest.mark.parametrize(("delayed_index", "candidate"), [(0, Mock()), (1, None)])
def test_feed_is_kept_while_a_chunk_crosses_a_slow_link(monkeypatch, delayed_index, candidate):
    async def iterate_feed():
        yield messages.Chunk()
        for index, chunk in enumerate(chunks):
            if index == delayed_index:
                await asyncio.sleep(0.5)
            yield chunk

    chunks = create_chunks(DATA)
    prefetch = asyncio.run(prefetch_during_turn(monkeypatch, iterate_feed, candidate))

    assert (prefetch.replica, prefetch.download.hasher.hexdigest()) == ("first", DIGEST)


@pytest.mark.parametrize("chunk_count", [2, 7])
def test_feed_of_other_bytes_is_discarded(chunk_count):
    data, requests = asyncio.run(fetch_after_feed(create_chunks(DATA[::-1])[:chunk_count]))

    assert data == DATA
    assert requests[-1][1] == 0


def test_download_of_another_object_does_not_wait_for_the_feed():
    result = asyncio.run(fetch_after_feed([], is_stalled=True, sealed_digest="other"))

    assert result == (DATA, [("first", 0)])


def test_follower_passes_on_each_chunk_as_it_arrives():
    async def relay_delta():
        follower = DeltaFeed()
        reader, relayed = follower.iterate_chunks(), []
        async for chunk in DeltaFeed.from_payload(DATA).iterate_chunks():
            reading = asyncio.ensure_future(anext(reader))
            follower.add_chunk(chunk)
            relayed.append(await reading)
        follower.close()
        return relayed, [chunk async for chunk in follower.iterate_chunks()]

    relayed, late = asyncio.run(relay_delta())

    assert join_chunks(relayed) == join_chunks(late) == DATA


class FeedServer:
    """A replica whose open turn is ATTEMPT_ID, and which needs only the bank "verifier"."""

    def __init__(self):
        self.attempt, self.closed = Mock(id=ATTEMPT_ID, candidate=None), asyncio.Event()
        self.store = Mock(feeds={}, changes=ChangeNotifier())
        self.store.get_offered_artifact.return_value, self.summaries = b"summary", []
        replica = Mock(store=self.store)
        replica.settings.model, replica.log.state.attempt = MODEL_PRESETS["tiny"], self.attempt
        replica.log.state.open_attempts = {ATTEMPT_ID: self.attempt}
        replica.log.wait_until_closed = lambda _: self.closed.wait()
        replica.sessions.is_needed = lambda name: name == "verifier"
        self._server = DownloadServer(replica, ObjectSender())
        self.keepalive_sent = asyncio.Event()

    async def read_feed(self, bank="verifier", attempt_id=ATTEMPT_ID, role=Role.BANK):
        chunks = []

        async def write_chunk(chunk):
            if chunk.object_size:
                chunks.append(chunk)
            elif chunk.stream_summary:
                self.summaries.append((len(chunks), chunk.stream_summary))
            else:
                self.keepalive_sent.set()

        context, identity = Mock(write=write_chunk), SimpleNamespace(name=bank, role=role)
        await self._server.serve_feed(attempt_id, context, identity)
        return join_chunks(chunks)


def test_feed_is_served_once_and_only_to_a_needed_bank():
    async def read_feeds():
        server = FeedServer()
        reading = asyncio.create_task(server.read_feed())
        await asyncio.sleep(0.01)
        server.store.feeds[ATTEMPT_ID] = DeltaFeed.from_payload(DATA)
        server.store.changes.notify()
        assert await reading == DATA
        for bank in ("verifier", "idle"):
            with pytest.raises(InvalidRecordError, match="may not read the feed"):
                await server.read_feed(bank)
        with pytest.raises(InvalidRecordError, match="not the open turn"):
            await server.read_feed(attempt_id=ATTEMPT_ID - 1)

    asyncio.run(read_feeds())


@pytest.mark.parametrize(
    ("role", "summary", "expected"),
    [
        (Role.REPLICA, b"summary", [(0, b"summary")]),
        (Role.REPLICA, None, []),
        (Role.BANK, b"a", []),
    ],
)
def test_only_a_replica_is_fed_the_summary_and_before_the_delta(role, summary, expected):
    async def read_feed():
        server = FeedServer()
        server.store.feeds[ATTEMPT_ID] = DeltaFeed.from_payload(DATA)
        server.store.get_offered_artifact.return_value = summary
        return await server.read_feed(role=role), server.summaries

    assert asyncio.run(read_feed()) == (DATA, expected)


@pytest.mark.parametrize("feeds", [{}, {ATTEMPT_ID: DeltaFeed()}], ids=["leader", "follower"])
def test_replica_sends_keepalives_until_it_has_a_chunk(feeds):
    async def read_feed():
        server = FeedServer()
        server.store.feeds = feeds
        reading = asyncio.create_task(server.read_feed())
        await asyncio.wait_for(server.keepalive_sent.wait(), 10)
        server.closed.set()
        return await reading

    assert asyncio.run(read_feed()) == b""


@pytest.mark.parametrize("is_sealed", [False, True], ids=["refused", "sealed_without_a_feed"])
def test_reader_is_released_if_no_feed_can_follow(is_sealed):
    async def read_feed():
        server = FeedServer()
        reading = asyncio.create_task(server.read_feed())
        await asyncio.sleep(0.01)
        if is_sealed:
            server.attempt.candidate = Mock()
            server.store.changes.notify()
        else:
            server.closed.set()
        return await reading

    assert asyncio.run(read_feed()) == b""
