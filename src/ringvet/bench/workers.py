"""A pool of single-threaded processes for independent benchmark runs."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import torch

from ringvet.logs import configure_logging


def initialize_worker() -> None:
    torch.set_num_threads(1)
    configure_logging("bench", "error")


def create_worker_pool(worker_count: int | None) -> ProcessPoolExecutor:
    """Return a pool of worker_count processes, or of one a core."""
    context = multiprocessing.get_context("spawn")
    return ProcessPoolExecutor(worker_count, context, initialize_worker)
