"""The evidence of recent decisions, in the form that the vetting policy reads."""

import pickle
import zlib
from collections import deque
from collections.abc import Iterable
from dataclasses import replace
from typing import Literal

from ringvet.protocol.identity import Role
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


class EvidenceLog:
    """Every replica keeps one, so that a new leader calibrates exactly as the old one did."""

    def __init__(self) -> None:
        self._updates: deque[VettedUpdate] = deque()
        self._compressed_updates: list[bytes] = []
        """Those before the last HISTORY_LENGTH, oldest first. Only a rollback reads them."""
        self._releases: deque[VettedUpdate] = deque(maxlen=RELEASE_HISTORY_LENGTH)
        self._release_panel_seed: str | None = None
        self._context = b""
        self._tip_id = 0
        self._has_policy_flagged = False

    def observe(self, state: RingState, record: Record, attempt: Attempt | None) -> None:
        """Call after record is applied to state, with the attempt that record names."""
        if isinstance(record, AttemptOpened):
            self._context = record.context
        if state.last_flag_index == state.length - 1 and state.tip.id != self._tip_id:
            self._rewind_updates(state.tip.id)
            self._has_policy_flagged = isinstance(record, CheckpointsFlagged)
        self._tip_id = state.tip.id
        if not (attempt and isinstance(record, CheckpointAccepted | AttemptRefused)):
            return
        if attempt.opening.kind not in UPDATE_KINDS or not record.receipts:
            return
        server_check = max((item.assessment for item in record.receipts), key=lambda a: a.score)
        self._append_update(
            VettedUpdate(
                attempt_id=attempt.id,
                kind=UPDATE_KINDS[attempt.opening.kind],
                author=attempt.opening.bank,
                status="refused" if isinstance(record, AttemptRefused) else "in_lineage",
                context=attempt.opening.context,
                server_report=create_report(server_check),
                reports=create_reports(state, record.verdicts),
            )
        )
        if isinstance(record, CheckpointAccepted) and attempt.opening.kind is AttemptKind.RELEASE:
            self._releases.append(self._updates[-1])
            self._release_panel_seed = attempt.panel_seed

    def _append_update(self, update: VettedUpdate) -> None:
        self._updates.append(update)
        if len(self._updates) > HISTORY_LENGTH:
            self._compressed_updates.append(zlib.compress(pickle.dumps(self._updates.popleft())))

    def _rewind_updates(self, tip_id: int) -> None:
        """Return to the evidence as of tip_id. Limits from later turns do not suit its weights."""
        removed = []
        # Updates are in order of decision, so the audit of an ancestor may follow later turns.
        while self._updates and (
            self._updates[-1].attempt_id > tip_id or self._updates[-1].kind == "release"
        ):
            removed.append(self._updates.pop())
            if self._compressed_updates:
                data = zlib.decompress(self._compressed_updates.pop())
                self._updates.appendleft(pickle.loads(data))
        for update in reversed(removed):
            if update.attempt_id < tip_id:
                self._append_update(update)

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
        for index, update in enumerate(list(self._updates)):
            checkpoint = state.checkpoints.get(update.attempt_id)
            if checkpoint is None or update.attempt_id in lineage:
                continue
            is_released = update.kind == "release" and not checkpoint.flagged
            status: Literal["released", "flagged"] = "released" if is_released else "flagged"
            if update.status != status:
                self._updates[index] = replace(update, status=status)
        return History(
            # An archived update is not averaged.
            updates=tuple(
                update
                for update in self._updates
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
