"""Adam on explicit gradients."""

from collections.abc import Iterable, Sequence

import torch
from torch import Tensor

from ringvet.model.buffers import allocate_vector

BETAS = (0.9, 0.99)
STALE_BETAS = (0.5, BETAS[1])
"""Momentum adds to the delay of stale gradients, and the two together oscillate."""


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
