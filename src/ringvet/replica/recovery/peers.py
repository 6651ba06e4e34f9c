"""The exchange of statuses between replicas, which is also their failure detector."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass

import grpc

from ringvet.consortium.config import ReplicaAddress
from ringvet.protocol.identity import Role
from ringvet.replica.recovery.admission import PeerStatus
from ringvet.storage.etcd_client import Term
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials

SERVICE_NAME = "ringvet.Recovery"
METHOD_NAME = "ExchangeStatus"
POLL_INTERVAL_SECONDS = 0.2
# Counting failed calls instead of seconds keeps a pause of this process from accusing its peers.
# A refused connection fails at once, so a crash is detected sooner than silence.
MAX_FAILURE_COUNT = 3


@dataclass
class _Peer:
    status: PeerStatus | None = None
    request_time: float = 0.0
    """The status was produced after this monotonic time."""
    inbound_status: PeerStatus | None = None
    """The status in the peer's last request, which is of unknown age."""
    failure_count: int = 0


class Peers:
    def __init__(
        self,
        addresses: list[ReplicaAddress],
        credentials: Credentials,
        get_own_status: Callable[[], PeerStatus],
        timeout_seconds: float,
    ) -> None:
        self._addresses, self._credentials = addresses, credentials
        self._get_own_status = get_own_status
        self._call_timeout_seconds = timeout_seconds / MAX_FAILURE_COUNT
        self._peers = {address.name: _Peer() for address in addresses}

    def list_reachable_names(self) -> tuple[str, ...]:
        peers = self._peers.items()
        return tuple(name for name, peer in peers if peer.failure_count < MAX_FAILURE_COUNT)

    def list_statuses(self, since: float = 0.0) -> list[PeerStatus]:
        """Return the statuses of the reachable peers that were produced after the time since."""
        peers = [self._peers[name] for name in self.list_reachable_names()]
        return [peer.status for peer in peers if peer.status and peer.request_time >= since]

    def get_required_length(self, epoch: int) -> int:
        """Return the most committed entries that a reachable peer or its banks have seen."""
        peers = [self._peers[name] for name in self.list_reachable_names()]
        statuses = [item for peer in peers for item in (peer.status, peer.inbound_status) if item]
        return max(
            (max(s.ledger_length, s.witnessed_length) for s in statuses if s.epoch.number == epoch),
            default=0,
        )

    def is_term_abandoned(self, term: Term, since: float) -> bool:
        """Return whether the holder of term, first seen at time since, has given it up or died."""
        if term.replica in self.list_reachable_names():
            statuses = self.list_statuses(since)
            return any(item.name == term.replica and item.term != term for item in statuses)
        # If only the link to this replica is down, a takeover would bounce back and forth.
        return not any(term.replica in status.reachable_peers for status in self.list_statuses())

    def add_to_server(self, server: grpc.aio.Server, access: AccessControl) -> None:
        async def exchange_status(request: bytes, context: Context) -> PeerStatus:
            async with access.authorize(context, Role.REPLICA) as identity:
                if peer := self._peers.get(identity.name):
                    peer.inbound_status = PeerStatus.model_validate_json(request)
                    peer.failure_count = 0
                return self._get_own_status()

        handler: grpc.RpcMethodHandler[bytes, PeerStatus] = grpc.unary_unary_rpc_method_handler(
            exchange_status, response_serializer=PeerStatus.to_bytes
        )
        service = grpc.method_handlers_generic_handler(SERVICE_NAME, {METHOD_NAME: handler})
        server.add_generic_rpc_handlers([service])

    async def poll_continuously(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for address in self._addresses:
                tasks.create_task(self._poll_peer(address))

    async def _poll_peer(self, address: ReplicaAddress) -> None:
        peer = self._peers[address.name]
        async with create_channel(address.address, self._credentials, address.name) as channel:
            exchange_status = channel.unary_unary(
                f"/{SERVICE_NAME}/{METHOD_NAME}",
                PeerStatus.to_bytes,
                PeerStatus.model_validate_json,
            )
            while True:
                request_time = time.monotonic()
                try:
                    peer.status = await exchange_status(
                        self._get_own_status(), timeout=self._call_timeout_seconds
                    )
                    peer.request_time, peer.failure_count = request_time, 0
                except grpc.aio.AioRpcError:
                    peer.failure_count += 1
                await asyncio.sleep(max(0, request_time + POLL_INTERVAL_SECONDS - time.monotonic()))
