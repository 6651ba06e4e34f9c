"""Float32 products with a perceptron's float16 matrices, for the few rows that a search gives it.

A BLAS library would need a converted copy of the checkpoint, and would repack each matrix for each
product.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic

from ringvet.model.kernels.simd import emit_broadcast, emit_prefetch
from ringvet.model.kernels.team import compile_function, compile_team_kernel, increment_counter

_FEATURES = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
LANE_COUNT = 16 if "+avx512f" in _FEATURES else 8
TILE_ROW_COUNT, TILE_COLUMN_COUNT = 4, LANE_COUNT // 4
"""_multiply_tile keeps these sums in half of the vector registers: 32 with AVX-512, else 16."""
PANEL_ROW_COUNT, PANEL_VECTOR_COUNT = LANE_COUNT // 2, 2
"""_accumulate_panel keeps this many matrix rows, each of this many vectors, in registers."""
PREFETCH_VALUE_COUNT = 16384

_INDEX, _FLOAT = ir.IntType(32), ir.FloatType()
_VECTOR = ir.VectorType(_FLOAT, LANE_COUNT)


class _Matrix:
    """Emits the accesses to a contiguous two-dimensional array."""

    def __init__(self, context: Any, builder: Any, array_type: Any, value: Any) -> None:
        array = context.make_array(array_type)(context, builder, value)
        self._builder, self._data = builder, array.data
        self.row_count, self.width = cgutils.unpack_tuple(builder, array.shape)

    def get_pointer(self, row: Any, column: Any, value_type: Any) -> Any:
        builder = self._builder
        offset = builder.add(builder.mul(row, self.width), column)
        return builder.bitcast(builder.gep(self._data, [offset]), value_type.as_pointer())

    def load_vector(self, row: Any, column: Any) -> Any:
        return self._builder.load(self.get_pointer(row, column, _VECTOR), align=4)

    def load_halves(self, row: Any, column: Any) -> Any:
        pointer = self.get_pointer(row, column, ir.VectorType(ir.HalfType(), LANE_COUNT))
        return self._builder.fpext(self._builder.load(pointer, align=2), _VECTOR)

    def broadcast_value(self, row: Any, column: Any) -> Any:
        value = self._builder.load(self.get_pointer(row, column, _FLOAT))
        return emit_broadcast(self._builder, value, LANE_COUNT)

    def prefetch_ahead(self, row: Any, column: Any) -> None:
        column = _add_constant(self._builder, column, PREFETCH_VALUE_COUNT)
        emit_prefetch(self._builder, self.get_pointer(row, column, ir.HalfType()))


def _add_constant(builder: Any, value: Any, constant: int) -> Any:
    return builder.add(value, value.type(constant))


def _list_indexes(builder: Any, start: Any, count: int, step: int = 1) -> list[Any]:
    return [_add_constant(builder, start, index * step) for index in range(count)]


def _select_lanes(builder: Any, first: Any, second: Any, lanes: Any) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_INDEX, len(lanes))(list(lanes)))


def _add_product(builder: Any, total: Any, first: Any, second: Any) -> Any:
    return builder.fadd(total, builder.fmul(first, second, flags=["contract"]), flags=["contract"])


def _sum_lanes(builder: Any, vectors: list[Any]) -> Any:
    """Return a vector with the sum of the lanes of each of LANE_COUNT vectors."""
    even, odd = (range(start, 2 * LANE_COUNT, 2) for start in (0, 1))
    while len(vectors) > 1:
        vectors = [
            builder.fadd(_select_lanes(builder, *pair, even), _select_lanes(builder, *pair, odd))
            for pair in zip(vectors[::2], vectors[1::2], strict=True)
        ]
    return vectors[0]


def _wrap_matrices(context: Any, builder: Any, signature: Any, arguments: Any) -> list[_Matrix]:
    return [_Matrix(context, builder, signature.args[i], arguments[i]) for i in range(3)]


def _define_multiply_tile(_: Any, rows: Any, weights: Any, sums: Any, row: Any, column: Any) -> Any:
    """Set the tile of sums at (row, column) to that of rows @ weights.T."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        rows, weights, sums = _wrap_matrices(context, builder, signature, arguments)
        row_indexes = _list_indexes(builder, arguments[3], TILE_ROW_COUNT)
        columns, size = _list_indexes(builder, arguments[4], TILE_COLUMN_COUNT), rows.width.type
        totals = [
            [cgutils.alloca_once_value(builder, _VECTOR(None)) for _ in columns]
            for _ in row_indexes
        ]
        # The tiles of the same columns prefetch a part each, so that reading overlaps with all.
        step = builder.udiv(size(TILE_ROW_COUNT * TILE_COLUMN_COUNT << 16), rows.row_count)
        first_step = builder.mul(builder.udiv(row_indexes[0], size(TILE_ROW_COUNT)), rows.width)
        with cgutils.for_range_slice(builder, size(0), rows.width, size(LANE_COUNT)) as (depth, _):
            factors = [weights.load_halves(column, depth) for column in columns]
            start = builder.add(first_step, depth)
            for item in _list_indexes(builder, start, LANE_COUNT // 8, 8):
                weights.prefetch_ahead(columns[0], builder.lshr(builder.mul(item, step), size(16)))
            for row, row_totals in zip(row_indexes, totals, strict=True):
                values = rows.load_vector(row, depth)
                for total, factor in zip(row_totals, factors, strict=True):
                    builder.store(_add_product(builder, builder.load(total), values, factor), total)
        result = _sum_lanes(builder, [builder.load(total) for row in totals for total in row])
        for lane, row in zip(range(0, LANE_COUNT, len(columns)), row_indexes, strict=True):
            values = _select_lanes(builder, result, result, range(lane, lane + len(columns)))
            builder.store(values, sums.get_pointer(row, columns[0], values.type), align=4)

    return types.void(rows, weights, sums, types.intp, types.intp), emit


def _define_accumulate_panel(
    _: Any, rows: Any, weights: Any, sums: Any, depth: Any, column: Any
) -> Any:
    """Add to sums the products of rows with the panel of weights at (depth, column)."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        rows, weights, sums = _wrap_matrices(context, builder, signature, arguments)
        depths = _list_indexes(builder, arguments[3], PANEL_ROW_COUNT)
        columns = _list_indexes(builder, arguments[4], PANEL_VECTOR_COUNT, LANE_COUNT)
        panel = [[weights.load_halves(depth, column) for column in columns] for depth in depths]
        for depth in depths:
            weights.prefetch_ahead(depth, columns[0])
        with cgutils.for_range(builder, rows.row_count) as loop:
            totals = [sums.load_vector(loop.index, column) for column in columns]
            for depth, factors in zip(depths, panel, strict=True):
                value = rows.broadcast_value(loop.index, depth)
                totals = [
                    _add_product(builder, total, value, factor)
                    for total, factor in zip(totals, factors, strict=True)
                ]
            for column, total in zip(columns, totals, strict=True):
                builder.store(total, sums.get_pointer(loop.index, column, _VECTOR), align=4)

    return types.void(rows, weights, sums, types.intp, types.intp), emit


_multiply_tile: Any = intrinsic(_define_multiply_tile)
_accumulate_panel: Any = intrinsic(_define_accumulate_panel)


@compile_function
def _gather_rows(rows: Any, indexes: Any, gathered: Any) -> None:
    """Rows of gathered beyond indexes repeat the last one, since subnormal garbage is slow."""
    for slot in range(len(gathered)):
        index = indexes[min(slot, len(indexes) - 1)]
        for column in range(rows.shape[1]):
            gathered[slot, column] = rows[index, column]


@compile_function
def _multiply_transposed(rows: Any, weights: Any, sums: Any) -> None:
    for column in range(0, len(weights), TILE_COLUMN_COUNT):
        for row in range(0, len(rows), TILE_ROW_COUNT):
            _multiply_tile(rows, weights, sums, row, column)


@compile_function
def _multiply(rows: Any, weights: Any, sums: Any) -> None:
    for slot in range(len(sums)):
        for column in range(sums.shape[1]):
            sums[slot, column] = 0
    for depth in range(0, len(weights), PANEL_ROW_COUNT):
        for column in range(0, weights.shape[1], PANEL_VECTOR_COUNT * LANE_COUNT):
            _accumulate_panel(rows, weights, sums, depth, column)


@compile_team_kernel
def compute_outputs(
    counters: Any, perceptrons: Any, grouping: Any, scratch: Any, rows: Any, outputs: Any
) -> None:
    """Add to each row the output of its perceptron, and record the ReLU's mask in grouping."""
    thread = increment_counter(counters, 0)
    while True:
        task = increment_counter(counters, 1)
        if task >= len(grouping.ranges):
            return
        branch, start, stop = grouping.ranges[task]
        indexes, count = grouping.order[start:stop], stop - start + (start - stop) % TILE_ROW_COUNT
        values, hidden = scratch[0][thread][:count], scratch[1][thread][:count]
        _gather_rows(rows, indexes, values)
        _multiply_transposed(values, perceptrons.first[branch], hidden)
        for slot in range(len(indexes)):
            is_active, sums = grouping.is_active[indexes[slot]], hidden[slot]
            for column in range(len(sums)):
                value = sums[column] + perceptrons.first_bias[column]
                is_active[column] = not value <= 0  # NaN stays, as in torch.relu.
                sums[column] = np.float32(0) if value <= 0 else value
        _multiply_transposed(hidden, perceptrons.second[branch], values)
        for slot, index in enumerate(indexes):
            for column in range(rows.shape[1]):
                value = values[slot, column] + perceptrons.second_bias[column]
                outputs[index, column] = rows[index, column] + perceptrons.gain * value


@compile_team_kernel
def compute_row_gradients(
    counters: Any, perceptrons: Any, grouping: Any, scratch: Any, gradients: Any, outputs: Any
) -> None:
    """Differentiate compute_outputs by its rows, given the gradients of its outputs."""
    thread = increment_counter(counters, 0)
    while True:
        task = increment_counter(counters, 1)
        if task >= len(grouping.ranges):
            return
        branch, start, stop = grouping.ranges[task]
        indexes, count = grouping.order[start:stop], stop - start
        values, hidden = scratch[0][thread][:count], scratch[1][thread][:count]
        _gather_rows(gradients, indexes, values)
        _multiply(values, perceptrons.second[branch], hidden)
        for slot in range(count):
            is_active, sums = grouping.is_active[indexes[slot]], hidden[slot]
            for column in range(len(sums)):
                value = sums[column]
                sums[column] = value if is_active[column] else np.float32(0)
        _multiply(hidden, perceptrons.first[branch], values)
        for slot, index in enumerate(indexes):
            for column in range(gradients.shape[1]):
                value = perceptrons.gain * values[slot, column]
                outputs[index, column] = gradients[index, column] + value
