"""The result of a replay."""

from collections.abc import Iterator

from ringvet.bench.faults.scenarios import FaultReport
from ringvet.bench.year.measurements import DaySample
from ringvet.bench.year.quality import BankQuality
from ringvet.bench.year.workload import ReplayConfig
from ringvet.protocol.document import Document
from ringvet.simulation.generators.daily import Calendar

REPORT_FILE = "year.json"
PERIOD_COUNT = 12
TARGET_PATTERN_RECALL = 0.8


class ReplayReport(Document):
    """The content of RUN/year.json."""

    config: ReplayConfig
    events: dict[str, int]
    """The day of each planned change, and of its completion."""
    days: list[DaySample]
    banks: dict[str, BankQuality]
    """The honest banks that remain."""
    held_file_banks: tuple[str, ...]
    """Those that await an operator's confirmation at the end."""
    faults: FaultReport

    def describe(self) -> str:
        return "\n".join([*self._iterate_lines(), self.faults.describe()])

    def _iterate_lines(self) -> Iterator[str]:
        yield "days: " + ", ".join(f"{name} {day}" for name, day in self.events.items())
        size = -(-len(self.days) // PERIOD_COUNT)
        periods = [self.days[index : index + size] for index in range(0, len(self.days), size)]
        yield f"turns in the lineage, every {size} days: {[i[-1].turn_count for i in periods]}"
        for name in ("replica_bytes", "replica_object_bytes", "bank_bytes"):
            peaks = [round(max(getattr(day, name) for day in item) / 1e6, 1) for item in periods]
            yield f"{name}, peak in millions in each {size} days: {peaks}"
        model_ids = [day.model_id for day in self.days]
        yield (
            f"live scorer: {len(set(model_ids) - {None})} models, "
            f"no score on {model_ids.count(None)} days"
        )
        first_day = Calendar(self.config.day_count).new_pattern_day
        delays = (
            day.day - first_day
            for day in self.days[first_day:]
            if (day.new_pattern_recall or 0) >= TARGET_PATTERN_RECALL
        )
        delay = next(delays, None)
        yield f"new pattern at another bank: {TARGET_PATTERN_RECALL:.0%} recall " + (
            "never" if delay is None else f"after {delay * self.config.day_seconds:.0f} s"
        )
        for bank, item in self.banks.items():
            yield f"{bank}: {item.describe()}"
        yield f"banks with held files: {', '.join(self.held_file_banks) or 'none'}"
