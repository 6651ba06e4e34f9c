"""The format of an expert, and scoring with many experts. See docs/expert-privacy.md.

An expert is a log-sum-exp of detectors. A detector adds a bias and one weight per column, which
it looks up by the bin of the row's value.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import safetensors
import safetensors.torch
import torch
from torch import Tensor
from torch.nn import functional

from ringvet.errors import RingvetError
from ringvet.model.ensemble.expert_bins import BinLayout

MAX_EXPERT_BYTES = 1 << 20
MAX_DETECTOR_COUNT = 48
MAX_WEIGHT = 1000.0
MAX_DETECTOR_LOGIT = 60.0
"""Detector logits are clamped to this magnitude, so their exponentials are normal float32."""

_TILE_WIDTH = 64
"""Detectors are scored in tiles whose weights fit in a core's cache."""
_BATCH_ROW_COUNT = 2000
"""Not a power of two, whose stride would make transposed tiles collide in the cache."""
_CALL_ROW_COUNT = 16_000
"""Rows times tiles in one call. Concurrent batches of smaller calls mostly wait for the GIL."""


class InvalidExpertError(RingvetError):
    """Bytes are not an expert for this schema."""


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
        _validate_structure(data, layout.bin_count)
        tensors = safetensors.torch.load(data)
        for name, tensor in sorted(tensors.items()):
            magnitude = float(tensor.abs().max())
            if not math.isfinite(magnitude):
                raise InvalidExpertError(f"the expert's {name} contain NaN or infinity")
            if magnitude > MAX_WEIGHT:
                raise InvalidExpertError(
                    f"the expert's {name} reach size {magnitude:g}; the limit is {MAX_WEIGHT:g}"
                )
        return cls(**tensors)


class ExpertSet:
    """Scores rows with several experts. No expert's weights affect another's logits."""

    def __init__(self, experts: Sequence[bytes], level_counts: Sequence[int]) -> None:
        self._layout = BinLayout(level_counts)
        parsed = [Expert.from_bytes(data, self._layout) for data in experts]
        detector_counts = torch.tensor([0] + [len(expert.biases) for expert in parsed])
        self._first_detectors = detector_counts.cumsum(0)[:-1]
        self._detectors = torch.arange(int(detector_counts.sum()))
        tile_count = math.ceil(len(self._detectors) / _TILE_WIDTH)
        self._weights = torch.zeros(tile_count, self._layout.bin_count, _TILE_WIDTH)
        self._biases = torch.zeros(tile_count, 1, _TILE_WIDTH)
        for first_detector, expert in zip(self._first_detectors, parsed, strict=True):
            detectors = first_detector + torch.arange(len(expert.biases))
            tiles, offsets = detectors // _TILE_WIDTH, detectors % _TILE_WIDTH
            self._weights[tiles, :, offsets] = expert.weights.T.float()
            self._biases[tiles, 0, offsets] = expert.biases.float()

    def __len__(self) -> int:
        return len(self._first_detectors)

    def compute_logits(self, rows: Tensor) -> Tensor:
        """Estimate log(p(row | fraud) / p(row | legitimate)), as a finite [row, expert]."""
        logits = torch.empty(len(rows), len(self))
        if len(self):
            for start in range(0, len(rows), _BATCH_ROW_COUNT):
                batch = slice(start, start + _BATCH_ROW_COUNT)
                logits[batch] = self._compute_batch_logits(self._layout.compute_bins(rows[batch]))
        return logits

    def _compute_batch_logits(self, bins: Tensor) -> Tensor:
        tile_count = min(_CALL_ROW_COUNT // len(bins), len(self._weights))
        tiled_bins = bins + self._layout.bin_count * torch.arange(tile_count).int()[:, None, None]
        odds = torch.empty(len(self._weights), _TILE_WIDTH, len(bins))
        for weights, biases, tile_odds in zip(
            torch.split(self._weights, tile_count),
            torch.split(self._biases, tile_count),
            torch.split(odds, tile_count),
            strict=True,
        ):
            sums = functional.embedding_bag(
                tiled_bins[: len(weights)].flatten(0, 1), weights.flatten(0, 1), mode="sum"
            ).view(len(weights), len(bins), _TILE_WIDTH)
            sums.add_(biases).clamp_(-MAX_DETECTOR_LOGIT, MAX_DETECTOR_LOGIT)
            tile_odds.copy_(sums.exp_().mT)
        totals = functional.embedding_bag(
            self._detectors, odds.flatten(0, 1), self._first_detectors, mode="sum"
        )
        return totals.log_().T


def validate_expert(data: bytes, level_counts: Sequence[int]) -> None:
    """Raise InvalidExpertError unless data is an expert for a schema with level_counts."""
    Expert.from_bytes(data, BinLayout(level_counts))


def measure_false_positive_rate(
    data: bytes, level_counts: Sequence[int], legitimate_rows: Tensor
) -> float:
    """Return the share of legitimate_rows with a positive logit, or 0 if there are no rows."""
    logits = ExpertSet([data], level_counts).compute_logits(legitimate_rows)
    return int((logits > 0).sum()) / max(1, len(logits))


def _validate_structure(data: bytes, bin_count: int) -> None:
    if len(data) > MAX_EXPERT_BYTES:
        raise InvalidExpertError(
            f"the expert has {len(data):,} bytes; the limit is {MAX_EXPERT_BYTES:,}"
        )
    try:
        tensors = dict(safetensors.deserialize(data))  # type: ignore[no-untyped-call]
    except safetensors.SafetensorError as error:
        raise InvalidExpertError(
            f"the expert is not in safetensors format: {str(error)!a:.200}"
        ) from error
    dtypes = {name: tensors[name]["dtype"] for name in sorted(tensors)}
    if dtypes != {"biases": "F16", "weights": "F16"}:
        raise InvalidExpertError(
            f"the expert has the tensors {dtypes!a:.200}; expected biases and weights of type F16"
        )
    weight_shape, bias_shape = tensors["weights"]["shape"], tensors["biases"]["shape"]
    if (
        len(bias_shape) != 1
        or weight_shape != [bin_count, *bias_shape]
        or not 1 <= bias_shape[0] <= MAX_DETECTOR_COUNT
    ):
        raise InvalidExpertError(
            f"the expert's weights and biases have the shapes {weight_shape!s:.60} and "
            f"{bias_shape!s:.60}; expected [{bin_count}, n] and [n] with n from 1 to "
            f"{MAX_DETECTOR_COUNT}"
        )
