"""Runs a function with the same arithmetic on every x86 processor that has AVX2.

A ring seeds its draws from digests of weights, so one different bit changes all later draws.
"""

from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest

from ringvet.model.kernels.products import find_instruction_set

AVX2_ENVIRONMENT = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "MKL_CBWR": "COMPATIBLE",  # MKL's only reproducible mode that also applies to AMD processors.
    "NPY_DISABLE_CPU_FEATURES": "X86_V4 AVX512_ICL AVX512_SPR",
    "NUMBA_CPU_FEATURES": "+avx,+avx2,+fma,+f16c",
    "NUMBA_CPU_NAME": "haswell",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "OPENBLAS_CORETYPE": "Haswell",
}


def run_with_fixed_rounding(cache_directory, function, *arguments):
    """Return function(*arguments) from a new process, which caches kernels in cache_directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("NUMBA_CACHE_DIR", str(cache_directory))
        for name, value in AVX2_ENVIRONMENT.items() if find_instruction_set() else ():
            monkeypatch.setenv(name, value)
        with ProcessPoolExecutor(1, get_context("spawn")) as executor:
            return executor.submit(function, *arguments).result()
