"""A key that signs certificates: the root, or the intermediate authority of the replicas."""

from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.x509.oid import NameOID

from ringvet.consortium.documents import (
    TLS_CURVE,
    EnrolmentError,
)
from ringvet.consortium.kits import encode_private_key
from ringvet.protocol.identity import MAX_CLOCK_SKEW
from ringvet.storage.files import PRIVATE_FILE_MODE, write_atomically
from ringvet.transport.credentials import read_kit_file

_AUTHORITY_VALIDITY = timedelta(days=7300)
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    key_cert_sign=True,
    crl_sign=True,
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    encipher_only=False,
    decipher_only=False,
)


def create_builder(
    subject: x509.Name, key: ec.EllipticCurvePublicKey, validity: timedelta
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return x509.CertificateBuilder(
        subject_name=subject,
        public_key=key,
        serial_number=x509.random_serial_number(),
        not_valid_before=now - MAX_CLOCK_SKEW,
        not_valid_after=now + validity,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)


@dataclass(frozen=True)
class Issuer:
    key: ec.EllipticCurvePrivateKey = field(repr=False)
    certificate: x509.Certificate

    @classmethod
    def create(cls, common_name: str, parent: "Issuer | None") -> Self:
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
        return cls.certify_key(ec.generate_private_key(TLS_CURVE), subject, parent)

    @classmethod
    def certify_key(
        cls, key: ec.EllipticCurvePrivateKey, subject: x509.Name, parent: "Issuer | None"
    ) -> Self:
        constraints = x509.BasicConstraints(ca=True, path_length=0 if parent else 1)
        builder = (
            create_builder(subject, key.public_key(), _AUTHORITY_VALIDITY)
            .add_extension(constraints, critical=True)
            .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        )
        if parent:
            return cls(key, parent.sign_certificate(builder))
        return cls(key, builder.issuer_name(subject).sign(key, SHA256()))

    @classmethod
    def load(cls, path: Path) -> Self:
        data = read_kit_file(path, is_private=True)
        try:
            key = serialization.load_pem_private_key(data, password=None)
            if not isinstance(key, ec.EllipticCurvePrivateKey):
                raise ValueError("the key is not an elliptic-curve key")
            return cls(key, x509.load_pem_x509_certificate(data))
        except ValueError as error:
            raise EnrolmentError(f"{path} is damaged. Restore it from a backup.") from error

    @property
    def certificate_pem(self) -> str:
        return self.certificate.public_bytes(serialization.Encoding.PEM).decode()

    def save(self, path: Path) -> None:
        data = encode_private_key(self.key) + self.certificate_pem.encode()
        write_atomically(path, data, PRIVATE_FILE_MODE)

    def sign_certificate(self, builder: x509.CertificateBuilder) -> x509.Certificate:
        key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        builder = builder.issuer_name(self.certificate.subject)
        return builder.add_extension(key_id, critical=False).sign(self.key, SHA256())
