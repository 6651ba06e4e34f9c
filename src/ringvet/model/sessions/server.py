"""The server's end of a turn. It owns the optimizer and the step budget."""

import math
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.backbone import Backbone
from ringvet.model.buffers import allocate_vector
from ringvet.model.config import ModelConfig
from ringvet.model.devices import choose_compute_dtype, parse_device
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.frames import Frame, FrameCodec, FrameKind, InvalidFrameError
from ringvet.model.sessions.optimizer import BETAS, STALE_BETAS, Adam
from ringvet.model.weights import Weights, count_parameters
from ringvet.storage.buffers import MIN_RECYCLED_BYTES, retain_freed_memory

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
        # Nothing is written before the first session, so a follower pays no memory for these.
        allocate = partial(allocate_vector, count_parameters(config), device=self.device)
        self.master_weights = working_weights = allocate(torch.float32)
        if (dtype := choose_compute_dtype(config, self.device)) != torch.float32:
            working_weights = allocate(dtype)
        self.backbone = Backbone(config, working_weights, requires_grad=True)
        self._parameters = list(self.backbone.parameters())
        self._optimizer = Adam([self.master_weights], config.adam_epsilon)
        self._gradient = allocate(torch.float32)
        self._accumulated_count = 0
        sizes = [parameter.numel() for parameter in self._parameters]
        self._gradient_views = self._gradient.split_with_sizes(sizes)

    def start_session(self, base: Weights, plan: TurnPlan) -> "ServerSession":
        """Start a turn from base with a fresh optimizer. Any earlier session becomes invalid."""
        with self.lock:
            base = base.to(self.device)
            if base.is_cpu and base.nbytes >= MIN_RECYCLED_BYTES:
                retain_freed_memory()
            self.master_weights.copy_(base)
            self.backbone.vector.copy_(self.master_weights)
            self._optimizer.reset(STALE_BETAS if plan.pipeline_depth > 1 else BETAS)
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

    def update_weights(self, learning_rate: float, weight_decay: float = 0.0) -> None:
        """Take one optimizer step along the clipped mean of the accumulated gradients."""
        norm = self._gradient.dot(self._gradient).sqrt_()
        if not math.isfinite(norm):
            raise InvalidFrameError("non_finite", "the backbone's gradient overflowed")
        divisor = norm.div_(MAX_GRADIENT_NORM).clamp_(min=self._accumulated_count)
        learning_rate *= self.config.learning_rate_scale
        self._optimizer.apply_gradients([self._gradient], learning_rate, divisor, weight_decay)
        self.backbone.vector.copy_(self.master_weights)
        self._accumulated_count = 0

    def compute_update(self, base: Weights) -> Tensor:
        """Return the current weights minus base, in the memory of the gradient."""
        return torch.sub(self.master_weights, self._gradient.copy_(base), out=self._gradient)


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
        self._queued_frames: deque[Frame] = deque()
        self._open_steps: deque[tuple[Tensor, Tensor]] = deque()

    @property
    def is_complete(self) -> bool:
        return self.completed_step_count == self.plan.step_count

    @property
    def step_multiplication_count(self) -> int:
        """An upper estimate of the multiplications that one frame can cause."""
        row_count = self.plan.max_batch_row_count * (2 + self.plan.micro_batch_count)
        return row_count * len(self._base)

    def handle_frame(self, frame: bytes) -> list[bytes]:
        """Process the bank's next frame and return the frames to send."""
        return list(self.iterate_replies(frame))

    def iterate_replies(self, frame: bytes) -> Iterator[bytes]:
        """Like handle_frame, but yield each reply before computing the next one."""
        decoded = self._codec.decode(frame, (FrameKind.ACTIVATIONS, FrameKind.OUTPUT_GRADIENT))
        step, gradient = self.completed_step_count, None
        if decoded.kind is FrameKind.ACTIVATIONS:
            self._queue_activations(decoded)
        else:
            gradient = self._run_backward(decoded)
        while self._queued_frames and self._may_run_forward(self._queued_frames[0].step):
            yield self._run_forward(self._queued_frames.popleft())
        # Last, because it is large and the next step waits only for the outputs.
        if gradient is not None:
            yield self._codec.encode(FrameKind.ACTIVATION_GRADIENT, step, gradient)

    def get_update(self) -> Tensor:
        """Return trained - base as float32, on the trainer's device. Call after the last step.

        The trainer's next session overwrites the result.
        """
        with self._use_trainer() as trainer:
            return trainer.compute_update(self._base)

    @contextmanager
    def _use_trainer(self) -> Iterator[BackboneTrainer]:
        with self._trainer.lock, torch.enable_grad():
            if self._trainer.session is not self:
                raise SessionSupersededError("the trainer has started a newer session")
            yield self._trainer

    def _queue_activations(self, frame: Frame) -> None:
        in_flight_count = len(self._open_steps) + len(self._queued_frames)
        step = self.completed_step_count + in_flight_count
        is_allowed = step < self.plan.step_count and in_flight_count < self.plan.max_in_flight_count
        frame.require_position(step if is_allowed else None)
        self._queued_frames.append(frame)

    def _may_run_forward(self, step: int) -> bool:
        count = self.plan.micro_batch_count
        missing_update_count = step // count - self.completed_step_count // count
        return missing_update_count < self.plan.pipeline_depth

    def _run_forward(self, frame: Frame) -> bytes:
        with self._use_trainer() as trainer:
            activations = frame.values.to(trainer.device).to(trainer.backbone.vector.dtype)
            outputs = trainer.backbone.layers(activations.requires_grad_())
        self._open_steps.append((activations, outputs))
        return self._codec.encode(FrameKind.OUTPUTS, frame.step, outputs)

    def _run_backward(self, frame: Frame) -> Tensor:
        step = self.completed_step_count
        if not self._open_steps:
            frame.require_position(None)
        activations, outputs = self._open_steps.popleft()
        frame.require_position(step, len(activations))
        with self._use_trainer() as trainer:
            gradient = trainer.accumulate_gradient(activations, outputs, frame.values)
            if self.plan.is_update_step(step):
                factor = self.plan.get_learning_rate_factor(step)
                trainer.update_weights(
                    self.plan.backbone_learning_rate * factor, self.plan.weight_decay
                )
        self.completed_step_count += 1
        self.row_count += min(len(activations), self.plan.batch_row_count)
        return gradient
