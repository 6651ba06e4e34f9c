"""When the leader queues the owed turns of a bank that has returned."""

from dataclasses import dataclass
from math import inf
from time import monotonic

from ringvet.protocol.decisions import is_release_due
from ringvet.protocol.owed_turns import find_unqueued_laps, get_requeued_deferral_count
from ringvet.protocol.records import TurnRequeued
from ringvet.replica.leader.context import LeaderContext

MAX_BACKOFF_SECONDS = 3600.0


@dataclass
class Backoff:
    lap: int
    seconds: float
    end_time: float | None = None
    """None until the turn is missed and no other requeued turn is pending."""


class Requeuer:
    """Queues one turn of a bank at a time, so that other banks train in between.

    After each miss the bank waits twice as long, or a connected bank that never trains could keep
    the final release from being proposed. The wait starts once no requeued turn is pending, since
    a few banks' timeouts can outlast any backoff and would leave no gap for other turns.
    """

    def __init__(self, term: LeaderContext) -> None:
        self._term = term
        self._backoffs: dict[str, Backoff] = {}

    def find_due_turn(self) -> TurnRequeued | None:
        state = self._term.state
        if not (unqueued_laps := find_unqueued_laps(state)):
            return None
        deferral_count = get_requeued_deferral_count(state)
        queued_banks = {slot.bank for slot in state.slots if slot.deferral_count == deferral_count}
        is_release_waiting = is_release_due(state, len(queued_banks)) and not state.is_complete()
        self._update_backoffs(has_requeued_turn=bool(queued_banks))
        for bank, laps in unqueued_laps.items():
            is_due = bank not in queued_banks
            if state.missed_requeues.get(bank) == laps[0]:
                backoff = self._backoffs[bank]
                is_due &= monotonic() >= (backoff.end_time or inf) and not is_release_waiting
            if is_due and self._term.sessions.is_alive(bank):
                return TurnRequeued(bank=bank, lap=laps[0])
        return None

    async def requeue_turn(self, record: TurnRequeued) -> None:
        await self._term.append(record)
        seconds = self._term.timeouts.rejoin_timeout_seconds
        if (previous := self._backoffs.get(record.bank)) and previous.lap == record.lap:
            seconds = min(2 * previous.seconds, MAX_BACKOFF_SECONDS)
        self._backoffs[record.bank] = Backoff(record.lap, seconds)

    def _update_backoffs(self, has_requeued_turn: bool) -> None:
        """The ledger names the missed turns, so a new leader does not queue them at once."""
        for bank, lap in self._term.state.missed_requeues.items():
            backoff = self._backoffs.get(bank)
            if backoff is None:
                seconds = self._term.timeouts.rejoin_timeout_seconds
                backoff = self._backoffs[bank] = Backoff(lap, seconds)
            if not has_requeued_turn:
                backoff.end_time = backoff.end_time or monotonic() + backoff.seconds
