"""The checker's own reading of an exported ledger."""

import json
from collections.abc import Container, Iterator
from copy import deepcopy
from dataclasses import dataclass, field

from blake3 import blake3

from ringvet.bench.history.expert_model import ExpertModel, ExpertView
from ringvet.bench.history.membership import Json, Membership, encode_canonically

CLOSING_TYPES = ("checkpoint_accepted", "attempt_refused", "review_concluded")
SERVED_RELEASE_COUNT = 2


def compute_entry_hash(entry: Json) -> str:
    return blake3(encode_canonically(entry)).hexdigest()


@dataclass
class AttemptModel:
    """One attempt. The *_index fields are ledger indices, or None if that never happened."""

    id: int
    opening: Json
    candidate: Json = field(default_factory=dict)
    committee: list[str] = field(default_factory=list)
    panel: list[str] = field(default_factory=list)
    unavailable: set[str] = field(default_factory=set)
    eligible_count: int = 0
    """The active banks other than the author when the deciding verifiers were selected."""
    decision: Json = field(default_factory=dict)
    """The record that closed the attempt. Empty if it is open or a flag aborted it."""
    closed_index: int | None = None
    flagged_index: int | None = None
    retired_index: int | None = None
    """From where a release must not score. A planned withdrawal makes it follow flagged_index."""

    @property
    def kind(self) -> str:
        return str(self.opening["kind"])

    @property
    def delta_digest(self) -> str | None:
        digest: str | None = self.candidate.get("artifacts", {}).get("delta")
        return digest

    @property
    def turn(self) -> tuple[int, str] | None:
        """The lap and the bank, which a turn keeps when it is trained again."""
        return (self.opening["lap"], self.opening["bank"]) if self.kind == "train" else None

    @property
    def is_accepted(self) -> bool:
        return self.id == 0 or self.decision.get("type") == "checkpoint_accepted"


@dataclass(frozen=True)
class LedgerView:
    """What a client may be told while the ledger has one length."""

    release_id: int | None = None
    """The newest unflagged release."""
    served_digests: tuple[str | None, ...] = ()
    is_paused: bool = False
    inactive_members: frozenset[str] = frozenset()
    experts: ExpertView = field(default_factory=ExpertView)


class LedgerModel:
    """The state after a prefix of the ledger. It records what the entries say, valid or not."""

    def __init__(self, first_entry: Json) -> None:
        record = first_entry["record"]
        self.rules: Json = record["charter"]["rules"]
        self.settings: Json = json.loads(record["charter"]["settings"])
        self.members = Membership(record["charter"])
        if (pem := record.get("leader_certificate")) and self.members.is_renewal(pem):
            self.members.admit(pem)
        initial = AttemptModel(0, {"kind": "initial"}, {"digest": record["initial_digest"]})
        self.attempts = {0: initial}
        self.open_attempts: dict[int, AttemptModel] = {}
        self.lineage = [0]
        self.window = [0]
        self.releases: list[int] = []
        self.flagged_turns: set[tuple[int, str]] = set()
        """The turns that a flag named by one of their checkpoints."""
        self.flagged_release_digests: set[str] = set()
        self.flagged_banks: set[str] = set()
        """The flagged banks that no operator has resumed."""
        self.withdrawing_banks: set[str] = set()
        self.lap_count: int | None = self.rules["lap_count"]
        self.is_continuous: bool = self.rules.get("is_continuous", False)
        self.planned_lap = 0
        self._version: int = first_entry["version"]
        self.is_paused = False
        self.pending_amendment: Json = {}
        self.reset_indices: list[int] = []
        self.experts = ExpertModel()
        self.views = [LedgerView()]
        """Indexed by the ledger's length."""

    @property
    def has_stream_check(self) -> bool:
        is_split = self.settings.get("turn_kind", "split") == "split"
        return self._version >= 5 and is_split and self.settings.get("policy") == "ringvet"

    def iterate_turns(self, checkpoint_id: int) -> Iterator[AttemptModel]:
        """Yield the turns whose deltas are in checkpoint_id, newest first."""
        while checkpoint_id:
            checkpoint = self.attempts[checkpoint_id]
            if checkpoint.turn:
                yield checkpoint
            checkpoint_id = checkpoint.opening["parent_id"]

    def list_accepted_releases(self) -> list[AttemptModel]:
        """Return every release that was accepted, flagged or not, oldest first."""
        return [a for a in self.attempts.values() if a.kind == "release" and a.is_accepted]

    def has_reset_between(self, earlier_index: int, later_index: int) -> bool:
        return any(earlier_index < index < later_index for index in self.reset_indices)

    def get_parent_digest(self, attempt: AttemptModel) -> str:
        return str(self.attempts[attempt.opening["parent_id"]].candidate["digest"])

    def find_open_attempt(self, record: Json) -> AttemptModel | None:
        return self.open_attempts.get(record.get("attempt_id", -1))

    def is_split_review(self, entry: Json) -> bool:
        """Return whether entry rolls a reviewed turn back without removing it."""
        record = entry["record"]
        return (
            entry["version"] >= 4
            and record.get("reason") == "vote_undecided"
            and (attempt := self.attempts.get(record.get("attempt_id", -1))) is not None
            and attempt.kind == "review"
        )

    def apply_entry(self, entry: Json) -> None:
        index, record, self._version = entry["index"], entry["record"], entry["version"]
        attempt = self.attempts.get(record.get("attempt_id", -1))
        if attempt and record["type"] in CLOSING_TYPES:
            attempt.decision, attempt.closed_index = record, index
            self.open_attempts.pop(attempt.id, None)
        match record["type"]:
            case "lap_planned":
                self.planned_lap = record["lap"]
            case "lap_started":
                self.lap_count = self.planned_lap = record["lap"]
            case "attempt_opened":
                self.open_attempts[index] = self.attempts[index] = AttemptModel(index, record)
            case "candidate_sealed" if attempt:
                attempt.candidate = record
            case "verifiers_selected" if attempt:
                self._select_verifiers(attempt, record)
            case "checkpoint_accepted" if attempt:
                self._accept_checkpoint(attempt)
            case "review_concluded" if attempt and record["confirmed"]:
                self._flag_checkpoints([attempt.opening["source_id"]], index)
            case "attempt_refused" if attempt and self.is_split_review(entry):
                self._flag_descendants({attempt.opening["source_id"]}, index)
            case "checkpoints_flagged":
                self._flag_checkpoints(record["checkpoint_ids"], index)
            case "ring_paused":
                self.is_paused = True
                self._abort_attempts(index, "release")
            case "certificate_renewed":
                self.members.admit(record["certificate"])
            case "replicas_restored":
                self.members.apply_replica_set(index, record["replica_set"])
                self.members.admit(record["leader_certificate"])
            case "amendment_enacted":
                self._enact_amendment()
            case "command_applied":
                self._apply_action(record["command"]["action"], index)
        self._end_withdrawal(index)
        served_release_ids = self.releases[-SERVED_RELEASE_COUNT:]
        self.experts.apply_record(index, record, served_release_ids, self.lap_count is not None)
        self.views.append(self._create_view())

    def _end_withdrawal(self, index: int) -> None:
        """A withdrawal lasts while the newest release that may score has been rolled back."""
        newest = [self.attempts[item] for item in self.releases[-1:]]
        if self.withdrawing_banks and not any(item.flagged_index for item in newest):
            self._retire_releases(index, self.attempts)
            self.experts.withdraw_experts(sorted(self.withdrawing_banks))
            self.withdrawing_banks = set()

    def _retire_releases(self, index: int, release_ids: Container[int]) -> None:
        """Stop the rolled-back releases among release_ids."""
        for release in self.list_accepted_releases():
            if release.flagged_index and release.id in release_ids:
                release.retired_index = release.retired_index or index
        self.releases[:] = [item for item in self.releases if not self.attempts[item].retired_index]

    def _enact_amendment(self) -> None:
        amendment, self.pending_amendment = self.pending_amendment, {}
        self.rules, self.settings = dict(self.rules), deepcopy(self.settings)
        for key, value in amendment.get("changes", ()):
            name, _, field_name = key.partition(".")
            if field_name:
                table = self.rules if name == "rules" else self.settings.setdefault(name, {})
                table[field_name] = json.loads(value)
            else:
                self.settings[name] = json.loads(value)
        for column in amendment.get("columns", ()):
            self.settings["data_schema"]["columns"].append(json.loads(column))

    def _create_view(self) -> LedgerView:
        served = [self.attempts[i] for i in (*self.window, *self.releases[-SERVED_RELEASE_COUNT:])]
        served += self.open_attempts.values()
        digests = (d for item in served for d in (item.candidate.get("digest"), item.delta_digest))
        return LedgerView(
            release_id=self.releases[-1] if self.releases else None,
            served_digests=tuple(digests),
            is_paused=self.is_paused,
            inactive_members=self.members.inactive_names,
            experts=self.experts.view,
        )

    def _select_verifiers(self, attempt: AttemptModel, record: Json) -> None:
        verifiers = attempt.panel if record["panel_seed"] else attempt.committee
        verifiers[:] = record["verifiers"]
        attempt.unavailable.update(record["unavailable"])
        if record["panel_seed"] or not attempt.panel:
            eligible_banks = set(self.members.list_active("bank")) - {attempt.opening["bank"]}
            attempt.eligible_count = len(eligible_banks)

    def _accept_checkpoint(self, attempt: AttemptModel) -> None:
        if attempt.kind == "release":
            self.releases.append(attempt.id)
            return
        self.window.append(attempt.id)
        if (pruned_id := attempt.decision["pruned_id"]) in self.window:
            self.window.remove(pruned_id)
        ancestors = [attempt.decision["base_id"]]
        while ancestors[-1] not in (0, self.lineage[-1]):
            ancestors.append(self.attempts[ancestors[-1]].opening["parent_id"])
        self.lineage[-1 if ancestors[-1] else 0 :] = reversed(ancestors)

    def _flag_checkpoints(self, checkpoint_ids: list[int], index: int) -> None:
        """Flag the releases and the turns that checkpoint_ids name."""
        targets = [self.attempts[item] for item in checkpoint_ids]
        # A restore has the weights of the newest turn in it.
        targets = [next(self.iterate_turns(a.id), a) if a.kind == "restore" else a for a in targets]
        digests = {item.candidate["digest"] for item in targets if item.kind == "release"}
        if digests and self._version >= 4:
            self.flagged_release_digests |= digests
            releases = self.list_accepted_releases()
            targets += [item for item in releases if item.candidate["digest"] in digests]
        turns = {target.turn for target in targets if target.turn}
        self.flagged_turns |= turns
        targets += [attempt for attempt in self.attempts.values() if attempt.turn in turns]
        self._flag_descendants({target.id for target in targets}, index)

    def _flag_descendants(
        self, flagged_ids: set[int], index: int, is_planned: bool = False
    ) -> None:
        self._abort_attempts(index)
        accepted_ids = (item for item in flagged_ids if self.attempts[item].is_accepted)
        first_id = min(accepted_ids, default=index)
        served_ids = self.releases[-SERVED_RELEASE_COUNT:]
        for attempt in self.attempts.values():
            if attempt.id in flagged_ids or attempt.opening.get("parent_id") in flagged_ids:
                flagged_ids.add(attempt.id)
                attempt.flagged_index = attempt.flagged_index or index
        for ids in (self.lineage, self.window):
            ids[:] = [item for item in ids if item not in flagged_ids]
        self.releases[:] = [i for i in self.releases if i in served_ids or i not in flagged_ids]
        if not is_planned:
            self._retire_releases(
                index, flagged_ids if self._version >= 6 else range(first_id, index)
            )

    def _abort_attempts(self, index: int, kind: str | None = None) -> None:
        for attempt in list(self.open_attempts.values()):
            if kind in (None, attempt.kind):
                self.open_attempts.pop(attempt.id).closed_index = index

    def _apply_action(self, action: Json, index: int) -> None:
        match action["type"]:
            case "admit_member" | "rotate_key":
                self.members.admit(action["certificate"])
            case "set_member_status" if action["status"] == "active":
                self.members.inactive_names -= {action["name"]}
                self.flagged_banks.discard(action["name"])
            case "set_member_status":
                self.members.inactive_names |= {action["name"]}
            case "change_replicas":
                self.members.apply_replica_set(index, action["replica_set"])
            case "pause_ring" | "resume_ring":
                self.is_paused = action["type"] == "pause_ring"
            case "amend_charter":
                self.pending_amendment = action if action["changes"] or action["columns"] else {}
            case "set_lap_count":
                self.is_continuous = action.get("is_continuous", False)
                current_count = self.lap_count or max(1, self.planned_lap - 1)
                self.lap_count = action["lap_count"] or current_count * self.is_continuous or None
            case "flag_checkpoint":
                self._flag_checkpoints([action["checkpoint_id"]], index)
            case "flag_banks" | "withdraw_banks":
                self.members.inactive_names |= (names := set(action["names"]))
                self.flagged_banks |= names
                turns = (item for item in self.attempts.values() if item.turn)
                if is_planned := action["type"] == "withdraw_banks":
                    self.withdrawing_banks |= names
                turn_ids = {item.id for item in turns if item.opening["bank"] in names}
                self._flag_descendants(turn_ids, index, is_planned)
            case "reset_reference":
                self.is_paused = False
                self.reset_indices.append(index)
                self._abort_attempts(index, "release")
