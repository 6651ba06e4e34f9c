"""What a flag promises: its turns never return, and the others stay owed until trained."""

from collections import Counter
from collections.abc import Sequence

from ringvet.bench.history.ledger_checks import (
    SERVER_FAULT_REASONS,
    Violation,
    Violations,
    expect,
)
from ringvet.bench.history.ledger_model import AttemptModel, LedgerModel
from ringvet.bench.history.membership import Json

DEFERRING_REASONS = ("timeout", "disconnected", "declined", "vote_undecided")
VOTE_REASONS = ("committee_vote_failed", "panel_vote_failed")

Turn = tuple[int, str]


def check_rollbacks(entries: Sequence[Json], is_settled: bool = True) -> Violations:
    """With is_settled, the ring must have finished its retraining."""
    tracker = RollbackTracker(LedgerModel(entries[0]))
    for entry in entries:
        yield from tracker.check_entry(entry)
    if is_settled:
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
        self._owed_turns: set[Turn] = set()
        """The rolled-back turns that were missed so often that no release waits for them."""
        self._requeued_turns: dict[str, Turn] = {}
        """By bank. After a miss of that turn the leader backs off, for an unrecorded time."""
        self._other_turn_counts: Counter[str] = Counter()
        """The other turns that each bank has begun while none of its owed turns was requeued."""
        self._outvoted_turns: set[Turn] = set()
        """Those whose second attempt has not been vetted."""

    def check_entry(self, entry: Json) -> Violations:
        model, index, record = self._model, entry["index"], entry["record"]
        attempt, tip_id = model.find_open_attempt(record), model.lineage[-1]
        if attempt and record["type"] == "checkpoint_accepted":
            yield from self._check_acceptance(attempt)
        elif attempt and attempt.turn and record["type"] == "attempt_refused":
            self._count_refusal(attempt.turn, record["reason"], entry["version"])
        elif record["type"] == "turn_skipped":
            self._count_skip(record["bank"])
        elif record["type"] == "turn_requeued":
            yield from self._check_requeueing(index, (record["lap"], record["bank"]))
        elif record.get("kind") == "release":
            yield from self.check_offers(f"release {index} is proposed")
        elif record.get("kind") == "train" and entry["version"] >= 4:
            yield from self._check_return(index, (record["lap"], record["bank"]))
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
        awaited = {t: n for t, n in self._awaited_turns.items() if self._is_scheduled(t)}
        self._awaited_turns = {t: n for t, n in self._awaited_turns.items() if t not in awaited}
        self._owed_turns.update(awaited)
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
            is_flagged = attempt.candidate["digest"] in model.flagged_release_digests
            yield from expect(not is_flagged, "P3", f"{subject} with a flagged release's weights")
        if turn := attempt.turn:
            lap, bank = turn
            is_flagged = turn in model.flagged_turns or bank in model.flagged_banks
            description = f"{subject} although the turn of {bank} in lap {lap} is flagged"
            yield from expect(not is_flagged, "P3", description)
            description = f"{subject} as the second turn of {bank} in lap {lap}"
            yield from expect(turn not in self._kept_turns.values(), "P2", description)
            self._outvoted_turns.discard(turn)
            self._forget_turn(turn)

    def _is_scheduled(self, turn: Turn) -> bool:
        return turn[0] <= (self._model.lap_count or turn[0])

    def _check_requeueing(self, index: int, turn: Turn) -> Violations:
        lap, bank = turn
        attempts = self._model.attempts.values()
        was_accepted = any(item.turn == turn and item.is_accepted for item in attempts)
        is_rolled_back = was_accepted and turn not in self._kept_turns.values()
        description = f"entry {index} requeues lap {lap} of {bank}, which is not rolled back"
        yield from expect(is_rolled_back, "P2", description)
        self._requeued_turns[bank] = turn
        del self._other_turn_counts[bank]

    def _check_return(self, index: int, turn: Turn) -> Violations:
        """A bank that trains is connected, so its owed turns are due.

        One turn is tolerated, since the bank may have connected while the leader was opening it.
        """
        bank, due_turns = turn[1], filter(self._is_scheduled, self._owed_turns)
        laps = sorted(lap for lap, name in due_turns if name == bank and lap < turn[0])
        if laps and turn not in self._owed_turns and bank not in self._requeued_turns:
            self._other_turn_counts[bank] += 1
            description = (
                f"{bank} trains attempt {index}, but its owed laps {laps} are not requeued"
            )
            yield from expect(self._other_turn_counts[bank] != 2, "P1", description)

    def _forget_turn(self, turn: Turn) -> None:
        self._awaited_turns.pop(turn, None)
        self._owed_turns.discard(turn)
        if self._requeued_turns.get(turn[1]) == turn:
            del self._requeued_turns[turn[1]]

    def _count_skip(self, bank: str) -> None:
        self._skip_counts[bank] += 1
        for turn in self._awaited_turns:
            if turn[1] == bank and not self._is_scheduled(turn):
                self._awaited_turns[turn] = 0  # A turn beyond the last lap does not move back.

    def _count_refusal(self, turn: Turn, reason: str, version: int) -> None:
        if version >= 6 and reason in VOTE_REASONS and turn not in self._outvoted_turns:
            self._outvoted_turns.add(turn)
        elif reason not in (*DEFERRING_REASONS, *SERVER_FAULT_REASONS):
            self._outvoted_turns -= set() if reason == "member_inactive" else {turn}
            self._forget_turn(turn)
        elif reason in DEFERRING_REASONS and turn in self._awaited_turns:
            offer_count = self._awaited_turns[turn] - 1 if self._is_scheduled(turn) else 0
            self._awaited_turns[turn] = max(0, offer_count)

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
        # Laps after next_lap are planned again, with the turns that were owed in them.
        replanned_turns = {turn for turn in self._owed_turns if turn[0] > next_lap}
        self._owed_turns -= replanned_turns
        self._awaited_turns |= dict.fromkeys(replanned_turns, 0)
        last_lap = next_lap + model.rules["max_retraining_laps"]
        self._awaited_turns = {t: n for t, n in self._awaited_turns.items() if t[0] <= last_lap}

    def _drop_cancelled_turns(self) -> None:
        """Forget flagged turns, and those of banks that left."""
        model = self._model
        for turn in {*self._awaited_turns, *self._owed_turns}:
            if turn in model.flagged_turns or not model.members.has_role(turn[1], "bank"):
                self._forget_turn(turn)
        due_turns = (t for t, n in self._awaited_turns.items() if n and self._is_scheduled(t))
        for bank in self._skip_counts.keys() - {bank for _, bank in due_turns}:
            del self._skip_counts[bank]
