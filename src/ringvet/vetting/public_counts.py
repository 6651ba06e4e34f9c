"""The class counts that a bank's verdicts may reveal. See docs/protocol.md."""

import math
from typing import NamedTuple

import torch

from ringvet.data.dataset import Dataset
from ringvet.model.privacy import SecretGenerator

NOISE_DEVIATION_ROWS = 2.0
GRID_RATIO = math.sqrt(2)


class PublicCounts(NamedTuple):
    """Each is 0 if the class is absent, and otherwise a rounded power of GRID_RATIO."""

    fraud_count: int
    legitimate_count: int


def draw_public_counts(dataset: Dataset, secret: bytes) -> PublicCounts:
    """Return coarse, noisy class counts. Equal arguments give equal results.

    The noise hides one row's label, and is drawn again when a count changes. Many files would
    average it out, so each count is also scaled by a factor that depends on secret alone.
    """
    counts = dataset.fraud_count, dataset.legitimate_count
    exact = torch.tensor(counts, dtype=torch.float64)
    noise = SecretGenerator(secret + repr(counts).encode()).draw_normal(exact.shape)
    offsets = SecretGenerator(secret + b"offsets").draw_uniform(len(counts))
    exponents = (exact + NOISE_DEVIATION_ROWS * noise).clamp(min=1).log() / math.log(GRID_RATIO)
    rounded = (GRID_RATIO ** (exponents + offsets).floor()).round()
    return PublicCounts(*(rounded * (exact > 0)).long().tolist())
