"""The wire format of the tensors that cross the cut. Every frame is untrusted input."""

import math
import struct
from dataclasses import dataclass
from enum import IntEnum
from typing import Literal

import numpy as np
import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.config import ModelConfig
from ringvet.model.weights import view_buffer

FrameErrorReason = Literal["non_finite", "wrong_shape", "oversized", "malformed"]

# Format version, kind, step, row count, width. Then follow an int32 index for each row of a sampled
# gradient, a bfloat16 scale for each row in int8, and the values, row by row.
_HEADER = struct.Struct("<HHIII")
_VERSION = 1
_DTYPES = {"float32": torch.float32, "bfloat16": torch.bfloat16, "int8": torch.int8}


class InvalidFrameError(RingvetError):
    """The peer sent a frame that violates the turn's plan. The session cannot continue."""

    def __init__(self, reason: FrameErrorReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class FrameKind(IntEnum):
    """The four messages of one step, in order, and the third one's selective form."""

    ACTIVATIONS = 1
    OUTPUTS = 2
    OUTPUT_GRADIENT = 3
    ACTIVATION_GRADIENT = 4
    SAMPLED_OUTPUT_GRADIENT = 5


@dataclass(frozen=True)
class Frame:
    """A decoded frame. values is float32, finite, and owns its memory."""

    kind: FrameKind
    step: int
    values: Tensor
    row_indexes: Tensor | None = None

    def require_position(self, expected_step: int | None, row_count: int | None = None) -> None:
        """Raise InvalidFrameError unless the frame is for expected_step and has row_count rows."""
        if self.step != expected_step:
            expected = "none" if expected_step is None else f"step {expected_step}"
            raise InvalidFrameError(
                "malformed", f"{self.kind.name} frame is for step {self.step}, expected {expected}"
            )
        if row_count is not None and len(self.values) != row_count:
            raise InvalidFrameError(
                "wrong_shape",
                f"{self.kind.name} frame of step {self.step} has {len(self.values)} rows, "
                f"expected {row_count}",
            )

    def get_row_indexes(self, step_row_count: int, max_row_count: int) -> Tensor:
        """Return the indexes of a sampled gradient's rows among the step_row_count of its step."""
        indexes = self.row_indexes
        assert indexes is not None
        subject = f"{self.kind.name} frame of step {self.step} has"
        if len(indexes) > max_row_count:
            raise InvalidFrameError(
                "oversized", f"{subject} {len(indexes)} rows, at most {max_row_count} allowed"
            )
        if indexes.min() < 0 or indexes.max() >= step_row_count:
            raise InvalidFrameError(
                "malformed", f"{subject} a row index outside 0 to {step_row_count - 1}"
            )
        return indexes


class FrameCodec:
    """Encodes and validates the frames of one turn."""

    def __init__(self, config: ModelConfig, max_row_count: int) -> None:
        self._dtype = _DTYPES[config.cut_encoding]
        self._scale_size = 2 if self._dtype == torch.int8 else 0
        self._max_row_count = max_row_count
        self._input_width = config.input_width
        self._widths = {
            FrameKind.ACTIVATIONS: config.cut_width,
            FrameKind.OUTPUTS: config.output_cut_width,
            FrameKind.OUTPUT_GRADIENT: config.output_cut_width,
            FrameKind.ACTIVATION_GRADIENT: config.cut_width,
            FrameKind.SAMPLED_OUTPUT_GRADIENT: config.output_cut_width,
        }
        self.max_frame_size = max(self.compute_size(kind, max_row_count) for kind in FrameKind)

    def compute_size(self, kind: FrameKind, row_count: int) -> int:
        """Return the length in bytes of a valid frame."""
        row_size = self._widths[kind] * self._dtype.itemsize + self._scale_size
        return _HEADER.size + row_count * (row_size + _get_index_size(kind))

    def encode(
        self, kind: FrameKind, step: int, values: Tensor, row_indexes: Tensor | None = None
    ) -> bytes:
        """Return the frame for values, [row_count, width], which may be on any device."""
        arrays = [] if row_indexes is None else [row_indexes.int().numpy(force=True)]
        if self._dtype == torch.float32:
            arrays.append(values.float().numpy(force=True))
        elif self._scale_size:
            values = values.detach()
            scaled, routes = self._split_routes(kind, values)
            scales = (scaled.abs().amax(1, keepdim=True).float() / 127).clamp_(min=1e-30).bfloat16()
            codes = (values / scales.float()).round_().clamp_(-127, 127)
            self._split_routes(kind, codes)[1].copy_(routes)
            arrays += [scales.view(torch.int16).numpy(force=True), codes.char().numpy(force=True)]
        else:
            arrays.append(values.detach().bfloat16().view(torch.int16).numpy(force=True))
        buffers = [np.ascontiguousarray(array).data for array in arrays]
        return b"".join([_HEADER.pack(_VERSION, kind, step, *values.shape), *buffers])

    def decode(self, data: bytes, kinds: tuple[FrameKind, ...]) -> Frame:
        """Return the frame in data. Nothing is allocated before its size has been validated."""
        kind, step, row_count, width = self._decode_header(data, kinds)
        body = memoryview(data)[_HEADER.size :]
        row_indexes = None
        if indexes_size := row_count * _get_index_size(kind):
            row_indexes = view_buffer(body[:indexes_size], torch.int32).long()
            body = body[indexes_size:]
        if self._dtype == torch.float32:  # These frames are small, and NumPy's calls are cheaper.
            array = np.frombuffer(body, np.float32).reshape(row_count, width).copy()
            values, total = torch.from_numpy(array), np.einsum("ij->", array)
        else:
            scales_size = row_count * self._scale_size
            values = view_buffer(body[scales_size:], self._dtype).view(row_count, width).float()
            if scales_size:
                scales = view_buffer(body[:scales_size], torch.bfloat16).float()
                self._split_routes(kind, values)[0].mul_(scales[:, None])
            total = values.sum()
        # One reduction finds NaN, infinity, and values so large that their sum overflows.
        if not math.isfinite(total):
            raise InvalidFrameError(
                "non_finite", f"{kind.name} frame of step {step} contains NaN or infinity"
            )
        return Frame(kind, step, values, row_indexes)

    def _split_routes(self, kind: FrameKind, values: Tensor) -> tuple[Tensor, ...]:
        """Return the columns that int8 scales, and the branch indexes, which it keeps exact."""
        width = self._input_width if kind is FrameKind.ACTIVATIONS else values.shape[1]
        return values.tensor_split([width], 1)

    def _decode_header(
        self, data: bytes, kinds: tuple[FrameKind, ...]
    ) -> tuple[FrameKind, int, int, int]:
        if len(data) > self.max_frame_size:
            raise InvalidFrameError(
                "oversized", f"frame has {len(data)} bytes, at most {self.max_frame_size} allowed"
            )
        if len(data) < _HEADER.size:
            raise InvalidFrameError("malformed", f"frame has {len(data)} bytes and no header")
        version, kind_code, step, row_count, width = _HEADER.unpack_from(data)
        if version != _VERSION or kind_code not in kinds:
            raise InvalidFrameError(
                "malformed",
                f"frame has version {version} and kind {kind_code}, expected version {_VERSION} "
                f"and one of the kinds {[int(kind) for kind in kinds]}",
            )
        kind = FrameKind(kind_code)
        if width != self._widths[kind] or not 0 < row_count <= self._max_row_count:
            raise InvalidFrameError(
                "oversized" if row_count > self._max_row_count else "wrong_shape",
                f"{kind.name} frame has shape [{row_count}, {width}], "
                f"expected [1 to {self._max_row_count}, {self._widths[kind]}]",
            )
        expected_size = self.compute_size(kind, row_count)
        if len(data) != expected_size:
            raise InvalidFrameError(
                "malformed", f"{kind.name} frame has {len(data)} bytes, expected {expected_size}"
            )
        return kind, step, row_count, width


def _get_index_size(kind: FrameKind) -> int:
    return torch.int32.itemsize if kind is FrameKind.SAMPLED_OUTPUT_GRADIENT else 0
