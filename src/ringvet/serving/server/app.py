"""The ASGI application of one worker. A framework's routing would cost more than a row's score."""

import asyncio
import secrets
import time
import traceback
from collections.abc import Awaitable, Callable, Mapping
from http import HTTPStatus
from typing import Any

import msgspec
import structlog
from prometheus_client import CONTENT_TYPE_LATEST

from ringvet.data.errors import DataError
from ringvet.serving.following.switch import ModelSwitch, NoModelError
from ringvet.serving.server import messages
from ringvet.serving.server.batching import MAX_INLINE_BYTES, RequestBatcher
from ringvet.serving.server.messages import MAX_BODY_BYTES, OVERLOAD_MESSAGE, RequestError
from ringvet.serving.server.metrics import WorkerMetrics
from ringvet.serving.server.sampling import SampleSender

logger = structlog.get_logger()

Message = Mapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]

MAX_BUFFERED_BYTES = 4 * MAX_BODY_BYTES
"""Of all requests in one worker that have over MAX_INLINE_BYTES."""
METHODS = {"/v1/score": "POST", "/healthz": "GET", "/metrics": "GET", "/openapi.json": "GET"}

_JSON_TYPE = b"application/json"
_STATUS_HEADERS: dict[int, list[tuple[bytes, bytes]]] = {
    HTTPStatus.UNAUTHORIZED: [(b"www-authenticate", b"Bearer")],
    HTTPStatus.SERVICE_UNAVAILABLE: [(b"retry-after", b"1")],
}
_encode_json = msgspec.json.Encoder().encode


class ScoringApp:
    def __init__(
        self,
        switch: ModelSwitch,
        metrics: WorkerMetrics,
        samples: SampleSender,
        token: bytes | None,
    ) -> None:
        self._switch, self._metrics, self._token = switch, metrics, token
        self._batcher, self._buffered_byte_count = RequestBatcher(switch, metrics, samples), 0

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        start_time, path = time.perf_counter(), scope["path"]
        status, content_type = 200, _JSON_TYPE
        try:
            headers = dict(scope["headers"])
            self._check_access(path, scope["method"], headers)
            if path == "/v1/score":
                byte_count = int(headers.get(b"content-length", 0))
                body = await self._serve_scores(byte_count, receive, start_time)
            else:
                body, content_type = await self._serve_document(path)
        except Exception as error:
            failure = _convert_error(error)
            status, body = failure.status.value, _encode_json(failure.response)
            if path == "/v1/score":
                self._metrics.get_request_counter(status).inc()
        reply_headers = [(b"content-type", content_type), (b"content-length", b"%d" % len(body))]
        reply_headers += _STATUS_HEADERS.get(status, ())
        await send({"type": "http.response.start", "status": status, "headers": reply_headers})
        await send({"type": "http.response.body", "body": body})

    def _check_access(self, path: str, method: str, headers: dict[bytes, bytes]) -> None:
        if self._token is None:
            if b"origin" in headers:  # Any web page could otherwise post to a loopback address.
                raise RequestError(HTTPStatus.FORBIDDEN, "a browser's request requires a token")
        elif path != "/healthz":
            scheme, _, token = headers.get(b"authorization", b"").partition(b" ")
            if not (secrets.compare_digest(token, self._token) and scheme.lower() == b"bearer"):
                raise RequestError(HTTPStatus.UNAUTHORIZED, "the bearer token is absent or wrong")
        if path not in METHODS:
            raise RequestError(HTTPStatus.NOT_FOUND, f"the paths are {', '.join(METHODS)}")
        if method != METHODS[path] and (method, METHODS[path]) != ("HEAD", "GET"):
            raise RequestError(HTTPStatus.METHOD_NOT_ALLOWED, f"{path} requires {METHODS[path]}")

    async def _serve_document(self, path: str) -> tuple[bytes, bytes]:
        selection = self._switch.select_model()
        if path == "/metrics":
            text = await asyncio.to_thread(self._metrics.render_metrics, selection)
            return text, CONTENT_TYPE_LATEST.encode()
        if path == "/healthz":
            return _encode_json(messages.Health(*messages.describe_model(selection))), _JSON_TYPE
        schema = selection.model.scorer.model.schema if selection.model else None
        document = messages.create_openapi_document(schema, self._token is not None)
        return _encode_json(document), _JSON_TYPE

    async def _serve_scores(
        self, declared_byte_count: int, receive: Receive, start_time: float
    ) -> bytes:
        body, reserved_byte_count, has_more = bytearray(), 0, True
        try:
            while True:
                if (byte_count := max(declared_byte_count, len(body))) > MAX_INLINE_BYTES:
                    self._reserve_bytes(byte_count, reserved_byte_count)
                    reserved_byte_count = byte_count
                if not has_more:
                    break
                if (message := await receive())["type"] != "http.request":
                    raise RequestError(HTTPStatus.BAD_REQUEST, "the body is incomplete")
                body += message["body"]
                has_more = message["more_body"]
            return _encode_json(await self._batcher.score_body(body, start_time))
        finally:
            self._buffered_byte_count -= reserved_byte_count

    def _reserve_bytes(self, byte_count: int, reserved_byte_count: int) -> None:
        if byte_count > MAX_BODY_BYTES:
            message = f"the body has over {MAX_BODY_BYTES:,} bytes. Send fewer rows at once."
            raise RequestError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, message)
        if self._buffered_byte_count + byte_count - reserved_byte_count > MAX_BUFFERED_BYTES:
            raise RequestError(HTTPStatus.SERVICE_UNAVAILABLE, OVERLOAD_MESSAGE)
        self._buffered_byte_count += byte_count - reserved_byte_count


def _convert_error(error: Exception) -> RequestError:
    if isinstance(error, RequestError):
        return error
    if isinstance(error, DataError):
        column = getattr(error, "column", None)
        return RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, str(error), column)
    if isinstance(error, NoModelError):
        return RequestError(HTTPStatus.SERVICE_UNAVAILABLE, str(error))
    log_error_without_message("request_failed", error)
    return RequestError(HTTPStatus.INTERNAL_SERVER_ERROR, "an internal error was logged")


def log_error_without_message(event: str, error: Exception) -> None:
    """The message of an exception may quote a row's value."""
    frames = "".join(traceback.format_tb(error.__traceback__))
    logger.error(event, error_type=type(error).__name__, traceback=frames)
