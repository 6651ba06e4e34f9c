"""The noisy sums through which expert training reads a bank's rows. Nothing else reads them."""

from dataclasses import dataclass

from torch import Tensor

from ringvet.model.ensemble.expert import Expert
from ringvet.model.ensemble.expert_features import SparseMatrix, create_indicator_matrix
from ringvet.model.ensemble.expert_privacy import RowBudgets

_MAX_TRAINING_LOGIT = 30.0


@dataclass(frozen=True)
class GradientQuery:
    """The detectors, and the table and offsets of each detector's squared feature norm."""

    detectors: Expert
    bin_squares: Tensor
    square_offsets: Tensor


class RowBatch:
    """Rows of one class, with their remaining privacy budgets."""

    def __init__(self, bins: Tensor, bin_count: int, is_fraud: bool, budget_share: float) -> None:
        indicators = create_indicator_matrix(bins, bin_count)
        self._rows, self._transposed_rows = SparseMatrix(indicators), SparseMatrix(indicators.T)
        self._label = float(is_fraud)
        self._budgets = RowBudgets(len(bins), budget_share)

    def sum_errors(
        self, query: GradientQuery, weight: float, max_norm: float
    ) -> tuple[Tensor, Tensor]:
        """Return the clipped loss derivatives by detector logit, summed per bin and in total."""
        logits = (self._rows @ query.detectors.weights).add_(query.detectors.biases)
        shares = logits.clamp_(-_MAX_TRAINING_LOGIT, _MAX_TRAINING_LOGIT).exp_()
        odds = shares.sum(1)
        shares.div_(odds[:, None]).add_(1e-9)
        errors = odds / (1 + odds) - self._label
        squares = (self._rows @ query.bin_squares).add_(query.square_offsets)
        unit_norms = squares.mul_(shares.square()).sum(1).sqrt_()
        norms = self._budgets.spend_norms((weight * errors.abs() * unit_norms).clamp_(max=max_norm))
        shares *= (errors.sign() * norms / unit_norms)[:, None]
        return self._transposed_rows @ shares, shares.sum(0)
