"""A bank's first connection, which ends when the replica's certificate arrives."""

from unittest.mock import Mock

from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import REPLICAS
from tests.support.slow_link_heartbeats import MemoryFollowCall, run_in_background


@run_in_event_loop
async def test_bank_is_only_a_witness_until_it_has_the_certificate_of_the_replica(tmp_path):
    call, request_kinds = MemoryFollowCall(tmp_path), []
    roster = call.view._client.credentials.roster
    roster.identities = {}

    async def record_request(request):
        request_kinds.append("hello" if request.HasField("hello") else "ready")
        call.view.changes.notify()

    call.write = record_request
    call.view.announce_readiness(row_count=1)
    async with run_in_background(call.view.run()):
        await call.view._is_ready.wait()
        await call.view.changes.wait_until(lambda: request_kinds)
        await call.sample_liveness()

        roster.identities[REPLICAS[0]] = Mock()
        roster.changes.notify()
        await call.view.changes.wait_until(lambda: request_kinds[1:][-2:] == ["hello", "ready"])

    assert request_kinds == ["hello", "hello", "ready"]
