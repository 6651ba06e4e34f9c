"""Authorises a call before its request is read, and bounds the memory that decoding takes.

Otherwise concurrent large calls, even by a removed bank, could exhaust a replica's memory.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import Any

import grpc
from google.protobuf.descriptor import Descriptor
from google.protobuf.message import DecodeError

from ringvet.protocol.identity import Role
from ringvet.protocol.statements import MAX_STATEMENT_BYTES
from ringvet.transport.access import AccessControl, Context

MAX_REQUEST_BYTES = 2 * MAX_STATEMENT_BYTES
"""The default limit of a request. In a larger one, it limits all but the bytes and strings."""

_LENGTH_DELIMITED = 2
_MAX_VARINT_BYTES = 10


class DecodingInterceptor(grpc.aio.ServerInterceptor):
    """By itself, gRPC receives and decodes a unary request before it calls the handler."""

    def __init__(
        self,
        access: AccessControl,
        max_byte_counts: Mapping[str, int],
        non_member_roles: Mapping[str, Sequence[Role]],
    ) -> None:
        """By method name: limits above MAX_REQUEST_BYTES, and roles that need no membership."""
        self._access = access
        self._max_byte_counts, self._non_member_roles = max_byte_counts, non_member_roles

    async def intercept_service(
        self,
        continuation: Callable[[grpc.HandlerCallDetails], Awaitable[Any]],
        handler_call_details: grpc.HandlerCallDetails,
    ) -> Any:
        if (handler := await continuation(handler_call_details)) is None:
            return None
        method = handler_call_details.method.rpartition("/")[2]
        handle = handler.unary_unary or handler.unary_stream or handler.stream_stream
        decode = handler.request_deserializer and partial(
            decode_request,
            handler.request_deserializer.__self__,
            self._max_byte_counts.get(method, MAX_REQUEST_BYTES),
        )

        async def handle_call(requests: Any, context: Context) -> Any:
            try:
                if handler.request_streaming:
                    return await handle(requests, context)
                return await handle(await self._read_request(method, context), context)
            except (grpc.aio.AbortError, asyncio.CancelledError) as error:
                # gRPC keeps error in a reference cycle, and its frames hold the request.
                error.__traceback__ = error.__context__ = None
                raise

        # On the wire, a unary request is a stream of one message.
        if handler.response_streaming:
            return grpc.stream_stream_rpc_method_handler(
                handle_call, decode, handler.response_serializer
            )
        return grpc.stream_unary_rpc_method_handler(
            handle_call, decode, handler.response_serializer
        )

    async def _read_request(self, method: str, context: Context) -> Any:
        roles = self._non_member_roles.get(method)
        async with self._access.authorize(
            context, *(roles or Role), require_membership=not roles, method=method
        ):
            try:
                request = await context.read()
            except DecodeError as error:
                await context.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
            if request is grpc.aio.EOF:
                await context.abort(grpc.StatusCode.INVALID_ARGUMENT, "the call has no request")
            return request


def decode_request(message_type: Any, max_byte_count: int, data: bytes) -> Any:
    """Raise DecodeError before decoding data that is too large, or would expand many times."""
    if len(data) > max_byte_count:
        raise DecodeError(f"the request has {len(data):,} bytes; the limit is {max_byte_count:,}")
    if len(data) > MAX_REQUEST_BYTES:
        byte_count = len(data) - _count_payload_bytes(memoryview(data), message_type.DESCRIPTOR)
        if byte_count > MAX_REQUEST_BYTES:
            raise DecodeError(
                f"the request has {byte_count:,} bytes of repeated or unknown fields; "
                f"the limit is {MAX_REQUEST_BYTES:,}"
            )
    return message_type.FromString(data)


def _count_payload_bytes(data: memoryview, descriptor: Descriptor) -> int:
    """Return the size of the singular bytes and string fields with which data begins."""
    byte_count = 0
    for _ in descriptor.fields:
        tag, data = _read_varint(data)
        field = descriptor.fields_by_number.get(tag >> 3)
        if field is None or field.is_repeated or tag & 7 != _LENGTH_DELIMITED:
            break
        length, data = _read_varint(data)
        value, data = data[:length], data[length:]
        if field.message_type:
            byte_count += _count_payload_bytes(value, field.message_type)
        elif field.type in (field.TYPE_BYTES, field.TYPE_STRING):
            byte_count += len(value)
    return byte_count


def _read_varint(data: memoryview) -> tuple[int, memoryview]:
    """Return the leading varint and the rest of data. A malformed varint ends the data."""
    value = 0
    for index, byte in enumerate(data[:_MAX_VARINT_BYTES]):
        value |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return value, data[index + 1 :]
    return 0, data[:0]
