"""Shuffling, clipping and noise for what a bank sends across the cut. See docs/privacy.md."""

import math

import torch
from blake3 import blake3
from torch import Tensor

_UNIFORM_BIT_COUNT = 23


class SecretGenerator:
    """Random numbers from the BLAKE3 output stream of a secret.

    torch.Generator uses 32 bits of its seed, so a replica could find the seed by exhaustive
    search and subtract the noise.
    """

    def __init__(self, secret: bytes) -> None:
        self._stream = blake3(secret, derive_key_context="ringvet cut noise v1")
        self._offset = 0

    def draw_permutation(self, count: int) -> Tensor:
        """Return a uniformly random order of range(count)."""
        return self._draw_integers(count).argsort()

    def draw_normal(self, shape: torch.Size) -> Tensor:
        """Return standard normal values."""
        integers = self._draw_integers(shape.numel()) >> (31 - _UNIFORM_BIT_COUNT)
        uniform = integers.float().add_(0.5).mul_(2.0**-_UNIFORM_BIT_COUNT)
        return uniform.erfinv_().mul_(math.sqrt(2)).view(shape)

    def draw_uniform(self, count: int) -> Tensor:
        """Return float64 values from the open interval (0, 1), with 52 random bits each."""
        integers = self._draw_integers(2 * max(1, count)).view(torch.int64)[:count] >> 12
        return integers.double().add_(0.5).mul_(2.0**-52).add_(0.5)

    def _draw_integers(self, count: int) -> Tensor:
        data = bytearray(self._stream.digest(4 * count, seek=self._offset))
        self._offset += len(data)
        return torch.frombuffer(data, dtype=torch.int32)


def perturb_rows(
    rows: Tensor, clip_factor: float | None, noise_level: float, generator: SecretGenerator
) -> Tensor:
    """Clip each row's norm, then add Gaussian noise.

    Both are relative to the batch, so that one setting suits every head and every stage of
    training: the norm limit is clip_factor times the rows' root-mean-square norm, and the
    noise's deviation is noise_level times the root mean square of the clipped values.
    """
    if clip_factor is None and not noise_level:
        return rows
    norms = rows.detach().norm(dim=1, keepdim=True).clamp_(min=torch.finfo(rows.dtype).tiny)
    if clip_factor is not None:
        scales = (clip_factor * norms.square().mean().sqrt() / norms).clamp_(max=1)
        rows, norms = rows * scales, norms * scales
    if noise_level:
        deviation = noise_level * math.sqrt(norms.square().mean() / rows.shape[1])
        rows = rows.add(generator.draw_normal(rows.shape), alpha=deviation)
    return rows
