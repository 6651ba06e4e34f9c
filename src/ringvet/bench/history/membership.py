"""The checker's own reading of certificates and signatures."""

import json
import re
from itertools import pairwise
from typing import Any
from urllib.parse import unquote

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Json = dict[str, Any]


def encode_canonically(document: Json) -> bytes:
    return json.dumps(document, sort_keys=True, separators=(",", ":")).encode()


def load_certificate(pem: str) -> x509.Certificate:
    return x509.load_pem_x509_certificates(pem.encode())[0]


def read_identity(pem: str) -> tuple[str, str, str]:
    """Return the name, the role and the public key that a member's certificate states."""
    extensions = load_certificate(pem).extensions
    names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    (uri,) = names.get_values_for_type(x509.UniformResourceIdentifier)
    ((role, public_key, name),) = re.findall(r"urn:ringvet:v1:(\w+):(\w+):(.+)", uri)
    return unquote(name), role, public_key


class Membership:
    def __init__(self, charter: Json) -> None:
        self.roles: dict[str, str] = {}
        self.inactive_names: frozenset[str] = frozenset()
        self._run_id: str = charter["run_id"]
        self._root = load_certificate(charter["root_certificate"])
        self._public_keys: dict[str, str] = {}
        self.replica_changes: dict[int, list[str]] = {}
        """By ledger index, the voting replicas that follow an entry about replicas."""
        self._seen_certificates: set[str] = set()
        for certificate in charter["certificates"]:
            self.admit(certificate)
        self.replica_changes[0] = self.list_active("replica")

    def apply_replica_set(self, index: int, replica_set: Json) -> None:
        for pem in replica_set["certificates"]:
            if read_identity(pem)[0] not in self.roles:
                self.admit(pem)
        replicas = {name for name, role in self.roles.items() if role == "replica"}
        self.inactive_names = (self.inactive_names | replicas) - set(replica_set["voter_names"])
        self.replica_changes[index] = self.list_active("replica")

    def list_replicas_at(self, index: int) -> list[str]:
        """Return the voting replicas when the entry at index was appended."""
        return self.replica_changes[
            max((item for item in self.replica_changes if item < index), default=0)
        ]

    def admit(self, pem: str) -> None:
        name, role, public_key = read_identity(pem)
        self.roles[name], self._public_keys[name] = role, public_key
        self._seen_certificates.add(pem)

    def list_active(self, role: str) -> list[str]:
        return [name for name in self.roles if self.has_role(name, role)]

    def has_role(self, name: str, role: str) -> bool:
        """Return whether name is an active member with role."""
        return self.roles.get(name) == role and name not in self.inactive_names

    def is_renewal(self, pem: str) -> bool:
        """Return whether pem is a new certificate from the authority for an active member."""
        name, role, _ = read_identity(pem)
        chain = [*x509.load_pem_x509_certificates(pem.encode()), self._root]
        try:
            for certificate, issuer in pairwise(chain):
                certificate.verify_directly_issued_by(issuer)
        except (InvalidSignature, ValueError):
            return False
        return self.has_role(name, role) and pem not in self._seen_certificates

    def is_signed(self, statement: Json, type_name: str, role: str) -> bool:
        """Return whether an active member with role signed statement for this run."""
        signer, record = statement["signer"], statement.get("record", {})
        is_member, public_key = self.has_role(signer, role), self._public_keys.get(signer, "")
        if record.get("type") == "replicas_restored":
            name, _, public_key = read_identity(record["leader_certificate"])
            is_member = name == signer and name in record["replica_set"]["voter_names"]
        if not is_member or statement["run_id"] != self._run_id:
            return False
        if record.get("type") == "certificate_renewed":
            # A leader records its own renewal with the new key.
            name, _, new_key = read_identity(record["certificate"])
            public_key = new_key if name == signer else public_key
        fields = {name: value for name, value in statement.items() if name != "signature"}
        payload = f"ringvet.{type_name}\n".encode() + encode_canonically(fields)
        try:
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
            key.verify(bytes.fromhex(statement["signature"]), payload)
        except InvalidSignature:
            return False
        return True
