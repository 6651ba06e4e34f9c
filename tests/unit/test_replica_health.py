"""The evidence on which a follower replaces a leader that still answers."""

import asyncio
from types import SimpleNamespace

import pytest

from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.log import RingLog
from ringvet.replica.recovery.admission import PeerStatus
from ringvet.replica.recovery.health import HealthMonitor
from ringvet.replica.sessions import BankSession, SessionRegistry
from ringvet.simulation.in_process_links import MemoryLeadership
from tests.ledger_cluster import run_in_event_loop
from tests.ring_driver import REPLICAS, RingDriver, get_member


@pytest.mark.parametrize(
    ("is_leader_impaired", "is_follower_impaired", "expected_seconds"),
    [
        pytest.param(lambda _: True, lambda _: False, 6, id="leader without banks"),
        pytest.param(lambda _: True, lambda _: True, None, id="all banks down"),
        pytest.param(lambda _: False, lambda _: True, None, id="follower without banks"),
        pytest.param(lambda time: time % 6 < 5, lambda _: False, None, id="banks flap at leader"),
        pytest.param(lambda _: True, lambda time: time % 5 < 1, None, id="banks flap at follower"),
        pytest.param(
            lambda time: time % 20 < 15,
            lambda time: 4 < time % 20 < 11,
            None,
            id="banks flap everywhere and for longer at leader",
        ),
    ],
)
def test_takeover_needs_a_continuous_difference(
    is_leader_impaired, is_follower_impaired, expected_seconds
):
    clock = SimpleNamespace(seconds=0.0)
    peers = SimpleNamespace(
        list_disconnected_names=lambda _: [],
        list_latest_statuses=lambda: [
            PeerStatus(name="a", is_impaired=is_leader_impaired(clock.seconds))
        ],
    )
    monitor = HealthMonitor("b", 3, None, peers, lambda: not is_follower_impaired(clock.seconds), 2)
    takeover_times = []

    for check_count in range(1, 500):
        clock.seconds = check_count / 5
        monitor.compare_replicas()
        if monitor.is_healthier_than("a"):
            takeover_times.append(clock.seconds)

    assert min(takeover_times, default=None) == expected_seconds


@run_in_event_loop
async def test_bank_quorum_counts_connections_and_ignores_missed_heartbeats():
    ring = RingDriver(bank_count=5)
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    timeouts = Timeouts(heartbeat_interval_seconds=0.01, heartbeat_timeout_seconds=0.02)
    registry = SessionRegistry(log, timeouts)
    ring.accept_attempts(1)
    for entry in ring.entries:
        await log.append(MemoryLeadership(), entry.record)

    for bank in ring.banks[:3]:
        assert not registry.has_quorum()
        registry.open_session(BankSession(bank, row_count=1))
    assert registry.has_quorum()

    informing = asyncio.create_task(registry.inform_banks())
    await log.changes.wait_until(lambda: not registry.list_connected_banks())
    informing.cancel()
    assert registry.has_quorum()
