"""Synthetic consortium data. GENERATORS[name](seed) is deterministic."""

from collections.abc import Callable

from ringvet.simulation.generators.base import DataGenerator
from ringvet.simulation.generators.segments import SegmentGenerator
from ringvet.simulation.generators.transactions import TransactionGenerator

GENERATORS: dict[str, Callable[[int], DataGenerator]] = {
    "transactions": TransactionGenerator,
    "segments": SegmentGenerator,
}
