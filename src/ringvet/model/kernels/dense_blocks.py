"""The operands of the dense layers' products, in blocks of BLOCK_ROW_COUNT x PANEL_WIDTH values.

A block is computed, finished and stored while it is in the first-level cache. In float32 a word
is one value. In bfloat16 it is two that are summed in a product: a tile's word has columns i and
i + LANE_COUNT of a block, and a record's word has two consecutive rows.
"""

from typing import Any, NamedTuple

import numpy as np

from ringvet.model.kernels import simd
from ringvet.model.kernels.products import (
    BLOCK_ROW_COUNT,
    HAS_FAST_BFLOAT16,
    PANEL_WIDTH,
    multiply_block,
)
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import compile_function

TILE_ROW_COUNT = 32
INPUT, RESIDUAL, HIDDEN, DETECTORS = range(4)
"""The kinds of layer. The first two write the residual stream, and the others read it."""
UPPER_HALF_BITS = -1 << 16
_SIGN_AND_EXPONENT_BITS = -1 << 23


class Record(NamedTuple):
    """What the passes of a step keep for each other. Rows are padded to whole blocks."""

    panels: Any
    """[panel, word, PANEL_WIDTH], with each layer's inputs and the gradient of its outputs."""
    derivatives: Any
    """[row, detector of each path], of the pooled outputs."""
    is_bfloat16: bool
    bypasses_cache: bool
    """A store that misses the cache would first read its line from memory."""


@compile_function
def _round_to_bfloat16(values: Any) -> Any:
    """Return words whose upper half is the nearest bfloat16. Adding to the bits could lose NaN."""
    powers = simd.view_as_floats(simd.view_as_integers(values) & _SIGN_AND_EXPONENT_BITS)
    return simd.view_as_integers(values + powers * 2**-8)


@compile_function
def pack_bfloat16(lower: Any, upper: Any) -> Any:
    """Return words of two bfloat16 values, in the type of a float32 array's vectors."""
    words = _round_to_bfloat16(lower) >> 16 & 0xFFFF | _round_to_bfloat16(upper) & UPPER_HALF_BITS
    return simd.view_as_floats(words)


@compile_function
def multiply_words(
    left: int, strides: Any, right: int, word_count: int, prefetched: int, block: Any, record: Any
) -> None:
    """Overwrite block, in the arithmetic of record. See multiply_block for the other arguments."""
    addresses = left, right, 0, simd.get_address(block, (0, 0)), prefetched
    all_strides = strides[0], strides[1], PANEL_WIDTH
    if HAS_FAST_BFLOAT16 and record.is_bfloat16:
        multiply_block(addresses, all_strides, word_count, block.view(np.uint32))
    else:
        multiply_block(addresses, all_strides, word_count, block)


@compile_function
def multiply_tile(
    tile: Any, row: int, depth: int, panels: int, column: int, block: Any, record: Record
) -> None:
    """Set block to that of tile[:, :depth] @ panels at row and column. panels is an address."""
    word_count = depth >> record.is_bfloat16
    right, size = panels + 4 * column * word_count, 4 * PANEL_WIDTH * word_count
    left, prefetched = simd.get_address(tile, (row, 0)), right + size + row * (size >> 5)
    multiply_words(left, (tile.shape[1], 1), right, word_count, prefetched, block, record)


@compile_function
def load_block(array: Any, row: int, column: int, block: Any) -> None:
    """Copy array's block at row and column. Rows beyond the array's last are zero."""
    for line in range(BLOCK_ROW_COUNT):
        for lane in range(0, PANEL_WIDTH, LANE_COUNT):
            values = simd.broadcast_float(0)
            if row + line < len(array):
                values = simd.load_vector(array, (row + line, column + lane))
            simd.store_vector(block, (line, lane), values)


@compile_function
def store_block(block: Any, array: Any, row: int, column: int) -> None:
    """The reverse of load_block."""
    for line in range(min(BLOCK_ROW_COUNT, len(array) - row)):
        for lane in range(0, PANEL_WIDTH, LANE_COUNT):
            values = simd.load_vector(block, (line, lane))
            simd.store_vector(array, (row + line, column + lane), values)


@compile_function
def prefetch_block(array: Any, row: int, column: int) -> None:
    for line in range(min(BLOCK_ROW_COUNT, len(array) - row)):
        for lane in range(0, PANEL_WIDTH, LANE_COUNT):
            simd.prefetch_vector(array, (row + line, column + lane))


@compile_function
def prefetch_record(record: Record, panel: int, row: int) -> None:
    for word in range(BLOCK_ROW_COUNT >> record.is_bfloat16):
        for lane in range(0, PANEL_WIDTH, LANE_COUNT):
            simd.prefetch_vector(record.panels, (panel, (row >> record.is_bfloat16) + word, lane))


@compile_function
def _pack_rows(block: Any, word: int, lane: int, record: Record) -> Any:
    if not record.is_bfloat16:
        return simd.load_vector(block, (word, lane))
    even = simd.load_vector(block, (2 * word, lane))
    return pack_bfloat16(even, simd.load_vector(block, (2 * word + 1, lane)))


@compile_function
def store_operands(
    block: Any, tile: Any, row: int, column: int, record: Record, first_panel: int, start: int
) -> None:
    """Store block in tile for the next product, and in record for the weights' gradient.

    start is the record's row of the tile's first, and first_panel is that of column 0.
    """
    panel, first_word = first_panel + column // PANEL_WIDTH, (start + row) >> record.is_bfloat16
    # Separate loops keep LLVM from merging both kinds of store into a cached one.
    if record.bypasses_cache:
        for word in range(BLOCK_ROW_COUNT >> record.is_bfloat16):
            for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                words = _pack_rows(block, word, lane, record)
                simd.stream_vector(record.panels, (panel, first_word + word, lane), words)
    else:
        for word in range(BLOCK_ROW_COUNT >> record.is_bfloat16):
            for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                words = _pack_rows(block, word, lane, record)
                simd.store_vector(record.panels, (panel, first_word + word, lane), words)
    if not record.is_bfloat16:
        store_block(block, tile, row, column)
        return
    for line in range(BLOCK_ROW_COUNT):
        halves = simd.load_vector(block, (line, 0)), simd.load_vector(block, (line, LANE_COUNT))
        simd.store_vector(tile, (row + line, column >> 1), pack_bfloat16(*halves))


@compile_function
def load_recorded_vector(record: Record, panel: int, row: int, lane: int) -> Any:
    words = simd.load_vector(record.panels, (panel, row >> record.is_bfloat16, lane))
    if not record.is_bfloat16:
        return words
    bits = simd.view_as_integers(words)
    return simd.view_as_floats(bits & UPPER_HALF_BITS if row & 1 else bits << 16)
