"""What it costs the replicas when every bank submits its expert at the same instant."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from dataclasses import dataclass
from pathlib import Path

import psutil

from ringvet.bank.experts.exchange import publish_expert
from ringvet.bench.expert_banks import connect_expert_bank
from ringvet.bench.faults.observer import STALL_TIMEOUT_SECONDS, RingStalledError
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.status import wait_for_status
from ringvet.data.dataset import open_dataset
from ringvet.protocol.commands import PauseRing
from ringvet.simulation.cluster import LocalCluster
from ringvet.simulation.sample_experts import create_sample_expert
from ringvet.transport.client import RingClient


@dataclass(frozen=True)
class PublicationCost:
    accepted_count: int
    expert_bytes: int
    elapsed_seconds: float
    """Includes the checks of all panel members, which share one process."""
    leader_processor_seconds: float
    entry_count: int
    ledger_bytes: int
    snapshot_bytes: int
    """The growth of a snapshot of the ring state."""


def measure_publication(directory: Path, bank_count: int, replica_count: int) -> PublicationCost:
    """Run real replicas of a paused ring, and every bank as a task of this process."""
    spec = create_workload_spec(directory, bank_count, replica_count, attack_name="no_attack")
    cluster = LocalCluster(directory, spec)
    for bank in spec.bank_files:
        del cluster.children[bank]

    async def connect_and_publish() -> PublicationCost:
        # A thread for each panel member would spend most of its time waiting for the GIL.
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        async with AsyncExitStack() as stack:
            operator = await stack.enter_async_context(cluster.create_operator_client())
            clients: list[RingClient] = []
            for bank, path in spec.bank_files.items():
                if len(clients) == bank_count - 1:  # The last connection would start a turn.
                    await operator.submit_command(PauseRing(), STALL_TIMEOUT_SECONDS)
                dataset = open_dataset(path, spec.settings.data_schema, directory / "cache" / bank)
                connection = connect_expert_bank(cluster, bank, dataset)
                clients.append((await stack.enter_async_context(connection))[0])
            return await publish_experts(cluster, operator, clients)

    with cluster:
        return asyncio.run(connect_and_publish())


async def publish_experts(
    cluster: LocalCluster, operator: RingClient, clients: list[RingClient]
) -> PublicationCost:
    status = await wait_for_status(operator, "connected", STALL_TIMEOUT_SECONDS)
    if not (status.leader and status.has_reached("connected")):
        raise RingStalledError(f"the ring is still {status.activity.describe()}")
    level_counts = cluster.spec.settings.data_schema.level_counts
    experts = [create_sample_expert("valid", level_counts, seed) for seed in range(len(clients))]
    leader, before = psutil.Process(cluster.get_pid(status.leader)), await operator.get_state()
    start_time, start_processor_seconds = time.monotonic(), sum(leader.cpu_times()[:2])
    async with asyncio.TaskGroup() as group:
        for client, data in zip(clients, experts, strict=True):
            group.create_task(publish_expert(client, client.credentials, 1, data))
    elapsed_seconds = time.monotonic() - start_time
    processor_seconds = sum(leader.cpu_times()[:2]) - start_processor_seconds
    after = await operator.get_state()
    entries = [entry async for entry in operator.iterate_entries(before.length)]
    return PublicationCost(
        accepted_count=len(after.list_experts()),
        expert_bytes=len(experts[0] or b""),
        elapsed_seconds=round(elapsed_seconds, 2),
        leader_processor_seconds=round(processor_seconds, 2),
        entry_count=len(entries),
        ledger_bytes=sum(len(entry.to_bytes()) for entry in entries),
        snapshot_bytes=len(after.model_dump_json()) - len(before.model_dump_json()),
    )
