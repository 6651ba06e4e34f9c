"""One expert, as tensors. See docs/privacy.md.

An expert is a log-sum-exp of detectors. A detector adds a bias and one weight per column, which
it looks up by the bin of the row's value.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import safetensors.torch
import torch
from torch import Tensor
from torch.nn import functional

from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.format import MAX_WEIGHT, parse_expert


@dataclass(frozen=True)
class Expert:
    """weights is [bin, detector] and biases is [detector]. Both are stored as float16."""

    weights: Tensor
    biases: Tensor

    def compute_detector_logits(self, bins: Tensor) -> Tensor:
        """Return the logits of rows that BinLayout has binned, as [row, detector]."""
        weights = self.weights.float().contiguous()
        return functional.embedding_bag(bins, weights, mode="sum").add_(self.biases)

    def select_detectors(self, selection: Tensor) -> "Expert":
        """Return the detectors that a mask or a list of indexes selects."""
        return Expert(self.weights[:, selection], self.biases[selection])

    def to_bytes(self) -> bytes:
        """Return the expert in safetensors format."""
        return safetensors.torch.save(
            {
                name: tensor.clamp(-MAX_WEIGHT, MAX_WEIGHT).half().contiguous()
                for name, tensor in vars(self).items()
            }
        )

    @classmethod
    def from_bytes(cls, data: bytes, layout: BinLayout) -> Self:
        """Parse untrusted bytes; raise InvalidExpertError with the cause if they are invalid."""
        arrays = parse_expert(data, layout.bin_count, layout.founding_bin_count)
        return cls(*map(torch.from_numpy, arrays))


def validate_expert(data: bytes, level_counts: Sequence[int]) -> None:
    """Raise InvalidExpertError unless data is an expert for a schema with level_counts."""
    Expert.from_bytes(data, BinLayout(level_counts))


def measure_false_positive_rate(
    data: bytes, level_counts: Sequence[int], legitimate_rows: Tensor
) -> float:
    """Return the share of legitimate_rows with a positive logit, or 0 if there are no rows."""
    layout = BinLayout(level_counts)
    expert = Expert.from_bytes(data, layout)
    logits = expert.compute_detector_logits(layout.compute_bins(legitimate_rows)).logsumexp(1)
    return int((logits > 0).sum()) / max(1, len(logits))
