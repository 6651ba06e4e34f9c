"""A member's connections to all replicas, and the choice of the one to call."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from typing import TYPE_CHECKING, Self, TypeVar

import grpc
from google.protobuf.message import Message

from ringvet.backoff import iterate_backoff_delays
from ringvet.concurrency import cancel_tasks
from ringvet.errors import RingvetError
from ringvet.transport.access import REPLACED_KEY_METADATA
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
FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.1, 1.0
DEMOTION_SECONDS = 30.0
HEDGE_DELAY_SECONDS = 0.3
REFUSAL_CODES = frozenset({grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.PERMISSION_DENIED})


class ClusterUnavailableError(RingvetError):
    """No replica could answer."""


class RequestRefusedError(RingvetError):
    """A replica understood the request and refused it."""


class PermissionDeniedError(RequestRefusedError):
    """The caller has another role than the request needs, or is not an active member."""


class ReplacedKeyError(PermissionDeniedError):
    """The caller is a member, but has not installed the key that the ledger lists."""


class ReplicaPool:
    """Use it as a context manager, which also keeps the replicas' certificates current."""

    def __init__(self, addresses: Mapping[str, str], credentials: Credentials) -> None:
        """addresses may change with credentials.roster, but must still resolve removed names."""
        self.addresses, self.credentials = addresses, credentials
        self.preferred_replica = next(iter(addresses), "")
        self.channel_options: Sequence[tuple[str, int | str]] = ()
        """For the channels that are opened later."""
        self._exit_stack = AsyncExitStack()
        self._channels: dict[tuple[str, bool], grpc.aio.Channel] = {}
        self._stubs: dict[tuple[str, bool], RingAsyncStub] = {}
        self._demoted_until: dict[str, float] = {}

    @property
    def replica_names(self) -> list[str]:
        """The replicas that serve the ring. Those that are still joining do not."""
        joining_names = self.credentials.roster.replica_set.joining_names
        return [name for name in self.addresses if name not in joining_names]

    async def __aenter__(self) -> Self:
        await self._exit_stack.enter_async_context(
            follow_roster(self.addresses, self._get_channel, self.credentials)
        )
        return self

    async def __aexit__(self, *_: object) -> None:
        try:
            await self._exit_stack.aclose()
        finally:
            await self.close_channels()

    async def close_channels(self) -> None:
        """Cancel the open calls. A later call opens a new connection."""
        channels, self._channels, self._stubs = self._channels, {}, {}
        await asyncio.gather(*(channel.close() for channel in channels.values()))

    def has_failed_connection(self) -> bool:
        failure = grpc.ChannelConnectivity.TRANSIENT_FAILURE
        return any(channel.get_state() is failure for channel in self._channels.values())

    def get_stub(self, replica: str, bulk: bool = False) -> "RingAsyncStub":
        """Return a stub. Bulk transfers use their own connection, so heartbeats never queue."""
        if (replica, bulk) not in self._stubs:
            self._stubs[replica, bulk] = RingStub(self._get_channel(replica, bulk))
        return self._stubs[replica, bulk]

    def _get_channel(self, replica: str, bulk: bool = False) -> grpc.aio.Channel:
        if (replica, bulk) not in self._channels:
            self._channels[replica, bulk] = create_channel(
                self.addresses, self.credentials, replica, self.channel_options
            )
        return self._channels[replica, bulk]

    async def _call(
        self,
        invoke: Callable[["RingAsyncStub"], Awaitable[Result]],
        timeout_seconds: float,
        bulk: bool = False,
        first_replica: str | None = None,
    ) -> Result:
        return await self._try_replicas(
            lambda name: invoke(self.get_stub(name, bulk)), timeout_seconds, bulk, first_replica
        )

    async def _call_with_hedging(
        self, invoke: Callable[["RingAsyncStub"], Awaitable[Result]]
    ) -> Result:
        """Return the first answer. One more replica is called after each failure or hedge delay."""

        async def call_replica(replica: str) -> Result:
            return await invoke(self.get_stub(replica))

        remaining, errors = list(self._order_replicas(self.preferred_replica)), dict[str, str]()
        calls: dict[asyncio.Task[Result], str] = {}
        try:
            while remaining or calls:
                if remaining:
                    replica = remaining.pop(0)
                    calls[asyncio.create_task(call_replica(replica))] = replica
                done, _ = await asyncio.wait(
                    calls, timeout=HEDGE_DELAY_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for call in done:
                    replica = calls.pop(call)
                    try:
                        return call.result()
                    except grpc.aio.AioRpcError as error:
                        errors[replica] = self._handle_error(replica, error)
        finally:
            await cancel_tasks(list(calls))
        raise ClusterUnavailableError(f"no replica answered: {describe(errors)}")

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
                    self.demote_replica(replica)  # The slow link may be this replica's.

        return await self._try_replicas(read_reply, timeout_seconds, bulk=True)

    async def _try_replicas(
        self,
        invoke: Callable[[str], Awaitable[Result]],
        timeout_seconds: float,
        bulk: bool,
        first_replica: str | None = None,
    ) -> Result:
        """Try each replica once, and begin further tries for timeout_seconds.

        One deadline covers all tries. It is timeout_seconds, or if that is less, enough for one
        transfer beside a timeout of every other replica.
        """
        start_time, errors = time.monotonic(), dict[str, str]()
        transfer_seconds = LOAD_TIMEOUT_SECONDS if bulk else CALL_TIMEOUT_SECONDS
        round_seconds = transfer_seconds + (len(self.replica_names) - 1) * CALL_TIMEOUT_SECONDS
        delays = iterate_backoff_delays(FIRST_RETRY_SECONDS, MAX_RETRY_SECONDS)

        def get_remaining_seconds() -> float:
            return start_time + timeout_seconds - time.monotonic()

        with suppress(TimeoutError):
            async with asyncio.timeout(max(timeout_seconds, round_seconds)):
                while True:
                    for replica in self._order_replicas(first_replica or self.preferred_replica):
                        if replica in errors and get_remaining_seconds() <= 0:
                            continue
                        errors.setdefault(replica, "Deadline Exceeded")
                        try:
                            return await invoke(replica)
                        except grpc.aio.AioRpcError as error:
                            errors[replica] = self._handle_error(replica, error)
                    if get_remaining_seconds() <= 0:
                        break
                    await asyncio.sleep(min(next(delays), get_remaining_seconds()))
        raise ClusterUnavailableError(f"no replica answered: {describe(errors)}")

    def _handle_error(self, replica: str, error: grpc.aio.AioRpcError) -> str:
        if error.code() is grpc.StatusCode.PERMISSION_DENIED:
            if any(key == REPLACED_KEY_METADATA for key, _ in error.trailing_metadata() or ()):
                raise ReplacedKeyError(error.details()) from error
            raise PermissionDeniedError(error.details()) from error
        if error.code() in REFUSAL_CODES:
            raise RequestRefusedError(error.details()) from error
        if error.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
            self.demote_replica(replica)
        return describe_call_error(error)

    def demote_replica(self, replica: str) -> None:
        """Try replica last for DEMOTION_SECONDS."""
        self._demoted_until[replica] = time.monotonic() + DEMOTION_SECONDS

    def prefer_replica(self, replica: str) -> None:
        """Try replica first from now on: it is known to be the leader."""
        if replica in self.addresses:  # The signer of an old entry may have been removed.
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
