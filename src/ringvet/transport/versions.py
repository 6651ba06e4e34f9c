"""The protocol version, which is part of every method's name."""

import re
from typing import Any

import grpc

from ringvet.transport.access import Context
from ringvet.transport.ring_pb2 import DESCRIPTOR

PROTOCOL_PACKAGE: str = DESCRIPTOR.package
"""The prefix of every service's name, so that no call between two versions finds a handler."""
PROTOCOL_VERSION = int(PROTOCOL_PACKAGE.removeprefix("ringvet.v"))

_METHOD_PATTERN = re.compile(r"/ringvet\.v([0-9]{1,9})\.")
_MISMATCH_PREFIX = "protocol version mismatch"


def describe_call_error(error: grpc.aio.AioRpcError) -> str:
    return error.details() or error.code().name


def is_version_mismatch(error: grpc.aio.AioRpcError) -> bool:
    """Return whether a replica of another protocol version has refused the call."""
    return describe_call_error(error).startswith(_MISMATCH_PREFIX)


class VersionMismatchHandler(grpc.GenericRpcHandler):
    """Refuses the calls of every other version."""

    def service(self, handler_call_details: grpc.HandlerCallDetails) -> Any:
        match = _METHOD_PATTERN.match(handler_call_details.method)
        if not match or (caller_version := int(match[1])) == PROTOCOL_VERSION:
            return None

        async def refuse_call(_requests: object, context: Context) -> None:
            message = (
                f"{_MISMATCH_PREFIX}: the caller uses version {caller_version}, and the replica "
                f"uses version {PROTOCOL_VERSION}. Install the same ringvet release on both."
            )
            await context.abort(grpc.StatusCode.UNIMPLEMENTED, message)

        return grpc.stream_stream_rpc_method_handler(refuse_call)
