"""The wire format of the tensors that cross the cut. Every frame is untrusted input."""

import math
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, Literal

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.config import ModelConfig
from ringvet.model.weights import view_buffer

FrameErrorReason = Literal["non_finite", "wrong_shape", "oversized", "malformed"]

# Format version, kind, step, row count, width. Then follow a bfloat16 scale for each row in int8,
# and the values, row by row. A selection has width 0 and an int32 index for each row instead, and
# a row limit has only the header.
_HEADER = struct.Struct("<HHIII")
_VERSION = 1
MIN_COMPILED_ROW_COUNT = 2048
"""A turn whose frames can have this many rows encodes int8 with frame_kernels.py."""
_DTYPES = {"float32": torch.float32, "bfloat16": torch.bfloat16, "int8": torch.int8}


class InvalidFrameError(RingvetError):
    """The peer sent a frame that violates the turn's plan. The session cannot continue."""

    def __init__(self, reason: FrameErrorReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class FrameKind(IntEnum):
    """The four messages of every step, then those that a selective backward pass adds."""

    ACTIVATIONS = 1
    OUTPUTS = 2
    OUTPUT_GRADIENT = 3
    ACTIVATION_GRADIENT = 4
    SCREENING_OUTPUTS = 5
    """The outputs of all rows under older weights. The bank answers with a ROW_SELECTION."""
    ROW_SELECTION = 6
    """The rows of which the step's OUTPUTS and both gradients consist."""
    ROW_LIMIT = 7
    """The server asks for at most this many labelled rows in each step from this one on."""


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
        """Return the indexes of a selection's rows among the step_row_count of its step."""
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
        self._is_compiled = max_row_count >= MIN_COMPILED_ROW_COUNT
        self._input_width = config.input_width
        self._widths = {
            FrameKind.ACTIVATIONS: config.cut_width,
            FrameKind.OUTPUTS: config.output_cut_width,
            FrameKind.OUTPUT_GRADIENT: config.output_cut_width,
            FrameKind.ACTIVATION_GRADIENT: config.cut_width,
            FrameKind.SCREENING_OUTPUTS: config.output_cut_width,
            FrameKind.ROW_SELECTION: 0,
            FrameKind.ROW_LIMIT: 0,
        }
        self.max_frame_size = max(self.compute_size(kind, max_row_count) for kind in FrameKind)

    def compute_size(self, kind: FrameKind, row_count: int) -> int:
        """Return the length in bytes of a valid frame."""
        row_size = torch.int32.itemsize if kind is FrameKind.ROW_SELECTION else 0
        if width := self._widths[kind]:
            row_size = width * self._dtype.itemsize + self._scale_size
        return _HEADER.size + row_count * row_size

    def encode(self, kind: FrameKind, step: int, values: Tensor) -> bytes:
        """Return the frame for values, [row_count, width], which may be on any device."""
        arrays: Sequence[NDArray[Any]]
        if self._dtype == torch.float32:
            arrays = [values.float().numpy(force=True)]
        elif self._scale_size:
            arrays = self._quantize(kind, values)
        else:
            arrays = [values.detach().bfloat16().view(torch.int16).numpy(force=True)]
        buffers = [np.ascontiguousarray(array).data for array in arrays]
        return b"".join([_HEADER.pack(_VERSION, kind, step, *values.shape), *buffers])

    def encode_selection(self, step: int, row_indexes: Tensor) -> bytes:
        header = _HEADER.pack(_VERSION, FrameKind.ROW_SELECTION, step, len(row_indexes), 0)
        return header + row_indexes.int().numpy().tobytes()

    def encode_row_limit(self, step: int, row_count: int) -> bytes:
        return _HEADER.pack(_VERSION, FrameKind.ROW_LIMIT, step, row_count, 0)

    def decode(self, data: bytes, kinds: tuple[FrameKind, ...]) -> Frame:
        """Return the frame in data. Nothing is allocated before its size has been validated."""
        kind, step, row_count, width = self._decode_header(data, kinds)
        body = memoryview(data).toreadonly()[_HEADER.size :]
        if not width:
            row_indexes = torch.from_numpy(np.frombuffer(body, np.int32).astype(np.int64))
            return Frame(kind, step, torch.empty(row_count, 0), row_indexes)
        if self._dtype == torch.float32:  # These frames are small, and NumPy's calls are cheaper.
            array = np.frombuffer(body, np.float32).reshape(row_count, width).copy()
            values, total = torch.from_numpy(array), np.einsum("ij->", array)
        elif self._scale_size:
            values, total = self._dequantize(kind, body, row_count)
        else:
            values = view_buffer(body, self._dtype).view(row_count, width).float()
            total = values.sum()
        # One reduction finds NaN, infinity, and values so large that their sum overflows.
        if not math.isfinite(total):
            raise InvalidFrameError(
                "non_finite", f"{kind.name} frame of step {step} contains NaN or infinity"
            )
        return Frame(kind, step, values)

    def _quantize(self, kind: FrameKind, values: Tensor) -> Sequence[NDArray[Any]]:
        """Return the bits of each row's scale, and the codes."""
        width, values = self._get_scaled_width(kind, values.shape[1]), values.detach().float()
        if self._is_compiled and values.is_cpu:
            from ringvet.model.sessions.frame_kernels import quantize_rows

            arrays = np.empty(len(values), np.uint16), np.empty(values.shape, np.int8)
            array = values.contiguous().numpy()
            quantize_rows(array, array.view(np.uint32), width, *arrays)
            return arrays
        scales = (values[:, :width].abs().amax(1, keepdim=True) / 127).clamp_(min=1e-30).bfloat16()
        codes = (values / scales.float()).round_().clamp_(-127, 127)
        codes[:, width:] = values[:, width:]
        return scales.view(torch.int16).numpy(force=True), codes.char().numpy(force=True)

    @np.errstate(all="ignore")
    def _dequantize(
        self, kind: FrameKind, body: memoryview, row_count: int
    ) -> tuple[Tensor, float]:
        """Return the values, and the sum of the largest magnitudes that their rows can have."""
        scales = (np.frombuffer(body, np.uint16, row_count).astype(np.uint32) << 16).view("f4")
        codes = np.frombuffer(body, np.int8, offset=2 * row_count).reshape(row_count, -1)
        width, values = self._get_scaled_width(kind, codes.shape[1]), torch.empty(codes.shape)
        if self._is_compiled:
            from ringvet.model.sessions.frame_kernels import dequantize_rows

            dequantize_rows(codes, width, scales, values.numpy())
        else:
            values.numpy()[:] = codes
            values.numpy()[:, :width] *= scales[:, None]
        return values, float(np.abs(128 * scales).sum())

    def _get_scaled_width(self, kind: FrameKind, width: int) -> int:
        """Return the number of columns before the branch indexes, which int8 keeps exact."""
        return min(width, self._input_width) if kind is FrameKind.ACTIVATIONS else width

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


def peek_header(data: bytes) -> tuple[int, int]:
    """Return the kind and the row count that data claims, or zeros. Nothing is validated."""
    _, kind, _, row_count, _ = _HEADER.unpack(data[: _HEADER.size].ljust(_HEADER.size, b"\0"))
    return kind, row_count
