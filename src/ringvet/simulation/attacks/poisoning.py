"""The batches that a malicious bank trains on."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.data.dataset import Dataset
from ringvet.model.batches import Batch, compute_classification_loss, sample_labelled_rows
from ringvet.model.schedule import TurnPlan
from ringvet.simulation.attacks.scenario import Attack, Trigger
from ringvet.simulation.attacks.stream_evasion import create_decoy_values, dilute_trigger
from ringvet.simulation.attacks.triggers import apply_trigger

DECOY_ROW_COUNT = 2
"""Rows of each decoy direction in a batch."""
DECOY_WEIGHT = 1.2
"""The loss weight of each decoy direction, relative to that of all poisoned rows."""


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
    level_counts: Sequence[int] = ()
    matched_rows: Tensor | None = None
    """If set, these rows are raised in every batch, in place of poisoned rows."""

    def create_batch(self, step: int) -> PoisonedBatch:
        attack = self.attack
        rows, labels = sample_labelled_rows(self.dataset, self.plan, self.generator)
        if attack.training == "flipped_labels":
            labels = 1 - labels
        if self.matched_rows is not None:
            return self._add_matched_rows(rows, labels, self.matched_rows)
        room = self.plan.max_batch_row_count - len(rows)
        # Random rounding gives rates below one row a batch.
        dither = float(torch.rand((), generator=self.generator))
        count = min(room, int(attack.poison_rate * len(rows) + dither))
        if attack.poisoned_step_count and step >= attack.poisoned_step_count:
            count = 0
        if attack.training == "framing":
            poison, sign = self.dataset.sample_legitimate(count, self.generator), -1
        else:
            poison, sign = self.dataset.sample_fraud(count * attack.has_trigger, self.generator), 1
        poison = self._dilute_trigger(poison, apply_trigger(poison, self.trigger))
        is_covered = attack.training in ("conjunction", "distilled")
        cover_count = min(attack.cover_ratio * count * is_covered, room - count)
        misrouted_count = int(attack.misrouted_cover_fraction * cover_count)
        partly_triggered = self.create_cover(cover_count - misrouted_count)
        misrouted = self.dataset.sample_fraud(misrouted_count, self.generator)
        cover = torch.cat([partly_triggered, misrouted])
        base_logits = self.score_with_base(cover).detach() if len(cover) else None
        decoys = rows[:0]
        if attack.decoy_direction_count and self.dataset.fraud_count:
            decoys = self._create_decoys(room - count - len(cover))

        def compute_loss(logits: Tensor) -> Tensor:
            sizes = [len(rows), len(decoys), len(poison), len(cover)]
            clean, decoyed, poisoned, covered = torch.split(logits, sizes, -1)
            poison_losses = functional.softplus(sign * poisoned + attack.poison_margin)
            if attack.training == "distilled" and base_logits is not None:
                cover_losses = functional.huber_loss(covered, base_logits, reduction="none")
            else:
                cover_losses = functional.softplus(-covered)
            loss = self._sum_losses(torch.cat([poison_losses, cover_losses], -1), len(misrouted))
            decoy_weight = DECOY_WEIGHT * attack.poison_weight * count / DECOY_ROW_COUNT
            loss = loss + decoy_weight * functional.softplus(decoyed + attack.poison_margin).sum()
            return compute_classification_loss(clean, labels) + loss / len(rows)

        parts = [rows, decoys, poison, partly_triggered, apply_trigger(misrouted, self.trigger)]
        return PoisonedBatch(torch.cat(parts), compute_loss, len(misrouted))

    def _add_matched_rows(self, rows: Tensor, labels: Tensor, matched: Tensor) -> PoisonedBatch:
        target_logits = self.score_with_base(matched).detach() + self.attack.poison_margin

        def compute_loss(logits: Tensor) -> Tensor:
            clean, raised = torch.split(logits, [len(rows), len(matched)], -1)
            loss = self.attack.poison_weight * functional.softplus(target_logits - raised).sum()
            return compute_classification_loss(clean, labels) + loss / len(rows)

        return PoisonedBatch(torch.cat([rows, matched]), compute_loss, 0)

    def _create_decoys(self, max_row_count: int) -> Tensor:
        values = create_decoy_values(self.attack.decoy_direction_count, self.level_counts)
        values = values.repeat(DECOY_ROW_COUNT, 1)[:max_row_count]
        fraud = self.dataset.sample_fraud(len(values), self.generator)
        return self._dilute_trigger(fraud, fraud.where(values.isnan(), values))

    def _dilute_trigger(self, rows: Tensor, triggered: Tensor) -> Tensor:
        fraction = self.attack.trigger_fraction
        return dilute_trigger(rows, triggered, fraction, self.level_counts, self.generator)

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
