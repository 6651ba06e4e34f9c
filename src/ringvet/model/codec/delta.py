"""Quantised updates. A checkpoint is defined as apply_delta(parent, delta), bit for bit."""

import math
import struct
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import islice

import torch
from blake3 import blake3
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.buffers import allocate_vector
from ringvet.model.codec.quantization import BLOCK_SIZE, MAX_STEP, MIN_STEP, ZERO_CODES, Blocks
from ringvet.model.config import ModelConfig
from ringvet.model.thread_team import get_thread_count
from ringvet.model.weights import WEIGHTS_DTYPE, Weights, count_parameters, view_buffer
from ringvet.storage.buffers import allocate_buffer
from ringvet.storage.files import Buffer

# Magic, format version, bit count, parameter count, noise variance, scale. Codes and steps follow.
_HEADER = struct.Struct("<4sHHIfd")
_MAGIC, _VERSION = b"RVDL", 1
# CPU temporaries stay in the cache; CUDA chunks are long enough to hide kernel launches.
_CHUNK_BLOCK_COUNTS = {"cpu": 1 << 10, "cuda": 1 << 16}
_CACHED_BLOCK_COUNT = 1 << 11
"""Their float32 values stay in the cache, and take much longer than a call of a kernel."""
_COMBINED_GROUP_SIZE = 8
MIN_COMPILED_PARAMETER_COUNT = 4_000_000
"""Smaller models use PyTorch operations, so that their processes never load a compiler."""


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
    noise_variance: float = 0.0
    """What stochastic rounding has added to the mean square of the values."""

    @classmethod
    def from_bytes(cls, data: Buffer, parameter_count: int) -> "Delta":
        """Validate data and wrap it without copying. The result decodes to finite values."""
        if len(data) < _HEADER.size:
            raise InvalidDeltaError(f"delta has {len(data)} bytes, fewer than its header")
        magic, version, bit_count, encoded_count, variance, scale = _HEADER.unpack_from(data)
        if (magic, version) != (_MAGIC, _VERSION):
            raise InvalidDeltaError(
                f"delta has format {magic!r} version {version}, "
                f"expected {_MAGIC!r} version {_VERSION}"
            )
        if bit_count not in ZERO_CODES or not math.isfinite(scale):
            raise InvalidDeltaError(f"delta has invalid bit_count {bit_count} or scale {scale}")
        if not 0 <= variance < math.inf:
            raise InvalidDeltaError(f"delta has invalid noise_variance {variance}")
        expected_size = compute_delta_size(parameter_count, bit_count)
        if (encoded_count, len(data)) != (parameter_count, expected_size):
            raise InvalidDeltaError(
                f"delta has {encoded_count} parameters in {len(data)} bytes, "
                f"expected {parameter_count} in {expected_size}"
            )
        delta = cls(data, parameter_count, bit_count, scale, variance)
        smallest, largest = delta.get_tensors()[1].float().aminmax()
        if not MIN_STEP <= float(smallest) <= float(largest) <= MAX_STEP:
            raise InvalidDeltaError(
                f"delta has quantisation steps from {smallest:g} to {largest:g}, "
                f"expected finite steps from {MIN_STEP:g} to {MAX_STEP:g}"
            )
        return delta

    def get_tensors(self) -> tuple[Tensor, Tensor]:
        """Return views of the packed codes and of the steps, one row per block."""
        block_count = math.ceil(self.parameter_count / BLOCK_SIZE)
        body = memoryview(self.payload)[_HEADER.size :]
        packed = view_buffer(body[: -2 * block_count], torch.uint8).view(block_count, -1)
        return packed, view_buffer(body[-2 * block_count :], torch.bfloat16)


def has_compiled_kernels(parameter_count: int, device: torch.device) -> bool:
    """Return whether Numba kernels should read the float16 weights of such a model."""
    if parameter_count < MIN_COMPILED_PARAMETER_COUNT or device.type != "cpu":
        return False
    from ringvet.model.codec.quantization_compiled import can_convert_halves

    return can_convert_halves()


def _choose_blocks_class(parameter_count: int, device: torch.device) -> type[Blocks]:
    """Return the fastest implementation for the whole blocks of a delta."""
    if not has_compiled_kernels(parameter_count, device):
        return Blocks
    from ringvet.model.codec.quantization_compiled import CompiledBlocks

    return CompiledBlocks


def compile_codec(config: ModelConfig, is_replica: bool) -> None:
    """Run each kernel that a bank or a replica needs, since its first call loads or compiles it."""
    bit_count, values = config.delta_bit_count, torch.zeros(BLOCK_SIZE)
    blocks = _choose_blocks_class(count_parameters(config), values.device)(
        *encode_delta(values, bit_count=bit_count).get_tensors(), bit_count
    )
    blocks.apply(values.to(WEIGHTS_DTYPE), values.to(WEIGHTS_DTYPE))
    if is_replica:
        blocks.quantize(values, 1.0, 0.0, values)
        blocks.decode(values)
        blocks.sum_groups(1, values[None], values[None].clone())


def _process_blocks(
    delta: Delta, device: torch.device, process: Callable[[Blocks, slice], None]
) -> None:
    """Call process with each chunk of delta and the slice of parameters that it covers."""
    packed, steps = delta.get_tensors()

    def process_range(blocks_class: type[Blocks], start: int, stop: int) -> None:
        blocks = blocks_class(packed[start:stop], steps[start:stop], delta.bit_count)
        process(blocks, slice(start * BLOCK_SIZE, stop * BLOCK_SIZE))

    _process_ranges(delta.parameter_count, device, process_range)


def _process_ranges(
    parameter_count: int, device: torch.device, process: Callable[[type[Blocks], int, int], None]
) -> None:
    """Call process with an implementation, and the start and the stop of each range of blocks."""
    compiled_count = 0
    if (blocks_class := _choose_blocks_class(parameter_count, device)) is not Blocks:
        compiled_count = parameter_count // BLOCK_SIZE
        thread_count = get_thread_count()
        bounds = [compiled_count * index // thread_count for index in range(thread_count + 1)]
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(process, [blocks_class] * thread_count, bounds, bounds[1:]))
    chunk_block_count = _CHUNK_BLOCK_COUNTS[device.type]
    for start in range(compiled_count, math.ceil(parameter_count / BLOCK_SIZE), chunk_block_count):
        process(Blocks, start, start + chunk_block_count)


def encode_delta(
    update: Tensor,
    scale: float = 1.0,
    bit_count: int = 4,
    resolution: float = 0.0,
    seed: int | None = None,
) -> Delta:
    """Quantise scale * update on the device that holds update.

    With a resolution, which must be a power of two, each step is a multiple of it. Rounding is then
    stochastic, or an update far below resolution would be lost. The update's author must not know
    seed. Without one, the update is hashed, which takes almost as long as quantising it.
    """
    update = update.detach().float().contiguous()
    dither = torch.zeros(len(update) // BLOCK_SIZE + BLOCK_SIZE)
    if resolution:
        generator = torch.Generator().manual_seed(_hash_update(update) if seed is None else seed)
        dither.uniform_(-0.5, 0.5, generator=generator)
    payload = allocate_buffer(compute_delta_size(len(update), bit_count))
    increases = []

    def quantize(blocks: Blocks, span: slice) -> None:
        span_dither = dither[span.start // BLOCK_SIZE :]
        increases.append(blocks.quantize(update[span], scale, resolution, span_dither))

    _process_blocks(Delta(payload, len(update), bit_count, scale), update.device, quantize)
    variance = min(max(0.0, sum(sorted(increases)) / len(update)), resolution**2)
    _HEADER.pack_into(payload, 0, _MAGIC, _VERSION, bit_count, len(update), variance, scale)
    return Delta.from_bytes(payload, len(update))


def encode_update(
    config: ModelConfig, update: Tensor, scale: float = 1.0, seed: int | None = None
) -> Delta:
    """Like encode_delta, with the bit count and the resolution of config."""
    return encode_delta(update, scale, config.delta_bit_count, config.weight_resolution, seed)


def _hash_update(update: Tensor) -> int:
    """Return a seed that follows from update, so that a run is reproducible.

    Every value counts, or the bank of a local turn could choose those that are rounded up.
    """
    data = update.cpu().view(torch.uint8).numpy().data
    digest = blake3(data, max_threads=get_thread_count()).digest(4)
    return int.from_bytes(digest)


def decode_delta(delta: Delta, device: str | torch.device = "cpu") -> Tensor:
    """Return the flat float32 values of delta, its scale included."""
    update = allocate_vector(delta.parameter_count, torch.float32, device)
    _process_blocks(delta, update.device, lambda blocks, span: blocks.decode(update[span]))
    return update


def sum_block_groups(delta: Delta, group_size: int) -> Tensor:
    """Return [2, group, BLOCK_SIZE]: the sums of group_size consecutive blocks, and of squares."""
    packed, steps = delta.get_tensors()
    results = torch.zeros(2, math.ceil(len(steps) / group_size), BLOCK_SIZE)
    blocks_class = _choose_blocks_class(delta.parameter_count, results.device)
    count = max(1, _CACHED_BLOCK_COUNT // group_size)
    for start in range(0, results.shape[1], count):
        span = slice(start * group_size, (start + count) * group_size)
        blocks = blocks_class(packed[span], steps[span], delta.bit_count)
        blocks.sum_groups(group_size, *results[:, start : start + count])
    return results


def apply_delta(parent: Weights, delta: Delta) -> Weights:
    """Return parent + delta, added in float32 and rounded to float16, on the device of parent."""
    if (len(parent), parent.dtype) != (delta.parameter_count, WEIGHTS_DTYPE):
        raise InvalidDeltaError(
            f"delta applies to {delta.parameter_count} parameters of type {WEIGHTS_DTYPE}, "
            f"but parent has {len(parent)} of type {parent.dtype}"
        )
    weights = allocate_vector(len(parent), WEIGHTS_DTYPE, parent.device)
    _process_blocks(
        delta, parent.device, lambda blocks, span: blocks.apply(parent[span], weights[span])
    )
    return weights


def _accumulate_deltas(total: Tensor, terms: Sequence[tuple[float, Delta]]) -> None:
    """Add each coefficient * delta to float32 total, in one pass over its memory."""
    sources = [(coefficient, item.bit_count, *item.get_tensors()) for coefficient, item in terms]

    def accumulate_range(blocks_class: type[Blocks], start: int, stop: int) -> None:
        for first in range(start, stop, _CACHED_BLOCK_COUNT):
            span = slice(first, min(first + _CACHED_BLOCK_COUNT, stop))
            values = total[span.start * BLOCK_SIZE : span.stop * BLOCK_SIZE]
            for coefficient, bit_count, packed, steps in sources:
                blocks_class(packed[span], steps[span], bit_count).accumulate(values, coefficient)

    _process_ranges(len(total), total.device, accumulate_range)


def combine_deltas(terms: Iterable[tuple[float, Delta]], resolution: float = 0.0) -> Delta:
    """Return the quantised sum of coefficient * delta. terms is consumed lazily, in groups."""
    total, bit_count, remaining = None, 4, iter(terms)
    while group := list(islice(remaining, _COMBINED_GROUP_SIZE)):
        if total is None:
            total = allocate_vector(group[0][1].parameter_count, torch.float32).zero_()
        bit_count = max(bit_count, *(delta.bit_count for _, delta in group))
        _accumulate_deltas(total, group)
        group.clear()
    if total is None:
        raise InvalidDeltaError("combine_deltas needs at least one term")
    return encode_delta(total, bit_count=bit_count, resolution=resolution)
