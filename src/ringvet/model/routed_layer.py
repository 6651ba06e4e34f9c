"""A layer of many perceptrons, of which each row passes through one.

A branch's products are too small to divide among threads, so each thread takes whole branches
(journal/routed-backbone.md).
"""

import math
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import Any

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


class RoutedLayer(nn.Module):
    """Adds to each row the output of its branch, which is zero before training."""

    def __init__(self, config: ModelConfig) -> None:
        super().__init__()
        count, width, hidden_width = config.branch_count, config.width, config.branch_hidden_width
        self.input_gain, self.output_gain = max(1, config.branch_gain), config.branch_gain
        limit = 1 / (self.input_gain * math.sqrt(width))
        input_weights = torch.empty(count, hidden_width, width).uniform_(-limit, limit)
        self.input_weights = nn.Parameter(input_weights)
        self.output_weights = nn.Parameter(torch.zeros(count, width, hidden_width))

    def forward(self, inputs: Tensor, routes: Tensor) -> Tensor:
        if not len(inputs):
            return inputs
        sources, slots, sizes = _sort_rows(routes, len(self.input_weights))
        rows = inputs.index_select(0, sources).mul_(self.input_gain)
        is_tiled = rows.is_cpu and not torch.is_grad_enabled()
        apply_branches = _apply_in_tiles if is_tiled else _GroupedBranches.apply
        outputs = apply_branches(rows, self.input_weights, self.output_weights, sizes)
        return inputs.add(outputs.index_select(0, slots), alpha=self.output_gain)


def _sort_rows(routes: Tensor, branch_count: int) -> tuple[Tensor, Tensor, list[int]]:
    """Group rows by branch. Return each slot's row, each row's slot and each group's size."""
    # A bank may send any value. NumPy sorts bytes in linear time.
    branches = (routes % branch_count).byte().numpy(force=True)
    counts = np.bincount(branches, minlength=branch_count)
    # oneDNN compiles a kernel for each shape, so sizes are padded to 4 significant bits. CUDA's
    # grouped products need multiples of 8, and on Blackwell GPUs an empty group gets a nonzero
    # weight gradient (pytorch/pytorch#172439).
    shift, min_size = (2, 0) if routes.is_cpu else (3, 1)
    sizes = counts.clip(min_size).tolist()
    sizes = [size + -size % (1 << max(shift, size.bit_length() - 4)) for size in sizes]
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

    branches: slice
    slots: slice
    group_ends: Tensor
    rows: Tensor
    input_weights: Tensor
    output_weights: Tensor
    hidden: Tensor = field(init=False)

    def compute_outputs(self) -> Tensor:
        self.hidden = grouped_mm(self.rows, self.input_weights.mT, offs=self.group_ends).relu_()
        return grouped_mm(self.hidden, self.output_weights.mT, offs=self.group_ends)

    def compute_gradients(self, output_gradient: Tensor, weight_gradients: list[Tensor]) -> Tensor:
        """Return the gradient of the rows, and fill this shard's part of weight_gradients."""
        ends, gradient = self.group_ends, output_gradient[self.slots]
        hidden_gradient = torch.ops.aten.threshold_backward.default(
            grouped_mm(gradient, self.output_weights, offs=ends), self.hidden, 0
        )
        factors = (hidden_gradient, self.rows), (gradient, self.hidden)
        for target, (left, right) in zip(weight_gradients, factors, strict=False):
            target[self.branches] = grouped_mm(left.T, right, offs=ends)
        return grouped_mm(hidden_gradient, self.input_weights, offs=ends)


class _GroupedBranches(torch.autograd.Function):
    """Applies each branch to its group of consecutive rows."""

    @staticmethod
    def forward(
        context: Any, rows: Tensor, input_weights: Tensor, output_weights: Tensor, sizes: list[int]
    ) -> Tensor:
        shard_count = torch.get_num_threads() if rows.is_cpu else 1
        costs = np.add(sizes, BRANCH_COST_ROW_COUNT)
        limits = np.linspace(0, costs.sum(), shard_count + 1)
        bounds = np.unique((costs.cumsum() - costs / 2).searchsorted(limits)).tolist()
        offsets = list(accumulate(sizes, initial=0))
        context.shards = []
        for start, stop in pairwise(bounds):
            branches, slots = slice(start, stop), slice(offsets[start], offsets[stop])
            ends = rows.new_tensor(list(accumulate(sizes[branches])), dtype=torch.int32)
            tensors = rows[slots], input_weights[branches], output_weights[branches]
            context.shards.append(_Shard(branches, slots, ends, *tensors))
        context.save_for_backward(input_weights, output_weights)
        return torch.cat(map_in_team(_Shard.compute_outputs, context.shards))

    @staticmethod
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        gradient, trains_weights = output_gradients[0].contiguous(), context.needs_input_grad[1]
        results = [torch.empty_like(item) for item in context.saved_tensors if trains_weights]
        rows = map_in_team(lambda shard: shard.compute_gradients(gradient, results), context.shards)
        return torch.cat(rows), *(results or (None, None)), None
