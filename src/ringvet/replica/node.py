"""The replica process: follows the ledger, signs receipts, and leads when elected."""

import asyncio

import structlog

from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.config import ReplicaConfig
from ringvet.consortium.connection import create_client
from ringvet.consortium.kits import load_charter
from ringvet.model.sessions import BackboneTrainer
from ringvet.model.threads import set_thread_count
from ringvet.model.weights import compute_weights_digest, create_initial_weights
from ringvet.protocol.identity import Identity, Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CommandApplied, LedgerRecovered, RunStarted
from ringvet.protocol.state import Attempt
from ringvet.protocol.statements import Receipt
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.protocol.validation import InvalidRecordError
from ringvet.replica.candidates import CandidateBuilder
from ringvet.replica.coordinator import Coordinator
from ringvet.replica.history import EvidenceLog
from ringvet.replica.log import RingLog
from ringvet.replica.receipts import ReceiptWriter
from ringvet.replica.recovery import ReplicaLedger
from ringvet.replica.repair import repair_continuously, repair_objects, scrub_continuously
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
        self.credentials = Credentials.load(config.kit_directory)
        self.name = self.credentials.identity.name
        charter = load_charter(config.kit_directory)
        self.credentials.roster.add_certificates(charter.certificates)
        self.settings = LearningSettings.model_validate_json(charter.settings)
        set_thread_count(self.settings.model, config.thread_count)
        self.log = RingLog(charter, self.credentials)
        self.access = AccessControl(self._is_member, config.limits)
        self.peers = create_client(config, self.credentials)
        objects = ObjectStore(config.state_directory / "objects")
        objects.finish_interrupted_writes()
        self.store = CheckpointStore(self.log, objects, self.peers, self.settings.model)
        self.sessions = SessionRegistry(self.log, config.timeouts)
        self.coordinator: Coordinator | None = None
        self.is_ready = False
        self._founders = set(map(parse_certificate, charter.certificates))
        self._evidence = EvidenceLog()
        self._policy = create_policy(self.settings)
        trainer = BackboneTrainer(self.settings.model, config.device)
        self._builder = CandidateBuilder(self.store, self._policy, trainer)
        self.log.observers.append(self._observe)

    def _is_member(self, identity: Identity) -> bool:
        # A replica that is behind must reach peers whose key rotation it has yet to read.
        if identity.role is Role.REPLICA and not self.is_ready:
            return True
        return self.log.state.is_member(identity) if self.log.length else identity in self._founders

    def _observe(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        self._evidence.observe(self.log.state, entry.record, attempt)
        if isinstance(entry.record, CommandApplied):
            self.access.close_revoked_calls()
        if entry.signer != self.name:
            self.peers.prefer_replica(entry.signer)

    def get_status(self, ledger: ReplicaLedger) -> ReplicaStatus:
        reason = ledger.get_wait_reason()
        if self.store.missing and self.store.write_error:
            reason = reason or f"an operator: {self.store.write_error}"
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
            connected_banks=tuple(self.sessions.list_connected_banks()),
            missing_object_count=len(self.store.missing),
            activity=activity,
        )

    async def run(self, ledger: ReplicaLedger) -> None:
        async with self.peers:
            await run_until_first_completes(
                self.log.follow(ledger, ledger.initial_length), self._take_part(ledger)
            )

    async def _take_part(self, ledger: ReplicaLedger) -> None:
        await self._catch_up(ledger)
        if self.log.length:
            await repair_objects(self.store, self.store.list_ancestry(self.log.state.tip.digest))
        self.is_ready = True
        logger.info("replica_ready", ledger_length=self.log.length)
        receipts = ReceiptWriter(
            self.log, self.store, self._policy, self.credentials, self._deliver_receipt
        )
        await run_until_first_completes(
            self._campaign(ledger),
            receipts.run(),
            repair_continuously(self.store),
            scrub_continuously(self.store),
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
        elif ballot := self.coordinator.attempts.ballot:
            try:
                ballot.add(receipt)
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
                self.coordinator = None
                await leadership.resign()

    def _has_current_key(self) -> bool:
        return not self.log.length or self.log.state.is_member(self.credentials.identity)

    async def _lead(self, ledger: ReplicaLedger, term: Term) -> None:
        await self._catch_up(ledger)
        if not self.log.length:
            charter = self.log.charter
            weights = await asyncio.to_thread(
                create_initial_weights, self.settings.model, charter.seed
            )
            digest = await asyncio.to_thread(compute_weights_digest, weights)
            self.store.cache.weights.put(digest, weights)
            await term.append(RunStarted(charter=charter, initial_digest=digest))
        elif self.log.last_entry and self.log.last_entry.epoch < term.epoch:
            await term.append(LedgerRecovered())
        self.coordinator = Coordinator(
            term, self.settings, self._policy, self._evidence, self.store, self._builder
        )
        await self.coordinator.run()
