"""Sums of per-row clipped gradients of an expert's logistic loss."""

import torch
from torch import Tensor

from ringvet.model.experts.expert import Expert
from ringvet.model.experts.features import FeatureMap, SparseMatrix

BIAS_SCALE = 0.22
_CANCELLATION_MARGIN = 1e-4
_MIN_LOG_SHARE = -20.0


class GradientBasis:
    """The coordinates in which gradients are clipped and noised.

    Detector k sees the features (value - means[:, k]) * scales[:, k], then the constant
    BIAS_SCALE. A row's gradient is that vector times the loss's derivative by the detector's
    logit. Its norm therefore follows from a table by bin, and no per-row gradient is stored.
    """

    def __init__(self, features: FeatureMap, means: Tensor, scales: Tensor) -> None:
        self._features, self.means = features, means
        self.scales = torch.cat([scales, torch.full_like(scales[:1], BIAS_SCALE)])
        squares = scales.square()
        # The expansion of (value - mean)^2 cancels, so a margin keeps it an upper bound.
        self._squared_norms = Expert(
            features.squares @ squares - 2 * (features.values @ (means * squares)),
            (means.square() * squares).sum(0) * (1 + _CANCELLATION_MARGIN) + BIAS_SCALE**2,
        )

    def clip_errors(
        self, expert: Expert, bins: Tensor, is_fraud: bool, weight: float, max_norm: float
    ) -> Tensor:
        """Return the weighted loss's derivatives by detector logit, as [row, detector].

        Each row is scaled down until its gradient has a norm of at most max_norm.
        """
        logits = expert.compute_detector_logits(bins)
        maxima = logits.amax(1, keepdim=True)
        shares = logits.sub_(maxima).clamp_(min=_MIN_LOG_SHARE).exp_()
        totals = shares.sum(1)
        errors = ((maxima[:, 0] + totals.log()).sigmoid() - float(is_fraud)) * weight / totals
        squared_norms = self._squared_norms.compute_detector_logits(bins).mul_(shares.square())
        limits = max_norm * squared_norms.sum(1).rsqrt()
        return shares.mul_(errors.clamp(-limits, limits)[:, None])

    def sum_gradients(self, batches: list[tuple[SparseMatrix, Tensor]]) -> Tensor:
        """Sum to [feature + 1, detector], given each batch's summation and errors."""
        bin_sums = torch.stack([summation @ errors for summation, errors in batches]).sum(0)
        totals = torch.stack([errors.sum(0) for _, errors in batches]).sum(0, keepdim=True)
        sums = (self._features.transposed_values @ bin_sums).addcmul_(self.means, totals, value=-1)
        return torch.cat([sums, totals]).mul_(self.scales)
