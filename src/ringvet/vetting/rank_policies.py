"""SafeSplit's and ZORRO's rank rules, applied to the backbone, for comparison.

Both accept every update into the window and then choose the base by rank. They are written from
the published formulas (arXiv 2501.06650 and 2509.09787), share the training schedule of the other
policies, and hold several whole checkpoints in memory, so they suit small models only.
"""

import math
from collections.abc import Sequence
from functools import cache

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.settings import LearningSettings
from ringvet.vetting.policy import Policy, WindowEntry

INITIAL_CHECKPOINT_ID = 0
ZORRO_RECENCY_FACTOR = 0.7
SAFESPLIT_MINIMUM_WINDOW_SIZE = 8


def reshape_square(vector: Tensor) -> Tensor:
    """Return vector as the smallest square matrix that holds it, padded with zeros."""
    size = math.isqrt(len(vector) - 1) + 1
    return functional.pad(vector.float(), (0, size * size - len(vector))).view(size, size)


@cache
def create_dct_basis(size: int) -> Tensor:
    """Return the first size // 2 rows of the orthonormal DCT-II matrix."""
    angles = torch.outer(torch.arange(size // 2), torch.arange(size) + 0.5) * math.pi / size
    basis = angles.cos() * math.sqrt(2 / size)
    basis[0] /= math.sqrt(2)
    return basis


def compute_low_band(update: Tensor) -> Tensor:
    """Return the 2-D DCT coefficients (u, v) of the n x n update for which u + v < n / 2."""
    matrix = reshape_square(update)
    basis = create_dct_basis(len(matrix))
    frequencies = torch.arange(len(basis))
    return (basis @ matrix @ basis.T)[frequencies[:, None] + frequencies < len(basis)]


def compute_angles(weights: Tensor) -> Tensor:
    """Return, in turns, the angle of each weight scaled by its column mean and its row mean."""
    matrix = reshape_square(weights)
    angles = torch.atan2(matrix * matrix.mean(0), matrix * matrix.mean(1, keepdim=True))
    return angles.flatten() / (2 * math.pi)


def load_update(entry: WindowEntry) -> Tensor:
    return entry.load_weights().float() - entry.load_parent_weights().float()


class ZorroPolicy(Policy):
    """Of a queue of 3 and the candidate, drops the largest low band and trains from the least."""

    window_size = 3

    def select_base(self, window: Sequence[WindowEntry]) -> tuple[int, int | None]:
        scores = {
            entry.id: float(compute_low_band(load_update(entry)).abs().sum())
            if entry.id != INITIAL_CHECKPOINT_ID
            else math.inf
            for entry in window
        }
        scores[window[0].id] /= ZORRO_RECENCY_FACTOR
        scores[window[-1].id] *= ZORRO_RECENCY_FACTOR
        ranking = sorted(scores, key=scores.__getitem__)
        return ranking[0], ranking[-1] if len(window) > self.window_size else None


class SafeSplitPolicy(Policy):
    """Trains from the newest checkpoint that is in the closer half by spectrum and by rotation."""

    window_size = 24

    def __init__(self, settings: LearningSettings) -> None:
        super().__init__(settings)
        self._features: dict[int, tuple[Tensor, Tensor]] = {}

    def select_base(self, window: Sequence[WindowEntry]) -> tuple[int, int | None]:
        pruned_id = window[0].id if len(window) > self.window_size else None
        entries = [entry for entry in window if entry.id not in (pruned_id, INITIAL_CHECKPOINT_ID)]
        if len(entries) < SAFESPLIT_MINIMUM_WINDOW_SIZE:
            return window[-1].id, pruned_id
        self._features = {
            entry.id: self._features.get(entry.id) or compute_safesplit_features(entry)
            for entry in entries
        }
        low_bands, rotations = zip(*self._features.values(), strict=True)
        # Two majorities always intersect.
        benign = find_closest_majority(low_bands, 2) & find_closest_majority(rotations, 1)
        return entries[max(benign)].id, pruned_id


def compute_safesplit_features(entry: WindowEntry) -> tuple[Tensor, Tensor]:
    """Return the low band and the rotation of entry's update."""
    rotation = compute_angles(entry.load_weights()) - compute_angles(entry.load_parent_weights())
    return compute_low_band(load_update(entry)), rotation


def find_closest_majority(vectors: Sequence[Tensor], norm_order: int) -> set[int]:
    """Return the indices of the m = n // 2 + 1 vectors closest to their m nearest vectors."""
    majority, matrix = len(vectors) // 2 + 1, torch.stack(list(vectors))
    distances = torch.cdist(matrix, matrix, p=norm_order)
    totals = distances.sort(1).values[:, :majority].sum(1)
    return set(totals.argsort(stable=True)[:majority].tolist())
