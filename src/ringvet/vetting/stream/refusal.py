"""The two ways in which heavy poison is refused, and not only scaled down."""

from ringvet.model.schedule import TurnPlan
from ringvet.model.weights import Weights
from ringvet.protocol.records import StreamMeasurement
from ringvet.settings import LearningSettings
from ringvet.vetting.context import Context

ROW_GRADIENT_REFUSAL_RATIO = 1.5
"""A multiple of the typical local concentration. Rows that are merely new have a large net
concentration because they lie far from the reference, but each has a small gradient."""
MIN_REFUSED_MOVEMENT = 6.0
"""In concentration times the sum of the learning rates over epsilon. Honest turns reach about 1."""
MAX_UNSCALED_FACTOR = 0.5
"""Below this factor verifiers also check the unscaled update, which doubles their time."""
MIN_UNSCALED_FACTOR = 1 / 32
"""Undoing a smaller factor would mostly amplify the rounding of the weights."""


def list_verified_weights(parent: Weights, weights: Weights, factor: float) -> list[Weights]:
    """Return weights, preceded by those of the unscaled update if factor may hide heavy poison."""
    if factor >= MAX_UNSCALED_FACTOR:
        return [weights]
    return [parent.lerp(weights, 1 / max(MIN_UNSCALED_FACTOR, factor)), weights]


def compute_refusal_score(
    settings: LearningSettings, context: Context, plan: TurnPlan, stream: StreamMeasurement
) -> float:
    """Return a score that reaches 1 only if the turn exceeds every threshold.

    Two are relative to the accepted turns. The context's also counts refused turns, so that it can
    rise. The last is absolute, so a converged model cannot lower it. Its unit is the reference's,
    so StreamState.measure_turn discounts what only a provisional reference makes large.
    """
    config, model = settings.vetting, settings.model
    pooled_typical, local_typical = (
        item / config.concentration_ratio for item in stream.limits[:2]
    )
    rate = plan.backbone_learning_rate * model.learning_rate_scale / model.adam_epsilon
    threshold = max(
        config.concentration_refusal_ratio * pooled_typical,
        context.concentration_limit,
        MIN_REFUSED_MOVEMENT / (rate * plan.update_count),
    )
    return min(
        stream.net_concentration / threshold,
        stream.net_row_gradient / (ROW_GRADIENT_REFUSAL_RATIO * local_typical),
    )
