"""Both passes of a built-in backbone's narrow dense layers, several layers to a parallel region.

A thread takes a tile of rows through all the layers. Weight gradients are separate tasks over all
rows, so no result depends on the number of threads. Widths must be multiples of PANEL_WIDTH.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from ringvet.model.inference.vector_math import compute_exponentials
from ringvet.model.kernels import simd
from ringvet.model.kernels.products import (
    MAGNITUDE_BITS,
    PANEL_WIDTH,
    add_zero_code,
    multiply_panels,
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
from ringvet.model.layer_constants import DETECTOR_GAIN, DETECTOR_OFFSET, DETECTORS_PER_OUTPUT
from ringvet.model.thread_team import get_kernel_thread_count

TILE_ROW_COUNT = 32
CHUNK_ROW_COUNT = 128
"""A weight gradient sums this many rows at a time, whose two panels fit the first-level cache."""
TASK_WIDTH = 2 * PANEL_WIDTH
"""A task of the weight gradients is a square of this size."""
MIN_LOG_ODDS = -40.0
"""Smaller derivatives would make subnormal gradients, whose arithmetic is slow."""

# A tile has two buffers: 0 for the residual stream, and 1 for all other values. These kinds of
# layer read the stream, except _INPUT and _RESIDUAL, which write it.
_INPUT, _RESIDUAL, _HIDDEN, _DETECTORS = range(4)
NO_ROWS = np.empty((0, 0), np.float32)
NO_RECORD = np.empty((0, 0, PANEL_WIDTH), np.float32)


class _Layer(NamedTuple):
    kind: int
    input_width: int
    output_width: int
    weight_start: int
    """In the parameters, and in each packed copy. The bias follows the weights."""
    input_panel: int
    """In a record."""
    gradient_panel: int
    pooled_column: int


class _Weights(NamedTuple):
    parameters: Any
    forward_panels: Any
    backward_panels: Any
    code_panels: Any
    scales: Any
    """Of the codes of each row of weights, at the index of that row's bias."""


class DenseLayers:
    """The input layer, the residual blocks, and the detectors once for each path, in that order.

    A record is [panel, row, PANEL_WIDTH], with each layer's inputs and the gradient of its outputs.
    Arrays of rows are contiguous float32, and may have more columns than a layer reads.
    """

    def __init__(self, vector: Tensor, shapes: Sequence[torch.Size], path_count: int) -> None:
        """vector starts with each layer's weights and bias. shapes are those of the weights."""
        kinds = [_INPUT, *[_HIDDEN, _RESIDUAL] * (len(shapes) // 2 - 1), _DETECTORS]
        layers, panel_count, length = list[_Layer](), 0, 0
        for kind, (output_width, input_width) in zip(kinds, shapes, strict=True):
            for path in range(path_count if kind == _DETECTORS else 1):
                panels = panel_count, panel_count + input_width // PANEL_WIDTH
                column = path * output_width // DETECTORS_PER_OUTPUT
                layers.append(_Layer(kind, input_width, output_width, length, *panels, column))
                panel_count = panels[1] + output_width // PANEL_WIDTH
            length += output_width * (input_width + 1)
        self._layers, self._panel_count = np.array(layers), panel_count
        self._max_width = max(map(max, shapes))
        forward, backward, codes, scales = torch.empty(4, length).numpy()  # Aligned.
        self._weights = _Weights(
            vector.detach()[:length].numpy(), forward, backward, codes.view(np.int32), scales
        )
        self._panel_tasks, self._gradient_tasks = (
            np.array(
                [
                    (index, row, column)
                    for index, (row_count, column_count) in enumerate(shapes)
                    for row in range(0, row_count, height)
                    for column in range(0, column_count, width)
                ]
            )
            for height, width in ((PANEL_WIDTH, self._max_width), (TASK_WIDTH, TASK_WIDTH))
        )

    def load_weights(self, is_int8: bool) -> None:
        """Pack the parameters' current values for passes in float32, or for those in int8."""
        _pack_weights(self._panel_tasks, self._layers, self._weights, is_int8, *self._get_scratch())

    def allocate_record(self, row_count: int) -> Any:
        return torch.empty(self._panel_count, row_count, PANEL_WIDTH).numpy()

    def run_forward(self, span: slice, inputs: Any, outputs: Any, stream: Any, record: Any) -> None:
        """Apply the layers in span. Write their detectors' columns of outputs, and the residual
        stream unless that is NO_ROWS. With NO_RECORD, compute in int8."""
        arrays = inputs, outputs, stream, record, *self._get_scratch()
        _apply_forward_tiles(self._layers[span], self._weights, *arrays)

    def run_backward(
        self, span: slice, gradient: Any, output_gradient: Any, stream_gradient: Any, record: Any
    ) -> None:
        """The reverse of run_forward. Write gradient, which is that of its inputs."""
        arrays = gradient, output_gradient, stream_gradient, record, self._get_scratch()[0]
        _apply_backward_tiles(self._layers[span], self._weights, *arrays)

    def compute_weight_gradient(self, record: Any) -> Tensor:
        """Return the gradient of all parameters, after run_backward of every layer."""
        gradient = torch.zeros(len(self._weights.parameters))
        shape = get_kernel_thread_count(), PANEL_WIDTH, PANEL_WIDTH
        sums = get_scratch_array("sums", shape, np.float32)
        _sum_weight_gradients(self._gradient_tasks, self._layers, record, gradient.numpy(), sums)
        return gradient

    def _get_scratch(self) -> tuple[Any, Any, Any]:
        """Rows whose stride is a power of two would evict each other."""
        count, shape = get_kernel_thread_count(), (TILE_ROW_COUNT, self._max_width + LANE_COUNT)
        return (
            get_scratch_array("tiles", (count, 3, *shape), np.float32),
            get_scratch_array("codes", (count, math.prod(shape)), np.int8),
            get_scratch_array("offsets", (count, 2, TILE_ROW_COUNT), np.int32),
        )


@compile_function
def _quantize_values(values: Any, start: int, staged: Any, codes: Any, row: int) -> Any:
    """Write codes[row] for the values from start, and return the result of quantize_row."""
    magnitudes = simd.broadcast_integer(0)
    for column in range(0, codes.shape[1], LANE_COUNT):
        magnitudes = stage_values(
            staged, 0, column, simd.load_vector(values, start + column), magnitudes
        )
    return quantize_row(staged, 0, magnitudes, codes, row)


@compile_team_kernel
def _pack_weights(
    counters: Any,
    tasks: Any,
    layers: Any,
    weights: _Weights,
    is_int8: bool,
    all_tiles: Any,
    all_codes: Any,
    all_offsets: Any,
) -> None:
    thread, parameters = increment_counter(counters, 0), weights.parameters
    while True:
        task = increment_counter(counters, 1)
        if task >= len(tasks):
            return
        layer, first_row = layers[tasks[task, 0]], tasks[task, 1]
        width, height, start = layer[1], layer[2], layer[3] + first_row * layer[1]
        if is_int8:
            codes = simd.view_as_matrix(all_codes[thread], width)
            staged = all_tiles[thread, 0].view(np.int32)
            for row in range(PANEL_WIDTH):
                scale, _ = _quantize_values(parameters, start + row * width, staged, codes, row)
                weights.scales[layer[3] + height * width + first_row + row] = scale
            for word in range(width // 4):
                for row in range(0, PANEL_WIDTH, LANE_COUNT):
                    words = add_zero_code(simd.gather_words(codes, (row, 4 * word), width))
                    target = layer[3] + first_row * width // 4 + word * PANEL_WIDTH + row
                    simd.store_vector(weights.code_panels, target, words)
            continue
        for row in range(0, PANEL_WIDTH, LANE_COUNT):
            for word in range(width):
                words = simd.gather_words(parameters, start + row * width + word, 4 * width)
                target = start + word * PANEL_WIDTH + row
                simd.store_vector(weights.forward_panels, target, simd.view_as_floats(words))
        for column in range(0, width, LANE_COUNT):
            target = layer[3] + (column // PANEL_WIDTH * height + first_row) * PANEL_WIDTH
            for row in range(PANEL_WIDTH):
                values = simd.load_vector(parameters, start + row * width + column)
                index = target + row * PANEL_WIDTH + column % PANEL_WIDTH
                simd.store_vector(weights.backward_panels, index, values)


@compile_function
def _copy_rows(
    source: Any, source_row: int, target: Any, target_row: int, row_count: int, width: int
) -> None:
    for row in range(row_count):
        for column in range(0, width, LANE_COUNT):
            values = simd.load_vector(source, (source_row + row, column))
            simd.store_vector(target, (target_row + row, column), values)


@compile_function
def _record_rows(tile: Any, record: Any, panel: int, start: int, count: int, width: int) -> None:
    for column in range(0, width, PANEL_WIDTH):
        for row in range(count):
            for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                index = panel + column // PANEL_WIDTH, start + row, lane
                simd.store_vector(record, index, simd.load_vector(tile, (row, column + lane)))


@compile_function
def _pool_detectors(logits: Any, row: int, logit_count: int, pooled: Any, start: int) -> None:
    """Write the row's log-sum-exp to pooled from start. Replace its logits by the derivatives."""
    width = logit_count // DETECTORS_PER_OUTPUT
    for column in range(0, width, LANE_COUNT):
        maximum, total = simd.load_vector(logits, (row, column)), simd.broadcast_float(0)
        for index in range(column, logit_count, width):
            maximum = simd.select_maximum(maximum, simd.load_vector(logits, (row, index)))
        for index in range(column, logit_count, width):
            differences = (simd.load_vector(logits, (row, index)) - maximum) * DETECTOR_GAIN
            odds = compute_exponentials(differences, MIN_LOG_ODDS, 0.0)
            simd.store_vector(logits, (row, index), odds)
            total = total + odds
        factors = simd.broadcast_float(DETECTOR_GAIN) / total
        for index in range(column, logit_count, width):
            simd.store_vector(
                logits, (row, index), simd.load_vector(logits, (row, index)) * factors
            )
        # log(total / 2) = 2 * artanh(ratio). total is from 1 to 4, so |ratio| <= 1 / 3.
        ratio, series = (total - 2) / (total + 2), simd.broadcast_float(0)
        for power in range(13, 0, -2):
            series = series * ratio * ratio + 2 / power
        offset = math.log(2) - DETECTOR_OFFSET
        simd.store_vector(pooled, start + column, maximum * DETECTOR_GAIN + series * ratio + offset)


@compile_team_kernel
def _apply_forward_tiles(
    counters: Any,
    layers: Any,
    weights: _Weights,
    inputs: Any,
    outputs: Any,
    stream: Any,
    record: Any,
    all_tiles: Any,
    all_codes: Any,
    all_offsets: Any,
) -> None:
    thread, is_int8 = increment_counter(counters, 0), len(record) == 0
    tiles, offsets = all_tiles[thread], all_offsets[thread, 0]
    sums, scales = tiles[2], all_offsets[thread, 1].view(np.float32)
    integer_sums = sums.view(np.int32)
    while True:
        start = increment_counter(counters, 1) * TILE_ROW_COUNT
        if start >= len(inputs):
            return
        count = min(TILE_ROW_COUNT, len(inputs) - start)
        _copy_rows(inputs, start, tiles[int(layers[0, 0] < _HIDDEN)], 0, count, layers[0, 1])
        for index in range(len(layers)):
            layer = layers[index]
            kind, width, height, first = layer[0], layer[1], layer[2], layer[3]
            source, target = tiles[int(kind < _HIDDEN)], tiles[int(kind >= _HIDDEN)]
            if is_int8:
                codes, depth = simd.view_as_matrix(all_codes[thread], width), width // 4
                for row in range(count):
                    scales[row], offsets[row] = _quantize_values(
                        source[row], 0, integer_sums, codes, row
                    )
                left, address = simd.get_address(codes, (0, 0)), simd.get_address(offsets, 0)
                right = simd.get_address(weights.code_panels, first)
                multiply_panels(left, depth, 1, count, address, right, height, depth, integer_sums)
            else:
                _record_rows(source, record, layer[4], start, count, width)
                left = simd.get_address(source, (0, 0))
                right = simd.get_address(weights.forward_panels, first)
                multiply_panels(left, source.shape[1], 1, count, 0, right, height, width, sums)
            bias_start = first + width * height
            minimum = np.float32(0) if kind == _HIDDEN else np.float32(-np.inf)
            for row in range(count):
                for column in range(0, height, LANE_COUNT):
                    values = simd.load_vector(sums, (row, column))
                    if is_int8:
                        factors = simd.load_vector(weights.scales, bias_start + column)
                        values = simd.convert_to_floats(simd.view_as_integers(values))
                        values = values * (factors * scales[row])
                    values = values + simd.load_vector(weights.parameters, bias_start + column)
                    values = simd.select_maximum(values, minimum)
                    if kind == _RESIDUAL:
                        values = values + simd.load_vector(target, (row, column))
                    simd.store_vector(target, (row, column), values)
                if kind == _DETECTORS:
                    _pool_detectors(target, row, height, outputs[start + row], layer[6])
            if kind == _DETECTORS and not is_int8:  # The backward pass multiplies them in place.
                _record_rows(target, record, layer[5], start, count, height)
        if len(stream):
            _copy_rows(tiles[0], 0, stream, start, count, stream.shape[1])


@compile_team_kernel
def _apply_backward_tiles(
    counters: Any,
    layers: Any,
    weights: _Weights,
    gradient: Any,
    output_gradient: Any,
    stream_gradient: Any,
    record: Any,
    all_tiles: Any,
) -> None:
    tiles, zeros = all_tiles[increment_counter(counters, 0)], simd.broadcast_integer(0)
    sums = tiles[2]
    while True:
        start = increment_counter(counters, 1) * TILE_ROW_COUNT
        if start >= len(gradient):
            return
        count, has_stream = min(TILE_ROW_COUNT, len(gradient) - start), len(stream_gradient) > 0
        if has_stream:
            _copy_rows(stream_gradient, start, tiles[0], 0, count, stream_gradient.shape[1])
        for index in range(len(layers) - 1, -1, -1):
            layer = layers[index]
            kind, width, height = layer[0], layer[1], layer[2]
            source, target = tiles[int(kind >= _HIDDEN)], tiles[int(kind < _HIDDEN)]
            if kind == _DETECTORS:
                for column in range(0, height, LANE_COUNT):
                    pooled_column = layer[6] + column % (height // DETECTORS_PER_OUTPUT)
                    panel, lane = layer[5] + column // PANEL_WIDTH, column % PANEL_WIDTH
                    for row in range(count):
                        values = simd.load_vector(output_gradient, (start + row, pooled_column))
                        values = values * simd.load_vector(record, (panel, start + row, lane))
                        simd.store_vector(source, (row, column), values)
            _record_rows(source, record, layer[5], start, count, height)
            left = simd.get_address(source, (0, 0))
            right = simd.get_address(weights.backward_panels, layer[3])
            multiply_panels(left, source.shape[1], 1, count, 0, right, width, height, sums)
            for column in range(0, width, LANE_COUNT):
                panel, lane = layer[4] + column // PANEL_WIDTH, column % PANEL_WIDTH
                for row in range(count):
                    values = simd.load_vector(sums, (row, column))
                    if kind == _RESIDUAL:  # Its inputs are the outputs of a ReLU.
                        gates = simd.load_vector(record, (panel, start + row, lane))
                        mask = (zeros - (simd.view_as_integers(gates) & MAGNITUDE_BITS)) >> 31
                        values = simd.view_as_floats(simd.view_as_integers(values) & mask)
                    elif kind != _INPUT and has_stream:
                        values = values + simd.load_vector(target, (row, column))
                    simd.store_vector(target, (row, column), values)
            has_stream = True
        _copy_rows(tiles[int(layers[0, 0] < _HIDDEN)], 0, gradient, start, count, layers[0, 1])
        for row in range(start, start + count):
            for column in range(layers[0, 1], gradient.shape[1]):
                gradient[row, column] = 0


@compile_function
def _add_vector(array: Any, index: int, values: Any) -> None:
    simd.store_vector(array, index, values + simd.load_vector(array, index))


@compile_team_kernel
def _sum_weight_gradients(
    counters: Any, tasks: Any, layers: Any, record: Any, gradient: Any, all_sums: Any
) -> None:
    sums, row_count = all_sums[increment_counter(counters, 0)], record.shape[1]
    while True:
        task = increment_counter(counters, 1)
        if task >= len(tasks):
            return
        index, first_row, first_column = tasks[task, 0], tasks[task, 1], tasks[task, 2]
        width, height, first = layers[index, 1], layers[index, 2], layers[index, 3]
        rows = range(first_row, min(first_row + TASK_WIDTH, height), PANEL_WIDTH)
        columns = range(first_column, min(first_column + TASK_WIDTH, width), PANEL_WIDTH)
        # The detectors of all paths have the same weights.
        for use in range(index, len(layers) if layers[index, 0] == _DETECTORS else index + 1):
            for start in range(0, row_count, CHUNK_ROW_COUNT):
                count = min(CHUNK_ROW_COUNT, row_count - start)
                for row in rows:
                    panel = layers[use, 5] + row // PANEL_WIDTH
                    left = simd.get_address(record, (panel, start, 0))
                    for column in columns:
                        input_panel = layers[use, 4] + column // PANEL_WIDTH
                        right = simd.get_address(record, (input_panel, start, 0))
                        multiply_panels(
                            left, 1, PANEL_WIDTH, PANEL_WIDTH, 0, right, PANEL_WIDTH, count, sums
                        )
                        for line in range(PANEL_WIDTH):
                            for lane in range(0, PANEL_WIDTH, LANE_COUNT):
                                target = first + (row + line) * width + column + lane
                                values = simd.load_vector(sums, (line, lane))
                                _add_vector(gradient, target, values)
                    for lane in range(0, 0 if first_column else PANEL_WIDTH, LANE_COUNT):
                        values = simd.broadcast_float(0)
                        for line in range(start, start + count):
                            values = values + simd.load_vector(record, (panel, line, lane))
                        _add_vector(gradient, first + width * height + row + lane, values)
