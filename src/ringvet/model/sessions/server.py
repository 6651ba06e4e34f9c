"""The server's end of a turn. It owns the optimizer and the step budget."""

import math
import threading
from collections import deque

import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.backbone import Backbone
from ringvet.model.config import ModelConfig
from ringvet.model.devices import choose_compute_dtype, parse_device
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.frames import Frame, FrameCodec, FrameKind, InvalidFrameError
from ringvet.model.sessions.optimizer import Adam
from ringvet.model.weights import Weights, count_parameters

MAX_GRADIENT_NORM = 1.0


class SessionSupersededError(RingvetError):
    """A session was used after its trainer had started another one."""


class BackboneTrainer:
    """Holds the backbone's training state. It is reused between turns to avoid allocation."""

    def __init__(self, config: ModelConfig, device: str | torch.device = "cpu") -> None:
        self.config = config
        self.device = parse_device(device)
        # An abandoned session may still be in the middle of a step on another thread.
        self.lock = threading.Lock()
        self.session: ServerSession | None = None
        self.master_weights = torch.zeros(count_parameters(config), device=self.device)
        working_weights = self.master_weights.to(choose_compute_dtype(config, self.device))
        self.backbone = Backbone(config, working_weights, requires_grad=True)
        self._parameters = list(self.backbone.parameters())
        self._optimizer = Adam([self.master_weights])
        self._gradient = torch.zeros_like(self.master_weights)
        sizes = [parameter.numel() for parameter in self._parameters]
        self._gradient_views = self._gradient.split_with_sizes(sizes)

    def start_session(self, base: Weights, plan: TurnPlan) -> "ServerSession":
        """Start a turn from base with a fresh optimizer. Any earlier session becomes invalid."""
        with self.lock:
            base = base.to(self.device)
            self.master_weights.copy_(base)
            self.backbone.vector.copy_(self.master_weights)
            self._optimizer.reset()
            self.session = ServerSession(self, base, plan)
            return self.session

    def train_step(
        self, activations: Tensor, outputs: Tensor, output_gradient: Tensor, learning_rate: float
    ) -> Tensor:
        """Back-propagate output_gradient, update the weights and return activations' gradient."""
        activation_gradient, *gradients = torch.autograd.grad(
            outputs,
            [activations, *self._parameters],
            output_gradient.to(outputs),
            materialize_grads=True,
        )
        for view, gradient in zip(self._gradient_views, gradients, strict=True):
            view.copy_(gradient.flatten())
        norm = self._gradient.dot(self._gradient).sqrt_()
        if not math.isfinite(norm):
            raise InvalidFrameError("non_finite", "the backbone's gradient overflowed")
        divisor = norm.div_(MAX_GRADIENT_NORM).clamp_(min=1)
        self._optimizer.apply_gradients([self._gradient], learning_rate, divisor)
        self.backbone.vector.copy_(self.master_weights)
        return activation_gradient


class ServerSession:
    """Answers a bank's frames. After an InvalidFrameError, discard the session."""

    def __init__(self, trainer: BackboneTrainer, base: Weights, plan: TurnPlan) -> None:
        self.plan = plan
        self.completed_step_count = 0
        self.row_count = 0
        """Rows trained on so far. Rows beyond plan.batch_row_count in a step do not count."""
        self._trainer = trainer
        self._base = base
        self._codec = FrameCodec(trainer.config, plan.max_batch_row_count)
        self._open_steps: deque[tuple[Tensor, Tensor]] = deque()

    @property
    def is_complete(self) -> bool:
        return self.completed_step_count == self.plan.step_count

    def handle_frame(self, frame: bytes) -> list[bytes]:
        """Process the bank's next frame and return the frames to send."""
        decoded = self._codec.decode(frame, (FrameKind.ACTIVATIONS, FrameKind.OUTPUT_GRADIENT))
        with self._trainer.lock, torch.enable_grad():
            self._require_current()
            if decoded.kind is FrameKind.ACTIVATIONS:
                return [self._run_forward(decoded)]
            return [self._run_backward(decoded)]

    def get_update(self) -> Tensor:
        """Return trained - base as float32, on the trainer's device."""
        with self._trainer.lock:
            self._require_current()
            return self._base.float().neg_().add_(self._trainer.master_weights)

    def _require_current(self) -> None:
        if self._trainer.session is not self:
            raise SessionSupersededError("the trainer has started a newer session")

    def _run_forward(self, frame: Frame) -> bytes:
        step = self.completed_step_count + len(self._open_steps)
        is_expected = (
            step < self.plan.step_count and len(self._open_steps) < self.plan.pipeline_depth
        )
        frame.require_position(step if is_expected else None)
        backbone = self._trainer.backbone
        activations = frame.values.to(backbone.vector.device).to(backbone.vector.dtype)
        outputs = backbone.layers(activations.requires_grad_())
        self._open_steps.append((activations, outputs))
        return self._codec.encode(FrameKind.OUTPUTS, step, outputs)

    def _run_backward(self, frame: Frame) -> bytes:
        step = self.completed_step_count
        if not self._open_steps:
            frame.require_position(None)
        activations, outputs = self._open_steps.popleft()
        frame.require_position(step, len(activations))
        learning_rate = self.plan.backbone_learning_rate * self.plan.get_learning_rate_factor(step)
        gradient = self._trainer.train_step(activations, outputs, frame.values, learning_rate)
        self.completed_step_count += 1
        self.row_count += min(len(activations), self.plan.batch_row_count)
        return self._codec.encode(FrameKind.ACTIVATION_GRADIENT, step, gradient)
