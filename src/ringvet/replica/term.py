"""What the parts of the coordinator share during one replica's leadership."""

from dataclasses import dataclass, field
from time import monotonic

from ringvet.protocol.records import AttemptOpened, Record
from ringvet.protocol.state import RingState
from ringvet.protocol.status import Activity
from ringvet.protocol.timeouts import Timeouts
from ringvet.replica.log import RingLog
from ringvet.replica.sessions import SessionRegistry
from ringvet.storage.failpoints import reach_failpoint
from ringvet.storage.ledger import Leadership

MAX_TIMED_TURN_COUNT = 1024


@dataclass
class Term:
    log: RingLog
    leadership: Leadership
    sessions: SessionRegistry
    timeouts: Timeouts
    epoch: int
    phase_seconds: dict[str, float] = field(default_factory=dict)
    """Durations measured since the last append, which carries them into the ledger."""
    _activity: Activity = field(default_factory=lambda: Activity(awaiting="the ledger"))
    _deadline: float | None = None
    _waited_seconds: dict[tuple[int, str], float] = field(default_factory=dict)

    @property
    def state(self) -> RingState:
        return self.log.state

    async def append(self, record: Record) -> None:
        phase_seconds = {phase: round(value, 4) for phase, value in self.phase_seconds.items()}
        self.phase_seconds.clear()
        attempt = self.state.attempt if self.log.length else None
        opening = record if isinstance(record, AttemptOpened) else attempt and attempt.opening
        step = f"{record.type}.{opening.kind}" if opening else record.type
        reach_failpoint(f"leader.before_{step}")
        await self.log.append(
            self.leadership, record, epoch=self.epoch, phase_seconds=phase_seconds
        )
        reach_failpoint(f"leader.after_{step}")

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
        self._activity = Activity(awaiting=awaiting, awaiting_from=tuple(awaiting_from or ()))
        self._deadline = deadline

    def get_activity(self) -> Activity:
        remaining = None if self._deadline is None else max(0.0, self._deadline - monotonic())
        return self._activity.model_copy(update={"remaining_seconds": remaining})
