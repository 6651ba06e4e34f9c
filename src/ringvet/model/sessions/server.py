"""The server's end of a turn. It owns the optimizer and the step budget."""

import math
import threading
from collections import deque

import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.backbone import Backbone
from ringvet.model.buffers import allocate_vector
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
        self._accumulated_count = 0
        sizes = [parameter.numel() for parameter in self._parameters]
        self._gradient_views = self._gradient.split_with_sizes(sizes)

    def start_session(self, base: Weights, plan: TurnPlan) -> "ServerSession":
        """Start a turn from base with a fresh optimizer. Any earlier session becomes invalid."""
        with self.lock:
            base = base.to(self.device)
            self.master_weights.copy_(base)
            self.backbone.vector.copy_(self.master_weights)
            self._optimizer.reset()
            self._accumulated_count = 0
            self.session = ServerSession(self, base, plan)
            return self.session

    def accumulate_gradient(
        self, activations: Tensor, outputs: Tensor, output_gradient: Tensor
    ) -> Tensor:
        """Back-propagate output_gradient to the weights, and return the gradient of activations."""
        activation_gradient, *gradients = torch.autograd.grad(
            outputs,
            [activations, *self._parameters],
            output_gradient.to(outputs),
            materialize_grads=True,
        )
        store = Tensor.add_ if self._accumulated_count else Tensor.copy_
        for view, gradient in zip(self._gradient_views, gradients, strict=True):
            store(view, gradient.flatten())
        self._accumulated_count += 1
        return activation_gradient

    def update_weights(self, learning_rate: float) -> None:
        """Take one optimizer step along the clipped mean of the accumulated gradients."""
        norm = self._gradient.dot(self._gradient).sqrt_()
        if not math.isfinite(norm):
            raise InvalidFrameError("non_finite", "the backbone's gradient overflowed")
        divisor = norm.div_(MAX_GRADIENT_NORM).clamp_(min=self._accumulated_count)
        self._optimizer.apply_gradients([self._gradient], learning_rate, divisor)
        self.backbone.vector.copy_(self.master_weights)
        self._accumulated_count = 0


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
            trained = self._trainer.master_weights
            update = allocate_vector(len(trained), trained.dtype, trained.device).copy_(self._base)
            return torch.sub(trained, update, out=update)

    def _require_current(self) -> None:
        if self._trainer.session is not self:
            raise SessionSupersededError("the trainer has started a newer session")

    def _run_forward(self, frame: Frame) -> bytes:
        step = self.completed_step_count + len(self._open_steps)
        max_open_count = self.plan.pipeline_depth * self.plan.micro_batch_count
        is_expected = step < self.plan.step_count and len(self._open_steps) < max_open_count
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
        gradient = self._trainer.accumulate_gradient(activations, outputs, frame.values)
        if self.plan.is_update_step(step):
            factor = self.plan.get_learning_rate_factor(step)
            self._trainer.update_weights(self.plan.backbone_learning_rate * factor)
        self.completed_step_count += 1
        self.row_count += min(len(activations), self.plan.batch_row_count)
        return self._codec.encode(FrameKind.ACTIVATION_GRADIENT, step, gradient)
