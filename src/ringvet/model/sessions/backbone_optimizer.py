"""The backbone's float32 weights and their optimizer.

An update moves 26 bytes for each parameter, however few rows used it. A branch of a routed layer
therefore sums the gradients of several steps, and each step updates only some of the branches
(journal/full-size-lap.md).
"""

import math
from collections.abc import Iterator, Sequence
from itertools import groupby

import torch
from torch import Tensor

from ringvet.model.backbone import Backbone
from ringvet.model.buffers import allocate_vector
from ringvet.model.routed_layer import GradientFactors, RoutedLayer, multiply_factors
from ringvet.model.sessions.frames import InvalidFrameError
from ringvet.model.sessions.optimizer import BETAS, Adam
from ringvet.model.weights import Weights

MAX_GRADIENT_NORM = 1.0
"""Of the shared parameters. The branches' gradients are divided by the same number."""
BUCKET_LENGTH = 1 << 20
"""The optimizer converts and updates this many parameters at a time, within the cache."""
BRANCH_UPDATE_INTERVAL = 4
"""Steps between two updates of a branch."""
BRANCH_BETAS = (0.75, BETAS[1] ** BRANCH_UPDATE_INTERVAL)
BRANCH_LEARNING_RATE_FACTOR = 0.75
"""A branch's learning rate, relative to the sum of those of the steps that it applies."""
FULL_BRANCH_RATE_ROW_COUNT = 4000
"""With fewer rows in a step, that rate falls in proportion. Otherwise Adam would take a full step
on the few rows of each branch (journal/short-turns.md)."""


class BackboneOptimizer:
    """Updates backbone.vector by buckets: a matrix of a branch, or consecutive shared values."""

    def __init__(self, backbone: Backbone, epsilon: float) -> None:
        self._working_weights = self._weights = vector = backbone.vector
        if vector.dtype != torch.float32:
            self._weights = allocate_vector(len(vector), torch.float32, vector.device)
        self._layers = [item for item in backbone.modules() if isinstance(item, RoutedLayer)]
        routed = {parameter for layer in self._layers for parameter in layer.parameters()}
        self.shared_parameters = [item for item in backbone.parameters() if item not in routed]
        lengths: list[int] = []
        self._shared_indexes, self._branch_indexes = list[int](), list[int]()
        for is_routed, group in groupby(backbone.parameters(), routed.__contains__):
            start = len(lengths)
            if is_routed:
                lengths += [matrix.numel() for parameter in group for matrix in parameter.data]
                self._branch_indexes += range(start, len(lengths))
            else:
                total = sum(parameter.numel() for parameter in group)
                lengths += [min(rest, BUCKET_LENGTH) for rest in range(total, 0, -BUCKET_LENGTH)]
                self._shared_indexes += range(start, len(lengths))
        masters = self._weights.split_with_sizes(lengths)
        self._buckets = list(zip(masters, vector.split_with_sizes(lengths), strict=True))
        self._adam = Adam(masters, epsilon)
        shared_lengths = [lengths[index] for index in self._shared_indexes]
        gradient = self._weights.new_empty(max(shared_lengths))
        self._gradient_views = [gradient[:length] for length in shared_lengths]
        self.has_one_bucket = len(lengths) == 1

    def start_turn(
        self, base: Weights, betas: tuple[float, float], weight_decay: float, step_row_count: int
    ) -> None:
        """Load base and forget all earlier gradients."""
        self._working_weights.copy_(self._weights.copy_(base))
        self._adam.reset()
        self._betas, self._weight_decay = betas, weight_decay
        row_fraction = min(1, step_row_count / FULL_BRANCH_RATE_ROW_COUNT)
        self._branch_rate_factor = BRANCH_LEARNING_RATE_FACTOR * row_fraction
        self._factors: dict[int, list[GradientFactors]] = {i: [] for i in self._branch_indexes}
        self._learning_rates: list[float] = []
        self._sums: Sequence[Tensor] = ()

    def add_gradients(self, gradients: Sequence[Tensor]) -> None:
        """Add to the next step's gradients of shared_parameters."""
        self._sums = list(map(torch.add, self._sums, gradients)) or gradients

    def take_step(self, learning_rate: float, micro_batch_count: int) -> None:
        """Update shared_parameters along the clipped mean gradient, and record the branches'."""
        sums, self._sums = self._sums, ()
        # SmallBackbone returns one flat gradient, which needs no copy.
        is_bucket = self.has_one_bucket and sums[0].shape == self._weights.shape
        terms = (sums[0] if is_bucket else _compute_row_norms(sums)).float()
        if not math.isfinite(norm := float(torch.linalg.vector_norm(terms))):
            raise InvalidFrameError("non_finite", "the backbone's gradient overflowed")
        divisor = max(norm / MAX_GRADIENT_NORM, micro_batch_count)
        buckets = [terms] if is_bucket else _fill_buffers(sums, self._gradient_views)
        for index, bucket in zip(self._shared_indexes, buckets, strict=True):
            self._update_bucket(index, bucket, learning_rate, divisor, self._betas)
        factors = [item for layer in self._layers for item in layer.pop_gradient_factors(divisor)]
        for pending, item in zip(self._factors.values(), factors, strict=True):
            pending.append(item)
        self._learning_rates.append(learning_rate)

    def update_branches(self, interval: int = BRANCH_UPDATE_INTERVAL) -> None:
        """Apply the recorded gradients of one in interval matrices. Call once after each step."""
        for index in self._branch_indexes[len(self._learning_rates) % interval :: interval]:
            if self._factors[index]:
                self._update_branch(index)

    def compute_update(self, base: Weights) -> Tensor:
        """Return the final weights minus base, in the memory of the moments."""
        self.update_branches(interval=1)
        update = self._adam.moments[: len(base)].copy_(base)
        return torch.sub(self._weights, update, out=update)

    def _update_branch(self, index: int) -> None:
        factors, self._factors[index] = self._factors[index], []
        rate = self._branch_rate_factor * sum(self._learning_rates[-len(factors) :])
        gradient = multiply_factors(factors).flatten().float()
        divisor = math.sqrt(BRANCH_UPDATE_INTERVAL)  # Keeps the ratio of the noise to epsilon.
        self._update_bucket(index, gradient, rate, divisor, BRANCH_BETAS)

    def _update_bucket(
        self,
        index: int,
        gradient: Tensor,
        learning_rate: float,
        divisor: float,
        betas: tuple[float, float],
    ) -> None:
        scale, weight_decay = gradient.new_full((), divisor), self._weight_decay
        self._adam.apply_gradients([gradient], learning_rate, scale, weight_decay, index, betas)
        master, working = self._buckets[index]
        if working.dtype != master.dtype:
            working.copy_(master)


def _compute_row_norms(tensors: Sequence[Tensor]) -> Tensor:
    """PyTorch parallelises the norms of rows, but not that of a whole tensor."""
    return torch.cat([torch.linalg.vector_norm(item, dim=-1).view(-1) for item in tensors])


def _fill_buffers(tensors: Sequence[Tensor], buffers: Sequence[Tensor]) -> Iterator[Tensor]:
    """Yield each buffer once it holds the next of the concatenated values of tensors."""
    remaining = (tensor.flatten() for tensor in tensors)
    values = next(remaining)
    for buffer in buffers:
        length = 0
        while len(values) < (room := len(buffer) - length):
            buffer[length : length + len(values)] = values
            length, values = length + len(values), next(remaining)
        buffer[length:], values = values[:room], values[room:]
        yield buffer
