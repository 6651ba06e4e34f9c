"""The number of threads for tensor operations."""

import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import torch

from ringvet.model.config import ModelConfig
from ringvet.model.weights import count_parameters

# A smaller model gains nothing from threads, and on a busy machine they made it 20 times slower.
MIN_THREADED_PARAMETER_COUNT = 1_000_000
# Each concurrent batch holds its own activations.
MAX_CONCURRENT_BATCH_COUNT = 8

Batch = TypeVar("Batch")
Result = TypeVar("Result")


def set_thread_count(config: ModelConfig, thread_count: int | None = None) -> None:
    """Use thread_count threads. None means one for a small model, and else PyTorch's default."""
    if thread_count or count_parameters(config) < MIN_THREADED_PARAMETER_COUNT:
        torch.set_num_threads(thread_count or 1)


def map_batches(function: Callable[[Batch], Result], batches: Iterable[Batch]) -> Iterator[Result]:
    """Yield function's results in order, using the cores that tensor operations leave idle.

    Unlike Executor.map, it reads only two batches ahead for each thread.
    """
    thread_count = torch.get_num_threads()
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else 1
    worker_count = max(1, min(core_count // thread_count, MAX_CONCURRENT_BATCH_COUNT))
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
