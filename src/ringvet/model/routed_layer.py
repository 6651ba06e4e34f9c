"""A layer of many perceptrons, of which each row passes through one.

A branch's products are too small to divide among threads, so each thread takes whole branches.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, pairwise
from typing import Any, TypeAlias

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.functional import grouped_mm

from ringvet.model.config import ModelConfig
from ringvet.model.linear import run_onednn
from ringvet.model.thread_team import map_in_team

MAX_TILE_ROW_COUNT = 512
"""Inference divides a branch's rows into tiles, so that a full branch occupies several threads."""
BRANCH_COST_ROW_COUNT = 64
"""Reading a branch's weights takes about as long as multiplying them with this many rows."""
GROUPED_PRODUCT_DEVICES = ("cpu",)
"""On CUDA, grouped_mm supports neither float32 nor a group that ends at the last row."""

GradientFactors: TypeAlias = tuple[Tensor, Tensor]
"""The gradient of a matrix's outputs, and its inputs. They are far smaller than its gradient."""


def multiply_factors(factors: Sequence[GradientFactors]) -> Tensor:
    """Return the sum of the gradients of one matrix."""
    row_count = sum(len(inputs) for _, inputs in factors)
    padding_count = _round_row_count(row_count, 4) - row_count
    padding = [factor.new_zeros(padding_count, factor.shape[1]) for factor in factors[0]]
    output_gradients, inputs = map(torch.cat, zip(*factors, padding, strict=True))
    return output_gradients.T @ inputs


class RoutedLayer(nn.Module):
    """Adds to each row the output of its branch, which is zero before training.

    Autograd gives the weights no gradient: see pop_gradient_factors.
    """

    def __init__(self, config: ModelConfig) -> None:
        super().__init__()
        count, width, hidden_width = config.branch_count, config.width, config.branch_hidden_width
        input_gain = max(1, config.branch_gain)
        self.gain = input_gain * config.branch_gain
        self._last_backward: list[_Shard] = []
        limit = 1 / (input_gain * math.sqrt(width))
        input_weights = torch.empty(count, hidden_width, width).uniform_(-limit, limit)
        self.input_weights = nn.Parameter(input_weights)
        self.output_weights = nn.Parameter(torch.zeros(count, width, hidden_width))

    def forward(self, inputs: Tensor, routes: Tensor) -> Tensor:
        if not len(inputs):
            return inputs
        sources, slots, sizes = _sort_rows(routes, len(self.input_weights))
        arguments = inputs.index_select(0, sources), self.input_weights, self.output_weights, sizes
        if inputs.is_cpu and not torch.is_grad_enabled():
            outputs = _apply_in_tiles(*arguments)
        else:
            record = self._last_backward if self.training else []
            outputs = _GroupedBranches.apply(*arguments, record)  # type: ignore[no-untyped-call]
        return inputs.add(outputs.index_select(0, slots), alpha=self.gain)

    @torch.no_grad()
    def pop_gradient_factors(self, divisor: float) -> list[GradientFactors]:
        """Return the last backward pass's gradient / divisor for each matrix, in storage order."""
        first, second = list[GradientFactors](), list[GradientFactors]()
        for shard in self._last_backward:
            split = partial(Tensor.split_with_sizes, split_sizes=shard.sizes)
            first += zip(split(shard.hidden_gradient), split(shard.rows / divisor), strict=True)
            second += zip(split(shard.output_gradient / divisor), split(shard.hidden), strict=True)
        self._last_backward.clear()
        return first + second


def find_branch_parameters(backbone: nn.Module) -> set[nn.Parameter]:
    layers = [module for module in backbone.modules() if isinstance(module, RoutedLayer)]
    return {parameter for layer in layers for parameter in layer.parameters()}


def _round_row_count(row_count: int, min_zero_bit_count: int) -> int:
    """Round up to at most 4 significant bits, since oneDNN compiles a kernel for each shape."""
    return row_count + -row_count % (1 << max(min_zero_bit_count, row_count.bit_length() - 4))


def _sort_rows(routes: Tensor, branch_count: int) -> tuple[Tensor, Tensor, list[int]]:
    """Group rows by branch. Return each slot's row, each row's slot and each group's size."""
    # A bank may send any value. NumPy sorts bytes in linear time.
    branches = (routes % branch_count).byte().numpy(force=True)
    counts = np.bincount(branches, minlength=branch_count)
    # CUDA's tensor cores need multiples of 8.
    sizes = [_round_row_count(count, 2 if routes.is_cpu else 3) for count in counts.tolist()]
    paddings, indexes = sizes - counts, np.arange(len(branches))
    slots = (paddings.cumsum() - paddings)[branches]
    slots[branches.argsort(kind="stable")] += indexes
    sources = np.zeros(sum(sizes), np.int64)
    sources[slots] = indexes
    return routes.new_tensor(sources), routes.new_tensor(slots), sizes


def _apply_in_tiles(
    rows: Tensor, input_weights: Tensor, output_weights: Tensor, sizes: list[int]
) -> Tensor:
    """Like _GroupedBranches without a gradient. Hidden values never leave a core's cache."""

    def apply_branch(tile: tuple[Tensor, Tensor, Tensor]) -> Tensor:
        inputs, first, second = tile
        return run_onednn(run_onednn(inputs, first, None, "relu"), second, None)

    groups = zip(rows.split_with_sizes(sizes), input_weights, output_weights, strict=True)
    tiles = [
        (inputs, first, second)
        for group, first, second in groups
        if len(group)
        for inputs in torch.split(group, MAX_TILE_ROW_COUNT)
    ]
    return torch.cat(map_in_team(apply_branch, tiles))


@dataclass
class _Shard:
    """Consecutive branches. Grouped products let a thread run them with few waits for the GIL."""

    slots: slice
    sizes: list[int]
    group_ends: Tensor
    rows: Tensor
    input_weights: Tensor
    output_weights: Tensor
    hidden: Tensor = field(init=False)
    hidden_gradient: Tensor = field(init=False)
    output_gradient: Tensor = field(init=False)

    def compute_outputs(self) -> Tensor:
        self.hidden = self._multiply(self.rows, self.input_weights.mT).relu_()
        return self._multiply(self.hidden, self.output_weights.mT)

    def compute_row_gradient(self, output_gradient: Tensor) -> Tensor:
        self.output_gradient = output_gradient[self.slots]
        self.hidden_gradient = torch.ops.aten.threshold_backward.default(
            self._multiply(self.output_gradient, self.output_weights), self.hidden, 0
        )
        return self._multiply(self.hidden_gradient, self.input_weights)

    def _multiply(self, rows: Tensor, matrices: Tensor) -> Tensor:
        if rows.device.type in GROUPED_PRODUCT_DEVICES:
            return grouped_mm(rows, matrices, offs=self.group_ends)
        return torch.cat(list(map(torch.mm, rows.split_with_sizes(self.sizes), matrices)))


class _GroupedBranches(torch.autograd.Function):
    """Applies each branch to its group of consecutive rows."""

    @staticmethod
    def forward(
        context: Any,
        rows: Tensor,
        input_weights: Tensor,
        output_weights: Tensor,
        sizes: list[int],
        record: list[_Shard],
    ) -> Tensor:
        shard_count = torch.get_num_threads() if rows.is_cpu else 1
        costs = np.add(sizes, BRANCH_COST_ROW_COUNT)
        limits = np.linspace(0, costs.sum(), shard_count + 1)
        bounds = np.unique((costs.cumsum() - costs / 2).searchsorted(limits)).tolist()
        offsets = list(accumulate(sizes, initial=0))
        context.shards, context.record = [], record
        for start, stop in pairwise(bounds):
            branches, slots = slice(start, stop), slice(offsets[start], offsets[stop])
            ends = rows.new_tensor(list(accumulate(sizes[branches])), dtype=torch.int32)
            tensors = rows[slots], input_weights[branches], output_weights[branches]
            context.shards.append(_Shard(slots, sizes[branches], ends, *tensors))
        return torch.cat(map_in_team(_Shard.compute_outputs, context.shards))

    @staticmethod
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        gradient = output_gradients[0].contiguous()
        rows = map_in_team(lambda shard: shard.compute_row_gradient(gradient), context.shards)
        context.record[:] = context.shards
        return torch.cat(rows), None, None, None, None
