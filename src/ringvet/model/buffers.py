"""Allocation and conversion of checkpoint-sized vectors."""

import torch
from torch import Tensor

from ringvet.storage.buffers import MIN_RECYCLED_BYTES, allocate_buffer

_CHUNK_LENGTH = 1 << 20


def allocate_vector(length: int, dtype: torch.dtype, device: str | torch.device = "cpu") -> Tensor:
    """Like torch.empty, but recycles large CPU vectors. Untouched pages occupy no memory."""
    size = length * dtype.itemsize
    if size < MIN_RECYCLED_BYTES or torch.device(device).type != "cpu":
        return torch.empty(length, dtype=dtype, device=device)
    return torch.frombuffer(allocate_buffer(size), dtype=dtype)


def convert_vector(source: Tensor, dtype: torch.dtype, device: torch.device) -> Tensor:
    """Return a copy of source in dtype on device."""
    return copy_vector(source, allocate_vector(len(source), dtype, device))


def copy_vector(source: Tensor, target: Tensor) -> Tensor:
    """Overwrite target, which may have another type or device, and return it."""
    if not (target.is_cpu and target.dtype == torch.bfloat16):
        return target.copy_(source.to(target.device))
    # PyTorch vectorises conversions to and from float32, but not float16 to bfloat16.
    scratch = torch.empty(_CHUNK_LENGTH)
    for start in range(0, len(source), _CHUNK_LENGTH):
        chunk = source[start : start + _CHUNK_LENGTH]
        target[start : start + _CHUNK_LENGTH] = scratch[: len(chunk)].copy_(chunk)
    return target
