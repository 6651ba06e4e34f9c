"""The consortium's certificate authority, which also holds the end-layer seed."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from ringvet.archive.cipher import KEY_BYTES
from ringvet.consortium.config import ReplicaAddress, split_address
from ringvet.consortium.documents import (
    ARCHIVE_KEY_INFO,
    SEED_CIPHER,
    SEED_CIPHER_INFO,
    EnrolmentError,
    Grant,
    SigningRequest,
    is_beyond_clock_skew,
)
from ringvet.consortium.issuer import Issuer, create_builder
from ringvet.consortium.kits import SEED_BYTES, SEED_FILE, load_end_layer_seed
from ringvet.protocol.identity import MAX_CLOCK_SKEW, Role, format_identity_uri
from ringvet.protocol.records import Charter
from ringvet.protocol.replica_set import CHARTER_REPLICA_SET, ReplicaSet
from ringvet.storage.files import PRIVATE_FILE_MODE, create_directory, write_atomically
from ringvet.transport.channels import get_tls_name

AUTHORITY_DIRECTORY = Path("authority")
DEFAULT_VALIDITY = timedelta(days=730)

_MAX_COMMON_NAME_BYTES = 64
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
_ROOT_KEY_FILE = "root-key.pem"
_REPLICA_KEY_FILE = "replica-authority-key.pem"


def _create_member_subject(
    request: SigningRequest, generation: int, announces_address: bool
) -> x509.Name:
    short_name = request.name.encode()[:_MAX_COMMON_NAME_BYTES].decode(errors="ignore")
    attributes = {
        NameOID.COMMON_NAME: short_name,
        NameOID.GENERATION_QUALIFIER: str(generation),
        NameOID.DN_QUALIFIER: str(request.unix_microseconds),
    }
    if announces_address and request.address:
        attributes[NameOID.STREET_ADDRESS] = request.address
    return x509.Name([x509.NameAttribute(oid, value) for oid, value in attributes.items()])


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ip_address(host))
    except ValueError:
        return x509.DNSName(host)


@dataclass(frozen=True)
class Authority:
    root: Issuer
    replica_issuer: Issuer
    end_layer_seed: bytes = field(repr=False)

    @classmethod
    def create(cls) -> Self:
        suffix = secrets.token_hex(4)
        root = Issuer.create(f"ringvet root {suffix}", parent=None)
        replica_issuer = Issuer.create(f"ringvet replicas {suffix}", parent=root)
        return cls(root, replica_issuer, secrets.token_bytes(SEED_BYTES))

    @classmethod
    def load(cls, directory: Path) -> Self:
        if not directory.is_dir():
            raise EnrolmentError(
                f"{directory} does not exist. Certificates are issued in the directory in which "
                "`ringvet consortium init` ran; pass --authority DIRECTORY if it has moved."
            )
        issuers = (Issuer.load(directory / name) for name in (_ROOT_KEY_FILE, _REPLICA_KEY_FILE))
        return cls(next(issuers), next(issuers), load_end_layer_seed(directory))

    def save(self, directory: Path) -> None:
        create_directory(directory, mode=0o700)
        self.root.save(directory / _ROOT_KEY_FILE)
        self.replica_issuer.save(directory / _REPLICA_KEY_FILE)
        write_atomically(directory / SEED_FILE, self.end_layer_seed, PRIVATE_FILE_MODE)

    def derive_archive_key(self) -> bytes:
        """The root key is never rotated, so every grant of a replica holds the same archive key."""
        secret = self.root.key.private_numbers().private_value.to_bytes(32)
        return HKDF(SHA256(), KEY_BYTES, salt=None, info=ARCHIVE_KEY_INFO).derive(secret)

    def issue_certificate(
        self,
        request: SigningRequest,
        validity: timedelta = DEFAULT_VALIDITY,
        last_generation: int = 0,
        announces_address: bool = False,
    ) -> str:
        """Return the PEM chain for request. Only a replica's certificate can serve TLS.

        last_generation is that of the member's previous certificate, which this one supersedes.
        With announces_address, members dial request.address in place of their configured one.
        """
        request.verify_signature()
        if is_beyond_clock_skew(request.unix_microseconds):
            raise EnrolmentError(
                f"the request of {request.name!r} is dated more than {MAX_CLOCK_SKEW.days} day "
                "ahead of this machine's clock. Correct the wrong clock, and ask for a new request."
            )
        now = datetime.now(UTC)
        subject = _create_member_subject(
            request, max(int(now.timestamp()), last_generation + 1), announces_address
        )
        uri = format_identity_uri(request.name, request.role, request.signing_key)
        names: list[x509.GeneralName] = [x509.UniformResourceIdentifier(uri)]
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        issuer, chain_pem = self.root, ""
        if request.address:
            # etcd members verify each other by host, all other clients by the replica's name.
            hosts = [get_tls_name(request.name), get_tls_name(None), *_LOOPBACK_HOSTS]
            hosts.append(split_address(request.address)[0])
            names.extend(map(_create_host_name, dict.fromkeys(hosts)))
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            issuer = self.replica_issuer
            if issuer.certificate.not_valid_after_utc < now + validity:
                issuer = Issuer.certify_key(issuer.key, issuer.certificate.subject, self.root)
            chain_pem = issuer.certificate_pem
        certificate = issuer.sign_certificate(
            create_builder(subject, request.load_tls_key(), validity)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
        )
        return certificate.public_bytes(serialization.Encoding.PEM).decode() + chain_pem

    def sign_replica_set(self, replica_set: ReplicaSet) -> ReplicaSet:
        signature = self.root.key.sign(replica_set.get_payload(), ec.ECDSA(SHA256()))
        return replica_set.model_copy(update={"signature": signature.hex()})

    def create_grant(
        self,
        request: SigningRequest,
        certificate: str,
        replicas: Sequence[ReplicaAddress],
        charter: Charter,
        replica_set: ReplicaSet = CHARTER_REPLICA_SET,
    ) -> Grant:
        def encrypt_secret(role: Role, secret: bytes, info: bytes) -> bytes | None:
            key = X25519PublicKey.from_public_bytes(bytes.fromhex(request.encryption_key))
            return SEED_CIPHER.encrypt(secret, key, info) if request.role is role else None

        archive_key = self.derive_archive_key()
        grant = Grant(
            certificate=certificate,
            root_certificate=self.root.certificate_pem,
            replicas=tuple(replicas),
            settings=charter.settings,
            encrypted_seed=encrypt_secret(Role.BANK, self.end_layer_seed, SEED_CIPHER_INFO),
            encrypted_archive_key=encrypt_secret(Role.REPLICA, archive_key, ARCHIVE_KEY_INFO),
            charter=charter if request.role is Role.REPLICA else None,
            replica_set=replica_set if request.role is Role.REPLICA else CHARTER_REPLICA_SET,
        )
        return grant.sign_with(lambda payload: self.root.key.sign(payload, ec.ECDSA(SHA256())))
