"""What the parts of the coordinator share during one replica's leadership."""

import asyncio
import secrets
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from time import monotonic
from typing import Protocol

from ringvet.ledger.ledger import Leadership
from ringvet.protocol.order import derive_lap_seed
from ringvet.protocol.records import AttemptOpened, ExpertRecord, Record
from ringvet.protocol.state import RingState
from ringvet.protocol.status import Activity
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.log import RingLog
from ringvet.replica.row_claims import RowClaim
from ringvet.storage.failpoints import reach_failpoint

MAX_TIMED_TURN_COUNT = 1024
MAX_HANDOFF_WAIT_SECONDS = 1.0


class Sessions(Protocol):
    """The connected banks. See SessionRegistry."""

    def is_alive(self, bank: str) -> bool: ...

    def list_dead_banks(self) -> list[str]: ...

    def can_vote(self, bank: str) -> bool: ...

    def list_non_voting_banks(self) -> list[str]: ...

    def get_absence_seconds(self, bank: str) -> float: ...

    def has_link_outage(self) -> bool: ...

    def record_turn_timeout(self, bank: str) -> None: ...

    def get_row_claim(self, bank: str) -> RowClaim: ...

    def subscribe_standby(self) -> None: ...

    async def inform_banks(self) -> None: ...


@dataclass
class LeaderContext:
    log: RingLog
    leadership: Leadership
    sessions: Sessions
    timeouts: Timeouts
    epoch: int
    draw_seed: Callable[[], str] = lambda: secrets.token_hex(32)
    """Returns the 32 random bytes, in hexadecimal, of a lap's order, a panel or a stream sample."""
    phase_seconds: dict[str, float] = field(default_factory=dict)
    """Durations measured since the last append, which carries them into the ledger."""
    _awaiting: str = "the ledger"
    _awaiting_from: tuple[str, ...] = ()
    _deadline: float | None = None
    _waited_seconds: dict[tuple[int, str], float] = field(default_factory=dict)

    @property
    def state(self) -> RingState:
        return self.log.state

    def draw_lap_seed(self, lap: int) -> str:
        order_seed = self.state.rules.order_seed
        return self.draw_seed() if order_seed is None else derive_lap_seed(order_seed, lap)

    async def append(self, record: Record, read_length: int | None = None) -> None:
        """Append record. See RingLog.append for read_length."""
        phase_seconds = {phase: round(value, 4) for phase, value in self.phase_seconds.items()}
        self.phase_seconds.clear()
        attempt = self.state.find_attempt(record) or self.state.attempt if self.log.length else None
        opening = record if isinstance(record, AttemptOpened) else attempt and attempt.opening
        step = f"{record.type}.{opening.kind}" if opening else record.type
        round_count = self.state.missed_round_count if self.log.length else 0
        reach_failpoint(f"leader.before_{step}")
        await self.log.append(
            self.leadership,
            record,
            read_length=read_length,
            epoch=self.epoch,
            phase_seconds=phase_seconds,
        )
        is_new_round = self.state.missed_round_count > round_count
        if is_new_round or self.state.last_flag_index == self.log.length - 1:
            self._waited_seconds.clear()  # A turn that is trained again has its whole timeout.
        elif record.type == "turn_requeued":
            self._waited_seconds.pop((record.lap, record.bank), None)
        reach_failpoint(f"leader.after_{step}")

    async def append_expert_record(self, record: ExpertRecord) -> None:
        """Append record, leaving the measured phases to the turn's next entry."""
        reach_failpoint(f"leader.before_{record.type}")
        await self.log.append(self.leadership, record, epoch=self.epoch)
        reach_failpoint(f"leader.after_{record.type}")

    async def wait_for_handoff_end(self) -> None:
        """Wait briefly for a time at which no turn needs the ledger: training, or an idle ring."""

        def is_ledger_idle() -> bool:
            if attempt := self.state.attempt:
                return attempt.candidate is None
            state = self.state
            return state.pause_reason is not None or state.is_audit_awaited() or state.is_complete()

        with suppress(TimeoutError):
            async with asyncio.timeout(MAX_HANDOFF_WAIT_SECONDS):
                await self.log.changes.wait_until(is_ledger_idle)

    def get_waited_seconds(self, turn: tuple[int, str]) -> float:
        """Return how long this leader has waited for a bank in the attempts of a (lap, bank)."""
        return self._waited_seconds.get(turn, 0.0)

    def add_waited_seconds(self, turn: tuple[int, str], seconds: float) -> None:
        self._waited_seconds[turn] = self._waited_seconds.pop(turn, 0.0) + seconds
        if len(self._waited_seconds) > MAX_TIMED_TURN_COUNT:
            del self._waited_seconds[next(iter(self._waited_seconds))]

    def set_activity(
        self, awaiting: str, awaiting_from: list[str] | None = None, deadline: float | None = None
    ) -> None:
        self._awaiting, self._awaiting_from = awaiting, tuple(awaiting_from or ())
        self._deadline = deadline

    def get_activity(self) -> Activity:
        remaining = None if self._deadline is None else max(0.0, self._deadline - monotonic())
        return Activity(
            awaiting=self._awaiting, awaiting_from=self._awaiting_from, remaining_seconds=remaining
        )
