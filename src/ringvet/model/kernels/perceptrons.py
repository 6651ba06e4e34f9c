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
from ringvet.model.kernels.products import (
    BLOCK_ROW_COUNT,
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
from ringvet.model.thread_team import get_kernel_thread_count

TILE_ROW_COUNTS = (64, 256)
"""The range of the limit on a tile: the rows of one perceptron that a thread takes at a time."""
TILES_PER_THREAD = 4
PRODUCT_ROW_COUNT = 32
"""The sums of this many rows fit into a core's cache beside a matrix."""


class RowGroups(NamedTuple):
    """Rows sorted by perceptron. A slot is a position in that order."""

    rows: Any
    """The row of each slot."""
    starts: Any
    """The first slot of each perceptron, followed by the row count."""
    tiles: Any
    """The perceptron, the first slot and the row count of each tile, largest first."""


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
    gates: Any
    """A backward pass has the forward pass's hidden codes. Without any rows, the gate is a ReLU."""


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
        self._ones = np.ones((count, width), np.float32)

    def load_weights(self, first: Tensor, second: Tensor, *biases: Tensor) -> None:
        quantize_matrices(first, self.first)
        quantize_matrices(second, self.second)
        for target, source in zip(self._biases, biases, strict=False):
            target[:] = source.detach().float().numpy()

    def compute_outputs(self, inputs: Tensor, routes: Tensor | None = None) -> Tensor:
        """Apply perceptron routes[row] % count, or the first. Autograd reaches only inputs."""
        width = self._ones.shape[1]
        if inputs.shape[1:] != (width,) or (routes is not None and len(routes) != len(inputs)):
            raise ValueError(f"inputs has shape {tuple(inputs.shape)}, expected [routes, {width}]")
        if routes is None:
            groups = _group_rows(np.arange(len(inputs)), np.array([len(inputs)]))
        else:
            groups = self.group_rows(routes)
        if inputs.requires_grad and torch.is_grad_enabled():
            outputs: Tensor = _Passes.apply(inputs, groups, self)  # type: ignore[no-untyped-call]
            return outputs
        return self.run_forward(inputs, groups, is_recorded=False)[0]

    def group_rows(self, routes: Tensor) -> RowGroups:
        count = len(self._ones)
        indexes = (routes.numpy() % count).astype(np.uint8)  # NumPy sorts bytes in linear time.
        return _group_rows(indexes.argsort(kind="stable"), np.bincount(indexes, None, count))

    def run_forward(
        self, inputs: Tensor, groups: RowGroups, is_recorded: bool
    ) -> tuple[Tensor, PassRecord]:
        operands = _Operands(
            self._ones,
            self.first.forward_panels,
            self.first.scales,
            self._biases[0],
            self.second.forward_panels,
            self.second.scales * self.gain,
            self._biases[1],
            np.empty((0, 0), np.int8),
        )
        return _run_pass(inputs, groups, operands, is_recorded)

    def run_backward(self, output_gradient: Tensor, forward_record: PassRecord) -> Tensor:
        operands = _Operands(
            self.second.scales * self.gain,
            self.second.backward_panels,
            self.first.scales,
            np.zeros_like(self._biases[0]),
            self.first.backward_panels,
            self._ones,
            np.zeros_like(self._biases[1]),
            forward_record.hidden_codes,
        )
        gradient, record = _run_pass(output_gradient, forward_record.groups, operands, True)
        self.last_records = record, forward_record
        return gradient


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


def _group_rows(rows: Any, counts: Any) -> RowGroups:
    tile_count, row_count = TILES_PER_THREAD * get_kernel_thread_count(), len(rows)
    limit = row_count // (tile_count * PRODUCT_ROW_COUNT) * PRODUCT_ROW_COUNT
    limit = min(max(limit, TILE_ROW_COUNTS[0]), TILE_ROW_COUNTS[1])
    starts = np.concatenate([[0], counts.cumsum()])
    remaining = counts[:, None] - np.arange(0, counts.max(), limit)
    indexes, positions = (remaining > 0).nonzero()
    sizes = np.minimum(remaining[indexes, positions], limit)
    tiles = np.array([indexes, starts[indexes] + limit * positions, sizes])
    return RowGroups(rows, starts, tiles.T[(-sizes).argsort(kind="stable")].copy())


def _run_pass(
    inputs: Tensor, groups: RowGroups, operands: _Operands, is_recorded: bool
) -> tuple[Tensor, PassRecord]:
    thread_count, values = get_kernel_thread_count(), inputs.detach().float().contiguous()
    (row_count, width), hidden_width = values.shape, len(operands.hidden_biases)
    if is_recorded:
        hidden = torch.empty(row_count + BLOCK_ROW_COUNT, hidden_width, dtype=torch.int8).numpy()
    else:
        shape = thread_count * TILE_ROW_COUNTS[1], hidden_width
        hidden = get_scratch_array("hidden", shape, np.int8)
    record = PassRecord(groups, values.numpy(), hidden, np.empty(len(hidden), np.float32))
    outputs, shape = torch.empty_like(values), (thread_count, PRODUCT_ROW_COUNT)
    _apply_tiles(
        groups.tiles,
        operands,
        record,
        is_recorded,
        outputs.numpy(),
        get_scratch_array("sums", (*shape, max(width, hidden_width)), np.int32),
        get_scratch_array("codes", (*shape, width), np.int8),
        get_scratch_array("offsets", (thread_count, TILE_ROW_COUNTS[1]), np.int32),
        get_scratch_array("scales", (thread_count, TILE_ROW_COUNTS[1]), np.float32),
    )
    return outputs, record


@compile_function
def _multiply_rows(
    codes: Any, start: int, count: int, offsets: int, panels: Any, index: int, sums: Any
) -> None:
    left, right = simd.get_address(codes, (start, 0)), simd.get_address(panels, (index, 0, 0, 0))
    column_count, word_count = panels.shape[1] * panels.shape[3], panels.shape[2]
    multiply_panels(left, word_count, 1, count, offsets, right, column_count, word_count, sums)


@compile_team_kernel
def _apply_tiles(
    counters: Any,
    tiles: Any,
    operands: _Operands,
    record: PassRecord,
    is_recorded: bool,
    outputs: Any,
    all_sums: Any,
    all_codes: Any,
    offsets: Any,
    scales: Any,
) -> None:
    thread = increment_counter(counters, 0)
    sums, codes, inputs, rows = (
        all_sums[thread],
        all_codes[thread],
        record.inputs,
        record.groups.rows,
    )
    hidden, gates, zeros = record.hidden_codes, operands.gates, simd.broadcast_integer(0)
    while True:
        task = increment_counter(counters, 1)
        if task >= len(tiles):
            return
        index, slot, row_count = tiles[task, 0], tiles[task, 1], tiles[task, 2]
        hidden_slot = slot if is_recorded else thread * TILE_ROW_COUNTS[1]
        # The whole tile passes one matrix before the other, since the cache holds only one.
        for start in range(0, row_count, PRODUCT_ROW_COUNT):
            count = min(PRODUCT_ROW_COUNT, row_count - start)
            for row in range(count):
                source, magnitudes = rows[slot + start + row], zeros
                next_source = rows[min(slot + start + row + 2, len(rows) - 1)]
                for column in range(0, inputs.shape[1], LANE_COUNT):
                    simd.prefetch_vector(inputs, (next_source, column))
                    values = simd.load_vector(inputs, (source, column))
                    values = values * simd.load_vector(operands.input_factors, (index, column))
                    magnitudes = stage_values(sums, 0, column, values, magnitudes)
                scale, offset = quantize_row(sums, 0, magnitudes, codes, row)
                scales[thread, start + row], offsets[thread, start + row] = scale, offset
            address = simd.get_address(offsets, (thread, start))
            _multiply_rows(codes, 0, count, address, operands.first_panels, index, sums)
            for row in range(start, start + count):
                scale, magnitudes = scales[thread, row], zeros
                for column in range(0, hidden.shape[1], LANE_COUNT):
                    totals = simd.load_vector(sums, (row - start, column))
                    factors = simd.load_vector(operands.hidden_factors, (index, column)) * scale
                    if len(gates):
                        totals = (
                            totals & (zeros - simd.load_vector(gates, (slot + row, column))) >> 31
                        )
                        values = simd.convert_to_floats(totals) * factors
                    else:
                        biases = simd.load_vector(operands.hidden_biases, column)
                        values = simd.convert_to_floats(totals) * factors + biases
                        values = simd.select_maximum(values, 0)
                    magnitudes = stage_values(sums, 0, column, values, magnitudes)
                scale, offset = quantize_row(sums, 0, magnitudes, hidden, hidden_slot + row)
                record.hidden_scales[hidden_slot + row], offsets[thread, row] = scale, offset
        for start in range(0, row_count, PRODUCT_ROW_COUNT):
            count = min(PRODUCT_ROW_COUNT, row_count - start)
            address, panels = simd.get_address(offsets, (thread, start)), operands.second_panels
            _multiply_rows(hidden, hidden_slot + start, count, address, panels, index, sums)
            for row in range(start, start + count):
                source, scale = rows[slot + row], record.hidden_scales[hidden_slot + row]
                next_source = rows[min(slot + row + 2, len(rows) - 1)]
                for column in range(0, inputs.shape[1], LANE_COUNT):
                    simd.prefetch_vector(inputs, (next_source, column))
                    simd.prefetch_vector(outputs, (next_source, column))
                    values = simd.convert_to_floats(simd.load_vector(sums, (row - start, column)))
                    factors = simd.load_vector(operands.output_factors, (index, column)) * scale
                    values = values * factors + simd.load_vector(operands.output_biases, column)
                    values = values + simd.load_vector(inputs, (source, column))
                    simd.store_vector(outputs, (source, column), values)
