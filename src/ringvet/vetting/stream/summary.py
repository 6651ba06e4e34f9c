"""What replicas store of a turn's stream, as an artifact of its checkpoint. No bank receives it."""

import math
from dataclasses import dataclass

import safetensors.torch
import torch
from torch import Tensor

from ringvet.model.sessions.stream_sample import StreamMoments


@dataclass(frozen=True)
class MeasuredTurn:
    concentrations: Tensor
    """Those of METRIC_NAMES, then the recurring one."""
    directions: Tensor
    """As rows, the eigenvectors whose eigenvalues came close to a limit."""
    weights: Tensor
    metric_indexes: Tensor


@dataclass(frozen=True)
class StreamSummary:
    turn_index: int
    """The number of summaries in the lineage that precede this one."""
    turn: MeasuredTurn
    reference: Tensor | None = None
    """The moment that the turn was measured with. It is large, so few summaries have it."""
    moments: StreamMoments | None = None
    """Only in the calibration, whose turns are measured again as the reference improves."""

    def to_bytes(self) -> bytes:
        """Return the summary in safetensors format, with the lower triangle of each moment."""
        matrices = dict(vars(self.moments)) if self.moments else {}
        if self.reference is not None:
            matrices["reference"] = self.reference
        tensors = {name: item[_mask_triangle(len(item))] for name, item in matrices.items()}
        tensors |= vars(self.turn) | {"turn_index": torch.tensor(self.turn_index)}
        return safetensors.torch.save({name: item.contiguous() for name, item in tensors.items()})

    @classmethod
    def from_bytes(cls, data: bytes) -> "StreamSummary":
        tensors = safetensors.torch.load(data)
        turn_index = int(tensors.pop("turn_index"))
        turn = MeasuredTurn(*map(tensors.pop, MeasuredTurn.__match_args__))
        matrices = {name: _unpack_triangle(item) for name, item in tensors.items()}
        reference = matrices.pop("reference", None)
        return cls(turn_index, turn, reference, StreamMoments(**matrices) if matrices else None)


def _mask_triangle(size: int) -> Tensor:
    return torch.ones(size, size, dtype=torch.bool).tril_()


def _unpack_triangle(values: Tensor) -> Tensor:
    size = math.isqrt(2 * len(values))
    lower = torch.zeros(size, size).masked_scatter_(_mask_triangle(size), values)
    return lower + lower.tril(-1).T
