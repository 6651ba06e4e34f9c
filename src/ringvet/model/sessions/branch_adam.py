"""Adam on the branches of one routed layer, from the factors of their gradients."""

from collections.abc import Sequence
from typing import Any, Protocol

from torch import Tensor

from ringvet.model.routed_layer import GradientFactors, RoutedLayer, multiply_factors
from ringvet.model.sessions.optimizer import Adam


class BranchAdam(Protocol):
    """Stack 0 is the layer's input weights, and stack 1 its output weights."""

    def start_turn(self, base: Sequence[Tensor]) -> None:
        """Forget all earlier gradients. base has both stacks, which the caller has just loaded."""

    def pop_factors(self, divisor: float) -> Sequence[object]:
        """Return the last backward pass's gradient / divisor for each stack."""

    def apply_factors(
        self,
        stack_index: int,
        passes: Sequence[Any],
        learning_rate: float,
        weight_decay: float,
        betas: tuple[float, float],
    ) -> None:
        """Take one step along the sum of the gradients that pop_factors returned for the stack."""


class FloatBranchAdam:
    """The BranchAdam for any device. It updates one matrix at a time, within the cache."""

    def __init__(self, layer: RoutedLayer, weights: Sequence[Tensor], epsilon: float) -> None:
        """weights are the float32 originals of the layer's parameters."""
        self._layer, self._weights = layer, weights
        self._adams = [Adam(stack.unbind(), epsilon) for stack in weights]

    def start_turn(self, base: Sequence[Tensor]) -> None:
        for adam in self._adams:
            adam.reset()

    def pop_factors(self, divisor: float) -> Sequence[list[GradientFactors]]:
        factors, count = self._layer.pop_gradient_factors(divisor), len(self._weights[0])
        return factors[:count], factors[count:]

    def apply_factors(
        self,
        stack_index: int,
        passes: Sequence[list[GradientFactors]],
        learning_rate: float,
        weight_decay: float,
        betas: tuple[float, float],
    ) -> None:
        adam, masters = self._adams[stack_index], self._weights[stack_index]
        working = list(self._layer.parameters())[stack_index].data
        for index, factors in enumerate(zip(*passes, strict=True)):
            gradient = multiply_factors(factors).float()
            adam.apply_gradients([gradient], learning_rate, None, weight_decay, index, betas)
            if working.dtype != masters.dtype:
                working[index] = masters[index]
