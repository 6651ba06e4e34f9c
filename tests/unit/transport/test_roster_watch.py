"""The task that keeps a member's roster current."""

import asyncio

from structlog.testing import capture_logs

from ringvet.simulation.cluster import find_free_address
from ringvet.transport.access import AccessControl
from ringvet.transport.channels import create_channel, create_server
from ringvet.transport.roster_exchange import create_roster_handler, follow_roster
from tests.support.ledger_cluster import WAIT_TIMEOUT_SECONDS, LedgerCluster, run_in_event_loop


@run_in_event_loop
async def test_roster_watch_logs_an_unexpected_error_and_continues(tmp_path, monkeypatch):
    sender, receiver, _ = LedgerCluster(tmp_path, 3).credentials.values()
    server = create_server(address := find_free_address(), sender)
    server.add_generic_rpc_handlers([create_roster_handler(AccessControl(bool), sender.roster)])
    errors, roster_received = [OSError("too many open files")], asyncio.Event()

    def add_certificates(_certificates):
        if errors:
            raise errors.pop()
        roster_received.set()

    monkeypatch.setattr(receiver.roster, "add_certificates", add_certificates)
    await server.start()
    try:
        with capture_logs() as events:
            async with (
                create_channel(address, receiver, sender.identity.name) as channel,
                follow_roster({sender.identity.name: address}, lambda _: channel, receiver),
            ):
                await asyncio.wait_for(roster_received.wait(), WAIT_TIMEOUT_SECONDS)
    finally:
        await server.stop(None)

    assert "roster_watch_failed" in [event["event"] for event in events]
