"""Seconds from the start of `ringvet replica run` until it serves, and until a replica leads.

Usage: python benchmarks/replica_restart.py DIRECTORY [ROUND_COUNT]
DIRECTORY is the output of long_ledger.py. Every restart is the worst case: the snapshot is a whole
interval behind the ledger. A cold one also has its state files evicted from the page cache.
"""

import asyncio
import itertools
import os
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

import psutil

from ringvet.consortium.config import load_config, load_replica_config
from ringvet.consortium.connection import call_ring
from ringvet.consortium.kits import load_charter
from ringvet.ledger.entry_log import iterate_entries
from ringvet.protocol.ledger import LedgerEntry
from ringvet.replica.fold_snapshot import SNAPSHOT_INTERVAL_ENTRIES, SnapshotStore
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.operations import request_recovery
from ringvet.transport.credentials import Credentials

POLL_INTERVAL_SECONDS = 0.05
CASES = (("stop", "warm"), ("crash", "warm"), ("crash", "cold"))


class ReplicaProcesses:
    def __init__(self, directory):
        self.directories = {path.name: path for path in sorted(directory.glob("replicas/*"))}
        self.processes = {}

    def start_replica(self, name):
        directory = self.directories[name]
        with (directory / "log.jsonl").open("a") as log_file:
            command = ["ringvet", "replica", "run", "--config", directory / "replica.toml"]
            self.processes[name] = psutil.Popen(command, stderr=log_file)

    def stop_replicas(self, names, signal_number):
        processes = [self.processes.pop(name) for name in list(names)]
        children = [child for process in processes for child in process.children()]
        for process in processes:
            process.send_signal(signal_number)
        psutil.wait_procs(processes + children, timeout=30)

    def kill_replicas(self):
        for process in self.processes.values():
            if process.poll() is None:
                process.kill()

    def evict_files(self, name):
        state_directory = self.directories[name] / "state"
        patterns = ("ledger.sqlite*", "fold/*", "etcd/member/*/*")
        for path in itertools.chain(*map(state_directory.glob, patterns)):
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    async def time_start(self, client, names, label):
        start_time = time.monotonic()
        for name in names:
            self.start_replica(name)
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            statuses = (await client.get_statuses()).values()
            is_serving = all(item and item.is_ready for item in statuses)
            if is_serving and any(item.is_leader for item in statuses):
                break
            if any(process.poll() is not None for process in self.processes.values()):
                raise SystemExit("a replica exited; see its log.jsonl")
        length, seconds = (await client.get_state()).length, time.monotonic() - start_time
        memory = max(self.processes[name].memory_info().rss for name in names) / 2**30
        print(f"{label}: {seconds:.1f} s, {memory:.2f} GiB, {length:,} entries", flush=True)


async def store_lagging_snapshot(directory):
    """Fold the ledger as a replica does, but stop a whole interval before its end."""
    config = load_replica_config(directory / "replica.toml")
    path, interval = StateLayout(config.state_directory).ledger_path, SNAPSHOT_INTERVAL_ENTRIES
    root, signer = (
        load_charter(config.kit_directory).root_certificate,
        Credentials.load(config.kit_directory),
    )
    # A few entries remain for this benchmark to append before the next snapshot is due.
    length = LedgerEntry.from_bytes(next(iterate_entries(path, -1))).index - interval + 8
    with closing(SnapshotStore(path, root, signer)) as store:
        fold = await store.load()
        while fold.length < length:
            entries = iterate_entries(path, fold.length, min(interval, length - fold.length))
            for entry in map(LedgerEntry.from_bytes, entries):
                fold.apply_entry(fold.validate_stored_entry(entry), entry)
            await store.store(fold)


async def measure_restarts(client, replicas, round_count):
    await asyncio.gather(*map(store_lagging_snapshot, replicas.directories.values()))
    names = list(replicas.directories)
    config = load_replica_config(replicas.directories[names[0]] / "replica.toml")
    request_recovery(config)  # The built ledger has no etcd data.
    await replicas.time_start(client, names, "all, with a forced recovery")
    for _, scope, (cause, cache) in itertools.product(range(round_count), ("leader", "all"), CASES):
        statuses = await client.get_statuses()
        selected = [name for name in names if scope == "all" or statuses[name].is_leader]
        replicas.stop_replicas(selected, signal.SIGKILL if cause == "crash" else signal.SIGTERM)
        for name in selected if cache == "cold" else ():
            replicas.evict_files(name)
        await replicas.time_start(client, selected, f"{scope}, after a {cause}, {cache}")


def main(directory, round_count=3):
    replicas = ReplicaProcesses(directory)
    config = load_config(directory / "operator" / "operator.toml")
    try:
        call_ring(config, lambda client: measure_restarts(client, replicas, round_count))
    finally:
        replicas.kill_replicas()


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
