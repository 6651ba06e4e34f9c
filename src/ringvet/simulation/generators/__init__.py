"""Synthetic consortium data. GENERATORS[name](seed) is deterministic."""

from collections.abc import Callable

from ringvet.simulation.generators.base import DataGenerator
from ringvet.simulation.generators.mixed import MixedGenerator
from ringvet.simulation.generators.regional import RegionalGenerator
from ringvet.simulation.generators.segments import SegmentGenerator
from ringvet.simulation.generators.transactions import TransactionGenerator

GENERATORS: dict[str, Callable[[int], DataGenerator]] = {
    "transactions": TransactionGenerator,
    "segments": SegmentGenerator,
    "regional": RegionalGenerator,
    "mixed": MixedGenerator,
}
DEFAULT_GENERATORS = ("transactions", "segments")
"""What benchmarks run unless told otherwise. "regional" needs millions of rows."""
