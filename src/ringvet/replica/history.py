"""The evidence of recent decisions, in the form that the vetting policy reads."""

import asyncio
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterable, Iterator
from dataclasses import replace
from itertools import filterfalse, islice
from typing import Literal, NamedTuple

from pydantic import Field

from ringvet.protocol.continuous import get_max_averaged_turn_count
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import (
    AttemptKind,
    AttemptOpened,
    AttemptRefused,
    CheckpointAccepted,
    CheckpointsFlagged,
    Record,
)
from ringvet.protocol.state import Attempt, MutableState, RingState
from ringvet.protocol.statements import Assessment, Verdict
from ringvet.protocol.tables import Tables
from ringvet.protocol.voting import has_good_reputation
from ringvet.vetting.evidence import History, Report, VettedUpdate

HISTORY_LENGTH = 512
HISTORY_LAP_COUNT = 1.5
"""A large ring keeps more decisions: the calibration needs a lap of turns besides the releases."""
DECISION_TABLE = "e"
UPDATE_TABLE = "u"
RELEASE_HISTORY_LENGTH = 64
UPDATE_KINDS: dict[AttemptKind, Literal["train", "replay", "release"]] = {
    AttemptKind.TRAIN: "train",
    AttemptKind.REPLAY: "replay",
    AttemptKind.RELEASE: "release",
}


def create_report(assessment: Assessment) -> Report:
    return Report(assessment.passed, assessment.score, assessment.evidence)


def create_reports(state: RingState, verdicts: Iterable[Verdict]) -> dict[str, Report]:
    return {
        verdict.signer: create_report(verdict.assessment)
        for verdict in verdicts
        if has_good_reputation(state.members[verdict.signer].penalty)
    }


def count_planned_turns(state: RingState) -> int | None:
    return state.lap_count and state.lap_count * len(state.list_members(Role.BANK))


class Decision(NamedTuple):
    """Where the ledger holds the evidence on one candidate."""

    attempt_id: int
    entry_index: int
    is_release: bool
    low_reputation_banks: tuple[str, ...]

    def create_update(self, opening: Record, record: Record) -> VettedUpdate:
        assert isinstance(opening, AttemptOpened)
        assert isinstance(record, CheckpointAccepted | AttemptRefused)
        server_check = max((item.assessment for item in record.receipts), key=lambda a: a.score)
        return VettedUpdate(
            attempt_id=self.attempt_id,
            kind=UPDATE_KINDS[opening.kind],
            author=opening.bank,
            status="refused" if isinstance(record, AttemptRefused) else "in_lineage",
            context=opening.context,
            server_report=create_report(server_check),
            reports={
                verdict.signer: create_report(verdict.assessment)
                for verdict in record.verdicts
                if verdict.signer not in self.low_reputation_banks
            },
        )


class EvidenceHead(MutableState):
    """The part of an EvidenceLog whose size is bounded. Its values are replaced, not modified."""

    decision_count: int = 0
    """Rows of the decisions from this position on were undone by a rollback."""
    releases: tuple[VettedUpdate, ...] = ()
    panel_seeds: dict[int, str | None] = Field(default_factory=dict)
    """By the attempt id of each of releases."""
    context: bytes = b""
    tip_id: int = 0
    has_policy_flagged: bool = False


class Rewind(NamedTuple):
    decision_count: int
    kept_decisions: list[Decision]
    """Those after decision_count that the rollback does not undo."""


class EvidenceLog:
    """Every replica keeps one, so that a new leader calibrates exactly as the old one did."""

    read_entry: Callable[[int], LedgerEntry]
    """With it, build_history reads the evidence that a restart or a rollback left unloaded."""
    fetch_entry: Callable[[int], Awaitable[LedgerEntry | range]] | None = None
    """A replica sets this instead, and calls load_updates before each build_history."""

    def __init__(self) -> None:
        self.head = EvidenceHead()
        self.decisions = Tables[Decision]()
        """Keyed by position."""
        self.stored_updates = Tables[VettedUpdate]()
        """The values of _updates by entry index, so that a restart needs no archived entry."""
        self._lost_decisions: set[Decision] = set()
        """Those whose entries are lost from every archive. Older ones replace them in _updates."""
        self._updates: dict[Decision, VettedUpdate | None] = {}
        """A cache of the last _length decisions, oldest first, or empty."""
        self._length = HISTORY_LENGTH

    def update_length(self, state: RingState) -> None:
        """Set the number of decisions in a History from the bank count of state."""
        bank_count = len(state.active_names[Role.BANK])
        length = max(HISTORY_LENGTH, int(HISTORY_LAP_COUNT * bank_count))
        if length != self._length:
            self._length = length
            if self._updates:
                self._rebuild_cache()

    def observe(
        self,
        state: RingState,
        record: Record,
        attempt: Attempt | None,
        rewind: Rewind | None = None,
    ) -> None:
        """Call after record is applied to state, with the attempt that record names.

        For a flag, rewind may be what plan_rewind returned for the new tip.
        """
        head = self.head
        self.update_length(state)
        # A review repeats the context of an earlier turn.
        if isinstance(record, AttemptOpened) and record.kind is not AttemptKind.REVIEW:
            head.context = record.context
        if state.last_flag_index == state.length - 1 and state.tip.id != head.tip_id:
            self._rewind_decisions(rewind or self.plan_rewind(state.tip.id))
            head.has_policy_flagged = isinstance(record, CheckpointsFlagged)
        head.tip_id = state.tip.id
        if not (attempt and isinstance(record, CheckpointAccepted | AttemptRefused)):
            return
        if attempt.opening.kind not in UPDATE_KINDS or not record.receipts:
            return
        is_release = attempt.opening.kind is AttemptKind.RELEASE
        signers = (verdict.signer for verdict in record.verdicts)
        excluded = tuple(
            name for name in signers if not has_good_reputation(state.members[name].penalty)
        )
        decision = Decision(attempt.id, state.length - 1, is_release, excluded)
        updates = self._get_recent_updates()
        self._append_decision(decision)
        self._store_update(decision, update := decision.create_update(attempt.opening, record))
        if len(updates) > self._length:
            del updates[oldest := next(iter(updates))]
            self._delete_stored_update(oldest)
        if is_release and isinstance(record, CheckpointAccepted):
            release = replace(
                update,
                height=state.checkpoints[attempt.id].height,
                reference_id=max(state.releases[:-1], default=None),
                bank_count=len(state.list_members(Role.BANK)),
                has_shortfall=bool(record.shortfall),
            )
            head.releases = (*head.releases, release)[-RELEASE_HISTORY_LENGTH:]
            head.panel_seeds = {
                item.attempt_id: head.panel_seeds.get(item.attempt_id, attempt.panel_seed)
                for item in head.releases
            }

    def _store_update(self, decision: Decision, update: VettedUpdate) -> None:
        self._updates[decision] = update
        self.stored_updates.write_row(UPDATE_TABLE, decision.entry_index, update)

    def _delete_stored_update(self, decision: Decision) -> None:
        self.stored_updates.write_row(UPDATE_TABLE, decision.entry_index, None)

    def _append_decision(self, decision: Decision) -> None:
        self.decisions.write_row(DECISION_TABLE, self.head.decision_count, decision)
        self.head.decision_count += 1

    def _iterate_decisions(self) -> Iterator[tuple[int, Decision]]:
        """Yield each with its position, newest first."""
        last_position = self.head.decision_count - 1
        return self.decisions.iterate_rows(DECISION_TABLE, last_position, is_descending=True)

    def _get_recent_updates(self) -> dict[Decision, VettedUpdate | None]:
        if not self._updates:
            decisions = (item for _, item in self._iterate_decisions())
            available = filterfalse(self._lost_decisions.__contains__, decisions)
            self._updates = dict.fromkeys(reversed([*islice(available, self._length)]))
        return self._updates

    def plan_rewind(self, tip_id: int) -> Rewind:
        """Find the evidence as of tip_id. Limits from later turns do not suit its weights."""
        count, decisions = self.head.decision_count, self.decisions

        def read_entry_index(position: int) -> int:
            decision = decisions.read_row(DECISION_TABLE, position)
            assert decision is not None
            return decision.entry_index

        # Of the later decisions, two may be kept: on the tip, and on the audit that was open.
        start, kept = bisect_right(range(count), tip_id, key=read_entry_index), list[Decision]()
        has_release = has_turn = False
        for _, decision in islice(decisions.iterate_rows(DECISION_TABLE, start), count - start):
            if decision.attempt_id <= tip_id:
                kept.append(decision)
            has_release |= decision.is_release
            has_turn |= not decision.is_release
            if has_release and has_turn:
                break
        return Rewind(start, kept)

    def _rewind_decisions(self, rewind: Rewind) -> None:
        self._get_recent_updates()  # _rebuild_cache deletes the rows of those that it drops.
        self._lost_decisions.clear()  # The segment may have been refilled.
        self.head.decision_count = rewind.decision_count
        for decision in rewind.kept_decisions:
            self._append_decision(decision)
        self._rebuild_cache()

    def _rebuild_cache(self) -> None:
        cached, self._updates = self._updates, {}
        self._updates = {item: cached.get(item) for item in self._get_recent_updates()}
        for decision in cached.keys() - self._updates.keys():
            self._delete_stored_update(decision)

    def _list_unloaded_decisions(self) -> list[Decision]:
        return [item for item, update in self._get_recent_updates().items() if update is None]

    def is_loaded(self) -> bool:
        return self.fetch_entry is None or not self._list_unloaded_decisions()

    async def load_updates(self) -> None:
        """Return once build_history needs no entry. After a deep flag, wait for an archive."""
        while not self.is_loaded():
            for decision in self._list_unloaded_decisions():
                if decision not in self._updates:
                    continue
                if update := self.stored_updates.read_row(UPDATE_TABLE, decision.entry_index):
                    self._updates[decision] = update
                    await asyncio.sleep(0)  # Decoding all rows at once would delay heartbeats.
                else:
                    await self._fetch_update(decision)

    async def _fetch_update(self, decision: Decision) -> None:
        assert self.fetch_entry
        records = []
        for index in (decision.attempt_id, decision.entry_index):
            if isinstance(result := await self.fetch_entry(index), range):
                self._lost_decisions.update(
                    item
                    for item in self._list_unloaded_decisions()
                    if (item.attempt_id in result or item.entry_index in result)
                    and not self.stored_updates.read_row(UPDATE_TABLE, item.entry_index)
                )
                self._rebuild_cache()
                return
            records.append(result.record)
        if decision in self._updates:
            self._store_update(decision, decision.create_update(*records))

    def _load_update(self, decision: Decision) -> VettedUpdate:
        if (update := self._updates[decision]) is None:
            entries = map(self.read_entry, (decision.attempt_id, decision.entry_index))
            update = decision.create_update(*(item.record for item in entries))
            self._updates[decision] = update
        return update

    def get_panel_seed(self, release_id: int | None) -> str | None:
        """Return the seed that drew the panel of a recent release, whose banks have copies."""
        return None if release_id is None else self.head.panel_seeds.get(release_id)

    def build_history(self, state: RingState) -> History:
        # A release is the tip less a suffix of the deltas, so it averages none before a lost one.
        lost_ids = {item.attempt_id for item in self._lost_decisions}.intersection(state.lineage)
        last_lost_id = max(lost_ids, default=-1)
        lineage = {item for item in state.lineage if item > last_lost_id}
        updates = list(map(self._load_update, self._get_recent_updates()))
        for index, update in enumerate(updates):
            if update.status == "refused" or update.attempt_id in lineage:
                continue
            status: Literal["archived", "released", "flagged"] = "archived"
            if checkpoint := state.checkpoints.get(update.attempt_id):
                if update.kind == "release" and not checkpoint.flagged:
                    status = "released"
                elif checkpoint.flagged or checkpoint.id > last_lost_id:
                    status = "flagged"
            updates[index] = replace(update, status=status)
        return History(
            updates=tuple(updates),
            releases=tuple(
                replace(item, status="flagged" if checkpoint.flagged else "released")
                for item in self.head.releases
                if (checkpoint := state.get_checkpoint(item.attempt_id)).id > state.reference_index
            ),
            reference_index=state.reference_index,
            has_policy_flagged=self.head.has_policy_flagged,
            previous_context=self.head.context,
            turn_index=state.tip.height,
            planned_turn_count=count_planned_turns(state),
            max_averaged_turn_count=get_max_averaged_turn_count(state),
            bank_count=len(state.list_members(Role.BANK)),
            rollback_horizon=state.rules.rollback_horizon,
        )
