"""Matrix products in int8, which are exact, or in float32, and the quantisation of their operands.

A code is an integer from -MAX_CODE to MAX_CODE. A word is 4 codes that are consecutive along the
depth of a product, or one float32. The right operand is stored as panels of [word, PANEL_WIDTH].
The instructions need one unsigned operand, so panels hold code + ZERO_CODE, which the offset of
each left row compensates.
"""

from functools import cache
from itertools import product
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic

from ringvet.model.kernels import simd
from ringvet.model.kernels.simd import LANE_COUNT, WORD, call_llvm, emit_broadcast
from ringvet.model.kernels.team import compile_function

Pairs = list[tuple[Any, Any]]
"""For consecutive words, a vector of a panel and the broadcast word of a row."""

PANEL_WIDTH = 32
BLOCK_ROW_COUNT = 8
"""A product reads and writes a multiple of this many rows."""
MAGNITUDE_BITS = 0x7FFFFFFF
MIN_MAGNITUDE = np.float32(1e-30)
_ROUNDING_OFFSET = np.float32(1.5 * 2**23)
_ROUNDING_OFFSET_BITS = int(_ROUNDING_OFFSET.view(np.int32))
_FEATURES = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
HAS_FAST_BFLOAT16 = all(f"+{name}" in _FEATURES for name in ("avx512bf16", "avx512vnni", "sse4a"))
"""Only AMD has SSE4a. vdpbf16ps doubles float32's rate there, and has not been timed on Intel."""


@cache
def find_instruction_set() -> str | None:
    """Return the fastest instructions for products that Numba's target has, if any.

    NUMBA_CPU_NAME and NUMBA_CPU_FEATURES can make that target differ from the processor.
    """
    names = [name for name in ("avx512vnni", "avxvnni", "avx2") if f"+{name}" in _FEATURES]
    return names[0] if names and "+f16c" in _FEATURES else None


HAS_PAIRED_PRODUCTS = find_instruction_set() == "avx512vnni" and "+sse4a" in _FEATURES
"""Whether paired_products.py is faster than multiply_block. Intel's cores have no spare pipes."""
ZERO_CODE = 64 if find_instruction_set() == "avx2" or HAS_PAIRED_PRODUCTS else 128
"""With 7-bit codes, AVX2 sums four products in 16 bits, which is 1.4 times as fast. Paired products
need them too, and give the same sums."""
MAX_CODE = np.float32(ZERO_CODE - 1)
_SIGN_BITS = np.uint32(0x01010101 * ZERO_CODE).view(np.int32)
_CODE_BITS = np.uint32(0x01010101 * (2 * ZERO_CODE - 1)).view(np.int32)


def _emit_vnni_sum(builder: Any, total: Any, pairs: Pairs) -> Any:
    name = f"x86.avx512.vpdpbusd.{32 * total.type.count}"
    return call_llvm(builder, name, total.type, total, *pairs[0])


def _emit_avx2_sum(builder: Any, total: Any, pairs: Pairs) -> Any:
    octets, shorts = ir.VectorType(ir.IntType(8), 32), ir.VectorType(ir.IntType(16), 16)
    operands = [[builder.bitcast(operand, octets) for operand in pair] for pair in pairs]
    sums = builder.add(*(call_llvm(builder, "x86.avx2.pmadd.ub.sw", shorts, *o) for o in operands))
    return builder.add(total, call_llvm(builder, "x86.avx2.pmadd.wd", total.type, sums, shorts(1)))


def _emit_float_sum(builder: Any, total: Any, pairs: Pairs) -> Any:
    floats = ir.VectorType(ir.FloatType(), total.type.count)
    operands = [builder.bitcast(operand, floats) for operand in (*pairs[0], total)]
    result = call_llvm(builder, f"fmuladd.v{floats.count}f32", floats, *operands)
    return builder.bitcast(result, total.type)


def _emit_bfloat16_sum(builder: Any, total: Any, pairs: Pairs) -> Any:
    floats = ir.VectorType(ir.FloatType(), total.type.count)
    name, operands = f"x86.avx512bf16.dpbf16ps.{32 * floats.count}", pairs[0]
    result = call_llvm(builder, name, floats, builder.bitcast(total, floats), *operands)
    return builder.bitcast(result, total.type)


@intrinsic  # type: ignore[untyped-decorator]
def multiply_block(
    typing_context: Any, addresses: Any, strides: Any, word_count: Any, sum_array: Any
) -> Any:
    """Multiply BLOCK_ROW_COUNT rows with a panel, and prefetch a quarter of a panel's size.

    addresses are those of the rows, the panel, the offsets, the sums and the bytes to prefetch.
    strides are in words: between rows, between a row's words, and between rows of the sums.
    Only the type of sum_array matters: float32 selects that arithmetic. uint32 selects words of
    two bfloat16 values, whose sums are float32, and needs HAS_FAST_BFLOAT16.
    """
    name = find_instruction_set()
    emit_sum = _emit_avx2_sum if name == "avx2" else _emit_vnni_sum
    emit_sum = _emit_float_sum if sum_array.dtype == types.float32 else emit_sum
    emit_sum = _emit_bfloat16_sum if sum_array.dtype == types.uint32 else emit_sum
    has_offsets, word_step = sum_array.dtype == types.int32, 2 if emit_sum is _emit_avx2_sum else 1
    # Two vectors for each of these rows fill half of the registers.
    lane_count, row_count = (16, 8) if name == "avx512vnni" else (8, 4)
    vector = ir.VectorType(WORD, lane_count)

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        left, panel, offsets, sums, prefetched = cgutils.unpack_tuple(builder, arguments[0])
        row_stride, word_stride, sum_stride = cgutils.unpack_tuple(builder, arguments[1])

        def locate(address: Any, kind: Any, *terms: tuple[Any, int]) -> Any:
            pointer = builder.inttoptr(address, WORD.as_pointer())
            for value, factor in terms:
                pointer = builder.gep(pointer, [builder.mul(value, cgutils.intp_t(factor))])
            return builder.bitcast(pointer, kind.as_pointer())

        def broadcast_word(address: Any, *terms: tuple[Any, int]) -> Any:
            return emit_broadcast(builder, builder.load(locate(address, WORD, *terms)), lane_count)

        def load_pair(word: Any, row: int, column: int) -> tuple[Any, Any]:
            pointer = locate(panel, vector, (word, PANEL_WIDTH), (word.type(1), column))
            codes = broadcast_word(left, (builder.mul(word, word_stride), 1), (row_stride, row))
            return builder.load(pointer, align=4), codes

        def emit_part(rows: range, columns: tuple[int, int]) -> None:
            one, totals = cgutils.intp_t(1), {}
            for row, column in product(rows, columns):
                offset = broadcast_word(offsets, (one, row)) if has_offsets else vector(None)
                totals[row, column] = cgutils.alloca_once_value(builder, offset)
            step = cgutils.intp_t(word_step)
            with cgutils.for_range_slice(builder, step.type(0), arguments[2], step) as (first, _):
                if rows[0] == columns[0] == 0:
                    simd.emit_prefetch(builder, locate(prefetched, WORD, (first, PANEL_WIDTH // 4)))
                words = [builder.add(first, step.type(index)) for index in range(word_step)]
                for (row, column), total in totals.items():
                    pairs = [load_pair(word, row, column) for word in words]
                    builder.store(emit_sum(builder, builder.load(total), pairs), total)
            for (row, column), total in totals.items():
                pointer = locate(sums, vector, (sum_stride, row), (one, column))
                builder.store(builder.load(total), pointer, align=4)

        for row in range(0, BLOCK_ROW_COUNT, row_count):
            for column in range(0, PANEL_WIDTH, 2 * lane_count):
                emit_part(range(row, row + row_count), (column, column + lane_count))

    return types.void(addresses, strides, types.intp, sum_array), emit


@compile_function
def multiply_panels(
    left: int,
    row_stride: int,
    word_stride: int,
    row_count: int,
    offsets: int,
    panels: int,
    column_count: int,
    word_count: int,
    sums: Any,
) -> None:
    """Set sums[:row_count, :column_count] to left @ panels.

    left, offsets and panels are addresses, and strides are in words. A row's offset is -ZERO_CODE
    times the sum of its codes. In int8, word_count must be even.
    With 32 rows, the whole next panel is prefetched during each product.
    """
    panel_size, strides = 4 * PANEL_WIDTH * word_count, (row_stride, word_stride, sums.shape[1])
    for column in range(0, column_count, PANEL_WIDTH):
        for row in range(0, row_count, BLOCK_ROW_COUNT):
            prefetched = panels + panel_size + row * (panel_size >> 5)
            target = simd.get_address(sums, (row, column))
            addresses = left + 4 * row * row_stride, panels, offsets + 4 * row, target, prefetched
            multiply_block(addresses, strides, word_count, sums)
        panels += panel_size


@compile_function
def round_to_codes(values: Any) -> Any:
    return simd.view_as_integers(values + _ROUNDING_OFFSET) - _ROUNDING_OFFSET_BITS


@compile_function
def stage_values(staged: Any, row: int, column: int, values: Any, magnitudes: Any) -> Any:
    """Store the bits of values for quantize_row. Return the updated maximum of their magnitudes."""
    bits = simd.view_as_integers(values)
    simd.store_vector(staged, (row, column), bits)
    return simd.select_maximum(magnitudes, bits & MAGNITUDE_BITS)


@compile_function
def quantize_row(staged: Any, row: int, magnitudes: Any, codes: Any, code_row: int) -> Any:
    """Write the codes of a staged row. Return their scale, which keeps a NaN, and their offset."""
    magnitude, total = simd.find_max_magnitude(magnitudes), simd.broadcast_integer(0)
    factor = MAX_CODE / (magnitude + MIN_MAGNITUDE)
    for column in range(0, codes.shape[1], LANE_COUNT):
        values = simd.view_as_floats(simd.load_vector(staged, (row, column)))
        rounded = round_to_codes(values * factor)
        simd.store_vector(codes, (code_row, column), rounded)
        total = total + rounded
    return magnitude / MAX_CODE, -ZERO_CODE * simd.sum_lanes(total)


@compile_function
def interleave_codes(first: Any, second: Any, third: Any, fourth: Any) -> Any:
    """Return words that hold a lane of each argument."""
    return first & 255 | (second & 255) << 8 | (third & 255) << 16 | fourth << 24


@compile_function
def add_zero_code(words: Any) -> Any:
    """Return words as a panel holds them."""
    return (words ^ _SIGN_BITS) & _CODE_BITS
