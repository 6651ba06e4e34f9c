"""Many scorers download all experts at once, after a lap's imports or a common start."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.bank.experts import exchange
from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.documents import MAX_BATCH_SIZE
from ringvet.replica.experts import files
from ringvet.serving import assembly
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import ClusterUnavailableError, RingClient
from tests.support.credentials import create_mock_credentials
from tests.support.ledger_cluster import WAIT_TIMEOUT_SECONDS, run_in_event_loop

EXPERTS = [bytes([index]) * 100 for index in range(4)]


def create_expert_files(directory):
    objects = Mock(wraps=ObjectStore(directory))
    store = Mock(read_from_disk=AsyncMock(side_effect=objects.get))
    return files.ExpertFiles(Mock(), objects, store), objects, [*map(objects.put, EXPERTS)]


@pytest.mark.parametrize(("max_shared_bytes", "read_count"), [(400, 4), (200, 2 + 2 * 10)])
@run_in_event_loop
async def test_concurrent_downloads_share_reads_up_to_a_limit(
    tmp_path, monkeypatch, max_shared_bytes, read_count
):
    monkeypatch.setattr(files, "MAX_SHARED_BYTES", max_shared_bytes)
    expert_files, objects, digests = create_expert_files(tmp_path)

    pages = await asyncio.gather(*(expert_files.read_experts(digests, 1000) for _ in range(10)))

    assert pages == [EXPERTS] * 10
    assert objects.get.call_count == read_count


@run_in_event_loop
async def test_bulk_downloads_are_rate_limited_and_a_review_is_not(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "BULK_BYTES_PER_SECOND", 1)
    monkeypatch.setattr(files, "BULK_BURST_BYTES", 1)
    expert_files, _, digests = create_expert_files(tmp_path)
    review_digests = digests[:1] * MAX_BATCH_SIZE
    await expert_files.read_experts(review_digests + digests, 1000)

    bulk_download = asyncio.create_task(expert_files.read_experts(review_digests + digests, 1000))
    for _ in range(2):
        await asyncio.wait_for(
            expert_files.read_experts(review_digests, 1000), WAIT_TIMEOUT_SECONDS
        )

    assert bulk_download.cancel()


@run_in_event_loop
async def test_later_download_detects_a_damaged_file(tmp_path):
    expert_files, _, digests = create_expert_files(tmp_path)
    await expert_files.read_experts(digests, 1000)
    (tmp_path / digests[0]).write_bytes(b"damaged")

    with pytest.raises(ObjectUnavailableError):
        await expert_files.read_experts(digests, 1000)


@run_in_event_loop
async def test_upload_does_not_wait_for_downloads():
    is_uploaded = threading.Event()

    def read_after_upload(_digest):
        assert is_uploaded.wait(WAIT_TIMEOUT_SECONDS)
        return EXPERTS[0]

    store = Mock(store_upload=lambda _data, thread: thread.run(is_uploaded.set))
    expert_files = files.ExpertFiles(Mock(), Mock(get=read_after_upload), store)

    page, _ = await asyncio.gather(
        expert_files.read_experts(["digest"], 1000), expert_files.write_expert(EXPERTS[1])
    )

    assert page == EXPERTS[:1]


@run_in_event_loop
async def test_download_from_a_chosen_replica_resumes_after_a_failure(tmp_path):
    digests = [*map(compute_digest, EXPERTS)]
    pages = [messages.ExpertPage(experts=page) for page in (EXPERTS[:2], [], EXPERTS[2:])]
    client = RingClient(dict.fromkeys("abc", ""), create_mock_credentials())
    stub = Mock(FetchExperts=AsyncMock(side_effect=pages))
    client.get_stub = lambda replica, _bulk: {"c": stub}[replica]

    with pytest.raises(ClusterUnavailableError):
        await exchange.fetch_experts(client, tmp_path, digests, "c")

    assert await exchange.fetch_experts(client, tmp_path, digests, "c") == EXPERTS
    assert stub.FetchExperts.call_args.args[0].digests == digests[2:]


@run_in_event_loop
async def test_model_downloads_are_spread_over_the_replicas(monkeypatch):
    addresses, first_replicas = dict.fromkeys("abc", ""), set()

    class UnconnectedClient(RingClient):
        async def __aenter__(self):
            return self

        async def get_state(self):
            first_replicas.add(self.order_sources()[0])
            raise ClusterUnavailableError

    monkeypatch.setattr(
        assembly, "create_client", lambda _: UnconnectedClient(addresses, create_mock_credentials())
    )
    for _ in range(100):
        with pytest.raises(ClusterUnavailableError):
            await assembly.load_release(Mock())

    assert first_replicas == addresses.keys()
