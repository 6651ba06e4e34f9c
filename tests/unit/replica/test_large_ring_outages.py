"""The link-outage rule where few banks are subscribed."""

from unittest.mock import Mock

import pytest

from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.sessions import BankConnection, SessionRegistry
from tests.support.ring_driver import RingDriver

TIMEOUTS = Timeouts()
OUTAGE_SECONDS = 3
MAX_STALL_SECONDS = 180


def sample_link_outages(monkeypatch, bank_count, is_flaky, duration_seconds):
    """Return has_link_outage at each heartbeat at which the trainer, of index 0, counts as dead.

    The banks whose index satisfies is_flaky alternate between OUTAGE_SECONDS down and up.
    """
    clock = Mock(return_value=0.0)
    monkeypatch.setattr("ringvet.replica.sessions.monotonic", clock)
    ring = RingDriver(bank_count)
    ring.append(ring.build_opening())
    assert ring.state.attempt.slot.bank == ring.banks[0]
    registry = SessionRegistry(Mock(state=ring.state, last_entry=ring.entries[-1]), TIMEOUTS)
    registry._is_leading = True
    sessions = [BankConnection(bank, row_count=1) for bank in ring.banks]
    for session in sessions:
        registry.open_session(session)

    samples = []
    while clock.return_value < duration_seconds:
        registry._send_heartbeats()
        if not registry.is_alive(ring.banks[0]):
            samples.append(registry.has_link_outage())
        is_link_down = clock.return_value % (2 * OUTAGE_SECONDS) < OUTAGE_SECONDS
        for index, session in enumerate(sessions):
            if not (is_link_down and is_flaky(index)):
                registry.record_heartbeat(session)
                while not session.events.empty():
                    session.events.get_nowait()
        clock.return_value += TIMEOUTS.heartbeat_interval_seconds
    assert samples
    return samples


@pytest.mark.parametrize("bank_count", [12, 40, 240])
def test_one_reachable_bank_does_not_hide_a_link_outage(monkeypatch, bank_count):
    samples = sample_link_outages(monkeypatch, bank_count, lambda index: index != 4, 30)

    assert any(samples), "promise: an outage of the leader's link costs no bank its turn"


def test_idle_banks_get_no_heartbeat_while_the_trainer_answers():
    ring = RingDriver(40)
    ring.append(ring.build_opening())
    registry = SessionRegistry(Mock(state=ring.state, last_entry=ring.entries[-1]), TIMEOUTS)
    registry._is_leading = True
    sessions = [BankConnection(bank, row_count=1) for bank in ring.banks]
    for session in sessions:
        registry.open_session(session)

    for _ in range(3):
        registry._send_heartbeats()
        registry.record_heartbeat(sessions[0])

    assert sessions[-1].events.empty()


@pytest.mark.parametrize("flaky_count", [8, 9, 20])
def test_adjacent_flaky_banks_are_skipped(monkeypatch, flaky_count):
    """During a link outage, a broken turn is no miss and no bank is skipped."""
    samples = sample_link_outages(
        monkeypatch, 40, lambda index: index < flaky_count, MAX_STALL_SECONDS
    )

    assert not any(samples), "promise: a minority of the banks cannot stall the ring for 180 s"
