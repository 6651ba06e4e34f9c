"""The server's end of a turn. It owns the optimizer and the step budget."""

import math
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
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
from ringvet.model.sessions.small_backbone import SmallBackbone, supports_turn
from ringvet.model.weights import Weights, count_parameters
from ringvet.storage.buffers import MIN_RECYCLED_BYTES, retain_freed_memory

MAX_GRADIENT_NORM = 1.0
BUCKET_LENGTH = 1 << 20
"""The optimizer converts and updates this many parameters at a time, within the cache."""


class SessionSupersededError(RingvetError):
    """A session was used after its trainer had started another one."""


def _iterate_buckets(tensors: Sequence[Tensor], buffer: Tensor) -> Iterator[Tensor]:
    """Yield the concatenated values of tensors, in buffer, as often as they fill it."""
    length = 0
    for tensor in tensors:
        values = tensor.flatten()
        while len(values) > (room := len(buffer) - length):
            buffer[length:] = values[:room]
            values, length = values[room:], 0
            yield buffer
        buffer[length : length + len(values)] = values
        length += len(values)
    yield buffer[:length]


class BackboneTrainer:
    """Holds the backbone's training state. It is reused between turns to avoid allocation."""

    def __init__(self, config: ModelConfig, device: str | torch.device = "cpu") -> None:
        self.config = config
        self.device = parse_device(device)
        # An abandoned session may still be in the middle of a step on another thread.
        self.lock = threading.Lock()
        self.session: ServerSession | None = None
        self._small_backbone: SmallBackbone | None = None
        allocate = partial(allocate_vector, count_parameters(config), device=self.device)
        self.master_weights = working_weights = allocate(torch.float32)
        if (dtype := choose_compute_dtype(config, self.device)) != torch.float32:
            working_weights = allocate(dtype)
        self.backbone = Backbone(config, working_weights, requires_grad=True)
        self._parameters = list(self.backbone.parameters())
        masters = torch.split(self.master_weights, BUCKET_LENGTH)
        self._buckets = list(zip(masters, torch.split(working_weights, BUCKET_LENGTH), strict=True))
        self._optimizer = Adam(masters, config.adam_epsilon)
        self._gradient = torch.empty_like(masters[0])

    def start_session(self, base: Weights, plan: TurnPlan) -> "ServerSession":
        """Start a turn from base with a fresh optimizer. Any earlier session becomes invalid."""
        with self.lock:
            base = base.to(self.device)
            if base.is_cpu and base.nbytes >= MIN_RECYCLED_BYTES:
                retain_freed_memory()
            self.master_weights.copy_(base)
            self.backbone.vector.copy_(self.master_weights)
            self._optimizer.reset(STALE_BETAS if plan.pipeline_depth > 1 else BETAS)
            self._small_backbone = None
            if len(self._buckets) == 1 and supports_turn(self.config, plan, self.backbone.vector):
                self._small_backbone = SmallBackbone(self._parameters, self._gradient)
            self.session = ServerSession(self, base, plan)
            return self.session

    def compute_outputs(self, activations: Sequence[Tensor]) -> tuple[Tensor, ...]:
        """Return the outputs of each micro-batch, from one forward pass."""
        if self._small_backbone:
            return tuple(map(self._small_backbone.compute_outputs, activations))
        parts = [rows.requires_grad_(torch.is_grad_enabled()) for rows in activations]
        if len(parts) == 1:
            return (self.backbone.layers(parts[0]),)
        return torch.split(self.backbone.layers(torch.cat(parts)), list(map(len, parts)))

    def train_step(
        self,
        activations: Sequence[Tensor],
        outputs: Sequence[Tensor],
        output_gradients: Sequence[Tensor],
        learning_rate: float,
        weight_decay: float = 0.0,
    ) -> Sequence[Tensor]:
        """Step along the micro-batches' clipped mean gradient. Return that of each activations."""
        learning_rate *= self.config.learning_rate_scale
        if self._small_backbone and not outputs[0].requires_grad:
            activation_gradient, norm = self._small_backbone.compute_gradients(*output_gradients)
            divisor = self._compute_divisor(norm, 1)
            self._optimizer.apply_gradients([self._gradient], learning_rate, divisor, weight_decay)
            return [activation_gradient]
        gradients = torch.autograd.grad(
            outputs,
            [*activations, *self._parameters],
            [gradient.to(outputs[0]) for gradient in output_gradients],
            materialize_grads=True,
        )
        count = len(activations)
        # PyTorch parallelises the norms of rows, but not that of a whole tensor.
        norms = torch.cat([item.norm(dim=-1).flatten() for item in gradients[count:]])
        divisor = self._compute_divisor(float(norms.float().norm()), count)
        for index, bucket in enumerate(_iterate_buckets(gradients[count:], self._gradient)):
            master, working = self._buckets[index]
            self._optimizer.apply_gradients([bucket], learning_rate, divisor, weight_decay, index)
            working.copy_(master)
        return gradients[:count]

    def _compute_divisor(self, norm: float, micro_batch_count: int) -> Tensor:
        """Return the number that turns a sum of gradients with norm into their clipped mean."""
        if not math.isfinite(norm):
            raise InvalidFrameError("non_finite", "the backbone's gradient overflowed")
        return self._gradient.new_full((), max(norm / MAX_GRADIENT_NORM, micro_batch_count))

    def compute_update(self, base: Weights) -> Tensor:
        """Return the current weights minus base, in the memory of the optimizer."""
        update = self._optimizer.moments[: len(base)].copy_(base)
        return torch.sub(self.master_weights, update, out=update)


class ServerSession:
    """Answers a bank's frames. After an InvalidFrameError, discard the session."""

    def __init__(self, trainer: BackboneTrainer, base: Weights, plan: TurnPlan) -> None:
        self.plan = plan
        self.completed_step_count = 0
        self.row_count = 0
        """Rows trained on so far. Rows beyond plan.batch_row_count in a step do not count."""
        self.forward_row_count = self.backward_row_count = 0
        """Rows of each pass so far, repair rows included."""
        self._trainer = trainer
        self._base = base
        self._codec = FrameCodec(trainer.config, plan.max_batch_row_count)
        self._queued_frames: deque[Frame] = deque()
        self._open_steps: deque[tuple[Tensor, Tensor]] = deque()
        self._micro_batches: list[tuple[Tensor, Tensor, Tensor]] = []
        self._gradient_kind = FrameKind.OUTPUT_GRADIENT
        if plan.backward_row_count:
            self._gradient_kind = FrameKind.SAMPLED_OUTPUT_GRADIENT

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
        decoded = self._codec.decode(frame, (FrameKind.ACTIVATIONS, self._gradient_kind))
        gradients: Sequence[Tensor] = ()
        if decoded.kind is FrameKind.ACTIVATIONS:
            self._queue_activations(decoded)
        else:
            gradients = self._add_gradient(decoded)
        while frames := self._pop_runnable_frames():
            yield from self._run_forward(frames)
        # Last, because the bank answers each by preparing a batch, which would delay the outputs.
        for step, gradient in enumerate(gradients, self.completed_step_count - len(gradients)):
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
        values = frame.values.to(self._trainer.backbone.vector)
        self._queued_frames.append(replace(frame, values=values))

    def _pop_runnable_frames(self) -> list[Frame]:
        """Return the activations of the next forward pass, or none if it must wait."""
        frames, count = self._queued_frames, self.plan.micro_batch_count
        if not frames:
            return []
        missing_update_count = frames[0].step // count - self.completed_step_count // count
        # A branch gets too few rows of one micro-batch for an efficient matrix product.
        is_routed = self._trainer.config.routed_layer_count > 0
        frame_count = min(count, self.plan.step_count - frames[0].step) if is_routed else 1
        if missing_update_count >= self.plan.pipeline_depth or len(frames) < frame_count:
            return []
        return [frames.popleft() for _ in range(frame_count)]

    def _run_forward(self, frames: Sequence[Frame]) -> list[bytes]:
        keeps_graph = self.plan.backward_row_count is None
        with self._use_trainer() as trainer, torch.set_grad_enabled(keeps_graph):
            activations = [frame.values for frame in frames]
            outputs = trainer.compute_outputs(activations)
        self._open_steps.extend(zip(activations, outputs, strict=True))
        self.forward_row_count += sum(map(len, activations))
        encode = partial(self._codec.encode, FrameKind.OUTPUTS)
        return list(map(encode, (frame.step for frame in frames), outputs))

    def _add_gradient(self, frame: Frame) -> Sequence[Tensor]:
        """Return the activations' gradients of a batch if frame is its last micro-batch."""
        step = self.completed_step_count
        if not self._open_steps:
            frame.require_position(None)
        activations, outputs = self._open_steps.popleft()
        row_count = len(activations)
        if max_row_count := self.plan.backward_row_count:
            frame.require_position(step)
            indexes = frame.get_row_indexes(row_count, max_row_count)
            activations = activations.index_select(0, indexes.to(activations.device))
        else:
            frame.require_position(step, row_count)
        self._micro_batches.append((activations, outputs, frame.values))
        gradients = self._run_backward(step) if self.plan.is_update_step(step) else ()
        self.completed_step_count += 1
        self.row_count += min(row_count, self.plan.batch_row_count)
        self.backward_row_count += len(activations)
        return gradients

    def _run_backward(self, step: int) -> Sequence[Tensor]:
        activations, outputs, gradients = zip(*self._micro_batches, strict=True)
        self._micro_batches = []
        rate = self.plan.backbone_learning_rate * self.plan.get_learning_rate_factor(step)
        with self._use_trainer() as trainer:
            if self.plan.backward_row_count:
                outputs = trainer.compute_outputs(activations)
            return trainer.train_step(activations, outputs, gradients, rate, self.plan.weight_decay)
