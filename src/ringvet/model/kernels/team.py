"""Runs a kernel on the calling thread and its workers or OpenMP team, without the GIL."""

import math
import threading
from collections.abc import Callable
from functools import wraps
from typing import Any

import numpy as np
import torch
from numba.extending import register_jitable

from ringvet.model.compilation import compile_kernel
from ringvet.model.kernels.intrinsics import KERNEL_OPTIONS, add_atomically, bind_call, call_openmp
from ringvet.model.kernels.intrinsics import compile_function as compile_function
from ringvet.model.kernels.workers import get_pool_state, run_launch
from ringvet.model.thread_team import (
    get_dedicated_thread_count,
    get_kernel_thread_count,
    get_team_entry_address,
)

_thread_state = threading.local()


def compile_team_kernel(kernel: Callable[..., None]) -> Callable[..., None]:
    """Return a function that runs kernel(counters, *arguments) on several threads: from 1 to
    get_kernel_thread_count(), depending on how many arrive in time.

    The threads divide the work by increment_counter(counters, index). Both counters start at 0.
    kernel must return only when no task is left to claim. The machine code is cached on disk.
    """
    register_jitable(**KERNEL_OPTIONS)(kernel)
    # The cache's key is the pickled closure, which is constant only if kernel is importable.
    kernel.__qualname__ += ".__wrapped__"
    launch = _define_launch(kernel)
    launch.__qualname__ = f"{kernel.__module__}.{kernel.__name__}"
    dispatcher = compile_kernel()(launch)

    @wraps(kernel)
    def run_kernel(*arguments: Any) -> None:
        thread_count = get_kernel_thread_count()
        openmp_address = 0 if get_dedicated_thread_count() else get_team_entry_address()
        state = get_pool_state(0 if openmp_address else thread_count - 1)
        dispatcher(openmp_address, state, thread_count, (np.zeros(2, np.int64), *arguments))

    return run_kernel


def get_scratch_array(name: str, shape: tuple[int, ...], dtype: Any) -> Any:
    """Return an uninitialised array, whose memory this thread's next call with name reuses.

    A new array would take longer to fault in than a small pass takes.
    """
    buffers = vars(_thread_state)
    try:
        return np.ndarray(shape, dtype, buffers[name])
    except (KeyError, TypeError):  # The buffer is missing or too small.
        size = math.prod(shape) * np.dtype(dtype).itemsize
        buffers[name] = torch.empty(size + size // 8 + 1, dtype=torch.uint8).numpy()  # Aligned.
        return np.ndarray(shape, dtype, buffers[name])


@compile_function
def increment_counter(counters: Any, index: int) -> Any:
    """Atomically add 1 to counters[index], and return its previous value."""
    return add_atomically(counters, index, 1)


def _define_launch(kernel: Callable[..., None]) -> Any:
    def launch(openmp_address: int, state: Any, thread_count: int, arguments: Any) -> None:
        function, data = bind_call(kernel, arguments)
        if openmp_address:
            call_openmp(openmp_address, function, data, thread_count)
        else:
            run_launch(state, thread_count - 1, function, data)

    return launch
