"""Holds a starting replica back while its disk is too full to open or repair the ledger."""

import asyncio
import os
import shutil
from pathlib import Path
from typing import Any

import grpc
import structlog

from ringvet.consortium.config import ReplicaConfig
from ringvet.ledger.entry_log import RepairFailedError
from ringvet.ledger.etcd_process import DISK_FULL_MESSAGE
from ringvet.protocol.status import ReplicaStatus
from ringvet.storage.files import DiskFullError
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context
from ringvet.transport.channels import create_server

MIN_FREE_BYTES = 128 << 10
"""SQLite maps a new 32 kB index file into memory, and dies of SIGBUS if that gets no blocks."""
MIN_FREE_INODE_COUNT = 8
CHECK_INTERVAL_SECONDS = 1.0
RETRY_DELAY_SECONDS = 5.0
"""After a failed write. The free space of a file system does not show an exceeded quota."""

logger = structlog.get_logger()


def has_space(directory: Path, required_byte_count: int = 0) -> bool:
    """If directory does not exist yet, check the file system of its nearest parent."""
    directory = next(filter(Path.exists, (directory, *directory.parents)))
    status = os.statvfs(directory)
    if status.f_files and status.f_favail < MIN_FREE_INODE_COUNT:  # Btrfs reports no inodes.
        return False
    return shutil.disk_usage(directory).free >= MIN_FREE_BYTES + required_byte_count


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


async def wait_for_space(
    config: ReplicaConfig, error: DiskFullError | RepairFailedError | None = None
) -> None:
    """Return once the replica can open its ledger, and can repeat the write that raised error."""
    directory = config.state_directory
    if error is None and has_space(directory):
        return
    required_byte_count = error.required_byte_count if isinstance(error, RepairFailedError) else 0
    credentials = config.load_credentials()
    reason = f"an operator: {error or f'{directory}: {DISK_FULL_MESSAGE}'}"
    logger.error("ledger_closed", awaiting=reason)
    status = ReplicaStatus.create_waiting(credentials.identity.name, reason)
    server = create_server(config.bind_address, credentials)
    server.add_generic_rpc_handlers([_WaitingHandler(status)])
    await server.start()
    try:
        await asyncio.sleep(RETRY_DELAY_SECONDS if error else 0)
        while not has_space(directory, required_byte_count):
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    finally:
        await server.stop(grace=None)
