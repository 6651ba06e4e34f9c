"""Starting a replica's etcd member once it is admitted, and judging why it exited."""

import asyncio
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager

import structlog

from ringvet.replica.recovery.admission import Start
from ringvet.storage.etcd_client import EtcdClient, EtcdMember
from ringvet.storage.etcd_process import EtcdProcess, EtcdSettings, remove_member_data
from ringvet.storage.etcd_wal import LogPosition, read_log_position
from ringvet.storage.ledger import LedgerUnavailableError

MAX_CRASH_COUNT = 3
STABLE_UPTIME_SECONDS = 5.0

logger = structlog.get_logger()


def identify_members(
    members: Sequence[EtcdMember], peer_urls: Mapping[str, str]
) -> dict[str, EtcdMember]:
    """Return each replica's member: by peer URL, else by name, else the only one left."""
    names = {url: name for name, url in peer_urls.items()}
    identified = {names.get(member.peer_urls[0], member.name): member for member in members}
    identified = {name: member for name, member in identified.items() if name in peer_urls}
    unknown_members = [member for member in members if member not in identified.values()]
    unknown_names = [name for name in peer_urls if name not in identified]
    if len(unknown_names) > 1 or len(unknown_members) != len(unknown_names):
        raise LedgerUnavailableError(
            f"etcd's members {[member.peer_urls[0] for member in members]} do not match the "
            "etcd_peer_address values of [[replicas]]"
        )
    return identified | dict(zip(unknown_names, unknown_members, strict=True))


class Member:
    """The member keeps its identity when it loses its data, so the quorum size never changes."""

    def __init__(self, settings: EtcdSettings, clients: Mapping[str, EtcdClient]) -> None:
        self.settings = settings
        self.position: LogPosition | None = None
        self.failure: str | None = None
        """Why the member could not run, until it has run again."""
        self._clients = clients
        self._process: EtcdProcess | None = None
        self._crash_count = 0

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.exit_code is None

    async def read_position(self) -> None:
        try:
            self.position = await asyncio.to_thread(read_log_position, self.settings.data_directory)
        except OSError:
            self.position = None if self.is_running else LogPosition()

    async def remove_data(self, archive_suffix: str | None = None) -> None:
        await asyncio.to_thread(remove_member_data, self.settings, archive_suffix)
        self.position = LogPosition()

    async def prepare_join(self, peer_names: Sequence[str]) -> None:
        """Make the stopped member's data redundant, and remove it. peer_names have a quorum."""
        name, client = self.settings.name, self._clients[peer_names[0]]
        await client.write_barrier()
        urls = {replica: self.settings.get_peer_url(replica) for replica in self._clients}
        members = identify_members(await client.list_members(), urls)
        if members[name].peer_urls != [urls[name]]:
            await client.update_peer_url(members[name].member_id, urls[name])
        # A Raft leader remembers how much each member has acknowledged, and a member that has
        # less panics. A new Raft leader assumes nothing.
        leader_id = await client.get_raft_leader_id()
        leaders = [peer for peer, member in members.items() if member.member_id == leader_id]
        successors = [peer for peer in peer_names if peer not in leaders]
        if not leaders or leaders == [name]:
            raise LedgerUnavailableError("the other members have no Raft leader")
        successors = successors or [peer for peer in members if peer not in (name, *leaders)]
        await self._clients[leaders[0]].move_raft_leader(members[successors[0]].member_id)
        await self.remove_data()

    def record_success(self) -> None:
        self.failure, self._crash_count = None, 0

    def record_uptime(self, uptime_seconds: float) -> None:
        assert self._process
        self._process.limit_log_file()
        if uptime_seconds > STABLE_UPTIME_SECONDS:
            self.failure = None

    @asynccontextmanager
    async def run(self, start: Start, cluster_token: str) -> AsyncIterator[None]:
        logger.info("etcd_starting", mode=start.name.lower(), position=self.position)
        start_time = time.monotonic()
        process = self._process = EtcdProcess(
            self.settings, cluster_token, is_new_cluster=start is Start.BOOTSTRAP
        )
        try:
            await asyncio.to_thread(process.write_pid_file)
            yield
            exit_code = process.exit_code
        finally:
            await process.stop()
            self.position = None
        if exit_code is not None:
            logger.warning("etcd_exited", exit_code=exit_code, log=str(self.settings.log_path))
        # A negative code is a signal from outside, which says nothing about the data.
        if exit_code is not None and exit_code > 0:
            await self._handle_crash(process, time.monotonic() - start_time)

    async def _handle_crash(self, process: EtcdProcess, uptime_seconds: float) -> None:
        if cause := process.find_environment_error():
            self.failure = f"etcd cannot run: {cause}. See {self.settings.log_path}"
            return
        self._crash_count = self._crash_count + 1 if uptime_seconds < STABLE_UPTIME_SECONDS else 1
        if self._crash_count >= MAX_CRASH_COUNT:
            self.failure = f"etcd exits at every start. See {self.settings.log_path}"
            if self._crash_count == MAX_CRASH_COUNT:
                logger.error("etcd_data_corrupt", path=str(self.settings.data_directory))
                await self.remove_data("corrupt")
