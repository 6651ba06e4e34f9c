"""Keeps a process's OpenMP threads for the one thread that trains or vets.

Each thread that runs a parallel tensor operation gets a team of its own. Once the teams outnumber
the cores, libgomp sleeps between operations instead of spinning (journal/routed-backbone.md).
"""

import threading

import torch

_reserved_count = 1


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
