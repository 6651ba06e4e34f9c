"""The number of threads for tensor operations."""

import math
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import torch

from ringvet.model.config import ModelConfig
from ringvet.model.weights import count_parameters

# A smaller model gains nothing from threads, and on a busy machine they made it 20 times slower.
MIN_THREADED_PARAMETER_COUNT = 1_000_000
# Each concurrent batch holds its own activations.
MAX_CONCURRENT_BATCH_COUNT = 8
CPU_QUOTA_PATH = Path("/sys/fs/cgroup/cpu.max")

Batch = TypeVar("Batch")
Result = TypeVar("Result")


def count_usable_cores() -> int:
    """Return the cores that this process's affinity and its container's CPU quota permit."""
    has_affinity = hasattr(os, "sched_getaffinity")
    core_count = len(os.sched_getaffinity(0)) if has_affinity else os.cpu_count() or 1
    with suppress(OSError, ValueError):  # Without a limit, the quota is "max".
        quota, period = map(int, CPU_QUOTA_PATH.read_text().split())
        core_count = min(core_count, math.ceil(quota / period))
    return core_count


def set_thread_count(config: ModelConfig, thread_count: int | None = None) -> None:
    """Use thread_count threads. None means one for a small model, and else the usable cores."""
    if thread_count or count_parameters(config) < MIN_THREADED_PARAMETER_COUNT:
        torch.set_num_threads(thread_count or 1)
    elif torch.get_num_threads() > (core_count := count_usable_cores()):
        torch.set_num_threads(core_count)


def map_batches(function: Callable[[Batch], Result], batches: Iterable[Batch]) -> Iterator[Result]:
    """Yield function's results in order, using the cores that tensor operations leave idle.

    Unlike Executor.map, it reads only two batches ahead for each thread.
    """
    thread_count = torch.get_num_threads()
    worker_count = max(1, min(count_usable_cores() // thread_count, MAX_CONCURRENT_BATCH_COUNT))
    futures: deque[Future[Result]] = deque()
    with ThreadPoolExecutor(
        worker_count, "scoring", torch.set_num_threads, (thread_count,)
    ) as executor:
        for batch in batches:
            futures.append(executor.submit(function, batch))
            if len(futures) > 2 * worker_count:
                yield futures.popleft().result()
        for future in futures:
            yield future.result()
