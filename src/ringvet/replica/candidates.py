"""Produces the candidate of an open attempt: by training, or from stored deltas."""

import asyncio
from collections.abc import Mapping
from time import monotonic
from typing import NoReturn

import structlog

from ringvet.concurrency import ComputeThread, run_until_first_completes
from ringvet.model.config import ModelConfig
from ringvet.model.delta import Delta, InvalidDeltaError, combine_deltas
from ringvet.model.devices import parse_device
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer, ServerSession
from ringvet.model.thread_team import claim_threads
from ringvet.model.weights import Weights
from ringvet.protocol.records import DELTA, AttemptKind, CandidateSealed, RefusalReason
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.validation import InvalidRecordError, validate_sealing
from ringvet.replica.store import CheckpointStore
from ringvet.replica.term import Term
from ringvet.replica.training import AttemptFailedError, TrainingStream, TurnTrainer
from ringvet.storage.objects import hash_object
from ringvet.transport.checkpoints import build_candidate
from ringvet.vetting.policy import Policy

logger = structlog.get_logger()


class CandidateBuilder:
    """Outlives each term, so that the backbone trainer's buffers are allocated once."""

    def __init__(
        self, store: CheckpointStore, policy: Policy, model: ModelConfig, device: str
    ) -> None:
        self._store, self._policy, self._model = store, policy, model
        self._device = parse_device(device)
        self._trainer: BackboneTrainer | None = None
        self._thread = ComputeThread("backbone")
        self._release_thread = ComputeThread("release")
        self._last_step_at: float | None = None

    def forget_last_step(self) -> None:
        """Exclude the gap before the next turn from the hand-off times."""
        self._last_step_at = None

    async def train(self, term: Term, attempt: Attempt, stream: TrainingStream) -> CandidateSealed:
        """Train one turn. Raises AttemptFailedError if the bank fails or sends bad frames."""

        async def detect_death() -> NoReturn:
            await term.log.changes.wait_until(lambda: not term.sessions.is_alive(stream.bank))
            raise AttemptFailedError(RefusalReason.DISCONNECTED, "the bank's heartbeats stopped")

        return await run_until_first_completes(
            self._train_and_seal(term, attempt, stream), detect_death()
        )

    async def _train_and_seal(
        self, term: Term, attempt: Attempt, stream: TrainingStream
    ) -> CandidateSealed:
        assert attempt.slot is not None and attempt.opening.plan is not None
        author = term.state.members[attempt.slot.bank].identity
        plan = TurnPlan.model_validate_json(attempt.opening.plan)
        base_digest = term.state.checkpoints[attempt.opening.parent_id].digest
        base = await self._store.cache.get_weights(base_digest)
        await self._thread.run(claim_threads)
        session = await self._thread.run(self._start_session, base, plan)
        logger.info("training_started", attempt_id=attempt.id, base_digest=base_digest)
        trainer = TurnTrainer(term, attempt.slot, stream, plan, self._thread)
        await trainer.train(session, self._device)
        if self._last_step_at is not None:
            term.phase_seconds["handoff"] = trainer.first_step_at - self._last_step_at
        self._last_step_at = trainer.last_step_at
        term.phase_seconds["train"] = trainer.last_step_at - trainer.first_step_at
        delta = await self._thread.run(self._seal_update, attempt, plan, session)
        candidate = await self._apply_delta(term.state, attempt, delta)
        term.phase_seconds["seal"] = monotonic() - trainer.last_step_at
        completion = await trainer.receive_completion()
        record = candidate.model_copy(
            update={"row_count": session.row_count, "completion": completion}
        )
        try:
            validate_sealing(term.state, record)
        except InvalidRecordError as error:
            # A suspension or a key rotation invalidates an honest completion too.
            if not term.state.is_active(author.name):
                reason = RefusalReason.MEMBER_INACTIVE
            elif not term.state.is_member(author):
                reason = RefusalReason.DISCONNECTED
            else:
                reason = RefusalReason.MALFORMED
            raise AttemptFailedError(reason, str(error)) from error
        return record

    def _start_session(self, base: Weights, plan: TurnPlan) -> ServerSession:
        # Created on first use, so that a follower holds neither GPU memory nor a CUDA context.
        self._trainer = self._trainer or BackboneTrainer(self._model, self._device)
        return self._trainer.start_session(base, plan)

    def _seal_update(self, attempt: Attempt, plan: TurnPlan, session: ServerSession) -> Delta:
        try:
            return self._policy.seal_update(attempt.opening.context, plan, session.get_update())
        except InvalidDeltaError as error:
            # Rows can overflow a branch's gradient and cancel out in the shared one.
            raise AttemptFailedError(RefusalReason.NON_FINITE, str(error)) from error

    async def derive(
        self, state: RingState, attempt: Attempt, coefficients: Mapping[int, float]
    ) -> CandidateSealed:
        """Build a review from its source, a release from coefficients, or a restore."""
        read_delta = self._store.cache.read_delta
        if attempt.opening.source_id is not None:
            delta = await read_delta(state.checkpoints[attempt.opening.source_id].artifacts[DELTA])
        elif attempt.opening.kind is AttemptKind.RELEASE:
            coefficients = coefficients or {state.list_updates()[-1]: 0.0}
            loop = asyncio.get_running_loop()
            digests = [state.checkpoints[item].artifacts[DELTA] for item in coefficients]
            # A generator, so that one delta at a time is in memory.
            terms = (
                (weight, asyncio.run_coroutine_threadsafe(read_delta(digest), loop).result())
                for digest, weight in zip(digests, coefficients.values(), strict=True)
            )
            resolution = self._model.weight_resolution
            delta = await self._release_thread.run(combine_deltas, terms, resolution)
        else:
            digest = state.checkpoints[attempt.opening.parent_id].digest
            await self._store.cache.get_weights(digest)
            return CandidateSealed(attempt_id=attempt.id, digest=digest, artifacts={})
        return await self._apply_delta(state, attempt, delta)

    async def _apply_delta(
        self, state: RingState, attempt: Attempt, delta: Delta
    ) -> CandidateSealed:
        cache = self._store.cache
        parent = await cache.get_weights(state.get_checkpoint(attempt.opening.parent_id).digest)
        (weights, digest), delta_digest = await asyncio.gather(
            asyncio.to_thread(build_candidate, parent, delta),
            asyncio.to_thread(hash_object, delta.payload),
        )
        cache.weights.put(digest, weights)
        self._store.pin_delta(attempt.id, delta_digest)
        cache.deltas.put(delta_digest, delta)
        return CandidateSealed(
            attempt_id=attempt.id, digest=digest, artifacts={DELTA: delta_digest}
        )
