"""Persistent threads that help one calling thread with its kernels, without the GIL.

An OpenMP region ends only when every thread has entered and left it. Here a worker joins a launch
only while the launch has unclaimed tasks, and the caller waits only for workers that have joined.
A worker reads a launch's function and arguments only between joining and leaving, so one that
wakes late never touches freed memory.
"""

import ctypes
import os
import threading
import weakref
from typing import Any

import numpy as np
from numba import types

from ringvet.model.compilation import compile_kernel
from ringvet.model.kernels.intrinsics import (
    add_atomically,
    call_address,
    compare_and_swap,
    compile_function,
    count_preemptions,
    load_atomically,
    read_clock,
)

SPIN_NANOSECONDS = 100_000_000
"""A waiting thread polls this long before it sleeps, which covers a step's round trip. A virtual
core that has slept waits for its host: on a busy one, polling for 1 ms doubled a step's time."""
MAX_YIELDED_NANOSECONDS = 1_000_000
"""It sleeps sooner once other threads have had its core for this long."""
MIN_SWITCH_NANOSECONDS = 20_000
"""A poll that takes less has not yielded the core."""

# Indexes of a pool's state. Each group has its own cache line.
_ADMISSION, _FUNCTION, _ARGUMENTS, _IS_PARKED, _IS_STOPPED = range(5)
_SLEEPER_COUNT, _WORKER_SEMAPHORE, _CALLER_SEMAPHORE, _STATE_LENGTH = 16, 32, 48, 64
# The admission word has the number of workers that have joined and not left, a flag that the
# caller sleeps, and the number of workers that may still join.
_CALLER_SLEEPS, _VACANCY = 1 << 31, 1 << 32

_LIBC = ctypes.CDLL(None)
_sem_post = types.ExternalFunction("sem_post", types.int32(types.uintp))
_sem_wait = types.ExternalFunction("sem_wait", types.int32(types.uintp))
_sched_yield = types.ExternalFunction("sched_yield", types.int32())
_thread_state = threading.local()


class _WorkerPool:
    """Its workers end when it is collected, which is when its calling thread ends."""

    def __init__(self, worker_count: int) -> None:
        self.worker_count, self.process_id = worker_count, os.getpid()
        self.state = np.zeros(_STATE_LENGTH, np.int64)
        for index in _WORKER_SEMAPHORE, _CALLER_SEMAPHORE:
            _LIBC.sem_init(ctypes.c_void_p(self.state[index:].ctypes.data), 0, 0)
        # At exit the workers stay in compiled code, and their frames keep the state alive.
        weakref.finalize(self, _stop_workers, self.state, worker_count).atexit = False
        if worker_count:
            _serve_launches.compile((types.int64[::1],))  # type: ignore[attr-defined]
        for _ in range(worker_count):
            threading.Thread(None, _serve_launches, "kernel", [self.state], daemon=True).start()


def get_pool_state(worker_count: int) -> Any:
    """Return the state of the calling thread's pool, for run_launch. Start the pool if needed."""
    pool = getattr(_thread_state, "pool", None)
    if (
        pool is None
        or worker_count not in (0, pool.worker_count)
        or pool.process_id != os.getpid()  # A forked process has none of the workers.
    ):
        pool = _thread_state.pool = _WorkerPool(worker_count)
    return pool.state


def park_workers() -> None:
    """Let the calling thread's workers sleep until its next launch, instead of polling."""
    get_pool_state(0)[_IS_PARKED] = 1


def _stop_workers(state: Any, worker_count: int) -> None:
    state[_IS_PARKED] = state[_IS_STOPPED] = 1
    for _ in range(worker_count):
        _LIBC.sem_post(ctypes.c_void_p(state[_WORKER_SEMAPHORE:].ctypes.data))


@compile_function
def _post_semaphore(state: Any, index: int) -> None:
    _sem_post(state[index:].ctypes.data)


@compile_function
def _wait_for_semaphore(state: Any, index: int) -> None:
    while _sem_wait(state[index:].ctypes.data):  # A signal has interrupted it.
        pass


@compile_function
def _poll_admission(state: Any, is_worker: bool) -> bool:
    """Wait until a launch has a vacancy for a worker, or has ended for the caller.

    Return False if this thread should sleep instead.
    """
    start_time = now = read_clock()
    switch_count, yielded_time = count_preemptions(), 0
    while now - start_time < SPIN_NANOSECONDS and yielded_time < MAX_YIELDED_NANOSECONDS:
        word = load_atomically(state, _ADMISSION)
        if word >= _VACANCY if is_worker else word == 0:
            return True
        if load_atomically(state, _IS_PARKED):
            break
        _sched_yield()
        previous_time, now = now, read_clock()
        if now - previous_time > MIN_SWITCH_NANOSECONDS:  # The host may have taken that time.
            previous_count, switch_count = switch_count, count_preemptions()
            yielded_time += now - previous_time if switch_count > previous_count else 0
    return False


@compile_function
def _leave_launch(state: Any, joined_count: int) -> int:
    """Close the launch, subtract joined_count from its workers, and return the admission word."""
    while True:
        word = load_atomically(state, _ADMISSION)
        if compare_and_swap(state, _ADMISSION, word, word % _VACANCY - joined_count):
            return int(word % _VACANCY - joined_count)


@compile_function
def run_launch(state: Any, worker_count: int, function: int, arguments: int) -> None:
    """Call function(arguments), and let up to worker_count workers call it too until one returns.

    Return once all these calls have returned.
    """
    if worker_count:
        state[_FUNCTION], state[_ARGUMENTS], state[_IS_PARKED] = function, arguments, 0
        add_atomically(state, _ADMISSION, worker_count * _VACANCY)
        sleeper_count = load_atomically(state, _SLEEPER_COUNT)
        add_atomically(state, _SLEEPER_COUNT, -sleeper_count)
        for _ in range(sleeper_count):
            _post_semaphore(state, _WORKER_SEMAPHORE)
    call_address(function, arguments)
    word = _leave_launch(state, 0)
    while word and not _poll_admission(state, False):
        if compare_and_swap(state, _ADMISSION, word, word + _CALLER_SLEEPS):
            _wait_for_semaphore(state, _CALLER_SEMAPHORE)
            add_atomically(state, _ADMISSION, -_CALLER_SLEEPS)
        word = load_atomically(state, _ADMISSION)


@compile_kernel()
def _serve_launches(state: Any) -> None:
    while not load_atomically(state, _IS_STOPPED):
        word = load_atomically(state, _ADMISSION)
        if word >= _VACANCY:
            if compare_and_swap(state, _ADMISSION, word, word - _VACANCY + 1):
                call_address(state[_FUNCTION], state[_ARGUMENTS])
                if _leave_launch(state, 1) == _CALLER_SLEEPS:
                    _post_semaphore(state, _CALLER_SEMAPHORE)
        elif not _poll_admission(state, True):
            # A launch that starts just now runs without this worker, and the next one wakes it.
            add_atomically(state, _SLEEPER_COUNT, 1)
            _wait_for_semaphore(state, _WORKER_SEMAPHORE)
