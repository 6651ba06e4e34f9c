"""Makes the built-in layers of a trainer's backbone run on the kernels."""

from collections.abc import Callable, Sequence
from functools import cache, partial
from typing import Any

import torch
from torch import Tensor, nn

from ringvet.model.kernels.dense import NO_ROWS, DenseLayers
from ringvet.model.kernels.perceptrons import QuantizedPerceptrons
from ringvet.model.kernels.products import PANEL_WIDTH
from ringvet.model.kernels.subtraction import subtract_base
from ringvet.model.kernels.updates import QuantizedAdam
from ringvet.model.layers import ResidualBlock
from ringvet.model.routed_layer import RoutedLayer


def _replace_forward(layer: nn.Module, forward: Callable[..., Tensor]) -> None:
    layer.forward = forward


def install_int8_blocks(backbone: nn.Module) -> None:
    """Run the residual blocks in int8 in passes without a gradient."""

    def apply_block(forward: Any, parameters: list[Tensor], inputs: Tensor) -> Any:
        if torch.is_grad_enabled():
            return forward(inputs)
        first, first_bias, second, second_bias = parameters
        perceptrons = get_perceptrons(*second.shape)
        perceptrons.load_weights(first.float(), second.float(), first_bias, second_bias)
        return perceptrons.compute_outputs(inputs).to(inputs)

    get_perceptrons = cache(partial(QuantizedPerceptrons, 1))
    for block in backbone.modules():
        if isinstance(block, ResidualBlock):
            _replace_forward(block, partial(apply_block, block.forward, list(block.parameters())))


def install_int8_branches(
    layer: RoutedLayer, weights: Sequence[Tensor], moments: Sequence[Tensor], epsilon: float
) -> QuantizedAdam:
    """Run both passes of layer in int8, on codes that the result loads and updates."""
    count, hidden_width, width = layer.input_weights.shape
    perceptrons = QuantizedPerceptrons(count, width, hidden_width, layer.gain)
    _replace_forward(layer, perceptrons.compute_outputs)
    return QuantizedAdam(perceptrons, weights, moments, epsilon)


@cache
def load_int8_kernels() -> None:
    perceptrons = QuantizedPerceptrons(1, PANEL_WIDTH, PANEL_WIDTH)
    weights, moments = map(list, torch.zeros(2, 2, 1, PANEL_WIDTH, PANEL_WIDTH))
    (adam := QuantizedAdam(perceptrons, weights, moments, 1)).start_turn(weights)
    with torch.enable_grad():
        inputs = torch.zeros(1, PANEL_WIDTH, requires_grad=True)
        torch.autograd.grad(perceptrons.compute_outputs(inputs).sum(), inputs)
    adam.apply_factors(0, adam.pop_factors(1)[:1], 0, 0, (0, 0))
    subtract_base(torch.zeros(1), torch.zeros(1).half(), torch.zeros(1))


@cache
def load_dense_kernels() -> None:
    shapes = [torch.Size([2 * PANEL_WIDTH] * 2)] * 2
    dense = DenseLayers(torch.zeros(1 << 14), shapes, path_count=1)
    rows = torch.zeros(shapes[0])[:1].numpy()
    dense.load_weights(has_codes=True)
    dense.run_forward(slice(None), rows, rows, NO_ROWS, None)
    dense.run_forward(slice(None), rows, rows, NO_ROWS, record := dense.allocate_record(1))
    dense.run_backward(slice(None), rows, rows, NO_ROWS, record)
    dense.compute_weight_gradient(record)
