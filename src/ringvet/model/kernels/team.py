"""Runs a kernel on every thread of the caller's OpenMP team, without the GIL."""

import math
import threading
from collections.abc import Callable
from functools import wraps
from typing import Any, TypeVar, cast

import numpy as np
import torch
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

from ringvet.model.compilation import compile_kernel
from ringvet.model.thread_team import get_team_entry_address

Function = TypeVar("Function", bound=Callable[..., Any])

# Without Numba's runtime, kernels cannot allocate, and threads share no reference counts.
_OPTIONS = {"error_model": "numpy", "fastmath": {"contract"}, "_nrt": False}
_thread_state = threading.local()


def compile_function(function: Function) -> Function:
    """Let kernels call function."""
    return cast(Function, register_jitable(forceinline=True, **_OPTIONS)(function))


def compile_team_kernel(kernel: Callable[..., None]) -> Callable[..., None]:
    """Return a function that runs kernel(counters, *arguments) on torch.get_num_threads() threads.

    The threads divide the work by increment_counter(counters, index). Both counters start at 0.
    The machine code is cached on disk.
    """
    register_jitable(**_OPTIONS)(kernel)
    # The cache's key is the pickled closure, which is constant only if kernel is importable.
    kernel.__qualname__ += ".__wrapped__"
    launch = _define_launch(kernel)
    launch.__qualname__ = f"{kernel.__module__}.{kernel.__name__}"
    dispatcher = compile_kernel()(launch)

    @wraps(kernel)
    def run_kernel(*arguments: Any) -> None:
        thread_count = torch.get_num_threads()
        dispatcher(get_team_entry_address(), thread_count, (np.zeros(2, np.int64), *arguments))

    return run_kernel


def get_scratch_array(name: str, shape: tuple[int, ...], dtype: Any) -> Any:
    """Return an uninitialised array, whose memory this thread's next call with name reuses.

    A new array would take longer to fault in than a small pass takes.
    """
    buffers = vars(_thread_state)
    try:
        return np.ndarray(shape, dtype, buffers[name])
    except (KeyError, TypeError):  # The buffer is missing or too small.
        size = math.prod(shape) * np.dtype(dtype).itemsize
        buffers[name] = torch.empty(size + size // 8 + 1, dtype=torch.uint8).numpy()  # Aligned.
        return np.ndarray(shape, dtype, buffers[name])


def _define_launch(kernel: Callable[..., None]) -> Any:
    def launch(entry_address: int, thread_count: int, arguments: tuple[Any, ...]) -> None:
        _call_in_team(kernel, entry_address, thread_count, arguments)

    return launch


@intrinsic  # type: ignore[untyped-decorator]
def increment_counter(typing_context: Any, counters: Any, index: Any) -> Any:
    """Atomically add 1 to counters[index], and return its previous value."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array = context.make_array(counters)(context, builder, arguments[0])
        pointer = builder.gep(array.data, [arguments[1]])
        return builder.atomic_rmw("add", pointer, ir.IntType(64)(1), "monotonic")

    return types.int64(counters, types.intp), emit


@intrinsic  # type: ignore[untyped-decorator]
def _call_in_team(
    typing_context: Any, kernel: Any, entry_address: Any, thread_count: Any, values: Any
) -> Any:
    """Call GOMP_parallel at entry_address, or only kernel if the address is 0."""
    kernel_signature = typing_context.resolve_function_type(kernel, values.types, {})

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        _, address, count, packed = arguments
        pointer, word = cgutils.alloca_once_value(builder, packed), ir.IntType(32)

        def define_function(name: str, function_type: Any) -> tuple[Any, Any]:
            function = ir.Function(builder.module, function_type, name)
            function.linkage = "internal"
            return function, ir.IRBuilder(function.append_basic_block())

        # A call of kernel must be in a function with Numba's calling convention, unlike member.
        convention = context.call_conv
        caller_type = convention.get_function_type(types.none, [values])
        caller, inner = define_function("call_kernel", caller_type)
        (unpacked,) = convention.decode_arguments(inner, [values], caller)
        context.get_function(kernel, kernel_signature)(inner, cgutils.unpack_tuple(inner, unpacked))
        convention.return_native_none(inner)
        member, inner = define_function(
            "run_member", ir.FunctionType(ir.VoidType(), [pointer.type])
        )
        convention.call_function(inner, caller, types.none, [values], [inner.load(member.args[0])])
        inner.ret_void()
        entry_type = ir.FunctionType(ir.VoidType(), [member.type, pointer.type, word, word])
        with builder.if_else(cgutils.is_not_null(builder, address)) as (with_team, without_team):
            with with_team:
                entry = builder.inttoptr(address, entry_type.as_pointer())
                builder.call(entry, [member, pointer, count, word(0)])
            with without_team:
                builder.call(member, [pointer])

    return types.void(kernel, types.intp, types.int32, values), emit
