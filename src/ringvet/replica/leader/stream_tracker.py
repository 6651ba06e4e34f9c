"""Keeps the stream check's state in step with the lineage, and measures each split turn."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice, takewhile
from typing import NamedTuple

import structlog
from torch import Tensor

from ringvet.concurrency import AsyncCache, ComputeThread
from ringvet.model.added_columns import compute_added_moment
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.stream_sample import StreamSample
from ringvet.protocol.identity import Role
from ringvet.protocol.records import STREAM_SUMMARY, RefusalReason, StreamMeasurement
from ringvet.protocol.state import Attempt, Checkpoint, RingState
from ringvet.replica.leader.training import AttemptFailedError
from ringvet.replica.store import STORAGE_ERRORS, CheckpointStore
from ringvet.settings import LearningSettings
from ringvet.vetting.stream.state import (
    InvalidStreamError,
    StreamState,
    count_noise_batches,
    count_window_turns,
)
from ringvet.vetting.stream.summary import StreamSummary

logger = structlog.get_logger()

LOAD_TIMEOUT_SECONDS = 10.0
"""For all summaries together. The ring continues without those that no replica supplies by then."""
CONCURRENT_LOAD_COUNT = 8


class _MeasuredAttempt(NamedTuple):
    summary_digest: str
    summary: StreamSummary
    uniform_moment: Tensor


@dataclass(frozen=True)
class MeasuredStream:
    measurement: StreamMeasurement
    summary_digest: str


def _create_empty_state(settings: LearningSettings) -> StreamState:
    moment = compute_added_moment(settings.model, settings.data_schema.level_counts)
    return StreamState(settings.vetting, bank_count=0, added_moment=moment)


class StreamTracker:
    """The state after a checkpoint follows from the summaries of its ancestors.

    A new leader, and one that has rolled back, therefore needs nothing else. The state after a turn
    is computed while the next turn trains, so a context has the directions of the turn before.
    """

    def __init__(self, store: CheckpointStore, settings: LearningSettings) -> None:
        self._store, self._empty_state = store, _create_empty_state(settings)
        self._states = AsyncCache[StreamState](capacity=3)
        """By the digest of the newest summary."""
        self._last_attempt: _MeasuredAttempt | None = None
        self._preparation: asyncio.Task[StreamState] | None = None
        self._thread = ComputeThread("stream-check")

    def apply_settings(self, settings: LearningSettings) -> None:
        self._empty_state = _create_empty_state(settings)
        self._states = AsyncCache[StreamState](capacity=3)

    async def get_suspect_directions(self, state: RingState) -> tuple[bytes, ...]:
        """Return the directions for the context of an attempt on the tip."""
        return (await self.get_state(state, state.tip.parent_id)).suspect_directions

    def prepare_state(self, state: RingState, checkpoint_id: int) -> None:
        """Start to compute what get_state will return."""
        self._preparation = asyncio.create_task(self.get_state(state, checkpoint_id))

    async def get_state(self, state: RingState, checkpoint_id: int | None) -> StreamState:
        """Return the state after checkpoint_id. It is empty if its newest turn has no summary."""
        bank_count = len(state.list_members(Role.BANK))
        all_turns = (item for item in state.iterate_ancestors(checkpoint_id) if item.slot)
        summarized = takewhile(lambda item: STREAM_SUMMARY in item.artifacts, all_turns)
        turns = list(islice(summarized, count_window_turns(bank_count)))
        if not turns:
            return self._empty_state.set_bank_count(bank_count)
        return await self._states.get(
            turns[0].artifacts[STREAM_SUMMARY], lambda _: self._load_state(turns, bank_count)
        )

    async def measure_turn(
        self, state: RingState, attempt: Attempt, sample: StreamSample | None
    ) -> MeasuredStream | None:
        """Measure a finished turn if it has a sample, and offer its summary to the replicas."""
        if sample is None:
            return None
        assert attempt.slot is not None and attempt.opening.plan is not None
        bank, plan = attempt.slot.bank, TurnPlan.model_validate_json(attempt.opening.plan)
        stream_state = await self.get_state(state, attempt.opening.parent_id)

        def measure_sample() -> tuple[StreamMeasurement, StreamSummary, bytes, Tensor]:
            moments = sample.compute_moments()
            measurement, summary = stream_state.measure_turn(
                bank, moments, count_noise_batches(plan)
            )
            return measurement, summary, summary.to_bytes(), moments.uniform

        try:
            measurement, summary, data, uniform_moment = await self._thread.run(measure_sample)
        except InvalidStreamError as error:
            raise AttemptFailedError(RefusalReason.NON_FINITE, str(error)) from error
        digest = self._store.offer_artifact(attempt.id, data)
        self._last_attempt = _MeasuredAttempt(digest, summary, uniform_moment)
        return MeasuredStream(measurement, digest)

    async def _load_state(self, turns: list[Checkpoint], bank_count: int) -> StreamState:
        """Fold the summaries of turns, which are newest first, from the newest cached state."""
        digests = [turn.artifacts[STREAM_SUMMARY] for turn in turns]
        count = next((i for i, item in enumerate(digests) if self._states.peek(item)), len(digests))
        start = self._states.peek(digests[count]) if count < len(digests) else None
        last = self._last_attempt
        summaries = {last.summary_digest: last.summary} if last else {}
        summaries |= await self._load_summaries(set(digests[:count]) - summaries.keys())

        def fold_summaries() -> StreamState:
            result = (start or self._empty_state).set_bank_count(bank_count)
            for turn, digest in reversed(list(zip(turns[:count], digests, strict=False))):
                if turn.bank and digest in summaries:
                    moment = last.uniform_moment if last and last.summary_digest == digest else None
                    result = result.add_turn(turn.bank, summaries[digest], moment)
            result.compute_cached_values()
            return result

        return await self._thread.run(fold_summaries)

    async def _load_summaries(self, digests: Iterable[str]) -> dict[str, StreamSummary]:
        summaries: dict[str, StreamSummary] = {}
        semaphore = asyncio.Semaphore(CONCURRENT_LOAD_COUNT)
        deadline = asyncio.get_running_loop().time() + LOAD_TIMEOUT_SECONDS

        async def load_summary(digest: str) -> None:
            try:
                async with asyncio.timeout_at(deadline), semaphore:
                    data = await self._store.load_object(digest)
            except (TimeoutError, *STORAGE_ERRORS) as error:
                logger.warning("stream_summary_skipped", digest=digest, error=repr(error))
            else:
                summaries[digest] = await self._thread.run(StreamSummary.from_bytes, bytes(data))

        await asyncio.gather(*map(load_summary, digests))
        return summaries
