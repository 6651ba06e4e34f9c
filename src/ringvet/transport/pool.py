"""A member's connections to all replicas, and the choice of the one to call."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import AsyncExitStack
from typing import TYPE_CHECKING, Self, TypeVar

import grpc
from google.protobuf.message import Message

from ringvet.errors import RingvetError
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.ring_pb2_grpc import RingStub
from ringvet.transport.roster_exchange import follow_roster
from ringvet.transport.versions import PROTOCOL_PACKAGE, describe_call_error

if TYPE_CHECKING:
    from ringvet.transport.ring_pb2_grpc import RingAsyncStub

Result = TypeVar("Result")

CALL_TIMEOUT_SECONDS = 3.0
LOAD_TIMEOUT_SECONDS = 120.0
RETRY_INTERVAL_SECONDS = 0.1
DEMOTION_SECONDS = 30.0
REFUSAL_CODES = frozenset({grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.PERMISSION_DENIED})


class ClusterUnavailableError(RingvetError):
    """No replica could answer."""


class RequestRefusedError(RingvetError):
    """A replica understood the request and refused it."""


class PermissionDeniedError(RequestRefusedError):
    """The caller has another role than the request needs, or is not an active member."""


class ReplicaPool:
    """Use it as a context manager, which also keeps the replicas' certificates current."""

    def __init__(self, addresses: dict[str, str], credentials: Credentials) -> None:
        self.replica_names = list(addresses)
        self.preferred_replica = next(iter(addresses), "")
        self._addresses = addresses
        self.credentials = credentials
        self._exit_stack = AsyncExitStack()
        self._channels: dict[tuple[str, bool], grpc.aio.Channel] = {}
        self._stubs: dict[tuple[str, bool], RingAsyncStub] = {}
        self._demoted_until: dict[str, float] = {}

    async def __aenter__(self) -> Self:
        channels = {address: self._get_channel(name) for name, address in self._addresses.items()}
        await self._exit_stack.enter_async_context(follow_roster(channels, self.credentials))
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._exit_stack.aclose()

    def get_stub(self, replica: str, bulk: bool = False) -> "RingAsyncStub":
        """Return a stub. Bulk transfers use their own connection, so heartbeats never queue."""
        if (replica, bulk) not in self._stubs:
            self._stubs[replica, bulk] = RingStub(self._get_channel(replica, bulk))
        return self._stubs[replica, bulk]

    def _get_channel(self, replica: str, bulk: bool = False) -> grpc.aio.Channel:
        if (replica, bulk) not in self._channels:
            channel = create_channel(self._addresses[replica], self.credentials, replica)
            self._channels[replica, bulk] = self._exit_stack.push_async_exit(channel)
        return self._channels[replica, bulk]

    async def _call(
        self,
        invoke: Callable[["RingAsyncStub"], Awaitable[Result]],
        timeout_seconds: float,
        bulk: bool = False,
    ) -> Result:
        return await self._try_replicas(
            lambda replica: invoke(self.get_stub(replica, bulk)), timeout_seconds
        )

    async def _read_large_reply(
        self, method_name: str, request: Message, timeout_seconds: float
    ) -> bytes:
        """Call a unary method whose reply must begin, not end, within CALL_TIMEOUT_SECONDS."""

        async def read_reply(replica: str) -> bytes:
            # The same on the wire, but only a stream reports its metadata before its end.
            method: grpc.aio.UnaryStreamMultiCallable[bytes, bytes]
            channel = self._get_channel(replica, bulk=True)
            method = channel.unary_stream(f"/{PROTOCOL_PACKAGE}.Ring/{method_name}")
            call = method(request.SerializeToString(), timeout=LOAD_TIMEOUT_SECONDS)
            start_time = time.monotonic()
            try:
                async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                    await call.initial_metadata()
                return b"".join([data async for data in call])
            except TimeoutError as error:
                code, metadata = grpc.StatusCode.DEADLINE_EXCEEDED, grpc.aio.Metadata()
                raise grpc.aio.AioRpcError(code, metadata, metadata, "Deadline Exceeded") from error
            finally:
                call.cancel()
                if time.monotonic() - start_time > CALL_TIMEOUT_SECONDS:
                    self._demote(replica)  # The slow link may be this replica's.

        return await self._try_replicas(read_reply, timeout_seconds)

    async def _try_replicas(
        self, invoke: Callable[[str], Awaitable[Result]], timeout_seconds: float
    ) -> Result:
        deadline, errors = time.monotonic() + timeout_seconds, {}
        while True:
            for replica in self._order_replicas(self.preferred_replica):
                try:
                    return await invoke(replica)
                except grpc.aio.AioRpcError as error:
                    errors[replica] = self._handle_error(replica, error)
            if time.monotonic() >= deadline:
                raise ClusterUnavailableError(f"no replica answered: {describe(errors)}")
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    def _handle_error(self, replica: str, error: grpc.aio.AioRpcError) -> str:
        if error.code() is grpc.StatusCode.PERMISSION_DENIED:
            raise PermissionDeniedError(error.details()) from error
        if error.code() in REFUSAL_CODES:
            raise RequestRefusedError(error.details()) from error
        if error.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
            self._demote(replica)
        return describe_call_error(error)

    def _demote(self, replica: str) -> None:
        self._demoted_until[replica] = time.monotonic() + DEMOTION_SECONDS

    def prefer_replica(self, replica: str) -> None:
        """Try replica first from now on: it is known to be the leader."""
        self.preferred_replica = replica
        self._demoted_until.pop(replica, None)

    def _order_replicas(self, first: str) -> Iterable[str]:
        now = time.monotonic()
        return sorted(
            self.replica_names,
            key=lambda name: (
                self._demoted_until.get(name, 0.0) > now,
                name != first,
                name != self.preferred_replica,
            ),
        )


def describe(errors: dict[str, str]) -> str:
    return "; ".join(f"{replica}: {error}" for replica, error in errors.items()) or "no peers"
