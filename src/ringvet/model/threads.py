"""The number of threads for tensor operations."""

import torch

from ringvet.model.config import ModelConfig
from ringvet.model.weights import count_parameters

# A smaller model gains nothing from threads, and on a busy machine they made it 20 times slower.
MIN_THREADED_PARAMETER_COUNT = 1_000_000


def set_thread_count(config: ModelConfig, thread_count: int | None = None) -> None:
    """Use thread_count threads. None means one for a small model, and else PyTorch's default."""
    if thread_count or count_parameters(config) < MIN_THREADED_PARAMETER_COUNT:
        torch.set_num_threads(thread_count or 1)
