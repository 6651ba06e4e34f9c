"""Lets inference take a NumPy array or a CPU tensor and return the same kind, without torch."""

import sys
from typing import TYPE_CHECKING, Any, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    from torch import Tensor

Rows: TypeAlias = NDArray[np.float32]
Array = TypeVar("Array", "Tensor", NDArray[Any])
AnyArray: TypeAlias = "Tensor | NDArray[Any]"


def is_tensor(value: object) -> bool:
    return "torch" in sys.modules and isinstance(value, sys.modules["torch"].Tensor)


def convert_to_numpy(values: AnyArray, dtype: type[np.floating] = np.float32) -> NDArray[Any]:
    """Return values as the contiguous, writable array for which kernels are compiled."""
    array = values if isinstance(values, np.ndarray) else values.numpy(force=True)
    return array if array.dtype.type is dtype and array.flags.carray else array.astype(dtype, "C")


def convert_like(values: NDArray[Any], example: Array) -> Array:
    """Return values as a tensor if example is one."""
    if isinstance(example, np.ndarray):
        return values
    return sys.modules["torch"].from_numpy(values)  # type: ignore[no-any-return]


def convert_rows(rows: AnyArray, column_count: int) -> Rows:
    """Like convert_to_numpy, and checks the shape, since kernels check no index."""
    array = convert_to_numpy(rows)
    if array.ndim != 2 or array.shape[1] != column_count:
        raise ValueError(f"rows has shape {array.shape}, expected (row_count, {column_count})")
    return array
