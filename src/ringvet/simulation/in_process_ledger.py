"""The unsigned, in-memory ledger of an in-process ring."""

from collections.abc import Mapping, Sequence
from typing import TypeVar

from ringvet.protocol import commands, records
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.order import derive_lap_seed
from ringvet.protocol.records import AttemptKind, RefusalReason
from ringvet.protocol.rules import RingRules
from ringvet.protocol.state import Attempt, Checkpoint, Member, RingState
from ringvet.protocol.statements import Assessment, Attestation, Receipt, Verdict
from ringvet.protocol.transitions import apply_action, apply_record
from ringvet.replica.history import EvidenceLog
from ringvet.vetting.evidence import History, Report

REPLICA_NAME = "replica"

AttestationT = TypeVar("AttestationT", bound=Attestation)


def create_member(name: str) -> Member:
    """Return a bank with a placeholder key, since nothing is signed."""
    return Member(identity=Identity(name=name, role=Role.BANK, public_key="0" * 64, fingerprint=""))


class InProcessLedger:
    """Appends records and applies the protocol's transitions to state."""

    def __init__(
        self, rules: RingRules, bank_names: Sequence[str], initial_digest: str, seed: int
    ) -> None:
        self.order_seed = seed if rules.order_seed is None else rules.order_seed
        self.state = RingState(
            run_id="in-process",
            root_certificate="",
            rules=rules,
            settings="",
            members={name: create_member(name) for name in bank_names},
            length=1,
            lap_count=rules.lap_count,
            checkpoints={0: Checkpoint(id=0, kind=AttemptKind.RESTORE, digest=initial_digest)},
            lineage=[0],
            window=[0],
        )
        self.records: list[records.Record] = []
        """The record with ledger index i is records[i - 1]."""
        self._evidence = EvidenceLog()

    def append(self, record: records.Record) -> None:
        attempt = self.state.attempt
        apply_record(self.state, record)
        self.state.length += 1
        self.records.append(record)
        self._evidence.observe(self.state, record, attempt)

    def get_history(self) -> History:
        return self._evidence.build_history(self.state)

    def plan_laps(self) -> None:
        """Keep the order planned a lap ahead, so that committees cross lap boundaries."""
        while not self.state.slots or self.state.slots[0].lap >= self.state.planned_lap:
            lap = self.state.planned_lap + 1
            self.append(records.LapPlanned(lap=lap, seed=derive_lap_seed(self.order_seed, lap)))

    def flag_checkpoints(self, checkpoint_ids: Sequence[int]) -> None:
        """Flag checkpoint_ids. If the circuit breaker opens, record it and resume at once."""
        if self.state.rollback_count >= self.state.rules.max_automatic_rollbacks_per_lap:
            self.append(records.RingPaused(reason="too many automatic rollbacks in this lap"))
            apply_action(self.state, commands.ResumeRing())
        self.append(records.CheckpointsFlagged(checkpoint_ids=tuple(checkpoint_ids)))

    def open_attempt(
        self, kind: AttemptKind, parent_id: int, context: bytes, fields: Mapping[str, object]
    ) -> Attempt:
        opening = {"kind": kind, "parent_id": parent_id, "context": context, "timeout_seconds": 0}
        self.append(records.AttemptOpened.model_validate({**opening, **fields}))
        assert self.state.attempt is not None
        return self.state.attempt

    def seal_candidate(self, attempt: Attempt, digest: str, row_count: int) -> None:
        self.append(
            records.CandidateSealed(
                attempt_id=attempt.id, digest=digest, delta_digest=None, row_count=row_count
            )
        )

    def create_attestation(
        self, attestation_type: type[AttestationT], signer: str, report: Report
    ) -> AttestationT:
        """Return report as signer's statement about the open attempt's candidate."""
        attempt = self.state.attempt
        assert attempt is not None and attempt.candidate is not None
        return attestation_type(
            run_id=self.state.run_id,
            signer=signer,
            attempt_id=attempt.id,
            parent_digest=self.state.checkpoints[attempt.opening.parent_id].digest,
            digest=attempt.candidate.digest,
            assessment=Assessment.model_validate(report, from_attributes=True),
        )

    def refuse_candidate(
        self, attempt: Attempt, verdicts: tuple[Verdict, ...], receipts: tuple[Receipt, ...]
    ) -> None:
        if not all(receipt.assessment.passed for receipt in receipts):
            reason = RefusalReason.SERVER_CHECK_FAILED
        elif attempt.panel:
            reason = RefusalReason.PANEL_VOTE_FAILED
        else:
            reason = RefusalReason.COMMITTEE_VOTE_FAILED
        self.append(
            records.AttemptRefused(
                attempt_id=attempt.id, reason=reason, verdicts=verdicts, receipts=receipts
            )
        )
