"""Applies the admission rule to a replica's stopped etcd member."""

import asyncio
import math
import secrets
import time
from collections.abc import Callable, Sequence

from ringvet.ledger.etcd_wal import LogPosition
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.recovery.admission import (
    FOUNDING_TERM,
    PeerStatus,
    Start,
    decide_start,
    format_names,
)
from ringvet.replica.recovery.etcd_supervisor import EtcdSupervisor
from ringvet.replica.recovery.forced import NextEpoch
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.peers import Peers
from ringvet.replica.recovery.previous_raft_log import PreviousRaftLog
from ringvet.replica.recovery.required_head import RequiredHeadStore
from ringvet.replica.recovery.witnesses import Witnesses
from ringvet.storage.files import write_atomically

REPLACED_REASON = (
    "a call from another replica: this replica's etcd member was replaced. If another machine "
    "now runs this replica, stop this one"
)


def _find_newer_member(own: PeerStatus, peers: Sequence[PeerStatus]) -> PeerStatus | None:
    """Return the running member with the best log, if that is better than own's and a new one's."""
    end = (own.position or LogPosition())[:2]
    members = [
        peer
        for peer in peers
        if peer.is_member_running and peer.position and peer.position.term > FOUNDING_TERM
        if peer.position[:2] > end
    ]
    return max(members, key=lambda peer: peer.position or LogPosition(), default=None)


class MemberStartup:
    """Call record_stop when the member has stopped, then try_admission until it returns a Start."""

    def __init__(
        self,
        member: EtcdSupervisor,
        peers: Peers,
        witnesses: Witnesses,
        layout: StateLayout,
        required_heads: RequiredHeadStore,
        previous_log: PreviousRaftLog,
        replica_names: Sequence[str],
        get_status: Callable[[], PeerStatus],
    ) -> None:
        self._member, self._peers, self._witnesses = member, peers, witnesses
        self._marker_path, self._required_heads = layout.discarded_log_marker_path, required_heads
        self._replica_names, self._get_status = replica_names, get_status
        self._previous_log = previous_log
        self.process_nonce = secrets.token_hex(8)
        self.founder_nonces: tuple[str, ...] = ()
        self.is_announced = False
        self.is_log_discarded = self._marker_path.exists()
        self._is_joining = False
        self._position_time = self._request_time = time.monotonic()

    def get_position(self) -> LogPosition | None:
        """Return None while no peer may start on the strength of this member's position.

        A joining member is about to lose its log. A candidate may hold a vote that the peer's disk
        has lost, and could then lead without the entries that the peer commits meanwhile.
        """
        is_withheld = self._is_joining or self._member.get_open_election_term()
        return None if is_withheld else self._member.position

    def get_position_age_seconds(self) -> float:
        return max(0.0, time.monotonic() - self._position_time)

    async def read_position(self) -> None:
        start_time = time.monotonic()
        await self._member.read_position()
        self._position_time = start_time

    async def record_stop(self) -> None:
        self.is_announced, self._request_time = False, time.monotonic()
        await self._member.read_position()
        self._position_time = math.inf  # The log of a stopped member does not change.

    def record_start(self) -> None:
        self._position_time = time.monotonic()

    async def leave_epoch(self, next_epoch: NextEpoch) -> None:
        """A founder has acknowledged nothing in next_epoch, so its first start needs no proof."""
        await self._previous_log.mark_redundant()
        self.founder_nonces = next_epoch.founder_nonces
        self.is_announced = self.process_nonce in self.founder_nonces
        await self._discard_log(self.is_announced, "previous-epoch")

    async def try_admission(self) -> Start | str | None:
        """Return how the member may start, what is awaited, or None while statuses are due."""
        # A replaced machine can still call out, and each join would evict its successor's member.
        removal_time = self._member.removal_time
        if removal_time is not None and not self._peers.has_been_called(removal_time):
            return REPLACED_REASON
        own = self._get_status()
        peers = self._peers.list_statuses(self._request_time, own.epoch)
        quorum_names = [peer.name for peer in peers if peer.has_quorum]
        if not quorum_names and self._peers.is_poll_pending(self._request_time):
            return None
        is_cold_start = not quorum_names and len(peers) + 1 == len(self._replica_names)
        if is_cold_start and (reason := await self._previous_log.try_replay(own, peers)):
            return reason
        witnesses = self._witnesses.summarize(own.epoch)
        decision = decide_start(own, peers, self._replica_names, witnesses)
        if decision in (Start.JOIN, Start.RESUME, Start.BOOTSTRAP):
            try:
                await self._required_heads.store_from_peers(own, peers)
            except LedgerUnavailableError as error:
                self._request_time = time.monotonic()  # The peer's length may have changed.
                return f"the last entry of the longest ledger ({error})"
        if decision is Start.JOIN:
            return await self._prepare_join(quorum_names)
        if decision is Start.ANNOUNCE:
            holder = _find_newer_member(own, peers)
            if holder and not (own.position and own.position.raft_index):
                await self._member.prepare_empty_start(holder.name)
                if self._member.is_unregistered:
                    return f"{holder.name} to have a quorum, which can add this replica's member"
            self.is_announced, self._request_time = True, time.monotonic()
            return None
        if isinstance(decision, str) and all(peer.position for peer in peers):
            self.is_announced = False
        return decision

    async def is_blocking_admission(self) -> bool:
        """Return whether the running member has a removed id, and a stopped one could start.

        etcd exits by itself only if it reaches a peer, and an old disk may have old addresses.
        """
        own = self._get_status()
        peers = self._peers.list_statuses(epoch=own.epoch)
        is_peer_waiting = (
            len(peers) + 1 == len(self._replica_names)
            and not any(peer.has_quorum for peer in peers)
            and not all(peer.is_member_running for peer in peers)
        )
        if is_peer_waiting and own.position and (holder := _find_newer_member(own, peers)):
            await self._member.check_registration(holder.name)
        return self._member.is_unregistered

    async def _discard_log(self, is_redundant: bool, archive_suffix: str | None = None) -> None:
        """Remove the Raft log. Unless is_redundant, a log that was lost still counts as lost."""
        position = self._member.position
        if is_redundant or (position and position.raft_index):
            await asyncio.to_thread(write_atomically, self._marker_path, b"")
            self.is_log_discarded = True
        await self._member.remove_data(archive_suffix)

    def record_quorum(self) -> None:
        self._member.position = None
        if self.is_log_discarded:
            self.is_log_discarded = False
            self._marker_path.unlink(missing_ok=True)

    async def _prepare_join(self, quorum_names: Sequence[str]) -> Start | str:
        self.is_announced, self._is_joining = False, True
        try:
            await self._member.prepare_join(
                quorum_names, lambda: self._discard_log(is_redundant=True)
            )
        except LedgerUnavailableError as error:
            return f"{format_names(quorum_names)} to commit a write ({error})"
        finally:
            self._is_joining = False
        self.is_announced = True
        return Start.JOIN
