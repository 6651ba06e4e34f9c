"""layers.DenseBackbone as one autograd node in NumPy, for small batches on the CPU.

At 256 rows, PyTorch's dispatch takes as long as the arithmetic (journal/simulate-speed.md).
"""

from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from threadpoolctl import ThreadpoolController
from torch import Tensor

MAX_MULTIPLICATION_COUNT = 100_000_000

Array = NDArray[np.float32]


@dataclass(frozen=True)
class Pooling:
    """An output is the log-sum-exp of group_size detectors times gain, minus offset."""

    group_size: int
    gain: float
    offset: float


def is_fusable(inputs: Tensor, parameter_count: int) -> bool:
    """Return whether FusedBackbone is faster than the layers. Scoring never uses it."""
    return (
        torch.is_grad_enabled()
        and inputs.requires_grad
        and inputs.is_cpu
        and inputs.dtype == torch.float32
        and inputs.ndim == 2
        and 0 < inputs.shape[0] * parameter_count <= MAX_MULTIPLICATION_COUNT
    )


@cache
def _disable_blas_threads() -> None:
    """NumPy would divide each small product among all cores."""
    ThreadpoolController().select(prefix="libscipy_openblas").limit(limits=1)


class FusedBackbone(torch.autograd.Function):
    """Holds values as [feature, row]. Like PyTorch, it overflows without a warning."""

    @staticmethod
    @np.errstate(all="ignore")
    def forward(context: Any, pooling: Pooling, inputs: Tensor, *parameters: Tensor) -> Tensor:
        """parameters has the weight and the bias of each linear layer, in order."""
        arrays: list[Array] = [parameter.numpy() for parameter in parameters]
        weights, biases, layer_inputs = arrays[::2], arrays[1::2], []
        _disable_blas_threads()

        def apply_layer(index: int, values: Array) -> Array:
            layer_inputs.append(values)
            outputs: Array = weights[index] @ values
            outputs += biases[index][:, None]
            return outputs

        values = apply_layer(0, inputs.numpy().T)
        for index in range(1, len(weights) - 1, 2):
            hidden = apply_layer(index, values)
            values = values + apply_layer(index + 1, hidden.clip(0, np.inf, out=hidden))
        logits = pooling.gain * apply_layer(-1, values).reshape(pooling.group_size, -1, len(inputs))
        maximums = logits.max(0)
        odds = np.exp(logits - maximums)
        totals = odds.sum(0)
        context.arrays = weights, layer_inputs, odds * (pooling.gain / totals)
        outputs = np.log(totals) + maximums - pooling.offset
        return torch.from_numpy(outputs.T.copy())

    @staticmethod
    @np.errstate(all="ignore")
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        weights, layer_inputs, slopes = context.arrays
        results: list[Tensor | None] = [None] * (2 * len(weights))
        ones = np.ones(slopes.shape[-1], np.float32)
        trains_weights = any(context.needs_input_grad[2:])

        def differentiate_layer(index: int, gradient: Array) -> Any:
            if trains_weights:
                results[2 * index] = torch.from_numpy(gradient @ layer_inputs[index].T)
                results[2 * index + 1] = torch.from_numpy(gradient @ ones)
            return weights[index].T @ gradient if index else gradient.T @ weights[index]

        gradient = slopes * output_gradients[0].numpy().T.copy()
        gradient = differentiate_layer(-1, gradient.reshape(-1, len(ones)))
        for index in reversed(range(1, len(weights) - 1, 2)):
            hidden_gradient = differentiate_layer(index + 1, gradient)
            hidden_gradient *= layer_inputs[index + 1] > 0
            gradient += differentiate_layer(index, hidden_gradient)
        return None, torch.from_numpy(differentiate_layer(0, gradient)), *results
