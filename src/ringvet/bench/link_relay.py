"""Delay, bandwidth and blocking for relayed TCP connections. See links.py for the interface."""

import asyncio
import time
from collections import deque
from dataclasses import dataclass
from socket import socket
from typing import cast

MIN_READ_BYTES = 1500
MAX_READ_BYTES = 256 * 1024
# One read takes about this long on the wire, so connections that share a link interleave finely.
READ_DURATION_SECONDS = 0.002
# Reading stops while the link is booked this far ahead. The value hides timer jitter.
MAX_BACKLOG_SECONDS = 0.008
MAX_QUEUED_BYTES = 64 * 1024 * 1024
TIMER_RESOLUTION_SECONDS = 0.001


@dataclass(frozen=True)
class LinkConditions:
    """Conditions of one link. Upstream is from the connecting side to the listening side.

    bits_per_second applies to each direction separately and is shared by all routes and
    connections of the link. A blocked direction holds its bytes until it is unblocked, as TCP
    retransmission does across a partition.
    """

    round_trip_seconds: float = 0.0
    bits_per_second: float | None = None
    block_upstream: bool = False
    block_downstream: bool = False


class Direction:
    """One direction of a link: a transmitter with a fixed rate, followed by a fixed delay."""

    def __init__(self) -> None:
        self.delay_seconds = 0.0
        self.bytes_per_second: float | None = None
        self.is_blocked = False
        self.busy_until = 0.0
        self.byte_count = 0
        self.endpoints: set[Endpoint] = set()

    def apply_conditions(self, conditions: LinkConditions, is_blocked: bool) -> None:
        self.delay_seconds = conditions.round_trip_seconds / 2
        self.bytes_per_second = conditions.bits_per_second and conditions.bits_per_second / 8
        self.is_blocked = is_blocked
        for endpoint in list(self.endpoints):
            endpoint.forward_chunks()

    def get_read_size(self) -> int:
        if self.bytes_per_second is None:
            return MAX_READ_BYTES
        read_size = int(self.bytes_per_second * READ_DURATION_SECONDS)
        return min(max(read_size, MIN_READ_BYTES), MAX_READ_BYTES)

    def reserve_transmission(self, byte_count: int) -> float:
        """Book the transmitter for byte_count bytes and return the time at which it finishes."""
        self.byte_count += byte_count
        if self.bytes_per_second is None:
            return time.monotonic()
        start_time = max(self.busy_until, time.monotonic())
        self.busy_until = start_time + byte_count / self.bytes_per_second
        return self.busy_until


class Endpoint(asyncio.BufferedProtocol):
    """One socket of a relayed connection. It forwards what it reads to its peer's socket."""

    peer: "Endpoint"

    def __init__(self, direction: Direction, read_buffer: memoryview) -> None:
        self.transport: asyncio.Transport | None = None
        self.is_writable = True
        self._direction = direction
        self._read_buffer = read_buffer
        self._chunks: deque[tuple[float, bytes]] = deque()  # an empty chunk closes the connection
        self._queued_bytes = 0
        self._resume_time = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._direction.endpoints.add(self)
        self.peer.forward_chunks()

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_writable = True
        self._enqueue_chunk(b"")
        self.peer.forward_chunks()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._read_buffer[: self._direction.get_read_size()]

    def buffer_updated(self, nbytes: int) -> None:
        self._enqueue_chunk(bytes(self._read_buffer[:nbytes]))

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True
        self.peer.forward_chunks()

    def forward_chunks(self) -> None:
        """Write every chunk that is due, then apply backpressure and set the next timer."""
        now = time.monotonic()
        wake_times = []
        while self._chunks and not self._direction.is_blocked and self.peer.is_writable:
            due_time, chunk = self._chunks[0]
            if due_time > now + TIMER_RESOLUTION_SECONDS / 2:
                wake_times.append(due_time)
                break
            if not self.peer.write_chunk(chunk):
                break
            self._chunks.popleft()
            self._queued_bytes -= len(chunk)
            if not chunk:
                self._direction.endpoints.discard(self)
        if self._resume_time > now:
            wake_times.append(self._resume_time)
        self._set_reading(
            self._resume_time <= now
            and self._queued_bytes < MAX_QUEUED_BYTES
            and self.peer.is_writable
            and not self._direction.is_blocked
        )
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if wake_times:
            delay_seconds = max(min(wake_times) - now, TIMER_RESOLUTION_SECONDS)
            self._timer = asyncio.get_running_loop().call_later(delay_seconds, self.forward_chunks)

    def write_chunk(self, chunk: bytes) -> bool:
        """Send chunk on this socket. Return False if the socket is still connecting."""
        if self.transport is None:
            return False
        if not chunk:
            self.transport.close()
        elif not self.transport.is_closing():
            self.transport.write(chunk)
        return True

    def _enqueue_chunk(self, chunk: bytes) -> None:
        sent_time = self._direction.reserve_transmission(len(chunk))
        self._chunks.append((sent_time + self._direction.delay_seconds, chunk))
        self._queued_bytes += len(chunk)
        self._resume_time = sent_time - MAX_BACKLOG_SECONDS
        self.forward_chunks()

    def _set_reading(self, should_read: bool) -> None:
        if self.transport is None or self.transport.is_closing():
            return
        if should_read:
            self.transport.resume_reading()
        else:
            self.transport.pause_reading()


class Link:
    """Two directions that all connections of the link share."""

    def __init__(self) -> None:
        self.upstream = Direction()
        self.downstream = Direction()
        self._read_buffer = memoryview(bytearray(MAX_READ_BYTES))

    async def relay_connection(self, client_socket: socket, target_socket: socket) -> None:
        loop = asyncio.get_running_loop()
        client = Endpoint(self.upstream, self._read_buffer)
        target = Endpoint(self.downstream, self._read_buffer)
        client.peer, target.peer = target, client
        await loop.create_connection(lambda: target, sock=target_socket)
        await loop.create_connection(lambda: client, sock=client_socket)
