"""The guard of a replicated ledger: admits this replica's etcd member, and watches over it."""

import asyncio
import time
from collections.abc import Callable, Mapping
from functools import partial

import grpc
import structlog

from ringvet.consortium.config import ReplicaConfig
from ringvet.ledger.entry_log import EntryLog, EntryLogError, is_restored_from_backup
from ringvet.ledger.entry_repair import CopyReader, EntryRepair
from ringvet.ledger.etcd_client import EtcdClient, Term
from ringvet.ledger.etcd_ledger import EtcdLedger, LedgerDivergedError
from ringvet.ledger.etcd_process import DISK_FULL_MESSAGE, is_disk_full
from ringvet.ledger.etcd_quota import QuotaGuard
from ringvet.ledger.etcd_settings import EtcdSettings
from ringvet.ledger.ledger import CorruptEntryError, LedgerUnavailableError
from ringvet.protocol.identity import Identity
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.protocol.voting import get_majority
from ringvet.replica.recovery.admission import (
    PeerStatus,
    Severity,
    Start,
    describe_fork,
    describe_missing_entries,
    format_names,
)
from ringvet.replica.recovery.cluster_switch import mark_member_data
from ringvet.replica.recovery.etcd_supervisor import EtcdSupervisor
from ringvet.replica.recovery.forced import ForcedRecovery, LedgerAbandonedError
from ringvet.replica.recovery.health import HealthMonitor
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import (
    CHECK_INTERVAL_SECONDS,
    START_CHECK_INTERVAL_SECONDS,
    ReplicaLedger,
)
from ringvet.replica.recovery.lineage import read_last_epoch
from ringvet.replica.recovery.peers import JoiningChannels, Peers
from ringvet.replica.recovery.previous_raft_log import PreviousRaftLog
from ringvet.replica.recovery.required_head import RequiredHeadStore
from ringvet.replica.recovery.startup import MemberStartup
from ringvet.replica.recovery.watchdog import MemberWatchdog
from ringvet.replica.recovery.witnesses import Witnesses
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.files import DiskFullError

FAILURE_RETRY_SECONDS = 1.0
CLUSTER_STALL_FACTOR = 5
"""How many heartbeat timeouts a term outlasts while no member of a running majority answers."""
RAFT_TRANSFER_FACTOR = 3
"""For how many heartbeat timeouts a Raft leader stays while most replicas cannot use it."""
STALLED_WRITE_REASON = "etcd to commit a write: check the replicas' disks and the path MTU"

logger = structlog.get_logger()


class ReplicatedLedger(ReplicaLedger):
    _backend: EtcdLedger

    def __init__(
        self,
        config: ReplicaConfig,
        identity: Identity,
        run_id: str,
        log: EntryLog,
        witnesses: Witnesses,
        settings: EtcdSettings,
        clients: Mapping[str, EtcdClient],
        peer_channels: Mapping[str, grpc.aio.Channel],
        has_bank_quorum: Callable[[], bool],
        can_write_objects: Callable[[], bool],
        replica_set: ReplicaSet,
        addresses: Mapping[str, str],
        joining_channels: JoiningChannels,
    ) -> None:
        super().__init__(identity, StateLayout(config.state_directory), log, witnesses)
        self.replica_set, revision = replica_set, replica_set.cluster_revision
        self._cluster_name = f"{run_id}/{revision}" if revision else run_id
        self._replica_names = list(addresses)
        self._timeout_seconds = config.timeouts.heartbeat_timeout_seconds
        self._member = EtcdSupervisor(settings, clients, lambda: self._backend.reported_length)
        self.peers = Peers(
            identity.name, peer_channels, log, self._get_status, self._timeout_seconds, revision
        )
        self._health = HealthMonitor(
            identity.name,
            len(clients),
            log,
            self.peers,
            has_bank_quorum,
            can_write_objects,
            self._timeout_seconds,
        )
        client = clients[identity.name]
        peer_clients = [item for item in clients.values() if item is not client]
        repair = EntryRepair(log, self._list_copy_readers)
        log.repair_entries = repair.repair_in_place
        self._backend = EtcdLedger(
            client,
            peer_clients,
            log,
            identity.name,
            self._may_take_over,
            self.peers.read_entries,
            repair,
            self.peers.adopt_prefix,
        )
        self._required_heads = RequiredHeadStore(self._layout, log, self.peers)
        self._previous_log = PreviousRaftLog(self._layout, log, self.peers)
        self._startup = MemberStartup(
            self._member,
            self.peers,
            witnesses,
            self._layout,
            self._required_heads,
            self._previous_log,
            self._replica_names,
            self._get_status,
        )
        self._quorum = get_majority(len(self._replica_names))
        self._recovery = ForcedRecovery(
            log,
            self.peers,
            settings.data_directory,
            self._previous_log,
            addresses,
            joining_channels,
            self._get_status,
        )
        self._watchdog = MemberWatchdog()
        self._quota_guard = QuotaGuard(client, settings.quota_bytes, self._get_copied_length)
        self._has_quorum = False
        self._stalled_check_count = 0
        """For how many heartbeat timeouts some replica's writes to etcd have failed."""
        self._fork_reason: str | None = None
        """Set while the local log contradicts the peers', and only an operator may give it up."""
        self._is_log_abandoned = False

    def get_wait_reason(self) -> str | None:
        reason = super().get_wait_reason()
        reason = reason and (self._recovery.find_awaited_replicas() or reason)
        if reason and not reason.startswith("an operator") and is_disk_full(self._member.settings):
            return f"an operator: {self._layout.directory}: {DISK_FULL_MESSAGE}; then {reason}"
        if self._health.has_healthier_peer() or self._is_isolated():
            return reason or self._health.find_impairment()
        if self._stalled_check_count >= RAFT_TRANSFER_FACTOR:
            return reason or STALLED_WRITE_REASON
        return reason or self._health.find_storage_outage()

    def has_unwritable_peer(self) -> bool:
        return not all(status.can_write_objects for status in self.peers.list_latest_statuses())

    def _is_isolated(self) -> bool:
        """The ring runs with calls in one direction, from the followers to the leader."""
        if not self._health.is_disconnection_confirmed():
            return False
        if self._backend.leadership:
            return not self._health.has_caller_quorum()
        return not self.peers.has_leader_answered(self._timeout_seconds)

    def _get_status(self) -> PeerStatus:
        leadership, request = self._backend.leadership, self._layout.load_recovery_request()
        return PeerStatus(
            name=self._identity.name,
            public_key=self._identity.public_key,
            process_nonce=self._startup.process_nonce,
            cluster_revision=self.replica_set.cluster_revision,
            prepared_revision=self.get_prepared_revision(),
            epoch=self.epoch,
            founder_nonces=self._startup.founder_nonces,
            requested_epoch=self._find_requested_epoch() if request else None,
            recovery_request=request,
            is_ledger_restored=self._is_ledger_restored(),
            is_log_abandoned=self._is_log_abandoned,
            last_entry_epoch=self._recovery.last_entry_epoch,
            ledger_length=self._log.length,
            first_index=self._log.prefix.length,
            snapshot_length=self.get_snapshot_length(),
            witnessed_length=self._get_witnessed_length(),
            required_head=self._required_heads.get_head(self.epoch),
            is_member_running=self._member.is_running or self._startup.is_announced,
            is_member_failing=bool(self._member.failure or self._fork_reason),
            is_member_unregistered=self._member.is_unregistered,
            has_quorum=self._has_quorum,
            position=self._startup.get_position(),
            position_age_seconds=self._startup.get_position_age_seconds(),
            previous_position=self._previous_log.position,
            is_log_discarded=self._startup.is_log_discarded,
            term=leadership.term if leadership else None,
            reachable_peers=self.peers.list_reachable_names(),
            answering_peers=self.peers.list_answering_names(self._timeout_seconds),
            severity=self._health.get_severity(),
            step_seconds=self.speed.get_step_seconds(),
            can_write_objects=self._health.can_write_objects(),
            is_write_failing=self._backend.is_write_failing(),
        )

    def list_peer_statuses(self) -> list[PeerStatus]:
        return self.peers.list_statuses(epoch=self.epoch)

    def list_prepared_peers(self, revision: int) -> list[str]:
        return self.peers.list_prepared_names(revision)

    def _list_copy_readers(self) -> list[CopyReader]:
        peers = (
            partial(self.peers.read_copies, name) for name in self.peers.list_reachable_names()
        )
        return [self._log.read_copies, *peers, self._backend.client.read_copies]

    def _list_absent_names(self) -> list[str]:
        running = [peer.name for peer in self.list_peer_statuses() if peer.is_member_running]
        return [name for name in self._replica_names if name not in (self._identity.name, *running)]

    def _get_copied_length(self) -> int:
        """Return how many entries a majority of logs hold, or etcd received from this one."""
        statuses = [self._get_status(), *self.list_peer_statuses()]
        length = self._compute_majority_length([item for item in statuses if item.has_quorum])
        return max(self._backend.published_length, length)

    def _compute_majority_length(self, statuses: list[PeerStatus]) -> int:
        lengths = sorted((item.ledger_length for item in statuses), reverse=True)
        return max(lengths[self._quorum - 1 :], default=0)

    def _get_replica_keys(self) -> dict[str, str]:
        peer_keys = {peer.name: peer.public_key for peer in self.peers.list_statuses()}
        return peer_keys | super()._get_replica_keys()

    def _end_term(self, reason: str) -> None:
        self._backend.end_term(reason)

    def _may_take_over(self, term: Term | None, since: float) -> bool:
        if self._wait_reason or not self._has_quorum or self._health.is_disk_blocked:
            return False
        if term is None or term.replica == self._identity.name:
            return True
        peers = self.list_peer_statuses()
        if self.peers.is_term_abandoned(term, since):
            return not self.speed.is_claim_deferred(term, peers)
        is_healthier = self._health.is_healthier_than(term.replica)
        return is_healthier or self.speed.may_replace(term, self._health.get_severity, peers)

    async def _detect_takeover(self) -> None:
        """End a replaced term, which _monitor_member cannot notice while it waits for the disk."""
        while True:
            if self._health.is_disk_blocked and any(
                peer.term and peer.severity < Severity.NO_APPENDS
                for peer in self.list_peer_statuses()
            ):
                self._end_term("another replica took over")
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _replace_isolated_raft_leader(self) -> None:
        """Give up a Raft leadership under which no majority of the replicas can read or write.

        One follower keeps a Raft leader in place, even if the leader is cut off from the rest. So
        do heartbeats on a path that drops large packets, and thus entries.
        """
        failure_count, max_count = 0, RAFT_TRANSFER_FACTOR
        while True:
            previous_length = self._log.length
            await asyncio.sleep(self._timeout_seconds)
            statuses = [self._get_status(), *self.peers.list_latest_statuses()]
            can_majority_read = sum(status.has_quorum for status in statuses) >= self._quorum
            is_connected = self._health.find_disconnection() is None
            is_write_failing = any(status.is_write_failing for status in statuses)
            is_stalled = is_write_failing and self._log.length == previous_length
            self._stalled_check_count = self._stalled_check_count + 1 if is_stalled else 0
            if can_majority_read and is_connected and not is_stalled:
                failure_count, max_count = 0, RAFT_TRANSFER_FACTOR
                continue
            failure_count = failure_count + 1 if await self._member.is_raft_leader() else 0
            if not failure_count and self._log.length > previous_length:
                # No reset: with the fault at every replica, each Raft leader commits a few entries.
                max_count = max(max_count - 1, RAFT_TRANSFER_FACTOR)
            is_link_stable = is_connected or self._health.is_disconnection_confirmed()
            if failure_count < max_count or not is_link_stable:
                continue
            if (not is_connected and not await self._member.can_commit_write()) or (
                is_stalled and await self._member.is_replication_blocked()
            ):
                await self._member.pause_raft_leader()
            elif not can_majority_read:
                await self._member.transfer_raft_leadership()
            else:
                continue
            # A new Raft leader restarts the snapshot of a member that is catching up.
            failure_count, max_count = 0, 2 * max_count

    async def _supervise_backend(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.peers.poll_continuously())
            tasks.create_task(self._health.check_continuously())
            tasks.create_task(self._detect_takeover())
            tasks.create_task(self._replace_isolated_raft_leader())
            tasks.create_task(self._recovery.absence_timer.probe_continuously())
            tasks.create_task(self._recovery.poll_joining_replicas())
            tasks.create_task(self._backend.copy_continuously())
            tasks.create_task(self._quota_guard.check_continuously())
            while True:
                try:
                    await self._run_member(await self._wait_for_admission())
                    while await self._wait_for_disk_space():
                        await self._run_member(Start.RESUME)
                except (OSError, DiskFullError) as error:
                    self._member.failure = str(error)
                except LedgerDivergedError as error:
                    await self._handle_divergence(error)
                self._startup.is_announced = False
                if self._member.failure:
                    self._close(f"an operator: {self._member.failure}")
                    await asyncio.sleep(FAILURE_RETRY_SECONDS)

    async def _handle_divergence(self, error: LedgerDivergedError) -> None:
        """Raise error, which archives the local log, only if a recovery has abandoned that log."""
        is_earlier = await read_last_epoch(self._log) < self.epoch
        if isinstance(error, LedgerAbandonedError) or (
            is_earlier and not is_restored_from_backup(self._log.path)
        ):
            raise error
        self._is_log_abandoned |= is_earlier
        self._fork_reason = describe_fork(f"the peers have another ledger ({error})")
        self._close(self._fork_reason)
        logger.error("ledger_forked", error=str(error))
        await self._member.remove_data("diverged")  # It holds the other ledger's entries.
        await asyncio.sleep(FAILURE_RETRY_SECONDS)

    async def _wait_for_admission(self) -> Start:
        self._backend.reported_length = 0
        await self._startup.record_stop()
        while True:
            if self._recovery.is_pending():
                decision = await self._try_recovery()
            else:
                self._recovery.last_entry_epoch = None
                decision = self._fork_reason or await self._startup.try_admission()
            if isinstance(decision, Start):
                return decision
            if decision:
                self._close(decision)
            await asyncio.sleep(START_CHECK_INTERVAL_SECONDS)

    async def _wait_for_disk_space(self) -> bool:
        """Return whether a member that exited on a full disk may continue without admission.

        It is reported as running meanwhile, so with an unchanged log it equals a paused member.
        While no replica is absent, admission needs no operator. It takes over once there is space,
        or if a peer's member is stopped, since a running member may keep that one from starting.
        """
        position = self._member.full_disk_position
        while position and position.raft_index and not self._recovery.is_pending():
            await asyncio.sleep(FAILURE_RETRY_SECONDS)
            has_space = not is_disk_full(self._member.settings)
            await self._startup.read_position()
            peers = self.list_peer_statuses()
            are_all_present = len(peers) + 1 == len(self._replica_names)
            is_admission_due = has_space or not all(peer.is_member_running for peer in peers)
            if (are_all_present and is_admission_due) or self._member.position != position:
                return False
            if has_space:
                return True
        return False

    async def _try_recovery(self) -> Start | str | None:
        outcome = await self._recovery.try_completion()
        if isinstance(outcome, str):
            return outcome
        self._recovery.last_entry_epoch = None  # No peer may compare its log with a discarded one.
        await self._startup.leave_epoch(outcome)
        if outcome.is_log_abandoned and not is_restored_from_backup(self._log.path):
            # Peers would wait for these entries if a status reported them in the new epoch.
            await asyncio.to_thread(self._layout.save_epoch, outcome.number)
            await self._remove_request()
            raise LedgerAbandonedError(
                f"epoch {outcome.number} abandoned entries of {self._log.path}"
            )
        self._is_log_abandoned = outcome.is_log_abandoned
        # The epoch may predate a request. With every replica present, a needless one loses nothing.
        stopped_count = sum(not peer.has_quorum for peer in self.peers.list_statuses())
        is_founder = self._startup.process_nonce in outcome.founder_nonces
        keeps_request = not is_founder and stopped_count + 1 == len(self._replica_names)
        await self._enter_epoch(outcome.number, keeps_request)
        self._fork_reason = None
        return Start.BOOTSTRAP if self._startup.is_announced else None

    async def _run_member(self, start: Start) -> None:
        await asyncio.to_thread(mark_member_data, self._layout, self.replica_set)
        self._startup.record_start()
        if not self._member.failure:
            self._close("this replica's etcd member to catch up")
        try:
            async with self._member.run(start, f"{self._cluster_name}/{self.epoch}"):
                try:
                    if start is Start.BOOTSTRAP:
                        reach_failpoint("founding.after_member_start")
                    await self._monitor_member()
                finally:
                    self._has_quorum = False
                    self._backend.forget_member()
                    self._close("this replica's etcd member to restart")
        except CorruptEntryError as error:
            logger.error("etcd_data_corrupt", error=str(error))
            await self._member.remove_data("corrupt")

    async def _monitor_member(self) -> None:
        """Return when the member has exited or must be admitted again."""
        start_time = time.monotonic()
        failure_time: float | None = None
        self._watchdog.record_start()
        while self._member.is_running and not self._recovery.is_pending():
            previous_length, is_log_failing = self._log.length, False
            try:
                await self._check_ledger()
                failure_time = None
            except (LedgerUnavailableError, EntryLogError) as error:
                is_log_failing = isinstance(error, EntryLogError)
                failure_time = failure_time or time.monotonic()
                await self._handle_failure(error, seconds := time.monotonic() - failure_time)
                is_overdue = seconds >= CLUSTER_STALL_FACTOR * self._timeout_seconds
                if is_overdue and await self._startup.is_blocking_admission():
                    return
            self._member.record_uptime(time.monotonic() - start_time)
            is_waiting = self._is_behind_quorum() or self._is_starting()
            is_stalled = is_waiting and self._log.length == previous_length
            unreachable = set(self._list_absent_names()) - set(self.peers.list_reachable_names())
            is_probing = self._member.is_probing_peers(len(unreachable))
            is_exempt = is_log_failing or is_probing or self._member.is_paused
            if self._watchdog.check_stall(is_stalled and not is_exempt):
                return
            is_open = self._has_quorum and not self._wait_reason
            await asyncio.sleep(CHECK_INTERVAL_SECONDS if is_open else START_CHECK_INTERVAL_SECONDS)

    def _is_starting(self) -> bool:
        """Return whether the member has no Raft log yet.

        Two empty members that start together can hang before they write one. That must end even
        if no peer has a quorum, since they then keep the other lagging members from starting.
        """
        position = self._member.position
        return not self._has_quorum and not (position and position.raft_index)

    def _is_behind_quorum(self) -> bool:
        """Return whether a quorum of other members has something that this member lacks.

        A member that their quorum needs must keep running, because it could not rejoin them.
        """
        lengths = [peer.ledger_length for peer in self.list_peer_statuses() if peer.has_quorum]
        return len(lengths) >= self._quorum and (
            not self._has_quorum or max(lengths) > self._log.length
        )

    async def _check_ledger(self) -> None:
        # Whatever was seen before a linearizable read must be in its result.
        newest = self._witnesses.get_newest(self.epoch)
        peer_length = self.peers.get_required_length(self.epoch)
        required_length, holder = max(
            (peer_length, "another replica"),
            (newest.entry_index + 1, newest.bank) if newest else (0, ""),
        )
        statuses = [self._get_status(), *self.list_peer_statuses()]
        length = await self._backend.synchronize(self._compute_majority_length(statuses))
        self._has_quorum = True
        self._startup.record_quorum()
        self._member.record_success()
        await self._previous_log.mark_redundant()
        head_conflict = await self._required_heads.verify_log(self.epoch, length)
        head = self._required_heads.get_head(self.epoch)
        if head and head.length > required_length:
            required_length, holder = head.length, "another replica"
        if length < required_length:
            absent = self._list_absent_names()
            self._close(describe_missing_entries(length, required_length, holder, absent))
        elif (
            reason := head_conflict or await self._find_conflict() or self._quota_guard.wait_reason
        ):
            self._close(reason)
        else:
            self._watchdog.record_catch_up()
            self._open()
            peers = self.list_peer_statuses()
            if sum(peer.has_quorum for peer in peers) == len(self._replica_names) - 1:
                await self._backend.trim_entries(min(length, *(p.ledger_length for p in peers)))

    async def _handle_failure(self, error: Exception, duration_seconds: float) -> None:
        if isinstance(error, EntryLogError):
            self._close(f"an operator: {error}")
            return
        self._has_quorum = False
        await self._startup.read_position()
        absent, peers = self._list_absent_names(), self.list_peer_statuses()
        has_majority = len(self._replica_names) - len(absent) >= self._quorum
        # While an election or a slow disk stalls every member, no other replica could lead either.
        is_cluster_stalled = has_majority and not any(peer.has_quorum for peer in peers)
        factor = CLUSTER_STALL_FACTOR if is_cluster_stalled else 0.5
        if duration_seconds >= factor * self._timeout_seconds and not self._member.failure:
            awaited = format_names(absent) or "the other etcd members"
            self._close(f"{awaited}: this replica has no quorum ({error})")
