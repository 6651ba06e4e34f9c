"""The stream on which a replica sends its roster to every member, at once and at each change."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager, suppress

import grpc
import structlog
from pydantic import ValidationError

from ringvet.concurrency import ChangeNotifier, cancel_tasks, run_for_each
from ringvet.protocol.identity import Role
from ringvet.protocol.voting import get_majority
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.roster import ReplicaRoster
from ringvet.transport.versions import PROTOCOL_PACKAGE

logger = structlog.get_logger()

_SERVICE = f"{PROTOCOL_PACKAGE}.Roster"
_RETRY_INTERVAL_SECONDS = 0.2
_UNPINNED_OPTIONS = [("grpc.client_idle_timeout_ms", 2_000)]
_MAJORITY_TIMEOUT_SECONDS = 3.0
_MINORITY_TIMEOUT_SECONDS = 0.5


def create_roster_handler(access: AccessControl, roster: ReplicaRoster) -> grpc.GenericRpcHandler:
    async def watch(_requests: object, context: Context) -> None:
        # A replica that is behind cannot tell who is a member, and the certificates are public.
        async with access.authorize(context, *Role, require_membership=False):
            while True:
                await context.write(data := roster.to_bytes())
                await roster.changes.wait_until(lambda: roster.to_bytes() != data)

    handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "Watch": grpc.stream_stream_rpc_method_handler(watch)  # The request is never read.
    }
    return grpc.method_handlers_generic_handler(_SERVICE, handlers)


@asynccontextmanager
async def follow_roster(
    addresses: Mapping[str, str],
    get_channel: Callable[[str], grpc.aio.Channel] | None,
    credentials: Credentials,
) -> AsyncIterator[None]:
    """Keep credentials.roster current. Entering waits for the replicas' first answers.

    addresses may change with the roster, and get_channel returns a replica's pinned channel. The
    holder of a rotated key may answer first, so one answer is not enough. If get_channel is None,
    each replica is read once, and no stream stays open.
    """
    has_answered: dict[str, bool] = {}
    changes, quorum = ChangeNotifier(), get_majority(len(addresses))

    async def read_rosters(address: str, channel: grpc.aio.Channel, is_first_only: bool) -> None:
        watch: grpc.aio.UnaryStreamMultiCallable[bytes, bytes]
        watch = channel.unary_stream(f"/{_SERVICE}/Watch")
        call = watch(b"")
        try:
            while isinstance(data := await call.read(), bytes):
                credentials.roster.merge_roster(data)
                has_answered[address] = True
                changes.notify()
                if is_first_only:
                    return
        finally:
            call.cancel()

    async def follow_replica(replica: tuple[str, str]) -> None:
        name, address = replica
        # The replica may have a newer certificate than the roster, so this channel accepts any.
        # Later rosters share the pinned connection, and this one closes instead of being pinged.
        async with create_channel(address, credentials, None, _UNPINNED_OPTIONS) as channel:
            while True:
                try:
                    await read_rosters(address, channel, is_first_only=True)
                    if get_channel is None:
                        await asyncio.Future[None]()
                    else:
                        await read_rosters(address, get_channel(name), is_first_only=False)
                except (grpc.aio.AioRpcError, ValidationError):
                    pass
                except Exception:  # No caller awaits this task, and without it no rotation arrives.
                    logger.exception("roster_watch_failed", address=address)
                has_answered.setdefault(address, False)
                changes.notify()
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    def is_complete() -> bool:
        return has_answered.keys() >= set(addresses.values())

    tasks = [
        asyncio.create_task(
            run_for_each(follow_replica, addresses.items, credentials.roster.changes)
        )
    ]
    try:
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAJORITY_TIMEOUT_SECONDS):
                await changes.wait_until(
                    lambda: is_complete() or sum(has_answered.values()) >= quorum
                )
            async with asyncio.timeout(_MINORITY_TIMEOUT_SECONDS):
                await changes.wait_until(is_complete)
        yield
    finally:
        await cancel_tasks(tasks)
