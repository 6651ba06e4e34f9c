"""Fixtures and helpers that test_impaired_leader.py shares with other tests."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import (
    AsyncExitStack,
    asynccontextmanager,
    closing,
    suppress,
)
from unittest.mock import patch

from ringvet.consortium.config import split_address
from ringvet.ledger.ledger import Leadership
from ringvet.transport.channels import create_channel
from tests.support.ledger_cluster import LedgerCluster, run_ledger_cluster


@asynccontextmanager
async def run_campaign(
    cluster: LedgerCluster, name: str
) -> AsyncIterator[asyncio.Task[Leadership]]:
    task = asyncio.create_task(cluster.ledgers[name].acquire_leadership())
    try:
        yield task
    finally:
        task.cancel()


async def start_relay(address: str, is_dropping: asyncio.Event, is_upstream: bool, mtu_bytes: int):
    """Once is_dropping is set, stall one direction at its first write of mtu_bytes or more."""

    async def forward(reader, writer, is_faulty):
        is_stalled = False
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                is_stalled |= is_faulty and is_dropping.is_set() and len(data) >= mtu_bytes
                if not is_stalled:
                    writer.write(data)

    async def relay_connection(client_reader, client_writer):
        reader, writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(
            forward(client_reader, writer, is_upstream),
            forward(reader, client_writer, not is_upstream),
        )

    return await asyncio.start_server(relay_connection, "127.0.0.1", 0)


@asynccontextmanager
async def run_cluster_with_mtu_fault(directory, mtu_bytes):
    """Yield a cluster and the leadership of a, whose large writes to its peers are dropped."""
    async with run_ledger_cluster(directory, 3) as cluster, AsyncExitStack() as stack:
        is_dropping = asyncio.Event()
        for source, target in ("ab", "ac", "ba", "ca"):
            address = cluster.configs[target].bind_address
            relay = await start_relay(address, is_dropping, source == "a", mtu_bytes)
            stack.callback(relay.close)
            relay_address = f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"
            channel = create_channel(relay_address, cluster.credentials[source], target)
            await (await stack.enter_async_context(channel)).channel_ready()
            peer = cluster.ledgers[source].peers._peers[target]
            stack.enter_context(patch.object(peer, "channel", channel))
        old_leadership = await cluster.ledgers["a"].acquire_leadership()
        await cluster.get_length("b")
        is_dropping.set()
        yield cluster, old_leadership
