"""The call with which an operator shows a replica the entry of its newest acknowledged command."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager, suppress

import grpc

from ringvet.concurrency import cancel_tasks, run_for_each
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.validation import InvalidRecordError
from ringvet.transport.access import AccessControl, Context
from ringvet.transport.channels import create_channel
from ringvet.transport.credentials import Credentials
from ringvet.transport.versions import PROTOCOL_PACKAGE

_SERVICE = f"{PROTOCOL_PACKAGE}.Witness"
_FIRST_ANSWER_TIMEOUT_SECONDS = 1.0
_REPEAT_INTERVAL_SECONDS = 1.0


def encode_witnessed_entry(entry: LedgerEntry, credentials: Credentials) -> bytes:
    """Return entry and the certificate of its signer, which an old disk may lack."""
    certificate = credentials.roster.find_signer_certificate(entry) or ""
    return entry.to_bytes() + b"\n" + certificate.encode()


def decode_witnessed_entry(data: bytes) -> tuple[LedgerEntry, str]:
    """Return the entry and the unverified certificate. Raises InvalidRecordError."""
    line, _, certificate = data.partition(b"\n")
    return LedgerEntry.from_bytes(line), certificate.decode(errors="replace")


def create_witness_handler(
    access: AccessControl, record_witness: Callable[[str, LedgerEntry, str], None]
) -> grpc.GenericRpcHandler:
    async def show_entry(request: bytes, context: Context) -> bytes:
        # An old ledger may lack this operator's admission, and a replica has signed the entry.
        async with access.authorize(context, Role.OPERATOR, require_membership=False) as identity:
            try:
                record_witness(identity.name, *decode_witnessed_entry(request))
            except InvalidRecordError as error:
                await context.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
            return b""

    handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "ShowEntry": grpc.unary_unary_rpc_method_handler(show_entry)
    }
    return grpc.method_handlers_generic_handler(_SERVICE, handlers)


@asynccontextmanager
async def show_entry_continuously(
    addresses: Mapping[str, str], credentials: Credentials, entry: LedgerEntry
) -> AsyncIterator[None]:
    """Show entry to every replica, including those that start before the block ends."""
    has_answer = asyncio.Event()

    async def show_to_replica(name: str) -> None:
        async with create_channel(addresses, credentials, name) as channel:
            show: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes]
            show = channel.unary_unary(f"/{_SERVICE}/ShowEntry")
            while True:
                with suppress(grpc.aio.AioRpcError):  # The caller's own calls report failures.
                    await show(encode_witnessed_entry(entry, credentials), wait_for_ready=True)
                has_answer.set()
                await asyncio.sleep(_REPEAT_INTERVAL_SECONDS)

    tasks = [
        asyncio.create_task(
            run_for_each(show_to_replica, addresses.keys, credentials.roster.changes)
        )
    ]
    try:
        with suppress(TimeoutError):
            await asyncio.wait_for(has_answer.wait(), _FIRST_ANSWER_TIMEOUT_SECONDS)
        yield
    finally:
        await cancel_tasks(tasks)
