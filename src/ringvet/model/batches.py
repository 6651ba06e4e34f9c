"""Training batches and the classification loss."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Protocol

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.schedule import TurnPlan

if TYPE_CHECKING:
    from ringvet.data.dataset import Dataset

FRAUD_WEIGHT = 0.5
"""Many fraud rows at a low weight give a less noisy gradient than few at full weight."""
FULL_WEIGHT_FRAUD_COUNT = 20
"""A bank with fewer fraud rows scales its loss down. Otherwise it would memorise them, or, with
none, teach that nothing is fraud."""


@dataclass(frozen=True)
class Batch:
    """Encoded rows, and the function that maps their logits to a scalar loss.

    A routed backbone's logits are [path, row], and the loss is the sum over its paths.
    """

    rows: Tensor
    compute_loss: Callable[[Tensor], Tensor]


@dataclass(frozen=True)
class ClassificationLoss:
    """The mean of each row's binary cross-entropy times its weight."""

    labels: Tensor
    weights: Tensor

    def __call__(self, logits: Tensor) -> Tensor:
        losses = functional.binary_cross_entropy_with_logits(
            logits, self.labels.expand_as(logits), self.weights, reduction="none"
        )
        return losses.mean(-1).sum()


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
        rows, labels = sample_labelled_rows(self.dataset, self.plan, self.generator)
        weight = min(1, (self.dataset.fraud_count + 1) / FULL_WEIGHT_FRAUD_COUNT)
        return Batch(rows, ClassificationLoss(labels, weight * _weigh_rows(labels)))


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
