"""The backbone's float32 weights and their optimizer.

An update moves 18 to 26 bytes for each parameter, however few rows used it. A branch of a routed
layer therefore sums the gradients of several steps, and each step updates only some matrices.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate, groupby, pairwise, product

import numpy as np
import torch
from torch import Tensor

from ringvet.model.backbone import Backbone
from ringvet.model.buffers import allocate_vector
from ringvet.model.routed_layer import RoutedLayer, find_branch_parameters
from ringvet.model.sessions.branch_adam import BranchAdam, FloatBranchAdam
from ringvet.model.sessions.frames import InvalidFrameError
from ringvet.model.sessions.optimizer import BETAS, Adam, AdamStep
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
on the few rows of each branch."""
GAIN_SAMPLE_COUNT = 256
"""Values of each shared parameter from which measure_gain estimates the gain."""


def compute_branch_rate_factor(step_row_count: int) -> float:
    return BRANCH_LEARNING_RATE_FACTOR * min(1, step_row_count / FULL_BRANCH_RATE_ROW_COUNT)


class BackboneOptimizer:
    """Updates backbone.vector: the shared values by buckets, and the branches by stacks.

    A stack is a routed layer's first or second matrices.
    """

    def __init__(self, backbone: Backbone, epsilon: float, is_quantized: bool = False) -> None:
        """With is_quantized, backbone must be in float32, and its branches run in int8."""
        self._working_weights = self._weights = vector = backbone.vector
        if vector.dtype != torch.float32:
            self._weights = allocate_vector(len(vector), torch.float32, vector.device)
        self._epsilon, routed = epsilon, find_branch_parameters(backbone)
        self.shared_parameters = [item for item in backbone.parameters() if item not in routed]
        self._spans: dict[Tensor, slice] = {}
        self._buckets: list[tuple[Tensor, Tensor]] = []
        stop = 0
        for is_routed, group in groupby(backbone.parameters(), routed.__contains__):
            start = stop
            for parameter in group:
                self._spans[parameter] = slice(stop, stop := stop + parameter.numel())
            if not is_routed:
                parts = (torch.split(v[start:stop], BUCKET_LENGTH) for v in (self._weights, vector))
                self._buckets += zip(*parts, strict=True)
        self._adam = Adam([master for master, _ in self._buckets], epsilon)
        gradient = self._weights.new_empty(max(len(master) for master, _ in self._buckets))
        self._gradient_views = [gradient[: len(master)] for master, _ in self._buckets]
        self._loaded_base: Weights | None = None
        self.version = 0
        """Counts the changes of shared_parameters."""
        self.apply_flat_gradient: Callable[[Tensor, Tensor, AdamStep], None] | None = None
        """If set, it replaces Adam for a gradient that is the only bucket, and gets the moments."""
        self._is_quantized = is_quantized
        self.has_one_bucket = len(self._buckets) == 1 and not routed
        self._update = self._adam.moments[: len(vector)]
        if routed:
            self._update = allocate_vector(len(vector), torch.float32, vector.device)
        self.branch_adams: dict[RoutedLayer, BranchAdam] = {}
        for layer in (item for item in backbone.modules() if isinstance(item, RoutedLayer)):
            weights, moments = (self._view_stacks(layer, v) for v in (self._weights, self._update))
            if is_quantized:
                from ringvet.model.kernels.layers import install_int8_branches

                self.branch_adams[layer] = install_int8_branches(layer, weights, moments, epsilon)
            else:
                self.branch_adams[layer] = FloatBranchAdam(layer, weights, epsilon)

    @property
    def master_weights(self) -> Tensor:
        """The float32 weights that the steps update."""
        return self._weights

    def load_base(self, base: Weights) -> None:
        """Do the part of start_turn that needs no plan. The next start_turn may then skip it."""
        self._loaded_base = None
        self.version += 1
        self._working_weights.copy_(self._weights.copy_(base))
        self._adam.reset()
        for layer, adam in self.branch_adams.items():
            adam.start_turn(self._view_stacks(layer, base))
        self._loaded_base = base

    def start_turn(
        self, base: Weights, betas: tuple[float, float], weight_decay: float, step_row_count: int
    ) -> None:
        """Load base and forget all earlier gradients."""
        if base is not self._loaded_base:
            self.load_base(base)
        self._loaded_base = None
        self._betas, self._weight_decay = betas, weight_decay
        self._branch_rate_factor = compute_branch_rate_factor(step_row_count)
        self._factors: dict[tuple[BranchAdam, int], list[object]] = {
            stack: [] for stack in product(self.branch_adams.values(), range(2))
        }
        self._learning_rates: list[float] = []
        self._sums: Sequence[Tensor] = ()

    def add_gradients(self, gradients: Sequence[Tensor]) -> None:
        """Add to the next step's gradients of shared_parameters."""
        self._sums = list(map(torch.add, self._sums, gradients)) or gradients

    def take_step(self, learning_rate: float, micro_batch_count: int) -> None:
        """Update shared_parameters along the clipped mean gradient, and record the branches'."""
        sums, self._sums = self._sums, ()
        # A backbone without autograd returns one flat gradient, which needs no copy.
        is_bucket = len(self._buckets) == 1 and sums[0].shape == self._buckets[0][0].shape
        terms = (sums[0] if is_bucket else _compute_row_norms(sums)).float()
        if not math.isfinite(norm := float(torch.linalg.vector_norm(terms))):
            raise InvalidFrameError("non_finite", "the backbone's gradient overflowed")
        self.gradient_divisor = divisor = max(norm / MAX_GRADIENT_NORM, micro_batch_count)
        self.version += 1
        if is_bucket and self.apply_flat_gradient:
            settings = learning_rate, divisor, self._weight_decay, self._betas, self._epsilon
            step = AdamStep(len(self._learning_rates) + 1, *settings)
            self.apply_flat_gradient(terms, self._adam.moments, step)
        else:
            buckets = [terms] if is_bucket else _fill_buffers(sums, self._gradient_views)
            arguments = learning_rate, terms.new_full((), divisor), self._weight_decay
            for index, bucket in enumerate(buckets):
                self._adam.apply_gradients([bucket], *arguments, index, self._betas)
                master, working = self._buckets[index]
                if working.dtype != master.dtype:
                    working.copy_(master)
        self.update_branches()  # In case the caller has left it out.
        divisor *= math.sqrt(BRANCH_UPDATE_INTERVAL)  # Keeps the ratio of the noise to epsilon.
        factors = [
            item for adam in self.branch_adams.values() for item in adam.pop_factors(divisor)
        ]
        for pending, item in zip(self._factors.values(), factors, strict=True):
            pending.append(item)
        self._learning_rates.append(learning_rate)

    def draw_gain_indexes(self, generator: torch.Generator) -> Tensor:
        """Return [shared parameter, sample] random indexes of weights, for measure_gain."""
        starts = accumulate((item.numel() for item in self.shared_parameters), initial=0)
        indexes = [
            torch.randint(start, stop, (GAIN_SAMPLE_COUNT,), generator=generator)
            for start, stop in pairwise(starts)
        ]
        return torch.stack(indexes).to(self._weights.device)

    def measure_gain(self, indexes: Tensor) -> float:
        """Return how far the last step moved the weights for each unit of clipped gradient,
        relative to a step without Adam's normalisation.

        Adam undoes a scale that a bank applies to its gradients, unless they are below epsilon.
        The mean over parameters stays high if a bank inflates the variance of only some of them.
        """
        correction = 1 - self._betas[1] ** len(self._learning_rates)
        moments = self._adam.moments.view(2, -1)[1]
        is_cpu = moments.is_cpu  # NumPy's take is five times as fast.
        variances = (
            moments.numpy().take(indexes.numpy()) if is_cpu else moments.take(indexes).cpu().numpy()
        )
        # Weights without a gradient have the highest gain but do not move, so they count least.
        ratios = np.sqrt(variances) / (self._epsilon * correction**0.5) + 1e-12
        gains = (ratios / (1 + ratios)).sum(1) / ratios.sum(1)
        return float(gains.mean())

    def update_branches(self, interval: int = BRANCH_UPDATE_INTERVAL) -> None:
        """Apply the recorded gradients of one in interval stacks. Call after each step."""
        due = list(self._factors)[len(self._learning_rates) % interval :: interval]
        for adam, stack_index in due:
            if passes := self._factors[adam, stack_index]:
                rate = self._branch_rate_factor * sum(self._learning_rates[-len(passes) :])
                adam.apply_factors(stack_index, passes, rate, self._weight_decay, BRANCH_BETAS)
                passes.clear()

    def compute_update(self, base: Weights) -> Tensor:
        """Return the final weights minus base, in the memory of the moments."""
        self.update_branches(interval=1)
        if self._is_quantized and base.dtype == torch.float16:
            from ringvet.model.kernels.subtraction import subtract_base

            return subtract_base(self._weights, base, self._update)
        return torch.sub(self._weights, self._update.copy_(base), out=self._update)

    def _view_stacks(self, layer: RoutedLayer, vector: Tensor) -> list[Tensor]:
        return [vector[self._spans[item]].view(item.shape) for item in layer.parameters()]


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
