"""One row for each attempt in a ledger, for reports and the dashboard."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import ceil
from statistics import median
from typing import Literal, NamedTuple

from ringvet.protocol import commands, records
from ringvet.protocol.identity import parse_certificate
from ringvet.protocol.ledger import LedgerEntry, fold_entry
from ringvet.protocol.listing import count_turns_to_retrain
from ringvet.protocol.replica_set import ChangeReplicas, ReplicasRestored
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.statements import Assessment

ROLLED_BACK = "rolled_back"
MISS_REASONS = records.DEFERRED_REASONS | {records.RefusalReason.VOTE_UNDECIDED}
MIN_SUSPECT_SCORE = 0.65
"""An accepted attempt keeps its evidence from this verifier_score on. Honest turns reach 0.6."""


class Vote(NamedTuple):
    verifier: str
    passed: bool
    score: float
    is_panel: bool


@dataclass
class AttemptSummary:
    id: int
    kind: records.AttemptKind
    parent_id: int
    bank: str | None
    lap: int | None
    unix_seconds: float
    trained_attempt_id: int | None = None
    outcome: Literal["open", "accepted", "refused", "reviewed"] = "open"
    reason: str | None = None
    detail: str = ""
    row_count: int = 0
    phase_seconds: dict[str, float] = field(default_factory=dict)
    server_score: float | None = None
    verifier_score: float | None = None
    """The median score of the verifiers that decided: the panel, or else the committee."""
    votes: tuple[Vote, ...] = ()
    audits: tuple[Assessment, ...] = ()
    """For a release, what each member of its panel measured."""
    evidence: dict[str, Assessment] = field(default_factory=dict)
    """By verifier, and only if the attempt was refused or reached MIN_SUSPECT_SCORE."""
    context: bytes = b""
    """The one under which evidence was measured."""
    is_flagged: bool = False
    objection_count: int = 0
    """Failing verdicts that arrived after the acceptance."""

    @property
    def score(self) -> float | None:
        """The larger of the replicas' and the verifiers' score, if the candidate was vetted."""
        return max(self.server_score or 0.0, self.verifier_score or 0.0) if self.votes else None


class Intervention(NamedTuple):
    """A rollback, a pause or an operator's command."""

    entry_index: int
    description: str


class PhaseTimes(NamedTuple):
    p50_seconds: float
    p99_seconds: float


def summarize_phases(attempts: Iterable[AttemptSummary]) -> dict[str, PhaseTimes]:
    """Return the median and the nearest-rank 99th percentile of each phase."""
    samples: dict[str, list[float]] = {}
    for attempt in attempts:
        for phase, seconds in attempt.phase_seconds.items():
            samples.setdefault(phase, []).append(seconds)
    return {
        phase: PhaseTimes(median(values), sorted(values)[ceil(0.99 * len(values)) - 1])
        for phase, values in samples.items()
    }


class LedgerSummary:
    """Validates entries in order, and remembers every attempt."""

    def __init__(self) -> None:
        self.state: RingState | None = None
        self.last_entry: LedgerEntry | None = None
        self.attempts: dict[int, AttemptSummary] = {}
        self.interventions: list[Intervention] = []
        self._untrained_turns: set[tuple[int, str]] = set()
        """The lap and bank of each turn whose latest try was skipped, or refused as a miss."""
        self.context = b""
        """The policy's newest calibration and watchlist."""

    def add_entry(self, entry: LedgerEntry) -> None:
        record, open_ids = entry.record, set(self.state.open_attempts if self.state else ())
        attempt = self.state.find_attempt(record) if self.state else None
        previous_height = self.state.tip.height if self.state else 0
        next_slots = self.state.slots[:1] if self.state else []
        self.state, self.last_entry = fold_entry(self.state, entry), entry
        if isinstance(record, records.TurnSkipped):
            self._untrained_turns.add(next_slots[0].turn)
        elif attempt and attempt.slot and attempt.id not in self.state.open_attempts:
            is_miss = getattr(record, "reason", None) in MISS_REASONS
            self._untrained_turns.discard(attempt.slot.turn)
            self._untrained_turns.update([attempt.slot.turn] if is_miss else [])
        if isinstance(record, records.AttemptOpened):
            if record.kind is not records.AttemptKind.REVIEW:
                self.context = record.context
            self.attempts[entry.index] = AttemptSummary(
                entry.index,
                record.kind,
                record.parent_id,
                record.bank,
                record.lap,
                entry.unix_seconds,
            )
        elif isinstance(record, records.ObjectionRaised):
            self.attempts[record.verdict.attempt_id].objection_count += 1
        elif attempt:
            self._update_attempt(self.state, attempt, entry)
        for closed_id in open_ids - self.state.open_attempts.keys():
            if (aborted := self.attempts[closed_id]).outcome == "open":
                aborted.outcome, aborted.reason = "refused", ROLLED_BACK
        is_flag = 0 < entry.index == self.state.last_flag_index
        if isinstance(record, records.LedgerUpgraded) and is_flag:
            description: str | None = (
                "the upgrade flagged releases with a flagged release's weights"
            )
        elif isinstance(record, records.AttemptRefused) and is_flag:
            description = f"the panel of review {record.attempt_id} was split"
        else:
            description = describe_intervention(record)
        if description:
            if is_flag:
                self._mark_flagged_attempts(self.state)
                description += f"; {describe_rollback(self.state, previous_height)}"
            self.interventions.append(Intervention(entry.index, description))

    def _mark_flagged_attempts(self, state: RingState) -> None:
        for checkpoint in state.iterate_checkpoints():
            if checkpoint.flagged:
                self.attempts[checkpoint.id].is_flagged = True

    def _update_attempt(self, state: RingState, attempt: Attempt, entry: LedgerEntry) -> None:
        summary = self.attempts[attempt.id]
        summary.phase_seconds |= entry.phase_seconds
        record = entry.record
        if receipts := getattr(record, "receipts", ()):
            summary.server_score = max(receipt.assessment.score for receipt in receipts)
        if verdicts := getattr(record, "verdicts", ()):
            summary.votes = tuple(
                Vote(v.signer, v.assessment.passed, v.assessment.score, v.signer in attempt.panel)
                for v in verdicts
            )
            if attempt.opening.kind is records.AttemptKind.RELEASE:
                summary.audits = tuple(verdict.assessment for verdict in verdicts)
            scores = [vote.score for vote in summary.votes if vote.is_panel == bool(attempt.panel)]
            summary.verifier_score = median(scores) if scores else None
            is_suspect = (summary.verifier_score or 0) >= MIN_SUSPECT_SCORE
            if is_suspect or isinstance(record, records.AttemptRefused):
                summary.evidence = {verdict.signer: verdict.assessment for verdict in verdicts}
                summary.context = attempt.opening.context
        match record:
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

    def list_turns(self) -> list[AttemptSummary]:
        """Return the decided attempts in which a bank trained."""
        return [
            attempt
            for attempt in self.attempts.values()
            if attempt.kind is records.AttemptKind.TRAIN and attempt.outcome != "open"
        ]

    def list_missed_turns(self) -> list[tuple[int, str]]:
        """Return the lap and bank of each turn that left the queue because its bank missed it."""
        state = self.state
        assert state is not None
        last_lap = min(state.planned_lap, state.lap_count or state.planned_lap)
        turns = self._untrained_turns - {slot.turn for slot in state.list_pending_slots()}
        return sorted(turn for turn in turns if turn[0] <= last_lap)

    def find_contributing_turns(self, checkpoint_id: int) -> set[int]:
        """Return the ids of the turns whose deltas lead to checkpoint_id."""
        turn_ids = set()
        while attempt := self.attempts.get(checkpoint_id):
            if attempt.trained_attempt_id is not None:
                turn_ids.add(attempt.trained_attempt_id)
            checkpoint_id = attempt.parent_id
        return turn_ids


def describe_rollback(state: RingState, previous_height: int) -> str:
    """Call with the state after a flag. Turns that earlier flags left owed await retraining too."""
    turn_count = previous_height - state.tip.height
    owed_count = count_turns_to_retrain(state)
    return f"{turn_count} turn{'s' * (turn_count != 1)} rolled back, {owed_count} to train again"


def describe_intervention(record: records.Record) -> str | None:
    match record:
        case records.CheckpointsFlagged():
            return f"the policy flagged {', '.join(map(str, record.checkpoint_ids))}"
        case records.ReviewConcluded(confirmed=True):
            return f"the panel of review {record.attempt_id} confirmed the objections"
        case records.RingPaused():
            return f"the ring paused itself: {record.reason}"
        case records.LedgerRecovered():
            return "an operator forced a recovery of the ledger"
        case records.CertificateRenewed():
            return f"the authority renewed {parse_certificate(record.certificate).name}"
        case ReplicasRestored():
            return f"the replicas are {', '.join(record.replica_set.voter_names)}"
        case records.CommandApplied(command=command):
            fields = command.action.model_dump(exclude={"type", "certificate"})
            if isinstance(command.action, ChangeReplicas):
                voters, joining = (
                    command.action.replica_set.voter_names,
                    command.action.replica_set.joining_names,
                )
                fields = {"voters": " and ".join(voters), "joining": " and ".join(joining)}
            if isinstance(command.action, commands.FlagBanks | commands.WithdrawBanks):
                fields["names"] = " and ".join(command.action.names)
            if isinstance(command.action, commands.AdmitMember | commands.RotateKey):
                fields["name"] = parse_certificate(command.action.certificate).name
            arguments = ", ".join(
                f"{key} = {value}" for key, value in fields.items() if value != ""
            )
            return f"{command.signer}: {command.action.type} {arguments}".rstrip()
    return None
