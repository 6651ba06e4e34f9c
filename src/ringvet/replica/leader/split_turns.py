"""The leader's end of split turns: it runs the backbone's steps on the bank's activations."""

import torch

from ringvet.model.config import ModelConfig
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions import BackboneTrainer, ServerSession
from ringvet.model.weights import Weights
from ringvet.protocol.state import Attempt


class SplitUpdateSource:
    def __init__(self, model: ModelConfig, device: torch.device) -> None:
        self._model, self._device = model, device
        self._trainer: BackboneTrainer | None = None

    def preload_base(self, base: Weights) -> None:
        if self._trainer and self._device.type == "cpu":
            self._trainer.preload_base(base)

    def start_session(self, attempt: Attempt, base: Weights, plan: TurnPlan) -> ServerSession:
        return self.get_trainer().start_session(base, plan)

    def get_trainer(self) -> BackboneTrainer:
        # Created on first use, so that a follower holds neither GPU memory nor a CUDA context.
        self._trainer = self._trainer or BackboneTrainer(self._model, self._device)
        return self._trainer
