"""The replica process: follows the ledger, signs receipts, and leads when elected."""

import asyncio

import structlog

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_charter
from ringvet.model.delta import compile_codec
from ringvet.model.thread_team import reserve_threads
from ringvet.model.threads import set_thread_count
from ringvet.model.weights import compute_weights_digest, create_initial_weights
from ringvet.protocol.identity import Identity, Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CertificateRenewed, CommandApplied, LedgerRecovered, RunStarted
from ringvet.protocol.state import Attempt
from ringvet.protocol.statements import Receipt
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.arbiter import ProcessArbiter
from ringvet.replica.candidates import CandidateBuilder
from ringvet.replica.coordinator import Coordinator
from ringvet.replica.experts.files import ExpertFiles
from ringvet.replica.experts.intake import ExpertIntake
from ringvet.replica.experts.receipts import ExpertReplicator
from ringvet.replica.experts.reviews import ExpertReviewer
from ringvet.replica.fold_snapshot import load_fold, store_snapshots
from ringvet.replica.log import RingLog
from ringvet.replica.lost_objects import list_expert_authors
from ringvet.replica.receipts import ReceiptWriter
from ringvet.replica.recovery import ReplicaLedger
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.renewals import RenewalRecorder
from ringvet.replica.repair import (
    probe_writes_continuously,
    repair_continuously,
    repair_objects,
    retry_lost_objects,
    scrub_continuously,
)
from ringvet.replica.sessions import SessionRegistry
from ringvet.replica.store import CheckpointStore
from ringvet.replica.term import Term
from ringvet.storage.ledger import LeadershipLostError, LedgerUnavailableError
from ringvet.storage.objects import ObjectStore
from ringvet.transport.access import AccessControl
from ringvet.transport.client import RequestRefusedError
from ringvet.transport.credentials import Credentials
from ringvet.vetting.policies import create_policy
from ringvet.vetting.settings import LearningSettings

logger = structlog.get_logger()

RETRY_INTERVAL_SECONDS = 0.1


class Replica:
    def __init__(self, config: ReplicaConfig) -> None:
        self.config = config
        self.credentials = Credentials.load(config.kit_directory, config.state_directory)
        self.name = self.credentials.identity.name
        charter = load_charter(config.kit_directory)
        self.credentials.roster.add_certificates(charter.certificates)
        self.settings = LearningSettings.model_validate_json(charter.settings)
        set_thread_count(
            self.settings.model, config.thread_count, self.settings.training.batch_row_count
        )
        reserve_threads()  # Before any tensor operation, such as those of create_policy.
        compile_codec(self.settings.model, is_replica=True)
        self.log = RingLog(charter, self.credentials)
        self.access = AccessControl(self._is_member, config.limits)
        self.peers = create_client(config, self.credentials)
        objects = ObjectStore(config.state_directory / "objects")
        objects.finish_interrupted_writes()
        self.store = CheckpointStore(self.log, objects, self.peers, self.settings.model)
        self._policy = create_policy(self.settings)
        self.sessions = SessionRegistry(self.log, config.timeouts, self._policy.has_bank_checks)
        self.arbiter = ProcessArbiter(
            self.log, self.sessions, config.timeouts.heartbeat_timeout_seconds
        )
        self.renewals = RenewalRecorder(self.log, self.credentials)
        self.coordinator: Coordinator | None = None
        self.expert_files = ExpertFiles(self.log, objects, self.store)
        self.expert_replicator = ExpertReplicator(self.log, self.store, self.peers)
        self.expert_reviewer: ExpertReviewer | None = None
        self.is_ready = False
        self._ledger_path = StateLayout(config.state_directory).ledger_path
        self._founders = {item.name: item for item in map(parse_certificate, charter.certificates)}
        self._builder = CandidateBuilder(
            self.store, self._policy, self.settings.model, config.device
        )
        self.log.observers.append(self._observe)

    def _is_member(self, identity: Identity) -> bool:
        founder = self._founders.get(identity.name)
        if identity.role is Role.REPLICA:
            # The roster is never behind the ledger, and is current while this replica catches up.
            is_replica = founder is not None and founder.role is Role.REPLICA
            return is_replica and not self.credentials.roster.is_superseded(identity)
        if not self.log.length:
            return self._is_founder_or_renewal(identity)
        return self.log.state.is_member(identity) or self.log.state.is_renewal(identity)

    def _is_founder_or_renewal(self, identity: Identity) -> bool:
        founder = self._founders.get(identity.name)
        return founder is not None and (identity.has_same_key(founder) or identity.renews(founder))

    def _observe(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        if isinstance(entry.record, RunStarted | CommandApplied | CertificateRenewed):
            self.credentials.roster.add_certificates(self.log.fold.replica_certificates)
            self.access.close_revoked_calls()
        if entry.signer != self.name:
            self.peers.prefer_replica(entry.signer)

    def get_status(self, ledger: ReplicaLedger) -> ReplicaStatus:
        reason = ledger.get_wait_reason()
        if write_error := self.store.write_error:
            reason = f"an operator: {write_error}" + (f"; then {reason}" if reason else "")
        if reason:
            activity = Activity(awaiting=reason)
        elif self.coordinator:
            activity = self.coordinator.term.get_activity()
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
            duplicate_banks=tuple(self.arbiter.list_duplicate_banks()),
            rejected_data_banks=tuple(self.sessions.list_rejected_data_banks()),
            banks_without_rows=tuple(self.sessions.list_banks_without_rows()),
            banks_without_legitimate_rows=tuple(self.sessions.list_banks_without_legitimate_rows()),
            is_requeue_due=bool(self.coordinator and self.coordinator.requeuer.find_due_turn()),
            audit_activity=self.coordinator.get_audit_activity() if self.coordinator else None,
        )

    async def run(self, ledger: ReplicaLedger) -> None:
        await self._restore_fold(ledger)
        await run_until_first_completes(
            self.log.follow(ledger, ledger.initial_length),
            self._take_part(ledger, self.log.length),
            self._follow_roster(),
        )

    async def _restore_fold(self, ledger: ReplicaLedger) -> None:
        self.log.fold = fold = await asyncio.to_thread(load_fold, self._ledger_path)
        fold.evidence.read_entry = ledger.read_entry
        if fold.length:
            self.credentials.roster.add_certificates(fold.replica_certificates)
            self.store.find_missing_objects()
            self.expert_files.update_retention()
            logger.info("fold_snapshot_loaded", length=fold.length)

    async def _follow_roster(self) -> None:
        roster = self.credentials.roster
        while True:
            if roster.is_superseded(self.credentials.identity):
                logger.error("key_rotated", detail="install the grant and restart this replica")
            self.access.close_revoked_calls()
            self.log.changes.notify()
            await roster.changes.wait()

    async def _take_part(self, ledger: ReplicaLedger, snapshot_length: int) -> None:
        await self._catch_up(ledger)
        if self.log.length:
            await repair_objects(
                self.store, self.peers, self.store.list_ancestry(self.log.state.tip.digest)
            )
        self.is_ready = True
        logger.info("replica_ready", ledger_length=self.log.length)
        receipts = ReceiptWriter(
            self.log, self.store, self._policy, self.credentials, self._deliver_receipt
        )
        await run_until_first_completes(
            self._campaign(ledger),
            receipts.run(),
            self.expert_replicator.attest_continuously(lambda: self.coordinator is not None),
            repair_continuously(self.store, self.peers),
            retry_lost_objects(self.store, self.peers),
            scrub_continuously(self.store),
            probe_writes_continuously(self.store, ledger.has_unwritable_peer),
            store_snapshots(self.log, self._ledger_path, snapshot_length),
        )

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
            await self.log.changes.wait_until(self._has_current_key)
            leadership = await ledger.acquire_leadership()
            logger.info("leadership_acquired")
            term = Term(self.log, leadership, self.sessions, self.config.timeouts, ledger.epoch)
            try:
                await run_until_first_completes(
                    self._lead(ledger, term),
                    leadership.wait_until_lost(),
                    self.log.changes.wait_until(lambda: not self._has_current_key()),
                )
                logger.warning("leadership_lost")
            except LeadershipLostError as error:
                logger.warning("leadership_lost", error=str(error))
            finally:
                self.coordinator = self.expert_reviewer = None
                await leadership.resign()

    def _has_current_key(self) -> bool:
        identity = self.credentials.identity
        if self.credentials.roster.is_superseded(identity):
            return False
        if not self.log.length:
            return self._is_founder_or_renewal(identity)
        return self.log.state.is_member(identity) or self.renewals.is_renewal(identity)

    async def _lead(self, ledger: ReplicaLedger, term: Term) -> None:
        await self._catch_up(ledger)
        is_new_epoch = self.log.last_entry and self.log.last_entry.epoch < term.epoch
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
        elif is_new_epoch:
            await term.append(LedgerRecovered())
        self.coordinator = Coordinator(
            term, self.settings, self._policy, self.log.fold.evidence, self.store, self._builder
        )
        intake = ExpertIntake(term, self.expert_files, self.config.limits)
        self.expert_reviewer = ExpertReviewer(term, self.sessions, intake, self.expert_replicator)
        await run_until_first_completes(
            self.coordinator.run(),
            self.arbiter.run(),
            self.renewals.record_continuously(term),
            intake.record_continuously(),
            self.expert_reviewer.review_continuously(),
        )
