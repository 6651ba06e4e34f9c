"""Rehearsal of other banks' fraud patterns, from the checkpoint alone (journal/forgetting.md)."""

from collections.abc import Callable

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.data.schema import ENCODED_LIMIT
from ringvet.model.batches import Batch, BatchSource, LabelledBatchSource
from ringvet.model.end_layers import EndLayers

POOL_ROW_COUNT = 512
ASCENT_STEP_COUNT = 10
MAX_ASCENT_STEP_NORM = 0.7
JITTER_DEVIATION = 0.5
TARGET_OUTPUT_MEAN = 4.8
TARGET_OUTPUT_DEVIATION = 2.0
FULL_WEIGHT_MEAN_SCORE = 0.3
"""An untrained checkpoint gives the pool lower scores than this, and is rehearsed less."""


class RehearsalBatchSource:
    """Adds synthetic rows that the base checkpoint scores as fraud, and holds their logits.

    Each row starts as a legitimate one and climbs one of the backbone's outputs, so together they
    cover the patterns that the base has learned from any bank.
    """

    def __init__(
        self,
        source: BatchSource,
        labelled: LabelledBatchSource,
        end_layers: EndLayers,
        base: Callable[[Tensor], Tensor],
        is_numeric: Tensor,
    ) -> None:
        self._source, self._plan, self._generator = source, labelled.plan, labelled.generator
        rows = labelled.dataset.sample_legitimate(POOL_ROW_COUNT, self._generator).nan_to_num()
        rows += JITTER_DEVIATION * torch.randn(rows.shape, generator=self._generator) * is_numeric
        self._rows = self._ascend_outputs(
            rows, lambda rows: base(end_layers.head(end_layers.expand_rows(rows))), is_numeric
        )
        with torch.no_grad():
            self._logits = end_layers(base, self._rows).nan_to_num()
        self._scores = self._logits.sigmoid().clamp(min=1e-9)
        confidence = min(1, float(self._scores.mean()) / FULL_WEIGHT_MEAN_SCORE)
        self._weight = self._plan.rehearsal_weight * confidence

    def create_batch(self, step: int) -> Batch:
        batch, count = self._source.create_batch(step), self._plan.rehearsal_row_count
        indexes = self._scores.multinomial(count, replacement=True, generator=self._generator)

        def compute_loss(logits: Tensor) -> Tensor:
            drift = functional.smooth_l1_loss(logits[-count:], self._logits[indexes])
            return batch.compute_loss(logits[:-count]) + self._weight * drift

        return Batch(torch.cat([batch.rows, self._rows[indexes]]), compute_loss)

    @torch.enable_grad()
    def _ascend_outputs(
        self, rows: Tensor, compute_outputs: Callable[[Tensor], Tensor], is_numeric: Tensor
    ) -> Tensor:
        """Return rows after Newton steps that raise one output of each to a random target."""
        deviates = torch.randn(len(rows), generator=self._generator)
        targets = TARGET_OUTPUT_MEAN + TARGET_OUTPUT_DEVIATION * deviates
        row_indexes = torch.arange(len(rows))
        for _ in range(ASCENT_STEP_COUNT):
            outputs = compute_outputs(rows.requires_grad_())
            selected = outputs[row_indexes, row_indexes % outputs.shape[1]]
            gradient = torch.autograd.grad(selected.sum(), rows)[0].nan_to_num() * is_numeric
            norms = gradient.norm(dim=1) + 1e-6
            lengths = ((targets - selected.detach()) / norms).clamp(0, MAX_ASCENT_STEP_NORM)
            rows = rows.detach() + gradient * (lengths / norms).nan_to_num()[:, None]
            rows = rows.clamp(-ENCODED_LIMIT, ENCODED_LIMIT).where(is_numeric, rows)
        return rows
