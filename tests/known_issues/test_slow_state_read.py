"""GetState has a deadline of 3 s for each try, whatever the size of the state."""

from contextlib import suppress
from unittest.mock import Mock

import grpc

from ringvet.simulation.links import LinkConditions, LinkEmulator
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import ClusterUnavailableError, RingClient
from ringvet.transport.ring_pb2_grpc import RingServicer, RingStub, add_RingServicer_to_server
from tests.known_issues.marks import BROKEN_PROMISE
from tests.ledger_cluster import run_in_event_loop
from tests.ring_driver import RingDriver

STATE_BYTE_COUNT = 890_000
"""The size of the state at the default rollback_horizon."""


class PaddedStateServicer(RingServicer):
    async def GetState(self, _request, _context):  # noqa: N802
        state = RingDriver(bank_count=4).state
        return messages.Json(data=state.model_dump_json().encode().ljust(STATE_BYTE_COUNT))


@BROKEN_PROMISE
@run_in_event_loop
async def test_large_state_is_read_over_a_slow_link():
    server, client = grpc.aio.server(), RingClient({"replica-0": ""}, Mock())
    add_RingServicer_to_server(PaddedStateServicer(), server)
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    await server.start()
    with LinkEmulator() as links:
        async with grpc.aio.insecure_channel(links.add_route("bank", address)) as channel:
            client.get_stub, state = Mock(return_value=RingStub(channel)), None
            await client.get_state(timeout_seconds=120)
            links.set_conditions("bank", LinkConditions(bits_per_second=1e6))
            with suppress(ClusterUnavailableError):
                state = await client.get_state()
    await server.stop(None)

    assert state is not None, "promise: a bank that can train can also read the ring state"
