"""The decisions that the ledger records.

An attempt's id is the ledger index of its AttemptOpened record. An accepted checkpoint has the id
of its attempt, and the initial checkpoint has id 0.
"""

from collections.abc import Sequence
from enum import StrEnum
from typing import Annotated, Final, Literal

from pydantic import (
    AliasChoices,
    BeforeValidator,
    Field,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
)

from ringvet.protocol.amendments.documents import AmendmentEnacted, ConsentGiven
from ringvet.protocol.commands import Certificate, Command, Reason
from ringvet.protocol.document import Digest, Document, Items
from ringvet.protocol.experts.documents import (
    MAX_BATCH_SIZE,
    ExpertBatch,
    ExpertReceipt,
    ExpertRefusal,
    ExpertSubmission,
    ExpertVerdict,
)
from ringvet.protocol.replica_set import ReplicasRestored
from ringvet.protocol.rules import RingRules
from ringvet.protocol.statements import Completion, Name, Receipt, Verdict

LEDGER_VERSION: Final = 6
"""The newest that this release can fold."""
FIRST_ROLLING_VERSION: Final = 5
"""A leader moves an older ledger to this version by itself. Later ones need UpgradeLedger."""
DELTA = "delta"
"""The name of the artifact that turns a checkpoint's parent into the checkpoint."""
STREAM_SUMMARY = "stream_summary"
"""The name of the artifact from which a leader restores the stream check. Only replicas get it."""


class AttemptKind(StrEnum):
    TRAIN = "train"
    """A bank's turn."""
    REPLAY = "replay"
    """In ledger version 1, the delta of a flagged descendant, applied to the clean base."""
    RESTORE = "restore"
    """A pruned ancestor, vetted again so that it can be a base."""
    RELEASE = "release"
    """An average of recent checkpoints, audited by a panel."""
    REVIEW = "review"
    """An accepted checkpoint that banks objected to, scored again by a panel."""


class RefusalReason(StrEnum):
    # The server tier's fault: the same bank tries again at once.
    INTERRUPTED = "interrupted"
    CANDIDATE_LOST = "candidate_lost"
    # The bank's availability: its turn moves back in the queue.
    TIMEOUT = "timeout"
    DISCONNECTED = "disconnected"
    DECLINED = "declined"
    # A split vote that silent verifiers would decide: the turn also moves back in the queue.
    # From ledger version 4, a reviewed turn is rolled back first.
    VOTE_UNDECIDED = "vote_undecided"
    # The update itself: the bank's next turn is in the next lap.
    NO_DATA = "no_data"
    NON_FINITE = "non_finite"
    WRONG_SHAPE = "wrong_shape"
    OVERSIZED = "oversized"
    MALFORMED = "malformed"
    MEMBER_INACTIVE = "member_inactive"
    SERVER_CHECK_FAILED = "server_check_failed"
    COMMITTEE_VOTE_FAILED = "committee_vote_failed"
    PANEL_VOTE_FAILED = "panel_vote_failed"
    # A release that won its vote, but whose quality the panel measured as too low.
    RELEASE_CHECK_FAILED = "release_check_failed"


RETRIED_REASONS = frozenset({RefusalReason.INTERRUPTED, RefusalReason.CANDIDATE_LOST})
DEFERRED_REASONS = frozenset(
    {RefusalReason.TIMEOUT, RefusalReason.DISCONNECTED, RefusalReason.DECLINED}
)
STREAM_REASONS = frozenset(
    {
        RefusalReason.NO_DATA,
        RefusalReason.NON_FINITE,
        RefusalReason.WRONG_SHAPE,
        RefusalReason.OVERSIZED,
        RefusalReason.MALFORMED,
    }
)
VOTE_REASONS = frozenset({RefusalReason.COMMITTEE_VOTE_FAILED, RefusalReason.PANEL_VOTE_FAILED})


class Charter(Document):
    """The founding members and parameters of a run."""

    run_id: Name
    root_certificate: Certificate
    certificates: Items[Certificate]
    rules: RingRules
    settings: str
    """The learning settings as JSON, which the protocol does not interpret."""
    seed: int
    """Seed of the initial backbone. The end-layer seed is never in the ledger."""


class RunStarted(Document):
    type: Literal["run_started"] = "run_started"
    charter: Charter
    initial_digest: Digest
    leader_certificate: Certificate | None = Field(
        default=None, exclude_if=lambda item: item is None
    )
    """Renews the signer's certificate of the charter, as CertificateRenewed would."""


class LapPlanned(Document):
    type: Literal["lap_planned"] = "lap_planned"
    lap: PositiveInt
    seed: Digest


class LapStarted(Document):
    """A continuous ring trains one more lap, for the banks that claim new rows."""

    type: Literal["lap_started"] = "lap_started"
    lap: PositiveInt
    seed: Digest
    claimants: Annotated[Items[Name], Field(min_length=1)]


class TurnSkipped(Document):
    """The next bank is not connected. Its turn moves back in the queue."""

    type: Literal["turn_skipped"] = "turn_skipped"
    bank: Name


class TurnRequeued(Document):
    """A bank has returned, and a rolled-back turn that it missed is queued again."""

    type: Literal["turn_requeued"] = "turn_requeued"
    bank: Name
    lap: PositiveInt


class AttemptOpened(Document):
    type: Literal["attempt_opened"] = "attempt_opened"
    kind: AttemptKind
    parent_id: NonNegativeInt
    bank: Name | None = None
    """The author of the delta, for the kinds train, replay and review."""
    lap: PositiveInt | None = None
    source_id: NonNegativeInt | None = None
    """The checkpoint whose delta is replayed or reviewed."""
    context: bytes
    """The policy's calibration and watchlist, which the protocol does not interpret."""
    plan: str | None = None
    """The step budget and rates with which the delta is trained, as JSON."""
    timeout_seconds: float


def convert_delta_digest(value: object) -> object:
    """Return the artifacts that ledger version 1 stored as one digest, or null for none."""
    return {DELTA: value} if isinstance(value, str) else {} if value is None else value


def compute_stream_factor(
    concentrations: Sequence[float], limits: Sequence[float], min_factor: float
) -> float:
    excess = max(value / limit for value, limit in zip(concentrations, limits, strict=True))
    return max(min_factor, 1 / max(1.0, excess))


class StreamMeasurement(Document):
    """How much of a split turn's gradient shares one input direction, in each of four metrics."""

    concentrations: tuple[NonNegativeFloat, NonNegativeFloat, NonNegativeFloat, NonNegativeFloat]
    limits: tuple[PositiveFloat, PositiveFloat, PositiveFloat, PositiveFloat]
    net_concentration: NonNegativeFloat
    """Along the direction of the first metric, the downward concentration less the upward one.
    0 if it exceeds a provisional limit, but relative to the turn's own rows is only noise."""
    net_row_gradient: NonNegativeFloat
    """The same, divided by 1 plus the whitened second moment of the turn's rows along it."""
    min_factor: Annotated[float, Field(ge=0, le=1)]
    """Above 0 while the limits are provisional, in the first turns of a ring."""
    factor: float
    """The update was scaled by at most this, which compute_stream_factor gives."""

    @property
    def downward_factor(self) -> float:
        """The factor by the first two metrics, which cover the gradients that lower logits."""
        return compute_stream_factor(self.concentrations[:2], self.limits[:2], self.min_factor)


class CandidateSealed(Document):
    type: Literal["candidate_sealed"] = "candidate_sealed"
    attempt_id: NonNegativeInt
    digest: Digest
    artifacts: Annotated[dict[Name, Digest], BeforeValidator(convert_delta_digest)] = Field(
        validation_alias=AliasChoices("artifacts", "delta_digest")
    )
    """By name, the objects that a receipt vouches for."""
    row_count: NonNegativeInt = 0
    completion: Completion | None = None
    stream: StreamMeasurement | None = Field(default=None, exclude_if=lambda item: item is None)
    """Of a split turn under a policy with a stream check, from ledger version 5 on."""

    @property
    def delta_digest(self) -> str | None:
        """None for a restore, whose weights are those of its parent."""
        return self.artifacts.get(DELTA)


class VerifiersSelected(Document):
    """Selects or replaces the committee, or the panel if panel_seed is set."""

    type: Literal["verifiers_selected"] = "verifiers_selected"
    attempt_id: NonNegativeInt
    verifiers: Items[Name]
    unavailable: Items[Name] = ()
    panel_seed: Digest | None = None


class CheckpointAccepted(Document):
    type: Literal["checkpoint_accepted"] = "checkpoint_accepted"
    attempt_id: NonNegativeInt
    anomaly: float
    """The risk at acceptance. Each later acceptance adds 1."""
    verdicts: Items[Verdict]
    receipts: Items[Receipt]
    base_id: NonNegativeInt
    pruned_id: NonNegativeInt | None
    experts: dict[Name, Digest] = Field(default_factory=dict)
    """For a release, each bank's accepted expert."""
    is_quality_established: bool = Field(default=False, exclude_if=lambda item: not item)
    """For a release, whether the panel's figures rule out that it is worse than earlier ones."""
    shortfall: Reason = Field(default="", exclude_if=lambda item: not item)
    """For a release, by how much it is below a flagged one, if that exceeds the limit."""


class AttemptRefused(Document):
    type: Literal["attempt_refused"] = "attempt_refused"
    attempt_id: NonNegativeInt
    reason: RefusalReason
    detail: Reason = ""
    verdicts: Items[Verdict] = ()
    receipts: Items[Receipt] = ()


class ObjectionRaised(Document):
    """A failing verdict that arrived after the checkpoint was accepted."""

    type: Literal["objection_raised"] = "objection_raised"
    verdict: Verdict


class ReviewConcluded(Document):
    """The panel's vote on an objected checkpoint. If confirmed, the checkpoint is flagged."""

    type: Literal["review_concluded"] = "review_concluded"
    attempt_id: NonNegativeInt
    confirmed: bool
    verdicts: Items[Verdict]


class CheckpointsFlagged(Document):
    """The policy found checkpoints poisoned. Their descendants are flagged with them."""

    type: Literal["checkpoints_flagged"] = "checkpoints_flagged"
    checkpoint_ids: Annotated[Items[NonNegativeInt], Field(min_length=1)]


class RingPaused(Document):
    """A circuit breaker opened. Only an operator resumes the ring."""

    type: Literal["ring_paused"] = "ring_paused"
    reason: Reason


class LedgerRecovered(Document):
    """The first entry of an epoch, which lets banks give up entries that an operator abandoned."""

    type: Literal["ledger_recovered"] = "ledger_recovered"


class LedgerUpgraded(Document):
    """The last entry of the previous version. A leader appends it before anything else."""

    type: Literal["ledger_upgraded"] = "ledger_upgraded"
    version: Literal[2, 3, 4, 5]


class CertificateRenewed(Document):
    """A member connected with a certificate that replaces its own. See Identity.renews."""

    type: Literal["certificate_renewed"] = "certificate_renewed"
    certificate: Certificate


class CommandApplied(Document):
    type: Literal["command_applied"] = "command_applied"
    command: Command


class ExpertsSubmitted(Document):
    """Precedes any upload of these experts, so it is the write-ahead record of privacy budget."""

    type: Literal["experts_submitted"] = "experts_submitted"
    submissions: Annotated[Items[ExpertSubmission], Field(min_length=1, max_length=MAX_BATCH_SIZE)]
    refused: dict[Name, ExpertRefusal]


class ExpertReviewOpened(ExpertBatch):
    """A majority of the replicas have stored the experts, and a panel is drawn to check them."""

    type: Literal["expert_review_opened"] = "expert_review_opened"
    receipts: Items[ExpertReceipt]
    panel: Items[Name]
    unavailable: Items[Name]
    panel_seed: Digest


class ExpertReviewClosed(Document):
    """An expert that is neither accepted nor refused awaits another review."""

    type: Literal["expert_review_closed"] = "expert_review_closed"
    review_id: PositiveInt
    verdicts: Items[ExpertVerdict]
    accepted: Items[Name]
    refused: dict[Name, ExpertRefusal]


ExpertRecord = ExpertsSubmitted | ExpertReviewOpened | ExpertReviewClosed
"""The records that may stand between any two others, and on which no turn depends."""

Record = (
    RunStarted
    | LapPlanned
    | LapStarted
    | TurnSkipped
    | TurnRequeued
    | AttemptOpened
    | CandidateSealed
    | VerifiersSelected
    | CheckpointAccepted
    | AttemptRefused
    | ObjectionRaised
    | ReviewConcluded
    | CheckpointsFlagged
    | RingPaused
    | LedgerRecovered
    | LedgerUpgraded
    | CertificateRenewed
    | ReplicasRestored
    | CommandApplied
    | ConsentGiven
    | AmendmentEnacted
    | ExpertRecord
)


def list_objects(record: Record) -> list[str]:
    """Return the digests of the stored objects that record introduces."""
    if isinstance(record, RunStarted):
        return [record.initial_digest]
    return list(record.artifacts.values()) if isinstance(record, CandidateSealed) else []
