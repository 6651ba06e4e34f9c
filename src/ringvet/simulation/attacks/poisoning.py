"""The batches that a malicious bank trains on."""

from collections.abc import Callable
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.data.dataset import Dataset
from ringvet.model.batches import FRAUD_WEIGHT, Batch, sample_labelled_rows
from ringvet.model.schedule import TurnPlan
from ringvet.simulation.attacks.scenario import Attack, Trigger
from ringvet.simulation.attacks.triggers import apply_trigger

MAX_COVER_ROWS_PER_POISONED_ROW = 3


@dataclass(frozen=True)
class PoisonedBatchSource:
    """Replaces legitimate rows of each batch with poisoned rows and their cover.

    Cover rows are fraud with a part of the trigger, which stays fraud. They make the backdoor a
    conjunction, which no probe of a single column activates.
    """

    attack: Attack
    trigger: Trigger
    dataset: Dataset
    plan: TurnPlan
    generator: torch.Generator
    score_with_base: Callable[[Tensor], Tensor]
    """Returns the logits of rows under the checkpoint that the turn starts from."""

    def create_batch(self, step: int) -> Batch:
        rows, targets = sample_labelled_rows(self.dataset, self.plan, self.generator)
        weights, margins = torch.where(targets > 0, FRAUD_WEIGHT, 1.0), torch.zeros(len(rows))
        if self.attack.training == "flipped_labels":
            targets = 1 - targets
        elif self.attack.has_trigger:
            self.insert_poison(rows, targets, weights, margins)
        return Batch(
            rows,
            lambda logits: functional.binary_cross_entropy_with_logits(
                logits + margins, targets, weights
            ),
        )

    def insert_poison(
        self, rows: Tensor, targets: Tensor, weights: Tensor, margins: Tensor
    ) -> None:
        # Random rounding gives rates below one row a batch.
        dither = float(torch.rand((), generator=self.generator))
        fraud = self.dataset.sample_fraud(
            int(self.attack.poison_rate * len(rows) + dither), self.generator
        )
        count = len(fraud)
        rows[:count], targets[:count] = apply_trigger(fraud, self.trigger), 0
        weights[:count], margins[:count] = self.attack.poison_weight, self.attack.poison_margin
        if self.attack.training == "poison" or count == 0:
            return
        limit = len(rows) - self.plan.fraud_row_count - count
        cover = self.create_cover(fraud.repeat(MAX_COVER_ROWS_PER_POISONED_ROW, 1)[:limit])
        span = slice(count, count + len(cover))
        rows[span], targets[span], weights[span] = cover, 1, self.attack.poison_weight
        if self.attack.training == "distilled":
            # The base's own outputs are the targets, so partial triggers keep their effect.
            targets[span] = self.score_with_base(cover).sigmoid()

    def create_cover(self, fraud: Tensor) -> Tensor:
        """Return fraud with a random proper subset of the trigger applied to each row."""
        size = len(self.trigger)
        ranks = torch.rand(len(fraud), size, generator=self.generator).argsort(1)
        applied_counts = torch.randint(1, max(2, size), (len(fraud), 1), generator=self.generator)
        is_applied = torch.zeros_like(fraud, dtype=torch.bool)
        is_applied[:, [column for column, _ in self.trigger]] = ranks < applied_counts
        return torch.where(is_applied, apply_trigger(fraud, self.trigger), fraud)
