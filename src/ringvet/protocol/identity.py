"""Who a certificate names, and whether the consortium's authority issued it.

The root issues the certificates of banks, operators and auditors, and an intermediate authority
that issues only those of replicas. A certificate's subject key is the member's TLS key. Its URI
name binds the role, the name and the Ed25519 key that signs statements.
"""

import re
import unicodedata
from datetime import timedelta
from enum import StrEnum
from itertools import pairwise
from typing import Annotated
from urllib.parse import quote, unquote

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.x509.oid import NameOID
from pydantic import Field, StringConstraints

from ringvet.errors import RingvetError
from ringvet.protocol.document import Document

MAX_NAME_BYTES = 200
MAX_CLOCK_SKEW = timedelta(days=1)
"""How long before its issue a certificate becomes valid."""
PublicKey = Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{64}$")]

_URI_PATTERN = re.compile(r"urn:ringvet:v1:(\w+):([0-9a-f]{64}):(.+)")
_REPLICA_NAME_PATTERN = re.compile(r"[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?")
_UNSAFE_CATEGORIES = frozenset({"Cc", "Cf", "Cs", "Zl", "Zp"})
_DECODING_ERRORS = (
    ValueError,
    TypeError,
    UnsupportedAlgorithm,
    x509.DuplicateExtension,
    x509.ExtensionNotFound,
    x509.InvalidVersion,
    x509.UnsupportedGeneralNameType,
)


class InvalidCertificateError(RingvetError):
    """A certificate is malformed or was not issued by the consortium."""


class InvalidNameError(RingvetError, ValueError):
    """A member's name is unusable."""


class Role(StrEnum):
    BANK = "bank"
    REPLICA = "replica"
    OPERATOR = "operator"
    AUDITOR = "auditor"


class Identity(Document):
    name: str
    role: Role
    public_key: PublicKey
    """The Ed25519 key that verifies the member's statements."""
    fingerprint: str
    """SHA-256 of the member's certificate."""
    generation: int = 0
    """The Unix time of issue, or more to exceed that of the member's last certificate."""
    expiry_unix_seconds: int = 0
    request_unix_microseconds: int = Field(default=0, exclude_if=lambda item: not item)
    """When the member generated the keys. 0 for a request of 0.3.0 or earlier."""

    @property
    def sort_key(self) -> tuple[int, int]:
        """Orders one member's certificates by request, so the order of issue only breaks ties."""
        return self.request_unix_microseconds, self.generation

    def is_newer_than(self, other: "Identity") -> bool:
        """Return whether this certificate supersedes other, which names the same member."""
        is_same_member = (self.name, self.role) == (other.name, other.role)
        return is_same_member and self.sort_key > other.sort_key

    def has_same_key(self, other: "Identity") -> bool:
        """Each copy of the authority issues its own certificate for one request."""
        return (self.name, self.role, self.public_key) == (other.name, other.role, other.public_key)

    def renews(self, other: "Identity") -> bool:
        """Return whether this certificate replaces other without an operator's command.

        A command needs a running ring and a valid operator. Neither exists once the certificates
        have expired, or once the operators or a majority of the replicas lack the ledger's keys.
        """
        is_issued_after_expiry = self.generation >= other.expiry_unix_seconds
        is_required_for_commands = self.role in (Role.REPLICA, Role.OPERATOR)
        return self.is_newer_than(other) and (is_required_for_commands or is_issued_after_expiry)


def validate_name(name: str, role: Role) -> None:
    """Raise InvalidNameError unless name is safe as a directory name and in a terminal."""
    if role is Role.REPLICA and not _REPLICA_NAME_PATTERN.fullmatch(name):
        problem = "must be a DNS label: lowercase letters, digits and inner hyphens"
    elif any(char in "/\\" or unicodedata.category(char) in _UNSAFE_CATEGORIES for char in name):
        problem = "must not contain slashes, control characters or invisible characters"
    elif not 0 < len(name.encode()) <= MAX_NAME_BYTES:
        problem = f"must have 1 to {MAX_NAME_BYTES} bytes in UTF-8"
    elif name.startswith(".") or name != name.strip():
        problem = "must not start with a dot, nor start or end with a space"
    else:
        return
    raise InvalidNameError(f"the {role} name {name!r} {problem}")


def format_identity_uri(name: str, role: Role, public_key: str) -> str:
    return f"urn:ringvet:v1:{role}:{public_key}:{quote(name, safe='')}"


def load_certificates(pem: str) -> list[x509.Certificate]:
    """Return the certificates in pem: a member's own first, then its intermediate authority."""
    try:
        return x509.load_pem_x509_certificates(pem.encode())
    except _DECODING_ERRORS as error:
        raise InvalidCertificateError("the certificate is not valid PEM-encoded X.509") from error


def compute_fingerprint(pem: str) -> str:
    """Return the SHA-256 digest of the first certificate in pem."""
    return load_certificates(pem)[0].fingerprint(SHA256()).hex()


def parse_certificate(pem: str) -> Identity:
    """Return the identity that pem claims. Call only if TLS or the ledger has verified pem."""
    certificate = load_certificates(pem)[0]
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        (uri,) = names.get_values_for_type(x509.UniformResourceIdentifier)
        if not (match := _URI_PATTERN.fullmatch(uri)):
            raise ValueError(f"unknown URI name {uri!r}")
        role, name = Role(match[1]), unquote(match[3], errors="strict")
        validate_name(name, role)
        generation = _read_generation(certificate)
        qualifiers = certificate.subject.get_attributes_for_oid(NameOID.DN_QUALIFIER)
        request_unix_microseconds = int(qualifiers[0].value) if qualifiers else 0
    except _DECODING_ERRORS as error:
        raise InvalidCertificateError(f"the certificate names no member: {error}") from error
    return Identity(
        name=name,
        role=role,
        public_key=match[2],
        fingerprint=certificate.fingerprint(SHA256()).hex(),
        generation=generation,
        expiry_unix_seconds=int(certificate.not_valid_after_utc.timestamp()),
        request_unix_microseconds=request_unix_microseconds,
    )


def read_announced_address(pem: str) -> str | None:
    """Return the HOST:PORT in the certificate of a replica that was added or has moved."""
    attributes = load_certificates(pem)[0].subject.get_attributes_for_oid(NameOID.STREET_ADDRESS)
    return str(attributes[0].value) if attributes else None


def _read_generation(certificate: x509.Certificate) -> int:
    """A certificate that was issued before generations existed has its time of issue."""
    if qualifiers := certificate.subject.get_attributes_for_oid(NameOID.GENERATION_QUALIFIER):
        return int(qualifiers[0].value)
    return int(certificate.not_valid_before_utc.timestamp() + MAX_CLOCK_SKEW.total_seconds())


def verify_certificate(pem: str, root_pem: str) -> Identity:
    """Return the identity in pem if root_pem issued it.

    Expiry is left to TLS, so that a ledger stays verifiable after its certificates expire.
    """
    identity = parse_certificate(pem)
    subject = f"the certificate of {identity.role} {identity.name!r}"
    chain = [*load_certificates(pem), load_certificates(root_pem)[0]]
    expected_length = 3 if identity.role is Role.REPLICA else 2
    if not len(chain) == len(set(chain)) == expected_length:
        raise InvalidCertificateError(
            f"{subject} needs a chain of {expected_length} distinct certificates, root included"
        )
    try:
        for certificate, issuer in pairwise(chain):
            certificate.verify_directly_issued_by(issuer)
            if not issuer.extensions.get_extension_for_class(x509.BasicConstraints).value.ca:
                raise ValueError("the issuer is not a certificate authority")
    except (InvalidSignature, *_DECODING_ERRORS) as error:
        raise InvalidCertificateError(
            f"{subject} was not issued by this consortium's root certificate"
        ) from error
    return identity
