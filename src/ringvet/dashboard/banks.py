"""What the ledger and the leader say about each bank."""

from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from statistics import fmean

from ringvet.consortium.status import ClusterStatus
from ringvet.dashboard.charts import Badge, create_activity_badges
from ringvet.protocol.experts.listing import describe_expert
from ringvet.protocol.identity import Role
from ringvet.protocol.owed_turns import find_unqueued_laps
from ringvet.protocol.state import RingState
from ringvet.protocol.summary import AttemptSummary, LedgerSummary

MAX_LISTED_RANGE_COUNT = 12


@dataclass
class BankSummary:
    name: str
    badge: Badge
    warnings: list[str]
    expert_status: str
    expert_reason: str
    owed_laps: Sequence[int]
    attempts: list[AttemptSummary] = field(default_factory=list)
    """Its turns and the reviews of them, oldest first."""
    refusals: list[AttemptSummary] = field(default_factory=list)
    kept_turn_count: int = 0
    kept_row_count: int = 0
    missed_laps: list[int] = field(default_factory=list)

    @property
    def mean_score(self) -> float | None:
        scores = [score for item in self.attempts if (score := item.score) is not None]
        return fmean(scores) if scores else None


def list_bank_names(state: RingState) -> list[str]:
    """Return every bank that was ever admitted, sorted."""
    return sorted(name for name, item in state.members.items() if item.identity.role is Role.BANK)


def format_laps(laps: Sequence[int]) -> str:
    """Return sorted laps as "laps 2, 3, 7 to 40", with only the newest ranges of a long list."""
    ranges = []
    for _, pairs in groupby(enumerate(laps), key=lambda pair: pair[1] - pair[0]):
        run = [str(lap) for _, lap in pairs]
        ranges += [f"{run[0]} to {run[-1]}"] if len(run) > 2 else run
    text = ", ".join(ranges[-MAX_LISTED_RANGE_COUNT:])
    if len(ranges) > MAX_LISTED_RANGE_COUNT:
        return f"{len(laps):,} laps, most recently {text}"
    return f"lap{'s' * (len(laps) > 1)} {text}"


def describe_bank_warnings(name: str, status: ClusterStatus) -> Iterator[str]:
    if name in status.rejected_data_banks:
        yield "data file not loaded"
    if name in status.banks_without_rows:
        yield "no rows, so no votes"
    if name in status.duplicate_banks:
        yield "a second process was refused"
    if expiry := status.expiring_certificates.get(name):
        yield f"certificate valid until {expiry:%F}"


def summarize_banks(
    summary: LedgerSummary,
    status: ClusterStatus | None,
    badges: Mapping[int, Badge],
    kept_ids: Container[int],
) -> dict[str, BankSummary]:
    """Return the banks by name, sorted. kept_ids are the lineage's turns."""
    state = summary.state
    assert state is not None
    activities, owed_laps = create_activity_badges(state, status), find_unqueued_laps(state)
    # Only a leader knows who is connected.
    is_live = status and status.leader and status.phase != "unavailable"
    idle_badge = Badge("accepted", "connected") if is_live else Badge("rolled-back", "active")
    banks = {}
    for name in list_bank_names(state):
        badge = activities.get(name, idle_badge)
        if not state.is_active(name):
            badge = Badge("flagged", state.members[name].status)
        expert = describe_expert(state, name) if name in state.experts else ("none", "")
        warnings = list(describe_bank_warnings(name, status)) if status else []
        banks[name] = BankSummary(name, badge, warnings, *expert, owed_laps.get(name, ()))
    for attempt in summary.attempts.values():
        if bank := banks.get(attempt.bank or ""):
            bank.attempts.append(attempt)
            if attempt.id in kept_ids:
                bank.kept_turn_count += 1
                bank.kept_row_count += attempt.row_count
            elif badges[attempt.id].text == "refused":
                bank.refusals.append(attempt)
    for lap, name in summary.list_missed_turns():
        banks[name].missed_laps.append(lap)
    return banks
