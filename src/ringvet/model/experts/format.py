"""The stored form of an expert, and the number of its bins. Importable without torch."""

import math
from bisect import bisect_right
from collections.abc import Sequence

import numpy as np
import safetensors
import safetensors.numpy
from numpy.typing import NDArray

from ringvet.data.level_counts import count_founding_columns, get_founding_counts
from ringvet.errors import RingvetError

MAX_EXPERT_BYTES = 1 << 20
MAX_DETECTOR_COUNT = 48
MAX_PATTERN_COUNT, PATTERN_TIMES = 4, "pattern_times"
"""An expert with this tensor of Unix times has a pattern for each, as its last detectors."""
MAX_WEIGHT = 1000.0
MAX_DETECTOR_LOGIT = 60.0
"""Detector logits are clamped to this magnitude, so their exponentials are normal float32."""
MAX_BIN_COUNT = 10_000
MAX_GROWN_BIN_COUNT, MAX_ADDED_SIZE = 10_500, 258
MAX_COLUMN_COUNT = 2000
"""Experts ignore later columns, so that each column that they read has at least 5 bins."""
NUMERIC_INTERVAL_COUNT = 128


class InvalidExpertError(RingvetError):
    """Bytes are not an expert for this schema."""


def compute_column_sizes(level_counts: Sequence[int]) -> NDArray[np.int64]:
    """Return the number of bins of each column that experts read. See BinLayout."""
    sizes = np.array([count or NUMERIC_INTERVAL_COUNT + 1 for count in level_counts])
    sizes, added_sizes = np.split(sizes[:MAX_COLUMN_COUNT], [count_founding_columns(level_counts)])
    limits = range(1, MAX_BIN_COUNT)
    limit = bisect_right(limits, MAX_BIN_COUNT, key=lambda x: sizes.clip(max=x).sum())
    # Added columns change no earlier bin, and are ignored once the expert would be too large.
    sizes = np.concatenate(
        [sizes.clip(max=limit), added_sizes.clip(max=min(limit, MAX_ADDED_SIZE))]
    )
    return sizes[sizes.cumsum() <= MAX_GROWN_BIN_COUNT]


def count_founding_bins(level_counts: Sequence[int]) -> int:
    return int(compute_column_sizes(get_founding_counts(level_counts)).sum())


def parse_expert(
    data: bytes, bin_count: int, min_bin_count: int | None = None
) -> tuple[NDArray[np.float16], NDArray[np.float16]]:
    """Return the weights and biases in untrusted bytes, or raise InvalidExpertError.

    An expert of an earlier schema has from min_bin_count bins, and gets zeros for the others.
    """
    _validate_structure(data, range(min_bin_count or bin_count, bin_count + 1))
    arrays = safetensors.numpy.load(data)
    pattern_count = len(arrays.pop(PATTERN_TIMES, ()))
    for name, array in sorted(arrays.items()):
        # The bits of magnitudes order like their values, with NaN last, and compare much faster.
        magnitude = float((array.view(np.uint16) & 0x7FFF).max().view(np.float16))
        if not math.isfinite(magnitude):
            raise InvalidExpertError(f"the expert's {name} contain NaN or infinity")
        if magnitude > MAX_WEIGHT:
            raise InvalidExpertError(
                f"the expert's {name} reach size {magnitude:g}; the limit is {MAX_WEIGHT:g}"
            )
    if pattern_count:
        arrays = {name: array[..., :-pattern_count].copy() for name, array in arrays.items()}
    weights = arrays["weights"]
    if len(weights) < bin_count:
        weights = np.pad(weights, ((0, bin_count - len(weights)), (0, 0)))
    return weights, arrays["biases"]


def extract_patterns(data: bytes) -> dict[int, bytes]:
    """Return each pattern of a valid expert as an expert of one detector, by its Unix time."""
    arrays = safetensors.numpy.load(data)
    times = arrays.pop(PATTERN_TIMES, np.empty(0)).tolist()
    return {
        time: safetensors.numpy.save({name: item[..., [index]] for name, item in arrays.items()})
        for index, time in enumerate(times, -len(times))
    }


def _validate_structure(data: bytes, bin_counts: range) -> None:
    if len(data) > MAX_EXPERT_BYTES:
        raise InvalidExpertError(
            f"the expert has {len(data):,} bytes; the limit is {MAX_EXPERT_BYTES:,}"
        )
    try:
        tensors = dict(safetensors.deserialize(data))  # type: ignore[no-untyped-call]
    except safetensors.SafetensorError as error:
        raise InvalidExpertError(
            f"the expert is not in safetensors format: {str(error)!a:.200}"
        ) from error
    times = tensors.pop(PATTERN_TIMES, None)
    dtypes = {name: tensors[name]["dtype"] for name in sorted(tensors)}
    if dtypes != {"biases": "F16", "weights": "F16"}:
        raise InvalidExpertError(
            f"the expert has the tensors {dtypes!a:.200}; expected biases and weights of type F16"
        )
    weight_shape, bias_shape = tensors["weights"]["shape"], tensors["biases"]["shape"]
    if (
        len(bias_shape) != 1
        or weight_shape[1:] != bias_shape
        or weight_shape[0] not in bin_counts
        or not 1 <= bias_shape[0] <= MAX_DETECTOR_COUNT
    ):
        raise InvalidExpertError(
            f"the expert's weights and biases have the shapes {weight_shape!s:.60} and "
            f"{bias_shape!s:.60}; expected [{bin_counts[-1]}, n] and [n] with n from 1 to "
            f"{MAX_DETECTOR_COUNT}"
        )
    shapes = [[count] for count in range(1, min(MAX_PATTERN_COUNT + 1, bias_shape[0]))]
    if times and (times["dtype"] != "I64" or times["shape"] not in shapes):
        raise InvalidExpertError(
            f"the expert's {PATTERN_TIMES} has the type {times['dtype']} and the shape "
            f"{times['shape']!s:.60}; expected I64, and 1 to {MAX_PATTERN_COUNT} values that are "
            "fewer than the detectors"
        )
