"""Adds to uvicorn's HTTP protocol the limits that it lacks."""

import asyncio
from collections.abc import Callable
from http import HTTPStatus
from typing import Any

import httptools
import msgspec
from uvicorn import Config
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle
from uvicorn.server import ServerState

from ringvet.serving.server.messages import OVERLOAD_MESSAGE

MAX_HEADER_BYTES = 64 << 10
"""For the head, each chunk's framing and the trailers. It is checked after each read."""
REQUEST_TIMEOUT_SECONDS = 10.0
"""From a request's first byte to its last."""
MAX_OPEN_REQUEST_COUNT = 256
"""In one worker. So many single rows take about 50 ms."""


def _encode_error_response(status: HTTPStatus, message: str, header: str) -> bytes:
    body = msgspec.json.encode({"error": message})
    head = (
        f"HTTP/1.1 {status.value} {status.phrase}\r\ncontent-type: application/json\r\n"
        f"{header}\r\ncontent-length: {len(body)}\r\n\r\n"
    )
    return head.encode() + body


_OVERLOAD_RESPONSE = _encode_error_response(
    HTTPStatus.SERVICE_UNAVAILABLE, OVERLOAD_MESSAGE, "retry-after: 1"
)


class BoundedHttpProtocol(HttpToolsProtocol):
    """httptools buffers a header of any size, and uvicorn waits for a request's end for ever."""

    _header_byte_count: int | None = None
    """None between two requests."""
    _timer: asyncio.TimerHandle | None = None
    _running_cycle: RequestResponseCycle | None = None
    _is_close_deferred = False
    """Closing a socket with unread data resets it, and the client would lose an early response."""

    def __init__(
        self, config: Config, state: ServerState, count_refusal: Callable[[], None]
    ) -> None:
        super().__init__(config, state, {})
        self._count_refusal = count_refusal

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._start_idle_timer()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if self._running_cycle is not None:  # uvicorn marks only the last pipelined request.
            self._running_cycle.disconnected = True
        self._cancel_timer()

    def data_received(self, data: bytes | memoryview) -> None:
        if self._header_byte_count is not None:
            self._header_byte_count += len(data)
        self._unset_keepalive_if_required()
        self._parse_data(data)
        if self._header_byte_count is None:
            if self.cycle is None or self.cycle.response_complete:
                self._start_idle_timer()  # Such as after the rest of a refused body.
        elif self._header_byte_count > MAX_HEADER_BYTES:
            self.send_400_response(f"The headers have over {MAX_HEADER_BYTES} bytes.")
        elif self._timer is None:
            self._timer = self.loop.call_later(REQUEST_TIMEOUT_SECONDS, self.transport.close)

    def on_message_begin(self) -> None:
        super().on_message_begin()
        self._header_byte_count = 0

    def on_headers_complete(self) -> None:
        if not self.parser.should_upgrade():
            super().on_headers_complete()

    def on_body(self, body: bytes) -> None:
        super().on_body(body)
        self._header_byte_count = 0

    def on_message_complete(self) -> None:
        if not self.parser.should_upgrade():
            super().on_message_complete()
            self._header_byte_count = None
            self._cancel_timer()
            if self._is_close_deferred:
                self.shutdown()  # Closes the connection now, or after the open response.

    def send_400_response(self, msg: str) -> None:
        response = _encode_error_response(HTTPStatus.BAD_REQUEST, msg, "connection: close")
        self.transport.write(response)
        self.transport.close()

    def _parse_data(self, data: bytes | memoryview) -> None:
        """httptools skips the body after an Upgrade header, so such a head is parsed again without.

        Java's HttpClient and `curl --http2` send "Upgrade: h2c" with each request that has no TLS.
        """
        while data and self.parser is not None:
            try:
                self.parser.feed_data(data)
                return
            except httptools.HttpParserError:
                self.send_400_response("The request is not valid HTTP/1.1.")
                return
            except httptools.HttpParserUpgrade as upgrade:
                method, version = self.parser.get_method(), self.parser.get_http_version()
                if method == b"CONNECT":
                    self.send_400_response("The method CONNECT is not supported.")
                    return
                lines = [b"%s %s HTTP/%s" % (method, self.url, version.encode())]
                lines += [b"%s: %s" % header for header in self.headers if header[0] != b"upgrade"]
                data = b"\r\n".join([*lines, b"", data[upgrade.args[0] :]])
                self.parser = httptools.HttpRequestParser(self)
                self.parser.set_dangerous_leniencies(lenient_data_after_close=True)

    def _start_asgi_task(self, cycle: RequestResponseCycle, app: Any) -> None:
        """A refusal by the application would cost over half as much as a score in a batch."""
        self._running_cycle = cycle
        if cycle.more_body and not cycle.keep_alive:
            cycle.keep_alive = self._is_close_deferred = True
        is_overloaded = len(self.tasks) >= MAX_OPEN_REQUEST_COUNT
        is_pipelined = cycle is not self.cycle or not cycle.more_body
        if not is_overloaded or is_pipelined or cycle.scope["method"] != "POST":
            super()._start_asgi_task(cycle, app)
            return
        self._count_refusal()
        self.transport.write(_OVERLOAD_RESPONSE)
        cycle.response_started = cycle.response_complete = True
        if cycle.waiting_for_100_continue:
            self.transport.close()

    def _start_idle_timer(self) -> None:
        self._unset_keepalive_if_required()
        self.timeout_keep_alive_task = self.loop.call_later(
            self.timeout_keep_alive, self.timeout_keep_alive_handler
        )

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
