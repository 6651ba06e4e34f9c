"""The wait for a disconnected bank at the start and the end of a run."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from ringvet.protocol.commands import FlagCheckpoint
from ringvet.protocol.records import TurnSkipped
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.leader import coordinator
from ringvet.replica.leader.context import LeaderContext
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.replica_vote_collector import MemoryLog
from tests.support.ring_driver import RingDriver


@run_in_event_loop
async def test_bank_that_keeps_reconnecting_briefly_delays_the_end_for_a_limited_time(monkeypatch):
    ring, clock = RingDriver(4, lap_count=1), SimpleNamespace(seconds=0)
    ring.accept_attempts(3)
    bank = ring.state.slots[0].bank
    sessions = SimpleNamespace(
        is_alive=lambda name: name != bank,
        has_link_outage=lambda: False,
        get_absence_seconds=lambda _: clock.seconds % 10,
        list_non_voting_banks=lambda: [bank],
    )

    async def advance_clock(_timeout_seconds):
        clock.seconds += 1

    monkeypatch.setattr(coordinator, "monotonic", lambda: clock.seconds)
    log = MemoryLog(ring)
    log.changes.wait = advance_clock
    leader = coordinator.Coordinator(
        LeaderContext(log, None, sessions, Timeouts(), 0), *[Mock()] * 4
    )

    while ring.state.list_pending_slots() and clock.seconds < 1000:
        await leader.run_step()

    assert clock.seconds == 4 * Timeouts().rejoin_timeout_seconds


@pytest.mark.parametrize("is_rolled_back", [False, True])
@run_in_event_loop
async def test_startup_timeout_applies_only_before_the_first_checkpoint(is_rolled_back):
    ring = RingDriver(4)
    if is_rolled_back:
        (first_id,) = ring.accept_attempts(1)
        ring.append(ring.build_command(FlagCheckpoint(checkpoint_id=first_id)))
    bank = ring.state.slots[0].bank
    sessions = SimpleNamespace(
        is_alive=lambda name: name != bank,
        has_link_outage=lambda: False,
        get_absence_seconds=lambda _: 1000,
        list_non_voting_banks=lambda: [bank],
        list_dead_banks=lambda: [bank],
    )
    term = LeaderContext(MemoryLog(ring), None, sessions, Timeouts(), 0)

    await coordinator.Coordinator(term, *[Mock()] * 4).run_step()

    assert ring.state.tip.id == 0
    assert (ring.entries[-1].record == TurnSkipped(bank=bank)) == is_rolled_back


@pytest.mark.parametrize(
    ("reconnection_seconds", "skip_seconds"), [(48, []), (1000, [54])], ids=["late", "dead"]
)
@run_in_event_loop
async def test_bank_may_reconnect_after_the_majority_of_a_long_partition(
    monkeypatch, reconnection_seconds, skip_seconds
):
    ring, clock, partition_seconds = RingDriver(8), SimpleNamespace(seconds=0), 45
    ring.accept_attempts(1)
    bank, length = ring.state.slots[0].bank, len(ring.entries)

    def is_alive(name):
        return clock.seconds >= (reconnection_seconds if name == bank else partition_seconds)

    async def advance_clock(_timeout_seconds):
        clock.seconds += 1

    sessions = SimpleNamespace(
        is_alive=is_alive,
        has_link_outage=lambda: False,
        get_absence_seconds=lambda _: clock.seconds,
        list_non_voting_banks=lambda: [name for name in ring.banks if not is_alive(name)],
    )
    monkeypatch.setattr(coordinator, "monotonic", lambda: clock.seconds)
    log = MemoryLog(ring)
    log.changes.wait = advance_clock
    leader = coordinator.Coordinator(
        LeaderContext(log, None, sessions, Timeouts(), 0), *[Mock()] * 4
    )

    while len(ring.entries) == length and not is_alive(bank):
        await leader.run_step()

    assert [(entry.record, clock.seconds) for entry in ring.entries[length:]] == [
        (TurnSkipped(bank=bank), seconds) for seconds in skip_seconds
    ]
