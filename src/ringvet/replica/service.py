"""The gRPC handlers of a replica, and the function that runs one."""

import asyncio
import resource
from contextlib import AsyncExitStack, suppress
from typing import Any

import grpc
import structlog

from ringvet.concurrency import SharedCall
from ringvet.consortium.config import ReplicaConfig
from ringvet.ledger.entry_log import RepairFailedError
from ringvet.ledger.ledger import LeadershipLostError, LedgerRewoundError, LedgerUnavailableError
from ringvet.ledger.segments import SegmentLostError
from ringvet.protocol.amendments.documents import AmendCharter, Consent, ConsentGiven
from ringvet.protocol.command_effects import ActionRequest, plan_command
from ringvet.protocol.commands import Command
from ringvet.protocol.end_layer_versions import PAGE_CHECKPOINT_COUNT, list_versions
from ringvet.protocol.flag_targets import FlagTargetQuery, FlagTargets, find_flag_targets
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.model_status import (
    ModelQuery,
    ModelStatus,
    RingSummary,
    get_release_statuses,
    summarize_ring,
)
from ringvet.protocol.records import CommandApplied
from ringvet.protocol.rollback_preview import RollbackAction
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Receipt, Verdict
from ringvet.protocol.status import ReplicaStatus
from ringvet.protocol.validation import InvalidRecordError, require
from ringvet.replica.amendments import require_valid_amendment
from ringvet.replica.downloads import DownloadServer
from ringvet.replica.experts.service import ExpertService
from ringvet.replica.following import run_session
from ringvet.replica.full_disk import wait_for_space
from ringvet.replica.handlers import limit_size
from ringvet.replica.leader.coordinator import Coordinator
from ringvet.replica.metrics import export_metrics
from ringvet.replica.node import Replica
from ringvet.replica.recovery import ReplicaLedger, open_ledger
from ringvet.replica.replica_sets import VotersChangedError
from ringvet.replica.snapshot_transfer import create_snapshot_handler
from ringvet.storage.files import DiskFullError
from ringvet.storage.objects import ObjectUnavailableError
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.access import REPLACED_KEY_METADATA, Context, start_reply_stream
from ringvet.transport.channels import MAX_MESSAGE_BYTES, create_server
from ringvet.transport.client import CALL_TIMEOUT_SECONDS, LEDGER_PAGE_SIZE
from ringvet.transport.decoding import MAX_REQUEST_BYTES, DecodingInterceptor
from ringvet.transport.download import ObjectSender
from ringvet.transport.echo import create_echo_handler
from ringvet.transport.ring_pb2_grpc import add_RingServicer_to_server
from ringvet.transport.roster_exchange import create_roster_handler
from ringvet.transport.witnessing import decode_witnessed_entry

logger = structlog.get_logger()

BANK_LEDGER_PAGE_SIZE = 16
"""Small, so that the request rate also limits the bytes that a bank makes a replica send."""
POLL_READ_INTERVAL_SECONDS = 0.1
"""The scorers of all banks poll, and share one linearizable read in each such interval."""
MAX_WITNESS_BYTES = 2 << 20
MEMBERSHIP_TIMEOUT_SECONDS = CALL_TIMEOUT_SECONDS / 2


class RingService(ExpertService):
    """Implements transport/ring.proto."""

    # ruff: noqa: N802  (gRPC fixes the method names)

    def __init__(self, replica: Replica, ledger: ReplicaLedger) -> None:
        super().__init__(replica, ledger)
        self._sender = ObjectSender()
        self._downloads = DownloadServer(replica, self._sender)
        self._shared_catch_up = SharedCall(self._catch_up, POLL_READ_INTERVAL_SECONDS)
        self._ring_summary: RingSummary | None = None
        replica.access.catch_up = self._catch_up

    def _get_coordinator(self) -> Coordinator:
        if self._replica.coordinator is None:
            raise LeadershipLostError("not the leader")
        return self._replica.coordinator

    async def Follow(self, _requests: Any, context: Context) -> None:
        # An old ledger may lack this bank's certificate, and only its entry can expose that.
        async with self._serve(context, Role.BANK, require_membership=False) as identity:
            self._replica.access.register_revocable_call(context, identity)
            if not isinstance(request := await context.read(), messages.FollowRequest):
                return
            data = limit_size(request.hello.witnessed_entry, MAX_WITNESS_BYTES)
            with self._replica.access.count_processor_time(identity):
                if data:
                    self._ledger.record_witness(identity.name, *decode_witnessed_entry(data))
        async with self._serve(context, Role.BANK) as identity:
            if not data:  # That a bank has seen nothing counts only if it is a member.
                self._ledger.record_witness(identity.name, None)
            await start_reply_stream(context)
            await run_session(self._replica, context, identity, request.hello)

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
            try:
                await coordinator.add_verdict(verdict)
            finally:
                await self._confirm_leadership()
        return messages.Empty()

    async def SubmitReceipt(self, request: messages.Json, context: Context) -> messages.Empty:
        async with self._serve(context, Role.REPLICA):
            receipt = Receipt.model_validate_json(limit_size(request.data))
            await self._get_coordinator().add_receipt(receipt)
        return messages.Empty()

    async def PlanCommand(self, request: messages.Json, context: Context) -> messages.Json:
        # An operator whom its own command locked out must still learn that it was applied.
        async with self._serve(context, Role.OPERATOR, require_membership=False) as identity:
            action = ActionRequest.model_validate_json(limit_size(request.data)).action
            await self._catch_up()
            plan = plan_command(self._log.state, action)
            if not plan.is_applied:
                await self._replica.access.require_member(context, identity)
        return messages.Json(data=plan.to_bytes())

    async def PreviewRollback(self, request: messages.Json, context: Context) -> messages.Json:
        async with self._serve(context, Role.OPERATOR):
            action = ActionRequest.model_validate_json(limit_size(request.data)).action
            if not isinstance(action, RollbackAction):
                raise InvalidRecordError(f"{action.type} rolls nothing back")
            await self._catch_up()
            preview = await self._log.preview_rollback(action)
        return messages.Json(data=preview.to_bytes())

    async def FindFlagTargets(self, request: messages.Json, context: Context) -> messages.Json:
        async with self._serve(context, Role.OPERATOR):
            query = FlagTargetQuery.model_validate_json(limit_size(request.data))
            await self._catch_up()
            prefix = self._ledger.log.prefix
            targets = FlagTargets(
                checkpoints=find_flag_targets(self._log.state, query),
                first_index=prefix.length,
                archived_epoch=prefix.length and LedgerEntry.from_bytes(prefix.last_entry).epoch,
            )
        return messages.Json(data=targets.to_bytes())

    async def SubmitCommand(self, request: messages.Json, context: Context) -> messages.Empty:
        async with self._serve(context, Role.OPERATOR) as identity:
            command = Command.model_validate_json(limit_size(request.data))
            self._get_coordinator()
            await self._replica.renewals.wait_until_recorded(identity)
            if isinstance(command.action, AmendCharter):
                await require_valid_amendment(self._log.state, command.action)
            term = self._get_coordinator().term
            try:
                await term.append(CommandApplied(command=command))
            except InvalidRecordError as error:
                await self._catch_up()
                if command.command_id not in self._log.state.command_ids:
                    # The cause is the broken rule, without the index of an entry that never was.
                    raise InvalidRecordError(str(error.__cause__ or error)) from error
        return messages.Empty()

    async def SubmitConsent(self, request: messages.Json, context: Context) -> messages.Empty:
        async with self._serve(context, Role.BANK) as identity:
            consent = Consent.model_validate_json(limit_size(request.data))
            require(consent.signer == identity.name, f"the consent is of {consent.signer!r}")
            self._get_coordinator()
            await self._replica.renewals.wait_until_recorded(identity)
            try:
                await self._get_coordinator().term.append(ConsentGiven(consent=consent))
            except InvalidRecordError as error:
                await self._catch_up()
                amendments = self._log.state.amendments
                is_latest = consent.amendment_id == amendments.latest_id
                if not (
                    is_latest and amendments.has_consented(identity.name, consent.amendment_id)
                ):
                    raise InvalidRecordError(str(error.__cause__ or error)) from error
        return messages.Empty()

    async def Fetch(self, request: messages.FetchRequest, context: Context) -> None:
        async with self._serve(context, Role.BANK, Role.REPLICA) as identity:
            if identity.role is Role.REPLICA and not request.attempt_id:
                read_object = self._replica.store.read_local_object
                try:
                    await self._sender.send_object(request, context, read_object)
                except ObjectUnavailableError as error:
                    await context.abort(grpc.StatusCode.NOT_FOUND, str(error))
                return
            await self._catch_up()
            await start_reply_stream(context)
            if request.attempt_id:
                await self._downloads.serve_feed(request.attempt_id, context, identity)
            else:
                await self._downloads.serve_object(request, context, identity)

    async def GetState(self, _request: messages.Empty, context: Context) -> messages.Json:
        async with self._serve(context, *Role) as identity:
            await self._catch_up()
        with self._replica.access.count_processor_time(identity):
            return messages.Json(data=self._log.serialize_state())

    async def GetModelStatus(self, request: messages.Json, context: Context) -> messages.Json:
        async with self._serve(context, *Role, require_membership=False) as identity:
            await self._shared_catch_up.wait_for_run()
            # A flag suspends its bank, whose scorers must still learn of it.
            member = self._log.state.members.get(identity.name)
            if member and member.status != "removed" and not identity.has_same_key(member.identity):
                context.set_trailing_metadata(((REPLACED_KEY_METADATA, "1"),))
            if not (
                member and member.status == "suspended" and identity.has_same_key(member.identity)
            ):
                await self._replica.access.require_member(context, identity)
            state, last_entry = self._log.state, self._log.last_entry
            if self._ring_summary is None or self._ring_summary.length != state.length:
                self._ring_summary = summarize_ring(state)  # Every scoring bank polls this.
            with self._replica.access.count_processor_time(identity):
                query = ModelQuery.model_validate_json(limit_size(request.data))
                status = ModelStatus(
                    epoch=last_entry.epoch if last_entry else 0,
                    is_from_leader=self._replica.coordinator is not None,
                    ring=self._ring_summary,
                    releases=get_release_statuses(state, query.release_ids),
                )
        return messages.Json(data=status.model_dump_json().encode())

    async def ListEndLayerVersions(
        self, request: messages.CheckpointId, context: Context
    ) -> messages.Json:
        async with self._serve(context, Role.BANK) as identity:
            await self._catch_up()
            with self._replica.access.count_processor_time(identity):
                state = self._log.state
                page = list_versions(state, identity.name, request.id, PAGE_CHECKPOINT_COUNT)
            if page.next_checkpoint_id == request.id:
                raise InvalidRecordError(f"checkpoint {request.id} is not in the ledger")
        return messages.Json(data=page.to_bytes())

    async def GetStatus(self, _request: messages.Empty, context: Context) -> messages.Json:
        # An empty or old ledger may lack the caller, who must still learn what the replica awaits.
        async with self._serve(context, *Role, require_membership=False) as identity:
            access, status = self._replica.access, self._replica.get_status(self._ledger)
            try:
                async with asyncio.timeout(MEMBERSHIP_TIMEOUT_SECONDS):
                    await access.check_membership(context, identity)
            except (LedgerUnavailableError, TimeoutError):
                if identity.role is Role.REPLICA:  # The roster is current without a ledger.
                    await access.require_member(context, identity)
                reason = status.activity.awaiting
                if status.is_ready:
                    reason = f"a current ledger, to check the membership of {identity.name!r}"
                status = ReplicaStatus.create_waiting(status.name, reason)
            if identity.role is Role.BANK:  # It names the archives, and quotes their errors.
                status = status.model_copy(update={"archive": None})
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
            if request.start > self._log.length:
                return reply
            try:
                entries = await self._ledger.read(request.start, limit)
            except SegmentLostError:
                if not request.is_loss_allowed:
                    raise
                return messages.LedgerEntries(is_lost=True)
            for data in entries:
                if (byte_count := byte_count + len(data)) > MAX_MESSAGE_BYTES // 4:
                    break
                reply.entries.append(data)
            await self._replica.access.count_download(identity, reply.ByteSize())
        return reply


def raise_open_file_limit() -> None:
    """Each bank holds several connections, so the usual soft limit of 1,024 is too low."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    except (OSError, ValueError) as error:  # The hard limit may exceed fs.nr_open.
        logger.warning("open_file_limit_not_raised", hard_limit=hard_limit, error=str(error))


async def run_replica(config: ReplicaConfig) -> None:
    """Serve until cancelled."""
    raise_open_file_limit()
    while True:
        try:
            replica = Replica(config)
            await wait_for_space(config)
            # This fetches the peers' rosters, before any caller can connect with a rotated key.
            async with replica.peers:
                await serve_replica(replica)
        except LedgerRewoundError as error:
            logger.error("ledger_rewound", error=str(error))
        except VotersChangedError as error:
            logger.info("voters_changed", detail=str(error))
        except (DiskFullError, RepairFailedError) as error:
            await wait_for_space(config, error)


async def serve_replica(replica: Replica) -> None:
    config, log = replica.config, replica.log
    credentials, access = replica.credentials, replica.access
    max_byte_counts = {
        "Follow": MAX_WITNESS_BYTES + MAX_REQUEST_BYTES,
        "SubmitExpert": log.charter.rules.max_expert_bytes + MAX_REQUEST_BYTES,
        "Train": MAX_MESSAGE_BYTES,
    }
    non_member_roles = {
        "GetModelStatus": list(Role),
        "GetStatus": list(Role),
        "PlanCommand": [Role.OPERATOR],
        "ShowEntry": [Role.OPERATOR],
    }
    interceptor = DecodingInterceptor(access, max_byte_counts, non_member_roles)
    server = create_server(config.bind_address, credentials, [interceptor])

    def get_state() -> RingState | None:
        return log.state if log.length else None

    ledger_context = open_ledger(
        config,
        credentials,
        log.charter,
        server,
        access,
        get_state,
        replica.sessions.has_quorum,
        replica.store.can_write_objects,
        replica.archives or None,
    )
    async with AsyncExitStack() as stack:
        try:
            ledger = await stack.enter_async_context(ledger_context)
        except (DiskFullError, RepairFailedError):
            await server.start()  # gRPC releases bind_address only when a started server stops.
            await server.stop(grace=None)
            raise
        add_RingServicer_to_server(RingService(replica, ledger), server)  # type: ignore[arg-type]
        server.add_generic_rpc_handlers(
            [
                create_echo_handler(access),
                create_roster_handler(access, credentials.roster),
                create_snapshot_handler(access, replica.snapshots),
            ]
        )
        await server.start()
        try:
            with export_metrics(config.metrics_address, replica, ledger):
                await replica.run(ledger)
        finally:
            with suppress(asyncio.CancelledError):
                await server.stop(grace=None)
