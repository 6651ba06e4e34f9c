"""Limits on an uploaded update that need no calibration."""

import math
from dataclasses import dataclass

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
"""The optimizer may compute the norm by which it clips a gradient in bfloat16, and the steps
of an upload's quantisation are bfloat16 too."""
UNCALIBRATED_CLIP_RATIO = 1.5
"""Relative to the norm of a random walk of full steps. Honest first turns reach up to 1.2."""


@dataclass(frozen=True)
class _ParameterGroup:
    """The shared parameters or the branches, and how the optimizer treats them in one turn."""

    spans: dict[str, slice]
    learning_rates: list[float]
    betas: tuple[float, float]
    max_gradient_norm: float

    def compute_norm(self, vector: Tensor) -> float:
        return math.hypot(*(vector_norm(vector[span].float()) for span in self.spans.values()))


def validate_update(config: ModelConfig, plan: TurnPlan, base: Weights, update: Tensor) -> None:
    """Raise InvalidFrameError if no gradients can give the finite update under plan.

    Both its largest value in each parameter and its norm are bounded.
    """
    for group in _list_parameter_groups(config, plan):
        rate_sum, max_step = sum(group.learning_rates), _compute_max_adam_step(*group.betas)
        for name, span in group.spans.items():
            change = _find_max_magnitude(update[span])
            limit = _compute_limit(plan, rate_sum, max_step, _find_max_magnitude(base[span]))
            _validate_size(f"the largest change in {name}", change, limit)
        if math.isfinite(max_step_norm := group.max_gradient_norm / config.adam_epsilon):
            limit = _compute_limit(plan, rate_sum, max_step_norm, group.compute_norm(base))
            _validate_size("the norm of the update", group.compute_norm(update), limit)


def clip_uncalibrated_update(config: ModelConfig, plan: TurnPlan, update: Tensor) -> None:
    """Scale update down in place to a norm that depends on config and plan alone."""
    for group in _list_parameter_groups(config, plan):
        parts = [update[span] for span in group.spans.values()]
        step_norm = min(MAX_GRADIENT_NORM / config.adam_epsilon, math.sqrt(sum(map(len, parts))))
        limit = UNCALIBRATED_CLIP_RATIO * step_norm * math.hypot(*group.learning_rates)
        if (norm := group.compute_norm(update)) > limit:
            torch._foreach_mul_(parts, limit / norm)


def _list_parameter_groups(config: ModelConfig, plan: TurnPlan) -> list[_ParameterGroup]:
    peak_rate = plan.backbone_learning_rate * config.learning_rate_scale
    update_steps = filter(plan.is_update_step, range(plan.step_count))
    rates = [peak_rate * plan.get_learning_rate_factor(step) for step in update_steps]
    factor = compute_branch_rate_factor(plan.batch_row_count * plan.micro_batch_count)
    shared = _ParameterGroup({}, rates, choose_betas(plan.pipeline_depth), MAX_GRADIENT_NORM)
    branches = _ParameterGroup({}, [factor * rate for rate in rates], BRANCH_BETAS, math.inf)
    backbone, start = create_empty_backbone(config), 0
    branch_parameters = find_branch_parameters(backbone)
    for name, parameter in backbone.named_parameters():
        group = branches if parameter in branch_parameters else shared
        group.spans[name] = slice(start, start := start + parameter.numel())
    return [shared, branches]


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
