"""The training schedule: how much one turn trains, and how much of its update is kept."""

import math
import statistics
from collections.abc import Sequence
from typing import Annotated

from pydantic import Field, NonNegativeFloat, NonNegativeInt, PositiveFloat, PositiveInt

from ringvet.protocol.document import Document

Fraction = Annotated[float, Field(gt=0, le=1)]

DEFAULT_TURN_COUNT = 80
"""Turns that a run gets, rounded up to whole laps, when the user sets no lap count."""
MIN_RUN_STEP_COUNT = 4096
"""Optimizer steps that a run needs. A run of few turns gets longer turns to reach it."""


class TrainingConfig(Document):
    """Training parameters that every member agrees to in the charter. See docs/quality.md."""

    min_step_count: PositiveInt = 64
    max_step_count: PositiveInt = 64
    """A turn makes one pass over the bank's rows, limited to this range of steps."""
    batch_row_count: Annotated[int, Field(ge=2)] = 256
    fraud_fraction: Annotated[float, Field(gt=0, lt=1)] = 0.125
    """Fraction of each batch that is drawn from the bank's fraud rows."""
    backbone_learning_rate: PositiveFloat = 5e-4
    end_layer_learning_rate: NonNegativeFloat = 1e-4
    damping: Fraction = 0.3
    """Fraction of a turn's update that is kept once the first turns are over."""
    damping_decay_turns: PositiveInt = 8
    """Damping starts at 1 and is 1/2 after this many turns."""
    averaging_turn_count: PositiveInt = 16
    """Checkpoints whose mean is released."""
    pipeline_depth: PositiveInt = 1
    """Optimizer steps that share one round trip; forward passes miss depth - 1 updates. Off
    because stale gradients cost more quality than a larger batch does; turn it to 2 when the
    round trip dominates a step and the batch cannot grow (journal/pipelining.md)."""
    micro_batch_count: PositiveInt = 1
    """Parts that each batch is sent in, so that the round trip overlaps with the backbone's
    computation and nothing in the backbone is stale. Off because it only adds overhead to a
    small model; turn it to 2 or more when a step computes for longer than a round trip."""
    lookahead_step_count: NonNegativeInt = 0
    """Optimizer steps for which the bank sends activations early. That halves the round trips
    of a step; the head, but not the backbone, is stale by this many steps."""


class TurnPlan(Document):
    """Everything that the bank and the server must agree on for one turn."""

    step_count: PositiveInt
    batch_row_count: PositiveInt
    max_batch_row_count: PositiveInt
    """Upper limit that the server enforces. The excess is room for repair rows."""
    fraud_row_count: NonNegativeInt = 32
    backbone_learning_rate: PositiveFloat
    end_layer_learning_rate: NonNegativeFloat
    damping: Fraction
    pipeline_depth: PositiveInt = 1
    micro_batch_count: PositiveInt = 1
    """Consecutive steps whose gradients are averaged into one optimizer step."""
    lookahead_step_count: NonNegativeInt = 0

    @property
    def max_in_flight_count(self) -> int:
        """Steps that the bank may have started and not finished."""
        return (self.pipeline_depth + self.lookahead_step_count) * self.micro_batch_count

    def is_update_step(self, step: int) -> bool:
        """Return whether the optimizers apply their accumulated gradients after step."""
        return (step + 1) % self.micro_batch_count == 0 or step + 1 == self.step_count

    def get_learning_rate_factor(self, step: int) -> float:
        """Return the multiplier of both learning rates at step: linear warm-up, linear decay."""
        warmup_step_count = max(1, self.step_count // 8)
        decay_step_count = max(1, self.step_count - warmup_step_count)
        return min((step + 1) / warmup_step_count, (self.step_count - step) / decay_step_count)


def choose_training_config(
    row_counts: Sequence[int], lap_count: int | None
) -> tuple[TrainingConfig, int]:
    """Return a config and a lap count that suit banks with these row counts."""
    bank_count = len(row_counts)
    if lap_count is None:
        lap_count = max(2, math.ceil(DEFAULT_TURN_COUNT / bank_count))
    turn_count = bank_count * lap_count
    step_count = max(64, MIN_RUN_STEP_COUNT // turn_count)
    config = TrainingConfig(
        min_step_count=step_count,
        max_step_count=step_count,
        batch_row_count=256 if statistics.median(row_counts) < 200_000 else 512,
        averaging_turn_count=min(bank_count, 32),
    )
    return config, lap_count


def plan_turn(
    config: TrainingConfig, turn_index: int, planned_turn_count: int | None, row_count: int
) -> TurnPlan:
    """Return the plan of a turn.

    turn_index counts the trained turns in the lineage. planned_turn_count is None in an
    open-ended run. row_count is the bank's own claim, so its influence is bounded by config.
    """
    pass_step_count = math.ceil(row_count / config.batch_row_count)
    update_count = max(config.min_step_count, min(pass_step_count, config.max_step_count))
    batch_row_count = max(2, config.batch_row_count // config.micro_batch_count)
    return TurnPlan(
        step_count=update_count * config.micro_batch_count,
        batch_row_count=batch_row_count,
        max_batch_row_count=batch_row_count + max(128, batch_row_count // 2),
        fraud_row_count=max(1, round(config.fraud_fraction * batch_row_count)),
        backbone_learning_rate=config.backbone_learning_rate,
        end_layer_learning_rate=config.end_layer_learning_rate,
        damping=max(config.damping, 1 / (1 + turn_index / config.damping_decay_turns)),
        pipeline_depth=config.pipeline_depth,
        micro_batch_count=config.micro_batch_count,
        lookahead_step_count=config.lookahead_step_count,
    )


def get_averaging_turn_count(config: TrainingConfig, lineage_length: int) -> int:
    """Return how many of the newest checkpoints a release averages: at most half the lineage."""
    return max(1, min(config.averaging_turn_count, (lineage_length + 1) // 2))
