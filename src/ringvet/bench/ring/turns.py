"""The turns of a running benchmark, as its ledger records them."""

from collections.abc import Sequence
from dataclasses import dataclass

from ringvet.bench.ring.workload import RingPlan
from ringvet.protocol import records
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.summary import AttemptSummary, LedgerSummary


@dataclass(frozen=True)
class Turn:
    attempt: AttemptSummary
    seconds: float
    """From its opening to the next turn's, so with its vetting and any release after it."""
    is_malicious: bool
    is_slow: bool
    has_panel: bool
    has_second_attempt: bool

    @property
    def is_interrupted(self) -> bool:
        """Whether a failover ended it, so that the next attempt is the same bank's."""
        return self.attempt.reason == records.RefusalReason.INTERRUPTED


class TurnLog:
    """Verifies the ledger. A turn is listed once the next one has opened."""

    def __init__(self, plan: RingPlan) -> None:
        self.plan, self.summary = plan, LedgerSummary()
        self.entries: list[LedgerEntry] = []
        self.turns: list[Turn] = []
        self._opening: LedgerEntry | None = None
        self._panel_attempt_ids: set[int] = set()

    def add_entry(self, entry: LedgerEntry) -> bool:
        """Return whether entry ended a turn."""
        self.summary.add_entry(entry)
        self.entries.append(entry)
        match entry.record:
            case records.VerifiersSelected(panel_seed=str(), attempt_id=attempt_id):
                self._panel_attempt_ids.add(attempt_id)
            case records.AttemptOpened(kind=records.AttemptKind.TRAIN):
                opening, self._opening = self._opening, entry
                if opening:
                    self._add_turn(opening.index, entry.unix_seconds - opening.unix_seconds)
                    return True
        return False

    def list_measured_turns(self) -> list[Turn]:
        return self.turns[self.plan.workload.warmup_turn_count :][: self.plan.workload.turn_count]

    def list_kept_turns(self, turns: Sequence[Turn]) -> list[Turn]:
        """Return those of turns that are honest and in the lineage."""
        assert self.summary.state is not None
        kept_ids = self.summary.find_contributing_turns(self.summary.state.tip.id)
        return [turn for turn in turns if turn.attempt.id in kept_ids and not turn.is_malicious]

    def compute_kept_rows_per_hour(self, turns: Sequence[Turn]) -> float:
        row_count = sum(turn.attempt.row_count for turn in self.list_kept_turns(turns))
        return 3600 * row_count / sum(turn.seconds for turn in turns)

    def describe_last_turn(self) -> str:
        turn, workload, measured = self.turns[-1], self.plan.workload, self.list_measured_turns()
        attempt, rate = turn.attempt, self.compute_kept_rows_per_hour(measured or self.turns)
        title = f"warm-up {len(self.turns)}/{workload.warmup_turn_count}"
        if measured:
            title = f"turn {len(measured)}/{workload.turn_count}"
        phases = ", ".join(f"{name} {value:.2f}" for name, value in attempt.phase_seconds.items())
        return (
            f"{title}: {attempt.bank}{' malicious' * turn.is_malicious}{' slow' * turn.is_slow}, "
            f"{attempt.reason or attempt.outcome}{' by a panel' * turn.has_panel}, "
            f"{attempt.row_count:,} rows in {turn.seconds:.2f} s ({phases}); "
            f"{rate:,.0f} kept rows an hour so far"
        )

    def _add_turn(self, attempt_id: int, seconds: float) -> None:
        attempt, plan = self.summary.attempts[attempt_id], self.plan
        assert attempt.bank and attempt.lap
        is_malicious = plan.scenario.is_malicious_turn(attempt.bank, attempt.lap)
        is_slow, has_panel = attempt.bank in plan.slow_banks, attempt_id in self._panel_attempt_ids
        assert self.summary.state is not None
        is_repeated = attempt.reason in records.VOTE_REASONS and (
            (attempt.lap, attempt.bank) in self.summary.state.outvoted_turns
        )
        self.turns.append(Turn(attempt, seconds, is_malicious, is_slow, has_panel, is_repeated))
