"""The OpenMP settings of a member's process. libgomp reads them once, when torch is imported."""

import os

BANK_SPIN_COUNT = 3000
"""With libgomp's 300,000, a verdict took 15 times as long beside a background job, because
threads that shared a core spun while they waited for each other."""
REPLICA_SPIN_COUNT = 30_000
"""About a millisecond. With less, the threads sleep between the kernels of a step, and with more,
a step on an overloaded machine takes much longer."""


def limit_spin_count(spin_count: int) -> None:
    """Call before the process, or the server that forks it, imports torch. The first call wins."""
    os.environ.setdefault("GOMP_SPINCOUNT", str(spin_count))
