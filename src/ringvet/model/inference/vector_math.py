"""Vector operations for inference. Each lane's result depends on that lane alone."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic, register_jitable

from ringvet.model.kernels.simd import (
    FLOATS,
    LANE_COUNT,
    WORD,
    WORDS,
    broadcast_integer,
    call_llvm,
    convert_to_floats,
    emit_broadcast,
    emit_prefetch,
    select_maximum,
    view_as_floats,
    view_as_integers,
)

_FEATURES = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
HAS_HALF_LOADS = "+f16c" in _FEATURES or "+neon" in _FEATURES
PANEL_WIDTH = 64 if "+avx512bw" in _FEATURES else 16
TILE_ROW_COUNT = 6
"""A tile's sums fill three quarters of the vector registers."""
_PREFETCH_VECTOR_COUNT = 128
_ROUNDING_OFFSET = 1.5 * 2**23
"""Adding it to a float32 leaves the nearest integer in the lowest bits."""


@register_jitable  # type: ignore[untyped-decorator]
def broadcast_float(value: float) -> Any:
    return convert_to_floats(broadcast_integer(np.int32(0))) + value


@register_jitable  # type: ignore[untyped-decorator]
def compute_exponentials(values: Any, minimum: float, maximum: float) -> Any:
    """Return exp of values, which are first clamped to a range within [-87, 88]. NaN stays NaN."""
    values = select_maximum(select_maximum(values, minimum) * -1, -maximum) * -1
    rounded = values * 1.44269504 + _ROUNDING_OFFSET
    exponents = rounded - _ROUNDING_OFFSET
    rest = values - exponents * 0.693359375 + exponents * 2.12194440e-4
    series = ((rest * 1.9875691e-4 + 1.3981999e-3) * rest + 8.3334519e-3) * rest + 4.1665796e-2
    series = ((series * rest + 0.16666665) * rest + 0.5) * (rest * rest) + rest + 1
    return series * view_as_floats((view_as_integers(rounded) + 127) << 23)


@intrinsic  # type: ignore[untyped-decorator]
def count_trailing_zeros(typing_context: Any, value: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        word = context.cast(builder, arguments[0], value, types.uint64)
        return call_llvm(builder, "cttz.i64", word.type, word, cgutils.true_bit)

    return types.uint64(value), emit


def _emit_multiply_add(builder: Any, left: Any, right: Any, addend: Any) -> Any:
    """An int32 factor holds two int16 values, whose two products are added."""
    if addend.type == FLOATS:
        return call_llvm(builder, f"fmuladd.v{LANE_COUNT}f32", FLOATS, left, right, addend)
    if "+avx512vnni" in _FEATURES:
        # No sum saturates, but LLVM would split the plain instruction into two.
        return call_llvm(builder, "x86.avx512.vpdpwssds.512", WORDS, addend, left, right)
    halves, words = (ir.VectorType(ir.IntType(size), 2 * LANE_COUNT) for size in (16, 32))
    factors = (builder.sext(builder.bitcast(item, halves), words) for item in (left, right))
    products = builder.mul(*factors)
    masks = (WORDS(list(map(WORD, range(start, 2 * LANE_COUNT, 2)))) for start in (0, 1))
    pairs = builder.add(*(builder.shuffle_vector(products, products, mask) for mask in masks))
    return builder.add(addend, pairs)


def _define_tile_product(row_count: int) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        def get_pointer(position: int, *indexes: Any) -> Any:
            kind = signature.args[position]
            array = context.make_array(kind)(context, builder, arguments[position])
            return cgutils.get_item_pointer(context, builder, kind, array, indexes)

        def list_pointers(pointer: Any, vector: Any) -> list[Any]:
            pointer = builder.bitcast(pointer, vector.as_pointer())
            return [builder.gep(pointer, [WORD(i)]) for i in range(PANEL_WIDTH // LANE_COUNT)]

        first_row, column, start, length = arguments[4:]
        rows = [builder.add(first_row, first_row.type(index)) for index in range(row_count)]
        vector = FLOATS if signature.args[0].dtype == types.float32 else WORDS
        sums = [
            [
                cgutils.alloca_once_value(builder, vector(None))
                for _ in range(PANEL_WIDTH // LANE_COUNT)
            ]
            for _ in rows
        ]
        with cgutils.for_range(builder, length) as loop:
            pointers = list_pointers(
                get_pointer(2, builder.add(start, loop.index), start.type(0)), vector
            )
            weights = [builder.load(pointer, align=4) for pointer in pointers]
            # One row waits for memory, and the hardware prefetches only within a page.
            for pointer in pointers if row_count == 1 else ():
                emit_prefetch(builder, builder.gep(pointer, [WORD(_PREFETCH_VECTOR_COUNT)]))
            for row, totals in zip(rows, sums, strict=True):
                values = emit_broadcast(builder, builder.load(get_pointer(0, row, loop.index)))
                for item, total in zip(weights, totals, strict=True):
                    builder.store(
                        _emit_multiply_add(builder, values, item, builder.load(total)), total
                    )
        for row, totals in zip(rows, sums, strict=True):
            scales = emit_broadcast(builder, builder.load(get_pointer(1, row)))
            pointers = list_pointers(get_pointer(3, row, column), FLOATS)
            for pointer, total in zip(pointers, totals, strict=True):
                result, previous = builder.load(total), builder.load(pointer, align=4)
                result = result if vector == FLOATS else builder.sitofp(result, FLOATS)
                builder.store(
                    _emit_multiply_add(builder, result, scales, previous), pointer, align=4
                )

    def define(
        typing_context: Any,
        inputs: Any,
        scales: Any,
        panels: Any,
        outputs: Any,
        row: Any,
        column: Any,
        start: Any,
        length: Any,
    ) -> Any:
        assert inputs.dtype == panels.dtype
        return types.void(inputs, scales, panels, outputs, *[types.intp] * 4), emit

    return intrinsic(define)


add_row_product = _define_tile_product(1)
"""outputs[row, column:][:PANEL_WIDTH] += scales[row] * inputs[row, :length] @ panels[start:]."""
add_tile_product = _define_tile_product(TILE_ROW_COUNT)
"""add_row_product for TILE_ROW_COUNT rows, with the same operations in the same order."""


@intrinsic  # type: ignore[untyped-decorator]
def store_rounded(typing_context: Any, words: Any, row: Any, index: Any, vector: Any) -> Any:
    """Overwrite words[row, index:] with the lanes of a float vector as int16, two in each."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        array = context.make_array(words)(context, builder, arguments[0])
        pointer = cgutils.get_item_pointer(context, builder, words, array, arguments[1:3])
        offsets = emit_broadcast(builder, ir.FloatType()(_ROUNDING_OFFSET))
        bits = builder.bitcast(builder.fadd(arguments[3], offsets), WORDS)
        codes = builder.trunc(bits, ir.VectorType(ir.IntType(16), WORDS.count))
        builder.store(codes, builder.bitcast(pointer, codes.type.as_pointer()), align=4)

    return types.void(words, types.intp, types.intp, vector), emit
