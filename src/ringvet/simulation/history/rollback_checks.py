"""What a flag promises: its turns never return, and the others are offered again."""

from collections import Counter
from collections.abc import Sequence

from ringvet.simulation.history.ledger_checks import (
    SERVER_FAULT_REASONS,
    Violation,
    Violations,
    expect,
)
from ringvet.simulation.history.ledger_model import AttemptModel, LedgerModel
from ringvet.simulation.history.membership import Json

DEFERRING_REASONS = ("timeout", "disconnected", "declined", "vote_undecided")

Turn = tuple[int, str]


def check_rollbacks(entries: Sequence[Json]) -> Violations:
    """Call once the ring has finished its retraining."""
    tracker = RollbackTracker(LedgerModel(entries[0]))
    for entry in entries:
        yield from tracker.check_entry(entry)
    yield from tracker.check_offers("the ledger ends")


class RollbackTracker:
    """Follows the turns in the lineage, and the rolled-back ones that a release must wait for."""

    def __init__(self, model: LedgerModel) -> None:
        self._model = model
        self._kept_turns: dict[int, Turn] = {}
        """The turns in the lineage, by checkpoint id."""
        self._awaited_turns: dict[Turn, int] = {}
        """For each rolled-back turn, how many more times it must be offered if it is missed."""
        self._skip_counts: Counter[str] = Counter()
        """A skip names no lap, so it counts for any one of its bank's awaited turns."""

    def check_entry(self, entry: Json) -> Violations:
        model, index, record = self._model, entry["index"], entry["record"]
        attempt, tip_id = model.find_open_attempt(record), model.lineage[-1]
        if attempt and record["type"] == "checkpoint_accepted":
            yield from self._check_acceptance(attempt)
        elif attempt and attempt.turn and record["type"] == "attempt_refused":
            self._count_refusal(attempt.turn, record["reason"])
        elif record["type"] == "turn_skipped":
            self._skip_counts[record["bank"]] += 1
        model.apply_entry(entry)
        if model.lineage[-2:-1] != [tip_id] and model.lineage[-1] != tip_id:
            yield from self._roll_back(index)
        if attempt and attempt.turn and attempt.is_accepted:
            self._kept_turns[attempt.id] = attempt.turn
            description = f"the accepted turn {attempt.id} did not join the lineage"
            yield from expect(model.lineage[-1] == attempt.id, "P1", description)
        self._drop_cancelled_turns()

    def check_offers(self, subject: str) -> Violations:
        """Each awaited turn was trained, refused for its content, or missed as often as allowed."""
        awaited, self._awaited_turns = self._awaited_turns, {}
        for bank in sorted({bank for _, bank in awaited}):
            counts = {lap: count for (lap, name), count in awaited.items() if name == bank}
            description = f"{subject} before {bank} is offered its rolled-back laps {list(counts)}"
            yield from expect(sum(counts.values()) <= self._skip_counts[bank], "P1", description)

    def _check_acceptance(self, attempt: AttemptModel) -> Violations:
        model, subject = self._model, f"checkpoint {attempt.id} is accepted"
        parent = model.attempts[attempt.opening["parent_id"]]
        description = f"{subject} on the flagged checkpoint {parent.id}"
        yield from expect(not parent.flagged_index, "P3", description)
        if attempt.kind == "release":
            yield from self.check_offers(f"release {attempt.id} is accepted")
        if turn := attempt.turn:
            lap, bank = turn
            is_flagged = turn in model.flagged_turns or bank in model.flagged_banks
            description = f"{subject} although the turn of {bank} in lap {lap} is flagged"
            yield from expect(not is_flagged, "P3", description)
            description = f"{subject} as the second turn of {bank} in lap {lap}"
            yield from expect(turn not in self._kept_turns.values(), "P2", description)
            self._awaited_turns.pop(turn, None)

    def _count_refusal(self, turn: Turn, reason: str) -> None:
        if turn in self._awaited_turns and reason not in SERVER_FAULT_REASONS:
            self._awaited_turns[turn] -= 1
            if reason not in DEFERRING_REASONS or not self._awaited_turns[turn]:
                del self._awaited_turns[turn]

    def _roll_back(self, index: int) -> Violations:
        model, earlier_turns = self._model, self._kept_turns
        attempts = map(model.attempts.__getitem__, model.lineage)
        self._kept_turns = {item.id: item.turn for item in attempts if item.turn}
        for checkpoint_id in sorted(earlier_turns.keys() - self._kept_turns.keys()):
            if model.attempts[checkpoint_id].flagged_index != index:
                yield Violation("P1", f"the accepted turn {checkpoint_id} left the lineage")
                continue
            # A turn that had moved back before the rollback has used one of its offers.
            offer_count = max(1, model.rules["max_deferral_count"])
            self._awaited_turns[earlier_turns[checkpoint_id]] = offer_count
        next_lap = 1 + max((lap for lap, _ in self._kept_turns.values()), default=0)
        last_lap = next_lap + model.rules["max_retraining_laps"]
        self._awaited_turns = {t: n for t, n in self._awaited_turns.items() if t[0] <= last_lap}

    def _drop_cancelled_turns(self) -> None:
        """Forget flagged turns, those of banks that left, and extra turns after the last lap."""
        model = self._model
        self._awaited_turns = {
            (lap, bank): count
            for (lap, bank), count in self._awaited_turns.items()
            if (lap, bank) not in model.flagged_turns
            and model.members.has_role(bank, "bank")
            and lap <= (model.lap_count or lap)
        }
        for bank in self._skip_counts.keys() - {bank for _, bank in self._awaited_turns}:
            del self._skip_counts[bank]
