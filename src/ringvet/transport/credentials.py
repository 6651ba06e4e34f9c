"""A member's private keys and certificates, as stored in its kit directory."""

import re
import stat
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from ringvet.errors import RingvetError
from ringvet.protocol.identity import Identity, InvalidCertificateError, verify_certificate
from ringvet.transport.roster import ReplicaRoster

# One file holds the TLS key, the signing key and the certificate chain, in that order, so that a
# single rename rotates all three. etcd reads the first key and every certificate from it.
IDENTITY_FILE = "identity.pem"
ROOT_FILE = "root.pem"
ROSTER_FILE = "replica-certificates.json"
_MOUNTED_SECRET_MODE = 0o440
"""Kubernetes grants access to a Secret through its group. No usual umask produces this mode."""


class KitError(RingvetError):
    """A kit is missing, incomplete or readable by other users."""


def read_kit_file(path: Path, *, is_private: bool = False) -> bytes:
    """Return the content of path. A private file is for its owner alone, or has mode 440."""
    try:
        mode = stat.S_IMODE(path.stat().st_mode)
    except FileNotFoundError:
        raise KitError(
            f"{path} does not exist. Check kit_directory, or run `ringvet enrol install`."
        ) from None
    if is_private and mode & (stat.S_IRWXG | stat.S_IRWXO) and mode != _MOUNTED_SECRET_MODE:
        raise KitError(
            f"{path} is open to other users (mode {mode:o}). Run `chmod 600 {path}`, "
            "or mount it with mode 0440."
        )
    return path.read_bytes()


def find_pem_blocks(data: bytes, label: str) -> list[bytes]:
    pattern = f"-----BEGIN {label}-----.+?-----END {label}-----\n"
    return re.findall(pattern.encode(), data, re.DOTALL)


@dataclass(frozen=True)
class Credentials:
    directory: Path
    identity: Identity
    certificate_pem: str
    """The member's certificate, followed for a replica by the replica authority's."""
    root_pem: str
    tls_key_pem: bytes = field(repr=False)
    signing_key: Ed25519PrivateKey = field(repr=False)
    roster: ReplicaRoster = field(repr=False)

    @classmethod
    def load(cls, directory: Path, state_directory: Path | None = None) -> Self:
        path = directory / IDENTITY_FILE
        data = read_kit_file(path, is_private=True)
        root_pem = read_kit_file(directory / ROOT_FILE).decode(errors="replace")
        try:
            certificate_pem = b"".join(find_pem_blocks(data, "CERTIFICATE")).decode()
            identity = verify_certificate(certificate_pem, root_pem)
            tls_key_pem, signing_key_pem = find_pem_blocks(data, "PRIVATE KEY")
            signing_key = load_pem_private_key(signing_key_pem, password=None)
        except (InvalidCertificateError, ValueError) as error:
            raise KitError(f"{path} is damaged or does not match {ROOT_FILE}: {error}") from error
        if (
            not isinstance(signing_key, Ed25519PrivateKey)
            or signing_key.public_key().public_bytes_raw().hex() != identity.public_key
        ):
            raise KitError(f"{path}: the signing key does not match the certificate")
        fallback_path = state_directory and state_directory / ROSTER_FILE
        roster = ReplicaRoster(directory / ROSTER_FILE, root_pem, certificate_pem, fallback_path)
        return cls(directory, identity, certificate_pem, root_pem, tls_key_pem, signing_key, roster)

    @property
    def identity_path(self) -> Path:
        """The file that etcd takes as both its certificate file and its key file."""
        return self.directory / IDENTITY_FILE

    def sign(self, data: bytes) -> bytes:
        return self.signing_key.sign(data)
