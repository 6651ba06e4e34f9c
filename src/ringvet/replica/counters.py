"""The metrics that follow from the ledger, and so agree between replicas and survive restarts."""

from bisect import bisect_left
from collections import Counter
from math import inf

from pydantic import Field

from ringvet.protocol import records
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.state import Attempt, MutableState

PHASE_BUCKET_SECONDS = (0.05, 0.1, 0.25, 0.5, 1, 1.5, 2.5, 5, 10, 15, 30, 60, 90, 300, 900, inf)


class LedgerCounters(MutableState):
    record_counts: Counter[str] = Field(default_factory=Counter)
    attempt_counts: dict[str, Counter[str]] = Field(default_factory=dict)
    """By kind and outcome."""
    accepted_row_count: int = 0
    phase_seconds: dict[str, float] = Field(default_factory=dict)
    phase_counts: dict[str, Counter[int]] = Field(default_factory=dict)
    """By phase and the index of the lowest PHASE_BUCKET_SECONDS that was not exceeded."""

    def count_entry(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        record = entry.record
        self.record_counts[record.type] += 1
        if attempt is None:
            return
        if isinstance(record, records.AttemptRefused):
            self._count_attempt(attempt, record.reason)
        elif isinstance(record, records.CheckpointAccepted) and attempt.candidate:
            self._count_attempt(attempt, "accepted")
            self.accepted_row_count += attempt.candidate.row_count
        for phase, seconds in entry.phase_seconds.items() if attempt.slot else ():
            bucket_index = bisect_left(PHASE_BUCKET_SECONDS, seconds)
            self.phase_counts.setdefault(phase, Counter())[bucket_index] += 1
            self.phase_seconds[phase] = self.phase_seconds.get(phase, 0.0) + seconds

    def _count_attempt(self, attempt: Attempt, outcome: str) -> None:
        self.attempt_counts.setdefault(attempt.opening.kind, Counter())[outcome] += 1
