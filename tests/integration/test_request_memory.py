"""No caller makes a replica hold more than max_stream_count messages of MAX_MESSAGE_BYTES."""

import asyncio
import ctypes
import gc
from pathlib import Path

import grpc
import pytest

from ringvet.protocol.commands import SetMemberStatus
from ringvet.protocol.records import LEDGER_VERSION
from ringvet.protocol.timeouts import Timeouts
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import PeerLimits
from ringvet.transport.channels import MAX_MESSAGE_BYTES, create_channel
from ringvet.transport.versions import PROTOCOL_PACKAGE
from tests.support.scripted_bank import (
    REPLICA,
    SCRIPTED_BANK,
    create_cluster,
    get_peak_memory_bytes,
    wait_for_turns,
)
from tests.support.wire_fuzzing import call_method

pytestmark = pytest.mark.xdist_group("request_memory")

MAX_STREAM_COUNT = PeerLimits().max_stream_count
MAX_BUFFERED_BYTES = MAX_STREAM_COUNT * MAX_MESSAGE_BYTES
SMALL_GROWTH_BYTES = 200 << 20
M_ARENA_MAX = -8
LARGE_REQUEST = messages.Json(data=bytes(16_000_000)).SerializeToString()
EMPTY_DIGESTS = b"\x0a\x00" * 8_000_000
HELLO = [
    messages.FollowRequest(hello=messages.Hello(ledger_version=LEDGER_VERSION)).SerializeToString(),
    messages.FollowRequest(ready_row_count=1).SerializeToString(),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    timeouts = Timeouts(startup_timeout_seconds=1)
    with create_cluster(tmp_path_factory.mktemp("memory"), 4, timeouts) as cluster:
        yield cluster


def isolate_unfreed_memory(*_):
    """Keep what only the garbage collector frees, and let all threads reuse what is freed."""
    gc.disable()
    ctypes.CDLL(None).mallopt(M_ARENA_MAX, 1)


@pytest.fixture
def uncollected_cluster(tmp_path):
    timeouts = Timeouts(startup_timeout_seconds=1)
    with create_cluster(tmp_path, 4, timeouts, initializer=isolate_unfreed_memory) as cluster:
        yield cluster


def open_call(channel, method):
    return channel.stream_stream(f"/{PROTOCOL_PACKAGE}.{method}")(timeout=60)


async def send_request(channel, method, payload, **options):
    return await channel.unary_unary(f"/{PROTOCOL_PACKAGE}.{method}")(payload, **options).code()


def measure_growth(cluster, send, status="active"):
    """Return the result of send(channel) as the scripted bank, and the replica's added memory."""

    async def run():
        async with cluster.create_operator_client() as operator:
            await wait_for_turns(operator, 2)
            await operator.submit_command(SetMemberStatus(name=SCRIPTED_BANK, status=status))
        Path(f"/proc/{cluster.get_pid(REPLICA)}/clear_refs").write_text("5")  # Resets the peak.
        start_bytes = get_peak_memory_bytes(cluster)
        credentials = cluster.bank_configs[SCRIPTED_BANK].load_credentials()
        async with create_channel(cluster.addresses[0].address, credentials, REPLICA) as channel:
            return await send(channel), get_peak_memory_bytes(cluster) - start_bytes

    return asyncio.run(run())


@pytest.mark.parametrize(
    "method", ["Ring/SubmitVerdict", "Ring/PlanCommand", "Ring/Fetch", "Link/Ping"]
)
def test_locked_out_bank_is_denied_before_it_sends_its_request(cluster, method):
    code, _ = measure_growth(cluster, lambda c: open_call(c, method).code(), "suspended")
    assert code is grpc.StatusCode.PERMISSION_DENIED


def test_call_counts_as_open_before_its_request_arrives(cluster):
    async def open_calls(channel):
        calls = [open_call(channel, "Ring/SubmitVerdict") for _ in range(MAX_STREAM_COUNT + 1)]
        tasks = [asyncio.create_task(call.code()) for call in calls]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return {task.result() for task in done}

    assert measure_growth(cluster, open_calls)[0] == {grpc.StatusCode.RESOURCE_EXHAUSTED}


@pytest.mark.parametrize("status", ["active", "suspended"])
def test_concurrent_large_requests_stay_within_the_limit(cluster, status):
    async def send(channel):
        calls = (send_request(channel, "Ring/SubmitVerdict", LARGE_REQUEST) for _ in range(96))
        return set(await asyncio.gather(*calls))

    codes, growth_bytes = measure_growth(cluster, send, status)
    assert grpc.StatusCode.OK not in codes
    # gRPC copies each message once, and buffers a flow-control window of each refused call.
    assert growth_bytes < MAX_BUFFERED_BYTES * (3 if status == "active" else 1)


@pytest.mark.parametrize("method", ["Ring/SubmitVerdict", "Ring/Train", "Link/Echo"])
def test_refused_requests_are_freed_at_once(uncollected_cluster, method):
    request = messages.TrainRequest(frame=bytes(16_000_000)).SerializeToString()

    async def send(channel):
        return {await send_request(channel, method, request) for _ in range(32)}

    measure_growth(uncollected_cluster, send)  # The heap first grows to its working size.
    codes, growth_bytes = measure_growth(uncollected_cluster, send)
    assert codes <= {grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.RESOURCE_EXHAUSTED}
    assert growth_bytes < SMALL_GROWTH_BYTES


def test_compressed_request_is_refused(cluster):
    options = {"compression": grpc.Compression.Gzip}
    code, growth_bytes = measure_growth(
        cluster, lambda c: send_request(c, "Ring/FetchExperts", EMPTY_DIGESTS, **options)
    )
    assert code is grpc.StatusCode.UNIMPLEMENTED
    assert growth_bytes < SMALL_GROWTH_BYTES


def encode_end_layer_versions(count):
    versions = messages.EndLayerVersions(attempt_ids=[1] * count)
    return messages.FollowRequest(end_layer_versions=versions).SerializeToString()


@pytest.mark.parametrize(
    ("method", "create_payloads"),
    [
        ("FetchExperts", lambda: [EMPTY_DIGESTS]),
        ("Follow", lambda: [*HELLO, encode_end_layer_versions(16_000_000)]),
        ("Follow", lambda: [*HELLO, encode_end_layer_versions(2_000_000)]),
        ("Train", lambda: [b"\x08\x01\x22\x00" * 4_000_000]),  # attempt_id, then a Decline.
    ],
)
def test_request_that_expands_when_decoded_is_refused(cluster, method, create_payloads):
    async def send(channel):
        return await (await call_method(channel, method, create_payloads())).code()

    code, growth_bytes = measure_growth(cluster, send)
    assert code is grpc.StatusCode.INVALID_ARGUMENT
    assert growth_bytes < SMALL_GROWTH_BYTES
