"""What the vetting code receives from the ledger, and what it returns to it."""

import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

MAX_EVIDENCE_BYTES = 8 * 1024
MAX_CONTEXT_BYTES = 64 * 1024


@dataclass(frozen=True)
class Report:
    """One party's assessment of a candidate."""

    passed: bool
    score: float
    """Non-negative and divided by the refusal threshold, so passed implies score < 1."""
    evidence: bytes = b""
    """Measurements for later calibration. Untrusted when a bank wrote them."""

    @classmethod
    def from_score(cls, score: float, evidence: bytes = b"") -> "Report":
        """Return the report that passes if score < 1. A NaN score fails."""
        bounded_score = max(0.0, score) if score < 1e6 else 1e6
        return cls(bounded_score < 1, bounded_score, evidence)


@dataclass(frozen=True)
class VettedUpdate:
    """One decided candidate."""

    attempt_id: int
    kind: Literal["train", "replay", "release"]
    author: str | None
    status: Literal["in_lineage", "refused", "flagged", "released", "archived"]
    """An archived one is beyond rollback_horizon or a lost segment, and is not averaged."""
    context: bytes
    server_report: Report
    reports: Mapping[str, Report]
    """By verifier name, for committee and panel. Verifiers that lost standing are left out."""
    height: int = 0
    """In History.releases, the number of turns in the release."""
    reference_id: int | None = None
    """In History.releases, the served release that the panel measured on the same rows."""
    bank_count: int = 0
    """In History.releases, the number of active banks when the release was accepted."""
    has_shortfall: bool = False
    """In History.releases, whether it was accepted although it was below a flagged release."""


@dataclass(frozen=True)
class History:
    """The part of the ledger from which a policy derives its decisions."""

    updates: Sequence[VettedUpdate]
    """Oldest first; at most 512, or 1.5 laps. A rollback drops those after the new tip."""
    previous_context: bytes
    """Empty before the first attempt."""
    turn_index: int
    """Trained turns in the lineage."""
    planned_turn_count: int | None
    bank_count: int
    releases: Sequence[VettedUpdate] = ()
    """The newest accepted releases since reference_index, oldest first, flagged ones included."""
    reference_index: int = 0
    """The ledger index at which an operator last reset the quality reference, or 0."""
    has_policy_flagged: bool = False
    """Whether the newest rollback was the policy's own."""
    suspect_directions: Sequence[bytes] = ()
    """From the stream check, which has none under local turns."""
    max_averaged_turn_count: int | None = None
    """A continuous ring's further limit on the turns that a release averages."""
    rollback_horizon: int = sys.maxsize
    """The policy can flag only this many of the newest turns."""

    def list_lineage(self) -> list[VettedUpdate]:
        """Return the banks' updates that the tip descends from, oldest first."""
        return [
            update
            for update in self.updates
            if update.status == "in_lineage" and update.kind != "release"
        ]
