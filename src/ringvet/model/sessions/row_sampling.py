"""The rows of a selective backward pass (journal/selective-backward.md)."""

import numpy as np
import torch
from torch import Tensor

_MIN_NORM = 1e-30


def sample_gradient_rows(gradient: Tensor, row_count: int, offset: float) -> tuple[Tensor, Tensor]:
    """Return row_count indexes and their rescaled rows, an unbiased estimate of gradient.

    A row's probability is proportional to its norm, up to 1, which minimises the variance. The
    sample is systematic, so its size is exact. offset must be uniformly random in (0, 1).
    """
    norms = gradient.double().norm(dim=1).nan_to_num(1, 1).numpy() + _MIN_NORM
    # With the k largest rows certain, the others share row_count - k draws.
    remaining_sums = np.sort(norms).cumsum()[-row_count:]
    threshold = (remaining_sums / np.arange(1, row_count + 1)).min()
    probabilities = np.minimum(1, norms / threshold)
    indexes = probabilities.cumsum()[:-1].searchsorted(np.arange(row_count) + offset)
    divisors = torch.from_numpy(probabilities[indexes, None]).to(gradient)
    return torch.from_numpy(indexes), gradient[indexes] / divisors
