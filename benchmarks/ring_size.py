"""Median hand-off in a ring of 24 banks and in a large one, alternately.

Usage: python benchmarks/ring_size.py DIRECTORY [BANK_COUNT [ROUND_COUNT]]
Both rings are timed in their first lap. Each is paused until every expert is published, since
training them all would occupy the one machine that the banks share here.
"""

import asyncio
import statistics
import sys
import tempfile
from pathlib import Path

from ringvet.bench.ring.workload import RingWorkload, plan_ring
from ringvet.consortium.connection import call_ring, submit_command
from ringvet.protocol.commands import PauseRing, ResumeRing
from ringvet.protocol.timeouts import Timeouts
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.simulation.generators.files import write_bank_file

WARMUP_TURN_COUNT, TURN_COUNT = 4, 12
SMALL_BANK_COUNT = 24
TIMEOUT_SECONDS = 1800


def create_cluster(directory, bank_count, seed):
    workload = RingWorkload(
        model="small",
        bank_count=bank_count,
        mean_row_count=1000,
        zipf_exponent=0,
        turn_count=TURN_COUNT,
        warmup_turn_count=WARMUP_TURN_COUNT,
        seed=seed,
        training_changes={"min_step_count": 64, "max_step_count": 64, "batch_row_count": 128},
    )
    plan = plan_ring(workload)
    paths = {name: directory / f"{name}.parquet" for name in plan.profiles}
    for name, path in paths.items():
        write_bank_file(plan.generator, plan.profiles[name], path, None)
    timeouts = Timeouts(startup_timeout_seconds=TIMEOUT_SECONDS)
    spec = ClusterSpec(paths, plan.settings, plan.rules, seed=seed, timeouts=timeouts)
    return LocalCluster(directory, spec)


async def wait_for_experts(cluster, client):
    while True:
        cluster.raise_failure()
        state = await client.get_state(TIMEOUT_SECONDS)
        await asyncio.sleep(2)
        if all(map(state.is_expert_decided, cluster.bank_configs)):
            return state.length


async def collect_handoff_seconds(cluster, client):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        length, durations = await wait_for_experts(cluster, client), []
        await client.submit_command(ResumeRing())
        while len(durations) < WARMUP_TURN_COUNT + TURN_COUNT:
            await asyncio.sleep(2)
            entries = await client.read_entries(length)
            length += len(entries)
            durations += filter(None, (entry.phase_seconds.get("handoff") for entry in entries))
    return durations[WARMUP_TURN_COUNT - 1 :][:TURN_COUNT]  # The first turn has no hand-off.


def measure_handoff_seconds(directory, bank_count, seed):
    cluster = create_cluster(directory, bank_count, seed)
    *names, last_bank = cluster.children
    try:
        for name in names:
            cluster.start(name)
        submit_command(cluster.operator_config, PauseRing(), TIMEOUT_SECONDS)
        cluster.start(last_bank)  # The first turn waits for every bank.
        config = cluster.operator_config
        return call_ring(config, lambda client: collect_handoff_seconds(cluster, client))
    finally:
        cluster.stop()


def main(directory, bank_count=1000, round_count=3):
    directory.mkdir(parents=True, exist_ok=True)
    samples = {SMALL_BANK_COUNT: [], bank_count: []}
    for seed in range(100, 100 + round_count):
        for count, durations in samples.items():
            with tempfile.TemporaryDirectory(dir=directory) as run_directory:
                durations += measure_handoff_seconds(Path(run_directory), count, seed)
            median = statistics.median(durations[-TURN_COUNT:])
            print(f"seed {seed}, {count} banks: {1000 * median:.1f} ms", flush=True)
    small, large = map(statistics.median, samples.values())
    print(f"all rounds: {1000 * large:.1f} ms / {1000 * small:.1f} ms = {large / small:.3f}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
