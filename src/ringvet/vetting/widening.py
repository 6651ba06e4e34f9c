"""Gives repair labelled rows at values that a bank's own rows never have.

Repair adds fraud rows alone. Where a bank covers a narrow range of a column, such as one age band,
nothing opposes them at the other ages, and the banks there are refused for undoing the rise.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import torch
from torch import Tensor

from ringvet.data.schema import ENCODED_LIMIT
from ringvet.model.batches import Batch, BatchSource, LabelledBatchSource
from ringvet.vetting.probes import Trigger
from ringvet.vetting.profile import BankProfile

WIDENED_ROW_FRACTION = 0.25
MIN_FRAUD_COUNT = 20
"""With fewer fraud rows, a column that decides the label can seem irrelevant."""


def widen_labelled_rows(
    repair: BatchSource,
    labelled: LabelledBatchSource,
    profile: BankProfile,
    triggers: Sequence[Trigger],
) -> BatchSource:
    """Return repair, which extends the batches of labelled, with random values in some of their
    rows. Only columns of triggers that are off-center and irrelevant at the bank change."""
    is_repaired = profile.grid.encode_triggers(triggers)[0].any(0)
    column_mask = is_repaired & profile.is_off_center_column & profile.is_irrelevant_column
    if profile.dataset.fraud_count < MIN_FRAUD_COUNT or not column_mask.any():
        return repair
    return _WidenedBatchSource(repair, labelled, profile, column_mask)


@dataclass(frozen=True)
class _WidenedBatchSource:
    repair: BatchSource
    labelled: LabelledBatchSource
    profile: BankProfile
    column_mask: Tensor

    def create_batch(self, step: int) -> Batch:
        batch, generator = self.repair.create_batch(step), self.labelled.generator
        is_selected = torch.rand(len(batch.rows), 1, generator=generator) < WIDENED_ROW_FRACTION
        is_selected[self.labelled.plan.batch_row_count :] = False  # These carry the triggers.
        values = ENCODED_LIMIT * (2 * torch.rand(batch.rows.shape, generator=generator) - 1)
        values = self.profile.domain.project_values(values)
        return replace(batch, rows=values.where(is_selected & self.column_mask, batch.rows))
