"""Which banks the leader sends a snapshot, and when."""

import asyncio
from unittest.mock import Mock

import pytest

from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.log import RingLog
from ringvet.replica.sessions import BankConnection, SessionRegistry
from ringvet.simulation.in_process_links import MemoryLeadership
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import REPLICAS, RingDriver, get_member


@run_in_event_loop
async def test_standby_gets_its_snapshot_during_training_and_not_in_the_handoff():
    ring = RingDriver(bank_count=20)
    _, second_id = ring.accept_attempts(2)
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    timeouts = Timeouts(heartbeat_interval_seconds=0.01, heartbeat_timeout_seconds=10)
    registry = SessionRegistry(log, timeouts)
    sessions = [BankConnection(bank, row_count=1) for bank in ring.banks]

    async def append_entries(stop):
        for entry in ring.entries[log.length : stop]:
            await log.append(MemoryLeadership(), entry.record)

    def count_informed_banks():
        return sum(
            any(event.HasField("snapshot") for event in session.events._queue)
            for session in sessions
        )

    await append_entries(second_id - 1)
    for session in sessions:
        registry.open_session(session)
    informing = asyncio.create_task(registry.inform_banks())
    await asyncio.sleep(0.05)
    assert count_informed_banks() == 1 + ring.state.rules.committee_size

    await append_entries(second_id + 1)
    standby = sessions[2 + ring.state.rules.committee_size]
    await asyncio.sleep(0.05)
    while not standby.events.empty():  # No bank answers here, so the idle ones are probed.
        assert standby.events.get_nowait().HasField("heartbeat")
    registry.subscribe_standby()
    assert standby.events.get_nowait().heartbeat_interval_seconds
    assert standby.events.get_nowait().HasField("snapshot")
    informing.cancel()


@run_in_event_loop
async def test_leader_sends_the_epoch_to_banks_that_connect_before_and_during_its_term():
    ring = RingDriver(bank_count=20)
    last_entry = ring.entries[-1].model_copy(update={"epoch": 7})
    registry = SessionRegistry(Mock(state=ring.state, last_entry=last_entry), Timeouts())
    *early_sessions, late_session = sessions = [BankConnection(bank, 1) for bank in ring.banks]
    for session in early_sessions:
        registry.open_session(session)
    assert all(session.events.empty() for session in sessions)

    informing = asyncio.create_task(registry.inform_banks())
    await asyncio.sleep(0)
    registry.open_session(late_session)

    assert [session.events.get_nowait().epoch for session in sessions] == [7] * len(sessions)
    informing.cancel()


@pytest.mark.parametrize(("bank_count", "tolerated_count"), [(4, 1), (30, 3)])
@run_in_event_loop
async def test_only_timeouts_of_over_a_tenth_of_the_banks_without_a_turn_allow_a_takeover(
    bank_count, tolerated_count, monkeypatch
):
    clock = Mock(return_value=0.0)
    monkeypatch.setattr("ringvet.replica.sessions.monotonic", clock)
    ring = RingDriver(bank_count=bank_count)
    log = RingLog(ring.entries[0].record.charter, get_member(REPLICAS[0]))
    registry = SessionRegistry(log, Timeouts())

    async def accept_turn():
        ring.accept_attempts(1)
        for entry in ring.entries[log.length :]:
            await log.append(MemoryLeadership(), entry.record)

    for bank in ring.banks:
        registry.open_session(BankConnection(bank, row_count=1))
    for slow_banks in (ring.banks[:tolerated_count], ring.banks[-tolerated_count:]):
        await accept_turn()
        for bank in slow_banks * 4:
            registry.record_turn_timeout(bank)
        assert registry.has_quorum()

    registry.record_turn_timeout(ring.banks[0])
    assert not registry.has_quorum()

    clock.return_value = 11.0
    registry.record_turn_timeout(ring.banks[1])
    assert registry.has_quorum()
