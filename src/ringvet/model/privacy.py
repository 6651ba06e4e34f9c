"""Shuffling and noise for what a bank sends across the cut. See docs/privacy.md."""

import math
import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from blake3 import blake3
from numpy.typing import NDArray
from torch import Tensor

from ringvet.data.level_counts import count_founding_columns
from ringvet.data.schema import ENCODED_LIMIT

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
        return _convert_to_normal(self._draw_integers(shape.numel())).view(shape)

    def draw_uniform(self, count: int) -> Tensor:
        """Return float64 values from the open interval (0, 1), with 52 random bits each."""
        integers = self._draw_integers(2 * max(1, count)).view(torch.int64)[:count] >> 12
        return integers.double().add_(0.5).mul_(2.0**-52).add_(0.5)

    def _draw_integers(self, count: int) -> Tensor:
        data = bytearray(self._stream.digest(4 * count, seek=self._offset))
        self._offset += len(data)
        return torch.frombuffer(data, dtype=torch.int32)


class RowNoise:
    """Gaussian noise on numeric columns that is a keyed function of the row, or of its id.

    A row gets the same noise whenever it is sampled, so averaging its activations removes none.
    Noise after the head would not do: the head changes between steps, and the difference of two
    activations would then be a noise-free function of the row.
    """

    def __init__(self, secret: bytes, deviation: float, level_counts: Sequence[int]) -> None:
        # Equal draws at two deviations would cancel, so the deviation is part of the key.
        material = struct.pack("<d", deviation) + secret
        self._key = blake3(material, derive_key_context="ringvet row noise v1").digest()
        self._deviation = deviation
        self._numeric_columns = np.flatnonzero(np.equal(level_counts, 0))
        self._founding_count = count_founding_columns(level_counts)

    def perturb_rows(
        self, rows: NDArray[np.float32], keys: NDArray[np.uint64] | None = None
    ) -> NDArray[np.float32]:
        """Return rows plus their noise. Levels and missing values are unchanged.

        With the keys of their ids, a correction gives new noise to the changed values only.
        """
        values = rows[:, self._numeric_columns]
        if not self._deviation or not values.size:
            return rows
        if keys is None:
            # An added column draws no new noise for the founding ones.
            founding_rows = rows[:, : self._founding_count]
            integers = self._hash_items(founding_rows, 4 * values.shape[1]).view(np.int32)
            cells, is_added = (
                integers.reshape(values.shape),
                self._numeric_columns >= self._founding_count,
            )
            if is_added.any():
                words = cells[:, is_added].astype(np.uint64) << np.uint64(32)
                cells[:, is_added] = _mix_bits(words ^ values.view(np.uint32)[:, is_added])
        else:
            cell_secrets = self._hash_items(keys, 8 * values.shape[1]).view(np.uint64)
            integers = _mix_bits(cell_secrets ^ values.view(np.uint32).ravel()).astype(np.int32)
        noise = _convert_to_normal(torch.from_numpy(integers)).view(values.shape)
        values += self._deviation * noise.numpy()
        perturbed = rows.copy()
        perturbed[:, self._numeric_columns] = values.clip(-ENCODED_LIMIT, ENCODED_LIMIT)
        return perturbed

    def _hash_items(self, items: NDArray[Any], byte_count: int) -> NDArray[np.uint8]:
        digests = (blake3(item.tobytes(), key=self._key).digest(byte_count) for item in items)
        return np.frombuffer(bytearray().join(digests), np.uint8)


def _mix_bits(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64's finalizer. Each cell has its own secret, and meets few values."""
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        words = (words ^ (words >> np.uint64(shift))) * np.uint64(multiplier)
    return words ^ (words >> np.uint64(31))


def _convert_to_normal(integers: Tensor) -> Tensor:
    """Map uniform int32 values to standard normal ones."""
    uniform = (integers >> (31 - _UNIFORM_BIT_COUNT)).float().add_(0.5)
    return uniform.mul_(2.0**-_UNIFORM_BIT_COUNT).erfinv_().mul_(math.sqrt(2))
