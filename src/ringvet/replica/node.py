"""The replica process: follows the ledger, signs receipts, and leads when elected."""

import asyncio
from contextlib import closing
from functools import partial
from pathlib import Path

import structlog

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_charter
from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.ledger import LeadershipLostError, LedgerUnavailableError
from ringvet.model.codec.delta import compile_codec
from ringvet.model.sessions.optimizer import verify_adam_kernel
from ringvet.model.sessions.preloading import load_step_kernels
from ringvet.model.thread_team import reserve_threads
from ringvet.model.threads import set_thread_count
from ringvet.model.weights import compute_weights_digest, create_initial_weights
from ringvet.protocol import records
from ringvet.protocol.identity import Identity, Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CertificateRenewed, CommandApplied, LedgerRecovered, RunStarted
from ringvet.protocol.state import Attempt
from ringvet.protocol.statements import Receipt
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.archiving.archiver import Archiver
from ringvet.replica.duplicate_processes import DuplicateProcessResolver
from ringvet.replica.experts.files import ExpertFiles
from ringvet.replica.experts.receipts import ExpertReplicator
from ringvet.replica.experts.reviews import ExpertReviewer
from ringvet.replica.experts.submission_queue import SubmissionQueue
from ringvet.replica.fold_snapshot import SnapshotStore
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.coordinator import Coordinator
from ringvet.replica.ledger_archiving import archive_segments_continuously
from ringvet.replica.log import RingLog
from ringvet.replica.lost_objects import list_expert_authors
from ringvet.replica.receipts import ReceiptWriter
from ringvet.replica.recovery import ReplicaLedger
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.renewals import RenewalRecorder
from ringvet.replica.repair import (
    delete_garbage_continuously,
    probe_writes_continuously,
    repair_continuously,
    repair_objects,
    retry_lost_objects,
    scrub_continuously,
)
from ringvet.replica.replica_sets import ReplicaSetFollower
from ringvet.replica.sessions import SessionRegistry
from ringvet.replica.snapshot_transfer import SnapshotFetcher
from ringvet.replica.standby import prepare_continuously
from ringvet.replica.step_probe import StepProbe
from ringvet.replica.store import CheckpointStore
from ringvet.settings import LearningSettings
from ringvet.storage.objects import ObjectStore
from ringvet.transport.access import AccessControl
from ringvet.transport.client import RequestRefusedError
from ringvet.transport.credentials import Credentials
from ringvet.transport.delta_feed import DeltaPrefetch
from ringvet.vetting.policies import create_policy

logger = structlog.get_logger()

RETRY_INTERVAL_SECONDS = 0.1


class Replica:
    def __init__(self, config: ReplicaConfig) -> None:
        self.config = config
        self.credentials = Credentials.load(config.kit_directory, config.state_directory)
        self.name = self.credentials.identity.name
        charter = load_charter(config.kit_directory)
        self.credentials.roster.add_certificates(charter.certificates)
        self._settings_text = charter.settings
        self.settings = LearningSettings.model_validate_json(charter.settings)
        verify_adam_kernel()
        set_thread_count(
            self.settings.model, config.thread_count, self.settings.training.batch_row_count
        )
        reserve_threads()  # Before any tensor operation, such as those of create_policy.
        compile_codec(self.settings.model, is_replica=True)
        model, is_local = self.settings.model, self.settings.turn_kind == "local"
        load_step_kernels(
            model, self.settings.training, config.device, is_bank=False, is_local=is_local
        )
        self.log = RingLog(charter, self.credentials)
        self.access = AccessControl(self._is_member, config.limits)
        self.peers = create_client(config, self.credentials)
        self.archives = open_archives(config)
        objects = ObjectStore(config.state_directory / "objects")
        objects.finish_interrupted_writes()
        self.store = CheckpointStore(
            self.log, objects, self.peers, self.settings.model, self.archives
        )
        self.archiver = Archiver(
            self.log,
            self.store,
            self.peers,
            config.archive,
            lambda: self.settings.training,
            lambda: self._entry_log.prefix.digests,
        )
        self._policy = create_policy(self.settings)
        self.sessions = SessionRegistry(self.log, config.timeouts, self._policy.has_bank_checks)
        self.arbiter = DuplicateProcessResolver(
            self.log, self.sessions, config.timeouts.heartbeat_timeout_seconds
        )
        self._replica_sets = ReplicaSetFollower(self.log, self.store, self.credentials)
        self.renewals = RenewalRecorder(self.log, self.credentials)
        self.coordinator: Coordinator | None = None
        self.expert_files = ExpertFiles(self.log, objects, self.store)
        self.expert_replicator = ExpertReplicator(self.log, self.store, self.peers)
        self.expert_reviewer: ExpertReviewer | None = None
        self.is_ready = self._has_caught_up = False
        self._entry_log: EntryLog
        self._fold_lock = asyncio.Lock()
        """Held while a peer's snapshot replaces the fold, which the running tasks keep."""
        ledger_path = StateLayout(config.state_directory).ledger_path
        self.snapshots = SnapshotStore(
            ledger_path,
            charter.root_certificate,
            self.credentials,
            config.archive.segment_entry_count,
        )
        self._founders = {item.name: item for item in map(parse_certificate, charter.certificates)}
        self._builder = CandidateBuilder(
            self.store, self._policy, self.settings.model, config.device
        )
        self._probe = StepProbe(config, self.settings, self._builder)
        self.log.observers.append(self._observe)

    def _is_member(self, identity: Identity) -> bool:
        founder = self._founders.get(identity.name)
        if identity.role is Role.REPLICA:
            # The roster is never behind the ledger, and is current while this replica catches up.
            roster = self.credentials.roster
            is_replica = founder is not None and founder.role is Role.REPLICA
            if roster.replica_set.revision:
                is_replica = identity.name in roster.replica_set.names
            return is_replica and not roster.is_superseded(identity)
        if not self.log.length:
            return self._is_founder_or_renewal(identity)
        return self.log.state.is_member(identity) or self.log.state.is_renewal(identity)

    def _is_founder_or_renewal(self, identity: Identity) -> bool:
        founder = self._founders.get(identity.name)
        return founder is not None and (identity.has_same_key(founder) or identity.renews(founder))

    def _apply_settings(self) -> None:
        """Follow the ledger's settings. An amendment is enacted only while no attempt is open."""
        if self.log.length and (text := self.log.state.settings) != self._settings_text:
            self._settings_text, self.settings = text, LearningSettings.model_validate_json(text)
            self._builder.apply_settings(self.settings)
            logger.info("settings_adopted", amendment_id=self.log.state.amendments.enacted_id)

    def _observe(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        self._apply_settings()
        if isinstance(entry.record, RunStarted | CommandApplied | CertificateRenewed):
            self.credentials.roster.add_certificates(self.log.fold.replica_certificates)
            self.access.close_revoked_calls()
        if entry.signer != self.name:
            self.peers.prefer_replica(entry.signer)

    def get_status(self, ledger: ReplicaLedger) -> ReplicaStatus:
        reason = ledger.get_wait_reason() or self._replica_sets.get_wait_reason(ledger)
        if write_error := self.store.write_error:
            reason = f"an operator: {write_error}" + (f"; then {reason}" if reason else "")
        if reason:
            activity = Activity(awaiting=reason)
        elif self.coordinator:
            activity = self.coordinator.term.get_activity()
        elif self.is_ready and self.name in ledger.replica_set.joining_names:
            activity = Activity(awaiting=f"`ringvet member promote {self.name}`")
        elif self.is_ready:
            activity = Activity(awaiting="the leader's next entry")
        else:
            activity = Activity(awaiting="the ledger and the checkpoints from its peers")
        return ReplicaStatus(
            name=self.name,
            is_leader=self.coordinator is not None,
            is_ready=self.is_ready and not reason,
            ledger_length=self.log.length,
            epoch=ledger.epoch,
            connected_banks=tuple(self.sessions.list_connected_banks()),
            missing_object_count=len(self.store.missing),
            lost_object_count=len(self.store.lost),
            lost_checkpoint_ids=tuple(self.store.list_lost_checkpoints()),
            lost_expert_banks=tuple(list_expert_authors(self.log.state, self.store.lost))
            if self.store.lost
            else (),
            activity=activity,
            archive=self.archiver.get_status(),
            duplicate_banks=tuple(self.arbiter.list_duplicate_banks()),
            rejected_data_banks=tuple(self.sessions.list_rejected_data_banks()),
            banks_without_rows=tuple(self.sessions.list_banks_without_rows()),
            banks_without_legitimate_rows=tuple(self.sessions.list_banks_without_legitimate_rows()),
            ledger_version=records.LEDGER_VERSION,
            outdated_banks=tuple(self.sessions.list_outdated_banks(records.LEDGER_VERSION)),
            is_requeue_due=bool(self.coordinator and self.coordinator.requeuer.find_due_turn()),
            audit_activity=self.coordinator.get_audit_activity() if self.coordinator else None,
        )

    async def run(self, ledger: ReplicaLedger) -> None:
        with closing(self.snapshots):
            self._entry_log = ledger.log
            ledger.get_snapshot_length = lambda: self.snapshots.length
            ledger.get_prepared_revision = lambda: (
                self._replica_sets.get_prepared_revision() if self.is_ready else 0
            )
            self.log.running_set = ledger.replica_set
            await self._restore_fold(ledger)
            await run_until_first_completes(
                self._follow_ledger(ledger),
                self._take_part(ledger),
                self._follow_roster(),
                self._replica_sets.adopt_continuously(ledger),
                self._replica_sets.raise_once_voters_change(ledger),
            )

    async def _follow_ledger(self, ledger: ReplicaLedger) -> None:
        """Fold every entry. Until this replica has caught up, a peer's snapshot may skip some."""
        fetcher = SnapshotFetcher(self.config, self.credentials, ledger, self.snapshots)

        async def wait_for_source() -> str:
            peer = await fetcher.wait_for_source(self.log)
            return await asyncio.Future[str]() if self._has_caught_up else peer

        while True:
            peer = await run_until_first_completes(
                self.log.follow(ledger, ledger.initial_length),
                self.snapshots.store_continuously(self.log),
                wait_for_source(),
            )
            async with self._fold_lock:
                if (
                    peer
                    and not self._has_caught_up
                    and (path := await fetcher.fetch_snapshot(peer))
                ):
                    await self._restore_fold(ledger, path)

    async def _restore_fold(self, ledger: ReplicaLedger, path: Path | None = None) -> None:
        self.log.fold = fold = await self.snapshots.load(path)
        fold.evidence.fetch_entry = ledger.fetch_entry
        if fold.length:
            self.credentials.roster.add_certificates(fold.replica_certificates)
            self.expert_files.update_retention()
            logger.info("fold_snapshot_loaded", length=fold.length)
        self.access.close_revoked_calls()
        self.log.changes.notify()

    async def _follow_roster(self) -> None:
        roster = self.credentials.roster
        while True:
            if roster.is_superseded(self.credentials.identity):
                logger.error("key_rotated", detail="install the grant and restart this replica")
            self.access.close_revoked_calls()
            self.log.changes.notify()
            await roster.changes.wait()

    async def _take_part(self, ledger: ReplicaLedger) -> None:
        await self._catch_up(ledger)
        async with self._fold_lock:
            self._has_caught_up = True
        self._apply_settings()
        if self.log.length:
            await self.archiver.load_index()
            await repair_objects(
                self.store, self.peers, self.store.list_ancestry(self.log.state.tip.digest)
            )
        self.is_ready = True
        logger.info("replica_ready", ledger_length=self.log.length)
        await run_until_first_completes(
            self._vote(ledger),
            repair_continuously(self.store, self.peers),
            retry_lost_objects(self.store, self.peers),
            scrub_continuously(self.store),
            self.archiver.run(lambda: self.coordinator is not None),
            archive_segments_continuously(
                ledger.log, self.archives, self.config.archive, ledger.get_snapshot_length
            ),
            delete_garbage_continuously(self.store),
            probe_writes_continuously(self.store, ledger.has_unwritable_peer),
        )

    async def _vote(self, ledger: ReplicaLedger) -> None:
        """Sign receipts and lead when elected. A joining replica only copies."""
        if self.name in ledger.replica_set.joining_names:
            await asyncio.Future()
        receipts = ReceiptWriter(
            self.log, self.store, self._policy, self.credentials, self._deliver_receipt
        )
        await run_until_first_completes(
            self._campaign(ledger),
            receipts.run(),
            self._prefetch_deltas(),
            self._probe.probe_continuously(
                self.log, self.store, lambda: self.coordinator, ledger.speed
            ),
            prepare_continuously(
                self.log,
                self.store,
                self._builder.stream_tracker,
                self._policy,
                lambda: self.coordinator is not None,
            ),
            self.expert_replicator.attest_continuously(lambda: self.coordinator is not None),
        )

    async def _prefetch_deltas(self) -> None:
        """As a follower, receive each turn's delta from the leader, and pass it on to banks."""
        log = self.log
        while True:
            attempt = log.state.attempt if log.length else None
            is_training = attempt and attempt.slot and not attempt.candidate
            if attempt and is_training and not self.coordinator and self.peers.replica_names:
                prefetch = DeltaPrefetch(attempt, partial(self.store.offer_artifact, attempt.id))
                self.store.offer_feed(attempt.id, prefetch.feed)
                await run_until_first_completes(
                    self.peers.run_prefetch(prefetch, [self.peers.preferred_replica]),
                    log.wait_until_closed(attempt),
                )
            else:
                await log.changes.wait()

    async def _catch_up(self, ledger: ReplicaLedger) -> None:
        while True:
            try:
                return await self.log.catch_up(ledger)
            except LedgerUnavailableError:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _deliver_receipt(self, receipt: Receipt) -> None:
        if self.coordinator is None:
            await self.peers.submit_attestation(receipt, timeout_seconds=0)
        else:
            try:
                await self.coordinator.add_receipt(receipt)
            except InvalidRecordError as error:
                raise RequestRefusedError(str(error)) from error

    async def _campaign(self, ledger: ReplicaLedger) -> None:
        while True:
            await self.log.changes.wait_until(self._may_lead)
            leadership = await ledger.acquire_leadership()
            logger.info("leadership_acquired")
            term = LeaderContext(
                self.log, leadership, self.sessions, self.config.timeouts, ledger.epoch
            )
            try:
                await run_until_first_completes(
                    self._lead(ledger, term),
                    leadership.wait_until_lost(),
                    self.log.changes.wait_until(lambda: not self._may_lead()),
                )
                logger.warning("leadership_lost")
            except LeadershipLostError as error:
                logger.warning("leadership_lost", error=str(error))
            finally:
                self.coordinator = self.expert_reviewer = None
                await leadership.resign()

    def _may_lead(self) -> bool:
        identity, roster = self.credentials.identity, self.credentials.roster
        is_obsolete = roster.is_superseded(identity) or roster.replica_set.ends_cluster_of(
            self.log.running_set
        )
        if is_obsolete or self.log.is_cluster_ended():
            return False
        if self._replica_sets.is_ledger_behind():
            return True
        if not self.log.length:
            return self._is_founder_or_renewal(identity)
        return self.log.state.is_member(identity) or self.renewals.is_renewal(identity)

    async def _lead(self, ledger: ReplicaLedger, term: LeaderContext) -> None:
        await self._catch_up(ledger)
        is_new_epoch = self.log.last_entry and self.log.last_entry.epoch < term.epoch
        await self._replica_sets.record_restored_set(term)
        await self.renewals.record_own_renewal(term)
        if not self.log.length:
            charter = self.log.charter
            weights = await asyncio.to_thread(
                create_initial_weights, self.settings.model, charter.seed
            )
            digest = await asyncio.to_thread(compute_weights_digest, weights)
            self.store.cache.weights.put(digest, weights)
            is_renewed = self.credentials.identity.renews(self._founders[self.name])
            certificate = self.credentials.certificate_pem if is_renewed else None
            await term.append(
                RunStarted(charter=charter, initial_digest=digest, leader_certificate=certificate)
            )
            await self._replica_sets.record_restored_set(term)
        elif is_new_epoch:
            await term.append(LedgerRecovered())
        self.coordinator = Coordinator(
            term, self._policy, self.log.fold.evidence, self.store, self._builder
        )
        intake = SubmissionQueue(term, self.expert_files, self.config.limits)
        self.expert_reviewer = ExpertReviewer(term, self.sessions, intake, self.expert_replicator)
        await run_until_first_completes(
            self.coordinator.run(),
            self.arbiter.run(),
            self.renewals.record_continuously(term),
            intake.record_continuously(),
            self.expert_reviewer.review_continuously(),
        )
