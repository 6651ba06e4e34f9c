"""Runs many small tensor operations side by side, each on one core."""

import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import TypeVar

import torch

Task = TypeVar("Task")


@cache
def _get_executor(thread_count: int) -> ThreadPoolExecutor:
    """Return a pool whose threads each run tensor operations without further threads."""
    barrier = threading.Barrier(thread_count)

    def configure_thread(_: int) -> None:
        torch.get_num_threads()  # A thread's first use of PyTorch overwrites its count.
        torch.set_num_threads(1)
        barrier.wait()

    executor = ThreadPoolExecutor(thread_count, "tensor-worker")
    list(executor.map(configure_thread, range(thread_count)))
    torch.set_num_threads(thread_count)  # The last call sets the count of future threads.
    return executor


os.register_at_fork(after_in_child=_get_executor.cache_clear)


def run_tasks(
    function: Callable[[Task], None], tasks: Sequence[Task], device: torch.device
) -> None:
    """Call function for each task without autograd, on as many threads as the caller may use."""
    remaining = iter(tasks)

    @torch.no_grad()
    def run_remaining(_: int) -> None:
        for task in remaining:
            function(task)

    thread_count = torch.get_num_threads() if device.type == "cpu" else 1
    if (worker_count := min(thread_count, len(tasks))) > 1:
        list(_get_executor(thread_count).map(run_remaining, range(worker_count)))
    else:
        run_remaining(0)
