"""The OpenMP settings of a bank's process. libgomp reads them once, when torch is imported."""

import os

SPIN_COUNT = 3000
"""With libgomp's 300,000, a verdict took 15 times as long beside a background job, because
threads that shared a core spun while they waited for each other (journal/hand-off.md)."""


def limit_spin_count() -> None:
    """Call before the bank's process, or the server that forks it, imports torch."""
    os.environ.setdefault("GOMP_SPINCOUNT", str(SPIN_COUNT))
