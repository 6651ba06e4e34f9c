"""A forced recovery: before any Raft log is discarded, its entries are copied to the local logs.

Every replica that is up stops its member and copies the entries that it has applied. One with the
best Raft log then copies the newest local log, adds what corrupt files still hold, replays its Raft
log, and founds the next epoch. The others copy from it, since their Raft logs may end with entries
that a later Raft leader overwrote.

A joining replica's local log counts like a voter's, but that replica counts in no quorum.
An absent replica gets the time to start. Between two ledgers of which neither has abandoned the
other, the operator chooses.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import structlog

from ringvet.ledger.entry_log import EntryLog, EntryLogError
from ringvet.ledger.entry_repair import CopyReader
from ringvet.ledger.etcd_ledger import LedgerDivergedError
from ringvet.ledger.etcd_salvage import read_database, replay_raft_log
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.voting import get_majority
from ringvet.replica.recovery.absence import AbsenceTimer
from ringvet.replica.recovery.admission import (
    EMPTY_LEDGER_REASON,
    PeerStatus,
    describe_fork,
    format_names,
)
from ringvet.replica.recovery.layout import RecoveryRequest
from ringvet.replica.recovery.ledger import choose_next_epoch, is_epoch_between_entry_and_now
from ringvet.replica.recovery.lineage import find_last_epoch_start, read_last_epoch
from ringvet.replica.recovery.log_copy import copy_from_corrupt_files, copy_from_peer, extend_log
from ringvet.replica.recovery.peers import POLL_INTERVAL_SECONDS, JoiningChannels, Peers
from ringvet.replica.recovery.previous_raft_log import PreviousRaftLog

logger = structlog.get_logger()


class LedgerAbandonedError(LedgerDivergedError):
    """A forced recovery has given up entries of the local log."""


class NextEpoch(NamedTuple):
    number: int
    founder_nonces: tuple[str, ...]
    is_log_abandoned: bool = False
    """The local log contradicts the ledger of that epoch."""


class ForcedRecovery:
    """While is_pending, keep the member stopped and call try_completion."""

    def __init__(
        self,
        log: EntryLog,
        peers: Peers,
        data_directory: Path,
        previous_log: PreviousRaftLog,
        addresses: Mapping[str, str],
        joining_channels: JoiningChannels,
        get_status: Callable[[], PeerStatus],
    ) -> None:
        """addresses lists the voters, and also resolves the name of a joining replica."""
        self._log, self._peers, self._data_directory = log, peers, data_directory
        self._replica_names, self._get_status = list(addresses), get_status
        self._quorum = get_majority(len(addresses))
        self._joining_channels, self._previous_log = joining_channels, previous_log
        self._joining_statuses: dict[str, PeerStatus] = {}
        self.absence_timer = AbsenceTimer(addresses, self._list_absent_names)
        self._creation_time = time.monotonic()
        self.last_entry_epoch: int | None = None

    async def poll_joining_replicas(self) -> None:
        """Keep their statuses current while a recovery is requested. Runs until cancelled."""
        channels = self._joining_channels

        async def fetch_status(name: str) -> PeerStatus | None:
            return await self._peers.fetch_joining_status(name, channels.get_channel(name))

        while True:
            names = channels.list_names() if self._list_requests() else ()
            statuses = await asyncio.gather(*map(fetch_status, names))
            self._joining_statuses = {item.name: item for item in statuses if item}
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def is_pending(self) -> bool:
        """Return whether a peer has a later epoch, or a quorum can found a requested one."""
        own, peers = self._get_status(), self._peers.list_statuses()
        return any(peer.epoch > own.epoch for peer in peers) or (
            bool(self._list_requests())
            and len(peers) + 1 >= self._quorum
            and not self._list_awaited_names()
            and not self._peers.is_poll_pending(self._creation_time)
        )

    def find_awaited_replicas(self) -> str | None:
        """Return the wait reason if only the wait for absent replicas delays a recovery."""
        has_quorum = len(self._peers.list_statuses()) + 1 >= self._quorum
        if not (has_quorum and (awaited := self._list_awaited_names())):
            return None
        seconds = max(map(self.absence_timer.get_remaining_seconds, awaited))
        options = "".join(f" --without {name}" for name in awaited)
        return (
            f"{format_names(awaited)}: the requested recovery waits for every replica, for "
            f"{seconds:.0f} s more and while its port is open. `ringvet replica recover{options}` "
            "ends the wait"
        )

    def _list_requests(self) -> list[RecoveryRequest]:
        own = self._get_status()
        statuses = [own, *self._peers.list_statuses(epoch=own.epoch)]
        return [item.recovery_request for item in statuses if item.recovery_request]

    def _list_absent_names(self) -> list[str]:
        """Return the replicas that a requested recovery lacks."""
        if not self._list_requests():
            return []
        present = {item.name for item in (self._get_status(), *self._peers.list_statuses())}
        names = [*self._replica_names, *self._joining_channels.list_names()]
        return [name for name in names if name not in {*present, *self._joining_statuses}]

    def _list_awaited_names(self) -> list[str]:
        abandoned = {name for item in self._list_requests() for name in item.abandoned_replicas}
        return [
            name
            for name in self._list_absent_names()
            if name not in abandoned and self.absence_timer.get_remaining_seconds(name) > 0
        ]

    async def try_completion(self) -> NextEpoch | str:
        """Return the epoch to enter once the Raft log may be discarded, or what is awaited."""
        try:
            if self.last_entry_epoch is None:
                await self._copy_applied_entries()
            if not self.is_pending():
                return "the other replicas, to continue the recovery"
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
        self.last_entry_epoch = await read_last_epoch(self._log)

    async def _adopt_epoch(self, own: PeerStatus, later: Sequence[PeerStatus]) -> NextEpoch | str:
        def is_founder(peer: PeerStatus) -> bool:
            return {own.process_nonce, peer.process_nonce} <= set(peer.founder_nonces)

        source = max(later, key=lambda peer: (peer.epoch, is_founder(peer), peer.ledger_length))
        if is_founder(source):  # The local log of any other replica may hold abandoned entries.
            await copy_from_peer(self._log, self._peers, source)
            return NextEpoch(source.epoch, source.founder_nonces)
        if not await self._is_superseded([item for item in later if item.epoch == source.epoch]):
            return describe_fork(
                f"the ledgers of {own.name} (epoch {own.epoch}) and {source.name} "
                f"(epoch {source.epoch}) do not descend from each other"
            )
        length = min(own.ledger_length, source.ledger_length)
        is_abandoned = length > 0 and not await self._is_shared(length - 1, own, source)
        return NextEpoch(source.epoch, source.founder_nonces, is_abandoned)

    async def _is_superseded(self, peers: Sequence[PeerStatus]) -> bool:
        """Return whether the epoch of peers began after that of the local log's last entry.

        Its higher number comes from a clock, and is no proof of that.
        """
        # A later recovery would have stopped a majority of the members of that epoch.
        if not self._log.length or any(peer.has_quorum for peer in peers):
            return True
        # A replica that only adopted the number, as an empty one does, has no Raft log of it.
        if sum(bool(peer.position and peer.position.raft_index) for peer in peers) >= self._quorum:
            (data,) = await self._log.read(self._log.length - 1, 1)
            if is_epoch_between_entry_and_now(peers[0].epoch, LedgerEntry.from_bytes(data)):
                return True
        index = await find_last_epoch_start(self._log)
        for peer in peers:
            if index < peer.ledger_length and await self._is_shared(
                index, self._get_status(), peer
            ):
                return True
        return False

    async def _is_shared(self, index: int, *holders: PeerStatus) -> bool:
        """Return whether the local logs of holders have the same entry at index."""
        own_name, entries = self._get_status().name, set[bytes]()
        for holder in holders:
            if holder.name == own_name:
                entries.update(await self._log.read(index, 1))
            else:
                entries.update((await self._peers.read_page(holder.name, index, index + 1)).entries)
        return len(entries) == 1

    async def _find_fork(self, source: PeerStatus, present: Sequence[PeerStatus]) -> str | None:
        """Describe the ledgers that differ from that of source, and that no recovery abandoned."""
        names = [
            item.name
            for item in present
            if (item.is_ledger_restored or item.last_entry_epoch == source.last_entry_epoch)
            and (length := min(item.ledger_length, source.ledger_length))
            and not await self._is_shared(length - 1, item, source)
        ]
        cause = f"the ledger of {source.name} differs from that of {format_names(sorted(names))}"
        return describe_fork(cause) if names else None

    async def _add_last_epoch(self, joining: PeerStatus) -> PeerStatus:
        """Return the status of a joining replica with its last_entry_epoch."""
        epoch = 0
        if length := joining.ledger_length:
            page = await self._peers.read_page(joining.name, length - 1, length)
            epoch = LedgerEntry.from_bytes(page.entries[0]).epoch
        return joining.model_copy(update={"last_entry_epoch": epoch})

    async def _found_epoch(self, own: PeerStatus, peers: Sequence[PeerStatus]) -> NextEpoch | str:
        present = [own, *peers]
        ends = {
            item.name: item.position[:2]
            for item in present
            if item.position and item.last_entry_epoch is not None and item.epoch == own.epoch
        }
        if running := [item.name for item in present if item.name not in ends]:
            return f"{format_names(running)} to stop its etcd member for the recovery"
        joining = [await self._add_last_epoch(item) for item in [*self._joining_statuses.values()]]
        holders = [*present, *joining]
        source = max(holders, key=lambda item: (item.last_entry_epoch, item.ledger_length))
        if fork := await self._find_fork(source, holders):
            return fork
        if reason := await self._previous_log.try_replay(own, peers):
            return reason
        if ends[own.name] < max(ends.values()):
            return f"{max(ends, key=ends.__getitem__)} to copy the entries in its etcd log"
        if source is not own:
            await copy_from_peer(self._log, self._peers, source)
        known_epoch = max(item.epoch for item in holders)
        await self._copy_remaining_entries([item.name for item in (*peers, *joining)], known_epoch)
        is_empty_allowed = any(item.is_empty_ledger_allowed for item in self._list_requests())
        absent = [name for name in self._replica_names if name not in ends]
        if not self._log.length and absent:
            return f"{format_names(absent)}, or a restored backup: no other replica has an entry"
        if not (self._log.length or is_empty_allowed):
            return EMPTY_LEDGER_REASON
        number = max(item.requested_epoch or 0 for item in present)
        if number <= known_epoch:
            number = choose_next_epoch(known_epoch)
        return NextEpoch(number, tuple(item.process_nonce for item in present))

    async def _copy_remaining_entries(self, peer_names: Sequence[str], epoch: int) -> None:
        """Alternate between the corrupt files and the Raft log, since either may fill a gap.

        The files come first, because they hold only committed entries.
        """
        log, length = self._log, -1
        readers: list[CopyReader] = [partial(self._peers.read_copies, name) for name in peer_names]
        while length < log.length:
            await copy_from_corrupt_files(log, [log.read_copies, *readers], epoch)
            length = log.length
            entries = await asyncio.to_thread(replay_raft_log, self._data_directory, length)
            await self._copy_from_member(entries)

    async def _copy_from_member(self, entries: Mapping[int, bytes]) -> None:
        length = self._log.length
        start = length - 1 if length - 1 in entries else length
        indexes = itertools.takewhile(entries.__contains__, itertools.count(start))
        await extend_log(self._log, start, [entries[index] for index in indexes])
        if self._log.length > length:
            logger.info("entries_salvaged", start=length, count=self._log.length - length)
