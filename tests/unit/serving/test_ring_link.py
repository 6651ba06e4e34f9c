"""A follower's connections do not wait for TCP's backoff, and do not burden a slow ring."""

import asyncio
import os
import socket

import psutil
import pytest

from ringvet.consortium.config import ClientConfig, ReplicaAddress
from ringvet.consortium.local import provision_local_consortium
from ringvet.protocol.rules import RingRules
from ringvet.serving.following.follower import POLL_INTERVAL_SECONDS
from ringvet.serving.following.ring_link import RingLink
from ringvet.simulation.cluster import find_free_address
from ringvet.simulation.planning import plan_learning
from ringvet.transport.channels import create_server
from ringvet.transport.credentials import Credentials
from ringvet.transport.pool import ClusterUnavailableError
from tests.support.scorer import SCHEMA

FLAG_DEADLINE_SECONDS = 5


def read_user_timeouts(address):
    """Return the TCP_USER_TIMEOUT, in seconds, of this process's connections to address."""
    timeouts = []
    for item in psutil.Process().net_connections("tcp"):
        if item.raddr and item.raddr.port == int(address.rpartition(":")[2]):
            with socket.socket(fileno=os.dup(item.fd)) as connection:
                timeouts.append(connection.getsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT))
    return [milliseconds / 1000 for milliseconds in timeouts]


def test_kernel_closes_a_partitioned_connection_and_a_failed_call_does_not(tmp_path):
    async def poll_ring():
        server = create_server(address, Credentials.load(kits.replicas["r"]))
        await server.start()
        link = RingLink(ClientConfig(kit_directory=kits.banks["a"], replicas=(replica,)))
        try:
            with pytest.raises(ClusterUnavailableError):  # The server has no such method.
                await link.fetch_status([])
            return read_user_timeouts(address)
        finally:
            await link._client.close_channels()
            await server.stop(None)

    settings = plan_learning([1000] * 2, SCHEMA)[0]
    kits = provision_local_consortium(tmp_path, ["a", "b"], ["r"], RingRules(), settings, 0)
    replica = ReplicaAddress(name="r", address=(address := find_free_address()))

    (timeout_seconds,) = asyncio.run(poll_ring())

    assert 0 < timeout_seconds < FLAG_DEADLINE_SECONDS - POLL_INTERVAL_SECONDS
