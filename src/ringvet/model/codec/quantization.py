"""Block quantisation as PyTorch operations: the definition of the format, for any device.

A block is BLOCK_SIZE values with one bfloat16 step; a value is (code - zero code) * step. Both
factors have at most 8 significant bits, so the product is exact in float32 and a fused
multiply-add gives the same bits as a separate one. Byte j of a block holds the codes of values
j, j + bytes per block, ..., lowest bits first, so that unpacking needs no shuffle.
"""

from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

BLOCK_SIZE = 256
# These bounds keep every product and sum a normal, finite float32.
MIN_STEP, MAX_STEP = 2.0**-60, 2.0**16
MAX_WEIGHT = 65504.0
ZERO_CODES = {2: 1.5, 4: 8.0, 8: 128.0}


@dataclass(frozen=True)
class Blocks:
    """Consecutive blocks: a row of packed codes and a step for each. The last may be partial."""

    packed: Tensor
    steps: Tensor
    bit_count: int

    def quantize(self, values: Tensor, scale: float, resolution: float, dither: Tensor) -> float:
        """Overwrite the blocks with the encoding of scale * values.

        Steps are multiples of resolution, unless it is 0. Before it is rounded, value j of block i
        gains dither[i] + dither[i + j] steps modulo 1, which makes the errors pairwise independent.
        Return by how much rounding raised the sum of squares.
        """
        zero_code, bit_count = ZERO_CODES[self.bit_count], self.bit_count
        values = functional.pad(values * scale, (0, -len(values) % BLOCK_SIZE)).view(-1, BLOCK_SIZE)
        if bit_count == 2:  # Four levels one standard deviation apart minimise a Gaussian's error.
            steps = torch.linalg.vector_norm(values, dim=1) / BLOCK_SIZE**0.5
        else:
            steps = values.abs().amax(1) / (zero_code - 1)
        steps = steps.clamp_(min=MIN_STEP)
        if resolution:
            steps = steps.div_(resolution).ceil_().mul_(resolution)
        steps, dither = steps.bfloat16(), dither[: len(steps) + BLOCK_SIZE - 1].to(values)
        offsets = dither[: len(steps), None] + dither.unfold(0, BLOCK_SIZE, 1)
        squares = values.div_(steps.float()[:, None]).square()
        values.add_(offsets - offsets.round() + zero_code).round_().clamp_(0, 2**bit_count - 1)
        increases = (values - zero_code).square_().sub_(squares).sum(1) * steps.double().square()
        packed, *planes = values.to(torch.uint8).view(len(values), 8 // bit_count, -1).unbind(1)
        for index, plane in enumerate(planes, 1):
            packed = packed | plane << index * bit_count
        self.packed.copy_(packed)
        self.steps.copy_(steps)
        return float(increases.sum())

    def decode(self, values: Tensor) -> None:
        """Overwrite float32 values with those of the blocks."""
        values.copy_(self._dequantize(values))

    def accumulate(self, total: Tensor, coefficient: float) -> None:
        """Add coefficient times the blocks' values to the float32 total."""
        total.add_(self._dequantize(total), alpha=coefficient)

    def sum_groups(self, group_size: int, sums: Tensor, square_sums: Tensor) -> None:
        """Add each group_size blocks to a row of sums, and their squares to one of square_sums.

        Both hold float32 zeros. Blocks are added in order, so no result depends on the processor.
        """
        values = torch.zeros(len(sums), group_size, BLOCK_SIZE)
        self.decode(values.view(-1)[: len(self.steps) * BLOCK_SIZE])
        values.numpy().sum(axis=1, out=sums.numpy())
        values.square_().numpy().sum(axis=1, out=square_sums.numpy())

    def apply(self, parent: Tensor, weights: Tensor) -> None:
        """Overwrite float16 weights with parent plus the blocks' values."""
        weights.copy_(self._dequantize(parent).add_(parent).clamp_(-MAX_WEIGHT, MAX_WEIGHT))

    def _dequantize(self, target: Tensor) -> Tensor:
        """Return the values, with the length and on the device of target."""
        packed, steps = self.packed.to(target.device), self.steps.to(target.device)
        mask = 2**self.bit_count - 1
        codes = torch.cat([(packed >> shift) & mask for shift in range(0, 8, self.bit_count)], 1)
        values = codes.float().sub_(ZERO_CODES[self.bit_count]).mul_(steps.float()[:, None])
        return values.view(-1)[: len(target)]
