"""The directions that a turn's gradient shares with a few other turns, and not with most.

Poison of a low weight has no larger eigenvalue than one misclassified row, so no spectrum reveals
it. Those rows differ between banks, so the product of two banks' moments does. Honest banks of one
region share directions too, so the result is only published, and limits no turn.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.vetting.stream.spectra import Reference, Spectrum

MIN_SKETCH_COUNT = 8
"""The mean and median of fewer turns do not represent the ring."""
SIMILAR_TURN_COUNT = 3
MAX_SHARED_DIRECTION_COUNT = 3
MIN_SHARED_PRODUCT = 0.02
"""The smallest eigenvalue of the product of two excesses over the mean that gives a candidate."""
MIN_MEDIAN_RATIO = 15.0
"""Of the similar turns' moment along a direction to the median turn's."""


def create_sketch(pooled: Spectrum) -> Tensor:
    """Return rows whose Gram matrix approximates the downward moment, at a whitened norm of 1."""
    return (pooled.directions * _normalize_values(pooled).sqrt()[:, None]).bfloat16()


def _normalize_values(spectrum: Spectrum) -> Tensor:
    return functional.normalize(spectrum.values.clamp(min=0), dim=0)


@dataclass(frozen=True)
class TurnSketches:
    banks: tuple[str, ...]
    rows: Tensor
    """[turn, eigenvector, activation]."""

    @classmethod
    def from_turns(cls, turns: Iterable[tuple[str, Tensor | None]]) -> "TurnSketches":
        pairs = [(bank, sketch) for bank, sketch in turns if sketch is not None]
        rows = torch.stack([sketch for _, sketch in pairs]) if pairs else torch.empty(0)
        return cls(tuple(bank for bank, _ in pairs), rows.float())

    def find_shared_directions(
        self, bank: str, downward: Tensor, pooled: Spectrum, reference: Reference
    ) -> Tensor:
        """Return, as rows, weighted sums of this turn's own activations."""
        indexes = [index for index, name in enumerate(self.banks) if name != bank]
        if len(indexes) < MIN_SKETCH_COUNT:
            return downward[:0]
        # All moments are compared in the basis of this turn's eigenvectors.
        projections = reference.compute_projections(pooled.directions)
        loadings = (self.rows @ projections.T)[indexes]
        mean = (moments := loadings.mT @ loadings).mean(0)
        excesses, own_excess = moments - mean, _normalize_values(pooled).diag() - mean
        similar = (excesses * own_excess).sum((1, 2)).topk(SIMILAR_TURN_COUNT).indices
        product = excesses[similar].mean(0) @ own_excess
        values, vectors = torch.linalg.eigh((product + product.T).double() / 2)
        axes = vectors.float().T[values > MIN_SHARED_PRODUCT][-MAX_SHARED_DIRECTION_COUNT:]
        # An axis mixes both factors, even unrelated ones, so the test is on this turn's own part.
        directions: Tensor = axes @ projections @ downward
        loadings = (self.rows @ reference.compute_projections(directions).T)[indexes]
        sums = loadings.square().sum(1)
        return directions[sums[similar].mean(0) > MIN_MEDIAN_RATIO * sums.median(0).values]
