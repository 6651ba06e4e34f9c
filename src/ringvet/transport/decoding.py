"""Refuses unary requests that are not valid protobuf."""

from collections.abc import Awaitable, Callable
from typing import Any

import grpc
from google.protobuf.message import DecodeError

from ringvet.transport.access import Context


class DecodingInterceptor(grpc.aio.ServerInterceptor):
    """gRPC decodes before it calls a handler, and reports a failure as the server's own error."""

    async def intercept_service(
        self,
        continuation: Callable[[grpc.HandlerCallDetails], Awaitable[Any]],
        handler_call_details: grpc.HandlerCallDetails,
    ) -> Any:
        handler = await continuation(handler_call_details)
        if handler is None or handler.request_streaming or not handler.request_deserializer:
            return handler
        kind = "unary_stream" if handler.response_streaming else "unary_unary"

        async def decode_and_handle(data: bytes, context: Context) -> Any:
            try:
                request = handler.request_deserializer(data)
            except DecodeError as error:
                await context.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
            return await getattr(handler, kind)(request, context)

        return handler._replace(request_deserializer=None, **{kind: decode_and_handle})
