"""Fixtures and helpers that test_slow_owed_turns.py shares with other tests."""

from unittest.mock import Mock

from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.leader.context import LeaderContext
from tests.support.replica_vote_collector import MemoryLog

MAX_STEP_COUNT = 200


def create_term(ring):
    """Return a leader's term in which every bank is alive."""
    return LeaderContext(MemoryLog(ring), None, Mock(), Timeouts(), epoch=0)
