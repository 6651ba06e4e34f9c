"""A whole ring in one process, for experiments on vetting and model quality.

The leader is the cluster's Coordinator and the banks are its Turn and Verifier, on a signed and
validated ledger. Banks work one at a time and no timeout expires, so a seed fixes the result.
"""

import asyncio
import weakref
from collections.abc import Awaitable, Callable, Iterable, Mapping
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.bank.priority import PriorityGate
from ringvet.bank.release_audit import ReleaseAuditor
from ringvet.bank.trainer import Turn
from ringvet.bank.verifier import Verifier
from ringvet.bank.workspace import Workspace
from ringvet.concurrency import run_until_first_completes
from ringvet.consortium.authority import Authority
from ringvet.consortium.founding import found_consortium
from ringvet.consortium.kits import PrivateKeys
from ringvet.consortium.local import OPERATOR_NAME
from ringvet.model.codec.delta import Delta
from ringvet.model.end_layers import EndLayers
from ringvet.model.weights import Weights, compute_weights_digest, create_initial_weights
from ringvet.protocol.commands import Action, Command
from ringvet.protocol.continuous import is_release_postponed
from ringvet.protocol.decisions import is_run_complete
from ringvet.protocol.document import compute_digest
from ringvet.protocol.end_layer_versions import EndLayerVersion
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import DELTA, Charter, CommandApplied, RunStarted
from ringvet.protocol.rules import RingRules
from ringvet.protocol.state import Attempt, Checkpoint
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.coordinator import Coordinator
from ringvet.replica.log import RingLog
from ringvet.replica.receipts import ReceiptWriter
from ringvet.replica.store import CheckpointStore
from ringvet.settings import LearningSettings
from ringvet.simulation import in_process_links as links
from ringvet.storage.objects import ObjectStore
from ringvet.vetting.participant import Participant
from ringvet.vetting.policies import create_policy

NO_TIMEOUTS = Timeouts.model_validate(
    dict.fromkeys(Timeouts.model_fields, 1e12) | {"heartbeat_interval_seconds": 1}
)


def found_ring(
    settings: LearningSettings, rules: RingRules, bank_names: list[str], seed: int
) -> tuple[Charter, dict[str, links.MemorySigner]]:
    """Return a charter, and each member's signer by name."""
    members = [
        (links.REPLICA_NAME, Role.REPLICA, "localhost:1"),
        (OPERATOR_NAME, Role.OPERATOR, None),
    ]
    members += [(name, Role.BANK, None) for name in bank_names]
    keys = {name: PrivateKeys() for name, _, _ in members}
    requests = [keys[member[0]].create_request(*member) for member in members]
    charter, _ = found_consortium(
        Authority.create(), requests, rules, settings.model_dump_json(), seed
    )
    identities = map(parse_certificate, charter.certificates)
    return charter, {
        item.name: links.MemorySigner(item, keys[item.name].signing_key.sign) for item in identities
    }


class InProcessRing:
    """Trains participants in ring order, which is their order in the mapping if it is fixed.

    An audit is decided once audit_turn_count turns were accepted beside it, or the ring awaits it.
    """

    def __init__(
        self,
        settings: LearningSettings,
        rules: RingRules,
        participants: Mapping[str, Participant],
        seed: int,
        audit_turn_count: int = 0,
    ) -> None:
        self._audit_turn_count = audit_turn_count
        self.settings, self.participants, self.seed = settings, dict(participants), seed
        self.policy = create_policy(settings)
        self.entries: list[LedgerEntry] = []
        self.loop, self._directory = (
            asyncio.new_event_loop(),
            TemporaryDirectory(prefix="ringvet-"),
        )
        weakref.finalize(self, self.loop.close)
        weakref.finalize(self, self._directory.cleanup)
        charter, self._signers = found_ring(settings, rules, list(participants), seed)
        self._log = RingLog(charter, self._signers[links.REPLICA_NAME])
        self._log.observers.append(lambda entry, _attempt: self.entries.append(entry))
        self.evidence = self._log.fold.evidence
        self.evidence.read_entry = self.entries.__getitem__
        self._client = links.MemoryClient()
        self._start_leader()
        self.state = self._log.state
        self._workspaces = {name: self._create_workspace(name) for name in participants}
        self._verifiers = {name: Verifier(item) for name, item in self._workspaces.items()}

    def _start_leader(self) -> None:
        log, model, signer = self._log, self.settings.model, self._signers[links.REPLICA_NAME]
        objects = ObjectStore(Path(self._directory.name) / "objects")
        self._store = store = CheckpointStore(log, objects, self._client, model)
        seeds = (compute_digest(f"draw {index} of {self.seed}".encode()) for index in count())
        sessions = links.MemorySessions(self.participants, self.policy.has_bank_checks)
        self.term = term = LeaderContext(
            log, links.MemoryLeadership(), sessions, NO_TIMEOUTS, 0, seeds.__next__
        )
        builder = CandidateBuilder(store, self.policy, model, "cpu")
        self._coordinator = self._client.coordinator = Coordinator(
            term, self.policy, self.evidence, store, builder
        )
        self._receipts = ReceiptWriter(
            log, store, self.policy, signer, self._coordinator.add_receipt
        )
        weights = create_initial_weights(model, self.seed)
        store.cache.weights.put(digest := compute_weights_digest(weights), weights)
        self.loop.run_until_complete(
            term.append(RunStarted(charter=log.charter, initial_digest=digest))
        )

    def _create_workspace(self, name: str) -> Workspace:
        seed = bytes.fromhex(compute_digest(f"end layers {self.seed}".encode()))
        store = EndLayerStore(Path(self._directory.name) / "banks" / name, self.settings, seed)
        view, participant = links.MemoryView(self._log), self.participants[name]
        workspace = Workspace(
            self._signers[name], self._client, view, self.settings, participant, store
        )
        workspace.cache, workspace.thread = self._store.cache, links.InlineThread(name)
        return workspace

    def _create_auditor(self, name: str) -> ReleaseAuditor:
        workspace = self._workspaces[name]
        auditor = ReleaseAuditor(workspace, self._verifiers[name], PriorityGate())
        auditor.cache, auditor.thread = workspace.cache, workspace.thread
        return auditor

    def get_weights(self, checkpoint_id: int) -> Weights:
        digest = self.state.get_checkpoint(checkpoint_id).digest
        return self.loop.run_until_complete(self._store.cache.get_weights(digest))

    def get_delta(self, checkpoint_id: int) -> Delta:
        digest = self.state.get_checkpoint(checkpoint_id).artifacts[DELTA]
        return self.loop.run_until_complete(self._store.cache.get_delta(digest))

    def get_end_layers(self, bank: str, release_id: int | None = None) -> EndLayers:
        """Return the version of bank's end layers that is in step with the lineage or a release."""
        return self.loop.run_until_complete(self._workspaces[bank].get_end_layers(release_id))[1]

    def load_end_layers(self, bank: str, attempt_id: int | None) -> EndLayers:
        """Return the end layers that a turn of bank trained, or the initial ones for None."""
        version = None
        if attempt_id is not None:
            checksum = self.state.get_checkpoint(attempt_id).end_layer_checksum
            version = EndLayerVersion(attempt_id, checksum)
        return self._workspaces[bank].end_layer_store.load(version)

    def sign_action(self, action: Action) -> CommandApplied:
        signer, command_id = self._signers[OPERATOR_NAME], str(self.state.length)
        command = Command.create(signer, self.state.run_id, command_id=command_id, action=action)
        return CommandApplied(command=command)

    def submit_action(self, action: Action) -> None:
        """Apply an operator's command."""
        self.loop.run_until_complete(self.term.append(self.sign_action(action)))

    def replace_participant(self, participant: Participant) -> None:
        """Give a bank other rows. Call between steps."""
        self.participants[participant.name] = participant
        self._workspaces[participant.name].participant = participant

    def start_lap(self) -> None:
        """In an idle continuous ring, start a lap for the banks that claim new rows, if any do."""
        starter = self._coordinator.lap_starter
        if claimants := starter.list_claimants():
            self.loop.run_until_complete(starter.start_lap(claimants))

    def run(self, on_release: Callable[[Checkpoint], None] = lambda release: None) -> None:
        """Run until the tip is released or the ring pauses."""
        audit = self.state.audit
        while self.run_step():
            if audit and (release := self.state.release) and release.id == audit.id:
                on_release(release)
            audit = self.state.audit

    def run_step(self) -> bool:
        """Plan a lap, open a release or decide an attempt. Return False if the run is over."""
        is_idle = is_run_complete(self.state) or is_release_postponed(self.state)
        if is_idle or self.state.pause_reason is not None:
            return False
        if (audit := self.state.audit) and self._is_decision_due(audit):
            leader = self._coordinator.run_audit()
            banks = self._cast_votes(
                audit, lambda name: self._create_auditor(name).audit_release(audit)
            )
        else:
            leader, banks = self._coordinator.run_step(), self._run_banks()
        self.loop.run_until_complete(run_until_first_completes(leader, self._receipts.run(), banks))
        self._release_memory(self.participants)
        return True

    def _release_memory(self, banks: Iterable[str]) -> None:
        """Drop the cached backbones of banks, except for the next trainer and its committee."""
        slots = self.state.slots[: self.state.rules.committee_size + 1]
        for name in set(banks) - {slot.bank for slot in slots}:
            self.participants[name].release_memory()

    def _is_decision_due(self, audit: Attempt) -> bool:
        turn_count = self.state.tip.height - self.state.checkpoints[audit.opening.parent_id].height
        return turn_count >= self._audit_turn_count or self.state.is_audit_awaited()

    async def _run_banks(self) -> None:
        """Train and vet one attempt, then wait to be cancelled."""
        changes, state = self._log.changes, self.state
        await changes.wait_until(lambda: state.attempt)
        attempt, stream = state.attempt, self._coordinator.attempts.stream
        assert attempt is not None
        if stream:
            verifier = self._verifiers[stream.bank]
            turn = Turn(self._workspaces[stream.bank], verifier, attempt)
            await run_until_first_completes(
                turn.run(links.REPLICA_NAME), verifier.submit_verdicts()
            )
        await self._cast_votes(attempt, lambda name: self._verifiers[name].score_attempt(attempt))

    async def _cast_votes(self, attempt: Attempt, score: Callable[[str], Awaitable[None]]) -> None:
        """Let each seated bank in turn score attempt and vote, until cancelled."""
        while True:
            await self._log.changes.wait_until(
                lambda: attempt.id in self.state.open_attempts and self._find_verifier(attempt)
            )
            await score(name := self._find_verifier(attempt))
            self._release_memory([name])
            await run_until_first_completes(
                self._verifiers[name].submit_verdicts(), self._wait_for_vote(attempt, name)
            )

    def _find_verifier(self, attempt: Attempt) -> str:
        """Return the first seated bank that has not scored attempt, or the empty string."""
        names = (
            name for name in attempt.verifiers if not self._verifiers[name].has_scored(attempt.id)
        )
        return next(names, "")

    async def _wait_for_vote(self, attempt: Attempt, bank: str) -> None:
        collector = self._coordinator.find_vote_collector(attempt.id)
        await self._log.changes.wait_until(
            lambda: collector is None or any(item.signer == bank for item in collector.verdicts)
        )
