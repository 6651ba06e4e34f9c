"""Upper bounds on what BackboneOptimizer can change in one turn, whatever its gradients.

They need no calibration, so they hold from the first turn, and no honest update exceeds them
(journal/local-turns.md has the derivation).
"""

import math

import torch
from torch import Tensor
from torch.linalg import vector_norm

from ringvet.model.backbone import create_empty_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.routed_layer import find_branch_parameters
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.backbone_optimizer import (
    BRANCH_BETAS,
    MAX_GRADIENT_NORM,
    compute_branch_rate_factor,
)
from ringvet.model.sessions.frames import InvalidFrameError
from ringvet.model.sessions.optimizer import choose_betas
from ringvet.model.weights import Weights

ROUNDING_MARGIN = 1.02
"""The optimizer may compute the norm by which it clips a gradient in bfloat16."""


def validate_update(config: ModelConfig, plan: TurnPlan, base: Weights, update: Tensor) -> None:
    """Raise InvalidFrameError if a value of update, or its shared parameters' norm, is too large.

    The gradients of branches are not clipped, so only their single values have a bound.
    """
    backbone = create_empty_backbone(config)
    branch_parameters = find_branch_parameters(backbone)
    update_steps = filter(plan.is_update_step, range(plan.step_count))
    shared_rate_sum = plan.backbone_learning_rate * config.learning_rate_scale
    shared_rate_sum *= sum(map(plan.get_learning_rate_factor, update_steps))
    branch_factor = compute_branch_rate_factor(plan.batch_row_count * plan.micro_batch_count)
    start, update_norm, base_norm = 0, 0.0, 0.0
    for name, parameter in backbone.named_parameters():
        span = slice(start, start := start + parameter.numel())
        if parameter in branch_parameters:
            rate_sum, betas = branch_factor * shared_rate_sum, BRANCH_BETAS
        else:
            rate_sum, betas = shared_rate_sum, choose_betas(plan.pipeline_depth)
            update_norm = math.hypot(update_norm, vector_norm(update[span]))
            base_norm = math.hypot(base_norm, vector_norm(base[span], dtype=torch.float32))
        if not math.isfinite(change := _find_max_magnitude(update[span])):
            raise InvalidFrameError("non_finite", f"the update of {name} contains NaN or infinity")
        max_weight = _find_max_magnitude(base[span])
        limit = _compute_limit(plan, rate_sum, _compute_max_adam_step(*betas), max_weight)
        _validate_size(f"the largest change in {name}", change, limit)
    max_step_norm = MAX_GRADIENT_NORM / config.adam_epsilon
    limit = _compute_limit(plan, shared_rate_sum, max_step_norm, base_norm)
    _validate_size("the norm of the update", update_norm, limit)


def _find_max_magnitude(values: Tensor) -> float:
    return float(torch.stack(values.aminmax()).abs().max())


def _compute_max_adam_step(beta1: float, beta2: float) -> float:
    """Return the Cauchy-Schwarz bound on Adam's |mean| / sqrt(variance)."""
    return (1 - beta1) / math.sqrt((1 - beta2) * (1 - beta1**2 / beta2))


def _compute_limit(plan: TurnPlan, rate_sum: float, max_step: float, base_size: float) -> float:
    """Return the sum of Adam's steps, the weight decay and the float32 rounding of the weights."""
    base_fraction = rate_sum * plan.weight_decay + plan.step_count * torch.finfo(torch.float32).eps
    return ROUNDING_MARGIN * (rate_sum * max_step + base_fraction * base_size)


def _validate_size(subject: str, size: float, limit: float) -> None:
    if size > limit:
        raise InvalidFrameError(
            "oversized", f"{subject} is {size:.3g}; the turn's plan can give at most {limit:.3g}"
        )
