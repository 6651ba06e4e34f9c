"""Recycled memory for checkpoints and deltas.

The C allocator returns large blocks to the kernel, and faulting a fresh 120 MB back in takes
several times as long as applying a delta to it.
"""

import ctypes
import mmap
import platform
import weakref
from collections import defaultdict, deque
from contextlib import suppress
from functools import cache

import numpy as np

MIN_RECYCLED_BYTES = 8 << 20
# M_TRIM_THRESHOLD, M_TOP_PAD (which covers the heaps of threads) and M_MMAP_MAX.
_MALLOPT_VALUES = {-1: 1 << 30, -2: 64 << 20, -4: 0}
# In the steady state each allocation follows a release, so few spare buffers are needed.
_free_buffers: defaultdict[int, deque[mmap.mmap]] = defaultdict(lambda: deque(maxlen=2))


def allocate_buffer(size: int) -> memoryview:
    """Return size writable bytes with arbitrary content."""
    if size < MIN_RECYCLED_BYTES:
        return memoryview(bytearray(size))
    try:
        buffer = _free_buffers[size].pop()
    except IndexError:
        buffer = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        with suppress(AttributeError, OSError):  # Transparent huge pages are optional.
            buffer.madvise(mmap.MADV_HUGEPAGE)
    # Every view keeps its exporter alive, so this runs once the last of them is gone.
    exporter = np.frombuffer(buffer, np.uint8)
    weakref.finalize(exporter, _free_buffers[size].append, buffer)
    return exporter.data


def reserve_buffer(size: int) -> None:
    """Fault in the pages that the next allocate_buffer(size) returns."""
    np.frombuffer(allocate_buffer(size), np.uint8)[:: mmap.PAGESIZE] = 0


@cache
def _load_glibc() -> ctypes.CDLL | None:
    return ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def trim_heap() -> None:
    """Return the free pages of glibc's heaps to the operating system, those between blocks too."""
    if libc := _load_glibc():
        libc.malloc_trim(0)


@cache
def retain_freed_memory() -> None:
    """Make glibc keep freed blocks, such as activations, for the next step."""
    trim_heap()
    if libc := _load_glibc():
        for parameter, value in _MALLOPT_VALUES.items():
            libc.mallopt(parameter, value)


def release_free_buffers() -> None:
    """Return spare buffers and free pages to the operating system, before a long idle period."""
    for buffers in list(_free_buffers.values()):
        buffers.clear()
    trim_heap()
