"""The files that members and the operator exchange to enrol. None holds a secret in the clear."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Literal, Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from pydantic import Field, NonNegativeInt, ValidationError, model_validator

from ringvet.consortium.config import (
    MAX_PORT,
    Address,
    DocumentT,
    ReplicaAddress,
    describe_validation_error,
    split_address,
)
from ringvet.errors import RingvetError
from ringvet.protocol.document import Document, compute_digest, encode_json
from ringvet.protocol.identity import (
    MAX_CLOCK_SKEW,
    PublicKey,
    Role,
    load_certificates,
    validate_name,
)
from ringvet.protocol.records import Charter
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.protocol.statements import set_default_fields
from ringvet.storage.files import write_atomically

TLS_CURVE = ec.SECP256R1()
SEED_CIPHER = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
SEED_CIPHER_INFO = b"ringvet end-layer seed"
ARCHIVE_KEY_INFO = b"ringvet archive key"


class EnrolmentError(RingvetError):
    """A signing request or grant is invalid, or does not fit this member or consortium."""


class SignedFile(Document):
    """Encoded with the fields that it was signed with, so that a new default leaves it valid."""

    version: Literal[1] = 1
    signature: bytes = b""

    def get_payload(self) -> bytes:
        fields = self.model_dump(mode="json", exclude={"signature"}, exclude_unset=True)
        return f"ringvet.{type(self).__name__}\n".encode() + encode_json(fields)

    def sign_with(self, sign: Callable[[bytes], bytes]) -> Self:
        unsigned: Self = set_default_fields(self)
        return unsigned.model_copy(update={"signature": sign(unsigned.get_payload())})


class SigningRequest(SignedFile):
    """A member's public keys, signed with the private half of signing_key."""

    name: str
    role: Role
    address: Address | None
    """Where other machines reach a replica."""
    tls_key: bytes
    signing_key: PublicKey
    encryption_key: PublicKey
    """The X25519 key to which the end-layer seed or the archive key is encrypted."""
    unix_microseconds: NonNegativeInt = 0
    """Orders one member's requests. See Identity.sort_key."""

    @model_validator(mode="after")
    def check_fields(self) -> Self:
        validate_name(self.name, self.role)
        self.load_tls_key()
        if (self.role is Role.REPLICA) != (self.address is not None):
            raise ValueError("replicas, and no other role, need --address HOST:PORT")
        if self.address and split_address(self.address)[1] > MAX_PORT - 2:
            raise ValueError(f"{self.address} leaves no room for the two etcd ports after it")
        return self

    def load_tls_key(self) -> ec.EllipticCurvePublicKey:
        return ec.EllipticCurvePublicKey.from_encoded_point(TLS_CURVE, self.tls_key)

    def compute_fingerprint(self) -> str:
        return compute_digest(self.get_payload())

    def verify_signature(self) -> None:
        key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(self.signing_key))
        try:
            key.verify(self.signature, self.get_payload())
        except InvalidSignature:
            raise EnrolmentError(
                f"the request of {self.name!r} was changed after it was signed. Ask for it again."
            ) from None


class Grant(SignedFile):
    """The answer to a signing request, signed with the root key."""

    certificate: str
    root_certificate: str
    replicas: tuple[ReplicaAddress, ...]
    settings: str
    """The charter's learning settings, with which a bank can check its data before it connects."""
    encrypted_seed: bytes | None
    """For banks only."""
    charter: Charter | None
    """For replicas only."""
    encrypted_archive_key: bytes | None = None
    """For replicas only."""
    replica_set: ReplicaSet = Field(default=ReplicaSet(), exclude_if=lambda item: not item.revision)
    """For replicas only."""

    def verify_signature(self) -> None:
        key = load_certificates(self.root_certificate)[0].public_key()
        try:
            if not isinstance(key, ec.EllipticCurvePublicKey):
                raise InvalidSignature
            key.verify(self.signature, self.get_payload(), ec.ECDSA(SHA256()))
        except InvalidSignature:
            raise EnrolmentError(
                "the grant was changed after it was signed. Ask the operator for it again."
            ) from None


def is_beyond_clock_skew(unix_microseconds: int) -> bool:
    """Return whether unix_microseconds is more than MAX_CLOCK_SKEW ahead of the local clock."""
    return unix_microseconds > (time.time() + MAX_CLOCK_SKEW.total_seconds()) * 1e6


def get_document_path(directory: Path, member_name: str, kind: str) -> Path:
    """The file name is in UTF-8, because the locale's encoding may lack a character of the name."""
    return directory / os.fsdecode(f"{member_name}.{kind}.json".encode())


def load_document(document_type: type[DocumentT], path: Path) -> DocumentT:
    try:
        return document_type.model_validate_json(path.read_bytes())
    except ValidationError as error:
        if path.name.endswith(".grant.json") and document_type is SigningRequest:
            raise EnrolmentError(
                f"{path} is a grant, which its member installs. Pass the member's request."
            ) from error
        raise EnrolmentError(
            f"{path} is not a valid {document_type.__name__}: {describe_validation_error(error)}"
        ) from error


def save_document(document: Document, path: Path) -> None:
    text = document.model_dump_json(indent=2, exclude_unset=isinstance(document, SignedFile))
    write_atomically(path, f"{text}\n".encode())
