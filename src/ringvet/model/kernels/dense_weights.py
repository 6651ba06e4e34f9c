"""The update of the dense layers' weights, and their copies in the layouts of the products."""

from typing import Any, NamedTuple

import numpy as np
from numba.extending import intrinsic

from ringvet.model.kernels import simd
from ringvet.model.kernels.dense_blocks import pack_bfloat16
from ringvet.model.kernels.products import PANEL_WIDTH, add_zero_code, quantize_row, stage_values
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import compile_function, compile_team_kernel, increment_counter


class PackedWeights(NamedTuple):
    """A layer's weights start at the same index of each vector."""

    parameters: Any
    forward_panels: Any
    backward_panels: Any
    code_panels: Any
    scales: Any
    """Of the codes of each row of weights, at the index of that row's bias."""


class DenseAdamStep(NamedTuple):
    """All values are float32."""

    gradient: Any
    moments: Any
    """The means and the variances, as two rows."""
    divisor: Any
    mean_weight: Any
    variance_beta: Any
    variance_weight: Any
    root_correction: Any
    epsilon: Any
    step_size: Any
    decay_factor: Any


NO_STEP = DenseAdamStep(np.empty(0, "f4"), np.empty((2, 0), "f4"), *np.zeros(8, "f4"))


@compile_function
def quantize_values(values: Any, start: int, staged: Any, codes: Any, row: int) -> Any:
    """Write codes[row] for the values from start, and return the result of quantize_row."""
    magnitudes = simd.broadcast_integer(0)
    for column in range(0, codes.shape[1], LANE_COUNT):
        magnitudes = stage_values(
            staged, 0, column, simd.load_vector(values, start + column), magnitudes
        )
    return quantize_row(staged, 0, magnitudes, codes, row)


@compile_function
def _pack_codes(weights: PackedWeights, layer: Any, first_row: int, tile: Any, flat: Any) -> None:
    width, height, start = layer[1], layer[2], layer[3] + first_row * layer[1]
    codes, staged = simd.view_as_matrix(flat, width), tile.view(np.int32)
    for row in range(PANEL_WIDTH):
        scale, _ = quantize_values(weights.parameters, start + row * width, staged, codes, row)
        weights.scales[layer[3] + height * width + first_row + row] = scale
    for first_word in range(0, width // 4, simd.TRANSPOSED_WORD_COUNT):
        for row in range(0, PANEL_WIDTH, LANE_COUNT):
            vectors = simd.transpose_words(simd.get_address(codes, (row, 4 * first_word)), width)
            for word, words in enumerate(vectors, first_word):
                target = layer[3] + first_row * width // 4 + word * PANEL_WIDTH + row
                simd.store_vector(weights.code_panels, target, add_zero_code(words))


@compile_function
def _load_words(parameters: Any, index: int, distance: int, is_bfloat16: bool) -> Any:
    """In bfloat16, the upper halves are from index + distance."""
    values = simd.load_vector(parameters, index)
    if is_bfloat16:
        return pack_bfloat16(values, simd.load_vector(parameters, index + distance))
    return values


@compile_function
def _pack_floats(
    weights: PackedWeights, layer: Any, first_row: int, tile: Any, is_bfloat16: bool
) -> None:
    width, height, start = layer[1], layer[2], layer[3] + first_row * layer[1]
    parameters, word_count = weights.parameters, width >> is_bfloat16
    for row in range(PANEL_WIDTH):
        for word in range(0, word_count, LANE_COUNT):
            source = start + row * width + (word << is_bfloat16)
            words = _load_words(parameters, source, LANE_COUNT, is_bfloat16)
            simd.store_vector(tile, (row, word), words)
    for first_word in range(0, word_count, simd.TRANSPOSED_WORD_COUNT):
        for row in range(0, PANEL_WIDTH, LANE_COUNT):
            address = simd.get_address(tile, (row, first_word))
            for word, bits in enumerate(simd.transpose_words(address, tile.strides[0]), first_word):
                target = layer[3] + first_row * word_count + word * PANEL_WIDTH + row
                simd.store_vector(weights.forward_panels, target, simd.view_as_floats(bits))
    for column in range(0, width, LANE_COUNT):
        first_word = (column // PANEL_WIDTH * height + first_row) >> is_bfloat16
        for row in range(PANEL_WIDTH >> is_bfloat16):
            source = start + row * width + column
            words = _load_words(parameters, source, LANE_COUNT * width, is_bfloat16)
            target = layer[3] + (first_word + row) * PANEL_WIDTH + column % PANEL_WIDTH
            simd.store_vector(weights.backward_panels, target, words)


@intrinsic  # type: ignore[untyped-decorator]
def _multiply_add(typing_context: Any, left: Any, right: Any, addend: Any) -> Any:
    """Round once. With operators, LLVM would choose which of two products is not rounded."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return simd.call_llvm(builder, f"fma.v{LANE_COUNT}f32", simd.FLOATS, *arguments)

    return left(left, right, addend), emit


@compile_function
def _apply_adam(step: DenseAdamStep, parameters: Any, start: int, stop: int) -> None:
    """Has the roundings of torch._fused_adamw_, which other backbones use."""
    weight, zeros = simd.broadcast_float(step.mean_weight), simd.broadcast_float(0)
    for index in range(start, stop, LANE_COUNT):
        gradient = simd.load_vector(step.gradient, index) / step.divisor
        mean = simd.load_vector(step.moments, (0, index))
        if step.mean_weight < 0.5:
            mean = _multiply_add(weight, gradient - mean, mean)
        else:
            mean = _multiply_add(weight - 1, gradient - mean, gradient)
        variance = simd.load_vector(step.moments, (1, index)) * step.variance_beta
        variance = _multiply_add(gradient * step.variance_weight, gradient, variance)
        denominator = simd.compute_roots(variance) / step.root_correction + step.epsilon
        values = simd.load_vector(parameters, index)
        values = _multiply_add(values, simd.broadcast_float(step.decay_factor), zeros)
        simd.store_vector(parameters, index, values - mean * step.step_size / denominator)
        simd.store_vector(step.moments, (0, index), mean)
        simd.store_vector(step.moments, (1, index), variance)


@compile_team_kernel
def pack_weights(
    counters: Any,
    tasks: Any,
    layers: Any,
    weights: PackedWeights,
    step: DenseAdamStep,
    has_codes: bool,
    is_bfloat16: bool,
    all_tiles: Any,
    all_codes: Any,
) -> None:
    """Apply step if it has a gradient, and pack the weights while they are in the cache.

    A task is a layer's index and the first of PANEL_WIDTH rows of its weights.
    """
    thread = increment_counter(counters, 0)
    while True:
        task = increment_counter(counters, 1)
        if task >= len(tasks):
            return
        layer, first_row = layers[tasks[task, 0]], tasks[task, 1]
        if len(step.gradient):
            for first, width in ((layer[3], layer[1]), (layer[3] + layer[1] * layer[2], 1)):
                start = first + first_row * width
                _apply_adam(step, weights.parameters, start, start + PANEL_WIDTH * width)
        _pack_floats(weights, layer, first_row, all_tiles[thread, 0], is_bfloat16)
        if has_codes:
            _pack_codes(weights, layer, first_row, all_tiles[thread, 0], all_codes[thread])
