"""Untrained experts, valid and defective, that exercise their publication."""

import math
import pickle
from collections.abc import Sequence
from typing import Literal

import torch

from ringvet.model.experts.bins import BinLayout
from ringvet.model.experts.expert import Expert
from ringvet.model.experts.format import MAX_EXPERT_BYTES

SampleKind = Literal["valid", "empty", "nan", "wrong_shape", "pickle", "oversized", "flooding"]
DETECTOR_COUNT = 16


def create_sample_expert(kind: SampleKind, level_counts: Sequence[int], seed: int) -> bytes | None:
    """Return an expert of kind. A valid one fires on no row, and a flooding one on every row."""
    if kind == "empty":
        return None
    bin_count = BinLayout(level_counts).bin_count + (kind == "wrong_shape")
    weights = torch.rand(bin_count, DETECTOR_COUNT, generator=torch.Generator().manual_seed(seed))
    bias = {"nan": math.nan, "flooding": 5.0}.get(kind, -5.0)
    data = Expert(weights / len(level_counts), torch.full((DETECTOR_COUNT,), bias)).to_bytes()
    if kind == "pickle":
        return pickle.dumps(data)
    return data.ljust(MAX_EXPERT_BYTES + 1) if kind == "oversized" else data
