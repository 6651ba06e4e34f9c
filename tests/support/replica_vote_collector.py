"""Fixtures and helpers that test_replica_vote_collector.py shares with other tests."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from ringvet.concurrency import ChangeNotifier, run_until_first_completes
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.history import EvidenceLog
from ringvet.replica.leader.attempts import AttemptRunner
from ringvet.replica.leader.context import LeaderContext
from tests.support.ring_driver import REPLICAS

TEST_TIMEOUT_SECONDS = 30


class MemoryLog:
    def __init__(self, ring):
        self.ring, self.state, self.length, self.changes = ring, ring.state, 1, ChangeNotifier()

    async def append(self, _leadership, record, **_fields):
        self.ring.append(record)
        self.changes.notify()

    async def wait_until_closed(self, attempt):
        await self.changes.wait_until(lambda: attempt.id not in self.state.open_attempts)


def create_runner(ring, verdict_timeout_seconds):
    """Return the leader's attempt runner for ring, to which every bank looks alive."""
    timeouts = Timeouts(
        heartbeat_interval_seconds=0.02,
        heartbeat_timeout_seconds=0.05,
        verdict_timeout_seconds=verdict_timeout_seconds,
    )
    sessions = SimpleNamespace(can_vote=lambda _: True, list_non_voting_banks=list)
    term = LeaderContext(MemoryLog(ring), None, sessions, timeouts, epoch=0)
    return AttemptRunner(term, AsyncMock(), AsyncMock(), None, EvidenceLog()), term


async def decide_attempt(ring, runner, votes, get_delay_seconds=lambda _: None):
    """Cast votes at once. Another verifier passes once it has been seated for its delay."""
    attempt, loop, assigned_at = ring.attempt, asyncio.get_running_loop(), {}

    async def cast_votes():
        while runner.collector is None:
            await asyncio.sleep(0)
        for signer, passed in (votes | dict.fromkeys(REPLICAS, True)).items():
            runner.collector.add(ring.build_attestation(signer, passed))
        while ring.attempt:
            for bank in attempt.verifiers:
                seconds = loop.time() - assigned_at.setdefault(bank, loop.time())
                if seconds >= (get_delay_seconds(bank) or float("inf")):
                    runner.collector.add(ring.build_attestation(bank))
            await asyncio.sleep(0.01)

    async with asyncio.timeout(TEST_TIMEOUT_SECONDS):
        await run_until_first_completes(runner.resume_attempt(attempt), cast_votes())
    return ring.entries[-1].record
