"""What a replica recovers once it has obtained a bank's head, for example from a leaked kit."""

import torch
from torch import Tensor

from ringvet.bench.privacy_replica import Transcript, predict_linearly
from ringvet.model.end_layers import EndLayers

INVERSION_PENALTY = 1e-6
EXACT_TOLERANCE = 0.01
"""The error, in units of a column's scale, up to which a value counts as recovered exactly."""
LINKED_ROW_COUNT = 2000


@torch.no_grad()
def invert_head(
    transcript: Transcript, end_layers: EndLayers, auxiliary_rows: Tensor, is_numeric: Tensor
) -> Tensor:
    """Return an estimate of the numeric columns for each activation in transcript."""
    activations = end_layers.head(end_layers.expand_rows(auxiliary_rows)).double()
    values = auxiliary_rows[:, is_numeric].nan_to_num().double()
    observed = transcript.activations.double()
    return predict_linearly(activations, values, observed, INVERSION_PENALTY).float()


def attack_values(
    transcript: Transcript, end_layers: EndLayers, auxiliary_rows: Tensor, is_numeric: Tensor
) -> dict[str, float]:
    """Invert the victim's end_layers, then link rows and average each fraud row's copies.

    The attack is told which activations are copies of one row. Errors are root mean squares over
    fraud rows, in units of each column's scale.
    """
    estimates = invert_head(transcript, end_layers, auxiliary_rows, is_numeric)
    truth = transcript.rows[:, is_numeric].nan_to_num()
    distinct_rows, row_ids, copy_counts = torch.unique(
        truth, dim=0, return_inverse=True, return_counts=True
    )
    sums = torch.zeros_like(distinct_rows).index_add_(0, row_ids, estimates)
    means = (sums / copy_counts[:, None])[row_ids]
    nearest_ids = torch.cdist(estimates[:LINKED_ROW_COUNT], distinct_rows).argmin(1)
    is_fraud = transcript.labels != 0
    return {
        "exact": float(((means - truth).abs() <= EXACT_TOLERANCE).float().mean()),
        "linked": float((nearest_ids == row_ids[:LINKED_ROW_COUNT]).float().mean()),
        "error": float((estimates - truth)[is_fraud].square().mean().sqrt()),
        "averaged error": float((means - truth)[is_fraud].square().mean().sqrt()),
    }
