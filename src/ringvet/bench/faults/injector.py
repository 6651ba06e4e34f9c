"""Applies one fault to a process of a local cluster, holds it, and undoes it."""

import asyncio
import os
import random
import shutil
import signal
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress

import psutil

from ringvet.bench.faults.disks import copy_directory, corrupt_files
from ringvet.bench.faults.failpoints import FailpointBoard
from ringvet.bench.faults.network import FaultNetwork, Impairment, get_etcd_name
from ringvet.bench.faults.plan import FaultKind
from ringvet.bench.faults.torn_writes import tear_raft_log, tear_sqlite_log
from ringvet.bench.history.events import EventWriter
from ringvet.ledger.etcd_wal import read_log_position
from ringvet.replica.recovery.layout import StateLayout
from ringvet.simulation.cluster import LocalCluster

IMPAIRMENTS = {
    FaultKind.PARTITION: Impairment(block_inbound=True, block_outbound=True),
    FaultKind.PARTITION_INBOUND: Impairment(block_inbound=True),
    FaultKind.PARTITION_OUTBOUND: Impairment(block_outbound=True),
    FaultKind.DELAY: Impairment(round_trip_seconds=0.4),
    FaultKind.THROTTLE: Impairment(bits_per_second=500_000),
}
DATA_LOSS_KINDS = frozenset({FaultKind.DISK_OLD, FaultKind.DISK_EMPTY, FaultKind.DISK_CORRUPT})


class FaultInjector:
    """A fault on a replica includes its etcd member. With etcd_only, it spares the replica."""

    def __init__(
        self,
        cluster: LocalCluster,
        network: FaultNetwork,
        failpoints: FailpointBoard,
        writer: EventWriter,
    ) -> None:
        self._cluster, self._network = cluster, network
        self._failpoints, self._writer = failpoints, writer

    @asynccontextmanager
    async def hold_fault(
        self, kind: FaultKind, name: str, etcd_only: bool = False, seed: int = 0
    ) -> AsyncIterator[None]:
        """Keep the fault in force during the block. An old disk dates from the start of it."""
        self._writer.record("fault_injected", kind=kind, target=name, etcd_only=etcd_only)
        if kind in DATA_LOSS_KINDS:
            async with self._damage_disk(kind, name, etcd_only, seed):
                yield
        elif kind is FaultKind.TORN_WRITE:
            self.stop_process(name)
            try:
                yield
                await asyncio.to_thread(self._tear_logs, name, random.Random(seed))
            finally:
                self._cluster.start(name)
        else:
            with self._disturb_process(kind, name, etcd_only):
                yield
        self._writer.record("fault_undone", kind=kind, target=name)

    def send_signal(
        self, name: str, signal_number: signal.Signals, etcd_only: bool = False
    ) -> None:
        etcd_pid = self._cluster.children[name].get_etcd_pid()
        for pid in filter(None, (None if etcd_only else self._cluster.get_pid(name), etcd_pid)):
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    @contextmanager
    def _disturb_process(self, kind: FaultKind, name: str, etcd_only: bool) -> Iterator[None]:
        link_ends = [get_etcd_name(name), *([] if etcd_only else [name])]
        full_disk_path = self._failpoints.get_full_disk_path(name)
        if kind in IMPAIRMENTS:
            self._network.set_impairment(link_ends, IMPAIRMENTS[kind])
        elif kind is FaultKind.PAUSE:
            self.send_signal(name, signal.SIGSTOP, etcd_only)
        elif kind is FaultKind.DISK_FULL:
            self._limit_etcd_writes(name, 0)
            if not etcd_only:
                full_disk_path.touch()
        elif etcd_only:
            self.send_signal(name, signal.SIGKILL, etcd_only)
        else:
            self.stop_process(name)
        try:
            yield
        finally:
            if kind in IMPAIRMENTS:
                self._network.set_impairment(link_ends, Impairment())
            elif kind is FaultKind.PAUSE:
                self.send_signal(name, signal.SIGCONT, etcd_only)
            elif kind is FaultKind.DISK_FULL:
                self._limit_etcd_writes(name, psutil.RLIM_INFINITY)
                full_disk_path.unlink(missing_ok=True)
            else:
                self._cluster.start(name)

    def _tear_logs(self, name: str, generator: random.Random) -> None:
        """Make the torn Raft entry the newest of all replicas', which is the worst case."""
        directories = map(self._cluster.get_state_directory, self._cluster.replica_names)
        best = max(read_log_position(directory / "etcd") for directory in directories)
        directory = self._cluster.get_state_directory(name)
        tear_raft_log(directory / "etcd", best._replace(raft_index=best.raft_index + 1), generator)
        tear_sqlite_log(StateLayout(directory).ledger_path, generator)

    def _limit_etcd_writes(self, name: str, file_bytes: int) -> None:
        """With file_bytes 0, every write by the member fails, as on a full disk."""
        with suppress(psutil.Error):
            if pid := self._cluster.children[name].get_etcd_pid():
                psutil.Process(pid).rlimit(psutil.RLIMIT_FSIZE, (file_bytes, psutil.RLIM_INFINITY))

    def stop_process(self, name: str) -> None:
        etcd_pid = self._cluster.children[name].get_etcd_pid()
        self._cluster.kill(name, restart=False)
        if etcd_pid:
            with suppress(ProcessLookupError):
                os.kill(etcd_pid, signal.SIGKILL)

    @asynccontextmanager
    async def _damage_disk(
        self, kind: FaultKind, name: str, etcd_only: bool, seed: int
    ) -> AsyncIterator[None]:
        state_directory = self._cluster.get_state_directory(name)
        directory = state_directory / "etcd" if etcd_only else state_directory
        snapshot_directory = state_directory.with_name("snapshot")
        if kind is FaultKind.DISK_OLD:
            self.stop_process(name)
            await asyncio.to_thread(copy_directory, directory, snapshot_directory)
            self._cluster.start(name)
        else:
            self.stop_process(name)
        try:
            yield
        finally:
            self.stop_process(name)
            damaged_files = ["all"]
            if kind is FaultKind.DISK_CORRUPT:
                damaged_files = corrupt_files(directory, random.Random(seed))
            else:
                await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
                if snapshot_directory.exists():
                    snapshot_directory.rename(directory)
            self._writer.record("disk_damaged", kind=kind, target=name, files=damaged_files)
            self._cluster.start(name)
