"""What became of each bank's expert, in the words that lists, reports and metrics show."""

from collections import Counter
from typing import Literal, get_args

from ringvet.protocol.document import Document
from ringvet.protocol.identity import Role
from ringvet.protocol.state import RingState

ListedStatus = Literal["accepted", "pending", "refused", "empty", "withdrawn"]


class ExpertRow(Document):
    """One row of `ringvet expert list --json`. The first fields describe the latest submission."""

    bank: str
    generation: int
    digest: str | None
    byte_count: int
    status: ListedStatus
    reason: str
    accepted_digest: str | None
    release_digest: str | None
    """The bank's expert in the current release."""


def describe_expert(state: RingState, bank: str) -> tuple[ListedStatus, str]:
    """Return the status of bank's latest submission, and the reason for it."""
    expert = state.experts[bank]
    match expert.status:
        case "submitted" | "stored" if not state.is_active(bank):
            return "pending", "its bank is not active"
        case "submitted":
            return "pending", "awaiting its upload, storage receipts or connected verifiers"
        case "stored":
            return "pending", "awaiting a panel's verdicts"
        case "empty":
            return "empty", "the training gave no expert"
        case "withdrawn":
            return "withdrawn", "its bank was flagged or has withdrawn"
        case _:
            return expert.status, expert.refusal.describe() if expert.refusal else ""


def list_expert_rows(state: RingState) -> list[ExpertRow]:
    """Return one row for each bank that has made a submission, sorted by name."""
    released = state.list_experts(state.release.id) if state.release else {}
    rows = []
    for bank in sorted(state.experts):
        status, reason = describe_expert(state, bank)
        fields = state.experts[bank].model_dump(exclude={"status", "refusal", "withdrawal_index"})
        digest = released.get(bank)
        rows.append(
            ExpertRow(bank=bank, status=status, reason=reason, release_digest=digest, **fields)
        )
    return rows


def count_expert_statuses(state: RingState) -> dict[ListedStatus, int]:
    """Return the number of banks whose latest submission has each status."""
    counts = Counter(describe_expert(state, bank)[0] for bank in state.experts)
    return {status: counts[status] for status in get_args(ListedStatus)}


def list_undecided_expert_banks(state: RingState) -> list[str]:
    """Return the active banks that have made no submission, or whose latest one is pending."""
    return [
        bank
        for bank in state.list_members(Role.BANK)
        if bank not in state.experts or state.experts[bank].is_pending
    ]


def format_expert_counts(counts: dict[ListedStatus, int]) -> str:
    return ", ".join(f"{count} {status}" for status, count in counts.items() if count) or "none"
