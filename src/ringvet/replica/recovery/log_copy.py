"""Extends a local log with committed entries that do not come through a running etcd member."""

from collections.abc import Sequence
from contextlib import suppress

from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.entry_repair import CopyReader
from ringvet.ledger.etcd_ledger import BATCH_ENTRY_COUNT, LedgerDivergedError
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry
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


async def _read_successors(
    readers: Sequence[CopyReader], start: int, count: int
) -> dict[str, LedgerEntry]:
    """Return the copies of a range by previous_hash. Of several, that of the latest epoch."""
    entries: list[LedgerEntry] = []
    for read_copies in readers:
        with suppress(LedgerUnavailableError):
            entries += map(LedgerEntry.from_bytes, await read_copies(start, start + count))
    return {item.previous_hash: item for item in sorted(entries, key=lambda item: item.epoch)}


async def copy_from_corrupt_files(log: EntryLog, readers: Sequence[CopyReader], epoch: int) -> None:
    """Extend log by the intact entries that repairs have cut off, as far as their hashes chain.

    An entry from before epoch may be abandoned, so it counts only if one of epoch follows it.
    """
    head_hash = compute_digest((await log.read(log.length - 1, 1))[0]) if log.length else ""
    pending: list[bytes] = []
    while True:
        index = log.length + len(pending)
        successors = await _read_successors(readers, index, BATCH_ENTRY_COUNT)
        if head_hash not in successors:  # A reply that is too large omits its first entries.
            successors = await _read_successors(readers, index, 1)
        if head_hash not in successors:
            return
        while entry := successors.get(head_hash):
            pending.append(entry.to_bytes())
            head_hash, last_epoch = entry.compute_hash(), entry.epoch
        if last_epoch >= epoch:
            await log.append(log.length, pending)
            pending = []


async def extend_log(log: EntryLog, start: int, entries: list[bytes]) -> None:
    """Entries are hash-chained, so an equal overlap proves that all before it are equal."""
    overlap = await log.read(start, len(entries))
    if overlap != entries[: len(overlap)]:
        raise LedgerDivergedError(f"entry {start} in {log.path} was abandoned")
    if new_entries := entries[len(overlap) :]:
        await log.append(log.length, new_entries)
