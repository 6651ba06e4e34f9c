"""Tells a stream message over the size limit from the end of the stream.

grpc.aio returns EOF to a handler in both cases, and reports the failed read only in a debug log
record. If a gRPC release rewords that record, an oversized message counts as a disconnection, and
tests/integration/test_misbehaving_bank.py fails. See journal/misbehaving-banks.md.
"""

import logging
from contextvars import ContextVar
from typing import Any, TypeVar

import grpc

from ringvet.errors import RingvetError
from ringvet.transport.channels import MAX_MESSAGE_BYTES

Request = TypeVar("Request")
Reply = TypeVar("Reply")

_has_read_failed = ContextVar("has_read_failed", default=False)


class OversizedMessageError(RingvetError):
    """gRPC discarded a message over MAX_MESSAGE_BYTES and ended its call."""


def _detect_failed_read(message: object, *arguments: object, **options: Any) -> None:
    """Runs in the task that reads."""
    if str(message).startswith("Failed to receive any message from Core"):
        _has_read_failed.set(True)
    logging.Logger.debug(_grpc_logger, message, *arguments, **options)


# A filter would need the debug level, at which every call of every channel creates a log record.
_grpc_logger = logging.getLogger("grpc._cython.cygrpc")
_grpc_logger.debug = _detect_failed_read  # type: ignore[method-assign, assignment]


async def read_request(context: "grpc.aio.ServicerContext[Request, Reply]") -> Request:
    """Like context.read, but raise OversizedMessageError instead of returning a false EOF."""
    _has_read_failed.set(False)
    request = await context.read()
    if _has_read_failed.get():
        raise OversizedMessageError(f"a message exceeds the limit of {MAX_MESSAGE_BYTES:,} bytes")
    return request
