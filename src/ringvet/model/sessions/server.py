"""The server's end of a turn. It owns the optimizer and the step budget."""

from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING

import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.frames import Frame, FrameCodec, FrameKind
from ringvet.model.sessions.stream_sample import StreamSample
from ringvet.model.weights import Weights

if TYPE_CHECKING:
    from ringvet.model.sessions.backbone_trainer import BackboneTrainer


class SessionSupersededError(RingvetError):
    """A session was used after its trainer had started another one."""


class ServerSession:
    """Answers a bank's frames. After an InvalidFrameError, discard the session."""

    def __init__(self, trainer: "BackboneTrainer", base: Weights, plan: TurnPlan) -> None:
        self.plan = plan
        self.completed_step_count = 0
        self.row_count = 0
        """Rows received so far. Those beyond a step's row limit do not count."""
        self.forward_row_count = self.backward_row_count = 0
        """Rows of each pass so far, repair rows included. Selected rows count as forward once."""
        self.stream_sample: StreamSample | None = None
        self._trainer = trainer
        self._base = base
        self._codec = FrameCodec(trainer.config, plan.max_batch_row_count)
        self._frame_kinds: tuple[FrameKind, ...] = FrameKind.ACTIVATIONS, FrameKind.OUTPUT_GRADIENT
        if plan.backward_row_count:
            self._frame_kinds += (FrameKind.ROW_SELECTION,)
        self._received_step_count = 0
        self._requested_row_limit = self._sent_row_limit = plan.batch_row_count
        self._row_limits = deque([plan.batch_row_count] * plan.count_allowed_steps(0))
        """One for each step that the bank may start and whose activations have not arrived."""
        self._awaiting_screening: deque[Frame] = deque()
        self._awaiting_selection: deque[Frame] = deque()
        self._awaiting_forward: deque[Frame] = deque()
        self._open_steps: deque[tuple[Tensor, Tensor]] = deque()
        self._micro_batches: list[tuple[Tensor, Tensor, Tensor]] = []
        self._activation_gradients: list[Tensor] = []

    @property
    def is_complete(self) -> bool:
        return self.completed_step_count == self.plan.step_count

    @property
    def step_multiplication_count(self) -> int:
        """An upper estimate of the multiplications that one frame can cause."""
        row_count = self.plan.max_batch_row_count * (2 + self.plan.micro_batch_count)
        return row_count * len(self._base)

    def sample_stream(self, generator: torch.Generator) -> StreamSample:
        """Return a sample that will receive the turn's rows. Call before the first frame."""
        self.stream_sample = StreamSample(self.plan, self._trainer.config.input_width, generator)
        self._gain_indexes = self._trainer.optimizer.draw_gain_indexes(generator)
        return self.stream_sample

    def limit_rows(self, row_count: int) -> None:
        """Ask the bank for row_count rows in later steps. Only rows that are screened out can be
        saved, so the steps and their backward rows stay those of the plan."""
        if min_row_count := self.plan.backward_row_count:
            row_count = max(row_count, min_row_count)
            self._requested_row_limit = min(row_count, self.plan.batch_row_count)

    def handle_frame(self, frame: bytes) -> list[bytes]:
        """Process the bank's next frame and return the frames to send."""
        return list(self.iterate_replies(frame))

    def iterate_replies(self, frame: bytes) -> Iterator[bytes]:
        """Like handle_frame, but yield each reply before computing the next one."""
        replies = self.compute_replies(frame)
        while True:
            with self._trainer.assign_threads():  # It must not span a yield.
                reply = next(replies, None)
            if reply is None:
                return
            yield reply

    def compute_replies(self, frame: bytes) -> Iterator[bytes]:
        """Like iterate_replies, but on the OpenMP team, for a thread that also runs the bank."""
        decoded = self._codec.decode(frame, self._frame_kinds)
        gradients: Sequence[Tensor] = ()
        if decoded.kind is FrameKind.ACTIVATIONS:
            self._queue_activations(decoded)
        elif decoded.kind is FrameKind.ROW_SELECTION:
            self._select_rows(decoded)
        else:
            gradients = self._add_gradient(decoded)
        while frames := self._pop_runnable_frames(self._awaiting_forward, self.plan.pipeline_depth):
            yield from self._run_forward(frames)
        # The bank waits only for those outputs. All that follows overlaps with their round trip.
        for step, gradient in enumerate(gradients, self.completed_step_count - len(gradients)):
            yield from self._allow_steps(self.plan.count_allowed_steps(step + 1))
            yield self._codec.encode(FrameKind.ACTIVATION_GRADIENT, step, gradient)
        if gradients:
            self._finish_step()
        screening_depth = self.plan.pipeline_depth + self.plan.lookahead_step_count
        while frames := self._pop_runnable_frames(self._awaiting_screening, screening_depth):
            yield from self._screen_rows(frames)

    def get_update(self) -> Tensor:
        """Return trained - base as float32, on the trainer's device. Call after the last step.

        The trainer's next session overwrites the result.
        """
        with self._use_trainer() as trainer:
            return trainer.compute_update(self._base)

    @contextmanager
    def _use_trainer(self) -> Iterator["BackboneTrainer"]:
        with self._trainer.lock, torch.enable_grad():
            if self._trainer.session is not self:
                raise SessionSupersededError("the trainer has started a newer session")
            yield self._trainer

    def _allow_steps(self, step_count: int) -> Iterator[bytes]:
        """Allow the activations of the first step_count steps, and yield a changed row limit."""
        for step in range(self._received_step_count + len(self._row_limits), step_count):
            if (row_limit := self._requested_row_limit) != self._sent_row_limit:
                self._sent_row_limit = row_limit
                yield self._codec.encode_row_limit(step, row_limit)
            self._row_limits.append(row_limit)

    def _queue_activations(self, frame: Frame) -> None:
        frame.require_position(self._received_step_count if self._row_limits else None)
        self._received_step_count += 1
        self.row_count += min(len(frame.values), self._row_limits.popleft())
        self.forward_row_count += len(frame.values)
        queue = self._awaiting_screening if self.plan.backward_row_count else self._awaiting_forward
        queue.append(replace(frame, values=frame.values.to(self._trainer.backbone.vector)))

    def _pop_runnable_frames(self, frames: deque[Frame], depth: int) -> list[Frame]:
        """Return the activations of the next pass, or none if it would miss depth updates."""
        if not frames:
            return []
        count = self.plan.micro_batch_count
        missing_update_count = frames[0].step // count - self.completed_step_count // count
        # A branch gets too few rows of one micro-batch for an efficient matrix product.
        is_routed = self._trainer.config.routed_layer_count > 0
        frame_count = min(count, self.plan.step_count - frames[0].step) if is_routed else 1
        if missing_update_count >= depth or len(frames) < frame_count:
            return []
        return [frames.popleft() for _ in range(frame_count)]

    def _screen_rows(self, frames: Sequence[Frame]) -> Iterator[bytes]:
        """These outputs only guide the bank's selection, so stale weights cause no bias."""
        with self._use_trainer() as trainer, torch.no_grad():
            outputs = trainer.compute_outputs([frame.values for frame in frames])
        self._awaiting_selection.extend(frames)
        encode = partial(self._codec.encode, FrameKind.SCREENING_OUTPUTS)
        return map(encode, (frame.step for frame in frames), outputs)

    def _select_rows(self, selection: Frame) -> None:
        if not self._awaiting_selection:
            selection.require_position(None)
        frame = self._awaiting_selection.popleft()
        selection.require_position(frame.step)
        assert self.plan.backward_row_count
        indexes = selection.get_row_indexes(len(frame.values), self.plan.backward_row_count)
        if self.stream_sample:
            self.stream_sample.add_forward_rows(frame.values)
        values = frame.values.index_select(0, indexes.to(frame.values.device))
        self._awaiting_forward.append(replace(frame, values=values))

    def _run_forward(self, frames: Sequence[Frame]) -> Iterator[bytes]:
        activations = [frame.values for frame in frames]
        with self._use_trainer() as trainer:
            outputs = trainer.compute_outputs(activations)
        self._open_steps.extend(zip(activations, outputs, strict=True))
        encode = partial(self._codec.encode, FrameKind.OUTPUTS)
        return map(encode, (frame.step for frame in frames), outputs)

    def _add_gradient(self, frame: Frame) -> Sequence[Tensor]:
        """Return the activations' gradients of a batch if frame is its last micro-batch."""
        step = self.completed_step_count
        if not self._open_steps:
            frame.require_position(None)
        activations, outputs = self._open_steps.popleft()
        frame.require_position(step, len(activations))
        if self.stream_sample and not self.plan.backward_row_count:
            self.stream_sample.add_forward_rows(activations)
        if self.stream_sample:
            self.stream_sample.add_backward_rows(activations, frame.values)
        self._micro_batches.append((activations, outputs, frame.values))
        is_update_step = self.plan.is_update_step(step)
        # A small backbone's pass overlaps with the next gradient's round trip. A large one's would
        # spend more than that on reading the weights and summing their gradients.
        if is_update_step or self._trainer.optimizer.has_one_bucket:
            self._run_backward()
        gradients = self._take_step(step) if is_update_step else ()
        self.completed_step_count += 1
        self.backward_row_count += len(activations)
        return gradients

    def _run_backward(self) -> None:
        activations, outputs, gradients = zip(*self._micro_batches, strict=True)
        self._micro_batches = []
        with self._use_trainer() as trainer:
            self._activation_gradients += trainer.add_gradients(activations, outputs, gradients)

    def _take_step(self, step: int) -> Sequence[Tensor]:
        gradients, self._activation_gradients = self._activation_gradients, []
        rate = self.plan.backbone_learning_rate * self.plan.get_learning_rate_factor(step)
        with self._use_trainer() as trainer:
            trainer.optimizer.take_step(rate * trainer.config.learning_rate_scale, len(gradients))
        return gradients

    def _finish_step(self) -> None:
        """The part of an optimizer step that the next forward pass does not wait for."""
        with self._use_trainer() as trainer:
            # The kernel goes first, since the event loop needs the GIL to write the replies.
            if trainer.config.routed_layer_count:
                trainer.optimizer.update_branches()
            if self.stream_sample:
                gain = trainer.optimizer.measure_gain(self._gain_indexes)
                self.stream_sample.finish_step(gain, trainer.optimizer.gradient_divisor)
