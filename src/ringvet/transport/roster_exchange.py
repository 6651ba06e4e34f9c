"""The stream on which a replica sends its roster to every member, at once and at each change."""

import asyncio
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, suppress

import grpc
from pydantic import ValidationError

from ringvet.concurrency import ChangeNotifier
from ringvet.protocol.identity import Role
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.roster import CertificateList, ReplicaRoster
from ringvet.transport.versions import PROTOCOL_PACKAGE

_SERVICE = f"{PROTOCOL_PACKAGE}.Roster"
_RETRY_INTERVAL_SECONDS = 0.2
_MAJORITY_TIMEOUT_SECONDS = 3.0
_MINORITY_TIMEOUT_SECONDS = 0.5


def create_roster_handler(access: AccessControl, roster: ReplicaRoster) -> grpc.GenericRpcHandler:
    async def watch(_request: bytes, context: Context) -> None:
        # A replica that is behind cannot tell who is a member, and the certificates are public.
        async with access.authorize(context, *Role, require_membership=False):
            while True:
                await context.write(data := roster.to_bytes())
                await roster.changes.wait_until(lambda: roster.to_bytes() != data)

    handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "Watch": grpc.unary_stream_rpc_method_handler(watch)
    }
    return grpc.method_handlers_generic_handler(_SERVICE, handlers)


@asynccontextmanager
async def follow_roster(
    addresses: Collection[str], credentials: Credentials
) -> AsyncIterator[None]:
    """Keep credentials.roster current. Entering waits for the replicas' first answers.

    The holder of a rotated key may answer first, so one answer is not enough.
    """
    has_answered: dict[str, bool] = {}
    changes = ChangeNotifier()

    async def follow_replica(address: str) -> None:
        # The replica may have a newer certificate than the roster, so this channel accepts any.
        async with create_channel(address, credentials, None) as channel:
            watch: grpc.aio.UnaryStreamMultiCallable[bytes, bytes]
            watch = channel.unary_stream(f"/{_SERVICE}/Watch")
            while True:
                with suppress(grpc.aio.AioRpcError, ValidationError):
                    async for data in watch(b""):
                        certificates = CertificateList.model_validate_json(data).certificates
                        credentials.roster.add_certificates(certificates)
                        has_answered[address] = True
                        changes.notify()
                has_answered.setdefault(address, False)
                changes.notify()
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    def is_complete() -> bool:
        return len(has_answered) == len(addresses)

    tasks = [asyncio.create_task(follow_replica(address)) for address in addresses]
    try:
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAJORITY_TIMEOUT_SECONDS):
                await changes.wait_until(
                    lambda: is_complete() or 2 * sum(has_answered.values()) > len(addresses)
                )
            async with asyncio.timeout(_MINORITY_TIMEOUT_SECONDS):
                await changes.wait_until(is_complete)
        yield
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
