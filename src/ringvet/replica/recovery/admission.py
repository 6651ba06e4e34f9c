"""When a replica's etcd member may start. Pure functions.

Raft assumes that a member remembers what it acknowledged. No stopped member can tell from its own
disk whether that holds, so every start needs one of two proofs:

1. The other members commit a write without it. A quorum of them then holds everything committed.
2. Every replica is present and fewer than a quorum have lost data, so the best log holds it all.

A bank can show that an entry is missing, but never that none is.
"""

from collections.abc import Sequence
from enum import Enum, IntEnum, auto

from ringvet.ledger.etcd_client import Term
from ringvet.ledger.etcd_wal import LogPosition
from ringvet.protocol.document import Document
from ringvet.protocol.voting import get_majority
from ringvet.replica.recovery.layout import RecoveryRequest, RequiredHead
from ringvet.replica.recovery.witnesses import WitnessedEntry, WitnessSummary

MAX_LISTED_NAME_COUNT = 5
FOUNDING_TERM = 1
"""The Raft term of the entries that every member writes by itself, before any election."""
NO_LOG = LogPosition()[:2]
RECOVERY_HINT = "`ringvet replica recover`"
EMPTY_LEDGER_REASON = (
    "a restored backup: the requested recovery found no ledger entry. To start the run again "
    "from the initial weights, repeat `ringvet replica recover` with `--allow-empty`"
)


class Severity(IntEnum):
    """The work that a replica could not do as the leader. A higher value is worse."""

    NONE = 0
    NO_EXPERTS = 1
    NO_TURNS = 2
    NO_APPENDS = 3


class PeerStatus(Document):
    """What replicas tell each other outside etcd, several times a second."""

    name: str
    public_key: str = ""
    process_nonce: str = ""
    cluster_revision: int = 0
    """See ReplicaSet. A replica with another one is absent from this etcd cluster."""
    prepared_revision: int = 0
    """The pending set of replicas, once this one holds its entry and every accepted object."""
    epoch: int = 0
    founder_nonces: tuple[str, ...] = ()
    """The processes that were present when an operator forced this epoch."""
    requested_epoch: int | None = None
    """The epoch that an operator has asked this replica to force."""
    recovery_request: RecoveryRequest | None = None
    is_log_abandoned: bool = False
    """The restored ledger contradicts that of epoch, so ledger_length proves nothing about it."""
    is_ledger_restored: bool = False
    """The local log comes from a backup or a repair, and has not been opened since."""
    last_entry_epoch: int | None = None
    """Of the local log. Set only while the member stays stopped for a forced recovery."""
    ledger_length: int = 0
    """The number of committed entries in the replica's local log."""
    first_index: int = 0
    """The entries before it have moved from that log to the archives."""
    snapshot_length: int = 0
    witnessed_length: int = 0
    required_head: RequiredHead | None = None
    """An entry that the replica saw at a peer before its member started, and still lacks."""
    is_member_running: bool = False
    """Also true once the replica has announced the member's start."""
    is_member_failing: bool = False
    is_member_unregistered: bool = False
    """A replacement has removed the member, so only a quorum can add it again."""
    has_quorum: bool = False
    position: LogPosition | None = None
    """The end of the member's Raft log, read since it last had a quorum."""
    position_age_seconds: float = 0.0
    previous_position: LogPosition | None = None
    """The end of the Raft log that a change of voters set aside. See PreviousRaftLog."""
    is_log_discarded: bool = False
    """The replica removed the Raft log when nothing depended on it, so its absence is no loss."""
    term: Term | None = None
    reachable_peers: tuple[str, ...] = ()
    answering_peers: tuple[str, ...] = ()
    """The reachable peers whose replies arrive, and not only their requests."""
    severity: Severity = Severity.NONE
    step_seconds: float | None = None
    """See SpeedComparison."""
    can_write_objects: bool = True
    is_write_failing: bool = False
    """The replica is retrying an append or a claim that etcd has not committed."""


class Start(Enum):
    ANNOUNCE = auto()
    """Report the member as running, then decide again on statuses requested afterwards."""
    JOIN = auto()
    """Prove the peers' quorum with a write, then copy their log under a new member id."""
    RESUME = auto()
    """Start with whatever the disk holds."""
    BOOTSTRAP = auto()
    """No member has seen an election: found a new etcd cluster."""


def format_names(names: Sequence[str]) -> str:
    hidden_count = len(names) - MAX_LISTED_NAME_COUNT
    suffix = f" and {hidden_count} more" if hidden_count > 0 else ""
    return ", ".join(names[:MAX_LISTED_NAME_COUNT]) + suffix


def describe_fork(cause: str) -> str:
    return (
        f"an operator: {cause}. Stop each replica whose ledger you give up, run `ringvet replica "
        f"replace` there and start it again. If the ring still waits, run {RECOVERY_HINT}"
    )


def describe_missing_entries(
    length: int, required_length: int, holder: str, absent_replicas: Sequence[str]
) -> str:
    source = format_names(absent_replicas) or "a restored backup"
    return (
        f"{source}: {holder} has seen {required_length} ledger entries, but the "
        f"replicas present hold {length}, so a disk is old or empty. If no copy of the entries "
        f"is left, run {RECOVERY_HINT} to continue without them"
    )


def describe_conflict(witnessed: WitnessedEntry) -> str:
    return (
        f"an operator: {witnessed.bank} holds a signed entry {witnessed.entry_index} "
        f"that differs from this ledger's. Restore the ledger that contains it, or run "
        f"{RECOVERY_HINT} to continue with this one"
    )


def describe_lost_data(cause: str, length: int) -> str:
    return (
        f"an operator: {cause}, so entries after the {length} that are left may be missing. "
        f"Run {RECOVERY_HINT} to continue without them"
    )


def describe_absence(absent: Sequence[str], replica_count: int) -> str:
    present_count = replica_count - len(absent)
    advice = (
        f". If a replica cannot return, {RECOVERY_HINT} abandons what only it holds"
        if present_count >= get_majority(replica_count)
        else ""
    )
    return (
        f"{format_names(absent)}: {present_count} of {replica_count} replicas are up and have no "
        f"running quorum, so only all {replica_count} can prove that no entry is missing{advice}"
    )


def find_pending_reports(witnesses: WitnessSummary, is_ledger_empty: bool) -> str | None:
    """Return which banks must still get the chance to show an entry that every replica lacks.

    This detects losses beyond what the replicas tolerate. It never replaces their proof.
    """
    silent_count = len(witnesses.silent_banks)
    connected_count = witnesses.bank_count - silent_count
    if is_ledger_empty and connected_count < get_majority(witnesses.bank_count):
        return (
            "a majority of the banks, because a first start and the loss of every disk look the "
            f"same: {connected_count} of {witnesses.bank_count} have "
            f"connected, not {format_names(witnesses.silent_banks)}"
        )
    if silent_count and not witnesses.is_grace_over:
        return f"{format_names(witnesses.silent_banks)} to connect, or heartbeat_timeout_seconds"
    return None


def find_missing_proof(
    present: Sequence[PeerStatus], replica_names: Sequence[str], witnesses: WitnessSummary
) -> str | None:
    """Return what is awaited before the best log in present is known to hold every entry."""
    if absent := [name for name in replica_names if all(item.name != name for item in present)]:
        return describe_absence(absent, len(replica_names))
    positions = {status.name: status.position for status in present if status.position}
    if unread := [name for name in replica_names if name not in positions]:
        return f"{format_names(unread)} to read its etcd log"

    best = max(positions.values())
    stored_length = max(status.ledger_length for status in present)
    length = max(best.ledger_length, stored_length)
    claims = [(status.witnessed_length, f"a bank of {status.name}") for status in present]
    if newest := witnesses.newest:
        claims.insert(0, (newest.entry_index + 1, newest.bank))
    required_length, holder = max(claims, key=lambda claim: claim[0])
    if required_length > length:
        return describe_missing_entries(length, required_length, holder, [])

    lost = sorted(
        status.name
        for status in present
        if not (positions[status.name].raft_index or status.is_log_discarded)
    )
    is_new_run = best.term <= FOUNDING_TERM and not length
    if len(lost) >= get_majority(len(replica_names)) and not is_new_run:
        return describe_lost_data(f"{format_names(lost)} have no etcd log", stored_length)
    return find_pending_reports(witnesses, is_new_run)


def decide_start(
    own: PeerStatus,
    peers: Sequence[PeerStatus],
    replica_names: Sequence[str],
    witnesses: WitnessSummary,
) -> Start | str:
    """Return how the stopped member of own may start, or what is awaited.

    peers are the statuses in the same epoch that were requested since the member stopped or, if
    own.is_member_running, since its start was announced.
    """
    if any(peer.has_quorum for peer in peers):
        return Start.JOIN
    present = [own, *peers]
    if reason := find_missing_proof(present, replica_names, witnesses):
        return reason
    ends = {status.name: status.position[:2] for status in present if status.position}
    best = max(ends.values())
    is_founding = best[0] <= FOUNDING_TERM
    # Fewer than a quorum of the members behind may run, so every election includes a best log.
    # Of two that announce at the same time at least one sees the other, and gives way.
    behind = sorted(
        (status for status in present if ends[status.name] < best and not is_founding),
        key=lambda status: (
            not status.is_member_running,
            status.is_member_running and status is own,
            status.is_member_unregistered,
            status.is_member_failing,
            ends[status.name] == NO_LOG,
            status.name,
        ),
    )
    # An empty member would take the id of its predecessor, which may run on a replaced machine.
    # So it waits to join the members with a log, unless too few of them can run.
    quorum = get_majority(len(replica_names))
    holder_count = sum(ends[item.name] != NO_LOG and not item.is_member_failing for item in present)
    can_join_later = ends[own.name] == NO_LOG and holder_count >= quorum and not is_founding
    if can_join_later or own in behind[quorum - 1 :]:
        holders = sorted(name for name, end in ends.items() if end == best)
        return f"{format_names(holders)}, whose etcd log is newer, to form a quorum"
    if not own.is_member_running:
        return Start.ANNOUNCE
    return Start.BOOTSTRAP if is_founding else Start.RESUME
