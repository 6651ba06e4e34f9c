"""Passes a sample of the scored rows from the workers to the monitor, in memory only."""

import socket
import time
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from ringvet.serving.server.messages import ScoreRequest, Value, decode_request
from ringvet.storage.files import Buffer

MAX_DATAGRAM_BYTES, SOCKET_BUFFER_BYTES = 1 << 17, 1 << 19
MAX_SAMPLED_ROW_COUNT, DATAGRAM_ROW_COUNT = 500, 25
"""Of one large request."""
RETRY_INTERVAL_SECONDS = 0.05


def create_sample_sockets() -> tuple[socket.socket, socket.socket]:
    """Return the workers' end and the monitor's. A full buffer drops rows at once."""
    sender, receiver = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
    return sender, receiver


class SampleSender:
    def __init__(self, sender: socket.socket) -> None:
        self._socket, self._retry_time = sender, 0.0

    def send_body(self, body: Buffer) -> None:
        if time.monotonic() > self._retry_time and len(body) <= MAX_DATAGRAM_BYTES:
            try:
                self._socket.send(body, socket.MSG_DONTWAIT)
            except OSError:  # The buffer is full, and a failed call costs as much as any.
                self._retry_time = time.monotonic() + RETRY_INTERVAL_SECONDS

    def send_rows(self, rows: list[dict[str, Value]]) -> None:
        rows = rows[:: 1 + len(rows) // (MAX_SAMPLED_ROW_COUNT + 1)]
        datagram_count = -(-len(rows) // DATAGRAM_ROW_COUNT)
        for index in range(datagram_count):  # Interleaved, in case the later ones are dropped.
            self.send_body(msgspec.json.encode(ScoreRequest(rows[index::datagram_count])))


def receive_rows(receiver: socket.socket, max_datagram_count: int) -> Iterator[dict[str, Value]]:
    """Yield the rows that are waiting."""
    with suppress(BlockingIOError):
        for _ in range(max_datagram_count):
            yield from decode_request(receiver.recv(MAX_DATAGRAM_BYTES, socket.MSG_DONTWAIT)).rows
