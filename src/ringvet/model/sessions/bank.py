"""The bank's end of a turn. Rows, labels and end layers stay on this side."""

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
from ringvet.model.sessions.optimizer import Adam
from ringvet.model.sessions.row_sampling import sample_gradient_rows
from ringvet.model.sessions.small_tail import compute_output_gradient


@dataclass(frozen=True)
class _OpenStep:
    index: int
    batch: Batch
    row_order: Tensor
    features: Tensor
    activations: Tensor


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
                parameter.grad = torch.zeros_like(parameter)
        if result.is_leaf and result.grad is not None and gradient is not None:
            result.grad.add_(gradient)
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
        self._awaiting_outputs: deque[_OpenStep] = deque()
        self._awaiting_gradient: deque[_OpenStep] = deque()

    @property
    def is_complete(self) -> bool:
        return self.completed_step_count == self.plan.step_count

    def start(self) -> list[bytes]:
        """Return the first frames to send."""
        with torch.enable_grad():
            return self._start_steps(self.plan.max_in_flight_count)

    def handle_frame(self, frame: bytes) -> list[bytes]:
        """Process the server's next frame and return the frames to send."""
        decoded = self._codec.decode(frame, (FrameKind.OUTPUTS, FrameKind.ACTIVATION_GRADIENT))
        self._tail_trainer.apply_update()  # Deferred, since the server waited for its gradient.
        with torch.enable_grad():
            if decoded.kind is FrameKind.OUTPUTS:
                return [self._train_tail(decoded)]
            self._train_head(decoded)
            return self._start_steps(1)

    def transform_gradient(self, step: int, output_gradient: Tensor) -> Tensor:
        """Return the gradient to send. Its rows are in the batch's order. For subclasses."""
        return output_gradient

    def _start_steps(self, count: int) -> list[bytes]:
        start = self._started_step_count
        self._started_step_count = min(start + count, self.plan.step_count)
        return [self._start_step(step) for step in range(start, self._started_step_count)]

    def _start_step(self, step: int) -> bytes:
        batch = self.batch_source.create_batch(step)
        if step == 0:  # A seed from private values is reproducible, yet unknown to the server.
            rows = batch.rows.detach().numpy().tobytes()
            self._generator = SecretGenerator(rows + self.end_layers.to_bytes())
        # Batches are grouped by class, so an unshuffled row's index would reveal its label.
        row_order = self._generator.draw_permutation(len(batch.rows))
        features = self.end_layers.expand_rows(batch.rows.index_select(0, row_order))
        features = self._feature_noise.perturb_features(features, self._generator)
        with torch.set_grad_enabled(self.plan.backward_row_count is None):
            activations = self.end_layers.head(features)
        self._awaiting_outputs.append(_OpenStep(step, batch, row_order, features, activations))
        return self._codec.encode(FrameKind.ACTIVATIONS, step, activations)

    def _train_tail(self, frame: Frame) -> bytes:
        step = _pop_step(self._awaiting_outputs, frame)
        outputs = torch.empty_like(frame.values).index_copy_(0, step.row_order, frame.values)
        gradient = self.transform_gradient(step.index, self._differentiate_tail(step, outputs))
        if len(gradient) == len(outputs):
            gradient = gradient.index_select(0, step.row_order)
        kind, indexes = FrameKind.OUTPUT_GRADIENT, None
        if self.plan.backward_row_count and len(gradient) == len(outputs):
            kind = FrameKind.SAMPLED_OUTPUT_GRADIENT
            row_count = min(len(gradient), self.plan.backward_row_count)
            offset = float(self._generator.draw_uniform(1))
            indexes, gradient = sample_gradient_rows(gradient, row_count, offset)
            step = replace(step, features=step.features.index_select(0, indexes))
        self._awaiting_gradient.append(step)
        return self._codec.encode(kind, step.index, gradient, indexes)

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
        activations = step.activations
        if self.plan.backward_row_count:
            activations = self.end_layers.head(step.features)
        self._head_trainer.add_gradient(step.index, activations, frame.values)
        self._head_trainer.apply_update()
        self.completed_step_count += 1


def _pop_step(steps: deque[_OpenStep], frame: Frame) -> _OpenStep:
    if not steps:
        frame.require_position(None)
    frame.require_position(steps[0].index, len(steps[0].features))
    return steps.popleft()
