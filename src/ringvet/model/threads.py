"""The number of threads for tensor operations."""

import math
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import torch
from torch import Tensor

from ringvet.model.config import ModelConfig
from ringvet.model.parallel import (
    MAX_CONCURRENT_BATCH_COUNT,
    Batch,
    Result,
    count_workers,
    map_in_threads,
)
from ringvet.model.parallel import count_usable_cores as count_usable_cores
from ringvet.model.schedule import MIN_LARGE_BATCH_ROW_COUNT
from ringvet.model.thread_team import get_thread_count
from ringvet.model.weights import count_parameters

# A smaller model gains from threads only with large batches. On a busy machine, threads made small
# batches 20 times slower.
MIN_THREADED_PARAMETER_COUNT = 1_000_000
MAX_SMALL_MODEL_THREAD_COUNT = 4
MIN_CORES_WITH_SPARE = 6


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
    """Like map_in_threads, but the batches divide the caller's tensor threads among them."""
    thread_count, worker_count = torch.get_num_threads(), count_workers()
    initializer = partial(torch.set_num_threads, max(1, get_thread_count() // worker_count))
    try:
        yield from map_in_threads(function, batches, worker_count, initializer)
    finally:
        torch.set_num_threads(thread_count)  # New threads get the last count.


def map_rows(
    function: Callable[[Tensor], Tensor], rows: Tensor, max_row_count: int = sys.maxsize
) -> Tensor:
    """Return function(rows) on the caller's threads. function must treat each row by itself."""
    if get_thread_count() == 1 or not len(rows):
        return function(rows)
    count = max(MAX_CONCURRENT_BATCH_COUNT, math.ceil(len(rows) / max_row_count))
    return torch.cat(list(map_batches(function, rows.chunk(count))))
