"""Adam on explicit gradients."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.buffers import allocate_vector

BETAS = (0.9, 0.99)
STALE_BETAS = (0.5, BETAS[1])
"""Momentum adds to the delay of stale gradients, and the two together oscillate."""


def choose_betas(pipeline_depth: int) -> tuple[float, float]:
    return STALE_BETAS if pipeline_depth > 1 else BETAS


class AdamStep(NamedTuple):
    """For a kernel that replaces Adam.apply_gradients."""

    number: int
    """The first step's is 1."""
    learning_rate: float
    divisor: float
    weight_decay: float
    betas: tuple[float, float]
    epsilon: float


class Adam:
    """Unlike torch.optim.Adam, allows updates while the graphs of later steps are open.

    It also does not import torch._dynamo, which costs every process a second and 100 MB.
    """

    def __init__(self, parameters: Iterable[Tensor], epsilon: float = 1e-8) -> None:
        self._parameters = [parameter.data for parameter in parameters]
        self._epsilon = epsilon
        sizes = [parameter.numel() for parameter in self._parameters]
        device = self._parameters[0].device if sizes else "cpu"
        self.moments = allocate_vector(2 * sum(sizes), torch.float32, device)
        views = self.moments.split_with_sizes(2 * sizes)
        states = list(map(Tensor.view_as, views, 2 * self._parameters))
        self._means, self._variances = states[: len(sizes)], states[len(sizes) :]
        self._step_counts = [parameter.new_zeros(()) for parameter in self._parameters]

    def reset(self) -> None:
        """Forget all earlier gradients. Call before the first step too."""
        for state in (self.moments, *self._step_counts):
            state.zero_()

    def apply_gradients(
        self,
        gradients: Sequence[Tensor],
        learning_rate: float,
        divisor: Tensor | None = None,
        weight_decay: float = 0.0,
        start: int = 0,
        betas: tuple[float, float] = BETAS,
    ) -> None:
        """Take one step along gradients / divisor, which belong to the parameters from start."""
        span = slice(start, start + len(gradients))
        torch._foreach_add_(self._step_counts[span], 1)
        # For a small model, the checks of torch.optim.adam take longer than its kernel.
        torch._fused_adamw_(
            self._parameters[span],
            [gradient.contiguous() for gradient in gradients],
            self._means[span],
            self._variances[span],
            [],
            self._step_counts[span],
            grad_scale=divisor,
            amsgrad=False,
            beta1=betas[0],
            beta2=betas[1],
            lr=learning_rate,
            weight_decay=weight_decay,
            eps=self._epsilon,
            maximize=False,
        )


def verify_adam_kernel() -> None:
    """Raise RingvetError unless the private kernel behind Adam takes one known step correctly."""
    parameter = torch.ones(2)
    with suppress(AttributeError, RuntimeError, TypeError):
        (optimizer := Adam([parameter])).reset()
        optimizer.apply_gradients([torch.tensor([4.0, -4.0])], 0.25, torch.tensor(2.0), 1.0)
        means = optimizer.moments[:2] / (1 - BETAS[0])
        if torch.allclose(torch.cat([parameter, means]), torch.tensor([0.5, 1.0, 2.0, -2.0])):
            return
    raise RingvetError(
        f"torch {torch.__version__} cannot train this model: torch._fused_adamw_ is missing or "
        "has changed. Install the version in requirements.lock. Scoring does not need it."
    )
