"""Scores candidates and window checkpoints on the bank's own data, and signs verdicts."""

import asyncio

import structlog

from ringvet.bank.workspace import Workspace
from ringvet.model.schedule import TurnPlan
from ringvet.model.weights import Weights
from ringvet.protocol.decisions import is_reviewable
from ringvet.protocol.state import Attempt, Checkpoint
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.storage.failpoints import reach_failpoint
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from ringvet.vetting.evidence import Report
from ringvet.vetting.participant import Candidate

logger = structlog.get_logger()

SUBMIT_TIMEOUT_SECONDS = 1.0
MAX_VERDICT_COUNT = 64


class Verifier:
    def __init__(self, workspace: Workspace) -> None:
        self._workspace = workspace
        self._verdicts: dict[int, Verdict] = {}
        self._objected_ids: set[int] = set()

    def has_scored(self, attempt_id: int) -> bool:
        return attempt_id in self._verdicts

    def is_verdict_due(self, attempt: Attempt) -> bool:
        """Return whether this bank has a seat for attempt, can score it, and has not done so."""
        return (
            self._workspace.name in attempt.verifiers
            and not self.has_scored(attempt.id)
            and self._workspace.participant.can_vote(attempt.opening.context)
        )

    async def score_attempt(self, attempt: Attempt) -> None:
        subject, state = attempt.describe_candidate(), self._workspace.state
        if attempt.opening.source_id is not None:
            subject.downward_factor = state.checkpoints[attempt.opening.source_id].downward_factor
        await self._score(subject, attempt.opening.context)

    async def score_checkpoint(self, checkpoint: Checkpoint) -> None:
        await self._score(checkpoint, self._workspace.view.context)

    def list_unscored_checkpoints(self, turns_ahead: int = 0) -> list[Checkpoint]:
        """Return the newest updates of the window that this bank has not scored, oldest first.

        Those that turns_ahead more turns will move out of the window check are left out.
        """
        workspace = self._workspace
        state = workspace.state
        return [
            checkpoint
            for checkpoint_id in state.window[turns_ahead - state.rules.window_check_depth :]
            if (checkpoint := state.checkpoints[checkpoint_id]).bank not in (None, workspace.name)
            and checkpoint.parent_id in state.window
            and not self.has_scored(checkpoint_id)
            and workspace.participant.can_vote(workspace.view.context)
        ]

    async def _score(self, subject: Checkpoint, context: bytes) -> None:
        assert subject.parent_id is not None
        parent_digest = self._workspace.state.checkpoints[subject.parent_id].digest
        report = await self._create_report(subject, parent_digest, context)
        self.sign_verdict(subject, parent_digest, report)

    def sign_verdict(self, subject: Checkpoint, parent_digest: str, report: Report) -> None:
        """Keep the verdict for submit_verdicts."""
        workspace = self._workspace
        reach_failpoint("bank.candidate_scored")
        logger.info("candidate_scored", attempt_id=subject.id, passed=report.passed)
        self._verdicts[subject.id] = Verdict.create(
            workspace.credentials,
            workspace.state.run_id,
            attempt_id=subject.id,
            parent_digest=parent_digest,
            digest=subject.digest,
            assessment=Assessment.model_validate(report, from_attributes=True),
        )
        if len(self._verdicts) > MAX_VERDICT_COUNT:
            del self._verdicts[next(iter(self._verdicts))]
        workspace.view.changes.notify()

    async def _create_report(
        self, subject: Checkpoint, parent_digest: str, context: bytes
    ) -> Report:
        workspace, cache = self._workspace, self._workspace.cache
        participant = workspace.participant
        if subject.delta_digest is None:
            # A restore has the weights of a checkpoint that was already vetted: the digest decides.
            await cache.get_weights(subject.digest)
            return Report(passed=True, score=0.0, evidence=b"")
        _, end_layers = await workspace.get_end_layers()
        parent, delta = await asyncio.gather(
            workspace.prepare_parent(context, parent_digest), cache.get_delta(subject.delta_digest)
        )

        async def verify_weights(weights: Weights) -> Report:
            candidate = Candidate(
                attempt_id=subject.id,
                author=subject.bank,
                parent_digest=parent_digest,
                parent=parent,
                weights=weights,
                delta=delta,
                plan=TurnPlan.model_validate_json(subject.plan) if subject.plan else None,
                downward_factor=subject.downward_factor,
            )
            return await workspace.thread.run(participant.verify, context, end_layers, candidate)

        return await cache.use_weights(subject.digest, verify_weights)

    async def submit_verdicts(self) -> None:
        """Send each open attempt's verdict to each leader in turn, and each objection once."""
        workspace, view = self._workspace, self._workspace.view
        submitted_keys: set[tuple[int, bool, int]] = set()
        while True:
            # A new seating or a new snapshot may mean a ballot that lacks the verdict.
            keys = [
                (attempt.id, workspace.name in attempt.verifiers, view.snapshot_count)
                for attempt in workspace.state.open_attempts.values()
                if self.has_scored(attempt.id)
            ]
            submitted_keys.intersection_update(keys)
            key = next((item for item in keys if item not in submitted_keys), None)
            if key and view.leader:
                if await self._submit(self._verdicts[key[0]]):
                    submitted_keys.add(key)
            elif objection := self._find_objection():
                if await self._submit(objection):
                    self._objected_ids.add(objection.attempt_id)
            else:
                await view.changes.wait()

    def _find_objection(self) -> Verdict | None:
        """Return a failing verdict that the ledger lacks: it was late, or had lost its seat."""
        state = self._workspace.state
        self._objected_ids.intersection_update(state.window)
        for checkpoint_id in state.window:
            verdict, checkpoint = (
                self._verdicts.get(checkpoint_id),
                state.checkpoints[checkpoint_id],
            )
            if (
                verdict
                and not verdict.assessment.passed
                and checkpoint_id not in self._objected_ids
                and verdict.signer not in checkpoint.objectors
                and is_reviewable(state, checkpoint)
            ):
                return verdict
        return None

    async def _submit(self, verdict: Verdict) -> bool:
        """Return whether a leader answered."""
        try:
            await self._workspace.client.submit_attestation(verdict, SUBMIT_TIMEOUT_SECONDS)
            reach_failpoint("bank.verdict_sent")
        except RequestRefusedError as error:
            logger.info("verdict_refused", attempt_id=verdict.attempt_id, error=str(error))
        except ClusterUnavailableError:
            return False
        return True
