"""The evidence of recent decisions, in the form that the vetting policy reads."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Literal, NamedTuple

from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import (
    AttemptKind,
    AttemptOpened,
    AttemptRefused,
    CheckpointAccepted,
    CheckpointsFlagged,
    Record,
)
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.protocol.voting import has_standing
from ringvet.vetting.evidence import History, Report, VettedUpdate

HISTORY_LENGTH = 512
RELEASE_HISTORY_LENGTH = 64
UPDATE_KINDS: dict[AttemptKind, Literal["train", "replay", "release"]] = {
    AttemptKind.TRAIN: "train",
    AttemptKind.REPLAY: "replay",
    AttemptKind.RELEASE: "release",
}


def create_report(assessment: Assessment) -> Report:
    return Report(assessment.passed, assessment.score, assessment.evidence)


def create_reports(state: RingState, verdicts: Iterable[Verdict]) -> dict[str, Report]:
    return {
        verdict.signer: create_report(verdict.assessment)
        for verdict in verdicts
        if has_standing(state.members[verdict.signer].penalty)
    }


def count_planned_turns(state: RingState) -> int | None:
    return state.lap_count and state.lap_count * len(state.list_members(Role.BANK))


class Decision(NamedTuple):
    """Where the ledger holds the evidence on one candidate."""

    attempt_id: int
    entry_index: int
    is_release: bool
    banks_without_standing: tuple[str, ...]

    def create_update(self, opening: Record, record: Record) -> VettedUpdate:
        assert isinstance(opening, AttemptOpened)
        assert isinstance(record, CheckpointAccepted | AttemptRefused)
        server_check = max((item.assessment for item in record.receipts), key=lambda a: a.score)
        return VettedUpdate(
            attempt_id=self.attempt_id,
            kind=UPDATE_KINDS[opening.kind],
            author=opening.bank,
            status="refused" if isinstance(record, AttemptRefused) else "in_lineage",
            context=opening.context,
            server_report=create_report(server_check),
            reports={
                verdict.signer: create_report(verdict.assessment)
                for verdict in record.verdicts
                if verdict.signer not in self.banks_without_standing
            },
        )


class EvidenceLog:
    """Every replica keeps one, so that a new leader calibrates exactly as the old one did."""

    read_entry: Callable[[int], LedgerEntry]
    """The owner sets it. After a rollback, build_history reads older evidence from the ledger."""

    def __init__(self) -> None:
        self._decisions: list[Decision] = []
        self._updates: dict[Decision, VettedUpdate] = {}
        """A cache for the last HISTORY_LENGTH decisions."""
        self._releases: deque[VettedUpdate] = deque(maxlen=RELEASE_HISTORY_LENGTH)
        self._release_panel_seed: str | None = None
        self._context = b""
        self._tip_id = 0
        self._has_policy_flagged = False

    def observe(self, state: RingState, record: Record, attempt: Attempt | None) -> None:
        """Call after record is applied to state, with the attempt that record names."""
        # A review repeats the context of an earlier turn.
        if isinstance(record, AttemptOpened) and record.kind is not AttemptKind.REVIEW:
            self._context = record.context
        if state.last_flag_index == state.length - 1 and state.tip.id != self._tip_id:
            self._rewind_updates(state.tip.id)
            self._has_policy_flagged = isinstance(record, CheckpointsFlagged)
        self._tip_id = state.tip.id
        if not (attempt and isinstance(record, CheckpointAccepted | AttemptRefused)):
            return
        if attempt.opening.kind not in UPDATE_KINDS or not record.receipts:
            return
        is_release = attempt.opening.kind is AttemptKind.RELEASE
        signers = (verdict.signer for verdict in record.verdicts)
        excluded = tuple(name for name in signers if not has_standing(state.members[name].penalty))
        decision = Decision(attempt.id, state.length - 1, is_release, excluded)
        self._decisions.append(decision)
        self._updates[decision] = update = decision.create_update(attempt.opening, record)
        if len(self._decisions) > HISTORY_LENGTH:
            self._updates.pop(self._decisions[-HISTORY_LENGTH - 1], None)
        if is_release and isinstance(record, CheckpointAccepted):
            height = state.checkpoints[attempt.id].height
            reference_id = max(state.releases[:-1], default=None)
            self._releases.append(replace(update, height=height, reference_id=reference_id))
            self._release_panel_seed = attempt.panel_seed

    def _rewind_updates(self, tip_id: int) -> None:
        """Return to the evidence as of tip_id. Limits from later turns do not suit its weights."""
        decisions, removed = self._decisions, []
        # Updates are in order of decision, so the audit of an ancestor may follow later turns.
        while decisions and (decisions[-1].attempt_id > tip_id or decisions[-1].is_release):
            removed.append(decisions.pop())
            self._updates.pop(removed[-1], None)
        decisions += (item for item in reversed(removed) if item.attempt_id < tip_id)

    def _load_update(self, decision: Decision) -> VettedUpdate:
        if decision not in self._updates:
            entries = map(self.read_entry, (decision.attempt_id, decision.entry_index))
            self._updates[decision] = decision.create_update(*(item.record for item in entries))
        return self._updates[decision]

    def find_panel_seed(self, state: RingState, attempt: Attempt) -> str | None:
        """Return the seed of attempt's panel, or None if it is drawn at random.

        A flagged release is not served, so only its own panel can compare it on the same rows.
        """
        if attempt.opening.kind is not AttemptKind.RELEASE or not self._releases:
            return None
        release = state.get_checkpoint(self._releases[-1].attempt_id)
        is_baseline = release.flagged and release.id > state.reference_index
        return self._release_panel_seed if is_baseline else None

    def build_history(self, state: RingState) -> History:
        lineage = set(state.lineage)
        updates = list(map(self._load_update, self._decisions[-HISTORY_LENGTH:]))
        for index, update in enumerate(updates):
            checkpoint = state.checkpoints.get(update.attempt_id)
            if checkpoint is None or update.attempt_id in lineage:
                continue
            is_released = update.kind == "release" and not checkpoint.flagged
            status: Literal["released", "flagged"] = "released" if is_released else "flagged"
            updates[index] = replace(update, status=status)
        return History(
            # An archived update is not averaged.
            updates=tuple(
                update
                for update in updates
                if update.status == "refused" or update.attempt_id in state.checkpoints
            ),
            releases=tuple(
                replace(item, status="flagged" if checkpoint.flagged else "released")
                for item in self._releases
                if (checkpoint := state.get_checkpoint(item.attempt_id)).id > state.reference_index
            ),
            reference_index=state.reference_index,
            has_policy_flagged=self._has_policy_flagged,
            previous_context=self._context,
            turn_index=state.tip.height,
            planned_turn_count=count_planned_turns(state),
            bank_count=len(state.list_members(Role.BANK)),
        )
