"""Adam on explicit gradients."""

from collections.abc import Iterable, Sequence

from torch import Tensor
from torch.optim.adam import adam

from ringvet.model.buffers import allocate_vector

BETAS = (0.9, 0.99)
STALE_BETAS = (0.5, BETAS[1])
"""Momentum adds to the delay of stale gradients, and the two together oscillate."""


def _allocate_like(tensor: Tensor) -> Tensor:
    return allocate_vector(tensor.numel(), tensor.dtype, tensor.device).view(tensor.shape)


class Adam:
    """Unlike torch.optim.Adam, allows updates while the graphs of later steps are open.

    It also does not import torch._dynamo, which costs every process a second and 100 MB.
    """

    def __init__(self, parameters: Iterable[Tensor], epsilon: float = 1e-8) -> None:
        self._parameters = [parameter.data for parameter in parameters]
        self._betas = BETAS
        self._epsilon = epsilon
        self._means = [_allocate_like(parameter) for parameter in self._parameters]
        self._variances = [_allocate_like(parameter) for parameter in self._parameters]
        self._step_counts = [parameter.new_zeros(()) for parameter in self._parameters]

    def reset(self, betas: tuple[float, float]) -> None:
        """Forget all earlier gradients. Call before the first step too."""
        self._betas = betas
        for state in (*self._means, *self._variances, *self._step_counts):
            state.zero_()

    def apply_gradients(
        self,
        gradients: Sequence[Tensor],
        learning_rate: float,
        divisor: Tensor | None = None,
        weight_decay: float = 0.0,
    ) -> None:
        """Take one step along gradients / divisor."""
        adam(
            self._parameters,
            [gradient.contiguous() for gradient in gradients],
            self._means,
            self._variances,
            [],
            self._step_counts,
            fused=True,
            grad_scale=divisor,
            amsgrad=False,
            beta1=self._betas[0],
            beta2=self._betas[1],
            lr=learning_rate,
            weight_decay=weight_decay,
            decoupled_weight_decay=True,
            eps=self._epsilon,
            maximize=False,
        )
