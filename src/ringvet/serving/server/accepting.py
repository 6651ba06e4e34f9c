"""Spreads connections evenly over the workers, which share one listening socket.

Clients keep their connections, and the worker that wakes first would accept most of a new pool.
"""

import asyncio
import socket
from collections.abc import Callable, MutableSequence
from contextlib import suppress

import uvicorn

from ringvet.serving.server.http_protocol import REQUEST_TIMEOUT_SECONDS, BoundedHttpProtocol

DEFERRAL_SECONDS, ERROR_PAUSE_SECONDS = 0.002, 0.1
TLS_SHUTDOWN_TIMEOUT_SECONDS = 3600.0
"""uvloop then discards the unsent part of a response, so it must outlast the slowest client."""
TLS_CHECK_INTERVAL_SECONDS = 0.5
HEARTBEAT_INTERVAL_SECONDS = 1.0
SEND_TIMEOUT_SECONDS = 10.0
"""The kernel aborts a connection whose client accepts no pending byte for this long."""
TOLERATED_RATIO, FORCED_ACCEPT_COUNT = 1.1, 4


class BalancedServer(uvicorn.Server):
    """connection_counts is shared by the workers, and this one writes the item at index."""

    def __init__(
        self,
        config: uvicorn.Config,
        listener: socket.socket,
        connection_counts: MutableSequence[float],
        index: int,
        count_refusal: Callable[[], None],
        send_heartbeat: Callable[[], None],
    ) -> None:
        super().__init__(config)
        self._listener, self._counts, self._index = listener, connection_counts, index
        self._count_refusal, self._send_heartbeat = count_refusal, send_heartbeat
        self._handshakes: set[asyncio.Task[None]] = set()
        self._tls_sockets: dict[asyncio.Transport, socket.socket] = {}

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets=[])
        self._listener.setblocking(False)
        self._resume_accepting()
        self._repeat_heartbeat()
        if self.config.ssl:
            self._end_tls_shutdowns([])

    def _end_tls_shutdowns(self, flushed_sockets: list[socket.socket]) -> None:
        """Stop awaiting the close_notify of flushed_sockets, which an idle client never sends.

        At the end of its input, a transport still sends its buffered bytes before it closes.
        """
        for connection in flushed_sockets:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RD)
        self._tls_sockets = {k: v for k, v in self._tls_sockets.items() if v.fileno() >= 0}
        flushed_sockets = [
            connection
            for transport, connection in self._tls_sockets.items()
            if transport.is_closing() and not transport.get_write_buffer_size()
        ]
        loop = asyncio.get_running_loop()
        loop.call_later(TLS_CHECK_INTERVAL_SECONDS, self._end_tls_shutdowns, flushed_sockets)

    def _repeat_heartbeat(self) -> None:
        """uvicorn's callback_notify uses the wall clock, and stops if that is set back."""
        self._send_heartbeat()
        asyncio.get_running_loop().call_later(HEARTBEAT_INTERVAL_SECONDS, self._repeat_heartbeat)

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        asyncio.get_running_loop().remove_reader(self._listener)
        self._listener.close()
        await super().shutdown()

    def _publish_count(self) -> float:
        self._counts[self._index] = count = len(self.server_state.connections) + len(
            self._handshakes
        )
        return count

    def _handle_readable_listener(self) -> None:
        while self._publish_count() <= TOLERATED_RATIO * (lowest_count := min(self._counts)):
            if not self._accept_connection():
                return
        self._pause_accepting(DEFERRAL_SECONDS, lowest_count)

    def _pause_accepting(self, seconds: float, lowest_count: float | None = None) -> None:
        (loop := asyncio.get_running_loop()).remove_reader(self._listener)
        loop.call_later(seconds, self._resume_accepting, lowest_count)

    def _resume_accepting(self, lowest_count: float | None = None) -> None:
        if not self.should_exit:
            self._publish_count()
            asyncio.get_running_loop().add_reader(self._listener, self._handle_readable_listener)
            if lowest_count == min(self._counts):  # That worker may be busy or hung.
                for _ in range(FORCED_ACCEPT_COUNT):
                    if not self._accept_connection():
                        return

    def _accept_connection(self) -> bool:
        try:
            connection, _ = self._listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return False
        except OSError:  # Such as for lack of file descriptors.
            self._pause_accepting(ERROR_PAUSE_SECONDS)
            return False
        self._handshakes.add(task := asyncio.create_task(self._open_connection(connection)))
        task.add_done_callback(self._handshakes.discard)
        self._publish_count()
        return True

    async def _open_connection(self, connection: socket.socket) -> None:
        tls_context = self.config.ssl
        with suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            milliseconds = round(SEND_TIMEOUT_SECONDS * 1000)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                lambda: BoundedHttpProtocol(self.config, self.server_state, self._count_refusal),
                connection,
                ssl=tls_context,
                ssl_handshake_timeout=REQUEST_TIMEOUT_SECONDS if tls_context else None,
                ssl_shutdown_timeout=TLS_SHUTDOWN_TIMEOUT_SECONDS if tls_context else None,
            )
            if tls_context:
                self._tls_sockets[transport] = connection
