"""Holds a starting replica back while its disk is too full for SQLite to open the ledger."""

import asyncio
import shutil
from pathlib import Path
from typing import Any

import grpc
import structlog

from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.storage.etcd_process import DISK_FULL_MESSAGE
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context
from ringvet.transport.channels import create_server
from ringvet.transport.credentials import Credentials

MIN_FREE_BYTES = 128 << 10
"""SQLite maps a new 32 kB index file into memory, and dies of SIGBUS if that gets no blocks."""
CHECK_INTERVAL_SECONDS = 1.0

logger = structlog.get_logger()


def has_space(directory: Path) -> bool:
    return shutil.disk_usage(directory).free >= MIN_FREE_BYTES


class _WaitingHandler(grpc.GenericRpcHandler):
    """Answers GetStatus, and every other call with UNAVAILABLE. It reads no request."""

    def __init__(self, status: ReplicaStatus) -> None:
        self._status = status

    def service(self, handler_call_details: grpc.HandlerCallDetails) -> Any:
        async def handle_call(_requests: object, context: Context) -> bytes:
            if not handler_call_details.method.endswith(".Ring/GetStatus"):
                await context.abort(grpc.StatusCode.UNAVAILABLE, self._status.activity.describe())
            return messages.Json(data=self._status.to_bytes()).SerializeToString()

        return grpc.stream_unary_rpc_method_handler(handle_call)


async def wait_for_space(directory: Path, bind_address: str, credentials: Credentials) -> None:
    if has_space(directory):
        return
    reason = f"an operator: {directory}: {DISK_FULL_MESSAGE}"
    logger.error("ledger_closed", awaiting=reason)
    status = ReplicaStatus(
        name=credentials.identity.name,
        is_leader=False,
        is_ready=False,
        ledger_length=0,
        connected_banks=(),
        missing_object_count=0,
        activity=Activity(awaiting=reason),
    )
    server = create_server(bind_address, credentials)
    server.add_generic_rpc_handlers([_WaitingHandler(status)])
    await server.start()
    try:
        while not has_space(directory):
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    finally:
        await server.stop(grace=None)
