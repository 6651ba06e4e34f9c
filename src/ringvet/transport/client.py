"""The calls that members make to the ring."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Awaitable
from typing import TYPE_CHECKING
from weakref import WeakValueDictionary

import grpc
import structlog

from ringvet.protocol.command_effects import ActionRequest, CommandPlan
from ringvet.protocol.commands import Action, Command, RotateKey
from ringvet.protocol.end_layer_versions import VersionPage
from ringvet.protocol.identity import parse_certificate
from ringvet.protocol.ledger import LedgerEntry, parse_snapshot
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Attestation, Verdict
from ringvet.protocol.status import ReplicaStatus
from ringvet.protocol.validation import describe_replaced_key
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.credentials import Credentials
from ringvet.transport.download import Download
from ringvet.transport.expert_client import ExpertClient
from ringvet.transport.pool import (
    CALL_TIMEOUT_SECONDS,
    LOAD_TIMEOUT_SECONDS,
    ClusterUnavailableError,
    PermissionDeniedError,
    RequestRefusedError,
    describe,
)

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
LEDGER_PAGE_SIZE = 256
MAX_REPORTED_VERSION_COUNT = 4096


class OutcomeUnknownError(ClusterUnavailableError):
    """A command was sent, and no replica said whether it is in the ledger."""


class _DownloadPausedError(Exception):
    """Ends a call that is repeated from the same offset."""


class RingClient(ExpertClient):
    """Calls whichever replica can answer. Every method is safe to retry."""

    def __init__(self, addresses: dict[str, str], credentials: Credentials) -> None:
        super().__init__(addresses, credentials)
        self.downloads = WeakValueDictionary[str, Download]()
        """The calls of fetch_object in progress, by digest."""

    async def get_status(self, replica: str) -> ReplicaStatus:
        """Return the status of replica. Raises grpc.aio.AioRpcError if it does not answer."""
        stub = self.get_stub(replica)
        reply = await stub.GetStatus(messages.Empty(), timeout=CALL_TIMEOUT_SECONDS)
        return ReplicaStatus.model_validate_json(reply.data)

    async def get_statuses(self) -> dict[str, ReplicaStatus | None]:
        """Return the status of every replica, or None for one that does not answer."""
        results = await asyncio.gather(
            *map(self.get_status, self.replica_names), return_exceptions=True
        )
        return {
            name: result if isinstance(result, ReplicaStatus) else None
            for name, result in zip(self.replica_names, results, strict=True)
        }

    async def get_state(self, timeout_seconds: float = 15.0) -> RingState:
        """Return a state that includes every entry appended before this call."""
        reply = await self._read_large_reply("GetState", messages.Empty(), timeout_seconds)
        return parse_snapshot(messages.Json.FromString(reply).data)

    async def read_entries(
        self, start: int, limit: int = LEDGER_PAGE_SIZE, timeout_seconds: float = 15.0
    ) -> list[LedgerEntry]:
        """Return up to limit entries from index start. The list is empty at the ledger's end."""
        request = messages.LedgerRange(start=start, limit=limit)
        reply = await self._read_large_reply("ReadLedger", request, timeout_seconds)
        return [*map(LedgerEntry.from_bytes, messages.LedgerEntries.FromString(reply).entries)]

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
        return VersionPage.model_validate_json(reply.data)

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
        return CommandPlan.model_validate_json(reply.data)

    async def submit_attestation(self, attestation: Attestation, timeout_seconds: float) -> None:
        request = messages.Json(data=attestation.to_bytes())

        def submit(stub: "RingAsyncStub") -> Awaitable[messages.Empty]:
            method = stub.SubmitVerdict if isinstance(attestation, Verdict) else stub.SubmitReceipt
            return method(request, timeout=CALL_TIMEOUT_SECONDS)

        await self._call(submit, timeout_seconds)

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
        download, errors, loop = Download(), {}, asyncio.get_running_loop()
        self.downloads[digest] = download
        replicas = self._order_replicas(first_replica or self.preferred_replica)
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
                self._demote(replica)
                if download.offset > request.offset or (is_loading and not load_seconds):
                    sources.append((replica, LOAD_TIMEOUT_SECONDS))
            except grpc.aio.AioRpcError as error:
                errors[replica] = self._handle_error(replica, error)
            else:
                if download.hasher.hexdigest() == digest:
                    logger.info("object_fetched", digest=digest, byte_count=download.wire_bytes)
                    return download.data
                errors[replica] = "the data does not match its digest"
                download.restart()
            finally:
                call.cancel()
        raise ClusterUnavailableError(f"no replica served {digest[:16]}: {describe(errors)}")
