"""Recycled memory for checkpoint-sized tensors.

The C allocator returns large blocks to the kernel, and faulting a fresh 120 MB back in takes
several times as long as applying a delta to it (journal/delta-codec.md).
"""

import mmap
import weakref
from collections import defaultdict, deque
from contextlib import suppress

import numpy as np
import torch
from torch import Tensor

_MIN_RECYCLED_BYTES = 8 << 20
# One spare buffer per size covers the steady state, in which each allocation follows a release.
_free_buffers: defaultdict[int, deque[mmap.mmap]] = defaultdict(lambda: deque(maxlen=1))


def allocate_vector(length: int, dtype: torch.dtype, device: str | torch.device = "cpu") -> Tensor:
    """Return an uninitialised vector, like torch.empty."""
    size = length * dtype.itemsize
    if size < _MIN_RECYCLED_BYTES or torch.device(device).type != "cpu":
        return torch.empty(length, dtype=dtype, device=device)
    try:
        buffer = _free_buffers[size].pop()
    except IndexError:
        buffer = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        with suppress(AttributeError, OSError):  # Transparent huge pages are optional.
            buffer.madvise(mmap.MADV_HUGEPAGE)
    array = np.frombuffer(buffer, np.uint8)
    # The tensor's storage keeps array alive, so this runs after the last view is gone.
    weakref.finalize(array, _free_buffers[size].append, buffer)
    return torch.from_numpy(array).view(dtype)


def release_free_buffers() -> None:
    """Return the spare buffers to the operating system. Call before a long idle period."""
    for buffers in list(_free_buffers.values()):
        buffers.clear()
