"""int8 copies of a stack of weight matrices, with a scale for each row."""

from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from ringvet.model.buffers import allocate_vector
from ringvet.model.kernels import simd
from ringvet.model.kernels.products import (
    PANEL_WIDTH,
    add_zero_code,
    quantize_row,
    stage_values,
)
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import (
    compile_function,
    compile_team_kernel,
    get_scratch_array,
    increment_counter,
)
from ringvet.model.thread_team import get_kernel_thread_count


class QuantizedMatrices(NamedTuple):
    scales: Any
    """[matrix, row]."""
    forward_panels: Any
    """Of each transposed matrix."""
    backward_panels: Any
    """Of each matrix."""


def allocate_matrices(count: int, row_count: int, column_count: int) -> QuantizedMatrices:
    """row_count and column_count must be multiples of PANEL_WIDTH."""

    def allocate_panels(depth: int) -> Any:
        words = allocate_vector(count * row_count * column_count // 4, torch.int32)
        return words.view(count, -1, depth // 4, PANEL_WIDTH).numpy()

    scales = np.empty((count, row_count), np.float32)
    return QuantizedMatrices(scales, allocate_panels(column_count), allocate_panels(row_count))


def quantize_matrices(weights: Tensor, matrices: QuantizedMatrices) -> None:
    """Overwrite matrices with weights, which may be flat."""
    halves = weights.detach().half().contiguous().view(torch.uint16).numpy()
    shape = *matrices.scales.shape, 4 * matrices.forward_panels.shape[2]
    _quantize_panels(halves.reshape(shape), matrices, *get_panel_scratch(shape[2]))


def get_panel_scratch(column_count: int) -> tuple[Any, Any]:
    """Return each thread's staged values and codes of PANEL_WIDTH rows."""
    shape = get_kernel_thread_count(), PANEL_WIDTH, column_count
    return get_scratch_array("sums", shape, np.int32), get_scratch_array("codes", shape, np.int8)


@compile_function
def store_panel(codes: Any, matrices: QuantizedMatrices, matrix: int, start: int) -> None:
    """Store the codes of PANEL_WIDTH rows from row start in both layouts."""
    forward, backward = matrices.forward_panels, matrices.backward_panels
    stride = codes.shape[1]
    for word in range(0, forward.shape[2], simd.TRANSPOSED_WORD_COUNT):
        for row in range(0, PANEL_WIDTH, LANE_COUNT):
            vectors = simd.transpose_words(simd.get_address(codes, (row, 4 * word)), stride)
            for offset, words in enumerate(vectors):
                index = matrix, start // PANEL_WIDTH, word + offset, row
                simd.stream_vector(forward, index, add_zero_code(words))
    for column in range(0, stride, LANE_COUNT):
        for row in range(0, PANEL_WIDTH, 4):
            first = simd.get_address(codes, (row, column))
            words = simd.interleave_bytes(
                (first, first + stride, first + 2 * stride, first + 3 * stride)
            )
            index = matrix, column // PANEL_WIDTH, (start + row) // 4, column % PANEL_WIDTH
            simd.stream_vector(backward, index, add_zero_code(words))


@compile_team_kernel
def _quantize_panels(
    counters: Any, halves: Any, matrices: QuantizedMatrices, all_staged: Any, all_codes: Any
) -> None:
    thread, panel_count = increment_counter(counters, 0), halves.shape[1] // PANEL_WIDTH
    staged, codes = all_staged[thread], all_codes[thread]
    while True:
        task = increment_counter(counters, 1)
        if task >= len(halves) * panel_count:
            return
        matrix, start = task // panel_count, task % panel_count * PANEL_WIDTH
        for row in range(PANEL_WIDTH):
            magnitudes = simd.broadcast_integer(0)
            for column in range(0, halves.shape[2], LANE_COUNT):
                values = simd.load_vector(halves, (matrix, start + row, column))
                magnitudes = stage_values(staged, 0, column, values, magnitudes)
            matrices.scales[matrix, start + row], _ = quantize_row(
                staged, 0, magnitudes, codes, row
            )
        store_panel(codes, matrices, matrix, start)
