"""Divides a run into phases, and finds when each member started and finished its part of each."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from math import ceil
from typing import NamedTuple

from ringvet.bench.ring.report.recording import Recording
from ringvet.bench.ring.turns import Turn
from ringvet.protocol import records
from ringvet.protocol.ledger import LedgerEntry


class Span(NamedTuple):
    member: str
    start: float
    """When the member had what it needed from the phase before."""
    end: float


@dataclass(frozen=True)
class Occurrence:
    """One run of a phase. Its spans are in the order of their ends."""

    origin: float
    spans: tuple[Span, ...]

    def get_end(self, fraction: float) -> float:
        """Return the time at which that fraction of the members had finished."""
        return self.spans[ceil(fraction * len(self.spans)) - 1].end


class Phase(NamedTuple):
    name: str
    members: str
    awaited: str
    """What a member waits for between the two events that bound its span."""


LOADING = Phase("Files generated and loaded", "banks", "a core")
EXPERT_TRAINING = Phase("Expert trained", "banks", "its job, which queues for a core")
EXPERT_PUBLICATION = Phase("Expert published", "banks", "a batch and its panel")
LOCAL_MODEL = Phase("Local model trained", "banks", "its job, which queues for a core")
STEPS = Phase("Steps", "leader", "the bank's next frame")
BANK_STEPS = Phase("Steps", "training bank", "the leader's reply")
FOLLOWER_STEPS = Phase("Steps", "followers", "the candidate")
VERIFIER_STEPS = Phase("Steps", "committee", "the candidate")
SEALING = Phase("Candidate sealed and recorded", "leader", "the bank's completion, and etcd")
STORING = Phase("Delta stored and checked", "followers", "the delta")
DOWNLOAD = Phase("Delta downloaded", "committee", "the entry and the delta")
VERDICT = Phase("Verdict signed", "committee", "the parent, or a core")
PANEL_VERDICT = Phase("Panel's verdict signed", "panel", "the parent and the delta")
DECISION = Phase("Decision recorded", "leader", "verdicts, receipts and etcd")
BANK_COMMIT = Phase("End layers committed", "training bank", "the decision")
NEXT_START = Phase("Next turn's first step", "next bank", "the opening, and its first round trip")
RELEASE_BUILDING = Phase("Release built", "leader", "stored deltas")
RELEASE_STORING = Phase("Release stored", "followers", "its delta")
AUDIT = Phase("Audit signed", "panel", "the release, and its own turn's jobs")
RELEASE_DECISION = Phase("Release decided", "leader", "audits")

PHASES_BY_ORIGIN = {
    "the start": (LOADING, EXPERT_TRAINING, EXPERT_PUBLICATION, LOCAL_MODEL),
    "a turn's first step": (STEPS, BANK_STEPS, FOLLOWER_STEPS, VERIFIER_STEPS),
    "a turn's last step": (
        *(SEALING, STORING, DOWNLOAD, VERDICT, PANEL_VERDICT),
        *(DECISION, BANK_COMMIT, NEXT_START),
    ),
    "a release's opening": (RELEASE_BUILDING, RELEASE_STORING, AUDIT, RELEASE_DECISION),
}


class Timeline:
    def __init__(self, recording: Recording) -> None:
        self.occurrences: dict[Phase, list[Occurrence]] = defaultdict(list)
        self._recording = recording
        self._entries: dict[int, list[LedgerEntry]] = defaultdict(list)
        for entry in recording.log.entries:
            if (attempt_id := getattr(entry.record, "attempt_id", None)) is not None:
                self._entries[attempt_id].append(entry)
        self._add_startup()
        following = recording.log.turns[recording.run.workload.warmup_turn_count + 1 :]
        for index, turn in enumerate(recording.turns):
            self._add_turn(turn, following[index] if index < len(following) else None)
        for attempt in recording.log.summary.attempts.values():
            if attempt.kind is records.AttemptKind.RELEASE and attempt.outcome != "open":
                self._add_release(recording.log.entries[attempt.id])

    def _add(
        self,
        phase: Phase,
        origin: float,
        members: Iterable[str],
        starts: Mapping[str, float] | float,
        ends: Mapping[str, float] | float,
    ) -> None:
        """Leave out the members that ends lacks. One that starts lacks started at origin."""
        spans = []
        for member in members:
            end = ends.get(member) if isinstance(ends, Mapping) else ends
            start = starts.get(member, origin) if isinstance(starts, Mapping) else starts
            if end is not None:
                spans.append(Span(member, min(start, end), end))
        if spans:
            spans.sort(key=lambda span: span.end)
            self.occurrences[phase].append(Occurrence(origin, tuple(spans)))

    def _add_startup(self) -> None:
        recording, banks = self._recording, self._recording.log.plan.profiles
        origin, loaded = recording.run.started_at, recording.find_times("data_loaded")
        trained = recording.find_times("privacy_budget_spent")
        accepted = recording.find_times("expert_accepted") | recording.find_times("expert_empty")
        # A machine takes no samples while it waits for the others to join.
        admitted = {bank: float(recording.machines[bank].times[0]) for bank in banks}
        self._add(LOADING, origin, banks, admitted, loaded)
        self._add(EXPERT_TRAINING, origin, banks, loaded, trained)
        self._add(EXPERT_PUBLICATION, origin, banks, trained, accepted)
        self._add(LOCAL_MODEL, origin, banks, loaded, recording.find_times("local_model_stored"))

    def _find_entries(self, attempt_id: int, *types: type) -> list[LedgerEntry]:
        return [entry for entry in self._entries[attempt_id] if isinstance(entry.record, types)]

    def _find_applied_time(self, entry: LedgerEntry) -> float:
        times = self._recording.find_times("entry_applied", "index", entry.index)
        return times.get(entry.signer, entry.unix_seconds)

    def _list_verifiers(self, attempt_id: int, is_panel: bool) -> tuple[set[str], float]:
        """Return the committee or the panel, replaced seats included, and when it was selected."""
        selections = [
            (entry, record)
            for entry in self._entries[attempt_id]
            if isinstance(record := entry.record, records.VerifiersSelected)
            and bool(record.panel_seed) == is_panel
        ]
        names = {name for _, record in selections for name in record.verifiers}
        return names, self._find_applied_time(selections[0][0]) if selections else 0.0

    def _list_followers(self, leader: str) -> list[str]:
        return [name for name in self._recording.run.workload.replica_names if name != leader]

    def _add_turn(self, turn: Turn, next_turn: Turn | None) -> None:
        recording, attempt_id, bank = self._recording, turn.attempt.id, str(turn.attempt.bank)
        if (training := recording.find_training(attempt_id)) is None:
            return
        leader, origin = training["process"], training["unix_seconds"]
        first_step, followers = origin - training["train_seconds"], self._list_followers(leader)
        committee, _ = self._list_verifiers(attempt_id, is_panel=False)
        for phase, members in (
            (STEPS, [leader]),
            (BANK_STEPS, [bank]),
            (FOLLOWER_STEPS, followers),
            (VERIFIER_STEPS, list(committee)),
        ):
            self._add(phase, first_step, members, first_step, origin)
        sealings = self._find_entries(attempt_id, records.CandidateSealed)
        if not (sealings and isinstance(candidate := sealings[0].record, records.CandidateSealed)):
            return
        sealed, decision = self._find_applied_time(sealings[0]), self._entries[attempt_id][-1]
        decided = self._find_applied_time(decision)
        fetched = recording.find_times("object_fetched", "digest", candidate.delta_digest)
        receipts = recording.find_times("receipt_signed", "attempt_id", attempt_id)
        scored = recording.find_times("candidate_scored", "attempt_id", attempt_id)
        committed = recording.find_times("end_layers_committed", "attempt_id", attempt_id)
        panel, drawn = self._list_verifiers(attempt_id, is_panel=True)
        self._add(SEALING, origin, [leader], origin, sealed)
        self._add(STORING, origin, followers, sealed, receipts)
        # A bank that misses the vote may score the turn much later, for its own window check.
        following = next_turn and recording.find_training(next_turn.attempt.id)
        deadline = following["unix_seconds"] if following else float("inf")
        fetched, scored = (
            {member: time for member, time in times.items() if time < deadline}
            for times in (fetched, scored)
        )
        self._add(DOWNLOAD, origin, committee, sealed, fetched)
        self._add(VERDICT, origin, committee, fetched, scored)
        self._add(PANEL_VERDICT, origin, panel - committee, drawn, scored)
        self._add(DECISION, origin, [decision.signer], sealed, decided)
        self._add(BANK_COMMIT, origin, [bank], origin, committed)
        if next_turn and following:
            next_step = following["unix_seconds"] - following["train_seconds"]
            self._add(NEXT_START, origin, [str(next_turn.attempt.bank)], decided, next_step)

    def _add_release(self, opening: LedgerEntry) -> None:
        recording, attempt_id, leader = self._recording, opening.index, opening.signer
        if not (sealings := self._find_entries(attempt_id, records.CandidateSealed)):
            return
        origin, sealed = opening.unix_seconds, self._find_applied_time(sealings[0])
        receipts = recording.find_times("receipt_signed", "attempt_id", attempt_id)
        scored = recording.find_times("candidate_scored", "attempt_id", attempt_id)
        panel, drawn = self._list_verifiers(attempt_id, is_panel=True)
        decided = self._find_applied_time(self._entries[attempt_id][-1])
        self._add(RELEASE_BUILDING, origin, [leader], origin, sealed)
        self._add(RELEASE_STORING, origin, self._list_followers(leader), sealed, receipts)
        self._add(AUDIT, origin, panel, drawn, scored)
        self._add(RELEASE_DECISION, origin, [leader], sealed, decided)
