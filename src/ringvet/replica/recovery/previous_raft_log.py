"""The Raft log that a change of voters set aside, until the new cluster is known not to need it.

A set of replicas normally takes effect once the local logs hold the old cluster's last entry. A
replica that returns to a restored ring spreads its set without that handover, so an acknowledged
entry may then be only in a Raft log.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import structlog

from ringvet.ledger.entry_log import EntryLog
from ringvet.ledger.etcd_salvage import replay_raft_log
from ringvet.ledger.etcd_wal import LogPosition, read_log_position
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.recovery.admission import FOUNDING_TERM, PeerStatus
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.log_copy import copy_from_peer
from ringvet.replica.recovery.peers import Peers
from ringvet.storage.files import sync_directory

logger = structlog.get_logger()


class PreviousRaftLog:
    def __init__(self, layout: StateLayout, log: EntryLog, peers: Peers) -> None:
        self._marker_path, self._directory = layout.replay_marker_path, layout.previous_etcd_path
        self._log, self._peers = log, peers
        self.position: LogPosition | None = None
        """None once the log is replayed or redundant."""
        if self._marker_path.exists():
            self.position = LogPosition()
            with suppress(OSError):  # An unreadable log counts as an empty one.
                self.position = read_log_position(self._directory)

    async def mark_redundant(self) -> None:
        if self.position:
            await asyncio.to_thread(self._marker_path.unlink, missing_ok=True)
            await asyncio.to_thread(sync_directory, self._marker_path.parent)
            self.position = None

    async def try_replay(self, own: PeerStatus, peers: Sequence[PeerStatus]) -> str | None:
        """Return what is awaited while a previous Raft log is longer than every local log.

        peers are all the replicas that will found the cluster. Only the best log is replayed,
        since the others may end with entries that a later Raft leader overwrote.
        """
        present = [own, *(peer for peer in peers if not peer.is_log_abandoned)]
        if any(item.position and item.position.term > FOUNDING_TERM for item in present):
            return None
        longest = max(present, key=lambda item: item.ledger_length)
        holders = [
            (item.previous_position[:2], item.name)
            for item in present
            if item.previous_position
            and item.previous_position.ledger_length > longest.ledger_length
        ]
        if not holders:
            return None
        if (name := max(holders)[1]) == own.name:
            try:
                if longest is not own:
                    await copy_from_peer(self._log, self._peers, longest)
            except LedgerUnavailableError as error:
                return f"the entries of {longest.name} ({error})"
            await self._append_entries()
            await self.mark_redundant()
        return f"{name} to copy the entries in the etcd log of the previous replicas"

    async def _append_entries(self) -> None:
        log, start = self._log, self._log.length
        stored = await asyncio.to_thread(replay_raft_log, self._directory, start)
        head_hash = compute_digest((await log.read(start - 1, 1))[0]) if start else ""
        entries: list[bytes] = []
        while (data := stored.get(start + len(entries))) and (
            LedgerEntry.from_bytes(data).previous_hash == head_hash
        ):
            entries.append(data)
            head_hash = compute_digest(data)
        if entries:
            await log.append(start, entries)
            logger.info("entries_salvaged", start=start, count=len(entries))
