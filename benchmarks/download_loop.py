"""Turn time at 60M parameters, with and without a bank that downloads the tip in a loop.

Usage: python benchmarks/download_loop.py DIRECTORY
One cluster alternates between the conditions, so that other load affects them alike.
"""

import asyncio
import multiprocessing
import statistics
import sys
import time
from contextlib import suppress
from pathlib import Path

import grpc
import psutil

from ringvet.bench.ring.bank_cache import BankCache
from ringvet.bench.ring.workload import RingWorkload, plan_ring
from ringvet.consortium.connection import call_ring
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.transport import ring_pb2 as messages

WORKLOAD = RingWorkload(
    model="full",
    bank_count=4,
    mean_row_count=2000,
    turn_count=4,
    warmup_turn_count=4,
    training_changes={"min_step_count": 2, "max_step_count": 2, "batch_row_count": 64},
)
ROUND_COUNT, STREAM_COUNT = 3, 4


def download_continuously(config, byte_count, condition):
    """With "once", download each tip once from each replica, which the limit permits."""

    async def run_stream(client, replica):
        request = messages.FetchRequest()
        while True:
            digest = (await client.get_state(600)).tip.digest
            if condition == "once" and digest == request.digest:
                await asyncio.sleep(0.3)
                continue
            request = messages.FetchRequest(digest=digest)
            with suppress(grpc.aio.AioRpcError):
                async for chunk in client.get_stub(replica, bulk=True).Fetch(request):
                    byte_count.value += len(chunk.data)

    async def run_streams(client):
        replicas = client.replica_names * (STREAM_COUNT if condition == "loop" else 1)
        await asyncio.gather(*(run_stream(client, replica) for replica in replicas))

    call_ring(config, run_streams)


async def wait_for_turns(client, turn_count):
    height = (await client.get_state(600)).tip.height + turn_count
    while (await client.get_state(600)).tip.height < height:
        await asyncio.sleep(0.1)


def measure_turns(cluster, byte_count):
    """Return, for each turn, the seconds, the replicas' processor seconds and the loop's MB."""

    def read_counters():
        processes = [psutil.Process(cluster.get_pid(name)) for name in cluster.replica_configs]
        processor_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
        return time.monotonic(), processor_seconds, byte_count.value / 1e6

    async def measure(client):
        await wait_for_turns(client, 2)  # The loop starts or stops, and uses up its burst.
        start = read_counters()
        await wait_for_turns(client, WORKLOAD.turn_count)
        pairs = zip(start, read_counters(), strict=True)
        return [(after - before) / WORKLOAD.turn_count for before, after in pairs]

    return call_ring(cluster.operator_config, measure)


def main(directory):
    context = multiprocessing.get_context("forkserver")
    byte_count, results = context.RawValue("q", 0), {"alone": [], "once": [], "loop": []}
    plan, bank_files = plan_ring(WORKLOAD), {}
    for name in plan.profiles:
        (cache := BankCache(directory / "data", plan, name)).prepare_directory()
        bank_files[name] = cache.data_path
    spec = ClusterSpec(bank_files, plan.settings, plan.rules)
    with LocalCluster(directory / "run", spec) as cluster:
        call_ring(cluster.operator_config, lambda client: wait_for_turns(client, 2))
        for _ in range(ROUND_COUNT):
            results["alone"].append(measure_turns(cluster, byte_count))
            for condition, bank in (("once", "bank-001"), ("loop", "bank-000")):
                arguments = (cluster.bank_configs[bank], byte_count, condition)
                process = context.Process(target=download_continuously, args=arguments, daemon=True)
                process.start()
                results[condition].append(measure_turns(cluster, byte_count))
                process.kill()
    for condition, rows in results.items():
        for unit, values in zip(("s", "processor s", "MB"), zip(*rows, strict=True), strict=True):
            rounds = ", ".join(f"{value:.2f}" for value in values)
            print(f"{condition}: {statistics.median(values):.2f} {unit} a turn ({rounds})")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
