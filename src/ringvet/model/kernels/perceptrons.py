"""Both passes of residual perceptrons in int8. Each row passes through one of them.

Every row has scales of its own and integer sums are exact, so a row's result depends on neither its
batch nor the number of threads.
"""

from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from ringvet.model.kernels import simd
from ringvet.model.kernels.matrices import allocate_matrices, quantize_matrices
from ringvet.model.kernels.paired_products import multiply_paired_block, pair_row
from ringvet.model.kernels.products import (
    BLOCK_ROW_COUNT,
    HAS_PAIRED_PRODUCTS,
    PANEL_WIDTH,
    multiply_block,
    quantize_row,
    stage_values,
)
from ringvet.model.kernels.row_groups import MAX_TILE_ROW_COUNT, RowGroups, group_rows
from ringvet.model.kernels.simd import LANE_COUNT
from ringvet.model.kernels.team import (
    compile_function,
    compile_team_kernel,
    increment_counter,
)
from ringvet.model.thread_team import get_kernel_thread_count

MAX_CHUNK_ROW_COUNT = 64
"""A product takes a tile in chunks, whose sums fit into a core's cache beside a matrix."""
PREFETCH_ROW_COUNT = 4
_NO_GATES = np.empty((0, 0), np.int8)


class PassRecord(NamedTuple):
    """What a pass keeps for the weights' gradients."""

    groups: RowGroups
    inputs: Any
    """[row, width]. In a backward pass, the gradient of the outputs."""
    hidden_codes: Any
    """[slot, hidden width]."""
    hidden_scales: Any


class _Operands(NamedTuple):
    """outputs = inputs + (gate(inputs * input_factors @ first) * hidden_factors @ second) *
    output_factors, with the biases added after their factors."""

    input_factors: Any
    first_panels: Any
    hidden_factors: Any
    hidden_biases: Any
    second_panels: Any
    output_factors: Any
    output_biases: Any


class _Scratch(NamedTuple):
    """The first index of each array is a thread."""

    sums: Any
    input_codes: Any
    hidden_codes: Any
    offsets: Any
    scales: Any
    column_terms: Any


class QuantizedPerceptrons:
    """Adds gain * second @ relu(first @ row + hidden_biases) + output_biases to each row."""

    def __init__(self, count: int, width: int, hidden_width: int, gain: float = 1.0) -> None:
        """Both widths must be multiples of PANEL_WIDTH. Call load_weights next."""
        self.first = allocate_matrices(count, hidden_width, width)
        self.second = allocate_matrices(count, width, hidden_width)
        self.gain = gain
        self.last_records: tuple[PassRecord, PassRecord] | None = None
        """Of the last backward pass, and of its forward pass."""
        self._biases = np.zeros(hidden_width, np.float32), np.zeros(width, np.float32)
        self._count, self._widths = count, (width, hidden_width)
        self._scratch = _allocate_scratch(1, *self._widths)
        first, second, ones = self.first, self.second, np.ones((count, width), np.float32)
        self._gained_scales = scales = np.empty_like(second.scales)
        biases, zeros = self._biases, [np.zeros_like(item) for item in self._biases]
        self._forward_operands = _Operands(
            ones,
            first.forward_panels,
            first.scales,
            biases[0],
            second.forward_panels,
            scales,
            biases[1],
        )
        self._backward_operands = _Operands(
            scales,
            second.backward_panels,
            first.scales,
            zeros[0],
            first.backward_panels,
            ones,
            zeros[1],
        )

    def load_weights(self, first: Tensor, second: Tensor, *biases: Tensor) -> None:
        quantize_matrices(first, self.first)
        quantize_matrices(second, self.second)
        for target, source in zip(self._biases, biases, strict=False):
            target[:] = source.detach().float().numpy()

    def compute_outputs(self, inputs: Tensor, routes: Tensor | None = None) -> Tensor:
        """Apply perceptron routes[row] % count, or the first. Autograd reaches only inputs."""
        width = self._widths[0]
        if inputs.shape[1:] != (width,) or (routes is not None and len(routes) != len(inputs)):
            raise ValueError(f"inputs has shape {tuple(inputs.shape)}, expected [routes, {width}]")
        if routes is None:
            groups = group_rows(np.zeros(len(inputs), np.int64), 1)
        else:
            groups = self.group_rows(routes)
        if inputs.requires_grad and torch.is_grad_enabled():
            outputs: Tensor = _Passes.apply(inputs, groups, self)  # type: ignore[no-untyped-call]
            return outputs
        return self.run_forward(inputs, groups, is_recorded=False)[0]

    def group_rows(self, routes: Tensor) -> RowGroups:
        return group_rows(routes.numpy(), self._count)

    def run_forward(
        self, inputs: Tensor, groups: RowGroups, is_recorded: bool
    ) -> tuple[Tensor, PassRecord]:
        return self._run_pass(inputs, groups, self._forward_operands, _NO_GATES, is_recorded)

    def run_backward(self, output_gradient: Tensor, forward_record: PassRecord) -> Tensor:
        groups, _, gates, _ = forward_record
        gradient, record = self._run_pass(
            output_gradient, groups, self._backward_operands, gates, is_recorded=True
        )
        self.last_records = record, forward_record
        return gradient

    def _run_pass(
        self, inputs: Tensor, groups: RowGroups, operands: _Operands, gates: Any, is_recorded: bool
    ) -> tuple[Tensor, PassRecord]:
        """gates are the forward pass's hidden codes in a backward pass, and otherwise _NO_GATES."""
        if len(self._scratch.sums) < (thread_count := get_kernel_thread_count()):
            self._scratch = _allocate_scratch(thread_count, *self._widths)
        values = np.ascontiguousarray(inputs.float().numpy(force=True))
        slot_count = len(values) if is_recorded else 0
        hidden = np.empty((slot_count, self._widths[1]), np.int8)
        record = PassRecord(groups, values, hidden, np.empty(slot_count, np.float32))
        outputs = torch.empty(values.shape)  # Unlike NumPy's arrays, it is aligned to a cache line.
        np.multiply(self.second.scales, self.gain, out=self._gained_scales)
        _apply_tiles(operands, record, gates, outputs.numpy(), self._scratch)
        return outputs, record


class _Passes(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, inputs: Tensor, groups: RowGroups, perceptrons: QuantizedPerceptrons
    ) -> Tensor:
        outputs, context.record = perceptrons.run_forward(inputs, groups, is_recorded=True)
        context.perceptrons = perceptrons
        return outputs

    @staticmethod
    @torch.autograd.function.once_differentiable
    def backward(context: Any, *output_gradients: Tensor) -> tuple[Tensor | None, ...]:
        return context.perceptrons.run_backward(output_gradients[0], context.record), None, None


def _allocate_scratch(count: int, width: int, hidden_width: int) -> _Scratch:
    """The codes have spare rows, since pair_row touches bytes beyond a row."""
    max_width = max(width, hidden_width)
    arrays = (
        torch.empty(count, MAX_CHUNK_ROW_COUNT, max_width, dtype=torch.int32),
        torch.empty(count, MAX_CHUNK_ROW_COUNT + BLOCK_ROW_COUNT, width, dtype=torch.int8),
        torch.empty(count, MAX_TILE_ROW_COUNT + BLOCK_ROW_COUNT, hidden_width, dtype=torch.int8),
        torch.empty(count, MAX_TILE_ROW_COUNT, dtype=torch.int32),
        torch.empty(count, MAX_TILE_ROW_COUNT, dtype=torch.float32),
        torch.empty(count, max_width // PANEL_WIDTH, PANEL_WIDTH, dtype=torch.int32),
    )
    return _Scratch(*(array.numpy() for array in arrays))


@compile_function
def _multiply_chunk(
    codes: Any,
    offsets: Any,
    panels: Any,
    index: int,
    column_terms: Any,
    is_first_chunk: bool,
    sums: Any,
) -> None:
    """Set sums to codes @ panels[index]. A later chunk reuses the first one's column_terms.

    With HAS_PAIRED_PRODUCTS, codes and offsets must have passed pair_row.
    """
    count, word_count = len(codes), panels.shape[2]
    panel_size, strides = 4 * PANEL_WIDTH * word_count, (word_count, 1, sums.shape[1])
    prefetch_step = panel_size // -(-count // BLOCK_ROW_COUNT)
    for panel in range(panels.shape[1]):
        right = simd.get_address(panels, (index, panel, 0, 0))
        for row in range(0, count, BLOCK_ROW_COUNT):
            addresses = (
                simd.get_address(codes, (row, 0)),
                right,
                simd.get_address(offsets, row),
                simd.get_address(sums, (row, panel * PANEL_WIDTH)),
                right + panel_size + row // BLOCK_ROW_COUNT * prefetch_step,
            )
            if HAS_PAIRED_PRODUCTS:
                address = simd.get_address(column_terms, (panel, 0))
                sizes, is_first = (count - row, word_count, strides[2]), is_first_chunk and row == 0
                multiply_paired_block((*addresses, address), *sizes, is_first)
            else:
                multiply_block(addresses, strides, word_count, sums)


@compile_team_kernel
def _apply_tiles(
    counters: Any,
    operands: _Operands,
    record: PassRecord,
    gates: Any,
    outputs: Any,
    scratch: _Scratch,
) -> None:
    thread, inputs, tiles = increment_counter(counters, 0), record.inputs, record.groups.tiles
    sums, columns = scratch.sums[thread], scratch.column_terms[thread]
    codes, hidden = scratch.input_codes[thread], scratch.hidden_codes[thread]
    scales, offsets = scratch.scales[thread], scratch.offsets[thread]
    zeros = simd.broadcast_integer(0)
    while True:
        task = increment_counter(counters, 1)
        if task >= len(tiles):
            return
        index, slot, row_count = tiles[task, 0], tiles[task, 1], tiles[task, 2]
        rows = record.groups.rows[slot : slot + row_count]
        chunk_count = -(-row_count // MAX_CHUNK_ROW_COUNT)
        step = -(-row_count // (chunk_count * BLOCK_ROW_COUNT)) * BLOCK_ROW_COUNT
        # The whole tile passes one matrix before the other, since the cache holds only one.
        for start in range(0, row_count, step):
            stop = min(start + step, row_count)
            for row in range(start, stop):
                magnitudes, source = zeros, rows[row]
                next_source = rows[min(row + PREFETCH_ROW_COUNT, row_count - 1)]
                for column in range(0, inputs.shape[1], LANE_COUNT):
                    simd.prefetch_vector(inputs, (next_source, column))
                    values = simd.load_vector(inputs, (source, column))
                    values = values * simd.load_vector(operands.input_factors, (index, column))
                    magnitudes = stage_values(sums, 0, column, values, magnitudes)
                scales[row], offsets[row] = quantize_row(sums, 0, magnitudes, codes, row - start)
            if HAS_PAIRED_PRODUCTS:
                for row in range(start, stop):
                    offsets[row] += pair_row(codes, row - start)
            factors = codes[: stop - start], offsets[start:], operands.first_panels, index
            _multiply_chunk(*factors, columns, start == 0, sums)
            for row in range(start, stop):
                scale, magnitudes = scales[row], zeros
                for column in range(0, hidden.shape[1], LANE_COUNT):
                    totals = simd.load_vector(sums, (row - start, column))
                    weights = simd.load_vector(operands.hidden_factors, (index, column)) * scale
                    if len(gates):
                        totals = (
                            totals & (zeros - simd.load_vector(gates, (slot + row, column))) >> 31
                        )
                        values = simd.convert_to_floats(totals) * weights
                    else:
                        biases = simd.load_vector(operands.hidden_biases, column)
                        values = simd.convert_to_floats(totals) * weights + biases
                        values = simd.select_maximum(values, 0)
                    magnitudes = stage_values(sums, 0, column, values, magnitudes)
                scales[row], offsets[row] = quantize_row(sums, 0, magnitudes, hidden, row)
                if len(record.hidden_scales):
                    record.hidden_scales[slot + row] = scales[row]
                    for column in range(hidden.shape[1]):
                        record.hidden_codes[slot + row, column] = hidden[row, column]
                if HAS_PAIRED_PRODUCTS:
                    offsets[row] += pair_row(hidden, row)
        for start in range(0, row_count, step):
            stop = min(start + step, row_count)
            factors = hidden[start:stop], offsets[start:], operands.second_panels, index
            _multiply_chunk(*factors, columns, start == 0, sums)
            for row in range(start, stop):
                source, scale = rows[row], scales[row]
                next_source = rows[min(row + PREFETCH_ROW_COUNT, row_count - 1)]
                for column in range(0, inputs.shape[1], LANE_COUNT):
                    simd.prefetch_vector(inputs, (next_source, column))
                    simd.prefetch_vector(outputs, (next_source, column))
                    values = simd.convert_to_floats(simd.load_vector(sums, (row - start, column)))
                    weights = simd.load_vector(operands.output_factors, (index, column)) * scale
                    values = values * weights + simd.load_vector(operands.output_biases, column)
                    values = values + simd.load_vector(inputs, (source, column))
                    simd.store_vector(outputs, (source, column), values)
