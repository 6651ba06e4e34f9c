"""A connection without an open call, across a partition."""

import asyncio
import socket

import grpc
import pytest

from ringvet.bench.link_relay import Link, LinkConditions
from ringvet.ledger import etcd_client
from ringvet.simulation.cluster import find_free_address
from ringvet.transport.channels import create_channel, create_server
from tests.support.ledger_cluster import WAIT_TIMEOUT_SECONDS, LedgerCluster, run_in_event_loop

KEEPALIVE_OPTIONS = (("grpc.keepalive_time_ms", 1000), ("grpc.http2.ping_timeout_ms", 1000))
READY = grpc.ChannelConnectivity.READY


@pytest.mark.parametrize(
    ("options", "timeout_seconds", "is_closed"),
    [((), WAIT_TIMEOUT_SECONDS, True), (etcd_client.CHANNEL_OPTIONS, 3, False)],
    ids=["replica", "etcd_which_forbids_idle_pings"],
)
@run_in_event_loop
async def test_client_closes_a_partitioned_idle_connection(
    tmp_path, options, timeout_seconds, is_closed
):
    server_credentials, client_credentials, _ = LedgerCluster(tmp_path, 3).credentials.values()
    server = create_server(address := find_free_address(), server_credentials)
    await server.start()
    link, name = Link(), server_credentials.identity.name
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        relay_address = f"127.0.0.1:{listener.getsockname()[1]}"
        options = (*options, *KEEPALIVE_OPTIONS)
        async with create_channel(relay_address, client_credentials, name, options) as channel:
            channel.get_state(try_to_connect=True)
            client_socket, _ = await asyncio.get_running_loop().sock_accept(listener)
            host, _, port = address.rpartition(":")
            await link.relay_connection(client_socket, socket.create_connection((host, int(port))))
            await channel.channel_ready()

            link.downstream.apply_conditions(LinkConditions(), is_blocked=True)
            change = asyncio.create_task(channel.wait_for_state_change(READY))
            await asyncio.wait([change], timeout=timeout_seconds)
            state = channel.get_state()
            change.cancel()
    link.downstream.apply_conditions(LinkConditions(), is_blocked=False)
    await server.stop(None)

    assert (state is not READY) == is_closed
