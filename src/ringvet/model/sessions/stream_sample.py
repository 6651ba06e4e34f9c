"""The sample of a turn's rows from which the leader's stream check estimates its moments."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate, repeat

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.blas import disable_blas_threads
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.frames import InvalidFrameError
from ringvet.model.sessions.optimizer import choose_betas
from ringvet.model.sessions.row_sampling import sample_gradient_rows

SAMPLED_ROW_COUNT = 32
"""Rows in each of the three samples, for each optimizer step."""
MIN_TURN_ROW_COUNT = 2048
"""In a smaller sample of a short turn, the noise is as large as the concentration of poison."""
MAX_PENDING_ROW_COUNT = 2048
"""Rows of several small steps are sampled together, since each call has a fixed cost."""


@dataclass(frozen=True)
class StreamMoments:
    """Second moments of a turn's activations, each row with a constant 1 appended."""

    downward: Tensor
    """The mean over optimizer steps of the sum over rows of g * x * x^T. g is the part of the row's
    output gradient that lowers its outputs, times how far the optimizer applied it."""
    upward: Tensor
    """The same for the part that raises them."""
    uniform: Tensor
    """The mean over rows of x * x^T."""


def compute_step_weights(plan: TurnPlan, gains: Iterable[float]) -> list[float]:
    """Return how far a turn applies each optimizer step's gradient, given the gain of each step.

    Momentum applies a gradient at the learning rates and gains of later steps. Those of its own
    step understate the first gradient of a turn of 64 steps by a factor of 10 to 25.
    """
    beta, steps = choose_betas(plan.pipeline_depth)[0], range(plan.step_count)
    rate_factors = map(plan.get_learning_rate_factor, filter(plan.is_update_step, steps))
    sizes = [
        rate_factor * gain * (1 - beta) / (1 - beta**count)
        for count, (rate_factor, gain) in enumerate(zip(rate_factors, gains, strict=False), 1)
    ]
    return list(accumulate(reversed(sizes), lambda later, size: size + beta * later))[::-1]


@np.errstate(all="ignore")
def _sum_outer_products(rows: Tensor) -> Tensor:
    """NumPy computes only half of the symmetric result."""
    disable_blas_threads()
    return torch.from_numpy((array := rows.numpy()).T @ array)


class StreamSample:
    """Draws rows in proportion to their weight. The bank must not be able to predict generator."""

    def __init__(self, plan: TurnPlan, input_width: int, generator: torch.Generator) -> None:
        self.generator = generator
        self._input_width = input_width
        self._plan, self._planned_weights = plan, compute_step_weights(plan, repeat(1.0))
        step_count = len(self._planned_weights)
        self._step_row_count = max(SAMPLED_ROW_COUNT, MIN_TURN_ROW_COUNT // step_count)
        self._uniform_row_count = math.ceil(self._step_row_count / plan.micro_batch_count)
        self._uniform: list[Tensor] = []
        self._downward: list[tuple[Tensor, Tensor]] = []
        """Weighted rows, and the index of each one's optimizer step."""
        self._upward: list[tuple[Tensor, Tensor]] = []
        self._pending_rows, self._pending_gradients = list[Tensor](), list[Tensor]()
        self._step_gradients: list[Tensor] = []
        self._gains: list[float] = []
        self._sampled_step_count = 0

    def add_forward_rows(self, activations: Tensor) -> None:
        """Call with all rows of each micro-batch."""
        shape = (self._uniform_row_count,)
        indexes = torch.randint(activations.shape[0], shape, generator=self.generator)
        self._uniform.append(activations.detach().index_select(0, indexes.to(activations.device)))

    def add_backward_rows(self, activations: Tensor, output_gradient: Tensor) -> None:
        """Call with the rows of each micro-batch that have a gradient."""
        self._pending_rows.append(activations.detach())
        self._step_gradients.append(output_gradient)

    def finish_step(self, gain: float, divisor: float) -> None:
        """Call after each optimizer step, with its measure_gain and gradient_divisor."""
        weight = self._planned_weights[len(self._gains)] * gain / divisor
        self._pending_gradients.append(weight * torch.cat(self._step_gradients))
        self._step_gradients = []
        self._gains.append(gain)
        if sum(rows.shape[0] for rows in self._pending_rows) >= MAX_PENDING_ROW_COUNT:
            self._sample_pending_rows()

    def compute_moments(self) -> StreamMoments:
        """Return unbiased estimates, on the CPU. Call after the last step."""
        if self._pending_rows:
            self._sample_pending_rows()
        # Rows were sampled as if the gain of their step lasted for the rest of the turn.
        assumed_weights = torch.tensor(self._planned_weights) * torch.tensor(self._gains)
        weights = torch.tensor(compute_step_weights(self._plan, self._gains))
        scales = (weights / assumed_weights / len(weights)).sqrt()[:, None]
        downward, upward = (
            torch.cat([rows * scales[steps] for rows, steps in sample])
            for sample in (self._downward, self._upward)
        )
        uniform = self._append_constant(torch.cat(self._uniform))
        downward, upward, total = map(_sum_outer_products, (downward, upward, uniform))
        return StreamMoments(downward, upward, total / len(uniform))

    def _sample_pending_rows(self) -> None:
        rows = torch.cat(self._pending_rows)[:, : self._input_width]
        gradients = torch.cat(self._pending_gradients).float().cpu()
        row_counts = torch.tensor(list(map(len, self._pending_gradients)))
        steps = self._sampled_step_count + torch.repeat_interleave(row_counts)
        count = min(len(rows), self._step_row_count * len(row_counts))
        self._pending_rows, self._pending_gradients = [], []
        self._sampled_step_count = len(self._gains)
        norms = torch.linalg.vector_norm(rows, dim=1, keepdim=True, dtype=torch.float32)
        squared_norms = norms.cpu().square() + 1
        for sample, signed in ((self._downward, gradients), (self._upward, -gradients)):
            traces = signed.clamp(min=0).sum(1, keepdim=True) * squared_norms
            if not traces.isfinite().all():  # Such a row has no probability of being sampled.
                raise InvalidFrameError("non_finite", "a row's weight in the stream overflowed")
            offset = float(torch.rand((), generator=self.generator, dtype=torch.float64))
            indexes, traces = sample_gradient_rows(traces, count, offset)
            selected = self._append_constant(rows.index_select(0, indexes.to(rows.device)))
            sample.append((selected * (traces / squared_norms[indexes]).sqrt(), steps[indexes]))

    def _append_constant(self, rows: Tensor) -> Tensor:
        return functional.pad(rows[:, : self._input_width].float().cpu(), (0, 1), value=1.0)
