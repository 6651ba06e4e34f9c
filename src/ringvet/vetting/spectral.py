"""The size and the low-frequency content of a delta, from every one of its parameters."""

import math
from functools import cache

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.model.delta import Delta, decode_blocks
from ringvet.model.quantization import BLOCK_SIZE
from ringvet.vetting.context import DeltaEvidence

MAX_ROW_COUNT = 1024
MAX_FREQUENCY_COUNT = 128
CHUNK_BLOCK_COUNT = 2048
SIGNIFICANT_DIGIT_COUNT = 5
GAUSSIAN_MEAN_MAGNITUDE = math.sqrt(2 / math.pi)


def measure_delta(delta: Delta, size_unit: float) -> DeltaEvidence:
    """Return the sizes of delta before damping, clipping and rounding, divided by size_unit.

    Any fixed set of frequencies can be avoided, so the spectral size is at least the mean
    magnitude that the delta's energy gives when it is spread over all frequencies.
    """
    block_count = math.ceil(delta.parameter_count / BLOCK_SIZE)
    group_size = math.ceil(block_count / MAX_ROW_COUNT)
    sums, square_sums = _sum_groups(delta, math.ceil(block_count / group_size), group_size)
    size = _subtract_noise(math.sqrt(square_sums.sum() / (block_count * BLOCK_SIZE)), delta)
    # Summing consecutive blocks is a low-pass filter, so it keeps the low frequencies.
    matrix = torch.from_numpy(sums) / math.sqrt(group_size)
    row_basis, column_basis = map(_create_dct_basis, matrix.shape)
    magnitude = float((row_basis @ matrix @ column_basis.T).abs().mean())
    low_band_size = _subtract_noise(magnitude / GAUSSIAN_MEAN_MAGNITUDE, delta)
    divisor = delta.scale * size_unit
    return DeltaEvidence(
        size=_round_size(size / divisor),
        spectral_size=_round_size(GAUSSIAN_MEAN_MAGNITUDE * max(low_band_size, size) / divisor),
    )


def _subtract_noise(size: float, delta: Delta) -> float:
    """Otherwise the noise in honest deltas would widen the calibrated limits."""
    return math.sqrt(max(0.0, size**2 - delta.noise_variance))


def _sum_groups(delta: Delta, group_count: int, group_size: int) -> NDArray[np.float64]:
    """Return [2, group_count, BLOCK_SIZE]: sums of consecutive blocks, and of their squares.

    NumPy adds a group's blocks in order, so no result depends on the threads or the vector width.
    """
    results = np.empty((2, group_count, BLOCK_SIZE), np.float32)
    chunk_group_count = max(1, CHUNK_BLOCK_COUNT // group_size)
    buffer = np.empty((chunk_group_count, group_size, BLOCK_SIZE), np.float32)
    for start in range(0, group_count, chunk_group_count):
        sums, square_sums = results[:, start : start + chunk_group_count]
        groups = buffer[: len(sums)]
        decode_blocks(delta, start * group_size, torch.from_numpy(groups).flatten(0, 1))
        groups.sum(axis=1, out=sums)
        np.square(groups, out=groups).sum(axis=1, out=square_sums)
    return results.astype(np.float64)


def _round_size(size: float) -> float:
    """Drop the digits in which two BLAS libraries may differ."""
    return float(f"{size:.{SIGNIFICANT_DIGIT_COUNT}g}")


@cache
def _create_dct_basis(size: int) -> Tensor:
    frequencies = torch.arange(min(MAX_FREQUENCY_COUNT, (size + 1) // 2), dtype=torch.float64)
    angles = math.pi / size * frequencies[:, None] * (torch.arange(size) + 0.5)
    return angles.cos() * math.sqrt(2 / size)
