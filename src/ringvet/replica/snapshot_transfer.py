"""A replica that is far behind takes a peer's fold snapshot, and folds only the later entries."""

import asyncio
import os
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path

import grpc
import structlog

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.replica_addresses import ReplicaAddresses
from ringvet.errors import RingvetError
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.fold_database import FoldDatabase, UnusableSnapshotError, remove_database
from ringvet.replica.fold_snapshot import (
    OUTGOING_FILE_NAME,
    SnapshotStore,
    read_snapshot,
    verify_rows,
)
from ringvet.replica.log import RingLog
from ringvet.replica.recovery import ReplicaLedger
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import create_directory
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.versions import PROTOCOL_PACKAGE

logger = structlog.get_logger()

SERVICE_NAME = f"{PROTOCOL_PACKAGE}.Snapshots"
CHUNK_BYTES = 1 << 20
MIN_SKIPPED_INTERVAL_COUNT = 4
MIN_SKIPPED_FRACTION = 0.01
"""A snapshot is transferred about 100 times as fast as its entries are folded."""
POLL_INTERVAL_SECONDS = 0.2
RETRY_INTERVAL_SECONDS = 30.0
CHUNK_TIMEOUT_SECONDS = 120.0
"""The first chunk also waits for the peer to copy its database."""


def create_snapshot_handler(access: AccessControl, store: SnapshotStore) -> grpc.GenericRpcHandler:
    async def fetch_snapshot(_request: bytes, context: Context) -> None:
        async with access.authorize(context, Role.REPLICA):
            try:
                with await store.open_copy() as file:
                    while chunk := await asyncio.to_thread(file.read, CHUNK_BYTES):
                        await context.write(chunk)
            except (OSError, sqlite3.Error) as error:
                await context.abort(grpc.StatusCode.UNAVAILABLE, str(error))

    handler: grpc.RpcMethodHandler[bytes, bytes] = grpc.unary_stream_rpc_method_handler(
        fetch_snapshot
    )
    return grpc.method_handlers_generic_handler(SERVICE_NAME, {"FetchSnapshot": handler})


class SnapshotFetcher:
    def __init__(
        self,
        config: ReplicaConfig,
        credentials: Credentials,
        ledger: ReplicaLedger,
        store: SnapshotStore,
    ) -> None:
        self._addresses = ReplicaAddresses(config, credentials.roster)
        self._credentials, self._ledger, self._store = credentials, ledger, store
        self._path = store.database.path.with_name("incoming")
        self._retry_times: dict[str, float] = {}
        with suppress(OSError):  # A crash may have left them.
            remove_database(self._path)
            remove_database(self._path.with_name(OUTGOING_FILE_NAME))

    async def wait_for_source(self, log: RingLog) -> str:
        """Return a peer whose snapshot is worth its transfer."""
        min_count = MIN_SKIPPED_INTERVAL_COUNT * self._store.interval_entry_count
        while True:
            # A follower first, to spare the leader's link.
            for peer in sorted(self._ledger.list_peer_statuses(), key=lambda item: bool(item.term)):
                skipped_count = peer.snapshot_length - log.length
                is_needed = log.length < peer.first_index and skipped_count > 0
                is_faster = skipped_count >= max(
                    min_count, MIN_SKIPPED_FRACTION * peer.snapshot_length
                )
                is_due = time.monotonic() >= self._retry_times.get(peer.name, 0.0)
                if peer.has_quorum and is_due and (is_needed or is_faster):
                    return peer.name
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def fetch_snapshot(self, peer: str) -> Path | None:
        """Return the verified snapshot of peer once the local log holds its last entry."""
        try:
            await run_until_first_completes(self._download_file(peer), self._watch_peer(peer))
            with closing(FoldDatabase(self._path)) as database:
                root_certificate = self._store.root_certificate
                snapshot, fold = await asyncio.to_thread(read_snapshot, database, root_certificate)
                await verify_rows(database, snapshot)
            assert fold.last_entry is not None
            await self._wait_for_entry(fold.last_entry)
        except (grpc.aio.AioRpcError, OSError, RingvetError) as error:
            logger.warning("fold_snapshot_not_fetched", peer=peer, error=str(error) or "timeout")
            self._retry_times[peer] = time.monotonic() + RETRY_INTERVAL_SECONDS
            with suppress(OSError):
                remove_database(self._path)
            return None
        logger.info("fold_snapshot_fetched", peer=peer, length=snapshot.length)
        reach_failpoint("snapshot.after_download")
        return self._path

    async def _watch_peer(self, peer: str) -> None:
        while any(item.name == peer for item in self._ledger.list_peer_statuses()):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise LedgerUnavailableError(f"{peer} no longer answers")

    async def _download_file(self, peer: str) -> None:
        create_directory(self._path.parent, 0o700)
        remove_database(self._path)
        self._path.touch(0o600)
        async with create_channel(self._addresses[peer], self._credentials, peer) as channel:
            method: grpc.aio.UnaryStreamMultiCallable[bytes, bytes]
            method = channel.unary_stream(f"/{SERVICE_NAME}/FetchSnapshot")
            call = method(b"")
            with self._path.open("wb", buffering=CHUNK_BYTES) as file:
                while isinstance(
                    chunk := await asyncio.wait_for(call.read(), CHUNK_TIMEOUT_SECONDS), bytes
                ):
                    await asyncio.to_thread(file.write, chunk)
                await asyncio.to_thread(file.flush)
                await asyncio.to_thread(os.fsync, file.fileno())

    async def _wait_for_entry(self, entry: LedgerEntry) -> None:
        """The log is copied meanwhile. Raise if the ledger turns out to be another one."""
        log, length = self._ledger.log, None
        while log.length <= entry.index and length is None:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with suppress(LedgerUnavailableError):
                length = await self._ledger.get_length()
        if await log.read(entry.index, 1) != [entry.to_bytes()]:
            raise UnusableSnapshotError(f"the ledger lacks its last entry, {entry.index}")
