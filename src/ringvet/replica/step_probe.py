"""Times the same training steps on every replica, so that their machines can be compared."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from time import monotonic

import numpy as np
import structlog
import torch

from ringvet.consortium.config import ReplicaConfig, split_address
from ringvet.data.dataset import Dataset
from ringvet.model.batches import LabelledBatchSource
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import plan_turn
from ringvet.model.sessions import BackboneTrainer, BankSession, InvalidFrameError
from ringvet.model.threads import MIN_THREADED_PARAMETER_COUNT
from ringvet.model.weights import Weights, count_parameters, create_initial_weights
from ringvet.protocol.state import RingState
from ringvet.replica.leader.candidates import CandidateBuilder
from ringvet.replica.leader.coordinator import Coordinator
from ringvet.replica.log import RingLog
from ringvet.replica.recovery.speed import SAMPLE_COUNT, SpeedComparison
from ringvet.replica.store import CheckpointStore
from ringvet.settings import LearningSettings

logger = structlog.get_logger()

PROBE_INTERVAL_SECONDS = 60.0
MIN_PROBE_INTERVAL_SECONDS = 3.0
STEP_COUNT = 4
ROW_COUNT = 4096


def is_probe_useful(config: ReplicaConfig, settings: LearningSettings) -> bool:
    """Return whether another replica's machine could train faster. A GPU is not probed."""
    hosts = {split_address(replica.address)[0] for replica in config.replicas}
    return (
        config.compares_speed
        and len(hosts) > 1
        and config.device == "cpu"
        and count_parameters(settings.model) >= MIN_THREADED_PARAMETER_COUNT
    )


class StepProbe:
    """Replays the frames of a short turn on random rows, through the trainer of real turns."""

    def __init__(
        self, config: ReplicaConfig, settings: LearningSettings, builder: CandidateBuilder
    ) -> None:
        """settings must be the charter's, so that no amendment makes two replicas differ."""
        self._settings, self._builder = settings, builder
        self._is_useful = is_probe_useful(config, settings)
        plan = plan_turn(settings.training, turn_index=0, planned_turn_count=None, row_count=0)
        self._plan = plan.model_copy(update={"step_count": STEP_COUNT * plan.micro_batch_count})
        self._frames: list[bytes] = []

    async def probe_continuously(
        self,
        log: RingLog,
        store: CheckpointStore,
        get_coordinator: Callable[[], Coordinator | None],
        speed: SpeedComparison,
    ) -> None:
        """Start before any term. A leader probes during a vote, and a follower outside one.

        A probe ends the trainer's session, so nothing is awaited between is_idle and its start.
        """

        def is_idle() -> bool:
            attempt = log.state.attempt if log.length else None
            if (coordinator := get_coordinator()) is None:
                return bool(log.length) and not (attempt and attempt.candidate)
            collector = attempt and attempt.slot and coordinator.find_vote_collector(attempt.id)
            return bool(attempt and attempt.candidate and collector and collector.receipts)

        if not self._is_useful:
            await asyncio.Future()
        speed.is_between_turns = lambda: (
            not log.length or all(item.candidate for item in log.state.open_attempts.values())
        )
        # While turns are local, run_on_trainer does nothing. An amendment may change that.
        for seconds in await self._builder.run_on_trainer(self._take_first_samples) or ():
            speed.add_sample(seconds, is_leading=False)
        while True:
            await log.changes.wait_until(is_idle)
            await self._take_sample(log.state, store, speed, get_coordinator() is not None)
            due_time = monotonic() + PROBE_INTERVAL_SECONDS
            while True:
                await asyncio.sleep(MIN_PROBE_INTERVAL_SECONDS)
                if monotonic() >= due_time or speed.is_sample_needed(get_coordinator() is not None):
                    break

    async def _take_sample(
        self, state: RingState, store: CheckpointStore, speed: SpeedComparison, is_leading: bool
    ) -> None:
        if (base := store.cache.weights.peek(state.tip.digest)) is None:
            return
        candidate = state.attempt and state.attempt.candidate
        next_base = store.cache.weights.peek(candidate.digest) if candidate else None

        def probe(trainer: BackboneTrainer) -> float:
            seconds = self._time_step(base, trainer)
            if next_base is not None:  # The probe has replaced the preloaded candidate.
                trainer.preload_base(next_base)
            return seconds

        with suppress(InvalidFrameError):  # Ruined weights can overflow a gradient.
            if seconds := await self._builder.run_on_trainer(probe):
                logger.info("step_probed", step_seconds=round(seconds, 4))
                speed.add_sample(seconds, is_leading)

    def _take_first_samples(self, trainer: BackboneTrainer) -> list[float]:
        """A replica that leads from its start gets no other samples from an idle machine."""
        base = create_initial_weights(self._settings.model, seed=0)
        return [self._time_step(base, trainer) for _ in range(SAMPLE_COUNT)]

    def _time_step(self, base: Weights, trainer: BackboneTrainer) -> float:
        if not self._frames:
            self._record_frames(base, trainer)
        session, started_at = trainer.start_session(base, self._plan), monotonic()
        for frame in self._frames:
            session.handle_frame(frame)
        return (monotonic() - started_at) / STEP_COUNT

    def _record_frames(self, base: Weights, trainer: BackboneTrainer) -> None:
        model, level_counts = self._settings.model, self._settings.data_schema.level_counts
        random, counts = np.random.default_rng(0), np.array(level_counts)
        shape = ROW_COUNT, len(counts)
        levels = random.integers(counts.clip(min=1), size=shape)
        rows = np.where(counts, levels, random.normal(size=shape)).astype(np.float32)
        source = LabelledBatchSource(Dataset(rows, rows), self._plan, torch.Generator())
        bank = BankSession(model, EndLayers(model, level_counts, b""), source, self._plan)
        server, frames = trainer.start_session(base, self._plan), list(bank.start())
        for frame in frames:  # The list grows until the turn is complete.
            for reply in server.handle_frame(frame):
                frames += bank.handle_frame(reply)
        self._frames = frames
