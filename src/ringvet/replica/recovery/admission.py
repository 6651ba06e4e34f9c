"""When a replica's etcd member may start. Pure functions; see journal/etcd-recovery.md.

Raft assumes that a member remembers what it acknowledged. No member can tell from its own disk
whether that holds, so every start needs one of these proofs:

1. The other members commit a write without it. A majority then holds everything committed.
2. Every replica is present, so the best log holds everything committed.
3. A majority is present, and their best log holds the newest entry that the banks have seen.
"""

from collections.abc import Sequence
from enum import Enum, auto

from ringvet.protocol.document import Document
from ringvet.replica.recovery.layout import Epoch
from ringvet.replica.recovery.witnesses import Sighting, WitnessSummary
from ringvet.storage.etcd_client import Term
from ringvet.storage.etcd_wal import LogPosition

MAX_LISTED_NAME_COUNT = 5
FOUNDING_TERM = 1
"""The Raft term of the entries that every member writes by itself, before any election."""
RECOVERY_HINT = "`ringvet replica recover`"


class PeerStatus(Document):
    """What replicas tell each other outside etcd, several times a second."""

    name: str
    public_key: str
    epoch: Epoch
    ledger_length: int
    """The number of committed entries in the replica's local log."""
    witnessed_length: int = 0
    is_member_running: bool = False
    is_member_failing: bool = False
    """The member exits soon after each start, so no peer should wait for it."""
    has_quorum: bool = False
    position: LogPosition | None = None
    """The end of the member's Raft log, read since it last had a quorum."""
    term: Term | None = None
    reachable_peers: tuple[str, ...] = ()


class Start(Enum):
    JOIN = auto()
    """Prove the peers' quorum with a write, then start empty and copy their log."""
    RESUME = auto()
    """Start with whatever the disk holds."""
    BOOTSTRAP = auto()
    """No member has seen an election: found a new etcd cluster."""


def format_names(names: Sequence[str]) -> str:
    hidden_count = len(names) - MAX_LISTED_NAME_COUNT
    suffix = f" and {hidden_count} more" if hidden_count > 0 else ""
    return ", ".join(names[:MAX_LISTED_NAME_COUNT]) + suffix


def describe_missing_entries(
    length: int, required_length: int, holder: str, absent_replicas: Sequence[str]
) -> str:
    source = format_names(absent_replicas) or "a restored backup"
    return (
        f"{source}: {holder} has seen {required_length} ledger entries, but the "
        f"replicas present hold {length}, so a disk is old or empty. If the entries are lost for "
        f"good, run {RECOVERY_HINT} to continue without them"
    )


def describe_conflict(sighting: Sighting) -> str:
    return (
        f"an operator: {sighting.bank} holds a signed entry {sighting.entry_index} "
        f"that differs from this ledger's. Restore the ledger that contains it, or run "
        f"{RECOVERY_HINT} to continue with this one"
    )


def find_missing_proof(
    present: Sequence[PeerStatus], replica_names: Sequence[str], witnesses: WitnessSummary
) -> str | None:
    """Return what is awaited before the present replicas are known to hold every entry."""
    quorum = len(replica_names) // 2 + 1
    present_names = {status.name for status in present}
    absent = [name for name in replica_names if name not in present_names]
    if len(present) < quorum:
        return (
            f"{quorum - len(present)} of {format_names(absent)}: "
            f"{len(present)} of {len(replica_names)} replicas are up, and {quorum} are required"
        )
    positions = [status.position or LogPosition() for status in present]
    length = max(max(positions).ledger_length, *(status.ledger_length for status in present))
    claims = [(status.witnessed_length, f"a bank of {status.name}") for status in present]
    if newest := witnesses.newest:
        claims.insert(0, (newest.entry_index + 1, newest.bank))
    required_length, holder = max(claims, key=lambda claim: claim[0])
    if required_length > length:
        return describe_missing_entries(length, required_length, holder, absent)

    stored_count = sum(position.raft_index > 0 for position in positions)
    is_complete = not absent and stored_count >= quorum and length > 0
    is_waived = is_complete or any(status.epoch.is_forced for status in present)
    if witnesses.has_majority or (is_waived and witnesses.is_grace_over):
        return None
    silent_count = len(witnesses.silent_banks)
    purpose = "no ledger entry is missing" if length else "this run is new"
    alternative = f", or for {format_names(absent)}" if absent and length else ""
    return (
        f"a majority of the banks to confirm that {purpose}{alternative}: "
        f"{witnesses.bank_count - silent_count} of {witnesses.bank_count} have connected, not "
        f"{format_names(witnesses.silent_banks)}. To continue without them, run {RECOVERY_HINT}"
    )


def decide_start(
    own: PeerStatus,
    peers: Sequence[PeerStatus],
    replica_names: Sequence[str],
    witnesses: WitnessSummary,
) -> Start | str:
    """Return how the stopped member of own may start, or what is awaited.

    peers are the reachable replicas in the same epoch.
    """
    if any(peer.has_quorum for peer in peers):
        return Start.JOIN
    present = [own, *(peer for peer in peers if not peer.is_member_failing)]
    positions = {status.name: status.position for status in present if status.position}
    if unread := [status.name for status in present if status.name not in positions]:
        return f"{format_names(unread)} to read its etcd log"
    if reason := find_missing_proof(present, replica_names, witnesses):
        return reason
    best = max(position[:2] for position in positions.values())
    if best[0] <= FOUNDING_TERM:
        return Start.BOOTSTRAP
    # Fewer than a quorum of the members behind may run, so every election includes a best log.
    behind = sorted(
        (not status.is_member_running, status.name)
        for status in present
        if positions[status.name][:2] < best
    )
    if (True, own.name) not in behind[len(replica_names) // 2 :]:
        return Start.RESUME
    holders = [name for name, position in positions.items() if position[:2] == best]
    return f"{format_names(holders)}, whose etcd log is newer, to form a quorum"
