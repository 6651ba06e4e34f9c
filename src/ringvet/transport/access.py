"""Role, membership, stream and rate checks for every call that a replica serves."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, TypeAlias

import grpc
import structlog
from pydantic import PositiveFloat, PositiveInt

from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Identity, Role, parse_certificate
from ringvet.transport.token_bucket import TokenBucket

Context: TypeAlias = "grpc.aio.ServicerContext[Any, Any]"

logger = structlog.get_logger()

SEPARATE_QUOTA_METHODS = ("GetModelStatus", "ListEndLayerVersions")
"""No other method may use up the quota through which scorers learn of flags, and a long list of
end layer versions must not use up that of heartbeats."""
_SHARED_QUOTA = ""
REPLACED_KEY_METADATA = "ringvet-replaced-key"
"""In the trailing metadata of GetModelStatus: the caller is still a member, with another key."""
_ABORT_TIMEOUT_SECONDS = 0.1
_WARNING_INTERVAL_SECONDS = 60.0
_REQUEST_PROCESSOR_SECONDS = 250e-6
"""The work that counts as one request. At the default rate, a bank gets 5% of the event loop."""


class PeerLimits(Document):
    """Limits for each bank, operator and auditor, over all of its connections to one replica.

    The stream and request limits apply to each of SEPARATE_QUOTA_METHODS, and to all other calls.
    """

    max_stream_count: PositiveInt = 32
    requests_per_second: PositiveFloat = 200.0
    burst_request_count: PositiveInt = 1000
    download_bytes_per_second: PositiveFloat = 8e6
    """For each bank, beyond what its work in the ring needs. See replica/downloads.py."""
    burst_download_bytes: PositiveFloat = 1e9
    expert_submissions_per_hour: PositiveFloat = 1.0
    burst_expert_submission_count: PositiveInt = 8


_DEFAULT_LIMITS = PeerLimits()


@dataclass
class _Peer:
    requests: dict[str, TokenBucket]
    """By quota."""
    downloads: TokenBucket
    next_warning_time: float = 0.0
    calls: "dict[asyncio.Task[Any], Context | None]" = field(default_factory=dict)
    """The context is None for a call that has not required membership."""
    quotas: "dict[asyncio.Task[Any] | None, str]" = field(default_factory=dict)
    """The method of each of calls that is of SEPARATE_QUOTA_METHODS."""

    def get_quota(self, task: "asyncio.Task[Any] | None") -> str:
        return self.quotas.get(task, _SHARED_QUOTA)

    def get_request_bucket(self) -> TokenBucket:
        """Return the bucket of the current call."""
        return self.requests[self.get_quota(asyncio.current_task())]

    def count_competing_calls(self) -> int:
        """Return how many open calls share the stream limit of the current call."""
        quota = self.get_quota(asyncio.current_task())
        return sum(self.get_quota(task) == quota for task in self.calls)


_parse_peer_certificate = lru_cache(maxsize=4096)(parse_certificate)


def get_peer_certificate(context: Context) -> str:
    """Return the certificate that TLS verified for this call, without its issuer."""
    (pem,) = context.auth_context()["x509_pem_cert"]
    return pem.decode()


async def start_reply_stream(context: Context) -> None:
    """Call before writing from a task that may be cancelled.

    If the first write, which carries the initial metadata, is cancelled, grpc.aio sends the
    metadata again with the status. That fails, and the caller waits for the status for ever.
    """
    await context.send_initial_metadata(())


def _describe_non_member(identity: Identity) -> str:
    return (
        f"{identity.role} {identity.name!r} is not an active member with this certificate: it is "
        "not admitted yet, suspended or removed, or its key was rotated. Ask the operator."
    )


class AccessControl:
    """Guards the handlers of one server. No limit applies to a replica with its current key."""

    def __init__(
        self, is_member: Callable[[Identity], bool], limits: PeerLimits = _DEFAULT_LIMITS
    ) -> None:
        self.catch_up: Callable[[], Awaitable[None]] | None = None
        """Brings is_member up to date, or raises LedgerUnavailableError."""
        self._is_member = is_member
        self._limits = limits
        self._peers: dict[Identity, _Peer] = {}
        self._closing_tasks: set[asyncio.Task[None]] = set()

    @asynccontextmanager
    async def authorize(
        self, context: Context, *roles: Role, require_membership: bool = True, method: str = ""
    ) -> AsyncIterator[Identity]:
        """Yield the caller's identity, or abort the call. Wrap the whole body of each handler."""
        identity, limits = _parse_peer_certificate(get_peer_certificate(context)), self._limits
        if identity.role not in roles:
            await context.abort(
                grpc.StatusCode.PERMISSION_DENIED,
                f"{identity.name!r} has the role {identity.role}; "
                f"this call requires {' or '.join(roles)}",
            )
        if (peer := self._peers.get(identity)) is None:
            peer = self._peers[identity] = _Peer(
                {
                    quota: TokenBucket(limits.requests_per_second, limits.burst_request_count)
                    for quota in (_SHARED_QUOTA, *SEPARATE_QUOTA_METHODS)
                },
                TokenBucket(limits.download_bytes_per_second, limits.burst_download_bytes),
            )
        task = asyncio.current_task()
        assert task is not None
        if task not in peer.calls:  # DecodingInterceptor has already counted a unary call.
            if method in SEPARATE_QUOTA_METHODS:
                peer.quotas[task] = method
                task.add_done_callback(lambda _: peer.quotas.pop(task, None))
            await self.count_request(context, identity)
            if (
                not self._is_unlimited(identity)
                and peer.count_competing_calls() >= limits.max_stream_count
            ):
                await context.abort(
                    grpc.StatusCode.RESOURCE_EXHAUSTED,
                    f"{identity.name!r} exceeds max_stream_count = {limits.max_stream_count}",
                )
            peer.calls[task] = None
            # The task outlives the handler until the peer has read the reply, which is in memory.
            task.add_done_callback(lambda _: peer.calls.pop(task, None))
        if require_membership:
            await self.require_member(context, identity)
            self.register_revocable_call(context, identity)
        yield identity

    def register_revocable_call(self, context: Context, identity: Identity) -> None:
        """Let a revocation of identity end the current, authorised call."""
        task = asyncio.current_task()
        assert task is not None
        self._peers[identity].calls[task] = context

    @contextmanager
    def count_processor_time(self, identity: Identity) -> Iterator[None]:
        """Count an expensive block, which must not await, against the request rate of a bank."""
        start_time = time.thread_time()
        try:
            yield
        finally:
            if identity.role is Role.BANK:
                seconds = time.thread_time() - start_time
                self._peers[identity].get_request_bucket().add(
                    -seconds / _REQUEST_PROCESSOR_SECONDS
                )

    def get_download_bucket(self, identity: Identity) -> TokenBucket:
        return self._peers[identity].downloads

    async def count_download(self, identity: Identity, byte_count: int) -> None:
        """Wait until a bank's download rate permits a reply of byte_count bytes."""
        if identity.role is not Role.BANK:
            return
        peer, now = self._peers[identity], time.monotonic()
        if peer.downloads.get_token_count() < 0 and now >= peer.next_warning_time:
            logger.warning("downloads_delayed", bank=identity.name)
            peer.next_warning_time = now + _WARNING_INTERVAL_SECONDS
        await peer.downloads.consume(byte_count)

    def get_download_delay_seconds(self) -> float:
        return sum(peer.downloads.waited_seconds for peer in self._peers.values())

    def _is_unlimited(self, identity: Identity) -> bool:
        return identity.role is Role.REPLICA and self._is_member(identity)

    async def require_member(self, context: Context, identity: Identity) -> None:
        """Clients take a denial as final, so a replica that may be behind must not give one."""
        try:
            await self.check_membership(context, identity)
        except LedgerUnavailableError as error:
            await context.abort(
                grpc.StatusCode.UNAVAILABLE,
                f"cannot check the membership of {identity.name!r}: {error}",
            )

    async def check_membership(self, context: Context, identity: Identity) -> None:
        """Abort the call of a non-member. Raises LedgerUnavailableError if that is undecidable."""
        if self.catch_up and not self._is_member(identity):
            await self.catch_up()
        if not self._is_member(identity):
            await context.abort(grpc.StatusCode.PERMISSION_DENIED, _describe_non_member(identity))

    async def count_request(self, context: Context, identity: Identity) -> None:
        """Abort the call if identity exceeds its rate. Call for each unsolicited stream message."""
        if self._is_unlimited(identity):
            return
        bucket, rate = self._peers[identity].get_request_bucket(), self._limits.requests_per_second
        if bucket.get_token_count() < 1:
            await context.abort(
                grpc.StatusCode.RESOURCE_EXHAUSTED,
                f"{identity.name!r} exceeds requests_per_second = {rate:g}",
            )
        bucket.add(-1)

    def close_revoked_calls(self) -> None:
        """End the open calls of peers that are no longer members. Call when membership changes."""
        for identity, peer in self._peers.items():
            for handler, context in [] if self._is_member(identity) else list(peer.calls.items()):
                if context is not None:
                    del peer.calls[handler]
                    task = asyncio.create_task(_close_call(identity, handler, context))
                    self._closing_tasks.add(task)
                    task.add_done_callback(self._closing_tasks.discard)


async def _close_call(identity: Identity, handler: "asyncio.Task[Any]", context: Context) -> None:
    # A peer that has stopped reading blocks the status message, but not the cancellation.
    with suppress(grpc.aio.BaseError, TimeoutError):
        async with asyncio.timeout(_ABORT_TIMEOUT_SECONDS):
            await context.abort(grpc.StatusCode.PERMISSION_DENIED, _describe_non_member(identity))
    handler.cancel()
