"""Adds patterns to an expert's file, and takes them out. They are its last detectors."""

from collections.abc import Collection, Mapping, Sequence

import safetensors.torch
import torch

from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.format import (
    MAX_DETECTOR_COUNT,
    MAX_PATTERN_COUNT,
    PATTERN_TIMES,
    extract_patterns,
)
from ringvet.model.experts.selection import merge_detectors

SILENT_BIAS = -30.0
RETIRED_SHIFT = 2.0
"""Lowers a pattern that joins the regular detectors, whose positive logits a panel counts."""


def attach_patterns(
    data: bytes | None,
    patterns: Mapping[int, bytes],
    retired_times: Collection[int],
    layout: BinLayout,
) -> bytes:
    """Return the regular detectors of data, or a silent one, with patterns by creation time.

    Those of retired_times, and the oldest beyond MAX_PATTERN_COUNT, become regular detectors.
    """
    times = sorted(patterns.keys() - retired_times)[-MAX_PATTERN_COUNT:]
    detectors = {time: Expert.from_bytes(item, layout) for time, item in sorted(patterns.items())}
    silent = Expert(torch.zeros(layout.bin_count, 1), torch.tensor([SILENT_BIAS]))
    regular = [silent if data is None else Expert.from_bytes(data, layout)]
    regular += [
        Expert(item.weights, item.biases - RETIRED_SHIFT)
        for time, item in detectors.items()
        if time not in times
    ]
    merged = merge_detectors(_join_detectors(regular), MAX_DETECTOR_COUNT - len(times))
    joined = _join_detectors([merged, *(detectors[time] for time in times)]).to_bytes()
    if not times:
        return joined
    return safetensors.torch.save(
        safetensors.torch.load(joined) | {PATTERN_TIMES: torch.tensor(times)}
    )


def copy_patterns(source: bytes, target: bytes, layout: BinLayout) -> bytes:
    """Return target, which has no patterns, with those of source."""
    patterns = extract_patterns(source)
    return attach_patterns(target, patterns, (), layout) if patterns else target


def _join_detectors(experts: Sequence[Expert]) -> Expert:
    return Expert(
        torch.cat([item.weights.float() for item in experts], 1),
        torch.cat([item.biases.float() for item in experts]),
    )
