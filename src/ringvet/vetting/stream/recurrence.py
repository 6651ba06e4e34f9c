"""The concentration of a turn's gradient along the directions of other banks' recent turns.

An honest turn's largest eigenvectors are single rows that the model gets wrong, and other banks do
not have those rows. Colluders must repeat their trigger.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import torch
from torch import Tensor

from ringvet.vetting.stream.spectra import METRIC_NAMES, Reference
from ringvet.vetting.stream.summary import MeasuredTurn


@dataclass(frozen=True)
class TrackedDirections:
    """The large eigenvectors of some turns, in the pooled metric."""

    banks: tuple[str, ...]
    """The bank of each row of projections."""
    projections: Tensor

    @classmethod
    def from_turns(
        cls, turns: Iterable[tuple[str, MeasuredTurn]], reference: Reference
    ) -> "TrackedDirections":
        index = METRIC_NAMES.index("pooled")
        groups = [(bank, turn.directions[turn.metric_indexes == index]) for bank, turn in turns]
        directions = torch.cat([reference.moment[:0], *(group.float() for _, group in groups)])
        banks = tuple(bank for bank, group in groups for _ in range(len(group)))
        return cls(banks, reference.compute_projections(directions))

    def measure_recurrence(self, bank: str, downward: Tensor, pooled: float) -> float:
        """Return the largest value of downward along another bank's direction.

        An honest bank has the same hard negatives in every lap, so its own do not count. Without
        any direction the result is its upper bound, pooled, which cannot lower the limit.
        """
        rows = self.projections[[index for index, name in enumerate(self.banks) if name != bank]]
        return max(0.0, float((rows @ downward * rows).sum(1).max())) if len(rows) else pooled
