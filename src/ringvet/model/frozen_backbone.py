"""A backbone for a trigger search: small batches, input gradients, and new weights every turn."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import accumulate
from typing import Any, NamedTuple, Self

import numpy as np
import torch
from torch import Tensor, nn

from ringvet.model.backbone import create_empty_backbone, load_backbone
from ringvet.model.buffers import copy_vector
from ringvet.model.codec.delta import has_compiled_kernels
from ringvet.model.config import ModelConfig
from ringvet.model.devices import parse_device
from ringvet.model.layers import ResidualBlock, RoutedBackbone
from ringvet.model.thread_team import dedicate_threads_to_kernels, get_kernel_thread_count
from ringvet.model.weights import Weights, count_parameters

WIDTH_MULTIPLE = 32
"""The kernels have no code for the remainder of a row."""
MAX_GROUP_ROW_COUNT = 24
"""A fuller branch is divided, so that its hidden values stay in the cache and threads share it.
It is a multiple of the kernels' TILE_ROW_COUNT."""


def _can_read_checkpoint(config: ModelConfig, device: torch.device) -> bool:
    widths = config.width, config.hidden_width, config.branch_hidden_width
    return (
        config.routed_layer_count > 0
        and config.factory is None
        and not any(width % WIDTH_MULTIPLE for width in widths)
        and has_compiled_kernels(count_parameters(config), device)
    )


class FrozenBackbone:
    """Takes and returns float32 CPU tensors.

    A large routed backbone on the CPU reads the checkpoint itself, and computes in float32. Any
    other backbone holds a converted copy, as that of load_backbone does.
    """

    def __init__(self, config: ModelConfig, weights: Weights, device: str = "cpu") -> None:
        self._weights, self._vector = weights, None
        if _can_read_checkpoint(config, parse_device(device)):
            self._layers = create_empty_backbone(config).requires_grad_(False).eval()
            assert isinstance(self._layers, RoutedBackbone)
            gain = max(1, config.branch_gain) * config.branch_gain
            shared, routed = self._layers.shared, self._layers.routed
            for name, block in shared.named_children():
                if isinstance(block, ResidualBlock):
                    shared.set_submodule(name, _FrozenResidualBlock(block))
            self._layers.routed = nn.ModuleList(_FrozenRoutedLayer(item, gain) for item in routed)
            self._assign_parameters()
        else:
            self._layers = load_backbone(config, weights, device)
            self._vector = self._layers.vector

    def load_weights(self, weights: Weights) -> Self:
        """Replace the weights, which is quicker than building another backbone."""
        if weights is not self._weights:
            self._weights = weights
            if self._vector is None:
                with self.dedicate_threads():
                    self._assign_parameters()
            else:
                copy_vector(weights, self._vector)
        return self

    def _assign_parameters(self) -> None:
        parameters = dict(self._layers.named_parameters())
        views = self._weights.split_with_sizes([item.numel() for item in parameters.values()])
        values = {
            name: view.view_as(parameter).to(parameter.dtype)
            for (name, parameter), view in zip(parameters.items(), views, strict=True)
        }
        self._layers.load_state_dict(values, assign=True)

    def __call__(self, activations: Tensor) -> Tensor:
        outputs: Tensor = self._layers(activations)
        return outputs

    @contextmanager
    def dedicate_threads(self) -> Iterator[None]:
        """Enclose a search, whose small tensor operations would each wait for every thread."""
        if not self.reads_checkpoint:
            yield
            return
        from ringvet.model.kernels.workers import park_workers

        try:
            with dedicate_threads_to_kernels():
                yield
        finally:
            park_workers()

    @property
    def reads_checkpoint(self) -> bool:
        """Whether the kernels compute the branches. Several threads may then call it at once."""
        return self._vector is None


def compile_frozen_backbone(config: ModelConfig, device: str) -> None:
    """Load or compile the kernels, which would otherwise delay the first verdict by seconds."""
    if _can_read_checkpoint(config, parse_device(device)):
        block = _FrozenResidualBlock(ResidualBlock(WIDTH_MULTIPLE, WIDTH_MULTIPLE))
        rows = torch.zeros(1, WIDTH_MULTIPLE, requires_grad=True)
        with torch.enable_grad():
            torch.autograd.grad(block(rows).sum(), rows)


class _Perceptrons(NamedTuple):
    first: Any
    """[branch, hidden, width]. Like second, it holds the bits of float16 values."""
    second: Any
    first_bias: Any
    second_bias: Any
    gain: np.float32


class _Grouping(NamedTuple):
    ranges: Any
    """Each is a branch, and the start and the stop of some of its rows in order."""
    order: Any
    is_active: Any
    """[row, hidden]: the ReLU's mask, which the forward pass writes."""


class _FrozenPerceptrons(nn.Module):
    """Has the parameters of layer in the same order, with its matrices in float16."""

    def __init__(self, layer: nn.Module) -> None:
        super().__init__()
        self.values = nn.ParameterList(
            nn.Parameter(item.detach().half() if item.dim() > 1 else item, requires_grad=False)
            for item in layer.parameters()
        )

    def get_arrays(self) -> list[Any]:
        return [(v.view(torch.uint16) if v.dim() > 1 else v).numpy() for v in self.values]


class _FrozenResidualBlock(_FrozenPerceptrons):
    def forward(self, inputs: Tensor) -> Tensor:
        first, first_bias, second, second_bias = self.get_arrays()
        perceptrons = _Perceptrons(
            first[None], second[None], first_bias, second_bias, np.float32(1)
        )
        return _apply_perceptrons(inputs, perceptrons, np.zeros(len(inputs), np.int64))


class _FrozenRoutedLayer(_FrozenPerceptrons):
    def __init__(self, layer: nn.Module, gain: float) -> None:
        super().__init__(layer)
        self._biases = [np.zeros(item.shape[1], np.float32) for item in self.values]
        self._gain = np.float32(gain)

    def forward(self, inputs: Tensor, routes: Tensor) -> Tensor:
        first, second = self.get_arrays()
        perceptrons = _Perceptrons(first, second, self._biases[0], self._biases[1], self._gain)
        return _apply_perceptrons(inputs, perceptrons, routes.numpy() % len(first))


def _apply_perceptrons(rows: Tensor, perceptrons: _Perceptrons, branches: Any) -> Tensor:
    counts = np.bincount(branches).tolist()
    ranges = [
        (branch, start, min(start + MAX_GROUP_ROW_COUNT, stop))
        for branch, stop in enumerate(accumulate(counts))
        for start in range(stop - counts[branch], stop, MAX_GROUP_ROW_COUNT)
    ]
    ranges.sort(key=lambda item: item[1] - item[2])  # The threads then finish together.
    is_active = np.empty((len(rows), len(perceptrons.first_bias)), np.bool_)
    grouping = _Grouping(np.array(ranges, np.int64).reshape(-1, 3), branches.argsort(), is_active)
    outputs: Tensor = _FrozenPass.apply(rows, perceptrons, grouping)  # type: ignore[no-untyped-call]
    return outputs


def _run_kernel(
    kernel: Any, perceptrons: _Perceptrons, grouping: _Grouping, rows: Tensor
) -> Tensor:
    shape = get_kernel_thread_count(), MAX_GROUP_ROW_COUNT
    widths = len(perceptrons.second_bias), len(perceptrons.first_bias)
    scratch = tuple(torch.empty(*shape, width).numpy() for width in widths)  # These are aligned.
    outputs = torch.empty(rows.shape)
    kernel(perceptrons, grouping, scratch, rows.detach().contiguous().numpy(), outputs.numpy())
    return outputs


class _FrozenPass(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, rows: Tensor, *arguments: Any) -> Tensor:
        from ringvet.model.kernels.frozen_branches import compute_outputs

        context.perceptrons, context.grouping = arguments
        return _run_kernel(compute_outputs, context.perceptrons, context.grouping, rows)

    @staticmethod
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        from ringvet.model.kernels.frozen_branches import compute_row_gradients

        arguments = context.perceptrons, context.grouping, output_gradients[0]
        return _run_kernel(compute_row_gradients, *arguments), None, None
