"""The limit on a bank's downloaded bytes, scaled to the small model."""

import asyncio
from contextlib import suppress
from functools import partial

import pytest

from ringvet.consortium.connection import call_ring
from ringvet.model.weights import WEIGHTS_DTYPE, count_parameters
from ringvet.replica.service import run_replica
from ringvet.simulation.cluster import find_free_address
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import PeerLimits
from ringvet.transport.compression import decompress_chunk
from tests.support.commands import wait_until
from tests.support.live_cluster import (
    create_cluster,
    get_state,
    list_log_events,
    read_metrics,
    run_as_bank,
    run_as_operator,
    train_lap,
    wait_for,
)

pytestmark = pytest.mark.xdist_group("download_limit")

REPLICA, BURST_CHECKPOINT_COUNT, LOOP_SECONDS = "replica-0", 8, 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The bucket holds as many checkpoints as at 60M parameters, and refills as slowly."""
    options = {"replica_count": 1, "metrics_addresses": {REPLICA: find_free_address()}}
    cluster = create_cluster(tmp_path_factory.mktemp("downloads"), 12, 2, model="small", **options)
    scale = count_parameters(cluster.spec.settings.model) / 60e6
    limits = PeerLimits(
        download_bytes_per_second=scale * PeerLimits().download_bytes_per_second,
        burst_download_bytes=scale * PeerLimits().burst_download_bytes,
    )
    config = cluster.replica_configs[REPLICA].model_copy(update={"limits": limits})
    cluster.children[REPLICA].serve = partial(run_replica, config)
    with cluster:
        wait_for(cluster, "complete")
        yield cluster


def list_delayed_banks(cluster):
    return [event["bank"] for event in list_log_events(cluster, REPLICA, "downloads_delayed")]


def get_delay_seconds(cluster):
    metrics = read_metrics(cluster.spec.metrics_addresses[REPLICA])
    return metrics["ringvet_download_delay_seconds_total",]


def test_turns_panels_rollbacks_and_exports_are_not_delayed(cluster, tmp_path):
    run_as_operator(cluster, "checkpoint", "flag", get_state(cluster).list_updates()[-10])
    train_lap(cluster)
    for bank in cluster.bank_configs:
        run_as_bank(cluster, bank, "export", "--output", tmp_path / bank)

    assert (list_delayed_banks(cluster), get_delay_seconds(cluster)) == ([], 0)


def test_bank_that_downloads_in_a_loop_gets_only_its_bucket(cluster):
    state, byte_count = get_state(cluster), 0

    async def download_continuously(client):
        nonlocal byte_count
        with suppress(TimeoutError):
            async with asyncio.timeout(LOOP_SECONDS):
                while True:
                    request = messages.FetchRequest(digest=state.release.digest)
                    async for chunk in client.get_stub(REPLICA).Fetch(request):
                        byte_count += len(decompress_chunk(chunk.data))

    call_ring(cluster.bank_configs["bank-000"], download_continuously)

    checkpoint_count = byte_count / (
        WEIGHTS_DTYPE.itemsize * count_parameters(cluster.spec.settings.model)
    )
    assert 1 <= checkpoint_count <= BURST_CHECKPOINT_COUNT + 3
    assert list_delayed_banks(cluster) == ["bank-000"]
    wait_until(lambda: get_delay_seconds(cluster) > 0, 60)


def test_bank_that_downloads_experts_in_a_loop_is_delayed(cluster):
    wait_until(lambda: get_state(cluster).list_experts(), 60)
    digests = list(get_state(cluster).list_experts().values())

    async def download_until_delayed(client):
        with suppress(TimeoutError):
            async with asyncio.timeout(60):
                while "bank-001" not in list_delayed_banks(cluster):
                    await client.fetch_experts(digests[:1])

    call_ring(cluster.bank_configs["bank-001"], download_until_delayed)

    assert "bank-001" in list_delayed_banks(cluster)
