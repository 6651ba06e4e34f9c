"""Audits releases beside the bank's turns and verdicts.

An audit downloads two releases, which can take a minute, and no turn depends on its result.
"""

from ringvet.bank.audited_releases import AuditedReleases
from ringvet.bank.download_source import choose_audit_source
from ringvet.bank.priority import GatedThread, PriorityGate
from ringvet.bank.verifier import Verifier
from ringvet.bank.workspace import Workspace
from ringvet.concurrency import ComputeThread, run_until_first_completes
from ringvet.model.end_layers import EndLayers
from ringvet.model.thread_team import claim_threads
from ringvet.model.weights import Weights
from ringvet.protocol.state import Attempt, Checkpoint
from ringvet.storage.files import Buffer
from ringvet.transport.checkpoints import CheckpointCache, Derivation
from ringvet.vetting.context import get_baseline_id


class ReleaseAuditor:
    """Has its own thread and cache, so that no turn queues behind an audit or loses its base."""

    def __init__(self, workspace: Workspace, verifier: Verifier, gate: PriorityGate) -> None:
        self._workspace, self._verifier, self._gate = workspace, verifier, gate
        self.thread: ComputeThread = GatedThread("audit", gate)
        self.cache = CheckpointCache(
            workspace.cache.parameter_count, 2, self._fetch_object, self._find_derivation
        )
        """For the proposed release and the served one."""
        self._copies = AuditedReleases(workspace.end_layer_store.directory.parent)

    async def run_next_audit(self) -> None:
        """Audit the open release if it awaits this bank's verdict, or else wait for a change."""
        workspace = self._workspace
        if (audit := self._find_assigned_audit()) is None:
            self.cache.weights.clear()
            self.cache.deltas.clear()
            await workspace.view.changes.wait()
            return
        await run_until_first_completes(
            self.audit_release(audit),
            workspace.view.changes.wait_until(
                lambda: audit.id not in workspace.state.open_attempts
            ),
        )

    def _find_assigned_audit(self) -> Attempt | None:
        workspace, audit = self._workspace, self._workspace.state.audit
        is_due = audit and workspace.view.leader and self._verifier.is_verdict_due(audit)
        return audit if is_due else None

    async def audit_release(self, audit: Attempt) -> None:
        workspace, participant = self._workspace, self._workspace.participant
        candidate, context = audit.describe_candidate(), audit.opening.context
        parent_digest = workspace.state.checkpoints[audit.opening.parent_id].digest
        self._copy_cached_weights(parent_digest)
        end_layers, weights = await self._load_model(candidate)
        release = workspace.state.reference_release if context else None
        await self.thread.run(claim_threads)
        await self.thread.run(
            participant.prepare_audit, await self._load_model(release) if release else None
        )
        if context:
            baseline_id = get_baseline_id(context)
            self._copies.delete_unneeded_copies(workspace.state, baseline_id)
            await self._measure_baseline(baseline_id)
            await self.thread.run(self._copies.store_release, audit.id, end_layers, weights)
        report = await self.thread.run(participant.audit, context, end_layers, weights)
        self._verifier.sign_verdict(candidate, parent_digest, report)

    async def _measure_baseline(self, release_id: int | None) -> None:
        if release_id is None:
            return
        workspace = self._workspace
        end_layers = await workspace.thread.run(workspace.end_layer_store.load, None)
        weights = await self.thread.run(self._copies.load_release, release_id, end_layers)
        if weights is not None:
            measure_baseline = workspace.participant.measure_baseline
            await self.thread.run(measure_baseline, release_id, end_layers, weights)

    def _copy_cached_weights(self, digest: str) -> None:
        if (weights := self._workspace.cache.weights.peek(digest)) is not None:
            self.cache.weights.put(digest, weights)

    async def _load_model(self, release: Checkpoint) -> tuple[EndLayers, Weights]:
        """Return release with the end layers of the bank's last turn in it, not of a later one."""
        workspace, store = self._workspace, self._workspace.end_layer_store
        version, _ = await workspace.version_finder.find_version(workspace.state, release)
        # Building layers seeds the global generator, from which a training step may draw.
        end_layers = await workspace.thread.run(store.load, version)
        return end_layers, await self.cache.get_weights(release.digest)

    async def _fetch_object(self, digest: str) -> Buffer:
        workspace, may_read = self._workspace, self._gate.open_for_tasks
        await may_read.wait()
        client = workspace.client
        source = choose_audit_source(client.replica_names, workspace.view.leader, workspace.name)
        return await client.fetch_object(digest, source, may_read=may_read)

    def _find_derivation(self, digest: str) -> Derivation | None:
        """A parent that is not in memory is never downloaded: it may have left the window."""
        state = self._workspace.state
        if state.audit and (candidate := state.audit.candidate) and candidate.delta_digest:
            parent_digest = state.checkpoints[state.audit.opening.parent_id].digest
            if digest == candidate.digest != parent_digest and parent_digest in self.cache.weights:
                return parent_digest, candidate.delta_digest
        return None
