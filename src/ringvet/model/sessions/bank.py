"""The bank's end of a turn. Rows, labels and end layers stay on this side."""

import math
import sys
from collections import deque
from dataclasses import dataclass, replace

import torch
from torch import Tensor, nn

from ringvet.model.batches import Batch, BatchSource
from ringvet.model.config import ModelConfig
from ringvet.model.end_layers import EndLayers
from ringvet.model.feature_noise import FeatureNoise
from ringvet.model.layers import PoolingTail
from ringvet.model.privacy import SecretGenerator
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.frames import Frame, FrameCodec, FrameKind
from ringvet.model.sessions.head_table import HeadTable, create_head_table
from ringvet.model.sessions.optimizer import Adam
from ringvet.model.sessions.row_sampling import sample_row_indexes
from ringvet.model.sessions.small_head import create_small_head
from ringvet.model.sessions.small_tail import (
    compute_logit_gradient,
    compute_output_gradient,
    pool_outputs,
)

MIN_SELECTION_NORM = 0.1
"""Added to each row's gradient norm, relative to their mean. A row that older weights fit well may
have a large gradient by its step, and this bounds the weight that multiplies it."""


@dataclass(frozen=True)
class _OpenStep:
    index: int
    batch: Batch
    row_order: Tensor
    """The indexes in batch of the rows that the server holds."""
    features: Tensor | None
    """None if the head's table replaced them."""
    activations: Tensor
    gains: Tensor | None = None
    """Those of a SmallHead, whose activations have no graph."""


class _LayerTrainer:
    """Trains the head or the tail, except for parameters that the caller has frozen."""

    def __init__(self, layer: nn.Module, plan: TurnPlan) -> None:
        self._plan = plan
        self._parameters = [p for p in layer.parameters() if p.requires_grad]
        self._optimizer = Adam(self._parameters)
        self._optimizer.reset()
        self._pending_step: int | None = None

    def add_gradient(self, step: int, result: Tensor, gradient: Tensor | None = None) -> None:
        if not result.requires_grad:
            return
        if step % self._plan.micro_batch_count == 0:
            for parameter in self._parameters:
                is_given = parameter is result and gradient is not None
                parameter.grad = None if is_given else torch.zeros_like(parameter)
        if result.is_leaf and gradient is not None:
            result.grad = gradient if result.grad is None else result.grad + gradient
        else:
            torch.autograd.backward(result, gradient)
        self._pending_step = step if self._plan.is_update_step(step) else None

    def apply_update(self) -> None:
        """Take the optimizer step, if the last add_gradient completed a batch."""
        if self._pending_step is not None and self._parameters:
            factor = self._plan.get_learning_rate_factor(self._pending_step)
            rate, self._pending_step = self._plan.end_layer_learning_rate * factor, None
            gradients = [item.grad for item in self._parameters if item.grad is not None]
            self._optimizer.apply_gradients(gradients, rate)


class BankSession:
    """Trains end_layers in place, and starts a step whenever one finishes.

    With one step in flight this is exactly unsplit training. With more, the order of frames,
    and so the result, still does not depend on timing.
    """

    def __init__(
        self, config: ModelConfig, end_layers: EndLayers, batch_source: BatchSource, plan: TurnPlan
    ) -> None:
        self.end_layers = end_layers.train()
        self.batch_source = batch_source
        self.plan = plan
        self.completed_step_count = 0
        self._started_step_count = 0
        self._codec = FrameCodec(config, plan.max_batch_row_count)
        self._head_trainer = _LayerTrainer(end_layers.head, plan)
        self._tail_trainer = _LayerTrainer(end_layers.tail, plan)
        self._feature_noise = FeatureNoise(plan.noise_per_feature, end_layers.feature_count)
        self._generator: SecretGenerator
        self._head_table: HeadTable | None = None
        self._small_head = create_small_head(end_layers.head, plan)
        self._frame_kinds: tuple[FrameKind, ...] = FrameKind.OUTPUTS, FrameKind.ACTIVATION_GRADIENT
        if plan.backward_row_count:
            self._frame_kinds += FrameKind.SCREENING_OUTPUTS, FrameKind.ROW_LIMIT
            if not self._feature_noise.is_enabled:
                self._head_table = create_head_table(end_layers)
        self._row_limit = plan.batch_row_count
        self._unsent_frames: deque[bytes] = deque()
        self._awaiting_screening: deque[_OpenStep] = deque()
        self._awaiting_outputs: deque[_OpenStep] = deque()
        self._awaiting_gradient: deque[_OpenStep] = deque()

    @property
    def is_complete(self) -> bool:
        return self.completed_step_count == self.plan.step_count

    @property
    def has_due_step(self) -> bool:
        """Whether a max_start_count has left a step unstarted. Call start before the next frame."""
        return self._started_step_count < self.plan.count_allowed_steps(self.completed_step_count)

    def start(self, max_start_count: int = sys.maxsize) -> list[bytes]:
        """Start up to max_start_count of the steps that are due, and return the frames to send."""
        with torch.enable_grad():
            return self._start_steps(max_start_count)

    def handle_frame(self, frame: bytes, max_start_count: int = sys.maxsize) -> list[bytes]:
        """Process the server's next frame and return the frames to send."""
        decoded = self._codec.decode(frame, self._frame_kinds)
        self._tail_trainer.apply_update()  # Deferred, since the server waited for its gradient.
        with torch.enable_grad():
            if decoded.kind is FrameKind.OUTPUTS:
                gradient = self._train_tail(decoded)
                is_last = self.plan.is_update_step(decoded.step)
                return [gradient, *(self._pop_uploads() if is_last else ())]
            if decoded.kind is FrameKind.SCREENING_OUTPUTS:
                return [self._select_rows(decoded)]
            if decoded.kind is FrameKind.ROW_LIMIT:
                decoded.require_position(self._started_step_count)
                self._row_limit = max(len(decoded.values), self.plan.backward_row_count or 0)
                return []
            self._train_head(decoded)
            return self._start_steps(max_start_count)

    def transform_gradient(self, step: int, output_gradient: Tensor) -> Tensor:
        """Return the gradient to send. It has the batch's selected rows. For subclasses."""
        return output_gradient

    def transform_update(self, update: Tensor) -> Tensor:
        """Return the backbone's update to upload after a local turn. For subclasses."""
        return update

    def _start_steps(self, max_start_count: int) -> list[bytes]:
        start = self._started_step_count
        allowed_count = self.plan.count_allowed_steps(self.completed_step_count)
        self._started_step_count = min(allowed_count, start + max_start_count)
        for step in map(self._start_step, range(start, self._started_step_count)):
            frame = self._codec.encode(FrameKind.ACTIVATIONS, step.index, step.activations)
            self._unsent_frames.append(frame)
            if self.plan.backward_row_count:  # The head's gradient needs only the selected rows.
                self._awaiting_screening.append(replace(step, activations=torch.empty(0)))
            else:
                self._awaiting_outputs.append(step)
        return self._pop_uploads()

    def _pop_uploads(self) -> list[bytes]:
        """Return the activations that plan.max_uploaded_count allows to be sent."""
        open_count = len(self._awaiting_screening) + len(self._awaiting_outputs)
        held_count = max(0, open_count - self.plan.max_uploaded_count)
        return [self._unsent_frames.popleft() for _ in range(len(self._unsent_frames) - held_count)]

    def _start_step(self, step: int) -> _OpenStep:
        batch = self.batch_source.create_batch(step)
        if step == 0:  # A seed from private values is reproducible, yet unknown to the server.
            secret = batch.rows.detach().numpy().tobytes()
            self._generator = SecretGenerator(secret + self.end_layers.to_bytes())
        # Batches are grouped by class, so an unshuffled row's index would reveal its label.
        row_order = self._generator.draw_permutation(len(batch.rows))
        row_count = math.ceil(len(row_order) * self._row_limit / self.plan.batch_row_count)
        rows = batch.rows.index_select(0, row_order := row_order[:row_count])
        if self._head_table:
            return _OpenStep(step, batch, row_order, None, self._head_table.apply_head(rows))
        features = self.end_layers.expand_rows(rows)
        features = self._feature_noise.perturb_features(features, self._generator)
        if self._small_head:
            results = self._small_head.compute_activations(features)
            return _OpenStep(step, batch, row_order, features, *results)
        with torch.set_grad_enabled(self.plan.backward_row_count is None):
            return _OpenStep(step, batch, row_order, features, self.end_layers.head(features))

    def _select_rows(self, frame: Frame) -> bytes:
        """Sample rows by the size of their gradient, and weight them by the inverse probability."""
        step = _pop_step(self._awaiting_screening, frame)
        batch, row_order = step.batch, step.row_order
        sent = self._compute_logits(frame.values)
        logits = sent.new_zeros(len(sent), len(batch.rows)).index_copy_(1, row_order, sent)
        gradient = torch.from_numpy(compute_logit_gradient(logits.numpy(), batch.compute_loss))
        norms = gradient.abs().sum(0)[row_order].nan_to_num_(0, 0)
        row_count = min(len(norms), self.plan.backward_row_count or 0)
        indexes, probabilities = sample_row_indexes(
            norms + MIN_SELECTION_NORM * norms.mean(),
            row_count,
            float(self._generator.draw_uniform(1)),
        )
        weights = (len(batch.rows) / len(row_order) / probabilities).float()
        batch = batch.select_rows(row_order[indexes], weights, logits.squeeze(0))
        features = None if step.features is None else step.features.index_select(0, indexes)
        selected = replace(step, batch=batch, row_order=torch.arange(row_count), features=features)
        self._awaiting_outputs.append(selected)
        return self._codec.encode_selection(step.index, indexes)

    @torch.no_grad()
    def _compute_logits(self, outputs: Tensor) -> Tensor:
        """Return [path, row] logits."""
        if type(tail := self.end_layers.tail) is PoolingTail:
            return torch.from_numpy(pool_outputs(tail, outputs)[0])
        return self.end_layers.apply_tail(outputs).view(-1, len(outputs))

    def _train_tail(self, frame: Frame) -> bytes:
        step, outputs = _pop_step(self._awaiting_outputs, frame), frame.values
        if is_shuffled := not self.plan.backward_row_count:  # Selected rows have the batch's order.
            outputs = torch.empty_like(outputs).index_copy_(0, step.row_order, outputs)
        gradient = self.transform_gradient(step.index, self._differentiate_tail(step, outputs))
        if is_shuffled and len(gradient) == len(outputs):
            gradient = gradient.index_select(0, step.row_order)
        self._awaiting_gradient.append(step)
        return self._codec.encode(FrameKind.OUTPUT_GRADIENT, step.index, gradient)

    def _differentiate_tail(self, step: _OpenStep, outputs: Tensor) -> Tensor:
        """Add to the tail's gradient, and return that of outputs."""
        tail = self.end_layers.tail
        if type(tail) is PoolingTail:
            gradient = compute_output_gradient(tail, outputs, step.batch.compute_loss)
            prior_gradient = gradient.view(-1, len(tail.log_priors)).sum(0)
            self._tail_trainer.add_gradient(step.index, tail.log_priors, prior_gradient)
            return gradient
        loss = step.batch.compute_loss(self.end_layers.apply_tail(outputs.requires_grad_()))
        self._tail_trainer.add_gradient(step.index, loss)
        assert outputs.grad is not None, "the loss does not depend on the logits"
        return outputs.grad

    def _train_head(self, frame: Frame) -> None:
        step = _pop_step(self._awaiting_gradient, frame)
        activations, gradient = step.activations, frame.values
        if self._head_table:
            activations, gradient = self._head_table.differentiate_head(step.batch.rows, gradient)
        elif self._small_head:
            assert step.features is not None and step.gains is not None
            activations, (feature_gradient, gradient) = (
                self._small_head.log_gains,
                self._small_head.compute_gradients(step.features, step.gains, gradient),
            )
            if self._feature_noise.is_enabled:
                self._feature_noise.record_gradient(feature_gradient)
        elif self.plan.backward_row_count:
            activations = self.end_layers.head(step.features)
        self._head_trainer.add_gradient(step.index, activations, gradient)
        self._head_trainer.apply_update()
        self.completed_step_count += 1


def _pop_step(steps: deque[_OpenStep], frame: Frame) -> _OpenStep:
    if not steps:
        frame.require_position(None)
    frame.require_position(steps[0].index, len(steps[0].row_order))
    return steps.popleft()
