"""Runs batches on the usable cores. Importable without torch."""

import math
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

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


def count_workers() -> int:
    return min(count_usable_cores(), MAX_CONCURRENT_BATCH_COUNT)


def map_in_threads(
    function: Callable[[Batch], Result],
    batches: Iterable[Batch],
    worker_count: int,
    initializer: Callable[[], object] | None = None,
) -> Iterator[Result]:
    """Yield function's results in order.

    Whole batches scale better than the operations of one batch.
    Unlike Executor.map, it reads only two batches ahead for each thread.
    """
    futures: deque[Future[Result]] = deque()
    with ThreadPoolExecutor(worker_count, "scoring", initializer) as executor:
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
