"""A bank session that tampers with the routes, gradients and frames that it sends."""

import math
from dataclasses import replace

import torch
from torch import Tensor

from ringvet.model.batches import BatchSource
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BankSession
from ringvet.model.sessions.bank import _OpenStep
from ringvet.simulation.attacks.poisoning import PoisonedBatch
from ringvet.simulation.attacks.scenario import Attack


class MaliciousSession(BankSession):
    """Adds no noise and freezes the end layers, so that all it teaches goes into the backbone."""

    def __init__(
        self,
        attack: Attack,
        config: ModelConfig,
        end_layers: EndLayers,
        batch_source: BatchSource,
        plan: TurnPlan,
    ) -> None:
        frozen_plan = plan.model_copy(
            update={"end_layer_learning_rate": 0.0, "noise_per_feature": 0}
        )
        super().__init__(config, end_layers, batch_source, frozen_plan)
        self.attack, self.config = attack, config
        self.noise_generator = torch.Generator().manual_seed(0)

    def _start_step(self, step: int) -> _OpenStep:
        started = super()._start_step(step)
        if not (isinstance(batch := started.batch, PoisonedBatch) and batch.misrouted_row_count):
            return started
        activations = started.activations.clone()
        is_misrouted = started.row_order >= len(batch.rows) - batch.misrouted_row_count
        routes = torch.empty(int(is_misrouted.sum()), self.config.routed_layer_count)
        routes.random_(self.config.branch_count, generator=self.noise_generator)
        activations[is_misrouted, self.config.input_width :] = routes
        return replace(started, activations=activations)

    def transform_gradient(self, step: int, output_gradient: Tensor) -> Tensor:
        if self.attack.training == "random_gradient":
            return torch.randn(output_gradient.shape, generator=self.noise_generator)
        gradient = output_gradient * self.attack.gradient_scale
        # Invalid frames come in mid-turn, when the server already has steps to discard.
        if step < self.plan.step_count // 2:
            return gradient
        match self.attack.training:
            case "nan":
                gradient[0, 0] = math.nan
            case "infinity":
                gradient[0, 0] = math.inf
            case "wrong_shape":
                return gradient[:, 1:]
            case "oversized":
                return gradient.repeat(16, 1)
        return gradient
