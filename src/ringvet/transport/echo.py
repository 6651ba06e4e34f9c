"""A service that returns what it receives, so that a member can measure or warm up its link."""

import asyncio
import os
import time
from dataclasses import dataclass

import grpc

from ringvet.protocol.identity import Role
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.versions import PROTOCOL_PACKAGE

_SERVICE = f"{PROTOCOL_PACKAGE}.Link"
_CHUNK_BYTES = 2**18
_MAX_CHUNK_COUNT = 128
_PING_COUNT = 5
_SAMPLE_SECONDS = 2.0
_TIMEOUT_SECONDS = 30.0
_MAX_WARM_UP_BYTES = 2**22
"""About the product of 1 Gbit/s and a round trip of 30 ms."""
_MAX_WARM_UP_ROUND_SECONDS = 0.2
"""A longer round shows a slow link, on which a larger one would delay the heartbeats."""


@dataclass(frozen=True)
class LinkMeasurement:
    round_trip_seconds: float
    bits_per_second: float
    """The rate of the slower direction, while both are loaded as they are in training."""


def create_echo_handler(access: AccessControl) -> grpc.GenericRpcHandler:
    async def ping(_request: bytes, context: Context) -> bytes:
        async with access.authorize(context, *Role):
            return b""

    async def echo(_requests: object, context: Context) -> None:
        async with access.authorize(context, *Role) as identity:
            while isinstance(data := await context.read(), bytes):
                await access.count_request(context, identity)
                if len(data) > _CHUNK_BYTES:
                    await context.abort(
                        grpc.StatusCode.RESOURCE_EXHAUSTED,
                        f"the message has {len(data):,} bytes; the limit is {_CHUNK_BYTES:,}",
                    )
                await access.count_download(identity, len(data))
                await context.write(data)

    handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "Ping": grpc.unary_unary_rpc_method_handler(ping),
        "Echo": grpc.stream_stream_rpc_method_handler(echo),
    }
    return grpc.method_handlers_generic_handler(_SERVICE, handlers)


async def measure_link(channel: grpc.aio.Channel) -> LinkMeasurement:
    """Exchange up to 32 MiB with a replica. Raises grpc.aio.AioRpcError if it does not answer."""
    ping: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(f"/{_SERVICE}/Ping")
    round_trips = []
    for _ in range(_PING_COUNT):
        start_time = time.monotonic()
        await ping(b"", timeout=_TIMEOUT_SECONDS)
        round_trips.append(time.monotonic() - start_time)
    return LinkMeasurement(min(round_trips), await _measure_bit_rate(channel))


async def warm_up_connection(channel: grpc.aio.Channel, message_bytes: int) -> None:
    """Echo doubling amounts, so that TCP's window admits a later message of message_bytes.

    Raises grpc.aio.AioRpcError or asyncio.InvalidStateError if the call fails.
    """
    echo: grpc.aio.StreamStreamMultiCallable[bytes, bytes]
    echo, chunk_count = channel.stream_stream(f"/{_SERVICE}/Echo"), 1
    while chunk_count * _CHUNK_BYTES < min(message_bytes, _MAX_WARM_UP_BYTES):
        start_time, call = time.monotonic(), echo(timeout=_TIMEOUT_SECONDS)
        try:
            for _ in range(chunk_count):
                await call.write(bytes(_CHUNK_BYTES))
            for _ in range(chunk_count):
                await call.read()
        finally:
            call.cancel()
        if time.monotonic() - start_time > _MAX_WARM_UP_ROUND_SECONDS:
            return
        chunk_count *= 2


async def _measure_bit_rate(channel: grpc.aio.Channel) -> float:
    echo: grpc.aio.StreamStreamMultiCallable[bytes, bytes]
    echo = channel.stream_stream(f"/{_SERVICE}/Echo")
    call = echo(timeout=_TIMEOUT_SECONDS)

    # With a request iterator, grpc.aio reports a failed call as a cancellation of the reader.
    async def write_chunks() -> None:
        chunk = os.urandom(_CHUNK_BYTES)
        for _ in range(_MAX_CHUNK_COUNT):
            await call.write(chunk)
        await call.done_writing()

    writer, arrival_times = asyncio.create_task(write_chunks()), []
    try:
        async for _ in call:
            arrival_times.append(time.monotonic())
            if arrival_times[-1] - arrival_times[0] > _SAMPLE_SECONDS:
                break
    finally:
        call.cancel()
        writer.cancel()
        await asyncio.gather(writer, return_exceptions=True)
    return 8 * _CHUNK_BYTES * (len(arrival_times) - 1) / (arrival_times[-1] - arrival_times[0])
