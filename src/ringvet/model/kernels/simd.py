"""Vectors of 16 lanes for use in kernels. LLVM maps them to the processor's registers.

Numba's own vectorisation takes longer to compile, and uses half of an AVX-512 register.
"""

import operator
from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable
from numba.np.arrayobj import populate_array

LANE_COUNT = 16
TRANSPOSED_WORD_COUNT = 8
WORD = ir.IntType(32)
WORDS = ir.VectorType(WORD, LANE_COUNT)
FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)


class Vector(types.Type):  # type: ignore[misc]
    """Supports +, -, * and, by its dtype, / or bitwise operators. A scalar operand is broadcast."""

    def __init__(self, dtype: Any) -> None:
        self.dtype = dtype
        super().__init__(f"Vector({dtype})")


FLOAT_VECTOR, INTEGER_VECTOR = Vector(types.float32), Vector(types.int32)


@register_model(Vector)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector: Vector) -> None:
        super().__init__(manager, vector, FLOATS if vector == FLOAT_VECTOR else WORDS)


def call_llvm(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    """Emit a call of the LLVM intrinsic name."""
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}")
    return builder.call(function, arguments)


def emit_broadcast(builder: Any, scalar: Any, lane_count: int = LANE_COUNT) -> Any:
    first = builder.insert_element(ir.VectorType(scalar.type, lane_count)(None), scalar, WORD(0))
    return builder.shuffle_vector(first, first, ir.VectorType(WORD, lane_count)(None))


def emit_prefetch(builder: Any, pointer: Any) -> None:
    """Load a line into the second-level cache. pointer need not be valid."""
    pointer = builder.bitcast(pointer, cgutils.voidptr_t)
    call_llvm(builder, "prefetch.p0", ir.VoidType(), pointer, WORD(0), WORD(2), WORD(1))


def _define_operator(function: Any, emit_float: Any, emit_integer: Any) -> None:
    def infer_type(left: Any, right: Any) -> Any:
        is_valid = isinstance(left, Vector) and (right == left or isinstance(right, types.Number))
        return left if is_valid else None

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        (vector, right_type), (left, right) = signature.args, arguments
        if right_type != vector:
            right = emit_broadcast(builder, context.cast(builder, right, right_type, vector.dtype))
        return (emit_float if vector == FLOAT_VECTOR else emit_integer)(builder, left, right)

    type_callable(function)(lambda context: infer_type)
    lower_builtin(function, Vector, types.Any)(emit)


def select_maximum(left: Any, right: Any) -> Any:
    """Return the larger value of each lane, or that of left if one is NaN."""
    raise NotImplementedError("select_maximum exists only in kernels")


_Builder = ir.IRBuilder
_define_operator(operator.add, _Builder.fadd, _Builder.add)
_define_operator(operator.sub, _Builder.fsub, _Builder.sub)
_define_operator(operator.mul, _Builder.fmul, _Builder.mul)
_define_operator(operator.truediv, _Builder.fdiv, None)
_define_operator(operator.and_, None, _Builder.and_)
_define_operator(operator.or_, None, _Builder.or_)
_define_operator(operator.xor, None, _Builder.xor)
_define_operator(operator.lshift, None, _Builder.shl)
_define_operator(operator.rshift, None, _Builder.ashr)
_define_operator(
    select_maximum,
    lambda builder, left, right: builder.select(
        builder.fcmp_ordered("<", left, right), right, left
    ),
    lambda builder, left, right: builder.select(builder.icmp_signed("<", left, right), right, left),
)


def _define_function(signature: Any, emit: Callable[..., Any]) -> Any:
    def define(typing_context: Any, value: Any) -> Any:
        return signature, lambda context, builder, _, arguments: emit(builder, arguments[0])

    return intrinsic(define)


broadcast_float = _define_function(FLOAT_VECTOR(types.float32), emit_broadcast)
broadcast_integer = _define_function(INTEGER_VECTOR(types.int32), emit_broadcast)
convert_to_floats = _define_function(
    FLOAT_VECTOR(INTEGER_VECTOR), lambda builder, value: builder.sitofp(value, FLOATS)
)
view_as_floats = _define_function(
    FLOAT_VECTOR(INTEGER_VECTOR), lambda builder, value: builder.bitcast(value, FLOATS)
)
view_as_integers = _define_function(
    INTEGER_VECTOR(FLOAT_VECTOR), lambda builder, value: builder.bitcast(value, WORDS)
)
compute_roots = _define_function(
    FLOAT_VECTOR(FLOAT_VECTOR),
    lambda builder, value: call_llvm(builder, "sqrt.v16f32", FLOATS, value),
)
sum_lanes = _define_function(
    types.int32(INTEGER_VECTOR),
    lambda builder, value: call_llvm(builder, "vector.reduce.add.v16i32", WORD, value),
)
find_max_magnitude = _define_function(
    types.float32(INTEGER_VECTOR),
    lambda builder, bits: builder.bitcast(
        call_llvm(builder, "vector.reduce.smax.v16i32", WORD, bits), ir.FloatType()
    ),
)
"""Returns the largest lane of the bits of magnitudes. They order like floats, with NaN last."""


def _emit_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    """Return a pointer to a vector at arguments[0][arguments[1]]. The index may be a tuple."""
    array_type, index_type = signature.args[:2]
    pairs = [(arguments[1], index_type)]
    if isinstance(index_type, types.BaseTuple):
        pairs = list(zip(cgutils.unpack_tuple(builder, arguments[1]), index_type, strict=True))
    assert len(pairs) == array_type.ndim
    indexes = [context.cast(builder, value, kind, types.intp) for value, kind in pairs]
    array = context.make_array(array_type)(context, builder, arguments[0])
    pointer = cgutils.get_item_pointer(context, builder, array_type, array, indexes)
    element = context.get_data_type(array_type.dtype)
    element = ir.HalfType() if array_type.dtype == types.uint16 else element
    return builder.bitcast(pointer, ir.VectorType(element, LANE_COUNT).as_pointer())


@intrinsic  # type: ignore[untyped-decorator]
def load_vector(typing_context: Any, array: Any, index: Any) -> Any:
    """Return the values from array[index]. int8 is widened, and uint16 is read as float16."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = builder.load(_emit_pointer(context, builder, signature, arguments), align=1)
        if array.dtype == types.uint16:
            return builder.fpext(vector, FLOATS)
        return builder.sext(vector, WORDS) if array.dtype == types.int8 else vector

    is_float = array.dtype in (types.float32, types.uint16)
    return (FLOAT_VECTOR if is_float else INTEGER_VECTOR)(array, index), emit


@intrinsic  # type: ignore[untyped-decorator]
def store_vector(typing_context: Any, array: Any, index: Any, vector: Any) -> Any:
    """Overwrite the values from array[index]. An int8 array gets each lane's lowest byte."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer, value = _emit_pointer(context, builder, signature, arguments), arguments[2]
        if array.dtype == types.int8:
            value = builder.trunc(value, ir.VectorType(ir.IntType(8), LANE_COUNT))
        builder.store(value, pointer, align=1)

    return types.void(array, index, vector), emit


@intrinsic  # type: ignore[untyped-decorator]
def load_words(typing_context: Any, array: Any, index: Any) -> Any:
    """Return the 64 bytes from array[index], whatever its dtype."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _emit_pointer(context, builder, signature, arguments)
        return builder.load(builder.bitcast(pointer, WORDS.as_pointer()), align=1)

    return INTEGER_VECTOR(array, index), emit


@intrinsic  # type: ignore[untyped-decorator]
def store_words(typing_context: Any, array: Any, index: Any, words: Any) -> Any:
    """Overwrite the 64 bytes from array[index], whatever its dtype."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _emit_pointer(context, builder, signature, arguments)
        builder.store(arguments[2], builder.bitcast(pointer, WORDS.as_pointer()), align=1)

    return types.void(array, index, INTEGER_VECTOR), emit


@intrinsic  # type: ignore[untyped-decorator]
def stream_vector(typing_context: Any, array: Any, index: Any, vector: Any) -> Any:
    """Like store_vector, but bypass the caches. array[index] must start a cache line.

    Other threads see the values after this thread's next atomic update.
    """

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _emit_pointer(context, builder, signature, arguments)
        store = builder.store(arguments[2], pointer, align=4 * LANE_COUNT)
        store.set_metadata("nontemporal", builder.module.add_metadata([WORD(1)]))

    return types.void(array, index, vector), emit


def _emit_shuffle(builder: Any, first: Any, second: Any, lanes: Sequence[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(WORD, len(lanes))(list(lanes)))


def _emit_joined_loads(builder: Any, addresses: Sequence[Any], part_type: Any) -> Any:
    """Return the concatenation of the vectors at a power of two of addresses."""
    if len(addresses) == 1:
        return builder.load(builder.inttoptr(addresses[0], part_type.as_pointer()), align=1)
    middle = len(addresses) // 2
    halves = [
        _emit_joined_loads(builder, a, part_type) for a in (addresses[:middle], addresses[middle:])
    ]
    return _emit_shuffle(builder, halves[0], halves[1], range(len(addresses) * part_type.count))


@intrinsic  # type: ignore[untyped-decorator]
def interleave_bytes(typing_context: Any, addresses: Any) -> Any:
    """Return words that hold a byte from each of four addresses."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        part_type = ir.VectorType(ir.IntType(8), LANE_COUNT)
        parts = _emit_joined_loads(builder, cgutils.unpack_tuple(builder, arguments[0]), part_type)
        # Two steps, since only VBMI moves single bytes between the quarters of a register.
        order = [4 * (lane % 4) + lane // 4 for lane in range(LANE_COUNT)]
        words = builder.bitcast(parts, WORDS)
        parts = builder.bitcast(_emit_shuffle(builder, words, words, order), parts.type)
        lanes = [start + lane for start in range(0, 4 * LANE_COUNT, LANE_COUNT) for lane in order]
        return builder.bitcast(_emit_shuffle(builder, parts, parts, lanes), WORDS)

    return INTEGER_VECTOR(types.UniTuple(types.intp, 4)), emit


@intrinsic  # type: ignore[untyped-decorator]
def transpose_words(typing_context: Any, address: Any, stride: Any) -> Any:
    """Return the first TRANSPOSED_WORD_COUNT columns of the rows of int32 that start at address
    and follow at intervals of stride bytes."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        start, stride = arguments
        rows = [builder.add(start, builder.mul(stride, stride.type(r))) for r in range(LANE_COUNT)]
        part_type = ir.VectorType(WORD, TRANSPOSED_WORD_COUNT)
        vectors = [
            _emit_joined_loads(builder, rows[row : row + 2], part_type)
            for row in range(0, LANE_COUNT, 2)
        ]
        for _ in range(3):  # Each round moves the lowest bit of a word's index to the top.
            vectors = [
                _emit_shuffle(builder, first, second, range(parity, 2 * LANE_COUNT, 2))
                for parity in (0, 1)
                for first, second in zip(vectors[::2], vectors[1::2], strict=True)
            ]
        return context.make_tuple(builder, signature.return_type, vectors)

    return types.UniTuple(INTEGER_VECTOR, TRANSPOSED_WORD_COUNT)(types.intp, types.intp), emit


@intrinsic  # type: ignore[untyped-decorator]
def get_address(typing_context: Any, array: Any, index: Any) -> Any:
    """Return the address of array[index]."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _emit_pointer(context, builder, signature, arguments)
        return builder.ptrtoint(pointer, cgutils.intp_t)

    return types.intp(array, index), emit


@intrinsic  # type: ignore[untyped-decorator]
def prefetch_vector(typing_context: Any, array: Any, index: Any) -> Any:
    """Start to load array[index], which may be out of bounds."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        emit_prefetch(builder, _emit_pointer(context, builder, signature, arguments))

    return types.void(array, index), emit


@intrinsic  # type: ignore[untyped-decorator]
def view_as_matrix(typing_context: Any, array: Any, width: Any) -> Any:
    """Return the whole rows of width values in a flat array. reshape needs Numba's runtime."""
    matrix_type = array.copy(ndim=2)

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        flat, width = context.make_array(array)(context, builder, arguments[0]), arguments[1]
        matrix, size = context.make_array(matrix_type)(context, builder), flat.itemsize
        shape, strides = [builder.sdiv(flat.nitems, width), width], [builder.mul(width, size), size]
        populate_array(matrix, flat.data, shape, strides, size, meminfo=None)
        return matrix._getvalue()

    return matrix_type(array, types.intp), emit
