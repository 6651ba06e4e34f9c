"""The protocol version, which is part of every method's name (journal/protocol-version.md)."""

import re
from typing import Any

import grpc

from ringvet.transport.access import Context
from ringvet.transport.ring_pb2 import DESCRIPTOR

PROTOCOL_PACKAGE: str = DESCRIPTOR.package
"""The prefix of every service's name, so that no call between two versions finds a handler."""
PROTOCOL_VERSION = int(PROTOCOL_PACKAGE.removeprefix("ringvet.v"))

_METHOD_PATTERN = re.compile(r"/ringvet\.(?:v([0-9]{1,9})\.)?")
_MISMATCH_PREFIX = "protocol version mismatch"


def _describe_mismatch(caller_version: int, replica_version: int) -> str:
    caller, replica = (
        "1 (ringvet 0.1.0 or 0.2.0)" if version == 1 else version
        for version in (caller_version, replica_version)
    )
    return (
        f"{_MISMATCH_PREFIX}: the caller uses version {caller}, and the replica uses version "
        f"{replica}. Install the same ringvet release on both."
    )


def describe_call_error(error: grpc.aio.AioRpcError) -> str:
    """Return why a call failed. A replica of version 1 only reports an unknown method."""
    details = error.details() or error.code().name
    if error.code() is grpc.StatusCode.UNIMPLEMENTED and not details.startswith(_MISMATCH_PREFIX):
        return _describe_mismatch(PROTOCOL_VERSION, 1)
    return details


class VersionMismatchHandler(grpc.GenericRpcHandler):
    """Refuses the calls of every other version. A method name without one is of version 1."""

    def service(self, handler_call_details: grpc.HandlerCallDetails) -> Any:
        match = _METHOD_PATTERN.match(handler_call_details.method)
        if not match or (caller_version := int(match[1] or 1)) == PROTOCOL_VERSION:
            return None

        async def refuse_call(_requests: object, context: Context) -> None:
            message = _describe_mismatch(caller_version, PROTOCOL_VERSION)
            await context.abort(grpc.StatusCode.UNIMPLEMENTED, message)

        return grpc.stream_stream_rpc_method_handler(refuse_call)
