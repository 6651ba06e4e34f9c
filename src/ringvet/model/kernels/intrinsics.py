"""Atomic operations, system calls and indirect calls for compiled code, and its compiler options.

The atomic operations take int64 arrays, and are sequentially consistent.
"""

import resource
import time
from collections.abc import Callable
from typing import Any, TypeVar, cast

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

Function = TypeVar("Function", bound=Callable[..., Any])

# Without Numba's runtime, kernels cannot allocate, and threads share no reference counts.
KERNEL_OPTIONS = {"error_model": "numpy", "fastmath": {"contract"}, "_nrt": False}
_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_RUSAGE_WORD_COUNT = 18


def compile_function(function: Function) -> Function:
    """Let kernels call function."""
    return cast(Function, register_jitable(forceinline=True, **KERNEL_OPTIONS)(function))


def _get_element_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    array = context.make_array(signature.args[0])(context, builder, arguments[0])
    return builder.gep(array.data, [arguments[1]])


@intrinsic  # type: ignore[untyped-decorator]
def load_atomically(typing_context: Any, array: Any, index: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_element_pointer(context, builder, signature, arguments)
        return builder.load_atomic(pointer, "seq_cst", 8)

    return types.int64(array, types.intp), emit


@intrinsic  # type: ignore[untyped-decorator]
def add_atomically(typing_context: Any, array: Any, index: Any, value: Any) -> Any:
    """Add value to array[index], and return its previous value."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_element_pointer(context, builder, signature, arguments)
        return builder.atomic_rmw("add", pointer, arguments[2], "seq_cst")

    return types.int64(array, types.intp, types.int64), emit


@intrinsic  # type: ignore[untyped-decorator]
def compare_and_swap(typing_context: Any, array: Any, index: Any, expected: Any, value: Any) -> Any:
    """Set array[index] to value if it equals expected, and return whether it did."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_element_pointer(context, builder, signature, arguments)
        return builder.extract_value(builder.cmpxchg(pointer, *arguments[2:], "seq_cst"), 1)

    return types.boolean(array, types.intp, types.int64, types.int64), emit


@intrinsic  # type: ignore[untyped-decorator]
def read_clock(typing_context: Any) -> Any:
    """Return the value of time.monotonic_ns."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        timespec = cgutils.alloca_once(builder, ir.ArrayType(_INT64, 2))
        function_type = ir.FunctionType(_INT32, [_INT32, timespec.type])
        function = cgutils.get_or_insert_function(builder.module, function_type, "clock_gettime")
        builder.call(function, [_INT32(time.CLOCK_MONOTONIC), timespec])
        seconds, nanoseconds = cgutils.unpack_tuple(builder, builder.load(timespec), 2)
        return builder.add(builder.mul(seconds, _INT64(10**9)), nanoseconds)

    return types.int64(), emit


@intrinsic  # type: ignore[untyped-decorator]
def count_preemptions(typing_context: Any) -> Any:
    """Return the calling thread's ru_nivcsw, which is the last field of struct rusage."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        usage = cgutils.alloca_once(builder, ir.ArrayType(_INT64, _RUSAGE_WORD_COUNT))
        function_type = ir.FunctionType(_INT32, [_INT32, usage.type])
        function = cgutils.get_or_insert_function(builder.module, function_type, "getrusage")
        builder.call(function, [_INT32(resource.RUSAGE_THREAD), usage])
        return builder.extract_value(builder.load(usage), _RUSAGE_WORD_COUNT - 1)

    return types.int64(), emit


@intrinsic  # type: ignore[untyped-decorator]
def bind_call(typing_context: Any, function: Any, values: Any) -> Any:
    """Return the two addresses with which call_address runs function(*values).

    They are valid until the function that calls bind_call returns.
    """
    function_signature = typing_context.resolve_function_type(function, values.types, {})

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = cgutils.alloca_once_value(builder, arguments[1])

        def define_function(name: str, function_type: Any) -> tuple[Any, Any]:
            defined = ir.Function(builder.module, function_type, name)
            defined.linkage = "internal"
            return defined, ir.IRBuilder(defined.append_basic_block())

        # A call of function must be in one with Numba's calling convention, unlike entry.
        convention = context.call_conv
        caller_type = convention.get_function_type(types.none, [values])
        caller, inner = define_function("call_function", caller_type)
        (packed,) = convention.decode_arguments(inner, [values], caller)
        implementation = context.get_function(function, function_signature)
        implementation(inner, cgutils.unpack_tuple(inner, packed))
        convention.return_native_none(inner)
        entry, inner = define_function("enter", ir.FunctionType(ir.VoidType(), [pointer.type]))
        convention.call_function(inner, caller, types.none, [values], [inner.load(entry.args[0])])
        inner.ret_void()
        addresses = [builder.ptrtoint(item, _INT64) for item in (entry, pointer)]
        return context.make_tuple(builder, signature.return_type, addresses)

    return types.UniTuple(types.int64, 2)(function, values), emit


@intrinsic  # type: ignore[untyped-decorator]
def call_address(typing_context: Any, function: Any, arguments: Any) -> Any:
    """Make the call for which bind_call returned these addresses."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t])
        entry = builder.inttoptr(values[0], function_type.as_pointer())
        builder.call(entry, [builder.inttoptr(values[1], cgutils.voidptr_t)])

    return types.void(types.int64, types.int64), emit


@intrinsic  # type: ignore[untyped-decorator]
def call_openmp(typing_context: Any, address: Any, function: Any, data: Any, count: Any) -> Any:
    """Like call_address, on each of count threads. address is that of GOMP_parallel."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [_INT64, _INT64, _INT32, _INT32])
        entry = builder.inttoptr(values[0], function_type.as_pointer())
        builder.call(entry, [*values[1:], _INT32(0)])

    return types.void(types.int64, types.int64, types.int64, types.int32), emit
