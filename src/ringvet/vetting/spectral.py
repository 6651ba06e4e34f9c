"""The size and the low-frequency content of a delta, from every one of its parameters."""

import math
from functools import cache

import torch
from torch import Tensor

from ringvet.model.codec.delta import Delta, sum_block_groups
from ringvet.model.codec.quantization import BLOCK_SIZE
from ringvet.vetting.context import DeltaEvidence

MAX_ROW_COUNT = 1024
MAX_FREQUENCY_COUNT = 128
SIGNIFICANT_DIGIT_COUNT = 5
GAUSSIAN_MEAN_MAGNITUDE = math.sqrt(2 / math.pi)


def measure_delta(delta: Delta, size_unit: float) -> DeltaEvidence:
    """Return the sizes of delta before damping, clipping and rounding, divided by size_unit.

    Any fixed set of frequencies can be avoided, so the spectral size is at least the mean
    magnitude that the delta's energy gives when it is spread over all frequencies.
    """
    block_count = math.ceil(delta.parameter_count / BLOCK_SIZE)
    group_size = math.ceil(block_count / MAX_ROW_COUNT)
    sums, square_sums = sum_block_groups(delta, group_size).double().numpy()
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


def _round_size(size: float) -> float:
    """Drop the digits in which two BLAS libraries may differ."""
    return float(f"{size:.{SIGNIFICANT_DIGIT_COUNT}g}")


@cache
def _create_dct_basis(size: int) -> Tensor:
    frequencies = torch.arange(min(MAX_FREQUENCY_COUNT, (size + 1) // 2), dtype=torch.float64)
    angles = math.pi / size * frequencies[:, None] * (torch.arange(size) + 0.5)
    return angles.cos() * math.sqrt(2 / size)
