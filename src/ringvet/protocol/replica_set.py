"""A ring's replicas, once they differ from the charter's."""

from typing import Annotated, Literal

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from pydantic import Field, NonNegativeInt, StringConstraints

from ringvet.protocol.document import Document, Items
from ringvet.protocol.identity import load_certificates
from ringvet.protocol.statements import Name

MIN_VOTER_COUNT = 2
MAX_REPLICA_COUNT = 16
MAX_REMOVED_COUNT = 1024
ReplicaCertificate = Annotated[str, StringConstraints(max_length=4096)]


class ReplicaSet(Document):
    """Signed with the root key, so members can take it from anyone. Revision 0 is the charter's."""

    revision: NonNegativeInt = 0
    """The Unix time in milliseconds, or more to exceed the previous set's."""
    cluster_revision: NonNegativeInt = 0
    """The revision that last changed voter_names. Each has its own etcd cluster."""
    voter_names: Annotated[Items[Name], Field(max_length=MAX_REPLICA_COUNT)] = ()
    joining_names: Annotated[Items[Name], Field(max_length=MAX_REPLICA_COUNT)] = ()
    """The replicas that copy the ledger and the objects, and count in no quorum."""
    removed_names: Annotated[Items[Name], Field(max_length=MAX_REMOVED_COUNT)] = Field(
        default=(), exclude_if=lambda item: not item
    )
    """Every replica that was ever removed. A restored ledger may lack their admission."""
    certificates: Annotated[Items[ReplicaCertificate], Field(max_length=MAX_REPLICA_COUNT)] = ()
    """One for each of names, in that order."""
    signature: Annotated[str, StringConstraints(pattern=r"^([0-9a-f]{2}){0,128}$")] = ""

    @property
    def names(self) -> tuple[str, ...]:
        return self.voter_names + self.joining_names

    def get_payload(self) -> bytes:
        return b"ringvet.ReplicaSet\n" + self.to_bytes(exclude={"signature"})

    def is_signed_by_root(self, root_pem: str) -> bool:
        key = load_certificates(root_pem)[0].public_key()
        assert isinstance(key, ec.EllipticCurvePublicKey)
        try:
            key.verify(bytes.fromhex(self.signature), self.get_payload(), ec.ECDSA(SHA256()))
        except InvalidSignature:
            return False
        return True

    def ends_cluster_of(self, other: "ReplicaSet") -> bool:
        """Return whether this set is later than other, and needs a new etcd cluster."""
        return self.revision > other.revision and self.cluster_revision != other.cluster_revision


CHARTER_REPLICA_SET = ReplicaSet()


class ChangeReplicas(Document):
    """An operator's action that admits, promotes or removes one replica."""

    type: Literal["change_replicas"] = "change_replicas"
    previous_revision: NonNegativeInt
    replica_set: ReplicaSet


class ReplicasRestored(Document):
    """The replicas that run, recorded in a restored ledger that predates their change."""

    type: Literal["replicas_restored"] = "replicas_restored"
    replica_set: ReplicaSet
    leader_certificate: ReplicaCertificate
    """Of the entry's signer, whom that ledger may not know."""
