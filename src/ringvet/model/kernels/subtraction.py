"""The difference between trained weights and their base, in one pass over the memory."""

from typing import Any

import torch
from torch import Tensor

from ringvet.model.kernels import simd
from ringvet.model.kernels.team import compile_team_kernel, increment_counter

TASK_LENGTH = 1 << 18


def subtract_base(weights: Tensor, base: Tensor, update: Tensor) -> Tensor:
    """Overwrite and return update. base is in float16, and the others are in float32."""
    assert len(weights) == len(base) == len(update)
    end = len(base) - len(base) % simd.LANE_COUNT
    _subtract_halves(*(item[:end].numpy() for item in (weights, base.view(torch.uint16), update)))
    update[end:] = weights[end:] - base[end:]
    return update


@compile_team_kernel
def _subtract_halves(counters: Any, values: Any, halves: Any, differences: Any) -> None:
    """halves holds the bits of float16 values. The length must be a multiple of LANE_COUNT."""
    while True:
        start = increment_counter(counters, 0) * TASK_LENGTH
        if start >= len(values):
            return
        for index in range(start, min(start + TASK_LENGTH, len(values)), simd.LANE_COUNT):
            difference = simd.load_vector(values, index) - simd.load_vector(halves, index)
            simd.store_vector(differences, index, difference)
