"""Follows the ring, and does whatever the ledger asks of this bank."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from itertools import islice
from typing import Any

import grpc
import structlog

from ringvet.bank.priority import PriorityGate
from ringvet.bank.pruned_end_layers import BackupUnavailableError
from ringvet.bank.release_audit import ReleaseAuditor
from ringvet.bank.rows.data_watcher import DataWatcher
from ringvet.bank.rows.profile_store import ProfileStore
from ringvet.bank.trainer import Turn
from ringvet.bank.verifier import Verifier
from ringvet.bank.workspace import Workspace
from ringvet.concurrency import run_until_first_completes
from ringvet.model.sessions import InvalidFrameError
from ringvet.model.thread_team import claim_threads
from ringvet.model.weights import Weights
from ringvet.protocol.order import iterate_successors, select_verifiers
from ringvet.protocol.state import Attempt
from ringvet.storage.files import DiskFullError
from ringvet.transport.client import ClusterUnavailableError, RequestRefusedError
from ringvet.vetting.participant import NoRowsError, Participant

logger = structlog.get_logger()

RETRY_INTERVAL_SECONDS = 0.2
IDLE_RELEASE_SECONDS = 5.0
OUTAGE_RELEASE_SECONDS = 120.0
"""The next leader probably needs the same banks, which would all download the tip again."""
RECOVERABLE_ERRORS = (
    ClusterUnavailableError,
    RequestRefusedError,
    InvalidFrameError,
    DiskFullError,
    BackupUnavailableError,
    NoRowsError,
    grpc.aio.AioRpcError,
    asyncio.InvalidStateError,
)


class BankAgent:
    """Picks its next job from the ring state alone, so a missed event costs nothing."""

    def __init__(
        self, workspace: Workspace, participants: DataWatcher[Participant], profiles: ProfileStore
    ) -> None:
        self._participants, self._profiles = participants, profiles
        self._workspace, self._view = workspace, workspace.view
        self._verifier = Verifier(workspace)
        self._gate = PriorityGate()
        self._auditor = ReleaseAuditor(workspace, self._verifier, self._gate)
        self._trained_attempt_id: int | None = None
        self._prepared_key: tuple[int, int] | None = None
        self._is_warmed_up = False

    async def run(self) -> None:
        await self._workspace.thread.run(claim_threads)
        await run_until_first_completes(
            self._repeat_job(self._run_turn_job),
            self._repeat_job(self._auditor.run_next_audit),
            self._verifier.submit_verdicts(),
        )

    async def _run_turn_job(self) -> None:
        await self._workspace.reconcile_end_layers()
        self._adopt_new_data()
        await self._select_job()

    async def _repeat_job(self, run_job: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await run_job()
            except RECOVERABLE_ERRORS as error:
                logger.warning("job_failed", error=str(error))
                await self._view.changes.wait(RETRY_INTERVAL_SECONDS)

    def _adopt_new_data(self) -> None:
        """Called between jobs, so that each turn and each verdict uses one version of the rows."""
        if self._workspace.participant is not self._participants.latest:
            self._workspace.participant, self._prepared_key = self._participants.latest, None
            self._view.changes.notify()  # The auditor may have lacked rows until now.

    def _find_assigned_attempt(self) -> Attempt | None:
        """Return the open attempt if it awaits this bank's training or verdict."""
        name, attempt = self._workspace.name, self._workspace.state.attempt
        if attempt is None or self._view.leader is None:
            return None
        if attempt.candidate is None:
            is_trainer = attempt.slot is not None and attempt.slot.bank == name
            return attempt if is_trainer and attempt.id != self._trained_attempt_id else None
        return attempt if self._verifier.is_verdict_due(attempt) else None

    def _select_job(self) -> Coroutine[Any, Any, None]:
        if self._view.leader is None:
            return self._release_memory()
        if attempt := self._find_assigned_attempt():
            if attempt.candidate:
                return self._gate.run_first(self._verifier.score_attempt(attempt))
            return self._gate.run_first(self._train(attempt, self._view.leader))
        state = self._workspace.state
        key = (state.tip.id, state.attempt.id if state.attempt else 0)
        if self._is_only_auditing():
            self._prepared_key = key
        if key == self._prepared_key or not state.is_servable(state.tip.id):
            return self._view.changes.wait()
        assignment = self._view.changes.wait_until(self._find_assigned_attempt)
        return self._gate.run_first(run_until_first_completes(self._prepare(key), assignment))

    def _is_only_auditing(self) -> bool:
        """Return whether this bank follows the ring for an audit, and so does not need the tip."""
        name, state = self._workspace.name, self._workspace.state
        if state.audit is None or name not in state.audit.panel:
            return False
        count = state.rules.committee_size + state.rules.standby_count + 1
        return name not in islice(iterate_successors(state, None, ()), count)

    async def _release_memory(self) -> None:
        """Drop the cached checkpoints, unless a leader needs this bank again soon."""
        seconds = OUTAGE_RELEASE_SECONDS if self._view.has_lost_leader else IDLE_RELEASE_SECONDS
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._view.changes.wait_until(lambda: self._view.leader)
        if self._view.leader is None:
            self._prepared_key = None
            await self._workspace.thread.run(self._workspace.participant.release_memory)
            self._workspace.cache.clear()
            await self._view.changes.wait_until(lambda: self._view.leader)

    async def _train(self, attempt: Attempt, leader: str) -> None:
        await self._profiles.activate_profile()
        workspace = self._workspace

        def is_closed() -> bool:
            return not workspace.state.attempt or workspace.state.attempt.id != attempt.id

        await run_until_first_completes(
            Turn(workspace, self._verifier, attempt).run(leader),
            self._view.changes.wait_until(is_closed),
        )
        # After an error the call is repeated, since the leader may never have received it.
        self._trained_attempt_id = attempt.id

    async def _prepare(self, key: tuple[int, int]) -> None:
        """While another bank trains, fetch the tip and do the work that needs no candidate."""
        workspace, state = self._workspace, self._workspace.state
        tip, attempt = state.tip, state.attempt
        successors = [*islice(iterate_successors(state, None, ()), state.rules.window_check_depth)]
        if workspace.name in successors and self._view.context:
            turns_ahead = successors.index(workspace.name)
            for checkpoint in self._verifier.list_unscored_checkpoints(turns_ahead):
                await self._verifier.score_checkpoint(checkpoint)
        if attempt and attempt.slot and attempt.slot.bank != workspace.name:
            parent = await workspace.prepare_parent(attempt.opening.context, tip.digest)
            await workspace.reserve_candidate_buffers()
            await self._prepare_search(attempt, parent)
        else:
            await workspace.cache.get_weights(tip.digest)
        self._prepared_key = key

    async def _prepare_search(self, attempt: Attempt, parent: Weights) -> None:
        """A bank on attempt's committee skips the warm-up, which could delay its verdict."""
        workspace, opening = self._workspace, attempt.opening
        participant, (_, end_layers) = workspace.participant, await workspace.get_end_layers()
        if workspace.name in select_verifiers(workspace.state, opening.bank, (), None):
            await workspace.thread.run(
                participant.prepare_verdict, opening.context, end_layers, attempt.id
            )
        elif not self._is_warmed_up:
            self._is_warmed_up = True
            await workspace.thread.run(
                participant.warm_up_search, opening.context, end_layers, parent
            )
