"""Residual perceptrons: a backbone's blocks, and its routed layers of one for each branch."""

import math
from typing import Any, NamedTuple

import numpy as np
from numba.extending import overload, register_jitable
from numpy.typing import NDArray

from ringvet.model.arrays import Rows
from ringvet.model.compilation import compile_kernel
from ringvet.model.inference.vector_math import (
    PANEL_WIDTH,
    TILE_ROW_COUNT,
    add_row_product,
    add_tile_product,
    broadcast_float,
    store_rounded,
)
from ringvet.model.kernels.simd import (
    LANE_COUNT,
    find_max_magnitude,
    load_vector,
    select_maximum,
    store_vector,
    view_as_integers,
)

_GROUP_ROW_COUNT = 40 * TILE_ROW_COUNT
_SLAB_WIDTH = 256
"""Hidden values are computed this many at a time, so that they stay in the cache."""
_MAX_CODE = 2**15 - 1
_CACHE_LINE_BYTES = 64


class Perceptrons(NamedTuple):
    """The matrices are those of pack_matrices. An int32 holds two int16 multiples of resolution."""

    first: NDArray[Any]
    first_biases: NDArray[np.float32]
    second: NDArray[Any]
    second_biases: NDArray[np.float32]
    branch_count: int
    gain: float
    resolution: float

    def add_outputs(self, values: Rows, branches: NDArray[np.uint8]) -> None:
        """Add to each row of values the output of its branch."""
        _add_outputs(values, branches, *self)


def pad_width(width: int) -> int:
    return width + -width % PANEL_WIDTH


def pad_columns(values: NDArray[Any], fill_value: float = 0) -> NDArray[np.float32]:
    padded = allocate_aligned((*values.shape[:-1], pad_width(values.shape[-1])), np.float32)
    padded[..., : values.shape[-1]], padded[..., values.shape[-1] :] = values, fill_value
    return padded


def allocate_aligned(shape: tuple[int, ...], dtype: Any) -> NDArray[Any]:
    """Return zeros that start at a cache line, since a vector across two takes two loads."""
    byte_count = math.prod(shape) * np.dtype(dtype).itemsize
    buffer = np.zeros(byte_count + _CACHE_LINE_BYTES, np.uint8)
    return np.ndarray(shape, dtype, buffer, -buffer.ctypes.data % _CACHE_LINE_BYTES)


def create_perceptrons(
    first: NDArray[np.float16],
    second: NDArray[np.float16],
    biases: tuple[NDArray[np.float16], ...] = (),
    gain: float = 1.0,
    resolution: float = 0.0,
) -> Perceptrons:
    """first is [branch, hidden, width] and second [branch, width, hidden].

    With a resolution of which every weight is a small multiple, products are in 16-bit integers.
    """
    if first.shape[2] > _SLAB_WIDTH or first.shape[1] % 2 or first.shape[2] % 2:
        resolution = 0.0
    packed = [pack_matrices(item, resolution) for item in (first, second)]
    if packed[0] is None or packed[1] is None:
        return create_perceptrons(first, second, biases, gain)
    biases = biases or (np.zeros(first.shape[1], np.float16), np.zeros(first.shape[2], np.float16))
    first_biases, second_biases = map(pad_columns, biases)
    return Perceptrons(
        packed[0], first_biases, packed[1], second_biases, len(first), gain, resolution or 1.0
    )


def pack_matrices(matrices: NDArray[np.float16], resolution: float = 0.0) -> NDArray[Any] | None:
    """Return [matrix, output, input] as [(matrix, panel, input), output in the panel], padded.

    Returns None if the multiples of resolution are inexact, or their sums could overflow.
    """
    table = np.arange(1 << 16, dtype=np.uint16).view(np.float16).astype(np.float32)
    count, output_count, input_count = len(matrices), *map(pad_width, matrices.shape[1:])
    bits, group_size = matrices.view(np.uint16), 2 if resolution else 1
    shape = count, output_count // PANEL_WIDTH, input_count // group_size, PANEL_WIDTH
    panels = allocate_aligned(shape, np.uint32)
    if not resolution:
        _pack_words(bits, table.view(np.uint32), 1, panels)
        return panels.view(np.float32).reshape(-1, PANEL_WIDTH)
    with np.errstate(invalid="ignore"):
        codes = table / np.float32(resolution)
        is_exact = (np.abs(codes) <= _MAX_CODE) & (codes == codes.round())
    words = np.where(is_exact, codes, -_MAX_CODE - 1).astype(np.int16).view(np.uint16)
    _pack_words(bits, words.astype(np.uint32), 2, panels)
    pairs = panels.reshape(-1, shape[2], PANEL_WIDTH).view(np.int16)
    if not _can_sum_in_words(pairs):
        return None
    return panels.view(np.int32).reshape(-1, PANEL_WIDTH)


@compile_kernel()
def _pack_words(bits: Any, table: Any, group_size: int, panels: Any) -> None:
    for matrix in range(bits.shape[0]):
        for start in range(0, bits.shape[1], PANEL_WIDTH):
            sources, panel = (
                bits[matrix, start : start + PANEL_WIDTH],
                panels[matrix, start // PANEL_WIDTH],
            )
            for index in range(bits.shape[2] // group_size):
                for output in range(len(sources)):
                    word = table[sources[output, group_size * index]]
                    if group_size == 2:
                        word |= table[sources[output, 2 * index + 1]] << 16
                    panel[index, output] = word


@compile_kernel()
def _can_sum_in_words(pairs: Any) -> bool:
    """Return whether no product of a slab overflows. An inexact weight is the lowest int16."""
    for panel in range(len(pairs)):
        for start in range(0, pairs.shape[1], _SLAB_WIDTH // 2):
            norms = np.zeros(2 * PANEL_WIDTH, np.int32)
            for index in range(start, min(start + _SLAB_WIDTH // 2, pairs.shape[1])):
                for output in range(2 * PANEL_WIDTH):
                    norms[output] += abs(np.int32(pairs[panel, index, output]))
            for norm in norms:
                if norm > _MAX_CODE:
                    return False
    return True


def _store_factors(values: Any, row: int, length: int, floor: float, factors: Any) -> Any:
    """Set factors[row] to values[row, :length], raised to floor, over a scale. Return the scale."""
    raise NotImplementedError("_store_factors exists only in kernels")


@overload(_store_factors)
def _select_factor_format(values, row, length, floor, factors):  # type: ignore[no-untyped-def]
    def store_floats(values, row, length, floor, factors):  # type: ignore[no-untyped-def]
        for index in range(0, length, LANE_COUNT):
            vector = select_maximum(load_vector(values, (row, index)), floor)
            store_vector(factors, (row, index), vector)
        return np.float32(1)

    def store_codes(values, row, length, floor, factors):  # type: ignore[no-untyped-def]
        magnitudes = view_as_integers(broadcast_float(1e-30))
        for index in range(0, length, LANE_COUNT):
            vector = select_maximum(load_vector(values, (row, index)), floor)
            magnitudes = select_maximum(magnitudes, view_as_integers(vector) & 0x7FFFFFFF)
        magnitude = find_max_magnitude(magnitudes)
        for index in range(0, length, LANE_COUNT):
            vector = select_maximum(load_vector(values, (row, index)), floor)
            store_rounded(factors, row, index // 2, vector * (_MAX_CODE / magnitude))
        return np.float32(magnitude / _MAX_CODE)

    return store_floats if factors.dtype == values.dtype else store_codes


@register_jitable  # type: ignore[untyped-decorator]
def add_product(
    factors: Any,
    scales: Any,
    row_count: int,
    length: int,
    panels: Any,
    start: int,
    stride: int,
    outputs: Any,
    width: int,
) -> None:
    """Add factors[:, :length] times a matrix to outputs[:, :width]. Its panels are stride apart.

    The arrays need room for whole tiles. A row's result is the same in a tile and alone.
    """
    for column in range(0, width, PANEL_WIDTH):
        for row in range(0, row_count, TILE_ROW_COUNT):
            if row_count - row > 1:
                add_tile_product(factors, scales, panels, outputs, row, column, start, length)
            else:
                add_row_product(factors, scales, panels, outputs, row, column, start, length)
        start += stride


@compile_kernel()
def _add_outputs(
    values: Any,
    branches: Any,
    first: Any,
    first_biases: Any,
    second: Any,
    second_biases: Any,
    branch_count: int,
    gain: float,
    resolution: float,
) -> None:
    width, hidden_width = len(second_biases), len(first_biases)
    group_size = width * hidden_width * branch_count // first.size
    first_stride, second_stride = width // group_size, hidden_width // group_size
    capacity = min(_GROUP_ROW_COUNT, len(values) + TILE_ROW_COUNT)
    # The padding keeps the rows of a tile out of one cache set.
    inputs = np.zeros((capacity, width + LANE_COUNT), first.dtype)
    factors = np.zeros((capacity, _SLAB_WIDTH + LANE_COUNT), first.dtype)
    hidden = np.zeros((capacity, _SLAB_WIDTH + LANE_COUNT), np.float32)
    outputs = np.zeros((capacity, width + LANE_COUNT), np.float32)
    input_scales, scales = np.zeros(capacity, np.float32), np.zeros(capacity, np.float32)
    members = np.zeros(capacity, np.intp)
    for branch in range(branch_count):
        next_row = 0
        while next_row < len(values):
            count = 0
            while next_row < len(values) and count < _GROUP_ROW_COUNT:
                members[count] = next_row
                count += branch_count == 1 or branches[next_row] == branch
                next_row += 1
            for row in range(count):
                for index in range(0, width, LANE_COUNT):
                    store_vector(outputs, (row, index), load_vector(values, (members[row], index)))
                input_scales[row] = resolution * _store_factors(
                    outputs, row, width, -np.inf, inputs
                )
            for slab in range(0, hidden_width if count else 0, _SLAB_WIDTH):
                length = min(_SLAB_WIDTH, hidden_width - slab)
                for row in range(count):
                    for index in range(0, length, LANE_COUNT):
                        store_vector(hidden, (row, index), load_vector(first_biases, slab + index))
                start = (branch * hidden_width + slab) // PANEL_WIDTH * first_stride
                add_product(
                    inputs,
                    input_scales,
                    count,
                    first_stride,
                    first,
                    start,
                    first_stride,
                    hidden,
                    length,
                )
                for row in range(count):
                    scales[row] = (
                        gain * resolution * _store_factors(hidden, row, length, 0.0, factors)
                    )
                start = branch * width // PANEL_WIDTH * second_stride + slab // group_size
                add_product(
                    factors,
                    scales,
                    count,
                    length // group_size,
                    second,
                    start,
                    second_stride,
                    outputs,
                    width,
                )
            for row in range(count):
                for index in range(0, width, LANE_COUNT):
                    vector = load_vector(outputs, (row, index)) + load_vector(second_biases, index)
                    store_vector(values, (members[row], index), vector)
