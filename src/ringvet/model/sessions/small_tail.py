"""The gradient of a loss through the built-in tail in NumPy. See small_backbone.py."""

from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.model.batches import ExplicitLoss
from ringvet.model.layers import PoolingTail

Array = NDArray[np.float32]


@np.errstate(all="ignore")
def pool_outputs(tail: PoolingTail, outputs: Tensor) -> tuple[Array, Array, Array]:
    """Return the [path, row] logits, the [detector, path, row] scaled odds, and their sums."""
    log_priors = tail.log_priors.numpy(force=True)
    values = outputs.numpy().reshape(len(outputs), -1, len(log_priors))
    odds = np.add(values.T, log_priors[:, None, None], order="C")
    odds -= (maximums := odds.max(0))
    totals = np.exp(odds, out=odds).sum(0)
    return np.log(totals / len(odds)) + maximums, odds, totals


@np.errstate(all="ignore")
def compute_logit_gradient(logits: Array, compute_loss: Callable[[Tensor], Tensor]) -> Array:
    """logits and the result are [path, row]."""
    if isinstance(compute_loss, ExplicitLoss):
        return compute_loss.compute_gradient(logits)
    leaf = torch.from_numpy(logits).requires_grad_()
    return torch.autograd.grad(compute_loss(leaf.squeeze(0)), leaf)[0].numpy()


@np.errstate(all="ignore")
def compute_output_gradient(
    tail: PoolingTail, outputs: Tensor, compute_loss: Callable[[Tensor], Tensor]
) -> Tensor:
    """Return the gradient of outputs. Its sum over rows and paths is that of tail.log_priors."""
    logits, odds, totals = pool_outputs(tail, outputs)
    gradient = compute_logit_gradient(logits, compute_loss)
    return torch.from_numpy((odds * (gradient / totals)).T.copy()).view_as(outputs)
