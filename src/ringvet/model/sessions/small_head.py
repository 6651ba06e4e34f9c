"""Both passes of the built-in head in NumPy, without autograd. See small_backbone.py."""

import numpy as np
import torch
from torch import Tensor, nn

from ringvet.model.blas import disable_blas_threads
from ringvet.model.layers import MixingHead
from ringvet.model.schedule import TurnPlan
from ringvet.model.sessions.small_backbone import is_small_step


class SmallHead:
    def __init__(self, head: MixingHead) -> None:
        disable_blas_threads()
        self.log_gains = head.log_gains
        self._log_gains, self._rotation = head.log_gains.detach().numpy(), head.rotation.numpy()
        self._directions = self._rotation.T.copy()

    @np.errstate(all="ignore")
    def compute_activations(self, features: Tensor) -> tuple[Tensor, Tensor]:
        """Return the activations, and the gains with which they were computed."""
        gains = np.exp(self._log_gains)
        activations = (features.numpy(force=True) * gains) @ self._directions
        return torch.from_numpy(activations), torch.from_numpy(gains)

    @np.errstate(all="ignore")
    def compute_gradients(
        self, features: Tensor, gains: Tensor, activation_gradient: Tensor
    ) -> tuple[Tensor, Tensor]:
        """Return the gradients of features and of log_gains."""
        gradient = activation_gradient.numpy() @ self._rotation
        gradient *= gains.numpy()
        gain_gradient = np.einsum("ij,ij->j", gradient, features.numpy(force=True))
        return torch.from_numpy(gradient), torch.from_numpy(gain_gradient)


def create_small_head(head: nn.Module, plan: TurnPlan) -> SmallHead | None:
    """Return None for a custom or routing head, and for batches that threads would shorten."""
    if type(head) is not MixingHead or plan.backward_row_count:
        return None
    is_small = is_small_step(plan.max_batch_row_count, head.rotation.numel())
    return SmallHead(head) if is_small else None
