"""Replicas that run only their ledger, in one event loop, with real etcd members and mutual TLS."""

import asyncio
import os
import shutil
import signal
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from functools import wraps
from pathlib import Path
from typing import Any

import grpc

from ringvet.consortium.authority import Authority
from ringvet.consortium.config import ReplicaAddress, ReplicaConfig
from ringvet.consortium.kits import load_charter
from ringvet.consortium.local import provision_local_consortium
from ringvet.ledger.entry_log import connect_database
from ringvet.ledger.ledger import Leadership, LeadershipLostError, LedgerUnavailableError
from ringvet.ledger.segments import SegmentStore
from ringvet.protocol.document import Document, compute_digest
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import TurnSkipped
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.protocol.rules import RingRules
from ringvet.replica.recovery import ReplicaLedger, open_ledger
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.access import AccessControl
from ringvet.transport.channels import create_channel, create_server
from ringvet.transport.credentials import Credentials

BANK_NAMES = ["bank-0", "bank-1", "bank-2"]
WAIT_TIMEOUT_SECONDS = 60


def run_in_event_loop(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    @wraps(test)
    def run_test(*args: Any, **kwargs: Any) -> None:
        asyncio.run(asyncio.wait_for(test(*args, **kwargs), 4 * WAIT_TIMEOUT_SECONDS))

    return run_test


class LedgerCluster:
    def __init__(self, directory: Path, replica_count: int) -> None:
        self.names = list("abcde"[:replica_count])
        self.kits = provision_local_consortium(
            directory, BANK_NAMES, self.names, RingRules(), Document(), seed=0
        )
        self.charter = load_charter(self.kits.replicas["a"])
        self.configs: dict[str, ReplicaConfig] = {}
        self.configure({name: find_free_address() for name in self.names})
        self.credentials = {name: Credentials.load(kit) for name, kit in self.kits.replicas.items()}
        self.ledgers: dict[str, ReplicaLedger] = {}
        self.servers: dict[str, grpc.aio.Server] = {}
        self.tasks: dict[str, asyncio.Task[None]] = {}
        self.entries: list[bytes] = []
        """Every entry whose append returned."""
        self.witnesses: dict[str, LedgerEntry | None] = dict.fromkeys(BANK_NAMES)
        """The newest entry that each connected bank has seen."""
        self.names_without_banks: set[str] = set()
        self.unwritable_names: set[str] = set()
        """The replicas that report a write error in objects/."""
        self.archives: SegmentStore | None = None

    def configure(self, addresses: dict[str, str]) -> None:
        for name, kit in self.kits.replicas.items():
            self.configs[name] = ReplicaConfig(
                kit_directory=kit,
                state_directory=kit.with_name("state"),
                replicas=tuple(ReplicaAddress(name=n, address=a) for n, a in addresses.items()),
                bind_address=addresses[name],
            )

    def change_voters(self, voter_names: str, joining_names: str = "") -> None:
        """Give the stopped replicas a set with a new etcd cluster."""
        revision = self.credentials["a"].roster.replica_set.revision + 1
        unsigned = ReplicaSet(
            revision=revision,
            cluster_revision=revision,
            voter_names=tuple(voter_names),
            joining_names=tuple(joining_names),
            certificates=tuple(
                self.credentials[name].certificate_pem for name in voter_names + joining_names
            ),
        )
        replica_set = Authority.load(self.kits.authority_directory).sign_replica_set(unsigned)
        for credentials in self.credentials.values():
            credentials.roster.adopt_replica_set(replica_set)

    async def start(self, names: Iterable[str]) -> None:
        for name in names:
            self.tasks[name] = asyncio.create_task(self._serve(name))
            await self.wait_until(lambda name=name: name in self.ledgers)

    async def _serve(self, name: str) -> None:
        config, credentials = self.configs[name], self.credentials[name]
        server, access = create_server(config.bind_address, credentials), AccessControl(bool)
        try:
            async with open_ledger(
                config,
                credentials,
                self.charter,
                server,
                access,
                get_state=lambda: None,
                has_bank_quorum=lambda: name not in self.names_without_banks,
                can_write_objects=lambda: name not in self.unwritable_names,
                archives=self.archives,
            ) as ledger:
                await server.start()
                self.ledgers[name], self.servers[name] = ledger, server
                while True:
                    for bank, entry in self.witnesses.items():
                        ledger.record_witness(bank, entry)
                    await asyncio.sleep(0.2)
        finally:
            self.ledgers.pop(name, None)
            await server.stop(None)

    def get_etcd_pid(self, name: str) -> int:
        return int((self.configs[name].state_directory / "etcd.pid").read_text())

    async def kill(self, names: Iterable[str]) -> None:
        tasks = []
        for name in names:
            with suppress(FileNotFoundError, ProcessLookupError):
                os.kill(self.get_etcd_pid(name), signal.SIGKILL)
            tasks.append(self.tasks.pop(name))
            tasks[-1].cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    @contextmanager
    def pause_member(self, name: str) -> Iterator[None]:
        os.kill(pid := self.get_etcd_pid(name), signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def copy_disk(self, name: str) -> None:
        directory = self.configs[name].state_directory
        shutil.copytree(
            directory, directory.with_name("old-state"), ignore=shutil.ignore_patterns("etcd.pid")
        )

    def replace_disk(self, name: str, disk: str) -> None:
        """Give the stopped replica an "empty" disk, or the "old" one that copy_disk saved."""
        directory = self.configs[name].state_directory
        shutil.rmtree(directory)
        if disk == "old":
            directory.with_name("old-state").rename(directory)

    def truncate_local_log(self, name: str, length: int) -> None:
        """Leave the stopped replica as if it had copied only length entries from its member."""
        path = self.configs[name].state_directory / "ledger.sqlite"
        with closing(connect_database(path)) as connection, connection:
            connection.execute("DELETE FROM entries WHERE entry_index >= ?", (length,))

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        for _ in range(50 * WAIT_TIMEOUT_SECONDS):
            if predicate():
                return
            for task in self.tasks.values():
                if task.done():
                    task.result()
            await asyncio.sleep(0.02)
        reasons = {name: ledger.get_wait_reason() for name, ledger in self.ledgers.items()}
        raise AssertionError(f"timed out; wait reasons: {reasons}; tasks: {self.tasks}")

    async def wait_for_reason(self, name: str, text: str) -> str:
        await self.wait_until(lambda: text in (self.ledgers[name].get_wait_reason() or ""))
        return self.ledgers[name].get_wait_reason() or ""

    async def get_length(self, name: str) -> int:
        while True:
            await self.wait_until(lambda: not self.ledgers[name].get_wait_reason())
            with suppress(LedgerUnavailableError):
                return await self.ledgers[name].get_length()

    def get_head_hash(self) -> str:
        return compute_digest(self.entries[-1]) if self.entries else ""

    def create_entry(self, name: str) -> LedgerEntry:
        return LedgerEntry.create(
            self.credentials[name],
            self.charter.run_id,
            index=len(self.entries),
            previous_hash=self.get_head_hash(),
            record=TurnSkipped(bank=os.urandom(8).hex()),
            unix_seconds=0.0,
            epoch=self.ledgers[name].epoch,
        )

    async def append(self, name: str, count: int = 1) -> None:
        """Lead as name, append count entries, show the last to one bank, and resign."""
        leadership: Leadership | None = None
        for _ in range(count):
            entry = self.create_entry(name)
            while len(self.entries) == entry.index:
                if leadership is None:
                    await self.get_length(name)
                    leadership = await self.ledgers[name].acquire_leadership()
                try:
                    await leadership.append(entry.index, entry.to_bytes())
                    self.entries.append(entry.to_bytes())
                except LeadershipLostError:
                    leadership = None
                    assert await self.get_length(name) in (entry.index, entry.index + 1)
            if self.witnesses:
                self.witnesses[max(self.witnesses)] = entry
        assert leadership
        await leadership.resign()

    async def check_entries(self, names: Iterable[str]) -> None:
        """Assert that each replica opens and holds exactly the appended entries."""
        for name in names:
            assert await self.get_length(name) == len(self.entries)
            assert await self.ledgers[name].read(0, len(self.entries) + 1) == self.entries


def connect_etcd(cluster: LedgerCluster, name: str, credentials: Credentials | None = None):
    address = cluster.configs[name].etcd_client_bind_address
    return create_channel(address, credentials or cluster.credentials[name], name)


def flip_bytes(directory: Path, pattern: str) -> None:
    for path in directory.glob(pattern):
        path.write_bytes(path.read_bytes().replace(b"turn_skipped", b"turn_skiPped"))


@asynccontextmanager
async def run_ledger_cluster(directory: Path, replica_count: int) -> AsyncIterator[LedgerCluster]:
    cluster = LedgerCluster(directory, replica_count)
    try:
        await cluster.start(cluster.names)
        await cluster.check_entries(cluster.names)
        yield cluster
    finally:
        await cluster.kill(list(cluster.tasks))
