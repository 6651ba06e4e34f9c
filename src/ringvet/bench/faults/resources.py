"""Memory, threads and file descriptors of a cluster's processes over time."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from statistics import median

import psutil

from ringvet.bench.history.events import EventWriter
from ringvet.bench.history.membership import Json
from ringvet.simulation.cluster import LocalCluster

MEASURES = ("memory_mib", "thread_count", "descriptor_count")
QUARTER_COUNT = 4
SAMPLE_INTERVAL_SECONDS = 2.0


async def sample_resources(cluster: LocalCluster, writer: EventWriter) -> None:
    """Record every process of cluster until cancelled."""
    while True:
        for name, child in cluster.children.items():
            for role, pid in ((child.role, cluster.get_pid(name)), ("etcd", child.get_etcd_pid())):
                with suppress(psutil.Error):
                    if pid:
                        record_process(writer, role, psutil.Process(pid))
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)


def record_process(writer: EventWriter, role: str, process: psutil.Process) -> None:
    writer.record(
        "resources_sampled",
        role=role,
        memory_mib=process.memory_info().rss / 2**20,
        thread_count=process.num_threads(),
        descriptor_count=process.num_fds(),
    )


def summarize_resources(samples: list[Json]) -> dict[str, dict[str, list[int]]]:
    """Return, for each role and measure, the median in each quarter of the run, then the peak."""
    samples_by_role = defaultdict(list)
    for sample in samples:
        samples_by_role[sample["role"]].append(sample)
    return {
        role: {measure: summarize_series([item[measure] for item in items]) for measure in MEASURES}
        for role, items in samples_by_role.items()
        if len(items) >= QUARTER_COUNT
    }


def summarize_series(values: list[float]) -> list[int]:
    size = len(values) // QUARTER_COUNT
    quarters = (values[index * size : (index + 1) * size] for index in range(QUARTER_COUNT))
    return [*(round(median(quarter)) for quarter in quarters), round(max(values))]
