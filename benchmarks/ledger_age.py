"""A replica's memory, disk, flags and replacement on a long ledger, with two archives.

Usage: python benchmarks/ledger_age.py DIRECTORY [ROUND_COUNT]
DIRECTORY is the output of long_ledger.py. The first call archives its old entries and objects, as
the replicas would have over time. Each round then starts from a copy of that state.
"""

import asyncio
import shutil
import signal
import sqlite3
import sys
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

from replica_restart import POLL_INTERVAL_SECONDS, ReplicaProcesses, store_lagging_snapshot

from ringvet.consortium.archives import open_archives
from ringvet.consortium.config import (
    ArchiveLocation,
    ArchiveSettings,
    load_config,
    load_replica_config,
    save_config,
)
from ringvet.consortium.connection import call_ring
from ringvet.consortium.kits import load_charter
from ringvet.ledger.entry_log import open_entry_log
from ringvet.protocol.archive_status import ArchiveProgress
from ringvet.protocol.commands import FlagBanks, FlagCheckpoint
from ringvet.replica.archiving.progress_file import save_archive_progress
from ringvet.replica.fold_snapshot import load_fold
from ringvet.replica.ledger_archiving import archive_segment
from ringvet.replica.object_index import list_checkpoint_objects
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.operations import request_recovery

ARCHIVE_OPTIONS = {}
FLAG_TIMEOUT_SECONDS = 600
LOCAL_CHECKPOINT_MARGIN = 128
"""Stay local beyond those that the lagging snapshot has archived, for the oldest one's keyframe."""


def configure_archives(directory, replicas):
    targets = [ArchiveLocation(directory=directory / name) for name in ("archive-a", "archive-b")]
    for target in targets:
        target.directory.mkdir()
    for path in (item / "replica.toml" for item in replicas.directories.values()):
        settings = {"archive": ArchiveSettings(targets=targets, **ARCHIVE_OPTIONS)}
        save_config(load_replica_config(path).model_copy(update=settings), path)


async def archive_old_state(config):
    layout, archives = StateLayout(config.state_directory), open_archives(config)
    fold = load_fold(layout.ledger_path, load_charter(config.kit_directory).root_certificate)
    await archives.probe_targets()

    def move_objects(checkpoint):
        for path in (
            layout.objects_directory / item for item in list_checkpoint_objects(checkpoint)
        ):
            for connection in archives.connections:
                connection.target.put(path.name, path.read_bytes())
            path.unlink()

    if checkpoints := list(fold.state.archive.iterate_checkpoints())[:-LOCAL_CHECKPOINT_MARGIN]:
        with patch("os.fsync", lambda _: None):  # It would take most of the time.
            for checkpoint in checkpoints:
                move_objects(checkpoint)
        progress = ArchiveProgress().add_anchor(checkpoints[-1])
        filled_ids = dict.fromkeys(archives.list_identities(), progress.first_local_id)
        fields = {"filled_ids": filled_ids, "recheck_unix_seconds": time.time()}
        save_archive_progress(layout.objects_directory, progress.model_copy(update=fields))
    count, local_count = config.archive.segment_entry_count, config.archive.local_entry_count
    async with open_entry_log(layout.ledger_path) as log:
        while log.prefix.length + count <= log.length - local_count:
            assert await archive_segment(log, archives, count)
    with closing(sqlite3.connect(layout.ledger_path)) as connection:
        connection.execute("VACUUM")  # A log that archives as it grows reuses these pages.


def prepare_state(directory, replicas):
    first, *others = replicas.directories.values()
    for other in others:
        shutil.rmtree(other / "state")
    configure_archives(directory, replicas)
    asyncio.run(store_lagging_snapshot(first))
    asyncio.run(archive_old_state(load_replica_config(first / "replica.toml")))
    shutil.rmtree(first / "state" / "etcd", ignore_errors=True)
    (first / "state").rename(directory / "prepared")


async def wait_until_healthy(client):
    while not all(item and item.is_healthy() for item in (await client.get_statuses()).values()):
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def time_flag(client, replicas, action, label):
    """The longest status call shows for how long an event loop was blocked."""
    start_time, max_status_seconds, max_bytes = time.monotonic(), 0.0, 0
    flag = asyncio.create_task(client.submit_command(action, FLAG_TIMEOUT_SECONDS))
    while not flag.done():
        call_time = time.monotonic()
        await client.get_statuses()
        max_status_seconds = max(max_status_seconds, time.monotonic() - call_time)
        max_bytes = max(
            max_bytes, *(item.memory_info().rss for item in replicas.processes.values())
        )
        await asyncio.wait([flag], timeout=POLL_INTERVAL_SECONDS)
    await flag
    print(
        f"{label}: {time.monotonic() - start_time:.2f} s, {max_bytes / 2**30:.2f} GiB, "
        f"longest status {max_status_seconds:.2f} s",
        flush=True,
    )


async def measure_round(client, directory, replicas):
    names = list(replicas.directories)
    for item in replicas.directories.values():
        shutil.rmtree(item / "state", ignore_errors=True)
        shutil.copytree(directory / "prepared", item / "state")
    request_recovery(load_replica_config(replicas.directories[names[0]] / "replica.toml"))
    await replicas.time_start(client, names, "start of all")
    await wait_until_healthy(client)

    name = next(key for key, item in (await client.get_statuses()).items() if not item.is_leader)
    replicas.stop_replicas([name], signal.SIGKILL)
    shutil.rmtree(state_directory := replicas.directories[name] / "state")
    start_time = time.monotonic()
    await replicas.time_start(client, [name], "replacement until ready")
    await wait_until_healthy(client)
    print(f"replacement until healthy: {time.monotonic() - start_time:.1f} s")
    for pattern in ("ledger.sqlite*", "fold/*", "objects/*"):
        byte_count = sum(path.stat().st_size for path in state_directory.glob(pattern))
        print(f"{pattern}: {byte_count / 1e6:.1f} MB")

    state = await client.get_state()
    await time_flag(client, replicas, FlagCheckpoint(checkpoint_id=state.tip.id), "flag of the tip")
    label = f"flag of a bank, which undoes {state.tip.height:,} turns"
    await time_flag(client, replicas, FlagBanks(names=(state.tip.bank,)), label)
    replicas.stop_replicas(names, signal.SIGKILL)


def main(directory, round_count=1):
    replicas = ReplicaProcesses(directory := directory.absolute())
    if not (directory / "prepared").exists():
        prepare_state(directory, replicas)
    config = load_config(directory / "operator" / "operator.toml")
    try:
        for _ in range(round_count):
            call_ring(config, lambda client: measure_round(client, directory, replicas))
    finally:
        replicas.kill_replicas()


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
