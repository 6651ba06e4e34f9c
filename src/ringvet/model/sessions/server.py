"""The server's end of a turn. It owns the optimizer and the step budget."""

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
from ringvet.model.schedule import MIN_LARGE_BATCH_ROW_COUNT, TurnPlan
from ringvet.model.sessions.backbone_optimizer import BackboneOptimizer
from ringvet.model.sessions.frames import Frame, FrameCodec, FrameKind
from ringvet.model.sessions.optimizer import BETAS, STALE_BETAS
from ringvet.model.sessions.small_backbone import SmallBackbone, supports_turn
from ringvet.model.weights import Weights, count_parameters
from ringvet.storage.buffers import MIN_RECYCLED_BYTES, retain_freed_memory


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
        self._small_backbone: SmallBackbone | None = None
        dtype = choose_compute_dtype(config, self.device)
        vector = allocate_vector(count_parameters(config), dtype, self.device)
        self.backbone = Backbone(config, vector, requires_grad=True)
        self.optimizer = BackboneOptimizer(self.backbone, config.adam_epsilon)

    def start_session(self, base: Weights, plan: TurnPlan) -> "ServerSession":
        """Start a turn from base with a fresh optimizer. Any earlier session becomes invalid."""
        with self.lock:
            base = base.to(self.device)
            is_large_batch = plan.max_batch_row_count >= MIN_LARGE_BATCH_ROW_COUNT
            if base.is_cpu and (is_large_batch or base.nbytes >= MIN_RECYCLED_BYTES):
                retain_freed_memory()
            optimizer, betas = self.optimizer, STALE_BETAS if plan.pipeline_depth > 1 else BETAS
            step_row_count = plan.batch_row_count * plan.micro_batch_count
            optimizer.start_turn(base, betas, plan.weight_decay, step_row_count)
            self._small_backbone = None
            if optimizer.has_one_bucket and supports_turn(self.config, plan, self.backbone.vector):
                self._small_backbone = SmallBackbone(optimizer.shared_parameters)
            self.session = ServerSession(self, base, plan)
            return self.session

    def compute_outputs(self, activations: Sequence[Tensor]) -> tuple[Tensor, ...]:
        """Return the outputs of each micro-batch, from one forward pass."""
        if self._small_backbone and torch.is_grad_enabled():
            return tuple(map(self._small_backbone.compute_outputs, activations))
        parts = [rows.requires_grad_(torch.is_grad_enabled()) for rows in activations]
        if len(parts) == 1:
            return (self.backbone.layers(parts[0]),)
        return torch.split(self.backbone.layers(torch.cat(parts)), list(map(len, parts)))

    def add_gradients(
        self,
        activations: Sequence[Tensor],
        outputs: Sequence[Tensor],
        output_gradients: Sequence[Tensor],
    ) -> Sequence[Tensor]:
        """Add the micro-batches' gradient to the next step's. Return that of each activations."""
        gradients: Sequence[Tensor]
        if self._small_backbone and not outputs[0].requires_grad:
            gradients = self._small_backbone.compute_gradients(*output_gradients)
        else:
            gradients = torch.autograd.grad(
                outputs,
                [*activations, *self.optimizer.shared_parameters],
                [gradient.to(outputs[0]) for gradient in output_gradients],
                materialize_grads=True,
            )
        self.optimizer.add_gradients(gradients[len(activations) :])
        return gradients[: len(activations)]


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
        self._activation_gradients: list[Tensor] = []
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
        if gradients and self._trainer.config.routed_layer_count:
            with self._use_trainer() as trainer:  # This overlaps with the outputs' round trip.
                trainer.optimizer.update_branches()

    def get_update(self) -> Tensor:
        """Return trained - base as float32, on the trainer's device. Call after the last step.

        The trainer's next session overwrites the result.
        """
        with self._use_trainer() as trainer:
            return trainer.optimizer.compute_update(self._base)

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
        is_update_step = self.plan.is_update_step(step)
        # A small backbone's pass overlaps with the next gradient's round trip. A large one's would
        # spend more than that on reading the weights and summing their gradients.
        if is_update_step or self._trainer.optimizer.has_one_bucket:
            self._run_backward()
        gradients = self._take_step(step) if is_update_step else ()
        self.completed_step_count += 1
        self.row_count += min(row_count, self.plan.batch_row_count)
        self.backward_row_count += len(activations)
        return gradients

    def _run_backward(self) -> None:
        activations, outputs, gradients = zip(*self._micro_batches, strict=True)
        self._micro_batches = []
        with self._use_trainer() as trainer:
            if self.plan.backward_row_count:
                outputs = trainer.compute_outputs(activations)
            self._activation_gradients += trainer.add_gradients(activations, outputs, gradients)

    def _take_step(self, step: int) -> Sequence[Tensor]:
        gradients, self._activation_gradients = self._activation_gradients, []
        rate = self.plan.backbone_learning_rate * self.plan.get_learning_rate_factor(step)
        with self._use_trainer() as trainer:
            trainer.optimizer.take_step(rate * trainer.config.learning_rate_scale, len(gradients))
        return gradients
