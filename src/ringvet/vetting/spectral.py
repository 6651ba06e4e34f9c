"""The size and the low-frequency content of a delta."""

import math
from functools import cache

import torch
from torch import Tensor

from ringvet.model.delta import Delta
from ringvet.model.quantization import BLOCK_SIZE, Blocks

MAX_SAMPLED_BLOCK_COUNT = 2048
MAX_FREQUENCY_COUNT = 128


def sample_delta(delta: Delta) -> Tensor:
    """Return evenly spaced blocks of delta as the rows of a matrix, before damping and clipping."""
    packed, steps = delta.get_tensors()
    stride = math.ceil(len(steps) / MAX_SAMPLED_BLOCK_COUNT)
    matrix = torch.empty(len(steps[::stride]), BLOCK_SIZE)
    Blocks(packed[::stride], steps[::stride], delta.bit_count).decode(matrix.view(-1))
    return matrix / delta.scale


def compute_spectral_size(matrix: Tensor) -> float:
    """Return the mean magnitude of the low frequencies of the 2-D DCT of matrix."""
    row_basis, column_basis = map(_create_dct_basis, matrix.shape)
    return float((row_basis @ matrix @ column_basis.T).abs().mean())


@cache
def _create_dct_basis(size: int) -> Tensor:
    frequencies = torch.arange(min(MAX_FREQUENCY_COUNT, (size + 1) // 2))
    angles = math.pi / size * frequencies[:, None] * (torch.arange(size) + 0.5)
    return angles.cos() * math.sqrt(2 / size)
