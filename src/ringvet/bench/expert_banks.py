"""Banks that only publish and check experts, as tasks of this process, on a local cluster."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from ringvet.bank.experts.checks import check_experts
from ringvet.bank.view import RingView
from ringvet.consortium.connection import create_client
from ringvet.data.dataset import Dataset
from ringvet.simulation.cluster import LocalCluster
from ringvet.transport.client import RingClient


@asynccontextmanager
async def connect_expert_bank(
    cluster: LocalCluster, name: str, dataset: Dataset | None
) -> AsyncIterator[tuple[RingClient, RingView]]:
    """Connect as a bank whose process does not run. Without a dataset it sends no verdict."""
    config = cluster.bank_configs[name]
    async with create_client(config) as client, asyncio.TaskGroup() as group:
        view = RingView(client, config.state_directory)
        view.announce_readiness(dataset.row_count if dataset else 1)  # 0 would get it no seat.
        tasks = [group.create_task(view.run())]
        if dataset:
            settings = cluster.spec.settings
            checking = check_experts(client, client.credentials, view, settings, lambda: dataset)
            tasks.append(group.create_task(checking))
        yield client, view
        for task in tasks:
            task.cancel()
