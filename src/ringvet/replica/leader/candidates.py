"""Produces the candidate of an open attempt: by training, or from stored deltas."""

import asyncio
from collections.abc import Callable, Mapping
from time import monotonic
from typing import NoReturn

import structlog
import torch

from ringvet.concurrency import ComputeThread, Result, run_until_first_completes
from ringvet.model.codec.delta import Delta, InvalidDeltaError, combine_deltas
from ringvet.model.config import ModelConfig
from ringvet.model.devices import parse_device
from ringvet.model.parallel import map_in_threads
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer, InvalidFrameError
from ringvet.model.sessions.stream_sample import StreamSample
from ringvet.model.thread_team import claim_threads
from ringvet.protocol.identity import Identity
from ringvet.protocol.records import (
    DELTA,
    STREAM_SUMMARY,
    AttemptKind,
    CandidateSealed,
    RefusalReason,
)
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.validation import InvalidRecordError, validate_sealing
from ringvet.replica.leader.context import LeaderContext
from ringvet.replica.leader.local_turns import LocalUpdateSource
from ringvet.replica.leader.split_turns import SplitUpdateSource
from ringvet.replica.leader.stream_tracker import StreamTracker
from ringvet.replica.leader.training import AttemptFailedError, TrainingStream, TurnTrainer
from ringvet.replica.leader.update_source import TurnSession, UpdateSource
from ringvet.replica.store import CheckpointStore
from ringvet.settings import LearningSettings
from ringvet.storage.objects import hash_object
from ringvet.transport.checkpoints import build_candidate
from ringvet.transport.delta_feed import DeltaFeed
from ringvet.vetting.policy import Policy

logger = structlog.get_logger()

PENDING_DIGEST = "0" * 64
DELTA_READER_COUNT = 3
"""Decompressing a stored delta takes several times as long as adding it to a release."""


def _validate_turn(state: RingState, record: CandidateSealed, author: Identity) -> None:
    try:
        validate_sealing(state, record)
    except InvalidRecordError as error:
        # A suspension or a key rotation invalidates an honest completion too.
        if not state.is_active(author.name):
            reason = RefusalReason.MEMBER_INACTIVE
        elif not state.is_member(author):
            reason = RefusalReason.DISCONNECTED
        else:
            reason = RefusalReason.MALFORMED
        raise AttemptFailedError(reason, str(error)) from error


class CandidateBuilder:
    """Outlives each term, so that the backbone trainer's buffers are allocated once."""

    def __init__(
        self, store: CheckpointStore, policy: Policy, model: ModelConfig, device: str
    ) -> None:
        self._store, self._policy, self._model = store, policy, model
        self._device = parse_device(device)
        self._turn_kind = policy.settings.turn_kind
        self._update_source = self._create_update_source()
        self.stream_tracker = StreamTracker(store, policy.settings)
        self._thread = ComputeThread("backbone")
        self._release_thread = ComputeThread("release")
        self._last_step_at: float | None = None

    def _create_update_source(self) -> UpdateSource:
        if self._turn_kind == "local":
            return LocalUpdateSource(self._model)
        return SplitUpdateSource(self._model, self._device)

    def apply_settings(self, settings: LearningSettings) -> None:
        """Pass amended settings to the policy and each part. Call while no attempt is open."""
        self._policy.apply_settings(settings)
        self.stream_tracker.apply_settings(settings)
        if self._turn_kind != settings.turn_kind:
            self._turn_kind = settings.turn_kind
            self._update_source = self._create_update_source()

    def forget_last_step(self) -> None:
        """Exclude the gap before the next turn from the hand-off times."""
        self._last_step_at = None

    async def train(
        self, term: LeaderContext, attempt: Attempt, stream: TrainingStream
    ) -> CandidateSealed:
        """Train one turn. Raises AttemptFailedError if the bank fails or sends bad frames."""

        async def detect_death() -> NoReturn:
            await term.log.changes.wait_until(lambda: not term.sessions.is_alive(stream.bank))
            raise AttemptFailedError(RefusalReason.DISCONNECTED, "the bank's heartbeats stopped")

        author = term.state.members[stream.bank].identity
        delta, record, encode_seconds = await run_until_first_completes(
            self._complete_turn(term, attempt, stream), detect_death()
        )
        # The author can read the feed, so from here on nothing that it does may prevent the seal.
        completed_at = monotonic()
        _validate_turn(term.state, record, author)
        self._store.offer_feed(attempt.id, DeltaFeed.from_payload(delta.payload))
        candidate = await self._apply_delta(term.state, attempt, delta)
        artifacts = record.artifacts | candidate.artifacts
        record = record.model_copy(update={"digest": candidate.digest, "artifacts": artifacts})
        term.phase_seconds["seal"] = encode_seconds + monotonic() - completed_at
        _validate_turn(term.state, record, author)
        return record

    async def _complete_turn(
        self, term: LeaderContext, attempt: Attempt, stream: TrainingStream
    ) -> tuple[Delta, CandidateSealed, float]:
        """Return _seal_turn's result, with the bank's unvalidated completion, and its seconds."""
        assert attempt.slot is not None and attempt.opening.plan is not None
        plan = TurnPlan.model_validate_json(attempt.opening.plan)
        base_digest = term.state.checkpoints[attempt.opening.parent_id].digest
        base = await self._store.cache.get_weights(base_digest)
        await self._thread.run(claim_threads)
        session = await self._thread.run(self._update_source.start_session, attempt, base, plan)
        logger.info("training_started", attempt_id=attempt.id, base_digest=base_digest)
        trainer = TurnTrainer(term, attempt.slot, stream, plan, self._thread)
        sample = rounding_seed = None
        if self._policy.has_stream_check:
            # No bank may predict the sampled rows or the rounding, so the seed is never stored.
            seed = term.draw_seed()
            generator = torch.Generator().manual_seed(int(seed[:16], 16))
            rounding_seed = int(seed[16:32], 16)
            sample = session.sample_stream(generator)
        if sample:
            self.stream_tracker.prepare_state(term.state, attempt.opening.parent_id)
        await trainer.train(session, self._device)
        if self._last_step_at is not None:
            term.phase_seconds["handoff"] = trainer.first_step_at - self._last_step_at
        self._last_step_at = trainer.last_step_at
        term.phase_seconds["train"] = trainer.last_step_at - trainer.first_step_at
        delta, record = await self._seal_turn(
            term.state, attempt, plan, session, sample, rounding_seed
        )
        encode_seconds = monotonic() - trainer.last_step_at
        fields = {"row_count": session.row_count, "completion": await trainer.receive_completion()}
        return delta, record.model_copy(update=fields), encode_seconds

    async def _seal_turn(
        self,
        state: RingState,
        attempt: Attempt,
        plan: TurnPlan,
        session: TurnSession,
        sample: StreamSample | None,
        rounding_seed: int | None,
    ) -> tuple[Delta, CandidateSealed]:
        """Measure the stream while the optimizer finishes the update, and encode the scaled one.

        The record has PENDING_DIGEST for the candidate and for the delta.
        """
        try:
            update, stream = await asyncio.gather(
                self._thread.run(session.get_update),
                self.stream_tracker.measure_turn(state, attempt, sample),
            )
            context, factor = attempt.opening.context, stream.measurement.factor if stream else 1.0
            delta = await self._thread.run(
                self._policy.seal_update, context, plan, update, factor, rounding_seed
            )
        except InvalidFrameError as error:
            raise AttemptFailedError(RefusalReason(error.reason), str(error)) from error
        except InvalidDeltaError as error:
            # Rows can overflow a branch's gradient and cancel out in the shared one.
            raise AttemptFailedError(RefusalReason.NON_FINITE, str(error)) from error
        summaries = {STREAM_SUMMARY: stream.summary_digest} if stream else {}
        return delta, CandidateSealed(
            attempt_id=attempt.id,
            digest=PENDING_DIGEST,
            artifacts={DELTA: PENDING_DIGEST} | summaries,
            stream=stream.measurement if stream else None,
        )

    async def run_on_trainer(self, function: Callable[[BackboneTrainer], Result]) -> Result | None:
        """Return None if turns are local. Call only while no turn has a session."""
        if not isinstance(source := self._update_source, SplitUpdateSource):
            return None

        def run_function() -> Result:
            claim_threads()
            return function(source.get_trainer())

        return await self._thread.run(run_function)

    async def preload_base(self, digest: str) -> None:
        """Load a candidate into the trainer during its vote. No session can train on it yet."""
        if (weights := self._store.cache.weights.peek(digest)) is not None:
            await self._thread.run(self._update_source.preload_base, weights)

    async def derive_candidate(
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
            deltas = map_in_threads(
                lambda digest: asyncio.run_coroutine_threadsafe(read_delta(digest), loop).result(),
                digests,
                DELTA_READER_COUNT,
            )
            terms = zip(coefficients.values(), deltas, strict=True)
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
