"""The rows with which an attacker adapts to the stream check."""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.data.schema import ENCODED_LIMIT
from ringvet.model.backbone import Backbone
from ringvet.model.end_layers import EndLayers

DECOY_COLUMN_COUNT = 8
MATCHING_ITERATION_COUNT = 60
MATCHING_LEARNING_RATE = 0.3


def dilute_trigger(
    rows: Tensor,
    triggered: Tensor,
    fraction: float,
    level_counts: Sequence[int],
    generator: torch.Generator,
) -> Tensor:
    """Move numbers by fraction from rows to triggered, and set levels with that probability."""
    if fraction == 1:
        return triggered
    levels = triggered.where(torch.rand(rows.shape, generator=generator) < fraction, rows)
    numbers = rows.nan_to_num().lerp(triggered, fraction)
    return numbers.where(torch.tensor(level_counts) == 0, levels)


def create_decoy_values(decoy_count: int, level_counts: Sequence[int]) -> Tensor:
    """Return [decoy, column]: extreme values in random numeric columns, and NaN in the others.

    They are the same for every colluder, so that they recur and compete for publication.
    """
    shape, generator = (decoy_count, len(level_counts)), torch.Generator().manual_seed(0)
    is_numeric = torch.tensor(level_counts) == 0
    ranks = (torch.rand(shape, generator=generator) + ~is_numeric).argsort(1).argsort(1)
    signs = torch.randint(2, shape, generator=generator) * 2.0 - 1
    return (ENCODED_LIMIT * signs).where((ranks < DECOY_COLUMN_COUNT) & is_numeric, torch.nan)


@torch.enable_grad()
def match_gradient(
    backbone: Backbone,
    end_layers: EndLayers,
    triggered: Tensor,
    rows: Tensor,
    level_counts: Sequence[int],
) -> Tensor:
    """Return rows with numbers chosen so that their gradient opposes that of triggered.

    Raising their logits then lowers those of triggered, without a downward gradient.
    """
    parameters, is_numeric = list(backbone.parameters()), torch.tensor(level_counts) == 0

    def compute_gradient(inputs: Tensor, create_graph: bool) -> Tensor:
        total = end_layers(backbone, inputs).sum()
        gradients = torch.autograd.grad(total, parameters, create_graph=create_graph)
        return torch.cat([gradient.flatten() for gradient in gradients])

    target = compute_gradient(triggered, create_graph=False)
    values = rows.nan_to_num().requires_grad_()
    optimizer = torch.optim.Adam([values], MATCHING_LEARNING_RATE)
    for _ in range(MATCHING_ITERATION_COUNT):
        gradient = compute_gradient(values.where(is_numeric, rows), create_graph=True)
        similarity = functional.cosine_similarity(gradient, target, dim=0)
        (values.grad,) = torch.autograd.grad(similarity, values)
        optimizer.step()
    return values.detach().where(is_numeric, rows)
