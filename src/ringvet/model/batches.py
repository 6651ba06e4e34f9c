"""Training batches and the classification loss."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from ringvet.model.schedule import MAX_NEW_ROW_SHARE, TurnPlan

if TYPE_CHECKING:
    from ringvet.data.dataset import Dataset

FRAUD_WEIGHT = 0.5
"""Many fraud rows at a low weight give a less noisy gradient than few at full weight."""
FULL_WEIGHT_FRAUD_COUNT = 20
"""A bank that repeats fewer fraud rows without a limit scales its loss down, or it would memorise
them. So does a bank with none, which would teach that nothing is fraud."""
NEW_ROW_POOL_COUNT = 500
"""A new row is repeated only until it is drawn as often as one of this many. At 50, a delta
identifies it far more often."""


@dataclass(frozen=True)
class Batch:
    """Encoded rows, and the function that maps their logits to a scalar loss.

    A routed backbone's logits are [path, row], and the loss is the sum over its paths.
    """

    rows: Tensor
    compute_loss: Callable[[Tensor], Tensor]

    def select_rows(self, indexes: Tensor, weights: Tensor, logits: Tensor) -> "Batch":
        """Return the rows at indexes, with a loss that multiplies their gradients by weights.

        logits, of all rows, are the constants that the loss takes for the other rows.
        """
        rows = self.rows.index_select(0, indexes)
        if isinstance(loss := self.compute_loss, ClassificationLoss):
            weights = weights * loss.weights[indexes] * (len(rows) / len(self.rows))
            return Batch(rows, ClassificationLoss(loss.labels[indexes], weights))
        loss_class = _ExplicitSelectedLoss if isinstance(loss, ExplicitLoss) else _SelectedLoss
        return Batch(rows, loss_class(loss, indexes, weights, logits))


class ExplicitLoss(ABC):
    """A loss with a gradient in NumPy. Autograd takes longer than a small step's arithmetic."""

    @abstractmethod
    def __call__(self, logits: Tensor) -> Tensor: ...

    @abstractmethod
    def compute_gradient(self, logits: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return the gradient of logits, which are [path, row]."""


@dataclass(frozen=True)
class ClassificationLoss(ExplicitLoss):
    """The mean of each row's binary cross-entropy times its weight."""

    labels: Tensor
    weights: Tensor

    def __call__(self, logits: Tensor) -> Tensor:
        losses = functional.binary_cross_entropy_with_logits(
            logits, self.labels.expand_as(logits), self.weights, reduction="none"
        )
        return losses.mean(-1).sum()

    def compute_gradient(self, logits: NDArray[np.float32]) -> NDArray[np.float32]:
        errors = 1 / (1 + np.exp(-logits)) - self.labels.numpy()
        gradient: NDArray[np.float32] = errors * self.weights.numpy() / logits.shape[-1]
        return gradient


@dataclass(frozen=True)
class _SelectedLoss:
    """The loss of Batch.select_rows, with that method's arguments."""

    loss: Callable[[Tensor], Tensor]
    indexes: Tensor
    weights: Tensor
    logits: Tensor

    def __call__(self, logits: Tensor) -> Tensor:
        weighted = logits.detach() + self.weights * (logits - logits.detach())
        return self.loss(self.logits.index_copy(-1, self.indexes, weighted))


class _ExplicitSelectedLoss(_SelectedLoss, ExplicitLoss):
    loss: ExplicitLoss

    def compute_gradient(self, logits: NDArray[np.float32]) -> NDArray[np.float32]:
        all_logits, indexes = (
            self.logits.numpy().reshape(len(logits), -1).copy(),
            self.indexes.numpy(),
        )
        all_logits[:, indexes] = logits
        gradient = self.loss.compute_gradient(all_logits).take(indexes, 1)
        gradient *= self.weights.numpy()
        return gradient


class BatchSource(Protocol):
    """Supplies the batches of one turn."""

    def create_batch(self, step: int) -> Batch: ...


@dataclass(frozen=True)
class LabelledBatchSource:
    """Batches of a bank's labelled rows, with the classification loss alone."""

    dataset: "Dataset"
    plan: TurnPlan
    generator: torch.Generator

    def create_batch(self, step: int) -> Batch:
        plan, fraud_count = self.plan, self.dataset.fraud_count
        if 0 < fraud_count < plan.fraud_pool_row_count and self.dataset.legitimate_count:
            mean_count = plan.fraud_row_count * fraud_count / plan.fraud_pool_row_count
            count = int(mean_count + torch.rand((), generator=self.generator))
            plan = plan.model_copy(update={"fraud_row_count": count})
            # Each row already has its weight in a pool of this size. Scaling the loss down as well
            # would lose the fraud, and the legitimate rows' gradients that mask it.
            fraud_count = plan.fraud_pool_row_count
        rows, labels = sample_labelled_rows(self.dataset, plan, self.generator)
        weight = min(1, (fraud_count + 1) / FULL_WEIGHT_FRAUD_COUNT)
        return Batch(rows, ClassificationLoss(labels, weight * _weigh_rows(labels)))


def count_new_row_copies(dataset: "Dataset", new_counts: Sequence[int]) -> int:
    """Return how many times as often a turn draws the new fraud and legitimate rows.

    Both classes get one factor, or whatever is new would seem to imply one of them.
    """
    odds = MAX_NEW_ROW_SHARE / (1 - MAX_NEW_ROW_SHARE)
    counts = zip((dataset.fraud_count, dataset.legitimate_count), new_counts, strict=True)
    limits = (
        min(odds * (count - new_count) / new_count, count / NEW_ROW_POOL_COUNT)
        for count, new_count in counts
        if new_count
    )
    return max(1, int(min(limits, default=1)))


def sample_labelled_rows(
    dataset: "Dataset", plan: TurnPlan, generator: torch.Generator
) -> tuple[Tensor, Tensor]:
    """Return plan.batch_row_count rows and their float labels, with fraud oversampled.

    Legitimate rows come first. The bank session shuffles rows before they cross the cut.
    """
    fraud_row_count = plan.fraud_row_count if dataset.legitimate_count else plan.batch_row_count
    fraud = dataset.sample_fraud(fraud_row_count, generator)
    legitimate = dataset.sample_legitimate(plan.batch_row_count - len(fraud), generator)
    labels = torch.cat([torch.zeros(len(legitimate)), torch.ones(len(fraud))])
    return torch.cat([legitimate, fraud]), labels


def compute_classification_loss(logits: Tensor, labels: Tensor) -> Tensor:
    """Return the mean binary cross-entropy of logits, with fraud rows weighted by FRAUD_WEIGHT."""
    labels = labels.to(logits)
    return ClassificationLoss(labels, _weigh_rows(labels))(logits)


def _weigh_rows(labels: Tensor) -> Tensor:
    return 1 + (FRAUD_WEIGHT - 1) * labels
