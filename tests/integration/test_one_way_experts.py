"""A firewall under which the followers can call the leader, but the leader cannot call them."""

import asyncio
from contextlib import asynccontextmanager

import grpc

from ringvet.protocol.identity import Role
from ringvet.replica.handlers import BaseService
from tests.support.expert_cluster import create_cluster, run_scenario

DECISION_TIMEOUT_SECONDS = 15


def block_calls_to_followers(_role, _name):
    """Make a follower fail every call of the Ring service that comes from a replica."""
    serve = BaseService._serve

    @asynccontextmanager
    async def serve_unless_blocked(self, context, *roles, **options):
        async with serve(self, context, *roles, **options) as identity:
            if identity.role is Role.REPLICA and self._replica.coordinator is None:
                await context.abort(grpc.StatusCode.UNAVAILABLE, "blocked by the firewall")
            yield identity

    BaseService._serve = serve_unless_blocked


def test_expert_is_decided_while_the_leader_cannot_call_a_follower(tmp_path):
    with create_cluster(tmp_path, 4, 3, initializer=block_calls_to_followers) as cluster:
        expert = run_scenario(
            cluster,
            lambda ring: asyncio.wait_for(
                ring.publish_sample("bank-000"), DECISION_TIMEOUT_SECONDS
            ),
        )

    assert expert.status == "accepted"
