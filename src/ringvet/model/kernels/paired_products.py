"""Exact int8 products with a third fewer multiplications, by Winograd's inner product.

    x[0] * y[0] + x[1] * y[1] = (y[0] + x[1]) * (y[1] + x[0]) - x[0] * x[1] - y[0] * y[1]

The last two terms depend on only a row or only a column. Sums of two 7-bit codes fit into a byte,
and AMD's cores add bytes in the two vector pipes that cannot multiply. Of every three words, the
first two are a pair and the third is multiplied directly, which fills all four pipes. The panels
are those of products.py.
"""

from itertools import product
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from ringvet.model.kernels import simd
from ringvet.model.kernels.products import BLOCK_ROW_COUNT, PANEL_WIDTH, ZERO_CODE
from ringvet.model.kernels.simd import INTEGER_VECTOR, LANE_COUNT, WORD, WORDS
from ringvet.model.kernels.team import compile_function

_BYTES = ir.VectorType(ir.IntType(8), 4 * LANE_COUNT)
_SHIFTS = np.array([-ZERO_CODE, ZERO_CODE, 0] * LANE_COUNT).astype(np.int8).repeat(4).view(np.int32)
"""Added to a row's words, these make a pair's first sum unsigned and its second signed."""
_FIRST_SHIFT, _SECOND_SHIFT = map(int, _SHIFTS[:2])
_LANES = np.arange(LANE_COUNT, dtype=np.int32)


def _emit_byte_sums(builder: Any, first: Any, second: Any) -> Any:
    sums = builder.add(builder.bitcast(first, _BYTES), builder.bitcast(second, _BYTES))
    return builder.bitcast(sums, WORDS)


def _emit_products(builder: Any, totals: Any, unsigned: Any, signed: Any) -> Any:
    return simd.call_llvm(builder, "x86.avx512.vpdpbusd.512", WORDS, totals, unsigned, signed)


@intrinsic  # type: ignore[untyped-decorator]
def _add_bytes(typing_context: Any, first: Any, second: Any) -> Any:
    signature = INTEGER_VECTOR(INTEGER_VECTOR, INTEGER_VECTOR)
    return signature, lambda context, builder, _, values: _emit_byte_sums(builder, *values)


@intrinsic  # type: ignore[untyped-decorator]
def _add_products(typing_context: Any, totals: Any, unsigned: Any, signed: Any) -> Any:
    signature = INTEGER_VECTOR(INTEGER_VECTOR, INTEGER_VECTOR, INTEGER_VECTOR)
    return signature, lambda context, builder, _, values: _emit_products(builder, *values)


@compile_function
def pair_row(codes: Any, row: int) -> Any:
    """Shift codes[row] for multiply_paired_block, and return the term to add to its offset.

    Up to 64 bytes that follow the row are read and written back.
    """
    zeros, paired_count = simd.broadcast_integer(0), codes.shape[1] // 12 * 3
    totals, distances = zeros, simd.load_vector(_LANES, 0) - paired_count
    current, following = simd.load_vector(_SHIFTS, 0), simd.load_vector(_SHIFTS, 1)
    for column in range(0, 4 * paired_count, 4 * LANE_COUNT):
        shifts = current & distances >> 31
        words = _add_bytes(simd.load_words(codes, (row, column)), shifts)
        partners = _add_bytes(simd.load_words(codes, (row, column + 4)), following)
        totals = totals + _add_products(zeros, partners, words & shifts >> 31)
        simd.store_words(codes, (row, column), words)
        # The next vector's shifts start one word later. Each lane cycles through all three.
        current, following = following, current ^ following ^ (_FIRST_SHIFT ^ _SECOND_SHIFT)
        distances = distances + LANE_COUNT
    return -simd.sum_lanes(totals)


def _emit_block(builder: Any, arguments: Any, row_count: int, is_first: bool) -> None:
    *addresses, word_count, sum_stride = arguments
    left, panel, offsets, sums, prefetched, column_terms = (
        builder.inttoptr(address, WORD.as_pointer()) for address in addresses
    )
    size, rows, columns = cgutils.intp_t, range(row_count), range(0, PANEL_WIDTH, LANE_COUNT)

    def locate(pointer: Any, index: Any, factor: int, constant: int = 0) -> Any:
        pointer = builder.gep(pointer, [builder.mul(index, size(factor))])
        return builder.gep(pointer, [size(constant)])

    def locate_vector(*arguments: Any) -> Any:
        return builder.bitcast(locate(*arguments), WORDS.as_pointer())

    def load_panel(word: Any, distance: int, column: int) -> Any:
        pointer = locate_vector(panel, word, PANEL_WIDTH, distance * PANEL_WIDTH + column)
        return builder.load(pointer, align=4)

    def load_codes(word: Any, distance: int, row: int) -> Any:
        pointer = locate(locate(left, word_count, row), word, 1, distance)
        return simd.emit_broadcast(builder, builder.load(pointer))

    def add_word(total: Any, word: Any, distance: int, row: int, column: int) -> None:
        operands = load_panel(word, distance, column), load_codes(word, distance, row)
        builder.store(_emit_products(builder, builder.load(total), *operands), total)

    def add_pair(total: Any, word: Any, first: Any, second: Any, column: int) -> None:
        unsigned = _emit_byte_sums(builder, load_panel(word, 0, column), second)
        signed = _emit_byte_sums(builder, load_panel(word, 1, column), first)
        builder.store(_emit_products(builder, builder.load(total), unsigned, signed), total)

    totals, pair_count = {}, builder.udiv(word_count, size(3))
    for row, column in product(rows, columns):
        offset = simd.emit_broadcast(builder, builder.load(locate(offsets, size(row), 1)))
        totals[row, column] = cgutils.alloca_once_value(builder, offset)
    # A column's term is the sum of a row of zeros, whose offset is that of the shifts.
    offset = builder.trunc(builder.mul(pair_count, size(4 * ZERO_CODE**2)), WORD)
    terms = {
        column: cgutils.alloca_once_value(builder, simd.emit_broadcast(builder, offset))
        for column in columns
    }
    paired_count = builder.mul(pair_count, size(3))
    with cgutils.for_range_slice(builder, size(0), paired_count, size(3)) as (word, _):
        for distance in 0, 12:
            simd.emit_prefetch(builder, locate(prefetched, word, PANEL_WIDTH // 4, distance))
        for column in columns if is_first else ():
            add_pair(terms[column], word, WORDS(_FIRST_SHIFT), WORDS(_SECOND_SHIFT), column)
        for row, column in totals:
            other = (row + row_count // 2) % row_count  # Its sums do not wait for this row's.
            add_word(totals[other, column], word, 2, other, column)
            pair = load_codes(word, 0, row), load_codes(word, 1, row)
            add_pair(totals[row, column], word, *pair, column)
    with cgutils.for_range_slice(builder, paired_count, word_count, size(1)) as (word, _):
        for (row, column), total in totals.items():
            add_word(total, word, 0, row, column)
    for column in columns:
        pointer = locate_vector(column_terms, size(column), 1)
        if is_first:
            builder.store(builder.load(terms[column]), pointer, align=4)
        term = builder.load(pointer, align=4)
        for row in rows:
            total = builder.sub(builder.load(totals[row, column]), term)
            builder.store(total, locate_vector(sums, sum_stride, row, column), align=4)
    builder.ret_void()


def _define_block(row_count: int, is_first: bool) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        values = [*cgutils.unpack_tuple(builder, arguments[0]), *arguments[1:]]
        function_type = ir.FunctionType(ir.VoidType(), [value.type for value in values])
        name = f"multiply_paired_block_{row_count}_{is_first}"
        function = cgutils.get_or_insert_function(builder.module, function_type, name)
        if function.is_declaration:
            # Inlined, each row's address becomes a spilled variable of the caller's loops.
            function.linkage = "linkonce_odr"
            function.attributes.add("noinline")
            inner = ir.IRBuilder(function.append_basic_block())
            _emit_block(inner, function.args, row_count, is_first)
        builder.call(function, values)

    def define(typing_context: Any, addresses: Any, word_count: Any, sum_stride: Any) -> Any:
        return types.void(addresses, types.intp, types.intp), emit

    return intrinsic(define)


_multiply_first_block = _define_block(BLOCK_ROW_COUNT, is_first=True)
_multiply_whole_block = _define_block(BLOCK_ROW_COUNT, is_first=False)
_multiply_half_block = _define_block(BLOCK_ROW_COUNT // 2, is_first=False)


@compile_function
def multiply_paired_block(
    addresses: Any, row_count: int, word_count: int, sum_stride: int, is_first: bool
) -> None:
    """Like multiply_block, for contiguous rows from pair_row, of which row_count are needed.

    A sixth address is that of PANEL_WIDTH terms, which the panel's first block writes.
    """
    if is_first:
        _multiply_first_block(addresses, word_count, sum_stride)
    elif row_count > BLOCK_ROW_COUNT // 2:
        _multiply_whole_block(addresses, word_count, sum_stride)
    else:
        _multiply_half_block(addresses, word_count, sum_stride)
