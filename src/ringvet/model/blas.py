"""The thread count of NumPy's matrix products."""

from functools import cache

from threadpoolctl import ThreadpoolController


@cache
def disable_blas_threads() -> None:
    """NumPy would divide each small product among all cores."""
    ThreadpoolController().select(prefix="libscipy_openblas").limit(limits=1)
