"""Starting a replica's etcd member once it is admitted, and judging why it exited."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import replace

import structlog

from ringvet.ledger.etcd_binary import EtcdVersionError
from ringvet.ledger.etcd_checks import (
    check_cluster_version,
    fetch_member_urls,
    resolve_bind_addresses,
)
from ringvet.ledger.etcd_client import EtcdClient
from ringvet.ledger.etcd_membership import replace_member
from ringvet.ledger.etcd_process import DISK_FULL_MESSAGE, EtcdProcess, remove_member_data
from ringvet.ledger.etcd_salvage import contains_entry
from ringvet.ledger.etcd_settings import EtcdSettings
from ringvet.ledger.etcd_wal import LogPosition, read_log_position, read_member_id
from ringvet.ledger.ledger import LedgerUnavailableError
from ringvet.replica.recovery.admission import Start

MAX_CRASH_COUNT = 3
STABLE_UPTIME_SECONDS = 5.0
TRUST_CHECK_INTERVAL_SECONDS = 0.1
PAUSE_TIMEOUT_FACTOR = 5
"""For how many election timeouts a Raft leader is paused. Each of two rounds may wait for two."""
CANDIDACY_TIMEOUT_FACTOR = 5
"""After how many election timeouts a member that stays a candidate in one term is restarted."""

logger = structlog.get_logger()


class EtcdSupervisor:
    def __init__(
        self,
        settings: EtcdSettings,
        clients: Mapping[str, EtcdClient],
        get_reported_length: Callable[[], int],
    ) -> None:
        """get_reported_length returns the member's highest ledger length since its admission."""
        self.settings, self._get_reported_length = settings, get_reported_length
        self.position: LogPosition | None = None
        self.failure: str | None = None
        """Why the member could not run, until it has run again."""
        self.full_disk_position: LogPosition | None = None
        """The end of the Raft log just after the last run, if it may resume after a full disk."""
        self.removal_time: float | None = None
        """The monotonic time of the last run's end, if the cluster had removed the member."""
        self.is_unregistered = False
        """The member is not among the members that a peer last listed."""
        self._clients = clients
        self._join_addresses = settings.peer_addresses
        """The initial-cluster of the next start."""
        self._peer_failure_times: dict[str, float] = {}
        self._process: EtcdProcess | None = None
        self._is_restarting = False
        self._crash_count = 0
        self._initial_candidate_term: int | None = None
        """LogPosition.candidate_term when the process started. None while it is stopped."""

    @property
    def is_running(self) -> bool:
        is_alive = self._process is not None and self._process.exit_code is None
        return is_alive or self._is_restarting

    def is_probing_peers(self, unreachable_count: int) -> bool:
        """Whether the member may be healthy although it shows no progress."""
        return self._process is not None and self._process.is_probing_peers(unreachable_count)

    @property
    def is_paused(self) -> bool:
        return self._process is not None and self._process.is_paused

    def get_open_election_term(self) -> int:
        """Return the term in which the running member may still count others' votes, or 0."""
        if self.position is None or self._initial_candidate_term is None:
            return 0
        term = self.position.candidate_term
        return term if term > self._initial_candidate_term else 0

    async def read_position(self) -> None:
        process = self._process
        try:
            position = await asyncio.to_thread(read_log_position, self.settings.data_directory)
            self.position = position if process is self._process else None
        except OSError:
            self.position = None if self.is_running else LogPosition()

    async def remove_data(self, archive_suffix: str | None = None) -> None:
        await asyncio.to_thread(remove_member_data, self.settings.data_directory, archive_suffix)
        self.position = LogPosition()

    async def prepare_join(
        self, peer_names: Sequence[str], discard_log: Callable[[], Awaitable[None]]
    ) -> None:
        """Make the stopped member's data redundant, discard it, and register a new member.

        peer_names have a quorum.
        """
        peer_name = min(peer_names, key=lambda peer: self._peer_failure_times.get(peer, 0.0))
        client = self._clients[peer_name]
        urls = {replica: self.settings.get_peer_url(replica) for replica in self._clients}
        await asyncio.to_thread(resolve_bind_addresses, self.settings)
        try:
            await asyncio.to_thread(check_cluster_version, self.settings, peer_name)
            await client.write_barrier()
            await discard_log()
            urls = await replace_member(client, self.settings.name, urls)
        except LedgerUnavailableError:
            self._peer_failure_times[peer_name] = time.monotonic()  # A retry calls another peer.
            raise
        # etcd refuses to join with any other list, and [[replicas]] may lag behind a peer's move.
        self._join_addresses = {peer: url.removeprefix("https://") for peer, url in urls.items()}

    async def prepare_empty_start(self, peer_name: str) -> None:
        """Take the members from peer_name, which has no quorum. Call only without a Raft log.

        An interrupted replacement leaves them different from [[replicas]].
        """
        name, own_url = self.settings.name, self.settings.get_peer_url(self.settings.name)
        if urls := await asyncio.to_thread(fetch_member_urls, self.settings, peer_name):
            self.is_unregistered = own_url not in urls.values()
            if not self.is_unregistered:
                self._join_addresses = {
                    name if url == own_url else f"{name}.{key:x}": url.removeprefix("https://")
                    for key, url in urls.items()
                }

    async def check_registration(self, peer_name: str) -> None:
        """Set is_unregistered if the member of peer_name does not list this one's id."""
        urls = await asyncio.to_thread(fetch_member_urls, self.settings, peer_name)
        member_id = await asyncio.to_thread(read_member_id, self.settings.data_directory)
        self.is_unregistered = bool(urls and member_id and member_id not in urls)

    async def _has_reported_entries(self, position: LogPosition) -> bool:
        """Return whether the stopped member's files hold every entry that it has reported."""
        length, directory = self._get_reported_length(), self.settings.data_directory
        if length and not await asyncio.to_thread(contains_entry, directory, position, length - 1):
            logger.error("etcd_data_old", path=str(directory), reported_length=length)
            return False
        return True

    async def is_raft_leader(self) -> bool:
        client = self._clients[self.settings.name]
        with suppress(LedgerUnavailableError):
            leader_id, members = await client.get_raft_leader_id(), await client.list_members()
            return any((m.member_id, m.name) == (leader_id, self.settings.name) for m in members)
        return False

    async def transfer_raft_leadership(self) -> None:
        """Try the peers in random order, so that two members cannot keep it between them."""
        client = self._clients[self.settings.name]
        with suppress(LedgerUnavailableError):
            peers = [
                item for item in await client.list_members() if item.name != self.settings.name
            ]
            for peer in random.sample(peers, len(peers)):
                with suppress(LedgerUnavailableError):
                    await client.move_raft_leader(peer.member_id)
                    logger.warning("raft_leadership_transferred", peer=peer.name)
                    return

    async def can_commit_write(self) -> bool:
        with suppress(LedgerUnavailableError):
            await self._clients[self.settings.name].write_barrier()
            return True
        return False

    async def is_replication_blocked(self) -> bool:
        """Return whether a majority gets this Raft leader's heartbeats, but not its entries.

        A read needs answers to a heartbeat, and a member answers only after it has synced and
        acknowledged the entries before. So a slow disk fails the read, or the commit index rises.
        """
        client = self._clients[self.settings.name]
        with suppress(LedgerUnavailableError):
            commit_index = await client.get_commit_index()
            if not await self.can_commit_write():
                await client.read_head()
                return await client.get_commit_index() == commit_index
        return False

    async def pause_raft_leader(self) -> None:
        """Stop this member's heartbeats, if it leads, so that the others hold an election.

        Unlike a transfer, this needs no follower with the whole Raft log. Unlike a restart, it
        needs no admission, so the member is still available if the others have no quorum.
        """
        if await self.is_raft_leader() and self._process:
            duration_seconds = PAUSE_TIMEOUT_FACTOR * self.settings.clamp_election_timeout()
            reason = "no write commits under this Raft leader; check the path MTU"
            logger.warning("raft_leader_paused", seconds=round(duration_seconds, 1), reason=reason)
            await self._process.pause_execution(duration_seconds)

    def record_success(self) -> None:
        self.failure, self._crash_count = None, 0

    def record_uptime(self, uptime_seconds: float) -> None:
        assert self._process
        self._process.limit_log_file()
        if uptime_seconds > STABLE_UPTIME_SECONDS:
            self.failure = None

    @asynccontextmanager
    async def run(self, start: Start, cluster_token: str) -> AsyncIterator[None]:
        self.full_disk_position = self.removal_time = None
        settings = await asyncio.to_thread(resolve_bind_addresses, self.settings)
        if start is not Start.BOOTSTRAP:
            settings = replace(settings, peer_addresses=self._join_addresses)
        self._join_addresses, self.is_unregistered = self.settings.peer_addresses, False
        version = str(settings.program.version)
        logger.info(
            "etcd_starting", mode=start.name.lower(), position=self.position, version=version
        )
        self._process = EtcdProcess(settings, cluster_token, start is Start.BOOTSTRAP)
        self._initial_candidate_term = self.position.candidate_term if self.position else 0
        restart_task = asyncio.create_task(self._restart_when_due(settings, cluster_token))
        try:
            await asyncio.to_thread(self._process.write_pid_file)
            yield
            exit_code = self._process.exit_code
        finally:
            restart_task.cancel()
            self.position = self._initial_candidate_term = None
            await self._process.stop()
        with suppress(asyncio.InvalidStateError, asyncio.CancelledError):
            restart_task.result()
        # A negative code is a signal from outside, which says nothing about the data.
        if exit_code is not None and exit_code >= 0:
            await self._handle_crash(self._process)
        elif exit_code is not None:
            logger.warning("etcd_exited", exit_code=exit_code)

    async def _restart_when_due(self, settings: EtcdSettings, cluster_token: str) -> None:
        """Make etcd drop a rotated key, or the votes of an election that it has not concluded.

        A member that keeps its Raft log needs no admission.
        """
        timeout_seconds = CANDIDACY_TIMEOUT_FACTOR * settings.clamp_election_timeout()
        term, deadline = 0, 0.0
        while (process := self._process) and process.exit_code is None:
            reason = None
            if term != self.get_open_election_term():
                term, deadline = self.get_open_election_term(), time.monotonic() + timeout_seconds
            elif term and time.monotonic() >= deadline:
                await self.read_position()
                if term == self.get_open_election_term():
                    reason = f"the election of Raft term {term} did not conclude"
            if settings.get_trusted_pem() != process.trusted_pem:
                reason = "a replica's certificate changed"
            if reason:
                logger.info("etcd_restarting", reason=reason)
                before = await asyncio.to_thread(read_log_position, settings.data_directory)
                if process.exit_code is not None:
                    return
                self._is_restarting = True
                try:
                    await process.stop()
                    after = await asyncio.to_thread(read_log_position, settings.data_directory)
                    if not before.raft_index or after[:2] < before[:2]:
                        return
                    if not await self._has_reported_entries(after):
                        return
                    self._process = EtcdProcess(settings, cluster_token, is_new_cluster=False)
                    self.position, self._initial_candidate_term = None, after.candidate_term
                finally:
                    self._is_restarting = False
                await asyncio.to_thread(self._process.write_pid_file)
            await asyncio.sleep(TRUST_CHECK_INTERVAL_SECONDS)

    async def _handle_crash(self, process: EtcdProcess) -> None:
        cause, settings = process.read_exit_cause(), self.settings
        logger.warning("etcd_exited", exit_code=process.exit_code, cause=cause.message)
        if cause.is_downgrade:
            raise EtcdVersionError(
                f"{settings.program} is older than the etcd that wrote {settings.data_directory} "
                f"({cause.message}). Install that etcd release again. The data was kept."
            )
        if cause.is_removed:
            self.removal_time = time.monotonic()
            await self.remove_data("replaced")
        elif not process.exit_code:  # SIGTERM, from outside.
            return
        if DISK_FULL_MESSAGE in cause.message:
            await self.read_position()
            if self.position and await self._has_reported_entries(self.position):
                self.full_disk_position = self.position
        self._crash_count += 1
        if self._crash_count >= MAX_CRASH_COUNT:
            self.failure = f"etcd exits at every start: {cause.message}. See {settings.log_path}"
            if cause.is_corruption:
                logger.error("etcd_data_corrupt", path=str(settings.data_directory))
                await self.remove_data("corrupt")
                self._crash_count = 0
