"""Many scorers download all experts at once, after a lap's imports or a common start."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.replica.experts import files
from ringvet.serving import assembly
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.client import ClusterUnavailableError, RingClient
from tests.support.credentials import create_mock_credentials
from tests.support.ledger_cluster import run_in_event_loop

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
async def test_later_download_detects_a_damaged_file(tmp_path):
    expert_files, _, digests = create_expert_files(tmp_path)
    await expert_files.read_experts(digests, 1000)
    (tmp_path / digests[0]).write_bytes(b"damaged")

    with pytest.raises(ObjectUnavailableError):
        await expert_files.read_experts(digests, 1000)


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
