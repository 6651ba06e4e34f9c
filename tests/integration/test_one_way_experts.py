"""A firewall under which the followers can call the leader, but the leader cannot call them."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock

import grpc

from ringvet.transport.expert_client import ExpertClient
from tests.expert_cluster import create_cluster, run_scenario
from tests.known_issues.marks import BROKEN_PROMISE

DECISION_TIMEOUT_SECONDS = 15


def block_calls_to_followers(_role, _name):
    metadata = grpc.aio.Metadata()
    error = grpc.aio.AioRpcError(grpc.StatusCode.UNAVAILABLE, metadata, metadata)
    ExpertClient.store_experts = AsyncMock(side_effect=error)


@BROKEN_PROMISE
def test_expert_is_decided_while_the_leader_cannot_call_a_follower(tmp_path):
    async def publish_expert(ring):
        with suppress(TimeoutError):
            return await asyncio.wait_for(ring.publish_sample("bank-000"), DECISION_TIMEOUT_SECONDS)

    with create_cluster(tmp_path, 4, 3, initializer=block_calls_to_followers) as cluster:
        expert = run_scenario(cluster, publish_expert)

    assert expert is not None, "promise: a ring that accepts turns also decides experts"
