"""The delays between the tries of a failed operation."""

import random
from collections.abc import Iterator

_generator = random.SystemRandom()
"""Forked or equally seeded processes must not retry at the same moments."""


def iterate_backoff_delays(first_seconds: float, max_seconds: float) -> Iterator[float]:
    """Yield delays without end: 50 to 100% of a limit that doubles up to max_seconds."""
    limit_seconds = first_seconds
    while True:
        yield _generator.uniform(limit_seconds / 2, limit_seconds)
        limit_seconds = min(2 * limit_seconds, max_seconds)
