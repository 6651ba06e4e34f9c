"""Block quantisation as PyTorch operations: the definition of the format, for any device.

A block is BLOCK_SIZE values with one bfloat16 step; a value is (code - zero code) * step. Both
factors have at most 8 significant bits, so the product is exact in float32 and a fused
multiply-add gives the same bits as a separate one. Byte j of a block holds the codes of values
j, j + bytes per block, ..., lowest bits first, so that unpacking needs no shuffle.
"""

import torch
from torch import Tensor

BLOCK_SIZE = 256
# These bounds keep every product and sum a normal, finite float32.
MIN_STEP, MAX_STEP = 2.0**-60, 2.0**16
MAX_WEIGHT = 65504.0
ZERO_CODES = {2: 1.5, 4: 8.0, 8: 128.0}


def quantize_blocks(blocks: Tensor, bit_count: int) -> tuple[Tensor, Tensor]:
    """Return the packed codes and the steps of float32 blocks, [block_count, BLOCK_SIZE]."""
    zero_code = ZERO_CODES[bit_count]
    if bit_count == 2:  # Four levels one standard deviation apart minimise a Gaussian's error.
        steps = torch.linalg.vector_norm(blocks, dim=1) / BLOCK_SIZE**0.5
    else:
        steps = blocks.abs().amax(1) / (zero_code - 1)
    steps = steps.clamp_(MIN_STEP, MAX_STEP).bfloat16()
    codes = (blocks / steps.float()[:, None]).add_(zero_code).round_().clamp_(0, 2**bit_count - 1)
    planes = codes.to(torch.uint8).view(len(blocks), 8 // bit_count, -1).unbind(1)
    packed = planes[0].clone()
    for index, plane in enumerate(planes[1:], 1):
        packed |= plane << index * bit_count
    return packed, steps


def dequantize_blocks(packed: Tensor, steps: Tensor, bit_count: int) -> Tensor:
    """Return the float32 blocks that packed and steps encode."""
    mask = 2**bit_count - 1
    codes = torch.cat([(packed >> shift) & mask for shift in range(0, 8, bit_count)], 1)
    return codes.float().sub_(ZERO_CODES[bit_count]).mul_(steps.float()[:, None])
