"""A bank's view of the ring, from whichever replica leads."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterable, Awaitable, Callable, Mapping
from contextlib import suppress
from pathlib import Path
from time import monotonic

import grpc
import structlog

from ringvet.bank.duplicates import DuplicateGuard
from ringvet.bank.witness import (
    WITNESS_FILE,
    ForkedLedgerError,
    create_witness_request,
    is_witness_contradicted,
    load_witness,
)
from ringvet.concurrency import ChangeNotifier, run_for_each, run_until_first_completes
from ringvet.errors import RingvetError
from ringvet.protocol import records
from ringvet.protocol.amendments.documents import AmendmentEnacted
from ringvet.protocol.checkpoint_archive import CheckpointArchive
from ringvet.protocol.document import compute_digest
from ringvet.protocol.experts.documents import ExpertReview
from ringvet.protocol.identity import Identity
from ringvet.protocol.ledger import LedgerEntry, fold_entry, parse_snapshot
from ringvet.protocol.records import AttemptRefused, CheckpointAccepted
from ringvet.protocol.refusal_causes import REFUSAL_CAUSES
from ringvet.protocol.state import RingState
from ringvet.storage.files import DiskFullError, write_atomically
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import LOAD_TIMEOUT_SECONDS, ClusterUnavailableError, RingClient
from ringvet.transport.versions import describe_call_error
from ringvet.transport.witnessing import encode_witnessed_entry

logger = structlog.get_logger()

RequestSender = Callable[[messages.FollowRequest], Awaitable[None]]

RECONNECT_INTERVAL_SECONDS = 0.2
LOCKED_OUT_INTERVAL_SECONDS = 2.0
LOCKED_OUT_CODES = (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNIMPLEMENTED)


class RingView:
    """Folds the entries that the leader sends while this bank is needed.

    The bank is also a witness: it keeps the newest entry that it has seen, shows it to every
    replica, and refuses a ledger that does not contain it.
    """

    def __init__(self, client: RingClient, state_directory: Path) -> None:
        self.changes = ChangeNotifier()
        self.state: RingState | None = None
        self.leader: str | None = None
        """The replica that is sending entries, or None while this bank is idle."""
        self.has_lost_leader = False
        """Whether leader became None through a failure, while the bank was still needed."""
        self.announced_epoch = 0
        """The epoch that a leader sent last. Unlike epoch, it changes while this bank is idle."""
        self.settings_digest: str | None = None
        """Of the ring's learning settings as last seen or announced, also while idle."""
        self.settings_report_count = 0
        self.snapshot_count = 0
        self.context = b""
        self.expert_reviews: dict[str, ExpertReview] = {}
        """The reviews that await this bank's verdict, by the replica that assigned them."""
        self.connected_replicas: set[str] = set()
        """Those with an open stream, on which this bank has reported that it is ready."""
        self.turn_counts = Counter[str]()
        """This bank's turns whose decision this process saw: "accepted", or by RefusalReason."""
        self._senders: set[str] = set()
        """The replicas that have sent a snapshot and may still lead. Their terms are unordered."""
        self._heartbeat_intervals: dict[str, float] = {}
        """The seconds between unprompted heartbeats, by the replica that asked. 0 means none."""
        self._event_times: dict[str, float] = {}
        self._client = client
        self._data_status = messages.FollowRequest()
        self._has_data, self._data_changes = asyncio.Event(), ChangeNotifier()
        self._guard, self._is_ready = DuplicateGuard(state_directory), asyncio.Event()
        self._witness_path = state_directory / WITNESS_FILE
        self._witness = load_witness(self._witness_path)
        self._stored_witness = self._witness
        self._witness_lock = asyncio.Lock()
        self._has_new_decision = asyncio.Event()

    @property
    def epoch(self) -> int:
        """0 until an operator forces a recovery. Read it only once state is set."""
        assert self._witness is not None
        return self._witness.epoch

    async def wait_for_next_epoch(self) -> None:
        """Return once an operator has forced a recovery. Call only once state is set."""
        epoch = self.epoch
        await self.changes.wait_until(lambda: self.epoch > epoch)

    async def watch_announced_epoch(self, on_change: Callable[[], None]) -> None:
        """Call on_change each time that announced_epoch takes a new value, until cancelled."""
        epoch = 0
        while True:
            if epoch != self.announced_epoch:
                epoch = self.announced_epoch
                on_change()
            await self.changes.wait()

    def observe_settings(self, digest: str) -> None:
        self.settings_digest = digest
        self.settings_report_count += 1
        self.changes.notify()

    def announce_readiness(
        self,
        row_count: int,
        is_file_rejected: bool = False,
        has_only_fraud_rows: bool = False,
        batch_row_counts: Mapping[int, int] | None = None,
    ) -> None:
        """Until the first call, the bank is a witness only. Call again when a value changes."""
        self._data_status = messages.FollowRequest(
            ready_row_count=row_count,
            is_data_file_rejected=is_file_rejected,
            has_only_fraud_rows=has_only_fraud_rows,
            batch_row_counts=batch_row_counts,
        )
        self._data_changes.notify()
        self.changes.notify()  # A bank that had no rows may now owe a verdict.
        self._has_data.set()

    async def run(self) -> None:
        client = self._client
        followers = run_for_each(
            self._follow_until_removed,
            lambda: client.replica_names,
            client.credentials.roster.changes,
        )
        await run_until_first_completes(self._store_decisions(), self._set_ready(), followers)

    async def _follow_until_removed(self, replica: str) -> None:
        try:
            await self._follow_forever(replica)
        finally:
            self._set_idle(replica, is_disconnected=True)

    async def _set_ready(self) -> None:
        """Never returns. Raises DuplicateProcessError for a refused copy with stale end layers."""
        await self._has_data.wait()
        await self._guard.check_end_layers(self._client)
        self._is_ready.set()
        await asyncio.Future()

    async def _store_decisions(self) -> None:
        while True:
            await self._has_new_decision.wait()
            self._has_new_decision.clear()
            try:
                await self.store_witness()
            except DiskFullError as error:
                logger.error("witness_not_stored", error=str(error))

    async def store_witness(self) -> None:
        """Make the newest entry seen durable. Call before acting on it irreversibly."""
        async with self._witness_lock:
            if (witness := self._witness) and witness is not self._stored_witness:
                data = witness.compute_hash().encode() + b"\n" + witness.to_bytes()
                await asyncio.to_thread(write_atomically, self._witness_path, data)
                self._stored_witness = witness

    async def _follow_forever(self, replica: str) -> None:
        previous_error = None
        while True:
            delay, message = RECONNECT_INTERVAL_SECONDS, "the replica closed the stream"
            identity = self._client.credentials.roster.identities.get(replica)
            try:
                await run_until_first_completes(
                    self._follow(replica, is_pinned=identity is not None),
                    self._raise_once_rotated(replica, identity),
                )
            except grpc.aio.AioRpcError as error:
                if error.code() is grpc.StatusCode.ALREADY_EXISTS:
                    raise self._guard.record_refusal(str(error.details())) from None
                message = f"{error.code().name}: {describe_call_error(error)}"
                if error.code() in LOCKED_OUT_CODES:
                    delay = LOCKED_OUT_INTERVAL_SECONDS
            except RingvetError as error:
                message = str(error)
            if message != previous_error:
                logger.warning("replica_disconnected", replica=replica, error=message)
            previous_error = message
            self._set_idle(replica, is_disconnected=True)
            await asyncio.sleep(delay)

    async def _raise_once_rotated(self, replica: str, identity: Identity | None) -> None:
        roster = self._client.credentials.roster
        await roster.changes.wait_until(lambda: roster.identities.get(replica) != identity)
        raise ClusterUnavailableError("the replica has a new certificate")

    async def _follow(self, replica: str, is_pinned: bool) -> None:
        call = self._client.get_stub(replica).Follow()
        write_lock = asyncio.Lock()

        async def send_request(request: messages.FollowRequest) -> None:
            async with write_lock:  # gRPC permits one outstanding write for each call.
                await call.write(request)

        try:
            await call.wait_for_connection()
            data = self._witness and encode_witnessed_entry(self._witness, self._client.credentials)
            hello = messages.Hello(
                witnessed_entry=data or b"",
                process_id=self._guard.process_id,
                ledger_version=records.LEDGER_VERSION,
            )
            await call.write(messages.FollowRequest(hello=hello))
            if not is_pinned:  # The roster's arrival ends this call, which would abort a turn.
                await call.code()
            await run_until_first_completes(self._is_ready.wait(), call.code())
            data_status = self._data_status
            if not call.done():
                await call.write(data_status)
                self.connected_replicas.add(replica)
            await run_until_first_completes(
                self._handle_events(replica, call, send_request),
                self._report_data_status(replica, send_request, data_status),
            )
        except asyncio.InvalidStateError:
            await call.read()  # A write to a finished call hides its status, which a read raises.
        finally:
            self.connected_replicas.discard(replica)
            call.cancel()

    async def _handle_events(
        self, replica: str, events: AsyncIterable[messages.FollowEvent], send_request: RequestSender
    ) -> None:
        async for event in events:
            self._event_times[replica] = monotonic()
            match event.WhichOneof("kind"):
                case "heartbeat":
                    if self.leader is None and replica in self._senders:
                        self.leader = replica
                        self.changes.notify()
                    await send_request(self._data_status)
                case "heartbeat_interval_seconds":
                    self._heartbeat_intervals[replica] = event.heartbeat_interval_seconds
                    self._data_changes.notify()
                case "probe":
                    keys = self._guard.list_stored_versions()
                    versions = messages.EndLayerVersions(
                        attempt_ids=[attempt_id for attempt_id, _ in keys],
                        checksum_prefixes=[prefix for _, prefix in keys],
                    )
                    await send_request(messages.FollowRequest(end_layer_versions=versions))
                case "snapshot":
                    await self._load_snapshot(replica, event.snapshot)
                case "entry" if replica in self._senders:
                    self._fold_entry(LedgerEntry.from_bytes(event.entry))
                case "expert_review":
                    review = ExpertReview.model_validate_json(event.expert_review)
                    self.expert_reviews[replica] = review
                    self.changes.notify()
                case "epoch":
                    self.announced_epoch = event.epoch
                    self.changes.notify()
                case "settings_digest":
                    self.observe_settings(event.settings_digest)
                case "idle":
                    self._set_idle(replica)

    async def _report_data_status(
        self, replica: str, send_request: RequestSender, reported_status: messages.FollowRequest
    ) -> None:
        """Send the status when it changes, and at replica's heartbeat interval. Never returns."""
        intervals = self._heartbeat_intervals
        with suppress(asyncio.InvalidStateError):  # _handle_events raises a finished call's status.
            while True:
                if self._data_status is reported_status:
                    await self._data_changes.wait(intervals.get(replica) or None)
                if self._data_status is not reported_status or intervals.get(replica):
                    await send_request(reported_status := self._data_status)
        await asyncio.Future()

    async def _load_snapshot(self, replica: str, snapshot: messages.Snapshot) -> None:
        state = parse_snapshot(snapshot.state)
        last_entry = LedgerEntry.from_bytes(snapshot.last_entry)
        if (witness := self._witness) and witness.epoch >= last_entry.epoch:
            is_contradicted = last_entry != witness
            if witness.index < last_entry.index:
                request = create_witness_request(witness)
                stub = self._client.get_stub(replica)
                # The reply can queue behind a later snapshot on the same connection.
                reply = await stub.ReadLedger(request, timeout=LOAD_TIMEOUT_SECONDS)
                is_contradicted = is_witness_contradicted(witness, reply)
            if is_contradicted:
                raise ForkedLedgerError(
                    f"the ledger of {replica} (run {state.run_id}, {state.length} entries) lacks "
                    f"entry {witness.index} of run {witness.run_id} in {self._witness_path}"
                )
            if self._witness.index > last_entry.index:
                raise ForkedLedgerError(f"{replica} was replaced as leader")
        logger.info("snapshot_loaded", length=state.length, head_hash=state.head_hash)
        self._senders.add(replica)
        # A deposed leader sends snapshots for a moment, even with its successor's entries.
        self.leader = last_entry.signer if last_entry.signer in self._senders else replica
        self.snapshot_count += 1
        # A successor's first snapshot ends with an entry of its predecessor, which may be frozen.
        interval = self._heartbeat_intervals.get(self.leader)
        is_silent = interval and monotonic() - self._event_times[self.leader] > 3 * interval
        self._client.prefer_replica(replica if is_silent else self.leader)
        self._guard.record_admission()
        self._advance(state, last_entry)

    def _fold_entry(self, entry: LedgerEntry) -> None:
        if self.state and entry.index < self.state.length:
            return  # Another sender was faster.
        attempt = self.state.find_attempt(entry.record) if self.state else None
        state = fold_entry(self.state, entry)
        state.archive = CheckpointArchive()  # As in a snapshot, so that it does not grow.
        name = self._client.credentials.identity.name
        is_own = attempt and attempt.slot and attempt.slot.bank == name
        if is_own and isinstance(entry.record, CheckpointAccepted):
            self.turn_counts["accepted"] += 1
        if is_own and isinstance(record := entry.record, AttemptRefused):
            self.turn_counts[record.reason] += 1
            logger.warning(
                "turn_refused",
                attempt_id=record.attempt_id,
                reason=record.reason,
                cause=REFUSAL_CAUSES[record.reason],
                detail=record.detail,
            )
        if entry.signer in self._senders:
            # No other sender's snapshot had this entry, so each of them led before its signer.
            self.leader, self._senders = entry.signer, {entry.signer}
            self._client.prefer_replica(entry.signer)
            if self._witness and self._witness.signer != entry.signer:
                # The deposed leader may be frozen, and a download from it would stall.
                self._client.demote_replica(self._witness.signer)
        logger.info(
            "entry_applied", index=entry.index, type=entry.record.type, hash=state.head_hash
        )
        self._advance(state, entry)

    def _advance(self, state: RingState, entry: LedgerEntry) -> None:
        if state is not self.state or isinstance(entry.record, AmendmentEnacted):
            self.observe_settings(compute_digest(state.settings.encode()))
        self.state, self._witness = state, entry
        if state.attempt:
            self.context = state.attempt.opening.context
        if not state.attempt or isinstance(entry.record, CheckpointAccepted):
            self._has_new_decision.set()
        self.changes.notify()

    def _set_idle(self, replica: str, is_disconnected: bool = False) -> None:
        self._senders.discard(replica)
        self._heartbeat_intervals.pop(replica, None)
        if self.leader == replica:
            self.leader, self.has_lost_leader = None, is_disconnected
            self.changes.notify()
