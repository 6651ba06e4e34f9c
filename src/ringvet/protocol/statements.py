"""Signed statements: verdicts, storage receipts and the completion of a turn."""

from collections.abc import Callable
from typing import Annotated, Any, Protocol, Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from pydantic import Field, NonNegativeInt, StringConstraints, model_validator

from ringvet.protocol.document import Digest, Document, encode_json
from ringvet.protocol.identity import Identity

MAX_EVIDENCE_BYTES = 8192
MAX_STATEMENT_BYTES = 64 << 10
"""Checked before parsing, which allocates an error for every unknown key."""

Name = Annotated[str, StringConstraints(min_length=1, max_length=256)]
CHECKSUM_LENGTH = 32
Checksum = Annotated[str, StringConstraints(pattern=f"^[0-9a-f]{{{CHECKSUM_LENGTH}}}$")]


class Signer(Protocol):
    """The holder of a member's private signing key."""

    @property
    def identity(self) -> Identity: ...

    @property
    def sign(self) -> Callable[[bytes], bytes]: ...


class Statement(Document):
    """A document that one member signs. The signature covers its type and its run.

    It is encoded with exactly the fields that it was signed with, so a field that a later version
    adds with a default leaves stored statements valid.
    """

    run_id: Name
    signer: Name
    signature: Annotated[str, StringConstraints(pattern=r"^([0-9a-f]{128})?$")] = ""

    @classmethod
    def create(cls, signer: Signer, run_id: str, **fields: object) -> Self:
        """Return the statement with the given fields, signed by signer."""
        fields = {"run_id": run_id, "signer": signer.identity.name, **fields}
        unsigned: Self = set_default_fields(cls.model_validate(fields))
        return unsigned.model_copy(update={"signature": signer.sign(unsigned.get_payload()).hex()})

    def to_bytes(self, exclude: set[str] | None = None) -> bytes:
        return encode_json(self.model_dump(mode="json", exclude=exclude, exclude_unset=True))

    def get_payload(self) -> bytes:
        """Return the signed bytes: the type, and the encoding without its signature member."""
        # Matching the next key too fixes the member's position, so the bytes are not malleable.
        member = f',"signature":"{self.signature}","signer":'.encode()
        head, _, tail = self.to_bytes().rpartition(member)
        return b'ringvet.%b\n%b,"signer":%b' % (type(self).__name__.encode(), head, tail)

    def is_signed_by(self, public_key: str) -> bool:
        try:
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
            key.verify(bytes.fromhex(self.signature), self.get_payload())
        except InvalidSignature:
            return False
        return True


def set_default_fields(value: Any) -> Any:
    """Return a copy of value in which defaults count as set, except in signed statements."""
    if isinstance(value, tuple):
        return tuple(map(set_default_fields, value))
    if not isinstance(value, Document) or (isinstance(value, Statement) and value.signature):
        return value
    return value.model_copy(update={name: set_default_fields(item) for name, item in value})


class Assessment(Document):
    """The result of scoring a candidate. score is divided by the refusal threshold."""

    passed: bool
    score: Annotated[float, Field(ge=0)]
    evidence: Annotated[bytes, Field(max_length=MAX_EVIDENCE_BYTES)] = b""

    @model_validator(mode="after")
    def check_score(self) -> Self:
        if self.passed and self.score >= 1:
            raise ValueError(f"a passing score must be below 1, not {self.score}")
        return self


class Attestation(Statement):
    """An assessment bound to one attempt, its parent and its candidate."""

    attempt_id: NonNegativeInt
    parent_digest: Digest
    digest: Digest
    assessment: Assessment


class Verdict(Attestation):
    """A bank's vote, from scoring the candidate on its own data."""


class Receipt(Attestation):
    """A replica's statement that it can rebuild the candidate from its own disk, and its check."""


class Completion(Statement):
    """A bank's statement that it finished an attempt and stored the pending end layers."""

    attempt_id: NonNegativeInt
    end_layer_attempt_id: NonNegativeInt | None
    """The attempt whose end layers the bank started from. None is the consortium's seed."""
    end_layer_checksum: Checksum | None = Field(default=None, exclude_if=lambda item: item is None)
    """Of the stored end layers, from ledger version 4 on. A forced recovery reuses attempt ids."""
    data_revision: Annotated[int, Field(ge=0, lt=2**53)] | None = Field(
        default=None, exclude_if=lambda item: item is None
    )
    """Identifies the newest batch of the rows that the turn trained on."""
