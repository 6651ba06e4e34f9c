"""The signed statements about experts, and what the ring state keeps of them."""

from collections.abc import Iterable
from typing import Annotated, Literal

from pydantic import Field, PositiveInt, StringConstraints

from ringvet.protocol.document import Digest, Document, Items, compute_digest, encode_json
from ringvet.protocol.statements import Name, Statement

MAX_BATCH_SIZE = 32
"""Experts in one record. It bounds the time for which the record occupies the ledger."""
MAX_DETAIL_LENGTH = 200

ExpertStatus = Literal["submitted", "stored", "accepted", "refused", "empty", "withdrawn"]
Detail = Annotated[str, StringConstraints(max_length=MAX_DETAIL_LENGTH, pattern=r"^[ -~]*$")]
"""Printable ASCII, because another bank wrote it and a terminal shows it."""


class ExpertSubmission(Statement):
    """A bank's statement that it has spent privacy budget on its next expert."""

    generation: PositiveInt
    digest: Digest | None
    """None if the training gave no expert."""
    byte_count: Annotated[int, Field(ge=0, lt=1 << 63)]


class ExpertReference(Document):
    bank: Name
    generation: PositiveInt
    digest: Digest


class ExpertBatch(Document):
    experts: Annotated[Items[ExpertReference], Field(min_length=1, max_length=MAX_BATCH_SIZE)]


def compute_batch_digest(experts: Iterable[ExpertReference]) -> str:
    return compute_digest(encode_json([[e.bank, e.generation, e.digest] for e in experts]))


class ExpertReceipt(Statement):
    """A replica's statement that every expert of a batch is durable on its disk."""

    batch_digest: Digest


class ExpertFailure(Document):
    """Why a verifier fails an expert. Low recall cannot be expressed."""

    reason: Literal["format", "false_positives"]
    detail: Detail


class ExpertVerdict(Statement):
    """A bank's votes on one review. It passes each expert whose author is not in failures."""

    review_id: PositiveInt
    batch_digest: Digest
    failures: Annotated[dict[Name, ExpertFailure], Field(max_length=MAX_BATCH_SIZE)]


class ExpertRefusal(Document):
    reason: Literal["format", "false_positives", "oversized"]
    detail: Detail

    def describe(self) -> str:
        return f"{self.reason}: {self.detail}"


class ExpertReview(ExpertBatch):
    """The open review: a batch of stored experts and the panel that checks them."""

    run_id: str
    id: int
    """The ledger index of its ExpertReviewOpened record."""
    panel: tuple[str, ...]
    """One bank more than an expert has verifiers, so that an author among them is left out."""

    def list_verifiers(self, author: str) -> list[str]:
        return [bank for bank in self.panel if bank != author][: len(self.panel) - 1]


class BankExpert(Document):
    """A bank's latest submission, and its expert that is in use."""

    generation: int
    digest: str | None
    byte_count: int
    status: ExpertStatus
    refusal: ExpertRefusal | None = None
    accepted_digest: str | None = None
    """The newest accepted expert, of this generation or an earlier one. None once withdrawn."""
    withdrawal_index: int = Field(default=0, exclude_if=lambda item: not item)
    """The ledger index of the latest flag on the bank."""

    @property
    def is_pending(self) -> bool:
        return self.status in ("submitted", "stored")


class ExpertProgress(Document):
    """The leader's answer to a submission."""

    expert: BankExpert | None
    """What the ledger holds for the bank, which may still be the generation before."""
    is_upload_required: bool = False
    delay_seconds: float = 0.0
    """Time until the bank's submission rate permits this submission."""
