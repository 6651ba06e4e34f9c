"""One row for each attempt in a ledger, for reports and the dashboard."""

from dataclasses import dataclass, field
from typing import Literal

from ringvet.protocol import records
from ringvet.protocol.ledger import LedgerEntry, fold_entry
from ringvet.protocol.state import Attempt, RingState

ROLLED_BACK = "rolled_back"


@dataclass
class AttemptSummary:
    id: int
    kind: records.AttemptKind
    parent_id: int
    bank: str | None
    lap: int | None
    trained_attempt_id: int | None = None
    outcome: Literal["open", "accepted", "refused", "reviewed"] = "open"
    reason: str | None = None
    detail: str = ""
    row_count: int = 0
    phase_seconds: dict[str, float] = field(default_factory=dict)


class LedgerSummary:
    """Validates entries in order, and remembers attempts beyond the state's rollback_horizon."""

    def __init__(self) -> None:
        self.state: RingState | None = None
        self.attempts: dict[int, AttemptSummary] = {}

    def add_entry(self, entry: LedgerEntry) -> None:
        attempt, record = self.state.attempt if self.state else None, entry.record
        self.state = fold_entry(self.state, entry)
        if isinstance(record, records.AttemptOpened):
            self.attempts[entry.index] = AttemptSummary(
                entry.index, record.kind, record.parent_id, record.bank, record.lap
            )
        elif attempt:
            self._update_attempt(self.state, attempt, entry)

    def _update_attempt(self, state: RingState, attempt: Attempt, entry: LedgerEntry) -> None:
        summary = self.attempts[attempt.id]
        summary.phase_seconds |= entry.phase_seconds
        match record := entry.record:
            case records.CandidateSealed():
                summary.row_count = record.row_count
            case records.CheckpointAccepted():
                summary.outcome = "accepted"
                summary.trained_attempt_id = state.checkpoints[attempt.id].trained_attempt_id
            case records.AttemptRefused():
                summary.outcome, summary.reason = "refused", record.reason.value
                summary.detail = record.detail
            case records.ReviewConcluded():
                summary.outcome = "reviewed"
                summary.reason = "confirmed" if record.confirmed else "dismissed"
            case _ if state.attempt is None:
                summary.outcome, summary.reason = "refused", ROLLED_BACK

    def list_turns(self) -> list[AttemptSummary]:
        """Return the decided attempts in which a bank trained."""
        return [
            attempt
            for attempt in self.attempts.values()
            if attempt.kind is records.AttemptKind.TRAIN and attempt.outcome != "open"
        ]

    def find_contributing_turns(self, checkpoint_id: int) -> set[int]:
        """Return the ids of the turns whose deltas, replayed or not, lead to checkpoint_id."""
        turn_ids = set()
        while attempt := self.attempts.get(checkpoint_id):
            if attempt.trained_attempt_id is not None:
                turn_ids.add(attempt.trained_attempt_id)
            checkpoint_id = attempt.parent_id
        return turn_ids
