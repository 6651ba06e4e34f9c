"""Kernels that multiply a matrix's gradient factors, apply AdamW and quantise the result.

The gradient exists only in a core's cache, BLOCK_ROW_COUNT rows at a time.
"""

from collections.abc import Sequence
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor

from ringvet.model.kernels import simd
from ringvet.model.kernels.matrices import QuantizedMatrices, get_panel_scratch, store_panel
from ringvet.model.kernels.perceptrons import QuantizedPerceptrons
from ringvet.model.kernels.products import (
    BLOCK_ROW_COUNT,
    MAGNITUDE_BITS,
    MAX_CODE,
    MIN_MAGNITUDE,
    PANEL_WIDTH,
    ZERO_CODE,
    add_zero_code,
    interleave_codes,
    multiply_block,
    quantize_row,
    round_to_codes,
    stage_values,
)
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import (
    compile_function,
    compile_team_kernel,
    get_scratch_array,
    increment_counter,
)

MAX_PASS_COUNT = 4
"""Backward passes whose gradients one update can sum."""
DITHER_OFFSET_COUNT = 4093
PACKED_COLUMN_COUNT = 512
TASKS_PER_MATRIX = 4
"""With whole matrices as tasks, the fullest branch and the last round leave threads idle."""
_PREFETCHED_VALUE_COUNT = 2 * BLOCK_ROW_COUNT * PANEL_WIDTH
_HIGH_HALF = -0x10000


class QuantizedFactors(NamedTuple):
    """One pass's gradient of each matrix is a sum over its slots: the outer product of codes[slot]
    and values[rows[slot]], times scales[slot]."""

    starts: Any
    rows: Any
    codes: Any
    values: Any
    scales: Any


class _PackedFactors(NamedTuple):
    """The columns of a matrix's left factor, one for each of its rows, then those of the right."""

    word_starts: Any
    words: Any
    offsets: Any
    """[matrix, column], like scales."""
    scales: Any


class _AdamStep(NamedTuple):
    moment_mask: Any
    """0 in a turn's first update, so that a turn need not clear the moments."""
    beta1: Any
    beta2: Any
    step_size: Any
    root_correction: Any
    epsilon: Any
    weight_factor: Any


class QuantizedAdam:
    """The BranchAdam of a layer that computes in int8."""

    def __init__(
        self,
        perceptrons: QuantizedPerceptrons,
        weights: Sequence[Tensor],
        moments: Sequence[Tensor],
        epsilon: float,
    ) -> None:
        """weights are both float32 stacks. moments have 4 bytes a weight, for two bfloat16."""
        self.perceptrons, self._epsilon = perceptrons, epsilon
        self._weights = [stack.numpy() for stack in weights]
        self._moments = [stack.numpy().view(np.int32) for stack in moments]

    def start_turn(self, base: Sequence[Tensor]) -> None:
        self.perceptrons.load_weights(*base)
        self.perceptrons.last_records, self._update_counts = None, [0, 0]

    def pop_factors(self, divisor: float) -> Sequence[QuantizedFactors]:
        records, self.perceptrons.last_records = self.perceptrons.last_records, None
        assert records, "take_step needs a backward pass"
        (rows, starts, _), gains = records[0].groups, (1.0, self.perceptrons.gain)
        return [
            QuantizedFactors(starts, rows, hidden.hidden_codes, other.inputs, scales)
            for hidden, other, gain in zip(records, records[::-1], gains, strict=True)
            for scales in [hidden.hidden_scales[: len(rows)] * np.float32(gain / divisor)]
        ]

    def apply_factors(
        self,
        stack_index: int,
        passes: Sequence[QuantizedFactors],
        learning_rate: float,
        weight_decay: float,
        betas: tuple[float, float],
    ) -> None:
        assert 0 < len(passes) <= MAX_PASS_COUNT
        self._update_counts[stack_index] += 1
        weights, update_count = self._weights[stack_index], self._update_counts[stack_index]
        corrections = [1 - beta**update_count for beta in betas]
        constants = [*betas, learning_rate / corrections[0], corrections[1] ** -0.5, self._epsilon]
        step = _AdamStep(
            np.int32(-(update_count > 1)),
            *np.array([*constants, 1 - learning_rate * weight_decay], np.float32),
        )
        empty = passes[0]._replace(starts=np.zeros_like(passes[0].starts))
        word_counts = sum((np.diff(item.starts) + 7) // 8 * 2 for item in passes)
        _, row_count, column_count = weights.shape
        shape, order = (len(weights), row_count + column_count), np.argsort(-word_counts)
        word_starts = np.append(0, np.cumsum(word_counts)) * shape[1]
        packed = _PackedFactors(
            word_starts,
            get_scratch_array("factors", (int(word_starts[-1]) + 1,), np.int32),
            get_scratch_array("offsets", shape, np.int32),
            get_scratch_array("scales", shape, np.float32),
        )
        matrices = self.perceptrons.second if stack_index else self.perceptrons.first
        _pack_matrices(
            order,
            np.unique([*range(0, shape[1], PACKED_COLUMN_COUNT), row_count, shape[1]]),
            (*passes, *[empty] * (MAX_PASS_COUNT - len(passes))),
            stack_index == 0,
            matrices.scales,
            _create_dither(passes[0].values.shape[1]),
            update_count,
            packed,
        )
        moments, scratch = self._moments[stack_index], get_panel_scratch(column_count)
        _update_matrices(order, packed, step, weights, moments, matrices, *scratch)


@cache
def _create_dither(width: int) -> Any:
    return np.random.default_rng(0).random(DITHER_OFFSET_COUNT + width, np.float32) - 0.5


@compile_function
def _find_value_scales(passes: Any, matrix: int, scales: Any, targets: Any, start: int) -> None:
    """Raise scales[targets] to those of the weighted values, whose columns count from start."""
    for index in range(len(passes)):
        item = passes[index]
        for slot in range(item.starts[matrix], item.starts[matrix + 1]):
            row, factor = item.rows[slot], item.scales[slot] / (MAX_CODE - np.float32(1))
            next_row = item.rows[min(slot + 4, len(item.rows) - 1)]
            for target in targets:
                simd.prefetch_vector(item.values, (next_row, target - start))
                values = simd.load_vector(item.values, (row, target - start)) * factor
                magnitudes = simd.view_as_floats(simd.view_as_integers(values) & MAGNITUDE_BITS)
                magnitudes = simd.select_maximum(magnitudes, simd.load_vector(scales, target))
                simd.store_vector(scales, target, magnitudes)


@compile_function
def _round_values(
    item: Any, slot: int, stop: int, column: int, inverses: Any, dither: Any, seed: int
) -> Any:
    """Round stochastically, since the rows of a column differ by orders of magnitude."""
    if slot >= stop:
        return simd.broadcast_integer(0)
    values = simd.load_vector(item.values, (item.rows[slot], column)) * item.scales[slot]
    offset = ((slot + seed) * 2654435761 >> 8) % DITHER_OFFSET_COUNT
    return round_to_codes(values * inverses + simd.load_vector(dither, offset + column))


@compile_function
def _pack_factor(
    passes: Any,
    matrix: int,
    targets: Any,
    first_target: int,
    has_codes: bool,
    word_count: int,
    words: Any,
    offsets: Any,
    scales: Any,
    dither: Any,
    seed: int,
) -> None:
    """Write the columns in targets to words as panels. Their factor starts at first_target.

    The factor that starts at 0 is the left operand, and gets offsets.
    """
    word = 0
    for index in range(len(passes)):
        item, pass_seed = passes[index], (seed * len(passes) + index) * 7919
        start, stop = item.starts[matrix], item.starts[matrix + 1]
        for slot in range(start, stop + (start - stop) % 8, 4):
            for target in targets:
                column = target - first_target
                if has_codes:  # The codes beyond stop meet values of 0.
                    # Four vectors share a cache line, so each prefetches for another slot.
                    simd.prefetch_vector(item.codes, (slot + 8 + column // LANE_COUNT % 4, column))
                    first = simd.load_vector(item.codes, (min(slot, stop - 1), column))
                    second = simd.load_vector(item.codes, (min(slot + 1, stop - 1), column))
                    third = simd.load_vector(item.codes, (min(slot + 2, stop - 1), column))
                    fourth = simd.load_vector(item.codes, (min(slot + 3, stop - 1), column))
                else:
                    inverses = simd.broadcast_float(1) / simd.load_vector(scales, target)
                    first = _round_values(item, slot, stop, column, inverses, dither, pass_seed)
                    second = _round_values(
                        item, slot + 1, stop, column, inverses, dither, pass_seed
                    )
                    third = _round_values(item, slot + 2, stop, column, inverses, dither, pass_seed)
                    fourth = _round_values(
                        item, slot + 3, stop, column, inverses, dither, pass_seed
                    )
                packed = interleave_codes(first, second, third, fourth)
                if first_target == 0:
                    total = (first + second + third + fourth) * ZERO_CODE
                    simd.store_vector(offsets, target, simd.load_vector(offsets, target) - total)
                else:
                    packed = add_zero_code(packed)
                position = (target // PANEL_WIDTH * word_count + word) * PANEL_WIDTH
                simd.stream_vector(words, position + target % PANEL_WIDTH, packed)
            word += 1


@compile_function
def _apply_adam(step: _AdamStep, gradients: Any, weights: Any, moments: Any, index: Any) -> Any:
    """Update weights[index] and moments[index]. Return the new weights."""
    # After the store of moments, whose address has the same low bits, this load would stall.
    values = simd.load_vector(weights, index)
    bits, one = simd.load_vector(moments, index) & step.moment_mask, np.float32(1)
    means = simd.view_as_floats(bits << 16) * step.beta1 + gradients * (one - step.beta1)
    variances = simd.view_as_floats(bits & _HIGH_HALF) * step.beta2
    variances = variances + gradients * gradients * (one - step.beta2)
    high = (simd.view_as_integers(variances) + 0x8000) & _HIGH_HALF
    simd.store_vector(moments, index, high | (simd.view_as_integers(means) + 0x8000) >> 16 & 0xFFFF)
    divisors = simd.compute_roots(variances) * step.root_correction + step.epsilon
    values = values * step.weight_factor - means * step.step_size / divisors
    simd.store_vector(weights, index, values)
    return values


@compile_team_kernel
def _pack_matrices(
    counters: Any,
    order: Any,
    bounds: Any,
    passes: Any,
    has_code_rows: bool,
    weight_scales: Any,
    dither: Any,
    seed: int,
    packed: _PackedFactors,
) -> None:
    """A task is a matrix and the columns between two bounds, which belong to one factor."""
    row_count, column_count = weight_scales.shape[1], packed.scales.shape[1]
    while True:
        task = increment_counter(counters, 0)
        if task >= len(order) * (len(bounds) - 1):
            return
        matrix, part = order[task // (len(bounds) - 1)], task % (len(bounds) - 1)
        targets, scales = range(bounds[part], bounds[part + 1], LANE_COUNT), packed.scales[matrix]
        is_left = bounds[part] < row_count
        first_target, has_codes = 0 if is_left else row_count, is_left == has_code_rows
        for target in targets:
            factors = simd.broadcast_float(1 if has_codes else MIN_MAGNITUDE)
            # The codes of a hidden gradient include the scales of the first matrix's rows.
            if has_codes and is_left:
                factors = factors / (
                    simd.load_vector(weight_scales, (matrix, target)) + MIN_MAGNITUDE
                )
            simd.store_vector(scales, target, factors)
            simd.store_vector(packed.offsets, (matrix, target), simd.broadcast_integer(0))
        if not has_codes:
            _find_value_scales(passes, matrix, scales, targets, first_target)
        start, stop = packed.word_starts[matrix], packed.word_starts[matrix + 1]
        layout = targets, first_target, has_codes, (stop - start) // column_count
        arrays = packed.words[start:], packed.offsets[matrix], scales
        _pack_factor(passes, matrix, *layout, *arrays, dither, seed)


@compile_team_kernel
def _update_matrices(
    counters: Any,
    order: Any,
    packed: _PackedFactors,
    step: _AdamStep,
    weights: Any,
    moments: Any,
    matrices: QuantizedMatrices,
    all_sums: Any,
    all_codes: Any,
) -> None:
    thread, (_, row_count, column_count) = increment_counter(counters, 0), weights.shape
    sums, codes, panel_count = all_sums[thread], all_codes[thread], row_count // PANEL_WIDTH
    while True:
        task = increment_counter(counters, 1)
        if task >= len(order) * TASKS_PER_MATRIX:
            return
        matrix, part = order[task // TASKS_PER_MATRIX], task % TASKS_PER_MATRIX
        offsets, scales = packed.offsets[matrix], packed.scales[matrix]
        words = packed.words[packed.word_starts[matrix] :]
        word_count = (packed.word_starts[matrix + 1] - packed.word_starts[matrix]) // len(scales)
        right = simd.get_address(words, row_count * word_count)
        first = panel_count * part // TASKS_PER_MATRIX * PANEL_WIDTH
        stop = panel_count * (part + 1) // TASKS_PER_MATRIX * PANEL_WIDTH
        for start in range(first, stop, PANEL_WIDTH):
            for block in range(start, start + PANEL_WIDTH, BLOCK_ROW_COUNT):
                left = simd.get_address(words, start * word_count + block - start)
                for column in range(0, column_count, PANEL_WIDTH):
                    # The products prefetch these rows' weights and moments alternately.
                    ahead = matrix, block, column // (2 * PANEL_WIDTH) * _PREFETCHED_VALUE_COUNT
                    addresses = (
                        left,
                        right + 4 * column * word_count,
                        simd.get_address(offsets, block),
                        simd.get_address(sums, (0, column)),
                        simd.get_address(moments, ahead)
                        if column & PANEL_WIDTH
                        else simd.get_address(weights, ahead),
                    )
                    multiply_block(addresses, (1, PANEL_WIDTH, column_count), word_count, sums)
                for row in range(block, block + BLOCK_ROW_COUNT):
                    magnitudes, row_scale = simd.broadcast_integer(0), scales[row]
                    for column in range(0, column_count, LANE_COUNT):
                        ahead = matrix, row, column + 32 * LANE_COUNT
                        simd.prefetch_vector(weights, ahead)
                        simd.prefetch_vector(moments, ahead)
                        totals = simd.load_vector(sums, (row - block, column))
                        factors = simd.load_vector(scales, row_count + column)
                        gradients = simd.convert_to_floats(totals) * factors * row_scale
                        index = matrix, row, column
                        values = _apply_adam(step, gradients, weights, moments, index)
                        magnitudes = stage_values(sums, 0, column, values, magnitudes)
                    scale, _ = quantize_row(sums, 0, magnitudes, codes, row - start)
                    matrices.scales[matrix, row] = scale
            store_panel(codes, matrices, matrix, start)
