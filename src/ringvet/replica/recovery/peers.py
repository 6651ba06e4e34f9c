"""What replicas exchange outside etcd: statuses, which also detect failures, and old entries."""

import asyncio
import time
from collections.abc import Callable, Container, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

import grpc
import psutil
import structlog
from pydantic import NonNegativeInt, ValidationError

from ringvet.concurrency import run_until_first_completes
from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.etcd_client import Term
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.ledger.prefix_adoption import adopt_prefix
from ringvet.ledger.segments import ArchivedPrefix
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Role
from ringvet.protocol.voting import get_majority
from ringvet.replica.recovery.admission import PeerStatus
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.versions import PROTOCOL_PACKAGE, describe_call_error

logger = structlog.get_logger()

SERVICE_NAME = f"{PROTOCOL_PACKAGE}.Recovery"
READ_TIMEOUT_SECONDS = 10.0
MAX_PAGE_BYTES = 4 << 20
POLL_INTERVAL_SECONDS = 0.2
ADOPTION_RETRY_SECONDS = 30.0
# Counting failed calls instead of seconds keeps a pause of this process from accusing its peers.
# A refused connection fails at once, so a crash is detected sooner than silence.
MAX_FAILURE_COUNT = 3
MIN_MESSAGE_BYTES = 1500
"""Fills an Ethernet packet, so that a path with too small an MTU fails these calls too."""
MAX_JUMBO_MTU_BYTES = 9216
"""Excludes the loopback interface."""
JUMBO_PROBE_INTERVAL_SECONDS = 5.0
"""One dropped packet blocks its TCP connection. Padding every status would saturate slow links."""


def _read_largest_mtu() -> int:
    with suppress(OSError):
        sizes = [item.mtu for item in psutil.net_if_stats().values() if item.isup]
        return max([MIN_MESSAGE_BYTES, *(size for size in sizes if size <= MAX_JUMBO_MTU_BYTES)])
    return MIN_MESSAGE_BYTES


class EntryRange(Document):
    start: NonNegativeInt
    stop: NonNegativeInt


class EntryPage(Document):
    epoch: int
    entries: list[bytes]


@dataclass
class _Peer:
    channel: grpc.aio.Channel
    status: PeerStatus | None = None
    request_time: float = 0.0
    """The status was produced after this monotonic time."""
    attempt_time: float = 0.0
    """When the last call that has ended, with or without an answer, began."""
    inbound_status: PeerStatus | None = None
    """The status in the peer's last request, which is of unknown age."""
    inbound_time: float = 0.0
    """When that request arrived."""
    call_time: float = 0.0
    """When the last request arrived that confirmed the arrival of this replica's replies."""
    failure_count: int = 0

    def record_request(self, status: PeerStatus, own_name: str) -> None:
        self.inbound_status, self.inbound_time, self.failure_count = status, time.monotonic(), 0
        if own_name in status.answering_peers:
            self.call_time = self.inbound_time

    def get_status(self, since: float) -> PeerStatus | None:
        """Return the status without anything that was observed before the time since."""
        if self.status is None or self.request_time < since:
            return None
        if self.status.position and self.request_time - self.status.position_age_seconds < since:
            return self.status.model_copy(update={"position": None})
        return self.status

    async def call(self, method_name: str, request: bytes, timeout_seconds: float) -> bytes:
        method: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary(
            f"/{SERVICE_NAME}/{method_name}"
        )
        return await method(request, timeout=timeout_seconds)


@dataclass(frozen=True)
class JoiningChannels:
    """The replicas that are admitted and not promoted. They change while a ledger is open."""

    list_names: Callable[[], Sequence[str]]
    get_channel: Callable[[str], grpc.aio.Channel]


class Peers:
    def __init__(
        self,
        own_name: str,
        channels: Mapping[str, grpc.aio.Channel],
        log: EntryLog,
        get_own_status: Callable[[], PeerStatus],
        timeout_seconds: float,
        cluster_revision: int = 0,
    ) -> None:
        self._own_name, self._log, self._cluster_revision = own_name, log, cluster_revision
        self._get_own_status = get_own_status
        self._adoption_time = 0.0
        self._prepared_revisions: dict[str, int] = {}
        """Also of a joining replica, which calls this one."""
        self._call_timeout_seconds = timeout_seconds / MAX_FAILURE_COUNT
        self._peers = {name: _Peer(channel) for name, channel in channels.items()}
        self._joining_peers: dict[str, _Peer] = {}
        """They count in no quorum, and only a forced recovery calls them."""

    def list_prepared_names(self, revision: int) -> list[str]:
        return [name for name, item in self._prepared_revisions.items() if item == revision]

    def _parse_status(self, name: str, data: bytes) -> PeerStatus | None:
        """Return None for the status of a replica in another etcd cluster."""
        status = PeerStatus.parse_report(data)
        self._prepared_revisions[name] = status.prepared_revision or status.cluster_revision
        return status if status.cluster_revision == self._cluster_revision else None

    def list_reachable_names(self) -> tuple[str, ...]:
        peers = self._peers.items()
        return tuple(name for name, peer in peers if peer.failure_count < MAX_FAILURE_COUNT)

    def list_statuses(self, since: float = 0.0, epoch: int | None = None) -> list[PeerStatus]:
        """Return what the reachable peers in epoch, or in any, have reported after time since."""
        peers = [self._peers[name] for name in self.list_reachable_names()]
        statuses = filter(None, (peer.get_status(since) for peer in peers))
        return [status for status in statuses if epoch in (None, status.epoch)]

    def list_latest_statuses(self) -> list[PeerStatus]:
        """Return each reachable peer's last status, whether from its reply or its request."""
        peers = [self._peers[name] for name in self.list_reachable_names()]
        statuses = (
            peer.inbound_status if peer.inbound_time > peer.request_time else peer.status
            for peer in peers
        )
        return [*filter(None, statuses)]

    def list_disconnected_names(self, timeout_seconds: float) -> list[str]:
        """Return the peers that have not both answered and called within timeout_seconds."""
        since, peers = time.monotonic() - timeout_seconds, self._peers.items()
        return [name for name, peer in peers if min(peer.request_time, peer.call_time) < since]

    def list_answering_names(self, timeout_seconds: float) -> tuple[str, ...]:
        """Return the peers that have answered a call made within timeout_seconds."""
        since = time.monotonic() - timeout_seconds
        return tuple(name for name, peer in self._peers.items() if peer.request_time >= since)

    def count_callers(self, timeout_seconds: float, excluded_names: Container[str] = ()) -> int:
        """Return how many peers have called within timeout_seconds, and receive the replies."""
        since, peers = time.monotonic() - timeout_seconds, self._peers.items()
        return sum(peer.call_time >= since for name, peer in peers if name not in excluded_names)

    def has_been_called(self, since: float) -> bool:
        return any(peer.inbound_time >= since for peer in self._peers.values())

    def has_leader_answered(self, timeout_seconds: float) -> bool:
        """Return whether a peer with a term has answered a call made within timeout_seconds."""
        since = time.monotonic() - timeout_seconds
        return any(
            peer.request_time >= since and peer.status and peer.status.term is not None
            for peer in self._peers.values()
        )

    def is_poll_pending(self, since: float) -> bool:
        """Return whether some peer has neither answered nor failed a call made after since."""
        return any(peer.attempt_time < since for peer in self._peers.values())

    def get_required_length(self, epoch: int) -> int:
        """Return the most committed entries that a reachable peer or its banks have seen."""
        peers = [self._peers[name] for name in self.list_reachable_names()]
        statuses = [item for peer in peers for item in (peer.status, peer.inbound_status) if item]
        return max(
            (
                max(0 if s.is_log_abandoned else s.ledger_length, s.witnessed_length)
                for s in statuses
                if s.epoch == epoch
            ),
            default=0,
        )

    def is_term_abandoned(self, term: Term, since: float) -> bool:
        """Return whether the holder of term, first seen at time since, has given it up or died."""
        if term.replica in self.list_reachable_names():
            statuses = self.list_statuses(since)
            return any(item.name == term.replica and item.term != term for item in statuses)
        # A majority must have lost the holder, or the holder would take the term straight back.
        statuses = self.list_latest_statuses()
        lost_count = 1 + sum(term.replica not in item.reachable_peers for item in statuses)
        return lost_count >= get_majority(len(self._peers) + 1)

    def add_to_server(self, server: grpc.aio.Server, access: AccessControl) -> None:
        async def exchange_status(request: bytes, context: Context) -> bytes:
            async with access.authorize(context, Role.REPLICA) as identity:
                status = self._parse_status(identity.name, request)
                if status and (peer := self._peers.get(identity.name)):
                    peer.record_request(status, self._own_name)
                return self._get_own_status().to_bytes().ljust(len(request))

        async def read_entries(request: bytes, context: Context) -> bytes:
            async with access.authorize(context, Role.REPLICA):
                span = EntryRange.model_validate_json(request)
                try:
                    entries = await self._log.read(span.start, max(0, span.stop - span.start))
                except LedgerUnavailableError as error:
                    await context.abort(grpc.StatusCode.UNAVAILABLE, str(error))
                return encode_page(entries)

        async def read_prefix(_request: bytes, context: Context) -> bytes:
            async with access.authorize(context, Role.REPLICA):
                epoch = self._get_own_status().epoch
                return EntryPage(epoch=epoch, entries=[self._log.prefix.to_bytes()]).to_bytes()

        async def read_copies(request: bytes, context: Context) -> bytes:
            async with access.authorize(context, Role.REPLICA):
                span = EntryRange.model_validate_json(request)
                return encode_page(await self._log.read_copies(span.start, span.stop))

        def encode_page(entries: list[bytes]) -> bytes:
            while sum(map(len, entries)) > MAX_PAGE_BYTES:
                entries.pop()
            return EntryPage(epoch=self._get_own_status().epoch, entries=entries).to_bytes()

        methods = {
            "ExchangeStatus": exchange_status,
            "ReadEntries": read_entries,
            "ReadCopies": read_copies,
            "ReadPrefix": read_prefix,
        }
        handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
            name: grpc.unary_unary_rpc_method_handler(method) for name, method in methods.items()
        }
        service = grpc.method_handlers_generic_handler(SERVICE_NAME, handlers)
        server.add_generic_rpc_handlers([service])

    async def fetch_joining_status(self, name: str, channel: grpc.aio.Channel) -> PeerStatus | None:
        """Return None if the joining replica name does not answer. read_page then accepts name."""
        peer = self._joining_peers.setdefault(name, _Peer(channel))
        with suppress(grpc.aio.AioRpcError, ValidationError):
            request = self._get_own_status().to_bytes()
            reply = await peer.call("ExchangeStatus", request, READ_TIMEOUT_SECONDS)
            return PeerStatus.parse_report(reply)
        return None

    async def read_entries(self, start: int, stop: int) -> list[bytes]:
        """Return at least one entry of the range, from a peer with a quorum if there is one."""
        epoch = self._get_own_status().epoch
        for status in sorted(self.list_statuses(), key=lambda item: not item.has_quorum):
            with suppress(LedgerUnavailableError):
                if (page := await self.read_page(status.name, start, stop)).epoch == epoch:
                    return page.entries
        raise LedgerUnavailableError(f"no reachable replica holds ledger entry {start}")

    async def adopt_prefix(self, length: int) -> bool:
        """Like adopt_prefix_of, from any peer that has a quorum for the ledger of that length."""
        for status in self.list_statuses(epoch=self._get_own_status().epoch):
            if status.has_quorum and await self.adopt_prefix_of(status, length):
                return True
        return False

    async def adopt_prefix_of(self, peer: PeerStatus, max_length: int) -> bool:
        """Return whether the local log, a prefix of that of peer, grew by its archived part.

        A replica without archives could not read that part, and copies it instead.
        """
        is_possible = self._log.archives is not None and time.monotonic() >= self._adoption_time
        if not (is_possible and self._log.length < peer.first_index <= max_length):
            return False
        try:
            page = await self._request_page("ReadPrefix", peer.name, 0, 0)
        except LedgerUnavailableError:
            return False
        prefix = ArchivedPrefix.model_validate_json(page.entries[0])
        if page.epoch != peer.epoch or not self._log.length < prefix.length <= max_length:
            return False
        if not await adopt_prefix(self._log, prefix):
            self._adoption_time = time.monotonic() + ADOPTION_RETRY_SECONDS
            return False
        logger.info("ledger_prefix_adopted", peer=peer.name, length=prefix.length)
        return True

    async def read_page(self, name: str, start: int, stop: int) -> EntryPage:
        """Return at least one entry of the range from the local log of the peer name."""
        return await self._request_page("ReadEntries", name, start, stop)

    async def read_copies(self, name: str, start: int, stop: int) -> list[bytes]:
        """Return the newest entries of EntryLog.read_copies at the peer name."""
        return (await self._request_page("ReadCopies", name, start, stop)).entries

    async def _request_page(self, method_name: str, name: str, start: int, stop: int) -> EntryPage:
        request = EntryRange(start=start, stop=stop).to_bytes()
        with suppress(grpc.aio.AioRpcError):
            peer = self._peers.get(name) or self._joining_peers[name]
            reply = await peer.call(method_name, request, READ_TIMEOUT_SECONDS)
            if (page := EntryPage.model_validate_json(reply)).entries:
                return page
        raise LedgerUnavailableError(f"{name} did not return ledger entry {start}")

    async def poll_continuously(self) -> None:
        await run_until_first_completes(*map(self._poll_peer, self._peers, self._peers.values()))

    async def _poll_peer(self, name: str, peer: _Peer) -> None:
        previous_code, probe_time = None, 0.0
        while True:
            request_time, byte_count = time.monotonic(), MIN_MESSAGE_BYTES
            if request_time >= probe_time:
                byte_count = _read_largest_mtu()
                probe_time = request_time + JUMBO_PROBE_INTERVAL_SECONDS
            try:
                request = self._get_own_status().to_bytes().ljust(byte_count)
                reply = await peer.call("ExchangeStatus", request, self._call_timeout_seconds)
                if status := self._parse_status(name, reply):
                    peer.status, peer.request_time, peer.failure_count = status, request_time, 0
                else:
                    peer.failure_count += 1
            except ValidationError:
                peer.failure_count += 1
            except grpc.aio.AioRpcError as error:
                peer.failure_count += 1
                if error.code() is grpc.StatusCode.UNIMPLEMENTED and error.code() != previous_code:
                    logger.error("peer_incompatible", peer=name, error=describe_call_error(error))
                if error.code() is grpc.StatusCode.UNAVAILABLE:
                    probe_time = 0.0  # The next connection is probed by its first call.
                previous_code = error.code()
            peer.attempt_time = request_time
            await asyncio.sleep(max(0, request_time + POLL_INTERVAL_SECONDS - time.monotonic()))
