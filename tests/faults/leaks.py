"""P5: searches captured messages and replica files for a bank's secrets."""

import base64
import re
from collections.abc import Iterator, Mapping, Sequence

import numpy
import torch
from torch import Tensor

WORD_BYTES = 8
FRAGMENT_BYTES = 2 * WORD_BYTES
TEXT_FRAGMENT_BYTES = 3 * WORD_BYTES
"""16 base64 characters are 12 of a CSV file, which a list of probe indexes can equal by chance."""
MIN_LEAK_BYTES = 31
MIN_DISTINCT_BYTE_COUNT = 11
"""A fragment with fewer distinct bytes, such as a run of small integers, occurs by chance."""
MIN_LABEL_COUNT = 32
MIN_CLASS_COUNT = 4
FLOAT_TYPES = (torch.float64, torch.float32, torch.float16, torch.bfloat16)


def encode_tensor(tensor: Tensor) -> list[bytes]:
    """Return the bytes of tensor in each floating-point format."""
    values = tensor.detach().flatten()
    return [values.to(dtype).view(torch.uint8).numpy().tobytes() for dtype in FLOAT_TYPES]


def iterate_text_encodings(secret: bytes) -> Iterator[bytes]:
    yield from (secret, secret.hex().encode())
    for offset in range(3):
        yield from (base64.b64encode(secret[offset:]), base64.urlsafe_b64encode(secret[offset:]))


def iterate_fragments(secret: bytes) -> Iterator[bytes]:
    """Yield fragments of which any MIN_LEAK_BYTES of an encoding of secret contain one."""
    size = TEXT_FRAGMENT_BYTES if secret.isascii() else FRAGMENT_BYTES
    for data in iterate_text_encodings(secret):
        for start in range(0, len(data) - size + 1, MIN_LEAK_BYTES + 1 - size):
            yield data[start : start + size]


class LeakDetector:
    """Finds any 31 consecutive bytes of a secret: raw, in hexadecimal or in base64.

    Fragments with fewer than MIN_DISTINCT_BYTE_COUNT distinct bytes are exempt. A run of zeros
    and ones counts as labels, unless one of public_weights contains all of it.
    """

    def __init__(
        self, secrets: Mapping[str, list[bytes]], public_weights: Sequence[Tensor] = ()
    ) -> None:
        self._public_weights = [weights.numpy().tobytes() for weights in public_weights]
        self._names = {
            fragment: name
            for name, values in secrets.items()
            for value in values
            for fragment in iterate_fragments(value)
            if len(set(fragment)) >= MIN_DISTINCT_BYTE_COUNT
        }
        first_words = b"".join(fragment[:WORD_BYTES] for fragment in self._names)
        self._first_words = numpy.unique(numpy.frombuffer(first_words, "<u8"))
        self._label_patterns = [
            (
                re.compile(b"(?:%s|%s){%d,}" % (re.escape(zero), re.escape(one), MIN_LABEL_COUNT)),
                one,
            )
            for zero, one in zip(
                encode_tensor(torch.zeros(1)), encode_tensor(torch.ones(1)), strict=True
            )
        ]

    def find_leaks(self, data: bytes) -> set[str]:
        """Return the names of the secrets in data."""
        return {*self._find_fragments(data), *(["labels"] if self._contains_labels(data) else [])}

    def _find_fragments(self, data: bytes) -> Iterator[str]:
        word_count = max(0, len(data) - FRAGMENT_BYTES + 1)
        words = numpy.ndarray((word_count,), "<u8", data, strides=(1,))
        indices = numpy.searchsorted(self._first_words, words) % len(self._first_words)
        for start in numpy.flatnonzero(self._first_words[indices] == words):
            for size in (FRAGMENT_BYTES, TEXT_FRAGMENT_BYTES):
                if name := self._names.get(data[start : start + size]):
                    yield name

    def _contains_labels(self, data: bytes) -> bool:
        for pattern, one in self._label_patterns:
            for match in pattern.finditer(data):
                fraud_count = match[0].count(one)
                if min(fraud_count, len(match[0]) // len(one) - fraud_count) < MIN_CLASS_COUNT:
                    continue
                if not any(match[0] in weights for weights in self._public_weights):
                    return True
        return False
