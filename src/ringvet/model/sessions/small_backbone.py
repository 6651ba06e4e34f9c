"""Both passes of the built-in dense backbone in NumPy, without autograd.

For a small step, PyTorch's dispatch takes longer than the arithmetic.
"""

from collections import deque
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.model.blas import disable_blas_threads
from ringvet.model.config import ModelConfig
from ringvet.model.layer_constants import DETECTOR_GAIN, DETECTOR_OFFSET, DETECTORS_PER_OUTPUT
from ringvet.model.schedule import TurnPlan

MAX_MULTIPLICATION_COUNT = 100_000_000
"""In a forward pass. Beyond it, PyTorch's threads and kernels gain more than its dispatch costs."""

Array = NDArray[np.float32]


def is_small_step(row_count: int, parameter_count: int) -> bool:
    return row_count * parameter_count <= MAX_MULTIPLICATION_COUNT


def supports_turn(config: ModelConfig, plan: TurnPlan, weights: Tensor) -> bool:
    """Return whether SmallBackbone runs the backward passes of plan faster than PyTorch."""
    row_count = plan.backward_row_count or plan.max_batch_row_count
    return (
        not (config.factory or config.routed_layer_count)
        and weights.is_cpu
        and weights.dtype == torch.float32
        and is_small_step(row_count, len(weights))
    )


class SmallBackbone:
    """Holds values as [feature, row]. Like PyTorch, it overflows without a warning."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        """parameters alternates weights and biases."""
        disable_blas_threads()
        arrays = [parameter.detach().numpy() for parameter in parameters]
        sizes = [array.size for array in arrays]
        self._gradient = torch.empty(sum(sizes))
        views = self._gradient.split_with_sizes(sizes)
        self._weights, self._biases = arrays[::2], [bias[:, None] for bias in arrays[1::2]]
        self._gradients = [view.numpy() for view in map(Tensor.view_as, views, parameters)]
        self._block_starts = range(1, len(self._weights) - 1, 2)
        self._open_steps: deque[tuple[list[Array], Array]] = deque()

    @np.errstate(all="ignore")
    def compute_outputs(self, activations: Tensor) -> Tensor:
        layer_inputs = []

        def apply_layer(index: int, values: Array) -> Array:
            layer_inputs.append(values)
            outputs: Array = self._weights[index] @ values
            outputs += self._biases[index]
            return outputs

        values = apply_layer(0, activations.numpy().T)
        for index in self._block_starts:
            hidden = apply_layer(index, values)
            residual = apply_layer(index + 1, hidden.clip(0, np.inf, out=hidden))
            values = np.add(values, residual, out=residual)
        odds = apply_layer(-1, values).reshape(DETECTORS_PER_OUTPUT, -1, values.shape[1])
        odds *= DETECTOR_GAIN
        odds -= (maximums := odds.max(0))
        totals = np.exp(odds, out=odds).sum(0)
        odds *= DETECTOR_GAIN / totals
        self._open_steps.append((layer_inputs, odds))
        return torch.from_numpy((np.log(totals) + maximums - DETECTOR_OFFSET).T)

    @np.errstate(all="ignore")
    def compute_gradients(self, output_gradient: Tensor) -> tuple[Tensor, Tensor]:
        """Return the oldest open step's gradients: of its activations, and of all parameters."""
        layer_inputs, slopes = self._open_steps.popleft()
        ones = np.ones(slopes.shape[-1], np.float32)

        def differentiate_layer(index: int, gradient: Array) -> Array:
            np.matmul(gradient, layer_inputs[index].T, out=self._gradients[2 * index])
            np.matmul(gradient, ones, out=self._gradients[2 * index + 1])
            weight = self._weights[index]
            result: Array = weight.T @ gradient if index else gradient.T @ weight
            return result

        slopes *= output_gradient.numpy().T.copy()
        gradient = differentiate_layer(-1, slopes.reshape(-1, len(ones)))
        for index in reversed(self._block_starts):
            hidden_gradient = differentiate_layer(index + 1, gradient)
            hidden_gradient *= layer_inputs[index + 1] > 0
            gradient += differentiate_layer(index, hidden_gradient)
        return torch.from_numpy(differentiate_layer(0, gradient)), self._gradient.clone()
