"""Checkpoints: flat float16 vectors, stored as raw little-endian values."""

import warnings
from functools import cache
from typing import TypeAlias

import torch
from blake3 import blake3
from torch import Tensor

from ringvet.errors import RingvetError
from ringvet.model.backbone import create_empty_backbone
from ringvet.model.config import ModelConfig
from ringvet.model.factory import load_factory, seed_initialization
from ringvet.model.routed_layer import RoutedLayer
from ringvet.model.thread_team import get_thread_count
from ringvet.storage.files import Buffer

Weights: TypeAlias = Tensor
"""A flat, immutable float16 CPU tensor. Convert it with .float() before any arithmetic."""

WEIGHTS_DTYPE = torch.float16
_MIN_PARALLEL_HASH_BYTES = 16 << 20

# Weights and deltas are never written in place, so viewing read-only buffers is safe.
warnings.filterwarnings("ignore", "The given buffer is not writable", UserWarning, __name__)


class InvalidWeightsError(RingvetError):
    """Serialized weights do not match the model."""


def view_buffer(data: Buffer, dtype: torch.dtype) -> Tensor:
    """Return a tensor that shares memory with data. It must not be modified."""
    return torch.frombuffer(data, dtype=dtype)


@cache
def count_parameters(config: ModelConfig, branch_fraction: float = 1.0) -> int:
    """Return the length of the backbone's weights, with branch_fraction of any branches."""
    backbone = create_empty_backbone(config)
    layers = [module for module in backbone.modules() if isinstance(module, RoutedLayer)]
    routed_count = sum(parameter.numel() for layer in layers for parameter in layer.parameters())
    total_count = sum(parameter.numel() for parameter in backbone.parameters())
    return total_count - round((1 - branch_fraction) * routed_count)


def count_active_parameters(config: ModelConfig) -> int:
    """Return how many of the backbone's parameters one row uses."""
    return count_parameters(config, branch_fraction=1 / config.branch_count)


def create_initial_weights(config: ModelConfig, seed: int) -> Weights:
    """Return random weights. Distribute the result: PyTorch builds may differ in their output."""
    factory = load_factory(config)
    with seed_initialization(seed):
        parameters = factory.create_backbone().parameters()
    vectors = [parameter.detach().flatten() for parameter in parameters]
    if resolution := config.weight_resolution:
        for vector in vectors:
            vector.div_(resolution).round_().mul_(resolution)
    return torch.cat([vector.to(WEIGHTS_DTYPE) for vector in vectors])


def serialize_weights(weights: Weights) -> memoryview:
    """Return the bytes of weights without copying them."""
    if weights.dtype != WEIGHTS_DTYPE:
        raise TypeError(f"weights have dtype {weights.dtype}, expected {WEIGHTS_DTYPE}")
    return weights.view(torch.uint8).numpy().data


def deserialize_weights(data: Buffer, parameter_count: int) -> Weights:
    """Return weights that share memory with data."""
    expected_size = parameter_count * WEIGHTS_DTYPE.itemsize
    if len(data) != expected_size:
        raise InvalidWeightsError(
            f"checkpoint has {len(data)} bytes, expected {expected_size} for {parameter_count} "
            "parameters. Check that the model configuration matches the consortium's."
        )
    return view_buffer(data, WEIGHTS_DTYPE)


def compute_weights_digest(weights: Weights) -> str:
    """Return the BLAKE3 digest of serialize_weights(weights) in hexadecimal."""
    data = serialize_weights(weights)
    thread_count = get_thread_count() if len(data) >= _MIN_PARALLEL_HASH_BYTES else 1
    return blake3(data, max_threads=thread_count).hexdigest()
