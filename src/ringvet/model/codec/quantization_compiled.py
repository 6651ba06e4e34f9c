"""The operations of quantization.Blocks as single-pass machine code for the CPU.

Importing Numba costs time and memory, so the codec loads this module only for large models.
"""

from collections.abc import Callable
from functools import cache
from typing import Any

import numpy as np
import torch
from llvmlite import ir
from numba import types
from numba.core.registry import cpu_target
from numba.extending import intrinsic, register_jitable
from torch import Tensor

from ringvet.model.codec.quantization import BLOCK_SIZE, MAX_WEIGHT, MIN_STEP, ZERO_CODES, Blocks
from ringvet.model.compilation import Kernel, compile_kernel


@cache
def can_convert_halves() -> bool:
    """Return whether the target that Numba compiles for converts float16 in hardware.

    Otherwise LLVM calls a routine that Numba does not link, and the kernel crashes the process.
    NUMBA_CPU_NAME and NUMBA_CPU_FEATURES can make that target differ from the processor.
    """
    triple, _, features = cpu_target.target_context.codegen().magic_tuple()
    return triple.startswith(("aarch64", "arm64")) or "+f16c" in features.split(",")


def _define_conversion(signature: Any, emit: Callable[[Any, Any], Any]) -> Any:
    """Return a function for use in kernels, given the LLVM instructions that implement it."""

    def define(typing_context: Any, value: Any) -> Any:
        return signature, lambda context, builder, _, arguments: emit(builder, arguments[0])

    return intrinsic(define)


# Numba has no 16-bit floating-point types on the CPU, so kernels hold them as uint16.
_load_half = _define_conversion(
    types.float32(types.uint16),
    lambda builder, bits: builder.fpext(builder.bitcast(bits, ir.HalfType()), ir.FloatType()),
)
_store_half = _define_conversion(
    types.uint16(types.float32),
    lambda builder, value: builder.bitcast(builder.fptrunc(value, ir.HalfType()), ir.IntType(16)),
)
_get_bits = _define_conversion(
    types.uint32(types.float32), lambda builder, value: builder.bitcast(value, ir.IntType(32))
)
_from_bits = _define_conversion(
    types.float32(types.uint32), lambda builder, bits: builder.bitcast(bits, ir.FloatType())
)


@register_jitable(inline="always")  # type: ignore[untyped-decorator]
def _read_value(packed: Any, step: Any, bit_count: int, plane: int, index: int) -> Any:
    code = np.uint8((packed[index] >> plane * bit_count) & (1 << bit_count) - 1)
    zero_code = np.float32(1.5 if bit_count == 2 else 1 << bit_count - 1)  # As in ZERO_CODES.
    return (np.float32(code) - zero_code) * _from_bits(np.uint32(step << 16))


@cache
def _create_kernels(bit_count: int) -> dict[str, Kernel]:
    """Return kernels in which bit_count is a constant, so that their loops are vectorised."""
    plane_count, plane_size = 8 // bit_count, BLOCK_SIZE * bit_count // 8
    zero_code, max_code = np.float32(ZERO_CODES[bit_count]), 2**bit_count - 1
    max_weight = np.float32(MAX_WEIGHT)

    def quantize(
        packed: Any, steps: Any, values: Any, scale: Any, resolution: Any, dither: Any
    ) -> Any:
        total_increase = np.float64(0)
        for block in range(len(steps)):
            start = block * BLOCK_SIZE
            if bit_count == 2:
                square_sum = np.float32(0)
                for index in range(BLOCK_SIZE):
                    square_sum += values[start + index] * values[start + index]
                step = np.sqrt(square_sum / np.float32(BLOCK_SIZE))
            else:
                # Magnitudes order like their bits, and NaN is the largest, so it propagates.
                max_bits = np.uint32(0)
                for index in range(BLOCK_SIZE):
                    max_bits = max(max_bits, np.uint32(_get_bits(values[start + index]) << 1))
                step = _from_bits(np.uint32(max_bits >> 1)) / (zero_code - np.float32(1))
            step = np.maximum(step * abs(scale), np.float32(MIN_STEP))
            if resolution:
                step = np.ceil(step / resolution) * resolution
            steps[block] = min(_get_bits(step) + 0x8000, 0x7FFFFFFF) >> 16
            step = _from_bits(np.uint32(steps[block] << 16))
            factor, block_dither, increase = scale / step, dither[block], np.float32(0)
            for index in range(plane_size):
                byte = np.uint8(0)
                for plane in range(plane_count):
                    offset = plane * plane_size + index
                    value = values[start + offset] * factor
                    shift = block_dither + dither[block + offset]
                    code = np.rint(value + (shift - np.rint(shift) + zero_code))
                    code = min(max(code, np.float32(0)), np.float32(max_code))
                    increase += (code - zero_code) * (code - zero_code) - value * value
                    byte = np.uint8(byte | np.uint8(code) << plane * bit_count)
                packed[block * plane_size + index] = byte
            total_increase += np.float64(increase) * step * step
        return total_increase

    def decode(packed: Any, steps: Any, values: Any) -> None:
        for block, step in enumerate(steps):
            codes = packed[block * plane_size :]
            for plane in range(plane_count):
                targets = values[block * BLOCK_SIZE + plane * plane_size :]
                for index in range(plane_size):
                    targets[index] = _read_value(codes, step, bit_count, plane, index)

    def accumulate(packed: Any, steps: Any, total: Any, coefficient: Any) -> None:
        for block, step in enumerate(steps):
            codes = packed[block * plane_size :]
            for plane in range(plane_count):
                totals = total[block * BLOCK_SIZE + plane * plane_size :]
                for index in range(plane_size):
                    totals[index] += coefficient * _read_value(codes, step, bit_count, plane, index)

    def apply(packed: Any, steps: Any, parent: Any, weights: Any) -> None:
        for block, step in enumerate(steps):
            codes = packed[block * plane_size :]
            for plane in range(plane_count):
                start = block * BLOCK_SIZE + plane * plane_size
                sources, targets = parent[start:], weights[start:]
                for index in range(plane_size):
                    value = _read_value(codes, step, bit_count, plane, index)
                    value += _load_half(sources[index])
                    targets[index] = _store_half(min(max(value, -max_weight), max_weight))

    def sum_groups(packed: Any, steps: Any, group_size: int, sums: Any, square_sums: Any) -> None:
        for block, step in enumerate(steps):
            codes = packed[block * plane_size :]
            for plane in range(plane_count):
                start = block // group_size * BLOCK_SIZE + plane * plane_size
                totals, square_totals = sums[start:], square_sums[start:]
                for index in range(plane_size):
                    value = _read_value(codes, step, bit_count, plane, index)
                    totals[index] += value
                    square_totals[index] += value * value

    kernels: dict[str, Kernel] = {}
    for kernel in (quantize, decode, accumulate, apply, sum_groups):
        kernel.__qualname__ += f"_{bit_count}"  # The name of its symbol must be unique.
        # Only the encoder may reorder sums: its output is data, not something to reproduce.
        fastmath = {"reassoc"} if kernel is quantize else False
        kernels[kernel.__name__] = compile_kernel(fastmath=fastmath, _nrt=False)(kernel)
    return kernels


def _to_array(tensor: Tensor) -> Any:
    return (tensor.view(torch.uint16) if tensor.itemsize == 2 else tensor).view(-1).numpy()


class CompiledBlocks(Blocks):
    """Whole blocks and contiguous CPU tensors only. The kernels do not check bounds."""

    def quantize(self, values: Tensor, scale: float, resolution: float, dither: Tensor) -> float:
        assert len(dither) >= len(self.steps) + BLOCK_SIZE - 1
        arguments = np.float32(scale), np.float32(resolution), dither.numpy()
        return float(self._run_kernel("quantize", [values], *arguments))

    def decode(self, values: Tensor) -> None:
        self._run_kernel("decode", [values])

    def accumulate(self, total: Tensor, coefficient: float) -> None:
        self._run_kernel("accumulate", [total], np.float32(coefficient))

    def apply(self, parent: Tensor, weights: Tensor) -> None:
        self._run_kernel("apply", [parent, weights])

    def sum_groups(self, group_size: int, sums: Tensor, square_sums: Tensor) -> None:
        assert sums.numel() == square_sums.numel() >= len(self.steps) / group_size * BLOCK_SIZE
        self._run_kernel("sum_groups", [], group_size, *map(_to_array, (sums, square_sums)))

    def _run_kernel(self, name: str, vectors: list[Tensor], *arguments: object) -> Any:
        assert all(len(vector) == len(self.steps) * BLOCK_SIZE for vector in vectors)
        arrays = [_to_array(tensor) for tensor in (self.packed, self.steps, *vectors)]
        return _create_kernels(self.bit_count)[name](*arrays, *arguments)
