"""Finds the columns that the backbone hardly uses. journal/hidden-backdoors.md has the trials."""

from collections.abc import Callable, Sequence

import torch
from pydantic import NonNegativeFloat, NonNegativeInt
from torch import Tensor

from ringvet.model.ensemble.signals import clamp_backbone_logits
from ringvet.protocol.document import Document

MAX_LOGIT_ERROR = 1.0
"""The root mean square change of the highest logits that the masked columns may cause."""
MIN_PENALTY = 0.5
ALERT_SHARE = 0.01
"""The share of the legitimate rows, from the highest logit down, that determines the penalty."""
_MAX_SAMPLE_ROW_COUNT, _MAX_SAMPLE_VALUE_COUNT = 512, 32768


class ColumnMask(Document):
    """A second input for the backbone, on which a trigger in the masked columns has no effect."""

    values: dict[NonNegativeInt, float]
    """The encoded replacement value, by column index."""
    penalty: NonNegativeFloat
    """What to subtract from the logit of a masked row."""

    def mask_rows(self, rows: Tensor) -> Tensor:
        masked_rows = rows.clone()
        masked_rows[:, list(self.values)] = rows.new_tensor(list(self.values.values()))
        return masked_rows


def fit_column_mask(
    rows: Tensor,
    labels: Tensor,
    logits: Tensor | None,
    compute_logits: Callable[[Tensor], Tensor | None],
    level_counts: Sequence[int],
) -> ColumnMask | None:
    """logits is compute_logits(rows). Return None without a backbone, or if it uses every column.

    The penalty keeps masked legitimate rows from raising more alerts than unmasked ones. Vetting
    never sees masked rows, so a malicious backbone could otherwise flood through them.
    """
    is_legitimate = ~labels.bool()
    if logits is None or not is_legitimate.any():
        return None

    def score_rows(inputs: Tensor) -> Tensor:
        outputs = compute_logits(inputs)
        assert outputs is not None
        return clamp_backbone_logits(outputs)

    logits, column_count = clamp_backbone_logits(logits), len(level_counts)
    # 0 encodes the center of a numeric column.
    values = rows.nan_to_num().mode(0).values.where(torch.tensor(level_counts) > 0, 0)
    sample_row_count = min(_MAX_SAMPLE_ROW_COUNT, 1 + _MAX_SAMPLE_VALUE_COUNT // column_count)
    sample = logits.topk(min(sample_row_count, len(rows)))

    def measure_errors(masks: Tensor) -> Tensor:
        variants = values.where(masks[:, None], rows[sample.indices]).flatten(0, 1)
        return (score_rows(variants).view(len(masks), -1) - sample.values).square().mean(1).sqrt()

    errors = measure_errors(torch.eye(column_count, dtype=torch.bool))
    # Each mask is one column and all those with a smaller error.
    nested_masks = errors <= errors[errors <= MAX_LOGIT_ERROR, None]
    if not len(nested_masks):
        return None
    is_masked = nested_masks[measure_errors(nested_masks) <= MAX_LOGIT_ERROR].any(0)
    if not is_masked.any():
        return None
    masked_logits = score_rows(values.where(is_masked, rows[is_legitimate]))
    alert_count = 1 + int(ALERT_SHARE * len(masked_logits))
    rises = masked_logits.topk(alert_count).values - logits[is_legitimate].topk(alert_count).values
    return ColumnMask(
        values={index: float(values[index]) for index in is_masked.nonzero().flatten().tolist()},
        penalty=max(MIN_PENALTY, float(rises.max())),
    )
