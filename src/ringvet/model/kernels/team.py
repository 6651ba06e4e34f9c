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
from ringvet.model.kernels.intrinsics import KERNEL_OPTIONS, bind_call, call_openmp
from ringvet.model.kernels.intrinsics import compile_function as compile_function
from ringvet.model.kernels.revocation import create_counters, create_repetition_counters
from ringvet.model.kernels.revocation import increment_counter as increment_counter
from ringvet.model.kernels.workers import get_pool_state, retain_arguments, run_launch
from ringvet.model.thread_team import (
    get_dedicated_thread_count,
    get_kernel_thread_count,
    get_team_entry_address,
)

_thread_state = threading.local()


def compile_team_kernel(kernel: Callable[..., bool | None]) -> Callable[..., None]:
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
        counters = create_counters(thread_count)
        if dispatcher(openmp_address, state, thread_count, (counters, *arguments)):
            retain_arguments((counters, *arguments))
            vars(_thread_state).clear()  # The revoked workers keep the scratch arrays.
            for repetition in create_repetition_counters(counters):
                dispatcher(0, state, 1, (repetition, *arguments))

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


def _define_launch(kernel: Callable[..., bool | None]) -> Any:
    def launch(openmp_address: int, state: Any, thread_count: int, arguments: Any) -> int:
        function, data = bind_call(kernel, arguments)
        if openmp_address:
            call_openmp(openmp_address, function, data, thread_count)
            return 0
        return run_launch(state, thread_count - 1, function, data, arguments[0])

    return launch
