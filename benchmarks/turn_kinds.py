"""Time a full-size turn of the routed model, split or local, on an emulated link.

Usage: python benchmarks/turn_kinds.py DIRECTORY split|local MEGABITS_PER_SECOND ROUND_TRIP_MS

Two banks and one replica have the settings of 240 banks of 2M rows, and default timeouts. The
turn trains on 2M rows, which it samples from a file of 100,000.
"""

import asyncio
import sys
from pathlib import Path

from ringvet.bank.openmp import limit_spin_count
from ringvet.consortium.settings import choose_default_settings
from ringvet.logs import read_log_events
from ringvet.model.threads import count_usable_cores
from ringvet.simulation.attacks.workload import Workload
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.links import LinkConditions, LinkEmulator


async def wait_for_first_decision(cluster: LocalCluster) -> str:
    async with cluster.create_operator_client() as client:
        await client.get_state(300)
        while True:
            await asyncio.sleep(1)
            for entry in await client.read_entries(0):
                if entry.record.type in ("checkpoint_accepted", "attempt_refused"):
                    return f"{entry.record.type} {getattr(entry.record, 'reason', '')}"


def measure_turn(directory: Path, turn_kind: str, conditions: LinkConditions) -> None:
    if turn_kind == "local":
        limit_spin_count()  # As `ringvet bank run` does, and `ringvet replica run` does not.
    workload = Workload("transactions", 2, 100_000, seed=100)
    settings, rules = choose_default_settings(workload.schema, "routed", [2_000_000] * 240, 2)
    step_count = settings.training.max_step_count
    training = settings.training.model_copy(update={"min_step_count": step_count})
    with LinkEmulator() as emulator:
        emulator.set_conditions("banks", conditions)
        spec = ClusterSpec(
            workload.write_files(directory / "data"),
            settings.model_copy(update={"turn_kind": turn_kind, "training": training}),
            rules,
            replica_count=1,
            replica_thread_count=count_usable_cores(),
            bank_thread_count=None,
            route_address=lambda _source, _target, address: emulator.add_route("banks", address),
        )
        with LocalCluster(directory / "run", spec) as cluster:
            print(asyncio.run(wait_for_first_decision(cluster)))
            for name in cluster.children:
                lines = Path(f"/proc/{cluster.get_pid(name)}/status").read_text().splitlines()
                print(name, *(line for line in lines if line.startswith("VmHWM")))
    for event in read_log_events(cluster.children["replica-0"].log_path):
        if event["event"] == "training_finished":
            keys = ("train_seconds", "received_byte_count", "sent_byte_count")
            print(*(f"{key}={event[key]:,.0f}" for key in keys))


if __name__ == "__main__":
    link = LinkConditions(float(sys.argv[4]) / 1e3, float(sys.argv[3]) * 1e6)
    measure_turn(Path(sys.argv[1]), sys.argv[2], link)
