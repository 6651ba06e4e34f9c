"""FrameCodec's int8 encoding in one pass over each row, with the same bytes. For large frames.

A row has one bfloat16 scale. Its values from scaled_width on are branch indexes, and stay exact.
"""

from typing import Any

import numpy as np

from ringvet.model.kernels.team import compile_function, compile_team_kernel, increment_counter

MAX_CODE = np.float32(127)
MIN_SCALE = np.float32(1e-30)
TILE_ROW_COUNT = 256


@compile_function
def _quantize_row(values: Any, value_bits: Any, scaled_width: int, codes: Any) -> Any:
    """Overwrite codes, and return the bits of their scale."""
    max_bits = np.uint32(0)  # Magnitudes order like their bits, and NaN is the largest.
    for column in range(scaled_width):
        max_bits = max(max_bits, np.uint32(value_bits[column] & 0x7FFFFFFF))
    maximum = np.uint32(min(max_bits, np.uint32(0x7F800000))).view(np.float32)
    bits = np.float32(max(maximum / MAX_CODE, MIN_SCALE)).view(np.uint32)
    scale_bits = (bits + 0x7FFF + ((bits >> 16) & 1)) >> 16  # Rounds to nearest even.
    scale = np.uint32(scale_bits << 16).view(np.float32)
    for column in range(scaled_width):
        code = np.rint(values[column] / scale)
        code = code if code > -MAX_CODE else -MAX_CODE  # NaN has no integer value.
        codes[column] = np.int32(code if code < MAX_CODE else MAX_CODE)
    for column in range(scaled_width, len(values)):
        codes[column] = np.int32(values[column])
    return scale_bits


@compile_team_kernel
def quantize_rows(
    counters: Any, values: Any, value_bits: Any, scaled_width: int, scale_bits: Any, codes: Any
) -> None:
    """Overwrite scale_bits and codes. A row with NaN or infinity gets a non-finite scale."""
    while True:
        start = TILE_ROW_COUNT * increment_counter(counters, 0)
        if start >= len(values):
            return
        for row in range(start, min(start + TILE_ROW_COUNT, len(values))):
            scale_bits[row] = _quantize_row(values[row], value_bits[row], scaled_width, codes[row])


@compile_team_kernel
def dequantize_rows(counters: Any, codes: Any, scaled_width: int, scales: Any, values: Any) -> None:
    """Overwrite values."""
    while True:
        start = TILE_ROW_COUNT * increment_counter(counters, 0)
        if start >= len(codes):
            return
        for row in range(start, min(start + TILE_ROW_COUNT, len(codes))):
            source, scale, target = codes[row], scales[row], values[row]
            for column in range(scaled_width):
                target[column] = np.float32(source[column]) * scale
            for column in range(scaled_width, len(source)):
                target[column] = source[column]
