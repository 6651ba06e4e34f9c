"""Which replica a bank follows while a deposed leader and its successor both send events."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.bank.view import RingView
from ringvet.replica.sessions import HEARTBEAT_EVENT, IDLE_EVENT
from ringvet.transport import ring_pb2 as messages
from tests.support.ring_driver import REPLICAS, RingDriver

DEPOSED, SUCCESSOR, _ = REPLICAS


class FollowingBank:
    def __init__(self, state_directory):
        self.ring, self.view = RingDriver(bank_count=4), RingView(Mock(), state_directory)

    def receive_event(self, replica, event):
        async def iterate_events():
            yield event

        asyncio.run(self.view._handle_events(replica, iterate_events(), AsyncMock()))

    def receive_snapshots(self, *replicas):
        state, entry = self.ring.state.model_dump_json().encode(), self.ring.entries[-1].to_bytes()
        snapshot = messages.Snapshot(state=state, last_entry=entry)
        for replica in replicas:
            self.receive_event(replica, messages.FollowEvent(snapshot=snapshot))

    def receive_opening(self, *replicas):
        """Make the successor open a turn, and each of replicas send that entry."""
        self.ring.append_entry(entry := self.ring.build_entry(self.ring.build_opening(), SUCCESSOR))
        for replica in replicas:
            self.receive_event(replica, messages.FollowEvent(entry=entry.to_bytes()))


@pytest.fixture
def bank(tmp_path):
    return FollowingBank(tmp_path)


@pytest.mark.parametrize("snapshot_order", [(SUCCESSOR, DEPOSED), (DEPOSED, SUCCESSOR)])
@pytest.mark.parametrize("entry_order", [(SUCCESSOR,), (DEPOSED, SUCCESSOR), (SUCCESSOR, DEPOSED)])
def test_bank_follows_the_replica_that_appends(bank, snapshot_order, entry_order):
    bank.receive_snapshots(*snapshot_order)

    bank.receive_opening(*entry_order)

    assert (bank.view.leader, bank.view.state.length) == (SUCCESSOR, bank.ring.state.length)
    bank.receive_event(SUCCESSOR, IDLE_EVENT)
    bank.receive_event(DEPOSED, HEARTBEAT_EVENT)
    assert bank.view.leader is None


def test_snapshot_of_a_deposed_leader_that_has_caught_up_does_not_move_a_turn(bank):
    bank.receive_snapshots(SUCCESSOR)
    bank.receive_opening(SUCCESSOR)

    bank.receive_snapshots(DEPOSED)

    assert bank.view.leader == SUCCESSOR


def test_heartbeat_of_the_successor_ends_the_idleness_that_a_deposed_leader_ordered(bank):
    bank.receive_snapshots(SUCCESSOR, DEPOSED)
    bank.receive_event(DEPOSED, IDLE_EVENT)

    bank.receive_event(SUCCESSOR, HEARTBEAT_EVENT)

    assert bank.view.leader == SUCCESSOR


def test_snapshot_of_a_deposed_leader_does_not_redirect_calls(bank):
    bank.receive_snapshots(SUCCESSOR)
    bank.receive_opening(SUCCESSOR)

    bank.receive_snapshots(DEPOSED)

    bank.view._client.prefer_replica.assert_called_with(SUCCESSOR)


def test_first_entry_of_a_successor_moves_downloads_away_from_the_deposed_leader(bank):
    bank.receive_snapshots(SUCCESSOR)

    bank.receive_opening(SUCCESSOR)

    bank.view._client.demote_replica.assert_called_once_with(DEPOSED)


def test_first_snapshot_of_a_successor_redirects_calls_from_a_silent_leader(bank, monkeypatch):
    frozen, successor = SUCCESSOR, DEPOSED
    bank.receive_event(frozen, messages.FollowEvent(heartbeat_interval_seconds=0.5))
    bank.receive_snapshots(frozen)
    bank.receive_opening(frozen)
    monkeypatch.setattr("ringvet.bank.view.monotonic", lambda: time.monotonic() + 2, raising=False)

    bank.receive_snapshots(successor)

    bank.view._client.prefer_replica.assert_called_with(successor)
