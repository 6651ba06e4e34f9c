"""Numba's compiler with its disk cache. Importing Numba is slow, so import kernels on demand."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numba

Kernel = Callable[..., Any]


def compile_kernel(signature: object = None, **options: object) -> Callable[[Kernel], Kernel]:
    """Return a decorator like numba.njit, for a kernel that releases the GIL.

    With a signature, the kernel is loaded or compiled at once, and accepts no other types.
    """

    def decorate(function: Kernel) -> Kernel:
        kernel = numba.njit(function, nogil=True, error_model="numpy", **options)
        with suppress(RuntimeError):  # No directory is writable, so every process compiles.
            kernel.enable_caching()
        if signature:
            kernel.compile(signature)
            kernel.disable_compile()
        return kernel  # type: ignore[no-any-return]

    return decorate
