"""Quantised updates. A checkpoint is defined as apply_delta(parent, delta), bit for bit."""

import math
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import torch
from torch import Tensor
from torch.nn import functional

from ringvet.errors import RingvetError
from ringvet.model.quantization import (
    BLOCK_SIZE,
    MAX_STEP,
    MAX_WEIGHT,
    MIN_STEP,
    ZERO_CODES,
    dequantize_blocks,
    quantize_blocks,
)
from ringvet.model.weights import Buffer, Weights, view_buffer

# Magic, format version, bit count, parameter count, scale. The codes and the steps follow.
_HEADER = struct.Struct("<4sHHQd")
_MAGIC, _VERSION = b"RVDL", 1
# CPU temporaries stay in the cache; CUDA chunks are long enough to hide kernel launches.
_CHUNK_BLOCK_COUNTS = {"cpu": 1 << 10, "cuda": 1 << 16}


class InvalidDeltaError(RingvetError):
    """An update cannot be encoded, or bytes are not a delta for this model."""


def compute_delta_size(parameter_count: int, bit_count: int) -> int:
    """Return the payload length in bytes."""
    block_count = math.ceil(parameter_count / BLOCK_SIZE)
    return _HEADER.size + block_count * (BLOCK_SIZE * bit_count // 8 + 2)


@dataclass(frozen=True, eq=False)
class Delta:
    """An encoded update. scale is the factor that encode_delta has already applied to it."""

    payload: Buffer = field(repr=False)
    parameter_count: int
    bit_count: int
    scale: float

    @classmethod
    def from_bytes(cls, data: Buffer, parameter_count: int) -> "Delta":
        """Validate data and wrap it without copying. The result decodes to finite values."""
        if len(data) < _HEADER.size:
            raise InvalidDeltaError(f"delta has {len(data)} bytes, fewer than its header")
        magic, version, bit_count, encoded_count, scale = _HEADER.unpack_from(data)
        if (magic, version) != (_MAGIC, _VERSION):
            raise InvalidDeltaError(
                f"delta has format {magic!r} version {version}, "
                f"expected {_MAGIC!r} version {_VERSION}"
            )
        if bit_count not in ZERO_CODES or not math.isfinite(scale):
            raise InvalidDeltaError(f"delta has invalid bit_count {bit_count} or scale {scale}")
        expected_size = compute_delta_size(parameter_count, bit_count)
        if (encoded_count, len(data)) != (parameter_count, expected_size):
            raise InvalidDeltaError(
                f"delta has {encoded_count} parameters in {len(data)} bytes, "
                f"expected {parameter_count} in {expected_size}"
            )
        delta = cls(data, parameter_count, bit_count, scale)
        smallest, largest = delta.get_blocks()[1].aminmax()
        if not MIN_STEP <= float(smallest) <= float(largest) <= MAX_STEP:
            raise InvalidDeltaError(
                f"delta has quantisation steps from {smallest:g} to {largest:g}, "
                f"expected finite steps from {MIN_STEP:g} to {MAX_STEP:g}"
            )
        return delta

    def get_blocks(self) -> tuple[Tensor, Tensor]:
        """Return views of the packed codes and of the steps, one row per block."""
        block_count = math.ceil(self.parameter_count / BLOCK_SIZE)
        body = memoryview(self.payload)[_HEADER.size :]
        packed = view_buffer(body[: -2 * block_count], torch.uint8).view(block_count, -1)
        return packed, view_buffer(body[-2 * block_count :], torch.bfloat16)


def _iterate_chunks(parameter_count: int, device: torch.device) -> Iterator[tuple[slice, slice]]:
    """Yield matching slices of blocks and of parameters."""
    chunk_size = _CHUNK_BLOCK_COUNTS[device.type] * BLOCK_SIZE
    for start in range(0, parameter_count, chunk_size):
        blocks = slice(start // BLOCK_SIZE, (start + chunk_size) // BLOCK_SIZE)
        yield blocks, slice(start, min(start + chunk_size, parameter_count))


def _iterate_values(delta: Delta, device: torch.device) -> Iterator[tuple[slice, Tensor]]:
    packed, steps = (tensor.to(device) for tensor in delta.get_blocks())
    for blocks, span in _iterate_chunks(delta.parameter_count, device):
        values = dequantize_blocks(packed[blocks], steps[blocks], delta.bit_count)
        yield span, values.view(-1)[: span.stop - span.start]


def encode_delta(update: Tensor, scale: float = 1.0, bit_count: int = 4) -> Delta:
    """Quantise scale * update on the device that holds update."""
    parameter_count = len(update)
    payload = torch.empty(compute_delta_size(parameter_count, bit_count), dtype=torch.uint8)
    delta = Delta(payload.numpy().data, parameter_count, bit_count, scale)
    _HEADER.pack_into(delta.payload, 0, _MAGIC, _VERSION, bit_count, parameter_count, scale)
    packed, steps = delta.get_blocks()
    for blocks, span in _iterate_chunks(parameter_count, update.device):
        values = update[span].float() * scale
        values = functional.pad(values, (0, -len(values) % BLOCK_SIZE)).view(-1, BLOCK_SIZE)
        packed[blocks], steps[blocks] = quantize_blocks(values, bit_count)
    return Delta.from_bytes(delta.payload, parameter_count)


def decode_delta(delta: Delta, device: str | torch.device = "cpu") -> Tensor:
    """Return the flat float32 values of delta, its scale included."""
    update = torch.empty(delta.parameter_count, device=device)
    for span, values in _iterate_values(delta, update.device):
        update[span] = values
    return update


def apply_delta(parent: Weights, delta: Delta) -> Weights:
    """Return parent + delta, added in float32 and rounded to float16, on the device of parent."""
    if len(parent) != delta.parameter_count:
        raise InvalidDeltaError(
            f"delta has {delta.parameter_count} parameters, its parent has {len(parent)}"
        )
    weights = torch.empty_like(parent)
    for span, values in _iterate_values(delta, parent.device):
        weights[span] = values.add_(parent[span]).clamp_(-MAX_WEIGHT, MAX_WEIGHT)
    return weights


def combine_deltas(terms: Iterable[tuple[float, Delta]]) -> Delta:
    """Return the quantised sum of coefficient * delta. terms is consumed lazily, one at a time."""
    total, bit_count = None, 4
    for coefficient, delta in terms:
        if total is None:
            total = torch.zeros(delta.parameter_count)
        bit_count = max(bit_count, delta.bit_count)
        for span, values in _iterate_values(delta, total.device):
            total[span].add_(values, alpha=coefficient)
    if total is None:
        raise InvalidDeltaError("combine_deltas needs at least one term")
    return encode_delta(total, bit_count=bit_count)
