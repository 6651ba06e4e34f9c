"""The dense layers' forward passes. A thread takes a tile of rows through all the layers."""

import math
from typing import Any

import numpy as np

from ringvet.model.inference.vector_math import compute_exponentials
from ringvet.model.kernels import dense_blocks as blocks
from ringvet.model.kernels import simd
from ringvet.model.kernels.dense_blocks import DETECTORS, HIDDEN, RESIDUAL, TILE_ROW_COUNT, Record
from ringvet.model.kernels.dense_weights import PackedWeights, quantize_values
from ringvet.model.kernels.products import (
    BLOCK_ROW_COUNT,
    PANEL_WIDTH,
    multiply_panels,
    quantize_row,
    stage_values,
)
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import compile_function, compile_team_kernel, increment_counter
from ringvet.model.layer_constants import DETECTOR_GAIN, DETECTOR_OFFSET, DETECTORS_PER_OUTPUT

MIN_LOG_ODDS = -40.0
"""Smaller derivatives would make subnormal gradients, whose arithmetic is slow."""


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


@compile_function
def _activate_block(
    block: Any, kind: int, biases: Any, stream_tile: Any, row: int, column: int
) -> None:
    for lane in range(0, PANEL_WIDTH, LANE_COUNT):
        bias = simd.load_vector(biases, column + lane)
        for line in range(BLOCK_ROW_COUNT):
            values = simd.load_vector(block, (line, lane)) + bias
            index = row + line, column + lane
            if kind == HIDDEN:
                values = simd.select_maximum(values, 0)
            elif kind == RESIDUAL:
                values = values + simd.load_vector(stream_tile, index)
            if kind < HIDDEN:
                simd.store_vector(stream_tile, index, values)
            simd.store_vector(block, (line, lane), values)


@compile_team_kernel
def apply_forward_tiles(
    counters: Any,
    layers: Any,
    weights: PackedWeights,
    inputs: Any,
    outputs: Any,
    stream: Any,
    record: Record,
    all_tiles: Any,
    all_blocks: Any,
) -> None:
    """The last of layers are the detectors. The first is the input layer, or the same."""
    thread = increment_counter(counters, 0)
    tiles, block = all_tiles[thread], all_blocks[thread]
    while True:
        start = increment_counter(counters, 1) * TILE_ROW_COUNT
        if start >= len(inputs):
            return
        count = min(TILE_ROW_COUNT, len(inputs) - start)
        for row in range(0, count, BLOCK_ROW_COUNT):
            for column in range(0, layers[0, 1], PANEL_WIDTH):
                blocks.prefetch_block(inputs, start + row + BLOCK_ROW_COUNT, column)
                blocks.load_block(inputs, start + row, column, block)
                blocks.store_operands(block, tiles[0], row, column, record, layers[0, 4], start)
        for index in range(len(layers)):
            layer, source, target = layers[index], tiles[index & 1], tiles[~index & 1]
            kind, width, height, first = layer[0], layer[1], layer[2], layer[3]
            panels = simd.get_address(weights.forward_panels, first)
            biases = weights.parameters[first + width * height :]
            next_panel = 0 if kind == DETECTORS else layers[index + 1, 4]
            for column in range(0, height, PANEL_WIDTH):
                for row in range(0, count, BLOCK_ROW_COUNT):
                    if index == len(layers) - 2:
                        blocks.prefetch_block(stream, start + row, column)
                    blocks.multiply_tile(source, row, width, panels, column, block, record)
                    _activate_block(block, kind, biases, tiles[2], row, column)
                    if kind == DETECTORS:
                        blocks.store_block(block, target, row, column)
                    else:
                        blocks.store_operands(block, target, row, column, record, next_panel, start)
                    if index == len(layers) - 2:
                        blocks.store_block(block, stream, start + row, column)
        logits, height, pooled_column = tiles[len(layers) & 1], layers[-1, 2], layers[-1, 6]
        for row in range(count):
            _pool_detectors(logits, row, height, outputs[start + row], pooled_column)
            for column in range(0, height, LANE_COUNT):
                position = start + row, DETECTORS_PER_OUTPUT * pooled_column + column
                values = simd.load_vector(logits, (row, column))
                simd.store_vector(record.derivatives, position, values)


@compile_team_kernel
def apply_int8_tiles(
    counters: Any,
    layers: Any,
    weights: PackedWeights,
    inputs: Any,
    outputs: Any,
    stream: Any,
    all_tiles: Any,
    all_codes: Any,
    all_offsets: Any,
) -> None:
    """Like apply_forward_tiles, but without a record."""
    thread = increment_counter(counters, 0)
    staged, sums = all_tiles[thread, 0].view(np.int32), all_tiles[thread, 1].view(np.int32)
    offsets, scales = all_offsets[thread, 0], all_offsets[thread, 1].view(np.float32)
    stream_tile, logits = all_tiles[thread, 2], all_tiles[thread, 0]
    while True:
        start = increment_counter(counters, 1) * TILE_ROW_COUNT
        if start >= len(inputs):
            return
        count = min(TILE_ROW_COUNT, len(inputs) - start)
        codes = simd.view_as_matrix(all_codes[thread], layers[0, 1])
        for row in range(count):
            for column in range(0, inputs.shape[1] if row + 4 < count else 0, LANE_COUNT):
                simd.prefetch_vector(inputs, (start + row + 4, column))
            scales[row], offsets[row] = quantize_values(inputs[start + row], 0, staged, codes, row)
        for index in range(len(layers)):
            layer = layers[index]
            kind, depth, height, first = layer[0], layer[1] // 4, layer[2], layer[3]
            left, address = simd.get_address(codes, (0, 0)), simd.get_address(offsets, 0)
            right = simd.get_address(weights.code_panels, first)
            multiply_panels(left, depth, 1, count, address, right, height, depth, sums)
            codes = simd.view_as_matrix(all_codes[thread], height)
            factors = weights.scales[first + layer[1] * height :]
            biases = weights.parameters[first + layer[1] * height :]
            has_stream = index == len(layers) - 2 and len(stream) > 0
            for row in range(count):
                scale, magnitudes = scales[row], simd.broadcast_integer(0)
                for column in range(0, height, LANE_COUNT):
                    values = simd.convert_to_floats(simd.load_vector(sums, (row, column)))
                    values = values * (simd.load_vector(factors, column) * scale)
                    values = values + simd.load_vector(biases, column)
                    if kind == HIDDEN:
                        values = simd.select_maximum(values, 0)
                    elif kind == RESIDUAL:
                        values = values + simd.load_vector(stream_tile, (row, column))
                    if kind < HIDDEN:
                        simd.store_vector(stream_tile, (row, column), values)
                    if has_stream:
                        simd.store_vector(stream, (start + row, column), values)
                    magnitudes = stage_values(staged, 0, column, values, magnitudes)
                if kind == DETECTORS:
                    _pool_detectors(logits, 0, height, outputs[start + row], layer[6])
                else:
                    scales[row], offsets[row] = quantize_row(staged, 0, magnitudes, codes, row)
