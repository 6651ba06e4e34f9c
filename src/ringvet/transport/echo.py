"""A service that returns what it receives, so that a member can measure its link to a replica."""

import os
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass

import grpc

from ringvet.protocol.identity import Role
from ringvet.transport.access import AccessControl, Context

_SERVICE, _METHOD = "ringvet.v1.Link", "Echo"
_CHUNK_BYTES = 2**18
_MAX_CHUNK_COUNT = 128
_PING_COUNT = 5
_SAMPLE_SECONDS = 2.0
_TIMEOUT_SECONDS = 30.0


@dataclass(frozen=True)
class LinkMeasurement:
    round_trip_seconds: float
    bits_per_second: float
    """The rate of the slower direction, while both are loaded as they are in training."""


def create_echo_handler(access: AccessControl) -> grpc.GenericRpcHandler:
    async def echo(requests: AsyncIterator[bytes], context: Context) -> AsyncIterator[bytes]:
        async with access.authorize(context, *Role) as identity:
            async for data in requests:
                await access.count_request(context, identity)
                yield data

    handler: grpc.RpcMethodHandler[bytes, bytes] = grpc.stream_stream_rpc_method_handler(echo)
    return grpc.method_handlers_generic_handler(_SERVICE, {_METHOD: handler})


async def measure_link(channel: grpc.aio.Channel) -> LinkMeasurement:
    """Exchange up to 32 MiB with a replica. Raises grpc.aio.AioRpcError if it does not answer."""
    echo: grpc.aio.StreamStreamMultiCallable[bytes, bytes]
    echo = channel.stream_stream(f"/{_SERVICE}/{_METHOD}")
    ping_call, round_trips = echo(timeout=_TIMEOUT_SECONDS), []
    for _ in range(_PING_COUNT):
        start_time = time.monotonic()
        await ping_call.write(b"ping")
        await ping_call.read()
        round_trips.append(time.monotonic() - start_time)
    ping_call.cancel()

    chunks = [os.urandom(_CHUNK_BYTES)] * _MAX_CHUNK_COUNT
    bulk_call, arrival_times = echo(iter(chunks), timeout=_TIMEOUT_SECONDS), []
    async for _ in bulk_call:
        arrival_times.append(time.monotonic())
        if arrival_times[-1] - arrival_times[0] > _SAMPLE_SECONDS:
            break
    bulk_call.cancel()
    bit_count = 8 * _CHUNK_BYTES * (len(arrival_times) - 1)
    return LinkMeasurement(min(round_trips), bit_count / (arrival_times[-1] - arrival_times[0]))
