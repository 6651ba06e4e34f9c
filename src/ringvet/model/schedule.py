"""The training schedule: how much one turn trains, and how much of its update is kept."""

import math
from collections.abc import Sequence
from typing import Annotated

from pydantic import (
    Field,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    model_validator,
)

from ringvet.protocol.document import EvolvingDocument

Fraction = Annotated[float, Field(gt=0, le=1)]

PASS_COUNT = 6
"""Passes over the consortium's rows that a run aims for. More passes overfit small data sets."""
RUN_STEP_COUNTS = (3400, 10_240)
"""The range of optimizer steps in a run, unless a large ring needs more."""
DEFAULT_TURN_COUNTS = (48, 160)
"""The range of turns in a run without a lap count. Vetting needs the lower limit to calibrate."""
TURN_STEP_COUNT = 64
"""Steps in a turn if the run has enough turns. Many short turns beat a few long ones."""
MIN_TURN_STEP_COUNT = 16
BATCH_ROW_COUNTS = (128, 16_000)
"""Each step waits for a round trip, so a bank of millions of rows needs large batches."""
MIN_LARGE_BATCH_ROW_COUNT = 4096
"""From this size, threads and a cache of the noisy rows shorten the turn of even a small model."""
MAX_SCREENED_ROW_COUNT = 8000
"""A larger batch is reduced to this size, and keeps its steps and backward rows. Screening more
rows outlasts the round trip, and teaches no more in a step."""
MAX_TURN_LENGTH_RATIO = 4
"""In a run of few turns, the longest turn relative to the mean."""
MAX_NEW_ROW_SHARE = 0.5
"""Of each class's draws in a turn of a continuous ring. The others are from older rows."""
MIN_TOTAL_ROW_COUNT = 8000
WEIGHT_DECAY_ROW_COUNT = 500
FEATURE_NOISE_ROW_COUNT = 200
"""Both regularisers are these constants divided by the consortium's row count."""
SIMULATION_ROW_BUDGET = 8_000_000
"""Rows that the small model trains on in about two minutes of one core."""
RETIRED_DEFAULT_ACTIVATION_NOISE = 0.3
ROW_NOISE_PER_ACTIVATION_NOISE = 0.5
"""At this ratio, a regression on known rows recovers about as much from one copy of a row."""


class TrainingConfig(EvolvingDocument):
    """Training parameters that every member agrees to in the charter. See docs/configuration.md."""

    retired_fields = frozenset({"privacy", "rehearsal_weight"})

    min_step_count: PositiveInt = 64
    max_step_count: PositiveInt = 64
    pass_count: PositiveFloat = 1.0
    """A turn makes this many passes over the bank's rows, limited to the range of steps."""
    batch_row_count: Annotated[int, Field(ge=2)] = 128
    fraud_fraction: Annotated[float, Field(gt=0, lt=1)] = 0.25
    """Fraction of each batch that is drawn from the bank's fraud rows."""
    fraud_pool_row_count: PositiveInt = 50
    """A bank with fewer fraud rows draws each only as often as a bank with this many would. A row
    that fills much of each batch can be reconstructed from the delta. 1 means no limit."""
    backbone_learning_rate: PositiveFloat = 0.04
    end_layer_learning_rate: NonNegativeFloat = 2e-4
    weight_decay: NonNegativeFloat = 0.0
    noise_per_feature: NonNegativeFloat = 0.0
    """Times the feature count, the noise on features that the model hardly uses."""
    row_noise: NonNegativeFloat = 0.02
    """Deviation of the noise on each numeric value that a bank trains on, in units of the column's
    scale. See docs/privacy.md."""
    damping: Fraction = 0.6
    """Fraction of a turn's update that is kept once the first turns are over."""
    damping_decay_turns: PositiveInt = 8
    """Damping starts at 1 and is 1/2 after this many turns."""
    averaging_turn_count: PositiveInt = 240
    """The most checkpoints whose mean is released."""
    pipeline_depth: PositiveInt = 1
    """Optimizer steps that share one round trip; forward passes miss depth - 1 updates. Off
    because staleness costs up to 1 point of PR-AUC, and far more with a small adam_epsilon; turn
    it to 2 or 4 when round trips dominate a turn (journal/pipelining.md)."""
    micro_batch_count: PositiveInt = 1
    """Parts that each batch is sent in. Each part adds frames to a step's critical path, so the
    default divides only batches whose frames would be large. Raise it for a dense model without a
    selective backward pass, whose computation then overlaps with the round trip
    (journal/pipelining.md)."""
    lookahead_step_count: NonNegativeInt = 2
    """Optimizer steps for which the bank sends activations early. That halves the round trips
    of a step; the head, but not the backbone, is stale by this many steps. A selective backward
    pass screens rows this far ahead, and sends their activations twice as far ahead."""
    backward_row_fraction: Fraction = 0.125
    """The share of a large batch that is sampled for the backward pass, by the size of each row's
    gradient. 1 keeps every row."""
    min_backward_row_count: PositiveInt = 1024
    """That sample has at least this many rows. A batch of under twice as many keeps every row."""

    @model_validator(mode="before")
    @classmethod
    def migrate_activation_noise(cls, data: object) -> object:
        """Preserve the protection of a stored charter that raised activation_noise."""
        match data:
            case dict({"privacy": {"activation_noise": float(noise)}}) if (
                noise > RETIRED_DEFAULT_ACTIVATION_NOISE
            ):
                return {"row_noise": ROW_NOISE_PER_ACTIVATION_NOISE * noise, **data}
        return data


class TurnPlan(EvolvingDocument):
    """Everything that the bank and the server must agree on for one turn."""

    retired_fields = frozenset({"privacy", "rehearsal_row_count", "rehearsal_weight"})

    step_count: PositiveInt
    batch_row_count: PositiveInt
    max_batch_row_count: PositiveInt
    """Upper limit that the server enforces. The excess is room for repair rows."""
    fraud_row_count: NonNegativeInt = 32
    fraud_pool_row_count: PositiveInt = 1
    backbone_learning_rate: PositiveFloat
    end_layer_learning_rate: NonNegativeFloat
    weight_decay: NonNegativeFloat = 0.0
    noise_per_feature: NonNegativeFloat = 0.0
    damping: Fraction
    pipeline_depth: PositiveInt = 1
    micro_batch_count: PositiveInt = 1
    """Consecutive steps whose gradients are averaged into one optimizer step."""
    lookahead_step_count: NonNegativeInt = 0
    backward_row_count: PositiveInt | None = None
    """The most rows of a step that get a gradient. None means that all do."""
    trained_revision: NonNegativeInt | None = Field(default=None, exclude_if=lambda v: v is None)
    """The bank draws the rows of its later batches more often. None means that all are equal."""

    @property
    def update_count(self) -> int:
        """Optimizer steps. step_count counts each micro-batch."""
        return math.ceil(self.step_count / self.micro_batch_count)

    @property
    def max_in_flight_count(self) -> int:
        """Steps that the bank may have started and not finished.

        The selection of rows adds a round trip, which a lookahead of its own hides, and one more
        batch waits at the bank until the link is free (see max_uploaded_count).
        """
        count = self.lookahead_step_count
        if self.backward_row_count and count:
            count = 2 * count + 1
        return (self.pipeline_depth + count) * self.micro_batch_count

    @property
    def max_uploaded_count(self) -> int:
        """Steps whose activations the bank sends before their gradients.

        With this limit, a large upload follows a gradient at once and ends before the next one.
        """
        is_deferred = self.backward_row_count and self.lookahead_step_count
        return self.max_in_flight_count - (2 * self.micro_batch_count if is_deferred else 0)

    def count_allowed_steps(self, completed_step_count: int) -> int:
        """Return how many steps the bank may have started once it has finished that many.

        The window opens gradually, so that few batches precede the leader's first row limit.
        """
        first_count = (self.pipeline_depth + self.lookahead_step_count) * self.micro_batch_count
        window_size = min(first_count + completed_step_count, self.max_in_flight_count)
        return min(completed_step_count + window_size, self.step_count)

    def is_update_step(self, step: int) -> bool:
        """Return whether the optimizers apply their accumulated gradients after step."""
        return (step + 1) % self.micro_batch_count == 0 or step + 1 == self.step_count

    def get_learning_rate_factor(self, step: int) -> float:
        """Return the multiplier of both learning rates at step: linear warm-up, linear decay."""
        warmup_step_count = max(1, self.step_count // 8)
        decay_step_count = max(1, self.step_count - warmup_step_count)
        return min((step + 1) / warmup_step_count, (self.step_count - step) / decay_step_count)


def choose_training_config(
    row_counts: Sequence[int], lap_count: int | None, row_budget: int | None = SIMULATION_ROW_BUDGET
) -> tuple[TrainingConfig, int]:
    """Return a config and a lap count that suit banks with these row counts.

    row_budget limits the rows in the whole run. With None, a turn is at least one pass over a bank,
    or half a pass if MAX_SCREENED_ROW_COUNT reduces its batches.
    """
    bank_count, min_batch_row_count = len(row_counts), BATCH_ROW_COUNTS[0]
    total_row_count = max(MIN_TOTAL_ROW_COUNT, sum(row_counts))
    supported_step_count = max(
        RUN_STEP_COUNTS[0], PASS_COUNT * total_row_count // min_batch_row_count
    )
    run_step_count = min(supported_step_count, RUN_STEP_COUNTS[1])
    if lap_count is None:
        turn_count = _clamp(run_step_count // TURN_STEP_COUNT, *DEFAULT_TURN_COUNTS)
        lap_count = max(2, math.ceil(turn_count / bank_count))
    turn_count = bank_count * lap_count
    step_count = max(
        run_step_count // turn_count,
        _clamp(supported_step_count // turn_count, MIN_TURN_STEP_COUNT, TURN_STEP_COUNT),
    )
    mean_row_count = max(1, total_row_count // bank_count)
    turn_row_count = mean_row_count
    if row_budget is not None:
        run_row_count = min(row_budget, PASS_COUNT * total_row_count)
        turn_row_count = min(mean_row_count, run_row_count // turn_count)
    batch_row_count = _clamp(turn_row_count // step_count // 64 * 64, *BATCH_ROW_COUNTS)
    mean_step_count = max(step_count, math.ceil(turn_row_count / batch_row_count))
    # Long turns overfit small banks, so their length follows the bank's size.
    length_ratio = min(MAX_TURN_LENGTH_RATIO, max(1, step_count / (2 * TURN_STEP_COUNT)))
    defaults = TrainingConfig()
    backward_row_count = math.ceil(defaults.backward_row_fraction * batch_row_count)
    batch_row_count = min(batch_row_count, MAX_SCREENED_ROW_COUNT)
    config = TrainingConfig(
        min_step_count=round(step_count / length_ratio**2),
        max_step_count=round(mean_step_count * length_ratio),
        pass_count=mean_step_count * batch_row_count / mean_row_count,
        batch_row_count=batch_row_count,
        min_backward_row_count=max(defaults.min_backward_row_count, backward_row_count),
        weight_decay=WEIGHT_DECAY_ROW_COUNT / total_row_count,
        noise_per_feature=FEATURE_NOISE_ROW_COUNT / total_row_count,
    )
    return config, lap_count


def plan_turn(
    config: TrainingConfig, turn_index: int, planned_turn_count: int | None, row_count: int
) -> TurnPlan:
    """Return the plan of a turn.

    turn_index counts the trained turns in the lineage. planned_turn_count is None in an
    open-ended run. row_count is the bank's own claim, so its influence is bounded by config.
    """
    pass_step_count = math.ceil(config.pass_count * row_count / config.batch_row_count)
    update_count = max(config.min_step_count, min(pass_step_count, config.max_step_count))
    batch_row_count = max(2, config.batch_row_count // config.micro_batch_count)
    sampled_row_count = max(
        config.min_backward_row_count, config.backward_row_fraction * config.batch_row_count
    )
    # Sampled rows pass forward twice, so a larger sample saves too little.
    is_selective = sampled_row_count <= config.batch_row_count / 2
    backward_row_count = math.ceil(sampled_row_count / config.micro_batch_count)
    return TurnPlan(
        step_count=update_count * config.micro_batch_count,
        batch_row_count=batch_row_count,
        max_batch_row_count=batch_row_count + max(128, batch_row_count // 2),
        fraud_row_count=max(1, round(config.fraud_fraction * batch_row_count)),
        fraud_pool_row_count=config.fraud_pool_row_count,
        backbone_learning_rate=config.backbone_learning_rate,
        end_layer_learning_rate=config.end_layer_learning_rate,
        weight_decay=config.weight_decay,
        noise_per_feature=config.noise_per_feature,
        damping=max(config.damping, 1 / (1 + turn_index / config.damping_decay_turns)),
        pipeline_depth=config.pipeline_depth,
        micro_batch_count=config.micro_batch_count,
        lookahead_step_count=config.lookahead_step_count,
        backward_row_count=backward_row_count if is_selective else None,
    )


def is_plan_permitted(config: TrainingConfig, plan: TurnPlan) -> bool:
    """Return whether plan has config's batches and rates, and a step count in config's range."""
    shortest = plan_turn(config, turn_index=0, planned_turn_count=None, row_count=0)
    max_step_count = config.max_step_count * config.micro_batch_count
    step_count = _clamp(plan.step_count, shortest.step_count, max_step_count)
    free_fields = plan.model_dump(include={"damping", "trained_revision"})
    if not plan.end_layer_learning_rate:
        free_fields["end_layer_learning_rate"] = 0.0
    return plan == shortest.model_copy(update={"step_count": step_count, **free_fields})


def restrict_plan(config: TrainingConfig, plan: TurnPlan) -> TurnPlan:
    """Return plan with a bank's own limits on its fraud rows and noise, if those are stricter."""
    max_fraud_count = max(1, round(config.fraud_fraction * plan.batch_row_count))
    limits = {
        "fraud_row_count": min(plan.fraud_row_count, max_fraud_count),
        "fraud_pool_row_count": max(plan.fraud_pool_row_count, config.fraud_pool_row_count),
        "noise_per_feature": max(plan.noise_per_feature, config.noise_per_feature),
    }
    return plan.model_copy(update=limits)


def get_averaging_turn_count(config: TrainingConfig, lineage_length: int) -> int:
    """Return how many of the newest checkpoints a release averages: at most half the lineage."""
    return max(1, min(config.averaging_turn_count, (lineage_length + 1) // 2))


def _clamp(value: int, minimum: int, maximum: int) -> int:
    return max(minimum, min(value, maximum))
