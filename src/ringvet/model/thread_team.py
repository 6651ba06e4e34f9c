"""Keeps a process's OpenMP threads for the one thread that trains or vets.

Each thread that runs a parallel tensor operation gets a team of its own. Once the teams outnumber
the cores, libgomp sleeps between operations instead of spinning.
"""

import ctypes
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import cache
from typing import TypeVar

import torch

Task = TypeVar("Task")
Result = TypeVar("Result")

# Symbols are also looked up in its dependencies, among them the OpenMP runtime that it uses.
_TORCH_LIBRARY = ctypes.CDLL(torch._C.__file__)
# PyTorch does not promise libgomp's entry points: a build may use another runtime, or none.
_HAS_TEAM = all(hasattr(_TORCH_LIBRARY, name) for name in ("GOMP_parallel", "omp_set_num_threads"))
_TeamFunction = ctypes.CFUNCTYPE(None, ctypes.c_void_p)
_reserved_count = 1
_serial_executor = ThreadPoolExecutor(1, "serial")
_thread_state = threading.local()


def get_thread_count() -> int:
    """Return how many threads this process may use, reserved ones included."""
    return max(_reserved_count, torch.get_num_threads())


def reserve_threads() -> None:
    """Make tensor operations serial, in this thread and in new ones, until claim_threads."""
    global _reserved_count
    _reserved_count = get_thread_count()
    torch.set_num_threads(1)


def claim_threads() -> None:
    """Give the reserved threads to the calling thread alone."""
    if torch.get_num_threads() < _reserved_count:
        torch.set_num_threads(_reserved_count)
        # That call also changed the count with which new threads start.
        resetter = threading.Thread(target=torch.set_num_threads, args=(1,))
        resetter.start()
        resetter.join()


def get_dedicated_thread_count() -> int:
    """Return the thread count of the enclosing dedicate_threads_to_kernels, or 0."""
    return getattr(_thread_state, "dedicated_count", 0)


def get_kernel_thread_count() -> int:
    """Return the most threads that can run the calling thread's next kernel."""
    return get_dedicated_thread_count() or torch.get_num_threads()


@contextmanager
def dedicate_threads_to_kernels() -> Iterator[None]:
    """Make this thread's tensor operations serial, and run its kernels on a pool of workers.

    Use it where kernels do all large computations. Elsewhere they run on the OpenMP team, whose
    spinning threads would compete with the workers after each parallel operation.
    """
    if not _HAS_TEAM or (thread_count := torch.get_num_threads()) == 1:
        yield
        return
    try:
        _thread_state.dedicated_count = thread_count
        _set_local_thread_count(1)
        yield
    finally:
        _thread_state.dedicated_count = 0
        _set_local_thread_count(thread_count)


def _set_local_thread_count(thread_count: int) -> None:
    """Unlike torch.set_num_threads, affect no thread that starts later and clear no cache."""
    _TORCH_LIBRARY.omp_set_num_threads(thread_count)
    if hasattr(_TORCH_LIBRARY, "MKL_Set_Num_Threads_Local"):
        _TORCH_LIBRARY.MKL_Set_Num_Threads_Local(thread_count)


def run_beside_team(serial: Callable[[], Result], parallel: Callable[[], Result]) -> list[Result]:
    """Return both results. If this thread has claimed several threads, serial runs in another."""
    if not 1 < _reserved_count == torch.get_num_threads():
        return [serial(), parallel()]
    future = _serial_executor.submit(serial)
    try:
        result = parallel()
    finally:
        wait([future])
    return [future.result(), result]


@cache
def get_team_entry_address() -> int:
    """Return the address of GOMP_parallel, or 0 without libgomp."""
    if not _HAS_TEAM:
        return 0
    return ctypes.cast(_TORCH_LIBRARY.GOMP_parallel, ctypes.c_void_p).value or 0


def map_in_team(function: Callable[[Task], Result], tasks: Sequence[Task]) -> list[Result]:
    """Return function's results, computed without autograd by the calling thread's OpenMP team.

    Each call's tensor operations are serial. A ThreadPoolExecutor would compete for the cores with
    the team, which spins for milliseconds after each parallel operation. Without libgomp,
    the calling thread runs the tasks in turn.
    """
    thread_count = torch.get_num_threads()
    remaining, results, errors = enumerate(tasks), dict[int, Result](), list[BaseException]()

    @torch.no_grad()
    def run_remaining() -> None:
        try:
            for index, task in remaining:
                results[index] = function(task)
        except BaseException as error:  # ctypes would print and discard it.
            errors.append(error)

    def run_member(_: object) -> None:
        # oneDNN would otherwise block each product for the whole team. This ends with the region.
        _TORCH_LIBRARY.omp_set_num_threads(1)
        run_remaining()

    if _HAS_TEAM and min(thread_count, len(tasks)) > 1:
        _TORCH_LIBRARY.GOMP_parallel(_TeamFunction(run_member), None, thread_count, 0)
    else:
        run_remaining()
    if errors:
        raise errors[0]
    return [results[index] for index in range(len(tasks))]
