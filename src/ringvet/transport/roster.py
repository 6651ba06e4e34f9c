"""The newest certificate of each replica that a member knows. TLS accepts no other one.

The authority signs and orders the certificates, so they can be taken from anyone, and a member
that has seen a newer one never returns to an older one. See journal/key-rotation.md.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import structlog
from cryptography.hazmat.primitives.serialization import Encoding
from pydantic import Field, ValidationError

from ringvet.concurrency import ChangeNotifier
from ringvet.protocol.commands import Certificate
from ringvet.protocol.document import Document, Items
from ringvet.protocol.identity import (
    Identity,
    InvalidCertificateError,
    Role,
    load_certificates,
    parse_certificate,
    verify_certificate,
)
from ringvet.storage.files import DiskFullError, write_atomically

logger = structlog.get_logger()


class CertificateList(Document):
    certificates: Annotated[Items[Certificate], Field(max_length=64)]


class ReplicaRoster:
    """Stored in the kit, so that it outlives the loss of a state directory."""

    def __init__(self, path: Path, root_pem: str, own_certificate_pem: str) -> None:
        self.changes = ChangeNotifier()
        self.identities: dict[str, Identity] = {}
        self.certificates: dict[str, str] = {}
        self._leaf_pems: dict[str, str] = {}
        self._path, self._root_pem = path, root_pem
        self._merge([*self._read_file(), own_certificate_pem])

    def add_certificates(self, certificates: Iterable[str]) -> None:
        """Keep those of certificates that are a replica's, genuine and newer than the known one."""
        if not self._merge(certificates):
            return
        self.changes.notify()
        self._merge(self._read_file())  # Another command may share the kit.
        try:
            write_atomically(self._path, self.to_bytes())
        except (OSError, DiskFullError) as error:
            logger.warning("roster_not_stored", path=str(self._path), error=str(error))

    def is_superseded(self, identity: Identity) -> bool:
        newest = self.identities.get(identity.name)
        return newest is not None and newest.is_newer_than(identity)

    def get_trust_anchor(self, replica: str | None) -> str:
        """Return the certificate of replica without its issuer, or the root if none is known."""
        return self._leaf_pems.get(replica or "", self._root_pem)

    def get_trusted_pem(self) -> bytes:
        """Return the content of etcd's trusted-ca-file. It changes when a key is rotated."""
        return "".join(pem for _, pem in sorted(self._leaf_pems.items())).encode()

    def to_bytes(self) -> bytes:
        return CertificateList(certificates=tuple(self.certificates.values())).to_bytes()

    def _read_file(self) -> tuple[str, ...]:
        try:
            return CertificateList.model_validate_json(self._path.read_bytes()).certificates
        except FileNotFoundError:
            return ()
        except (OSError, ValidationError):
            logger.warning("roster_damaged", path=str(self._path))  # The replicas send it again.
            return ()

    def _merge(self, certificates: Iterable[str]) -> bool:
        """Return whether the roster changed."""
        has_changed = False
        for pem in certificates:
            try:
                identity = parse_certificate(pem)
                known = self.identities.get(identity.name)
                if identity.role is not Role.REPLICA or (
                    known and not identity.is_newer_than(known)
                ):
                    continue
                verify_certificate(pem, self._root_pem)
            except InvalidCertificateError as error:
                logger.warning("certificate_ignored", error=str(error))
                continue
            name, leaf, has_changed = identity.name, load_certificates(pem)[0], True
            self.identities[name], self.certificates[name] = identity, pem
            self._leaf_pems[name] = leaf.public_bytes(Encoding.PEM).decode()
        return has_changed
