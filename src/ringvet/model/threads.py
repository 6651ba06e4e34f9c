"""The number of threads for tensor operations."""

import math
import os
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import torch
from torch import Tensor

from ringvet.model.config import ModelConfig
from ringvet.model.schedule import MIN_LARGE_BATCH_ROW_COUNT
from ringvet.model.thread_team import get_thread_count
from ringvet.model.weights import count_parameters

# A smaller model gains from threads only with large batches. On a busy machine, threads made small
# batches 20 times slower.
MIN_THREADED_PARAMETER_COUNT = 1_000_000
MAX_SMALL_MODEL_THREAD_COUNT = 4
MIN_CORES_WITH_SPARE = 6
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


def set_thread_count(
    config: ModelConfig, thread_count: int | None = None, batch_row_count: int = 0
) -> None:
    """Use thread_count threads. None means as many usable cores as the model and batch can use."""
    core_count = count_usable_cores()
    if batch_row_count and config.routed_layer_count and core_count >= MIN_CORES_WITH_SPARE:
        core_count -= 1  # Its many short operations all wait when the network preempts one thread.
    default_count = min(torch.get_num_threads(), core_count)
    if count_parameters(config) < MIN_THREADED_PARAMETER_COUNT:
        is_large_batch = batch_row_count >= MIN_LARGE_BATCH_ROW_COUNT
        default_count = min(default_count, MAX_SMALL_MODEL_THREAD_COUNT if is_large_batch else 1)
    torch.set_num_threads(thread_count or default_count)


def map_batches(function: Callable[[Batch], Result], batches: Iterable[Batch]) -> Iterator[Result]:
    """Yield function's results in order. The batches divide the caller's threads among them.

    Whole batches scale better than the operations of one batch (journal/scoring-speed.md).
    Unlike Executor.map, it reads only two batches ahead for each thread.
    """
    thread_count = torch.get_num_threads()
    worker_count = min(count_usable_cores(), MAX_CONCURRENT_BATCH_COUNT)
    futures: deque[Future[Result]] = deque()
    initializer = partial(torch.set_num_threads, max(1, get_thread_count() // worker_count))
    with ExitStack() as stack, ThreadPoolExecutor(worker_count, "scoring", initializer) as executor:
        stack.callback(torch.set_num_threads, thread_count)  # New threads get the last count.
        for batch in batches:
            futures.append(executor.submit(function, batch))
            if len(futures) > 2 * worker_count:
                yield futures.popleft().result()
        for future in futures:
            yield future.result()


def list_batch_slices(row_count: int, max_row_count: int) -> list[slice]:
    """Divide row_count rows evenly into the fewest batches of at most max_row_count, or one."""
    count = max(1, math.ceil(row_count / max_row_count))
    return [slice(row_count * i // count, row_count * (i + 1) // count) for i in range(count)]


def map_rows(
    function: Callable[[Tensor], Tensor], rows: Tensor, max_row_count: int = sys.maxsize
) -> Tensor:
    """Return function(rows) on the caller's threads. function must treat each row by itself."""
    if get_thread_count() == 1 or not len(rows):
        return function(rows)
    count = max(MAX_CONCURRENT_BATCH_COUNT, math.ceil(len(rows) / max_row_count))
    return torch.cat(list(map_batches(function, rows.chunk(count))))
