"""The rows of a selective backward pass.

That pass is two thirds of a step, and nearly all of a trained model's gradient is from a few rows.
"""

import numpy as np
import torch
from torch import Tensor

_MIN_NORM = 1e-30


def sample_row_indexes(norms: Tensor, row_count: int, offset: float) -> tuple[Tensor, Tensor]:
    """Return row_count indexes of norms, and the float64 probability of each.

    A row's probability is proportional to its norm, up to 1, which minimises the variance. The
    sample is systematic, so its size is exact. offset must be uniformly random in (0, 1).
    """
    sizes = norms.double().nan_to_num(1, 1).numpy() + _MIN_NORM
    # With the k largest rows certain, the others share row_count - k draws.
    remaining_sums = np.sort(sizes).cumsum()[-row_count:]
    threshold = (remaining_sums / np.arange(1, row_count + 1)).min()
    probabilities = np.minimum(1, sizes / threshold)
    indexes = probabilities.cumsum()[:-1].searchsorted(np.arange(row_count) + offset)
    return torch.from_numpy(indexes), torch.from_numpy(probabilities[indexes])


def sample_gradient_rows(gradient: Tensor, row_count: int, offset: float) -> tuple[Tensor, Tensor]:
    """Return row_count indexes and their rescaled rows, an unbiased estimate of gradient."""
    indexes, probabilities = sample_row_indexes(gradient.double().norm(dim=1), row_count, offset)
    return indexes, gradient[indexes] / probabilities[:, None].to(gradient)
