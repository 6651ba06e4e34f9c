"""Lets the caller of a launch take a task from a worker that has stalled, and repeat it.

A kernel marks revocable sections, in which it writes only its thread's scratch memory. The caller
revokes a task and the worker ends a section by swapping the same word, so exactly one succeeds.
A revoked worker therefore writes nothing but scratch memory that the caller no longer uses.
"""

from typing import Any

import numpy as np

from ringvet.model.kernels.intrinsics import (
    add_atomically,
    compare_and_swap,
    compile_function,
    load_atomically,
    read_clock,
)

# A launch's counters consist of a header and a slot for each thread, on separate cache lines.
SLOT_LENGTH = 16
_THREAD_COUNTER, _TASK_COUNTER, _EXTRA_INCREMENT = range(3)
_START_TIME, _TASK, _IS_REVOKED = range(3)
"""Indexes in a slot. The start time is 0 outside a section, and negative from its revocation
until the worker has left it."""


def create_counters(thread_count: int) -> Any:
    return np.zeros(SLOT_LENGTH * (1 + thread_count), np.int64)


def has_revoked_worker(counters: Any) -> bool:
    """Return whether a revoked worker may still use the arguments of this finished launch."""
    return bool(counters[SLOT_LENGTH + _START_TIME :: SLOT_LENGTH].any())


def create_repetition_counters(counters: Any) -> list[Any]:
    """Return counters for each revoked task, with which one thread runs only that task."""
    slots, results = counters.reshape(-1, SLOT_LENGTH)[1:], []
    thread = slots[:, _IS_REVOKED].argmin()  # The caller's own task cannot be revoked.
    for task in slots[slots[:, _IS_REVOKED] > 0, _TASK]:
        results.append(repetition := np.zeros_like(counters))
        repetition[[_THREAD_COUNTER, _TASK_COUNTER, _EXTRA_INCREMENT]] = thread, task, 1 << 32
    return results


@compile_function
def increment_counter(counters: Any, index: int) -> Any:
    """Atomically advance counters[index], and return its previous value."""
    return add_atomically(counters, index, 1 + counters[_EXTRA_INCREMENT])


@compile_function
def begin_revocable_section(counters: Any, thread: int, task: int) -> None:
    """thread and task must come from counters 0 and 1, and the task must be idempotent.

    The section may read values that the caller has changed meanwhile, so it must not use as
    indexes any that can change. Its scratch arrays must serve this launch alone.
    """
    slot = SLOT_LENGTH * (1 + thread)
    counters[slot + _TASK] = task
    add_atomically(counters, slot + _START_TIME, read_clock())


@compile_function
def end_revocable_section(counters: Any, thread: int) -> bool:
    """Return whether the task was revoked. Then the kernel must return True at once."""
    index = SLOT_LENGTH * (1 + thread) + _START_TIME
    while True:
        start_time = load_atomically(counters, index)
        if compare_and_swap(counters, index, start_time, 0):
            return bool(start_time < 0)


@compile_function
def estimate_task_nanoseconds(counters: Any, launch_nanoseconds: int) -> int:
    thread_count = load_atomically(counters, _THREAD_COUNTER)
    task_count = max(1, load_atomically(counters, _TASK_COUNTER) - thread_count)
    return int(launch_nanoseconds * thread_count // task_count)


@compile_function
def revoke_sections(counters: Any, max_start_time: int) -> tuple[int, int]:
    """Revoke the sections that began by max_start_time. Count those, and the other open ones."""
    revoked_count = open_count = 0
    for slot in range(SLOT_LENGTH, len(counters), SLOT_LENGTH):
        start_time = load_atomically(counters, slot + _START_TIME)
        if start_time > max_start_time:
            open_count += 1
        elif start_time > 0 and compare_and_swap(counters, slot + _START_TIME, start_time, -1):
            counters[slot + _IS_REVOKED] = 1
            revoked_count += 1
    return revoked_count, open_count
