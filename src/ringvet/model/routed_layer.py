"""A layer of many perceptrons, of which each row passes through one.

A branch's products are too small to divide among threads, so each thread takes whole branches
(journal/routed-backbone.md).
"""

import math
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from ringvet.model.linear import compute_linear
from ringvet.model.workers import run_tasks

BRANCH_GAIN = 2.0
"""Scales a branch's input and output, and so its learning rate: it sees only a part of the rows."""
MAX_TILE_ROW_COUNT = 512
"""Inference divides a branch's rows into tiles, so that a full branch occupies several threads."""


class RoutedLayer(nn.Module):
    """Adds to each row the output of its branch, which is zero before training."""

    def __init__(self, width: int, hidden_width: int, branch_count: int) -> None:
        super().__init__()
        limit = 1 / math.sqrt(width)
        weights = torch.empty(branch_count, hidden_width, width)
        weights.uniform_(-limit / BRANCH_GAIN, limit / BRANCH_GAIN)
        self.input_weights = nn.Parameter(weights)
        self.biases = nn.Parameter(torch.empty(branch_count, hidden_width).uniform_(-limit, limit))
        self.output_weights = nn.Parameter(torch.zeros(branch_count, width, hidden_width))

    def forward(self, inputs: Tensor, routes: Tensor) -> Tensor:
        if not len(inputs):
            return inputs
        sources, slots, sizes = _sort_rows(routes, len(self.biases))
        rows = inputs.index_select(0, sources).mul_(BRANCH_GAIN)
        outputs = _Branches.apply(  # type: ignore[no-untyped-call]
            rows, *self.parameters(), sizes, torch.is_grad_enabled()
        )
        return inputs.add(outputs.index_select(0, slots), alpha=BRANCH_GAIN)


def _sort_rows(routes: Tensor, branch_count: int) -> tuple[Tensor, Tensor, list[int]]:
    """Group rows by branch. Return each slot's row, each row's slot and each group's size."""
    # A bank may send any value. NumPy sorts bytes in linear time.
    branches = (routes % branch_count).byte().numpy(force=True)
    counts = np.bincount(branches, minlength=branch_count)
    # Sizes are padded to 4 significant bits, since oneDNN compiles a kernel for each shape.
    sizes = [count + -count % (1 << max(2, count.bit_length() - 4)) for count in counts.tolist()]
    paddings, indexes = sizes - counts, np.arange(len(branches))
    slots = (paddings.cumsum() - paddings)[branches]
    slots[branches.argsort(kind="stable")] += indexes
    sources = np.zeros(sum(sizes), np.int64)
    sources[slots] = indexes
    return routes.new_tensor(sources), routes.new_tensor(slots), sizes


class _Branches(torch.autograd.Function):
    """Applies each branch to its group of consecutive rows."""

    @staticmethod
    def forward(
        context: Any,
        rows: Tensor,
        input_weights: Tensor,
        biases: Tensor,
        output_weights: Tensor,
        sizes: list[int],
        needs_gradient: bool,
    ) -> Tensor:
        branches = list(zip(input_weights, biases, output_weights, strict=True))
        tiles = [
            (branch, tile)
            for branch, group in enumerate(rows.split_with_sizes(sizes))
            if sizes[branch]
            for tile in ([group] if needs_gradient else torch.split(group, MAX_TILE_ROW_COUNT))
        ]
        outputs, saved = [rows] * len(tiles), {}

        def run_tile(index: int) -> None:
            branch, inputs = tiles[index]
            first, bias, second = branches[branch]
            hidden = compute_linear(inputs, first, bias, applies_relu=True)
            outputs[index] = compute_linear(hidden, second)
            if needs_gradient:
                saved[branch] = inputs, first, hidden, second

        order = sorted(range(len(tiles)), key=lambda index: -len(tiles[index][1]))
        run_tasks(run_tile, order, rows.device)
        context.branch_tensors, context.sizes = saved, sizes
        context.save_for_backward(input_weights, biases, output_weights)
        return torch.cat(outputs)

    @staticmethod
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        sizes, trains_weights = context.sizes, context.needs_input_grad[1]
        gradients = list(output_gradients[0].split_with_sizes(sizes))
        results = [torch.empty_like(item) for item in context.saved_tensors if trains_weights]
        targets = list(zip(*results, strict=True))

        def run_branch(branch: int) -> None:
            if not sizes[branch]:
                for result in results:
                    result[branch].zero_()
                return
            inputs, first, hidden, second = context.branch_tensors[branch]
            gradient = compute_linear(gradients[branch], second.T)
            gradient = torch.ops.aten.threshold_backward.default(gradient, hidden, 0)
            if trains_weights:
                torch.mm(gradient.T, inputs, out=targets[branch][0])
                torch.sum(gradient, 0, out=targets[branch][1])
                torch.mm(gradients[branch].T, hidden, out=targets[branch][2])
            gradients[branch] = compute_linear(gradient, first.T)

        order = sorted(range(len(sizes)), key=lambda branch: -sizes[branch])
        run_tasks(run_branch, order, gradients[0].device)
        return torch.cat(gradients), *(results or (None, None, None)), None, None
