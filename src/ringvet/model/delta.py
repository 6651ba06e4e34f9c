"""Quantised updates. A checkpoint is defined as apply_delta(parent, delta), bit for bit."""

import math
import struct
import zlib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import torch
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.buffers import allocate_vector
from ringvet.model.config import ModelConfig
from ringvet.model.quantization import BLOCK_SIZE, MAX_STEP, MIN_STEP, ZERO_CODES, Blocks
from ringvet.model.thread_team import get_thread_count
from ringvet.model.weights import WEIGHTS_DTYPE, Weights, count_parameters, view_buffer
from ringvet.storage.buffers import allocate_buffer
from ringvet.storage.files import Buffer

# Magic, format version, bit count, parameter count, noise variance, scale. Codes and steps follow.
_HEADER = struct.Struct("<4sHHIfd")
_MAGIC, _VERSION = b"RVDL", 1
# CPU temporaries stay in the cache; CUDA chunks are long enough to hide kernel launches.
_CHUNK_BLOCK_COUNTS = {"cpu": 1 << 10, "cuda": 1 << 16}
_SEED_SAMPLE_COUNT = 4096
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


def _can_compile_kernels() -> bool:
    capabilities = torch.cpu.get_capabilities()
    return bool(capabilities.get("f16c") or capabilities.get("neon"))


def _choose_blocks_class(parameter_count: int, device: torch.device) -> type[Blocks]:
    """Return the fastest implementation for the whole blocks of a delta."""
    is_large = parameter_count >= MIN_COMPILED_PARAMETER_COUNT
    if is_large and device.type == "cpu" and _can_compile_kernels():
        from ringvet.model.quantization_compiled import CompiledBlocks

        return CompiledBlocks
    return Blocks


def compile_codec(config: ModelConfig, is_replica: bool) -> None:
    """Run each kernel that a bank or a replica needs, since its first call takes about a second."""
    bit_count, values = config.delta_bit_count, torch.zeros(BLOCK_SIZE)
    blocks = _choose_blocks_class(count_parameters(config), values.device)(
        *encode_delta(values, bit_count=bit_count).get_tensors(), bit_count
    )
    blocks.apply(values.to(WEIGHTS_DTYPE), values.to(WEIGHTS_DTYPE))
    if is_replica:
        blocks.quantize(values, 1.0, 0.0, values)
        blocks.decode(values)


def _process_blocks(
    delta: Delta, device: torch.device, process: Callable[[Blocks, slice], None]
) -> None:
    """Call process with each chunk of delta and the slice of parameters that it covers."""
    packed, steps = delta.get_tensors()

    def process_range(blocks_class: type[Blocks], start: int, stop: int) -> None:
        blocks = blocks_class(packed[start:stop], steps[start:stop], delta.bit_count)
        process(blocks, slice(start * BLOCK_SIZE, stop * BLOCK_SIZE))

    compiled_count = 0
    if (blocks_class := _choose_blocks_class(delta.parameter_count, device)) is not Blocks:
        compiled_count = delta.parameter_count // BLOCK_SIZE
        thread_count = get_thread_count()
        bounds = [compiled_count * index // thread_count for index in range(thread_count + 1)]
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(process_range, [blocks_class] * thread_count, bounds, bounds[1:]))
    chunk_block_count = _CHUNK_BLOCK_COUNTS[device.type]
    for start in range(compiled_count, len(steps), chunk_block_count):
        process_range(Blocks, start, start + chunk_block_count)


def encode_delta(
    update: Tensor, scale: float = 1.0, bit_count: int = 4, resolution: float = 0.0
) -> Delta:
    """Quantise scale * update on the device that holds update.

    With a resolution, which must be a power of two, each step is a multiple of it. Rounding is then
    stochastic, or an update far below resolution would be lost.
    """
    update = update.detach().float().contiguous()
    dither = torch.zeros(len(update) // BLOCK_SIZE + BLOCK_SIZE)
    if resolution:
        dither.uniform_(-0.5, 0.5, generator=_create_generator(update))
    payload = allocate_buffer(compute_delta_size(len(update), bit_count))
    increases = []

    def quantize(blocks: Blocks, span: slice) -> None:
        span_dither = dither[span.start // BLOCK_SIZE :]
        increases.append(blocks.quantize(update[span], scale, resolution, span_dither))

    _process_blocks(Delta(payload, len(update), bit_count, scale), update.device, quantize)
    variance = min(max(0.0, sum(sorted(increases)) / len(update)), resolution**2)
    _HEADER.pack_into(payload, 0, _MAGIC, _VERSION, bit_count, len(update), variance, scale)
    return Delta.from_bytes(payload, len(update))


def encode_update(config: ModelConfig, update: Tensor, scale: float = 1.0) -> Delta:
    """Like encode_delta, with the bit count and the resolution of config."""
    return encode_delta(update, scale, config.delta_bit_count, config.weight_resolution)


def _create_generator(update: Tensor) -> torch.Generator:
    """Return a generator that a sample of update seeds, so that a run is reproducible."""
    sample = update[:: len(update) // _SEED_SAMPLE_COUNT | 1].cpu().numpy()
    return torch.Generator().manual_seed(zlib.crc32(sample.tobytes()))


def decode_delta(delta: Delta, device: str | torch.device = "cpu") -> Tensor:
    """Return the flat float32 values of delta, its scale included."""
    update = allocate_vector(delta.parameter_count, torch.float32, device)
    _process_blocks(delta, update.device, lambda blocks, span: blocks.decode(update[span]))
    return update


def decode_blocks(delta: Delta, start: int, matrix: Tensor) -> None:
    """Overwrite the rows of matrix with the blocks of delta from index start, then with zeros."""
    packed, steps = (item[start : start + len(matrix)] for item in delta.get_tensors())
    blocks_class = _choose_blocks_class(delta.parameter_count, matrix.device)
    blocks_class(packed, steps, delta.bit_count).decode(matrix[: len(steps)].view(-1))
    matrix[len(steps) :] = 0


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


def accumulate_delta(total: Tensor, coefficient: float, delta: Delta) -> None:
    """Add coefficient * delta to the float32 vector total in place."""
    _process_blocks(
        delta, total.device, lambda blocks, span: blocks.accumulate(total[span], coefficient)
    )


def combine_deltas(terms: Iterable[tuple[float, Delta]], resolution: float = 0.0) -> Delta:
    """Return the quantised sum of coefficient * delta. terms is consumed lazily, one at a time."""
    total, bit_count = None, 4
    for coefficient, delta in terms:
        if total is None:
            total = allocate_vector(delta.parameter_count, torch.float32).zero_()
        bit_count = max(bit_count, delta.bit_count)
        accumulate_delta(total, coefficient, delta)
    if total is None:
        raise InvalidDeltaError("combine_deltas needs at least one term")
    return encode_delta(total, bit_count=bit_count, resolution=resolution)
