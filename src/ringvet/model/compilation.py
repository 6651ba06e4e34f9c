"""Numba's compiler with a disk cache. Importing Numba is slow, so import kernels on demand."""

import hashlib
import pickle
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

import numba
import numpy as np
import psutil
from numba.core.caching import FunctionCache
from numba.core.serialize import dumps

Kernel = Callable[..., Any]


def _list_source_paths() -> list[Path]:
    return sorted(Path(__file__).parent.parent.rglob("*.py"))


@cache
def _compute_source_digest() -> bytes:
    """Cover the whole package, since Numba compiles imported constants and functions in."""
    digest = hashlib.sha256(f"{numba.__version__} {np.__version__}".encode())
    for path in _list_source_paths():
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.digest()


def _is_source_newer_than_process() -> bool:
    """Return whether an installation may have replaced modules that this process has imported."""
    start_time = psutil.Process().create_time()
    return any(start_time < path.stat().st_ctime <= time.time() for path in _list_source_paths())


class _KernelFiles:
    """Replaces Numba's index and numbered files, which a failed or concurrent write mismatches.

    A key has a signature and a processor. Its one file starts with a checksum that also covers the
    package's source, so a damaged or partial file, and one of another release, count as absent.
    """

    def __init__(self, path_prefix: Path) -> None:
        self._path_prefix = path_prefix

    def _get_path(self, key: object) -> Path:
        digest = hashlib.sha256(repr(key).encode()).hexdigest()
        return Path(f"{self._path_prefix}.{digest[:32]}.nbc")

    def _compute_checksum(self, key: object, data: bytes) -> bytes:
        digest = hashlib.sha256(_compute_source_digest() + repr(key).encode() + data)
        return digest.hexdigest().encode()

    def load(self, key: object) -> Any:
        with suppress(OSError):
            checksum, _, data = self._get_path(key).read_bytes().partition(b"\n")
            if checksum == self._compute_checksum(key, data):
                return pickle.loads(data)
        return None

    def save(self, key: object, code: object) -> None:
        if not _is_source_newer_than_process():
            data = dumps(code)
            self._get_path(key).write_bytes(self._compute_checksum(key, data) + b"\n" + data)


class _KernelCache(FunctionCache):  # type: ignore[misc]
    def __init__(self, function: Kernel) -> None:
        super().__init__(function)
        self._cache_file = _KernelFiles(Path(self.cache_path, self._impl.filename_base))

    def save_overload(self, signature: object, result: object) -> None:
        with suppress(OSError):  # The next process compiles the kernel again.
            super().save_overload(signature, result)


def compile_kernel(signature: object = None, **options: object) -> Callable[[Kernel], Kernel]:
    """Return a decorator like numba.njit, for a kernel that releases the GIL.

    With a signature, the kernel is loaded or compiled at once, and accepts no other types.
    """

    def decorate(function: Kernel) -> Kernel:
        kernel = numba.njit(function, nogil=True, error_model="numpy", **options)
        with suppress(RuntimeError):  # No directory is writable, so every process compiles.
            kernel._cache = _KernelCache(function)
        if signature:
            kernel.compile(signature)
            kernel.disable_compile()
        return kernel  # type: ignore[no-any-return]

    return decorate
