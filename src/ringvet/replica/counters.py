"""The metrics that follow from the ledger, and so agree between replicas and survive restarts."""

from bisect import bisect_left
from collections import Counter, defaultdict
from math import inf

from ringvet.protocol import records
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.state import Attempt

PHASE_BUCKET_SECONDS = (0.05, 0.1, 0.25, 0.5, 1, 1.5, 2.5, 5, 10, 15, 30, 60, 90, 300, 900, inf)


class LedgerCounters:
    def __init__(self) -> None:
        self.record_counts = Counter[str]()
        self.attempt_counts = Counter[tuple[str, str]]()
        """By kind and outcome."""
        self.accepted_row_count = 0
        self.phase_seconds = defaultdict[str, float](float)
        self.phase_counts = Counter[tuple[str, float]]()
        """By phase and the lowest of PHASE_BUCKET_SECONDS that the duration did not exceed."""

    def count_entry(self, entry: LedgerEntry, attempt: Attempt | None) -> None:
        record = entry.record
        self.record_counts[record.type] += 1
        if attempt is None:
            return
        if isinstance(record, records.AttemptRefused):
            self.attempt_counts[attempt.opening.kind, record.reason] += 1
        elif isinstance(record, records.CheckpointAccepted) and attempt.candidate:
            self.attempt_counts[attempt.opening.kind, "accepted"] += 1
            self.accepted_row_count += attempt.candidate.row_count
        for phase, seconds in entry.phase_seconds.items() if attempt.slot else ():
            bound = PHASE_BUCKET_SECONDS[bisect_left(PHASE_BUCKET_SECONDS, seconds)]
            self.phase_counts[phase, bound] += 1
            self.phase_seconds[phase] += seconds
