"""What a replica reports about itself. None of it is in the ledger."""

from typing import Self

from ringvet.protocol.archive_status import ArchiveStatus
from ringvet.protocol.document import Document


class Activity(Document):
    """What is awaited, from whom and until when."""

    awaiting: str
    awaiting_from: tuple[str, ...] = ()
    remaining_seconds: float | None = None
    """Time until the deadline, or None if the wait has no deadline."""

    def describe(self) -> str:
        names = ", ".join(self.awaiting_from[:8])
        if len(self.awaiting_from) > 8:
            names += f" and {len(self.awaiting_from) - 8} more"
        source = f" from {names}" if names else ""
        deadline = (
            "" if self.remaining_seconds is None else f" for {self.remaining_seconds:.0f} s more"
        )
        return f"awaiting {self.awaiting}{source}{deadline}"


class ReplicaStatus(Document):
    name: str
    is_leader: bool
    is_ready: bool
    """Whether the replica has caught up with the ledger and the files of the tip."""
    ledger_length: int
    epoch: int = 0
    """The lengths of two ledgers are comparable only within one epoch."""
    connected_banks: tuple[str, ...]
    missing_object_count: int
    """The objects that it lacks and a peer may have."""
    lost_object_count: int = 0
    """The objects that it and every peer lack."""
    lost_checkpoint_ids: tuple[int, ...] = ()
    """The unflagged checkpoints whose delta is one of those."""
    lost_expert_banks: tuple[str, ...] = ()
    """The banks whose expert is one of those."""
    activity: Activity
    duplicate_banks: tuple[str, ...] = ()
    """The banks of which this replica has refused a second process in the last hour."""
    rejected_data_banks: tuple[str, ...] = ()
    """The connected banks that have not loaded their present data file."""
    banks_without_rows: tuple[str, ...] = ()
    """The connected banks that cannot vote on turns and releases."""
    banks_without_legitimate_rows: tuple[str, ...] = ()
    """The connected banks that cannot vote on experts."""
    ledger_version: int = 0
    """The newest that the replica's release can fold, or 0 while it starts."""
    outdated_banks: tuple[str, ...] = ()
    """The connected banks whose release supports only an older one."""
    is_requeue_due: bool = False
    """Whether the leader is about to queue an owed turn of a bank that has returned."""
    audit_activity: Activity | None = None
    """What the leader awaits for the open release."""
    archive: ArchiveStatus | None = None
    """None without [archive]."""

    @classmethod
    def create_waiting(cls, name: str, reason: str) -> Self:
        """Return a status that says only what the replica awaits."""
        return cls(
            name=name,
            is_leader=False,
            is_ready=False,
            ledger_length=0,
            connected_banks=(),
            missing_object_count=0,
            activity=Activity(awaiting=reason),
        )

    def is_healthy(self) -> bool:
        """Return whether the replica is ready, and has no object left to copy from its peers."""
        return self.is_ready and not self.missing_object_count
