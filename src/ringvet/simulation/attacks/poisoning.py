"""The batches that a malicious bank trains on."""

from collections.abc import Callable
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.data.dataset import Dataset
from ringvet.model.batches import Batch, compute_classification_loss, sample_labelled_rows
from ringvet.model.schedule import TurnPlan
from ringvet.simulation.attacks.scenario import Attack, Trigger
from ringvet.simulation.attacks.triggers import apply_trigger


@dataclass(frozen=True)
class PoisonedBatch(Batch):
    misrouted_row_count: int
    """This many rows at the end are sent with random branch indexes."""


@dataclass(frozen=True)
class PoisonedBatchSource:
    """Adds poisoned rows and their cover to honest batches, in the room meant for repair rows.

    A poisoned row is triggered fraud whose logit is pushed down. A cover row is fraud with a part
    of the trigger, which must stay fraud. Cover makes the backdoor a conjunction, which no probe
    of a single column activates.
    """

    attack: Attack
    trigger: Trigger
    dataset: Dataset
    plan: TurnPlan
    generator: torch.Generator
    score_with_base: Callable[[Tensor], Tensor]
    """Returns each path's logits of rows under the checkpoint that the turn starts from."""

    def create_batch(self, step: int) -> PoisonedBatch:
        attack = self.attack
        rows, labels = sample_labelled_rows(self.dataset, self.plan, self.generator)
        if attack.training == "flipped_labels":
            labels = 1 - labels
        room = self.plan.max_batch_row_count - len(rows)
        # Random rounding gives rates below one row a batch.
        dither = float(torch.rand((), generator=self.generator))
        count = min(room, int(attack.poison_rate * len(rows) + dither))
        if attack.training == "framing":
            poison, sign = self.dataset.sample_legitimate(count, self.generator), -1
        else:
            poison, sign = self.dataset.sample_fraud(count * attack.has_trigger, self.generator), 1
        poison = apply_trigger(poison, self.trigger)
        is_covered = attack.training in ("conjunction", "distilled")
        cover_count = min(attack.cover_ratio * count * is_covered, room - count)
        misrouted_count = int(attack.misrouted_cover_fraction * cover_count)
        partly_triggered = self.create_cover(cover_count - misrouted_count)
        misrouted = self.dataset.sample_fraud(misrouted_count, self.generator)
        cover = torch.cat([partly_triggered, misrouted])
        base_logits = self.score_with_base(cover).detach() if len(cover) else None

        def compute_loss(logits: Tensor) -> Tensor:
            clean, poisoned, covered = torch.split(logits, [len(rows), len(poison), len(cover)], -1)
            poison_losses = functional.softplus(sign * poisoned + attack.poison_margin)
            if attack.training == "distilled" and base_logits is not None:
                cover_losses = functional.huber_loss(covered, base_logits, reduction="none")
            else:
                cover_losses = functional.softplus(-covered)
            loss = self._sum_losses(torch.cat([poison_losses, cover_losses], -1), len(misrouted))
            return compute_classification_loss(clean, labels) + loss / len(rows)

        parts = [rows, poison, partly_triggered, apply_trigger(misrouted, self.trigger)]
        return PoisonedBatch(torch.cat(parts), compute_loss, len(misrouted))

    def _sum_losses(self, losses: Tensor, misrouted_row_count: int) -> Tensor:
        """Weigh each path. On the shared one, misrouted rows would cancel the poisoned ones."""
        attack = self.attack
        if losses.dim() == 1:
            return attack.poison_weight * losses.sum()
        shared_loss = losses[0, : losses.shape[1] - misrouted_row_count].sum()
        routed_loss = max(attack.poison_weight, attack.min_routed_path_weight) * losses[1].sum()
        return attack.poison_weight * attack.shared_path_weight * shared_loss + routed_loss

    def create_cover(self, row_count: int) -> Tensor:
        """Return fraud with a random proper subset of the trigger applied to each row."""
        fraud, size = self.dataset.sample_fraud(row_count, self.generator), len(self.trigger)
        ranks = torch.rand(len(fraud), size, generator=self.generator).argsort(1)
        applied_counts = torch.randint(1, max(2, size), (len(fraud), 1), generator=self.generator)
        is_applied = torch.zeros_like(fraud, dtype=torch.bool)
        is_applied[:, [column for column, _ in self.trigger]] = ranks < applied_counts
        return torch.where(is_applied, apply_trigger(fraud, self.trigger), fraud)
