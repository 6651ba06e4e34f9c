"""A large reply may take long, but must begin within the timeout of one call."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import Mock

import grpc
import pytest

from ringvet.bench.links import LinkConditions, LinkEmulator
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import ClusterUnavailableError, RingClient
from ringvet.transport.pool import LOAD_TIMEOUT_SECONDS
from ringvet.transport.ring_pb2_grpc import RingServicer, add_RingServicer_to_server
from tests.support.credentials import create_mock_credentials
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import RingDriver

STATE_BYTE_COUNT = 890_000
"""The size of the state at the default rollback_horizon."""


class PaddedServicer(RingServicer):
    def __init__(self):
        self.ring = RingDriver(bank_count=4)

    async def GetState(self, _request, _context):  # noqa: N802
        data = self.ring.state.model_dump_json().encode()
        return messages.Json(data=data.ljust(STATE_BYTE_COUNT))

    async def ReadLedger(self, _request, _context):  # noqa: N802
        data = self.ring.entries[0].to_bytes()
        return messages.LedgerEntries(entries=[data] * (STATE_BYTE_COUNT // len(data)))


class SilentServicer(RingServicer):
    async def GetState(self, _request, _context):  # noqa: N802
        await asyncio.Event().wait()


@asynccontextmanager
async def connect_over_slow_link(servicer):
    server, client = grpc.aio.server(), RingClient({"replica-0": ""}, create_mock_credentials())
    add_RingServicer_to_server(servicer, server)
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    await server.start()
    with LinkEmulator() as links:
        async with grpc.aio.insecure_channel(links.add_route("bank", address)) as channel:
            await channel.channel_ready()
            client._get_channel = Mock(return_value=channel)
            links.set_conditions("bank", LinkConditions(bits_per_second=1e6))
            yield client
    await server.stop(None)


@run_in_event_loop
async def test_large_state_is_read_over_a_slow_link():
    async with connect_over_slow_link(servicer := PaddedServicer()) as client:
        assert (await client.get_state()).head_hash == servicer.ring.state.head_hash
        client.addresses = {**client.addresses, "replica-1": client.addresses["replica-0"]}
        assert client._order_replicas("replica-0") == ["replica-1", "replica-0"]


@run_in_event_loop
async def test_large_ledger_page_is_read_over_a_slow_link():
    async with connect_over_slow_link(servicer := PaddedServicer()) as client:
        assert (await client.read_entries(0))[-1].to_bytes() == servicer.ring.entries[0].to_bytes()


@run_in_event_loop
async def test_silent_replica_does_not_get_the_timeout_of_a_transfer():
    async with connect_over_slow_link(SilentServicer()) as client:
        with pytest.raises(ClusterUnavailableError, match="replica-0"):
            await asyncio.wait_for(client.get_state(timeout_seconds=0), LOAD_TIMEOUT_SECONDS / 2)
        assert "replica-0" in client._demoted_until
