"""Time a full-size turn of the routed model, split or local, on an emulated link.

Usage: python benchmarks/turn_kinds.py DIRECTORY split|local MEGABITS_PER_SECOND ROUND_TRIP_MS

Two banks and one replica have the settings of 240 banks of 2M rows, and default timeouts. The
turn trains on 2M rows, which it samples from a file of 100,000. The emulated link has one core, the
replica has half of the others, and the banks share the other half. Exits with 1 if the turn is
refused.
"""

import asyncio
import os
import sys
from functools import partial
from pathlib import Path

from ringvet.bench.links import LinkConditions, LinkEmulator
from ringvet.consortium.settings import choose_default_settings
from ringvet.logs import read_log_events
from ringvet.model.openmp import BANK_SPIN_COUNT, REPLICA_SPIN_COUNT, limit_spin_count
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import AttemptRefused, CheckpointAccepted
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.cluster import ClusterSpec, LocalCluster

MODEL, ROW_COUNT = "routed", 2_000_000


async def wait_for_first_decision(cluster: LocalCluster) -> list[LedgerEntry]:
    """Return the ledger's entries up to the acceptance or refusal of the first turn."""
    async with cluster.create_operator_client() as client:
        await client.get_state(300)
        while True:
            await asyncio.sleep(1)
            entries = await client.read_entries(0)
            for index, entry in enumerate(entries):
                if isinstance(entry.record, CheckpointAccepted | AttemptRefused):
                    return entries[: index + 1]


def assign_cores(cores: list[int], role: str, name: str) -> None:
    """The leader's threads spin, so a split turn is far slower if its bank shares their cores."""
    half_count = max(1, len(cores) // 2)
    os.sched_setaffinity(0, cores[:half_count] if role == "replica" else cores[-half_count:])


def measure_turn(directory: Path, turn_kind: str, conditions: LinkConditions) -> None:
    limit_spin_count(BANK_SPIN_COUNT if turn_kind == "local" else REPLICA_SPIN_COUNT)
    workload = Workload("transactions", 2, 100_000, seed=100)
    settings, rules = choose_default_settings(workload.schema, MODEL, [ROW_COUNT] * 240, 2)
    step_count = settings.training.max_step_count
    training = settings.training.model_copy(update={"min_step_count": step_count})
    link_core, *cores = sorted(os.sched_getaffinity(0))
    # As by default, one core of each half is left to the threads that serve the network.
    thread_count = max(1, len(cores) // 2 - 1)
    os.sched_setaffinity(0, [link_core])  # The emulator's relay process inherits this.
    with LinkEmulator() as emulator:
        os.sched_setaffinity(0, [link_core, *cores])
        emulator.set_conditions("banks", conditions)
        spec = ClusterSpec(
            workload.write_files(directory / "data"),
            settings.model_copy(update={"turn_kind": turn_kind, "training": training}),
            rules,
            replica_count=1,
            replica_thread_count=thread_count,
            bank_thread_count=thread_count,
            process_initializer=partial(assign_cores, cores),
            route_address=lambda _source, _target, address: emulator.add_route("banks", address),
        )
        with LocalCluster(directory / "run", spec) as cluster:
            entries = asyncio.run(wait_for_first_decision(cluster))
            for name in cluster.children:
                lines = Path(f"/proc/{cluster.get_pid(name)}/status").read_text().splitlines()
                print(name, *(line for line in lines if line.startswith("VmHWM")))
    if isinstance(refusal := entries[-1].record, AttemptRefused):
        sys.exit(f"the turn was refused as {refusal.reason}: {refusal.detail}")
    times = {entry.record.type: entry.unix_seconds for entry in entries}
    print(f"attempt_seconds={times['checkpoint_accepted'] - times['attempt_opened']:.1f}")
    for event in read_log_events(cluster.children["replica-0"].log_path):
        if event["event"] == "training_finished":
            keys = ("train_seconds", "received_byte_count", "sent_byte_count")
            print(*(f"{key}={round(event[key], 1):,}" for key in keys))


if __name__ == "__main__":
    link = LinkConditions(float(sys.argv[4]) / 1e3, float(sys.argv[3]) * 1e6)
    measure_turn(Path(sys.argv[1]), sys.argv[2], link)
