"""The calls that members make to the ring."""

import asyncio
import random
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Mapping, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

import grpc
import structlog

from ringvet.protocol.amendments.documents import Consent
from ringvet.protocol.command_effects import ActionRequest, CommandPlan
from ringvet.protocol.commands import Action, Command, RotateKey
from ringvet.protocol.end_layer_versions import VersionPage
from ringvet.protocol.flag_targets import FlagTargetQuery, FlagTargets
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry, parse_snapshot
from ringvet.protocol.model_status import ModelQuery, ModelStatus
from ringvet.protocol.rollback_preview import RollbackPreview
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Attestation, Verdict
from ringvet.protocol.status import ReplicaStatus
from ringvet.protocol.validation import describe_replaced_key
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.credentials import Credentials
from ringvet.transport.delta_feed import DeltaPrefetch
from ringvet.transport.download import Download
from ringvet.transport.echo import warm_up_connection
from ringvet.transport.expert_client import ExpertClient
from ringvet.transport.pool import (
    CALL_TIMEOUT_SECONDS,
    LOAD_TIMEOUT_SECONDS,
    REFUSAL_CODES,
    ClusterUnavailableError,
    PermissionDeniedError,
    RequestRefusedError,
    describe,
)
from ringvet.transport.versions import is_version_mismatch

if TYPE_CHECKING:
    from ringvet.transport.ring_pb2_grpc import RingAsyncStub

__all__ = [
    "CALL_TIMEOUT_SECONDS",
    "LOAD_TIMEOUT_SECONDS",
    "ClusterUnavailableError",
    "OutcomeUnknownError",
    "RequestRefusedError",
    "RingClient",
]

logger = structlog.get_logger()

COMMAND_TIMEOUT_SECONDS = 30.0
FEED_START_TIMEOUT_SECONDS = 1.0
FEED_KEEPALIVE_TIMEOUT_SECONDS = 1.5
"""A frozen replica is then replaced during the turn, and not after a stall in the hand-off."""
FEED_STALL_TIMEOUT_SECONDS = 0.5
"""After the seal. It can be short, since the download resumes at the same offset."""
LEDGER_PAGE_SIZE = 256
MAX_REPORTED_VERSION_COUNT = 4096


class OutcomeUnknownError(ClusterUnavailableError):
    """A command was sent, and no replica said whether it is in the ledger."""


class _DownloadPausedError(Exception):
    """Ends a call that is repeated from the same offset."""


async def _read_feed_chunk(
    chunks: AsyncIterator[messages.Chunk], prefetch: DeltaPrefetch
) -> messages.Chunk | None:
    """Return None at the end. Raises TimeoutError if the keepalives stop while the turn trains.

    Afterwards a chunk may be crossing a slow link, and FEED_STALL_TIMEOUT_SECONDS applies.
    """
    reading = asyncio.ensure_future(anext(chunks, None))
    try:
        await asyncio.wait([reading], timeout=FEED_KEEPALIVE_TIMEOUT_SECONDS)
        if not (reading.done() or prefetch.download.offset or prefetch.attempt.candidate):
            raise TimeoutError
        return await reading
    finally:
        reading.cancel()


def _finish_download(download: Download, digest: str) -> memoryview:
    logger.info("object_fetched", digest=digest, byte_count=download.wire_bytes)
    return download.data


class RingClient(ExpertClient):
    """Calls whichever replica can answer. Every method is safe to retry."""

    def __init__(self, addresses: Mapping[str, str], credentials: Credentials) -> None:
        super().__init__(addresses, credentials)
        self._prefetch: DeltaPrefetch | None = None

    async def get_status(self, replica: str) -> ReplicaStatus:
        """Return the status of replica. Raises grpc.aio.AioRpcError if it does not answer."""
        stub = self.get_stub(replica)
        reply = await stub.GetStatus(messages.Empty(), timeout=CALL_TIMEOUT_SECONDS)
        return ReplicaStatus.parse_report(reply.data)

    async def get_statuses(self) -> dict[str, ReplicaStatus | None]:
        """Return the status of every replica, or None for one that does not answer.

        A replica of another protocol version is not ready, and its status names the mismatch.
        """

        async def get_status(replica: str) -> ReplicaStatus:
            try:
                return await self.get_status(replica)
            except grpc.aio.AioRpcError as error:
                if not is_version_mismatch(error):
                    raise
                return ReplicaStatus.create_waiting(replica, f"an operator: {error.details()}")

        names = list(self.addresses)
        results = await asyncio.gather(*map(get_status, names), return_exceptions=True)
        return {
            name: result if isinstance(result, ReplicaStatus) else None
            for name, result in zip(names, results, strict=True)
        }

    async def get_state(self, timeout_seconds: float = 15.0) -> RingState:
        """Return a state that includes every entry appended before this call."""
        reply = await self._read_large_reply("GetState", messages.Empty(), timeout_seconds)
        return parse_snapshot(messages.Json.FromString(reply).data)

    async def get_model_status(self, release_ids: Sequence[int]) -> ModelStatus:
        """Return a status that includes every entry appended before this call."""
        request = messages.Json(data=ModelQuery(release_ids=tuple(release_ids)).to_bytes())
        reply = await self._call_with_hedging(
            lambda stub: stub.GetModelStatus(request, timeout=CALL_TIMEOUT_SECONDS)
        )
        status = ModelStatus.parse_report(reply.data)
        if status.is_from_leader:  # Its event loop is on the path of every training step.
            self.preferred_replica = random.choice(self.replica_names)
        return status

    async def read_entries(
        self, start: int, limit: int = LEDGER_PAGE_SIZE, timeout_seconds: float = 15.0
    ) -> list[LedgerEntry]:
        """Return up to limit entries from index start. The list is empty at the ledger's end."""
        request = messages.LedgerRange(start=start, limit=limit)
        reply = await self.read_ledger_range(request, timeout_seconds)
        return [*map(LedgerEntry.from_bytes, reply.entries)]

    async def read_ledger_range(
        self, request: messages.LedgerRange, timeout_seconds: float = 15.0
    ) -> messages.LedgerEntries:
        reply = await self._read_large_reply("ReadLedger", request, timeout_seconds)
        return messages.LedgerEntries.FromString(reply)

    async def iterate_entries(self, start: int = 0) -> AsyncIterator[LedgerEntry]:
        while entries := await self.read_entries(start):
            start += len(entries)
            for entry in entries:
                yield entry

    async def list_end_layer_versions(self, checkpoint_id: int) -> VersionPage:
        """Return a page of this bank's turns among checkpoint_id and its ancestors."""
        request = messages.CheckpointId(id=checkpoint_id)
        reply = await self._call(
            lambda stub: stub.ListEndLayerVersions(request, timeout=CALL_TIMEOUT_SECONDS), 15.0
        )
        return VersionPage.parse_report(reply.data)

    async def submit_command(
        self, action: Action, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
    ) -> bool:
        """Sign action as an operator and return once it is in the ledger.

        However often this is repeated, the ledger gets action once, unless it was undone since.
        The result is False if action was in the ledger before this call.
        """
        if isinstance(action, RotateKey):
            roster, identity = self.credentials.roster, parse_certificate(action.certificate)
            if roster.is_superseded(identity):
                raise RequestRefusedError(describe_replaced_key(identity))
            if any(map(identity.has_same_key, roster.identities.values())):
                return False  # The ring may be unable to confirm it until that replica has the key.
        try:
            plan = await self._plan_command(action, timeout_seconds)
        except ClusterUnavailableError as error:
            raise ClusterUnavailableError(f"the command was not sent, because {error}") from error
        if plan.is_applied:
            return False
        command = Command.create(
            self.credentials, plan.run_id, command_id=plan.command_id, action=action
        )
        request = messages.Json(data=command.to_bytes())
        try:
            try:
                await self._call(
                    lambda stub: stub.SubmitCommand(request, timeout=CALL_TIMEOUT_SECONDS),
                    timeout_seconds,
                )
            except RequestRefusedError:
                # A command that locks its own sender out also ends the call that submitted it.
                if not (await self._plan_command(action, timeout_seconds)).is_applied:
                    raise
        except ClusterUnavailableError as error:
            raise OutcomeUnknownError(
                "the outcome of the command is unknown: it may be in the ledger, or get there "
                f"later. Run the same command again; it is applied only once. Cause: {error}"
            ) from error
        return True

    async def submit_consent(self, consent: Consent) -> None:
        request = messages.Json(data=consent.to_bytes())
        await self._call(
            lambda stub: stub.SubmitConsent(request, timeout=CALL_TIMEOUT_SECONDS),
            COMMAND_TIMEOUT_SECONDS,
        )

    async def preview_rollback(self, action: Action) -> RollbackPreview:
        request = messages.Json(data=ActionRequest(action=action).to_bytes())
        reply = await self._call(
            lambda stub: stub.PreviewRollback(request, timeout=LOAD_TIMEOUT_SECONDS),
            LOAD_TIMEOUT_SECONDS,
        )
        return RollbackPreview.parse_report(reply.data)

    async def fetch_flag_targets(
        self, query: FlagTargetQuery, timeout_seconds: float
    ) -> FlagTargets | None:
        """Return None if the only replicas that answer have release 0.5.0, which lacks the call."""
        request, error_codes = messages.Json(data=query.to_bytes()), set()

        async def call_replica(stub: "RingAsyncStub") -> FlagTargets:
            try:
                reply = await stub.FindFlagTargets(request, timeout=CALL_TIMEOUT_SECONDS)
            except grpc.aio.AioRpcError as error:
                error_codes.add(error.code())
                raise
            return FlagTargets.parse_report(reply.data)

        with suppress(ClusterUnavailableError):
            return await self._call(call_replica, 0)
        if grpc.StatusCode.UNIMPLEMENTED in error_codes:
            return None
        return await self._call(call_replica, timeout_seconds)

    async def is_command_obsolete(self, action: Action, timeout_seconds: float) -> bool:
        """Return whether submitting action would change nothing, or be refused when planned."""
        try:
            return (await self._plan_command(action, timeout_seconds)).is_applied
        except RequestRefusedError as error:
            return not isinstance(error, PermissionDeniedError)

    async def _plan_command(self, action: Action, timeout_seconds: float) -> CommandPlan:
        request = messages.Json(data=ActionRequest(action=action).to_bytes())
        reply = await self._call(
            lambda stub: stub.PlanCommand(request, timeout=CALL_TIMEOUT_SECONDS), timeout_seconds
        )
        return CommandPlan.parse_report(reply.data)

    async def submit_attestation(self, attestation: Attestation, timeout_seconds: float) -> None:
        request = messages.Json(data=attestation.to_bytes())

        def submit(stub: "RingAsyncStub") -> Awaitable[messages.Empty]:
            method = stub.SubmitVerdict if isinstance(attestation, Verdict) else stub.SubmitReceipt
            return method(request, timeout=CALL_TIMEOUT_SECONDS)

        await self._call(submit, timeout_seconds)

    async def warm_up_connection(self, replica: str, message_bytes: int) -> None:
        """Prepare the connection of a split turn for its first message. A failure is ignored."""
        with suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
            await warm_up_connection(self._get_channel(replica), message_bytes)

    def order_sources(self, first_replica: str | None = None) -> list[str]:
        """Return the replicas in the order in which a download asks them."""
        return [*self._order_replicas(first_replica or self.preferred_replica)]

    async def run_prefetch(self, prefetch: DeltaPrefetch, replicas: Sequence[str]) -> None:
        """Receive a turn's delta from the first of replicas that answers.

        It is kept for fetch_object until this call is cancelled.
        """
        self._prefetch = prefetch
        try:
            for prefetch.replica in replicas:
                if await self._read_feed(prefetch) or prefetch.feed.is_closed:
                    break
            prefetch.feed.close()
            await asyncio.Future()
        finally:
            prefetch.feed.close()
            self._prefetch = None

    async def _read_feed(self, prefetch: DeltaPrefetch) -> bool:
        """Return False if prefetch.replica is unreachable or silent, and has sent no data."""
        request = messages.FetchRequest(attempt_id=prefetch.attempt.id)
        call = self.get_stub(prefetch.replica, bulk=True).Fetch(request)
        try:
            async with asyncio.timeout(FEED_START_TIMEOUT_SECONDS):
                await call.initial_metadata()
            chunks = aiter(call)
            while (chunk := await _read_feed_chunk(chunks, prefetch)) is not None:
                if prefetch.feed.is_closed:
                    break
                prefetch.add_chunk(chunk)
        except TimeoutError:
            self.demote_replica(prefetch.replica)
            return False
        except grpc.aio.AioRpcError as error:
            return prefetch.download.offset > 0 or error.code() in REFUSAL_CODES
        finally:
            call.cancel()
        return True

    async def _take_prefetched_bytes(self, digest: str) -> Download:
        """Return all of the object digest, or its start, which is empty without a prefetch."""
        if (prefetch := self._prefetch) is None or not prefetch.is_sealed_as(digest):
            return Download()
        self._prefetch = None
        if not await prefetch.wait_until_closed(FEED_STALL_TIMEOUT_SECONDS):
            self.demote_replica(prefetch.replica)
        download = prefetch.download
        is_corrupt = download.offset == len(download.data) and not download.has_digest(digest)
        return Download() if is_corrupt else download

    async def fetch_object(
        self,
        digest: str,
        first_replica: str | None = None,
        stall_seconds: float = 3.0,
        *,
        may_read: asyncio.Event | None = None,
    ) -> memoryview:
        """Download an object and verify its digest, resuming on the next replica after a stall.

        A replica that made progress, or is still loading the object, is asked again last. While
        may_read is clear, the call is cancelled, since flow control would admit tens of megabytes.
        """
        download = await self._take_prefetched_bytes(digest)
        if download.offset and download.has_digest(digest):
            return _finish_download(download, digest)
        errors, loop = {}, asyncio.get_running_loop()
        replicas = [*self._order_replicas(first_replica or self.preferred_replica)]
        if self.credentials.identity.role is Role.REPLICA:
            # After a forced recovery, only a joining replica may hold the object.
            replicas += [name for name in self.addresses if name not in replicas]
        sources = deque((replica, 0.0) for replica in replicas)
        while sources:
            if may_read:
                await may_read.wait()
            replica, load_seconds = sources.popleft()
            load_seconds = load_seconds if sources else LOAD_TIMEOUT_SECONDS
            load_deadline, is_loading = loop.time() + load_seconds, False
            request = messages.FetchRequest(digest=digest, offset=download.offset)
            call = self.get_stub(replica, bulk=True).Fetch(request)
            try:
                async with asyncio.timeout(stall_seconds) as deadline:
                    async for chunk in call:
                        if not (is_loading := chunk.object_size == 0):
                            download.append(chunk)
                        is_unfinished = download.offset < chunk.object_size
                        if is_unfinished and may_read and not may_read.is_set():
                            raise _DownloadPausedError
                        if not is_loading or loop.time() < load_deadline:
                            deadline.reschedule(loop.time() + stall_seconds)
            except _DownloadPausedError:
                sources.appendleft((replica, load_seconds))
            except TimeoutError:
                errors[replica] = f"the transfer stalled at byte {download.offset:,}"
                self.demote_replica(replica)
                if download.offset > request.offset or (is_loading and not load_seconds):
                    sources.append((replica, LOAD_TIMEOUT_SECONDS))
            except grpc.aio.AioRpcError as error:
                errors[replica] = self._handle_error(replica, error)
            else:
                if download.has_digest(digest):
                    return _finish_download(download, digest)
                errors[replica] = "the data does not match its digest"
                download.restart()
            finally:
                call.cancel()
        raise ClusterUnavailableError(f"no replica served {digest[:16]}: {describe(errors)}")
