"""The certificates of the replicas that a member knows. TLS accepts only each one's newest key.

The certificates are signed and ordered, so they can be taken from anyone. A key is as old as its
first certificate, so a later one cannot bring it back.
The same holds for the set of replicas, and for the addresses that certificates announce.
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
    read_announced_address,
    verify_certificate,
)
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.storage.files import DiskFullError, create_directory, write_atomically

logger = structlog.get_logger()


class CertificateList(Document):
    certificates: Annotated[Items[Certificate], Field(max_length=1024)]
    replica_set: ReplicaSet = Field(default=ReplicaSet(), exclude_if=lambda item: not item.revision)


class ReplicaRoster:
    """Stored at path, in the kit, so that it outlives the loss of a state directory.

    If the kit is read-only, it is stored at fallback_path.
    """

    def __init__(
        self, path: Path, root_pem: str, own_certificate_pem: str, fallback_path: Path | None = None
    ) -> None:
        self.changes = ChangeNotifier()
        self.identities: dict[str, Identity] = {}
        self.certificates: dict[str, str] = {}
        """For each replica, the newest certificate of its newest key."""
        self.addresses: dict[str, str] = {}
        """For each replica that was added or has moved, the newest address that it announced."""
        self.replica_set = ReplicaSet()
        self._known_pems: dict[Identity, str] = {}
        self._leaf_pems: dict[str, str] = {}
        self._paths, self._root_pem = list(filter(None, (path, fallback_path))), root_pem
        self._merge_files()
        self._merge([own_certificate_pem])

    def add_certificates(self, certificates: Iterable[str]) -> None:
        """Keep those of certificates that are a replica's and genuine."""
        if self._merge(certificates):
            self._store_change()

    def adopt_replica_set(self, replica_set: ReplicaSet) -> None:
        """Keep replica_set if it is newer and genuine. Pass only one that is already in force."""
        if self._merge_replica_set(replica_set):
            self._store_change()

    def merge_roster(self, data: bytes) -> None:
        """Keep what is newer and genuine in data, the to_bytes() of another roster."""
        roster = CertificateList.model_validate_json(data)
        self.adopt_replica_set(roster.replica_set)
        self.add_certificates(roster.certificates)

    def detach_files(self) -> None:
        """Keep later changes in memory only, so that no method waits for a disk."""
        self._paths = []

    def is_removed(self, name: str) -> bool:
        return self.replica_set.revision > 0 and name not in self.replica_set.names

    def list_current_identities(self) -> list[Identity]:
        return [item for name, item in self.identities.items() if not self.is_removed(name)]

    def _store_change(self) -> None:
        self.changes.notify()
        self._merge_files()  # Another command may share the kit.
        for path in self._paths:
            try:
                create_directory(path.parent, 0o700)
                write_atomically(path, self.to_bytes())
                return
            except (OSError, DiskFullError) as error:
                if path == self._paths[-1]:
                    logger.warning("roster_not_stored", path=str(path), error=str(error))

    def is_superseded(self, identity: Identity) -> bool:
        newest = self.identities.get(identity.name)
        if newest is None or identity.role is not Role.REPLICA:
            return False
        return self._get_key_generation(identity) < self._get_key_generation(newest)

    def _get_key_generation(self, identity: Identity) -> tuple[int, int]:
        """Return the sort_key of the first known certificate with the key of identity."""
        certified = filter(identity.has_same_key, (identity, *self._known_pems))
        return min(item.sort_key for item in certified)

    def find_signer_certificate(self, entry: LedgerEntry) -> str | None:
        for identity, pem in self._known_pems.items():
            if identity.name == entry.signer and entry.is_signed_by(identity.public_key):
                return pem
        return None

    def get_trust_anchor(self, replica: str | None) -> str:
        """Return the certificates of replica's newest key without their issuer, else the root."""
        return self._leaf_pems.get(replica or "", self._root_pem)

    def get_trusted_pem(self) -> bytes:
        """Return etcd's trusted-ca-file, which changes with the voters and their keys."""
        names = self.replica_set.voter_names or self._leaf_pems
        return "".join(
            pem for name, pem in sorted(self._leaf_pems.items()) if name in names
        ).encode()

    def to_bytes(self) -> bytes:
        certificates = tuple(self._known_pems.values())
        return CertificateList(certificates=certificates, replica_set=self.replica_set).to_bytes()

    def _merge_files(self) -> None:
        for path in self._paths:
            try:
                stored = CertificateList.model_validate_json(path.read_bytes())
                self._merge(stored.certificates)
                self._merge_replica_set(stored.replica_set)
            except FileNotFoundError:
                pass
            except (OSError, ValidationError):
                logger.warning("roster_damaged", path=str(path))  # The replicas send it again.

    def _merge_replica_set(self, replica_set: ReplicaSet) -> bool:
        """Return whether the roster changed."""
        if replica_set.revision <= self.replica_set.revision:
            return False
        if not replica_set.is_signed_by_root(self._root_pem):
            logger.warning("replica_set_ignored", revision=replica_set.revision)
            return False
        self._merge(replica_set.certificates)
        self.replica_set = replica_set
        return True

    def _merge(self, certificates: Iterable[str]) -> bool:
        """Return whether the roster changed."""
        known_count = len(self._known_pems)
        for pem in certificates:
            try:
                identity = parse_certificate(pem)
                if identity.role is not Role.REPLICA or identity in self._known_pems:
                    continue
                verify_certificate(pem, self._root_pem)
            except InvalidCertificateError as error:
                logger.warning("certificate_ignored", error=str(error))
                continue
            self._known_pems[identity] = pem
            self._select_newest_key(identity.name)
        return len(self._known_pems) > known_count

    def _select_newest_key(self, name: str) -> None:
        identities = [item for item in self._known_pems if item.name == name]
        newest = max(identities, key=self._get_key_generation)
        current = sorted(filter(newest.has_same_key, identities), key=lambda item: item.sort_key)
        pems = [self._known_pems[item] for item in current]
        self.identities[name], self.certificates[name] = current[-1], pems[-1]
        leaves = (load_certificates(pem)[0].public_bytes(Encoding.PEM) for pem in pems)
        self._leaf_pems[name] = b"".join(leaves).decode()
        for identity in sorted(identities, key=self._get_key_generation):
            if address := read_announced_address(self._known_pems[identity]):
                self.addresses[name] = address
