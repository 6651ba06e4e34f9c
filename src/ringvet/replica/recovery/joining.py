"""The ledger of a replica that is admitted and not yet promoted. It has no etcd member."""

import asyncio
from collections.abc import AsyncIterator, Mapping
from contextlib import suppress

import grpc

from ringvet.concurrency import run_until_first_completes
from ringvet.ledger.entry_log import EntryLog, EntryLogError, is_restored_from_backup
from ringvet.ledger.etcd_ledger import LedgerDivergedError
from ringvet.ledger.ledger import Leadership, LedgerUnavailableError
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.replica.recovery.admission import PeerStatus, describe_fork
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import CHECK_INTERVAL_SECONDS, ReplicaLedger
from ringvet.replica.recovery.lineage import read_last_epoch
from ringvet.replica.recovery.log_copy import copy_from_peer
from ringvet.replica.recovery.peers import Peers
from ringvet.replica.recovery.witnesses import Witnesses
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.versions import PROTOCOL_PACKAGE

SERVICE_NAME = f"{PROTOCOL_PACKAGE}.Joining"


class ConfirmedLength(Document):
    epoch: int
    length: int


def create_length_handler(access: AccessControl, ledger: ReplicaLedger) -> grpc.GenericRpcHandler:
    """Return the handler with which a voter makes a linearizable read for a joining replica."""

    async def read_length(_request: bytes, context: Context) -> bytes:
        async with access.authorize(context, Role.REPLICA):
            try:
                length = await ledger.get_length()
            except LedgerUnavailableError as error:
                await context.abort(grpc.StatusCode.UNAVAILABLE, str(error))
            return ConfirmedLength(epoch=ledger.epoch, length=length).to_bytes()

    handler: grpc.RpcMethodHandler[bytes, bytes] = grpc.unary_unary_rpc_method_handler(read_length)
    return grpc.method_handlers_generic_handler(SERVICE_NAME, {"ReadLength": handler})


class JoiningLedger(ReplicaLedger):
    """Copies the voters' local logs, which hold only committed entries. It never leads."""

    def __init__(
        self,
        identity: Identity,
        layout: StateLayout,
        log: EntryLog,
        witnesses: Witnesses,
        replica_set: ReplicaSet,
        channels: Mapping[str, grpc.aio.Channel],
        timeout_seconds: float,
    ) -> None:
        super().__init__(identity, layout, log, witnesses)
        self.replica_set = replica_set
        self._channels, self._timeout_seconds = channels, timeout_seconds
        self.peers = Peers(
            identity.name,
            channels,
            log,
            self._get_status,
            timeout_seconds,
            replica_set.cluster_revision,
        )

    def _get_status(self) -> PeerStatus:
        return PeerStatus(
            name=self._identity.name,
            cluster_revision=self.replica_set.cluster_revision,
            prepared_revision=self.get_prepared_revision(),
            epoch=self.epoch,
            is_ledger_restored=self._is_ledger_restored(),
            ledger_length=self._log.length,
            first_index=self._log.prefix.length,
        )

    def list_peer_statuses(self) -> list[PeerStatus]:
        return self.peers.list_statuses(epoch=self.epoch)

    def list_prepared_peers(self, revision: int) -> list[str]:
        return self.peers.list_prepared_names(revision)

    async def get_length(self) -> int:
        for peer in [] if self._wait_reason else self.list_peer_statuses():
            read: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes]
            read = self._channels[peer.name].unary_unary(f"/{SERVICE_NAME}/ReadLength")
            with suppress(grpc.aio.AioRpcError):
                reply = ConfirmedLength.parse_report(await read(b"", timeout=self._timeout_seconds))
                if reply.epoch == self.epoch:
                    return reply.length
        raise LedgerUnavailableError(f"awaiting {self._wait_reason or 'a replica with a quorum'}")

    def watch(self, start: int) -> AsyncIterator[bytes]:
        return self._log.watch(start)

    async def acquire_leadership(self) -> Leadership:
        return await asyncio.Future[Leadership]()

    async def get_leader(self) -> str | None:
        return None

    def _end_term(self, reason: str) -> None:
        """A joining replica holds no term."""

    async def _supervise_backend(self) -> None:
        if self._layout.recovery_request_path.exists():  # It would take effect at the promotion.
            await self._remove_request()
        await run_until_first_completes(self.peers.poll_continuously(), self._copy_continuously())

    async def _copy_continuously(self) -> None:
        while True:
            try:
                await self._copy_entries()
                self._open()
            except LedgerUnavailableError as error:
                self._close(f"the ledger from its peers ({error})")
            except EntryLogError as error:
                self._close(f"an operator: {error}")
            except LedgerDivergedError as error:
                if await self._is_log_abandoned():
                    raise
                self._close(describe_fork(f"the peers have another ledger ({error})"))
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _is_log_abandoned(self) -> bool:
        """Return whether a forced recovery explains why the log differs from the voters'."""
        epoch = max([self.epoch, *(item.epoch for item in self.peers.list_statuses())])
        is_earlier = await read_last_epoch(self._log) < epoch
        return is_earlier and not is_restored_from_backup(self._log.path)

    async def _copy_entries(self) -> None:
        """Raises LedgerDivergedError if the log has entries that the voters' ledger cannot have."""
        peers = [
            item
            for item in self.peers.list_statuses()
            if item.has_quorum and item.epoch >= self.epoch
        ]
        if not peers:
            raise LedgerUnavailableError("no reachable replica has a quorum")
        source = max(peers, key=lambda item: (item.epoch, item.ledger_length, not item.term))
        if source.epoch > self.epoch and not self._log.length:
            await self._enter_epoch(source.epoch)
        await copy_from_peer(self._log, self.peers, source)
        if source.epoch > self.epoch:
            if self._log.length > source.ledger_length:
                raise LedgerDivergedError(
                    f"epoch {source.epoch} abandoned entries of {self._log.path}"
                )
            await self._enter_epoch(source.epoch)
