"""The directions that recur in several banks' gradients.

Hard negatives differ from turn to turn, but a backdoor that stays within the limit needs the same
direction in many turns.
"""

from collections.abc import Sequence
from itertools import chain, zip_longest

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.vetting.stream.spectra import (
    METRIC_NAMES,
    Reference,
    Spectrum,
    compute_spectrum,
    whiten_rows,
)
from ringvet.vetting.stream.summary import MeasuredTurn

EXCESS_THRESHOLD = 0.4
"""The part of an eigenvalue above this fraction of the limit is the weight of its direction."""
HALF_LIFE_TURNS = 128
MIN_BANK_COUNT = 3
MIN_BANK_WEIGHT = 0.15
"""A quarter of what one turn can add. Unrelated directions give a bank far less."""
MIN_TOTAL_WEIGHT = 1.2
"""Twice what one turn can add."""
ROTATION_ITERATION_COUNT = 16


def select_directions(
    spectra: Sequence[Spectrum], concentrations: Sequence[float], limits: Sequence[float]
) -> MeasuredTurn:
    """Return the part of a turn's spectra that is tracked. An excess over a limit is scaled off."""
    pairs = zip(spectra, limits[: len(spectra)], strict=True)
    ratios = torch.stack([item.values / max(limit, item.concentration) for item, limit in pairs])
    is_large = ratios > EXCESS_THRESHOLD
    directions = torch.stack([item.directions for item in spectra])[is_large]
    return MeasuredTurn(
        concentrations=torch.tensor(concentrations),
        directions=functional.normalize(directions).half(),
        weights=ratios[is_large] - EXCESS_THRESHOLD,
        metric_indexes=is_large.nonzero()[:, 0],
    )


def find_suspect_directions(
    turns: Sequence[tuple[str, MeasuredTurn]], reference: Reference
) -> list[bytes]:
    """Return offsets from the mean activation as int8: each metric's strongest, then the next.

    turns has each turn's bank, oldest first.
    """
    counts = torch.tensor([len(turn.weights) for _, turn in turns])
    indexes = {bank: index for index, (bank, _) in enumerate(turns)}
    bank_indexes = torch.tensor([indexes[bank] for bank, _ in turns]).repeat_interleave(counts)
    decays = (-torch.arange(len(turns)).flip(0) / HALF_LIFE_TURNS).exp2().repeat_interleave(counts)
    weights = torch.cat([turn.weights for _, turn in turns]) * decays
    metric_indexes = torch.cat([turn.metric_indexes for _, turn in turns])
    directions = torch.cat([turn.directions for _, turn in turns]).float()
    rows = functional.normalize(whiten_rows(directions, reference.coloring))
    rows *= weights.sqrt()[:, None]
    mean = reference.moment[-1, :-1] / reference.moment[-1, -1]
    groups = []
    for index in range(len(METRIC_NAMES)):
        mask = metric_indexes == index
        recurring = (
            _find_recurring_directions(rows[mask], bank_indexes[mask]) @ reference.coloring.T
        )
        offsets = functional.normalize(recurring[:, :-1] - recurring[:, -1:] * mean, torch.inf)
        groups.append([item.tobytes() for item in (127 * offsets).round().to(torch.int8).numpy()])
    return list(filter(None, chain.from_iterable(zip_longest(*groups))))


def _find_recurring_directions(rows: Tensor, bank_indexes: Tensor) -> Tensor:
    """Return the main directions of whitened rows, each a sum of the banks' capped parts.

    MIN_BANK_COUNT banks must each have MIN_BANK_WEIGHT in a direction. A bank's part is capped at
    the length of the third longest, so no published direction consists mostly of one bank's rows.
    """
    banks, bank_indexes = torch.unique(bank_indexes, return_inverse=True)
    spectrum = compute_spectrum(rows.T @ rows, torch.eye(rows.shape[1]))
    recurring = [rows[:0]]
    for axis in _separate_axes(spectrum.directions[spectrum.values > MIN_TOTAL_WEIGHT], rows):
        parts = rows.new_zeros(len(banks), len(axis))
        parts.index_add_(0, bank_indexes, rows * (rows @ axis)[:, None])
        if len(parts := parts[parts @ axis >= MIN_BANK_WEIGHT]) < MIN_BANK_COUNT:
            continue
        lengths = parts.norm(dim=1)
        direction = (lengths.topk(MIN_BANK_COUNT).values[-1] / lengths).clamp(max=1) @ parts
        if direction @ axis > MIN_TOTAL_WEIGHT:
            recurring.append(direction[None])
    return torch.cat(recurring)


def _separate_axes(axes: Tensor, rows: Tensor) -> Tensor:
    """Rotate axes within their span to the clusters of rows (quartimax), strongest first.

    Eigenvectors of similar weight are mixtures, which have too little of any bank and decode badly.
    """
    loadings, rotation = (rows @ axes.T).double(), torch.eye(len(axes), dtype=torch.float64)
    for _ in range(ROTATION_ITERATION_COUNT):
        left, _, right = torch.linalg.svd(loadings.T @ (loadings @ rotation) ** 3)
        rotation = left @ right
    order = (loadings @ rotation).square().sum(0).argsort(descending=True)
    return rotation.T[order].float() @ axes
