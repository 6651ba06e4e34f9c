"""The gradient of a loss through the built-in tail in NumPy. See small_backbone.py."""

from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor

from ringvet.model.batches import ExplicitLoss
from ringvet.model.layers import PoolingTail


@np.errstate(all="ignore")
def compute_output_gradient(
    tail: PoolingTail, outputs: Tensor, compute_loss: Callable[[Tensor], Tensor]
) -> Tensor:
    """Return the gradient of outputs. Its sum over rows and paths is that of tail.log_priors."""
    log_priors = tail.log_priors.numpy(force=True)
    values = outputs.numpy().reshape(len(outputs), -1, len(log_priors))
    odds = np.add(values.T, log_priors[:, None, None], order="C")
    odds -= (maximums := odds.max(0))
    totals = np.exp(odds, out=odds).sum(0)
    logits = np.log(totals / len(odds)) + maximums
    if isinstance(compute_loss, ExplicitLoss):
        gradient = compute_loss.compute_gradient(logits)
    else:
        leaf = torch.from_numpy(logits).requires_grad_()
        gradient = torch.autograd.grad(compute_loss(leaf.squeeze(0)), leaf)[0].numpy()
    return torch.from_numpy((odds * (gradient / totals)).T.copy()).view_as(outputs)
