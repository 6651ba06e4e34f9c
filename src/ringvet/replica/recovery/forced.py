"""A forced recovery: before any Raft log is discarded, its entries are copied to the local logs.

Every replica that is up stops its member and copies the entries that it has applied. One with the
best Raft log then copies the newest local log, replays its Raft log, and founds the next epoch. The
others copy from it, since their Raft logs may end with entries that a later Raft leader overwrote.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import structlog

from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.recovery.admission import PeerStatus, format_names
from ringvet.replica.recovery.peers import Peers
from ringvet.storage.entry_log import EntryLog, EntryLogError
from ringvet.storage.etcd_ledger import BATCH_ENTRY_COUNT, LedgerDivergedError
from ringvet.storage.etcd_salvage import read_database, replay_raft_log
from ringvet.storage.ledger import LedgerUnavailableError

logger = structlog.get_logger()


class NextEpoch(NamedTuple):
    number: int
    founder_nonces: tuple[str, ...]


class ForcedRecovery:
    """While is_pending, keep the member stopped and call try_completion."""

    def __init__(
        self,
        log: EntryLog,
        peers: Peers,
        data_directory: Path,
        quorum: int,
        get_status: Callable[[], PeerStatus],
    ) -> None:
        self._log, self._peers, self._data_directory = log, peers, data_directory
        self._quorum, self._get_status = quorum, get_status
        self._creation_time = time.monotonic()
        self.last_entry_epoch: int | None = None

    def is_pending(self) -> bool:
        """Return whether a peer has a later epoch, or a quorum can found a requested one."""
        own, peers = self._get_status(), self._peers.list_statuses()
        return any(peer.epoch > own.epoch for peer in peers) or (
            any(item.requested_epoch for item in (own, *peers) if item.epoch == own.epoch)
            and len(peers) + 1 >= self._quorum
            and not self._peers.is_poll_pending(self._creation_time)
        )

    async def try_completion(self) -> NextEpoch | str:
        """Return the epoch to enter once the Raft log may be discarded, or what is awaited."""
        try:
            if self.last_entry_epoch is None:
                await self._copy_applied_entries()
            if not self.is_pending():
                return "a majority of the replicas, to continue the recovery"
            own, peers = self._get_status(), self._peers.list_statuses()
            if later := [peer for peer in peers if peer.epoch > own.epoch]:
                return await self._adopt_epoch(own, later)
            return await self._found_epoch(own, peers)
        except LedgerUnavailableError as error:
            return f"a peer's entries, to continue the recovery ({error})"
        except EntryLogError as error:
            return f"an operator: {error}"

    async def _copy_applied_entries(self) -> None:
        await self._log.flush()
        entries, _ = await asyncio.to_thread(read_database, self._data_directory, self._log.length)
        await self._copy_from_member(entries)
        last_entries = await self._log.read(max(0, self._log.length - 1), 1)
        self.last_entry_epoch = LedgerEntry.from_bytes(last_entries[0]).epoch if last_entries else 0

    async def _adopt_epoch(self, own: PeerStatus, later: Sequence[PeerStatus]) -> NextEpoch:
        def is_founder(peer: PeerStatus) -> bool:
            return {own.process_nonce, peer.process_nonce} <= set(peer.founder_nonces)

        source = max(later, key=lambda peer: (peer.epoch, is_founder(peer), peer.ledger_length))
        if is_founder(source):  # The local log of any other replica may hold abandoned entries.
            await self._copy_from_peer(source)
        return NextEpoch(source.epoch, source.founder_nonces)

    async def _found_epoch(self, own: PeerStatus, peers: Sequence[PeerStatus]) -> NextEpoch | str:
        present = [own, *peers]
        ends = {
            item.name: item.position[:2]
            for item in present
            if item.position and item.last_entry_epoch is not None and item.epoch == own.epoch
        }
        if running := [item.name for item in present if item.name not in ends]:
            return f"{format_names(running)} to stop its etcd member for the recovery"
        if ends[own.name] < max(ends.values()):
            return f"{max(ends, key=ends.__getitem__)} to copy the entries in its etcd log"
        source = max(present, key=lambda item: (item.last_entry_epoch, item.ledger_length))
        if source is not own:
            await self._copy_from_peer(source)
        entries = await asyncio.to_thread(replay_raft_log, self._data_directory, self._log.length)
        await self._copy_from_member(entries)
        number = max(item.requested_epoch or 0 for item in present)
        return NextEpoch(number, tuple(item.process_nonce for item in present))

    async def _copy_from_peer(self, peer: PeerStatus) -> None:
        """Make the local log extend that of peer, or raise LedgerDivergedError."""
        start = max(0, min(self._log.length, peer.ledger_length) - 1)
        while start < peer.ledger_length:
            stop = min(peer.ledger_length, start + BATCH_ENTRY_COUNT)
            page = await self._peers.read_page(peer.name, start, stop)
            await self._extend_log(start, page.entries)
            start += len(page.entries)

    async def _copy_from_member(self, entries: Mapping[int, bytes]) -> None:
        length = self._log.length
        start = length - 1 if length - 1 in entries else length
        indexes = itertools.takewhile(entries.__contains__, itertools.count(start))
        await self._extend_log(start, [entries[index] for index in indexes])
        if self._log.length > length:
            logger.info("entries_salvaged", start=length, count=self._log.length - length)

    async def _extend_log(self, start: int, entries: list[bytes]) -> None:
        """Entries are hash-chained, so an equal overlap proves that all before it are equal."""
        overlap = await self._log.read(start, len(entries))
        if overlap != entries[: len(overlap)]:
            raise LedgerDivergedError(f"entry {start} in {self._log.path} was abandoned")
        if new_entries := entries[len(overlap) :]:
            await self._log.append(self._log.length, new_entries)
