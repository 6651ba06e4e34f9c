"""When the leader of a continuous ring starts a lap for the banks that claim new rows."""

from math import inf
from time import monotonic, time
from typing import NamedTuple

import structlog

from ringvet.protocol.continuous import find_next_lap, get_trained_revision
from ringvet.protocol.identity import Role
from ringvet.protocol.records import LapStarted
from ringvet.replica.leader.context import LeaderContext

logger = structlog.get_logger()

MAX_GATHERING_SECONDS = 15.0
"""The wait after each bank's claim, so that banks that import or reconnect together share a lap."""
CLAIM_INTERVAL_FACTOR = 3.5
"""Lap intervals from a bank's claimed turn to its next, unless most banks claim. With the default
interval a daily import never waits for it, and claiming more often gains nothing."""


class ScheduledLap(NamedTuple):
    claimants: list[str]
    start_time: float
    """On the monotonic clock."""


class LapStarter:
    """Takes the times of earlier leaders' laps from the ledger, and of its own from monotonic."""

    def __init__(self, term: LeaderContext) -> None:
        self._term = term
        self._gathering_end_time = -inf
        self._claim_times: dict[str, float] = {}
        """By bank, the start of the last lap in which it was a claimant."""
        self._gathered_banks: set[str] = set()

    def list_claimants(self) -> list[str]:
        """Return the live banks whose rows differ from those of their newest accepted turn."""
        state, sessions = self._term.state, self._term.sessions
        return [
            bank
            for bank in state.active_names[Role.BANK]
            if sessions.is_alive(bank)
            and (claim := sessions.get_row_claim(bank)).row_count
            and claim.revision not in (None, get_trained_revision(state, bank))
        ]

    def schedule_lap(self) -> ScheduledLap | None:
        """Return the next lap, if any bank claims new rows. Call whenever the ring is idle."""
        state, now = self._term.state, monotonic()
        if not (claimants := self.list_claimants()):
            return None
        bank_count, interval = len(state.active_names[Role.BANK]), state.rules.lap_interval_seconds
        for bank, unix_seconds in state.claim_unix_seconds.items():
            # The clock of an earlier leader may have been ahead.
            self._claim_times.setdefault(bank, now - max(0.0, time() - unix_seconds))
        start_time, last_lap_time = now, max(self._claim_times.values(), default=-inf)
        if 2 * len(claimants) <= bank_count:
            due_times = {
                bank: self._claim_times.get(bank, -inf) + CLAIM_INTERVAL_FACTOR * interval
                for bank in claimants
            }
            start_time = max(now, last_lap_time + interval, min(due_times.values()))
            claimants = [bank for bank in claimants if due_times[bank] <= start_time]
        if not self._gathered_banks.issuperset(claimants):
            self._gathered_banks.update(claimants)
            self._gathering_end_time = now + min(MAX_GATHERING_SECONDS, interval / 2)
        if len(claimants) < bank_count:
            start_time = max(start_time, self._gathering_end_time)
        return ScheduledLap(claimants, start_time)

    async def start_lap(self, claimants: list[str]) -> None:
        lap = find_next_lap(self._term.state)
        record = LapStarted(lap=lap, seed=self._term.draw_lap_seed(lap), claimants=tuple(claimants))
        await self._term.append(record)
        logger.info("lap_started", lap=lap, claimant_count=len(claimants))
        self._gathered_banks = set()
        self._claim_times |= dict.fromkeys(claimants, monotonic())
