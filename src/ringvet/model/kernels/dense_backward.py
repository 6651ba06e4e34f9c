"""The dense layers' gradients: of their inputs by tiles of rows, then of their weights.

A task of the weights' gradient covers all rows, so no result depends on the number of threads.
"""

from typing import Any

from ringvet.model.kernels import dense_blocks as blocks
from ringvet.model.kernels import simd
from ringvet.model.kernels.dense_blocks import DETECTORS, HIDDEN, RESIDUAL, TILE_ROW_COUNT, Record
from ringvet.model.kernels.dense_weights import PackedWeights
from ringvet.model.kernels.products import BLOCK_ROW_COUNT, MAGNITUDE_BITS, PANEL_WIDTH
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import compile_function, compile_team_kernel, increment_counter
from ringvet.model.layer_constants import DETECTORS_PER_OUTPUT

CHUNK_WORD_COUNT = 128
"""The depth of one product of a weight gradient, whose two panels fit the first-level cache."""
TASK_WIDTH = 2 * PANEL_WIDTH
"""A task of the weight gradients is a square of this size."""


@compile_function
def _load_logit_gradient(
    output_gradient: Any, record: Record, layer: Any, row: int, column: int, block: Any
) -> None:
    for lane in range(0, PANEL_WIDTH, LANE_COUNT):
        pooled_column = layer[6] + (column + lane) % (layer[2] // DETECTORS_PER_OUTPUT)
        detector = DETECTORS_PER_OUTPUT * layer[6] + column + lane
        for line in range(BLOCK_ROW_COUNT):
            values = simd.broadcast_float(0)
            if row + line < len(output_gradient):
                values = simd.load_vector(output_gradient, (row + line, pooled_column))
                values = values * simd.load_vector(record.derivatives, (row + line, detector))
            simd.store_vector(block, (line, lane), values)


@compile_function
def _apply_gates(block: Any, record: Record, panel: int, row: int) -> None:
    """Zero the values whose recorded output of a ReLU is zero."""
    for line in range(BLOCK_ROW_COUNT):
        for lane in range(0, PANEL_WIDTH, LANE_COUNT):
            gates = blocks.load_recorded_vector(record, panel, row + line, lane)
            mask = simd.broadcast_integer(0) - (simd.view_as_integers(gates) & MAGNITUDE_BITS)
            bits = simd.view_as_integers(simd.load_vector(block, (line, lane))) & mask >> 31
            simd.store_vector(block, (line, lane), simd.view_as_floats(bits))


@compile_function
def _add_block(block: Any, array: Any, row: int, column: int) -> None:
    """Add array's block at row and column to block."""
    for line in range(min(BLOCK_ROW_COUNT, len(array) - row)):
        for lane in range(0, PANEL_WIDTH, LANE_COUNT):
            values = simd.load_vector(array, (row + line, column + lane))
            simd.store_vector(block, (line, lane), simd.load_vector(block, (line, lane)) + values)


@compile_team_kernel
def apply_backward_tiles(
    counters: Any,
    layers: Any,
    weights: PackedWeights,
    gradient: Any,
    output_gradient: Any,
    stream_gradient: Any,
    record: Record,
    all_tiles: Any,
    all_blocks: Any,
) -> None:
    """The reverse of apply_forward_tiles."""
    thread = increment_counter(counters, 0)
    tiles, block = all_tiles[thread], all_blocks[thread]
    while True:
        start = increment_counter(counters, 1) * TILE_ROW_COUNT
        if start >= len(gradient):
            return
        count = min(TILE_ROW_COUNT, len(gradient) - start)
        layer, source = layers[-1], tiles[len(layers) & 1]
        for row in range(0, count, BLOCK_ROW_COUNT):
            for column in range(0, layer[2], PANEL_WIDTH):
                _load_logit_gradient(output_gradient, record, layer, start + row, column, block)
                blocks.store_operands(block, source, row, column, record, layer[5], start)
        for index in range(len(layers) - 1, -1, -1):
            layer, source, target = layers[index], tiles[~index & 1], tiles[index & 1]
            kind, panels = layer[0], simd.get_address(weights.backward_panels, layer[3])
            next_panel = layers[index - 1, 5]
            for column in range(0, layer[1], PANEL_WIDTH):
                panel = column // PANEL_WIDTH
                for row in range(0, count, BLOCK_ROW_COUNT):
                    if not index:
                        blocks.prefetch_block(gradient, start + row, column)
                    if kind == RESIDUAL:
                        blocks.prefetch_record(record, layer[4] + panel, start + row)
                    elif kind == DETECTORS:
                        blocks.prefetch_block(stream_gradient, start + row, column)
                    blocks.multiply_tile(source, row, layer[2], panels, column, block, record)
                    if not index:
                        blocks.store_block(block, gradient, start + row, column)
                        continue
                    if kind == RESIDUAL:
                        _apply_gates(block, record, layer[4] + panel, start + row)
                    else:
                        if kind == HIDDEN:
                            _add_block(block, tiles[2], row, column)
                        else:
                            _add_block(block, stream_gradient, start + row, column)
                        blocks.store_block(block, tiles[2], row, column)
                    blocks.store_operands(block, target, row, column, record, next_panel, start)
        for row in range(start, start + count):
            for column in range(layers[0, 1], gradient.shape[1]):
                gradient[row, column] = 0


@compile_function
def _add_column_sums(record: Record, panel: int, start: int, stop: int, sums: Any) -> None:
    """Add the rows of a panel from start to stop to the first PANEL_WIDTH of sums."""
    lower = upper = simd.broadcast_float(0)
    for row in range(start, stop):
        lower = lower + blocks.load_recorded_vector(record, panel, row, 0)
        upper = upper + blocks.load_recorded_vector(record, panel, row, LANE_COUNT)
    simd.store_vector(sums, 0, lower + simd.load_vector(sums, 0))
    simd.store_vector(sums, LANE_COUNT, upper + simd.load_vector(sums, LANE_COUNT))


@compile_team_kernel
def sum_weight_gradients(
    counters: Any,
    tasks: Any,
    layers: Any,
    record: Record,
    gradient: Any,
    all_sums: Any,
    all_blocks: Any,
) -> None:
    """A task is a layer's index, and the first row and column of a square of its weights."""
    thread, panels = increment_counter(counters, 0), record.panels
    sums, block, bias_sums = all_sums[thread], all_blocks[thread], all_sums[thread, TASK_WIDTH]
    while True:
        task = increment_counter(counters, 1)
        if task >= len(tasks):
            return
        index, first_row, first_column = tasks[task, 0], tasks[task, 1], tasks[task, 2]
        width, height, first = layers[index, 1], layers[index, 2], layers[index, 3]
        row_count = min(TASK_WIDTH, height - first_row)
        column_count = min(TASK_WIDTH, width - first_column)
        sums[:] = 0
        # The detectors of all paths have the same weights.
        for use in range(index, len(layers) if layers[index, 0] == DETECTORS else index + 1):
            for start in range(0, panels.shape[1], CHUNK_WORD_COUNT):
                count = min(CHUNK_WORD_COUNT, panels.shape[1] - start)
                for row in range(0, row_count, PANEL_WIDTH):
                    panel = layers[use, 5] + (first_row + row) // PANEL_WIDTH
                    left = simd.get_address(panels, (panel, start, 0))
                    for column in range(0, column_count, PANEL_WIDTH):
                        input_panel = layers[use, 4] + (first_column + column) // PANEL_WIDTH
                        right = simd.get_address(panels, (input_panel, start, 0))
                        # Each of the four products prefetches the next chunk of another panel.
                        ahead = (left if row == column else right) + 4 * PANEL_WIDTH * count
                        for line in range(0, PANEL_WIDTH, BLOCK_ROW_COUNT):
                            address, strides = ahead + 4 * line * count, (1, PANEL_WIDTH)
                            blocks.multiply_words(
                                left + 4 * line, strides, right, count, address, block, record
                            )
                            _add_block(block, sums, row + line, column)
                            blocks.store_block(block, sums, row + line, column)
                    if not first_column:
                        span = start << record.is_bfloat16, start + count << record.is_bfloat16
                        _add_column_sums(record, panel, span[0], span[1], bias_sums[row:])
        for row in range(row_count):
            for column in range(0, column_count, LANE_COUNT):
                target = first + (first_row + row) * width + first_column + column
                simd.store_vector(gradient, target, simd.load_vector(sums, (row, column)))
        for row in range(0, 0 if first_column else row_count, LANE_COUNT):
            target = first + width * height + first_row + row
            simd.store_vector(gradient, target, simd.load_vector(bias_sums, row))
