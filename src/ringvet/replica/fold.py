"""Everything that a replica derives from the ledger alone."""

from ringvet.protocol.commands import RotateKey
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry, apply_entry, validate_entry
from ringvet.protocol.records import CertificateRenewed, CommandApplied
from ringvet.protocol.state import Attempt, RingState
from ringvet.replica.counters import LedgerCounters
from ringvet.replica.history import EvidenceLog
from ringvet.replica.object_index import ObjectIndex


class ReplicaFold:
    """A restart loads this from a snapshot, so no observer of RingLog sees the older entries."""

    def __init__(self) -> None:
        self.state: RingState | None = None
        self.last_entry: LedgerEntry | None = None
        self.evidence = EvidenceLog()
        self.objects = ObjectIndex()
        self.counters = LedgerCounters()
        self.replica_certificates: list[str] = []
        """Those that have replaced a certificate of the charter."""

    @property
    def length(self) -> int:
        return self.state.length if self.state else 0

    def validate_stored_entry(self, entry: LedgerEntry) -> RingState:
        """Like validate_entry, but trust the signatures of an entry from this replica's disk."""
        if self.state and entry.previous_hash == self.state.head_hash:
            return self.state
        return validate_entry(self.state, entry)

    def apply_entry(self, state: RingState, entry: LedgerEntry) -> Attempt | None:
        """Apply a validated entry, and return the attempt that it sealed, seated or decided."""
        record = entry.record
        attempt = state.find_attempt(record)
        apply_entry(state, entry)
        self.state, self.last_entry = state, entry
        self.evidence.observe(state, record, attempt)
        self.objects.observe_record(state, record, attempt)
        self.counters.count_entry(entry, attempt)
        change = record.command.action if isinstance(record, CommandApplied) else record
        if (
            isinstance(change, RotateKey | CertificateRenewed)
            and parse_certificate(change.certificate).role is Role.REPLICA
        ):
            self.replica_certificates.append(change.certificate)
        return attempt
