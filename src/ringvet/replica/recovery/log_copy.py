"""Extends a local log with committed entries that do not come through a running etcd member."""

from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.etcd_ledger import BATCH_ENTRY_COUNT, LedgerDivergedError
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.recovery.admission import PeerStatus
from ringvet.replica.recovery.peers import Peers


async def copy_from_peer(log: EntryLog, peers: Peers, peer: PeerStatus) -> None:
    """Make log extend that of peer, or raise LedgerDivergedError.

    Raises LedgerUnavailableError if peer.epoch is stale, since no prefix could then be adopted.
    """
    start = max(0, min(log.length, peer.ledger_length) - 1)
    while start < peer.ledger_length:
        if start == log.length and await peers.adopt_prefix_of(peer, peer.ledger_length):
            start = log.length
            continue
        # The last local entry is compared by itself, before a prefix may replace it.
        count = 1 if start < log.length else BATCH_ENTRY_COUNT
        stop = min(peer.ledger_length, start + count)
        page = await peers.read_page(peer.name, start, stop)
        if page.epoch != peer.epoch:
            raise LedgerUnavailableError(f"{peer.name} has entered epoch {page.epoch}")
        await extend_log(log, start, page.entries)
        start += len(page.entries)


async def extend_log(log: EntryLog, start: int, entries: list[bytes]) -> None:
    """Entries are hash-chained, so an equal overlap proves that all before it are equal."""
    overlap = await log.read(start, len(entries))
    if overlap != entries[: len(overlap)]:
        raise LedgerDivergedError(f"entry {start} in {log.path} was abandoned")
    if new_entries := entries[len(overlap) :]:
        await log.append(log.length, new_entries)
