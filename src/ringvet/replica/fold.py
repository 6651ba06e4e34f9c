"""Everything that a replica derives from the ledger alone."""

import asyncio
from copy import deepcopy

from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, RotateKey, WithdrawBanks
from ringvet.protocol.decisions import is_split_review
from ringvet.protocol.identity import Role, parse_certificate
from ringvet.protocol.ledger import LedgerEntry, apply_entry, validate_entry
from ringvet.protocol.records import (
    CertificateRenewed,
    CheckpointsFlagged,
    CommandApplied,
    Record,
    ReviewConcluded,
    RunStarted,
)
from ringvet.protocol.state import Attempt, RingState
from ringvet.replica.counters import LedgerCounters
from ringvet.replica.history import EvidenceLog, Rewind
from ringvet.replica.object_index import ObjectIndex


def is_flag(state: RingState, record: Record) -> bool:
    """Return whether record rolls state back. Call before record is applied."""
    if isinstance(record, CommandApplied):
        return isinstance(record.command.action, FlagCheckpoint | FlagBanks | WithdrawBanks)
    if isinstance(record, ReviewConcluded):
        return record.confirmed
    return isinstance(record, CheckpointsFlagged) or is_split_review(state, record)


def _apply_flag_to_copy(state: RingState, entry: LedgerEntry) -> RingState:
    """The archive of state must be a copy already."""
    # A flag may close these but does not modify them, and running tasks compare them by identity.
    shared: dict[int, object] = {
        id(item): item for item in (state.attempt, state.audit, state.expert_review)
    }
    new_state = deepcopy(state, shared | {id(state.archive): state.archive})
    apply_entry(new_state, entry)
    return new_state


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
        attempt = state.find_attempt(entry.record)
        apply_entry(state, entry)
        self._index_entry(state, entry, attempt)
        return attempt

    async def apply_flag(self, state: RingState, entry: LedgerEntry) -> Attempt | None:
        """Like apply_entry, but the pass over what the flag undoes is in a thread.

        Apply no other entry meanwhile. Until this returns, state is as before the flag.
        """
        attempt = state.find_attempt(entry.record)
        old_state = state.model_copy(update={"archive": deepcopy(state.archive)})
        new_state = await asyncio.to_thread(_apply_flag_to_copy, old_state, entry)
        rewind = await asyncio.to_thread(self.evidence.plan_rewind, new_state.tip.id)
        vars(state).pop("active_names", None)
        vars(state).update(vars(new_state))  # In place, because running tasks hold state.
        self._index_entry(state, entry, attempt, rewind)
        return attempt

    def _index_entry(
        self,
        state: RingState,
        entry: LedgerEntry,
        attempt: Attempt | None,
        rewind: Rewind | None = None,
    ) -> None:
        record = entry.record
        self.state, self.last_entry = state, entry
        self.evidence.observe(state, record, attempt, rewind)
        self.objects.observe_record(state, record, attempt)
        self.counters.count_entry(entry, attempt)
        change = record.command.action if isinstance(record, CommandApplied) else record
        if (
            isinstance(change, RotateKey | CertificateRenewed)
            and parse_certificate(change.certificate).role is Role.REPLICA
        ):
            self.replica_certificates.append(change.certificate)
        elif isinstance(record, RunStarted) and record.leader_certificate:
            self.replica_certificates.append(record.leader_certificate)
