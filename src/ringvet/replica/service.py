"""The gRPC handlers of a replica, and the function that runs one."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import Any

import grpc
import structlog
from google.protobuf.message import DecodeError
from pydantic import ValidationError

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import ReplicaConfig, describe_validation_error
from ringvet.model.weights import serialize_weights
from ringvet.protocol.commands import Command
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CommandApplied, ObjectionRaised
from ringvet.protocol.state import Checkpoint
from ringvet.protocol.statements import MAX_STATEMENT_BYTES, Receipt, Verdict
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.coordinator import Coordinator
from ringvet.replica.metrics import export_metrics
from ringvet.replica.node import Replica
from ringvet.replica.recovery import ReplicaLedger, open_ledger
from ringvet.replica.sessions import BankSession
from ringvet.replica.store import STORAGE_ERRORS
from ringvet.storage.entry_log import EntryLogError
from ringvet.storage.files import Buffer
from ringvet.storage.ledger import LeadershipLostError, LedgerRewoundError, LedgerUnavailableError
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import Context, start_reply_stream
from ringvet.transport.channels import MAX_MESSAGE_BYTES, create_server
from ringvet.transport.client import LEDGER_PAGE_SIZE
from ringvet.transport.decoding import DecodingInterceptor
from ringvet.transport.download import send_object
from ringvet.transport.echo import create_echo_handler
from ringvet.transport.ring_pb2_grpc import add_RingServicer_to_server

logger = structlog.get_logger()

BANK_LEDGER_PAGE_SIZE = 16
"""Small, so that the request rate also limits the bytes that a bank makes a replica send."""
MAX_WITNESS_BYTES = 2 << 20
MAX_DETAIL_LENGTH = 500
"""gRPC replaces a status that does not fit in its metadata."""
UNAVAILABLE_ERRORS = (LedgerUnavailableError, LeadershipLostError, EntryLogError, *STORAGE_ERRORS)


class RingService:
    """Implements transport/ring.proto."""

    # ruff: noqa: N802  (gRPC fixes the method names)

    def __init__(self, replica: Replica, ledger: ReplicaLedger) -> None:
        self._replica, self._ledger, self._log = replica, ledger, replica.log
        replica.access.catch_up = self._catch_up

    @asynccontextmanager
    async def _serve(self, context: Context, *roles: Role) -> AsyncIterator[Identity]:
        """Authorise the caller, and turn errors into "refused" or "try another replica"."""
        async with self._replica.access.authorize(context, *roles) as identity:
            try:
                yield identity
            except ValidationError as error:
                detail = describe_validation_error(error)[:MAX_DETAIL_LENGTH]
                await context.abort(grpc.StatusCode.INVALID_ARGUMENT, detail)
            except (InvalidRecordError, DecodeError) as error:
                await context.abort(
                    grpc.StatusCode.INVALID_ARGUMENT, str(error)[:MAX_DETAIL_LENGTH]
                )
            except UNAVAILABLE_ERRORS as error:
                await context.abort(grpc.StatusCode.UNAVAILABLE, str(error))

    def _get_coordinator(self) -> Coordinator:
        if self._replica.coordinator is None:
            raise LeadershipLostError("not the leader")
        return self._replica.coordinator

    async def _catch_up(self) -> None:
        """Make what follows a linearizable read."""
        if not (self._replica.is_ready and self._log.length):
            raise LedgerUnavailableError(self._replica.get_status(self._ledger).activity.describe())
        await self._log.catch_up(self._ledger)

    async def Follow(self, _requests: Any, context: Context) -> None:
        async with self._serve(context, Role.BANK) as identity:
            if not isinstance(request := await context.read(), messages.FollowRequest):
                return
            data = limit_size(request.hello.witnessed_entry, MAX_WITNESS_BYTES)
            with self._replica.access.count_processor_time(identity):
                report_expired = self._ledger.record_witness(
                    identity.name, LedgerEntry.from_bytes(data) if data else None
                )
            await start_reply_stream(context)
            # Ending the stream makes the bank reconnect, and so report its newest entry again.
            await run_until_first_completes(
                self._run_session(context, identity), report_expired.wait()
            )

    async def _run_session(self, context: Context, identity: Identity) -> None:
        if not isinstance(request := await context.read(), messages.FollowRequest):
            return
        # Both ends of a session can make the leader serialise a snapshot.
        with self._replica.access.count_processor_time(identity):
            session = self._replica.sessions.open_session(identity.name, request.ready_row_count)
        try:
            await run_until_first_completes(
                self._read_heartbeats(context, identity, session),
                self._write_events(context, session),
                session.closed.wait(),
            )
        finally:
            with self._replica.access.count_processor_time(identity):
                self._replica.sessions.close_session(session)

    async def _read_heartbeats(
        self, context: Context, identity: Identity, session: BankSession
    ) -> None:
        while isinstance(await context.read(), messages.FollowRequest):
            await self._replica.access.count_request(context, identity)
            self._replica.sessions.record_heartbeat(session)

    async def _write_events(self, context: Context, session: BankSession) -> None:
        while True:
            await context.write(await session.events.get())

    async def Train(self, _requests: Any, context: Context) -> None:
        async with self._serve(context, Role.BANK) as identity:
            if not isinstance(request := await context.read(), messages.TrainRequest):
                return
            await start_reply_stream(context)
            stream, attempt = self._get_coordinator().attempts.stream, self._log.state.attempt
            is_open = attempt is not None and attempt.id == request.attempt_id
            if not (is_open and stream and stream.bank == identity.name and not stream.is_attached):
                raise InvalidRecordError(
                    f"attempt {request.attempt_id} awaits no stream from {identity.name!r}"
                )
            await stream.relay(context)

    async def SubmitVerdict(self, request: messages.Json, context: Context) -> messages.Empty:
        async with self._serve(context, Role.BANK) as identity:
            with self._replica.access.count_processor_time(identity):
                verdict = Verdict.model_validate_json(limit_size(request.data))
            if verdict.signer != identity.name:
                raise InvalidRecordError(
                    f"{identity.name!r} sent the verdict of {verdict.signer!r}"
                )
            coordinator = self._get_coordinator()
            attempt, ballot = self._log.state.attempt, coordinator.attempts.ballot
            if attempt and attempt.id == verdict.attempt_id:
                if ballot is None:
                    raise LeadershipLostError("the ballot is not open yet")
                ballot.add(verdict)
            elif not verdict.assessment.passed:
                await coordinator.term.append(ObjectionRaised(verdict=verdict))
        return messages.Empty()

    async def SubmitReceipt(self, request: messages.Json, context: Context) -> messages.Empty:
        async with self._serve(context, Role.REPLICA):
            receipt = Receipt.model_validate_json(limit_size(request.data))
            ballot = self._get_coordinator().attempts.ballot
            if ballot and ballot.attempt.id == receipt.attempt_id:
                ballot.add(receipt)
        return messages.Empty()

    async def SubmitCommand(self, request: messages.Json, context: Context) -> messages.Empty:
        async with self._serve(context, Role.OPERATOR):
            command = Command.model_validate_json(limit_size(request.data))
            term = self._get_coordinator().term
            try:
                await term.append(CommandApplied(command=command))
            except InvalidRecordError as error:
                await self._catch_up()
                if command.command_id not in self._log.state.command_ids:
                    # The cause is the broken rule, without the index of an entry that never was.
                    raise InvalidRecordError(str(error.__cause__ or error)) from error
        return messages.Empty()

    async def Fetch(self, request: messages.FetchRequest, context: Context) -> None:
        async with self._serve(context, Role.BANK, Role.REPLICA) as identity:
            if identity.role is Role.REPLICA:
                await send_object(request, context, self._replica.store.read_local_object, {})
                return
            await self._catch_up()
            await start_reply_stream(context)
            downloads = self._replica.peers.downloads
            # Otherwise each unread download would keep one more checkpoint in memory.
            await run_until_first_completes(
                send_object(request, context, self._load_servable_object, downloads),
                self._raise_once_unservable(request.digest),
            )

    async def _raise_once_unservable(self, digest: str) -> None:
        while self._get_servable_checkpoint(digest):
            await self._log.changes.wait()

    async def _load_servable_object(self, digest: str) -> Buffer:
        cache = self._replica.store.cache
        if self._get_servable_checkpoint(digest).digest == digest:
            return serialize_weights(await cache.get_weights(digest))
        return (await cache.get_delta(digest)).payload

    def _get_servable_checkpoint(self, digest: str) -> Checkpoint:
        """P3: banks get the window, the releases and the open candidate, and nothing else."""
        for checkpoint in self._log.state.list_servable_checkpoints():
            if digest in (checkpoint.digest, checkpoint.delta_digest):
                return checkpoint
        raise InvalidRecordError(f"object {digest[:16]!r} is pruned, flagged, refused or unknown")

    async def GetState(self, _request: messages.Empty, context: Context) -> messages.Json:
        async with self._serve(context, *Role) as identity:
            await self._catch_up()
        with self._replica.access.count_processor_time(identity):
            return messages.Json(data=self._log.state.model_dump_json().encode())

    async def GetStatus(self, _request: messages.Empty, context: Context) -> messages.Json:
        async with self._serve(context, *Role):
            status = self._replica.get_status(self._ledger)
        return messages.Json(data=status.to_bytes())

    async def ReadLedger(
        self, request: messages.LedgerRange, context: Context
    ) -> messages.LedgerEntries:
        reply = messages.LedgerEntries()
        async with self._serve(context, *Role) as identity:
            if request.start >= self._log.length or not self._replica.is_ready:
                await self._catch_up()
            page_size = BANK_LEDGER_PAGE_SIZE if identity.role is Role.BANK else LEDGER_PAGE_SIZE
            limit, byte_count = min(request.limit, page_size), 0
            start = min(request.start, self._log.length)
            for data in await self._ledger.read(start, limit):
                if (byte_count := byte_count + len(data)) > MAX_MESSAGE_BYTES // 4:
                    break
                reply.entries.append(data)
        return reply


def limit_size(data: bytes, max_byte_count: int = MAX_STATEMENT_BYTES) -> bytes:
    if len(data) > max_byte_count:
        raise InvalidRecordError(
            f"the statement has {len(data):,} bytes; the limit is {max_byte_count:,}"
        )
    return data


async def run_replica(config: ReplicaConfig) -> None:
    """Serve until cancelled."""
    while True:
        try:
            await serve_replica(config)
        except LedgerRewoundError as error:
            logger.error("ledger_rewound", error=str(error))


async def serve_replica(config: ReplicaConfig) -> None:
    replica = Replica(config)
    log = replica.log
    server = create_server(config.bind_address, replica.credentials, [DecodingInterceptor()])
    async with open_ledger(
        config,
        replica.credentials,
        log.charter,
        server,
        replica.access,
        lambda: log.state if log.length else None,
    ) as ledger:
        add_RingServicer_to_server(RingService(replica, ledger), server)  # type: ignore[arg-type]
        server.add_generic_rpc_handlers([create_echo_handler(replica.access)])
        await server.start()
        try:
            with export_metrics(config.metrics_address, log, lambda: replica.get_status(ledger)):
                await replica.run(ledger)
        finally:
            with suppress(asyncio.CancelledError):
                await server.stop(grace=None)
