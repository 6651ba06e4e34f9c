"""The ring state: everything that the next record is validated against.

A snapshot leaves out the archive. Its size then depends on the number of members and on
rollback_horizon, not on the ledger's length, so a bank can start from it.
"""

from collections.abc import Iterable, Iterator
from functools import cached_property
from heapq import merge

from pydantic import BaseModel, ConfigDict, Field

from ringvet.protocol.amendments.documents import Amendments
from ringvet.protocol.checkpoint_archive import CheckpointArchive
from ringvet.protocol.commands import MemberStatus
from ringvet.protocol.document import Document
from ringvet.protocol.experts.documents import BankExpert, ExpertReview
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.ledger_rules import LedgerRule
from ringvet.protocol.records import DELTA, AttemptKind, AttemptOpened, CandidateSealed, Record
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.protocol.rules import RingRules
from ringvet.protocol.voting import get_majority

SERVED_RELEASE_COUNT = 2


class MutableState(BaseModel):
    model_config = ConfigDict(extra="forbid", ser_json_bytes="base64", val_json_bytes="base64")


class Member(MutableState):
    identity: Identity
    status: MemberStatus = "active"
    penalty: int = 0
    """Rises when the bank's vote is overruled and falls when it is upheld."""


class Slot(Document):
    """One bank's turn in one lap."""

    lap: int
    bank: str
    deferral_count: int = 0
    remaining_distance: int = Field(default=0, exclude_if=lambda item: not item)
    """Turns that a deferred slot has yet to move back, once their laps are planned."""
    is_retraining: bool = False
    """Whether a rollback undid this turn, so that the next release waits for it."""
    is_incremental: bool = Field(default=False, exclude_if=lambda item: not item)
    """Whether new rows started the lap, so that the turn's length follows the bank's new rows."""
    has_seat: bool = Field(default=True, exclude_if=lambda item: item)
    """False in a lap of only some banks, of which colluders can be more than their share."""

    @property
    def turn(self) -> tuple[int, str]:
        return self.lap, self.bank


class Checkpoint(MutableState):
    id: int
    kind: AttemptKind
    parent_id: int | None = None
    digest: str
    artifacts: dict[str, str] = {}
    bank: str | None = None
    slot: Slot | None = None
    trained_attempt_id: int | None = None
    """The turn that trained the delta. It differs from id for a replay of version 1."""
    plan: str | None = None
    end_layer_checksum: str | None = Field(default=None, exclude_if=lambda item: item is None)
    """From the turn's completion. None before ledger version 4."""
    end_layer_parent_id: int | None = Field(default=None, exclude_if=lambda item: item is None)
    """The turn whose end layers this one started from. None is the seed."""
    downward_factor: float = Field(default=1.0, exclude_if=lambda item: item == 1)
    """From the turn's StreamMeasurement."""
    anomaly: float = 0.0
    height: int = 0
    """Number of deltas between the initial checkpoint and this one."""
    flagged: bool = False
    is_removed: bool = False
    """Whether a flag named it, its turn or its bank, and not only one of its ancestors."""
    objectors: tuple[str, ...] = ()
    judged_by_panel: bool = False
    is_quality_established: bool = Field(default=False, exclude_if=lambda item: not item)
    shortfall: str = Field(default="", exclude_if=lambda item: not item)
    previous_settlement: tuple[int, int] | None = Field(
        default=None, exclude_if=lambda item: item is None
    )
    """Its bank's settled_attempts and settled_laps, or 0, before it left the state's lineage."""

    @property
    def delta_digest(self) -> str | None:
        return self.artifacts.get(DELTA)


class Attempt(MutableState):
    id: int
    opening: AttemptOpened
    slot: Slot | None = None
    candidate: CandidateSealed | None = None
    committee: tuple[str, ...] = ()
    panel: tuple[str, ...] = ()
    panel_seed: str | None = None

    @property
    def verifiers(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(self.committee + self.panel))

    def describe_candidate(self) -> Checkpoint:
        """Return the sealed candidate as the checkpoint that it would become."""
        assert self.candidate is not None
        completion, stream = self.candidate.completion, self.candidate.stream
        return Checkpoint(
            id=self.id,
            kind=self.opening.kind,
            parent_id=self.opening.parent_id,
            digest=self.candidate.digest,
            artifacts=self.candidate.artifacts,
            bank=self.opening.bank,
            slot=self.slot,
            plan=self.opening.plan,
            end_layer_checksum=completion.end_layer_checksum if completion else None,
            downward_factor=stream.downward_factor if stream else 1.0,
            end_layer_parent_id=completion.end_layer_attempt_id if completion else None,
        )


class RingState(MutableState):
    model_config = ConfigDict(arbitrary_types_allowed=True)

    version: int
    run_id: str
    root_certificate: str
    rules: RingRules
    settings: str
    amendments: Amendments = Field(default=Amendments(), exclude_if=lambda item: not item.latest_id)
    members: dict[str, Member]
    replica_set: ReplicaSet = Field(default=ReplicaSet(), exclude_if=lambda item: not item.revision)
    replica_set_index: int = Field(default=0, exclude_if=lambda item: not item)
    """The index of the entry that recorded replica_set."""
    length: int = 0
    """Number of ledger entries folded into this state."""
    head_hash: str = ""
    lap_count: int | None
    planned_lap: int = 0
    highest_lap: int = 0
    """The highest lap ever planned. A rollback lowers planned_lap, and not this."""
    retraining_lap: int = 0
    """The last lap that is planned again after a rollback, and that a release waits for."""
    removed_turns: list[tuple[int, str]] = []
    """The lap and bank of each turn that was flagged by itself. None is trained again."""
    owed_laps: dict[str, list[int]] = {}
    """By bank, the laps of its rolled-back turns that have not been trained and vetted again."""
    refused_laps: dict[str, int] = {}
    """By bank, the highest planned lap whose turn was refused for its content."""
    outvoted_turns: list[tuple[int, str]] = Field(default=[], exclude_if=lambda item: not item)
    """The lap and bank of each turn that a vote refused, until its second attempt is vetted."""
    rolled_back_lap: int = 0
    """The highest lap of a turn that a rollback undid."""
    missed_slots: dict[str, Slot] = {}
    """By bank, its latest turn, if that left the queue untrained. From ledger version 5 on."""
    missed_round_count: int = 0
    """Times that most banks have missed a turn since one was last trained."""
    missed_requeues: dict[str, int] = {}
    """By bank, the lap of its last requeued turn, if it missed that one too."""
    trained_revisions: dict[str, dict[int, int]] = {}
    """By bank and then by attempt id, the data_revision of its last few turns on new rows."""
    claim_unix_seconds: dict[str, float] = Field(default={}, exclude_if=lambda item: not item)
    """By bank, the start of the last lap in which it was a claimant. It validates no record."""
    slots: list[Slot] = []
    attempt: Attempt | None = None
    """The open attempt that may change the lineage: any kind but a release."""
    audit: Attempt | None = None
    """The open release. Turns continue beside it, unless is_audit_awaited."""
    checkpoints: dict[int, Checkpoint] = {}
    archive: CheckpointArchive = Field(default_factory=CheckpointArchive, exclude=True)
    """The accepted checkpoints that are too old for a snapshot. Only a flag reads them."""
    archived_count: int = 0
    lineage: list[int] = []
    window: list[int] = []
    releases: list[int] = []
    release_turns: dict[int, dict[str, int]] = {}
    """For each served release, every bank's last turn in it."""
    withdrawing_banks: list[str] = []
    """Those in a planned withdrawal, which lasts until a release without their turns is served."""
    interim_release_ids: list[int] = []
    """The releases that were unflagged when it began, and contain no later flag's target."""
    unreleasable_digests: list[str] = []
    """Of the parent of each release that was flagged by itself. It would give the same again."""
    reference_index: int = 0
    """Releases before this ledger index are no reference for the quality of later ones."""
    replay_queue: list[int] = []
    """Empty from ledger version 2 on."""
    settled_attempts: dict[str, int] = {}
    """For each bank, its last turn in the part of the lineage beyond rollback_horizon."""
    settled_laps: dict[str, int] = {}
    """For each bank, the highest lap of its turns in that part."""
    forked_banks: list[str] = []
    """Those with an accepted turn that did not start from their newest end layers."""
    audit_origin_id: int = 0
    """The checkpoint from which the turns until the next audit are counted."""
    failed_audit_count: int = 0
    last_flag_index: int = 0
    pause_reason: str | None = None
    rollback_count: int = 0
    extra_turn_count: int = 0
    command_ids: list[str] = []
    replaced_keys: list[str] = []
    """The public keys that a rotation or renewal replaced. From version 4 on, none can return."""
    experts: dict[str, BankExpert] = {}
    expert_review: ExpertReview | None = None
    replaced_experts: dict[int, dict[str, str | None]] = {}
    """For each served release, the digest or None that it lists in place of a newer expert."""

    @property
    def tip(self) -> Checkpoint:
        return self.checkpoints[self.lineage[-1]]

    @property
    def release(self) -> Checkpoint | None:
        """The checkpoint that scores transactions."""
        return self.checkpoints[self.releases[-1]] if self.releases else None

    @property
    def reference_release(self) -> Checkpoint | None:
        """The release that a panel compares the next one with on the same rows."""
        releases = map(self.checkpoints.__getitem__, reversed(self.releases))
        release = next((item for item in releases if not item.flagged), None)
        return release if release and release.id > self.reference_index else None

    @property
    def open_attempts(self) -> dict[int, Attempt]:
        """By id, with the audit last."""
        return {item.id: item for item in (self.attempt, self.audit) if item}

    @property
    def replica_quorum(self) -> int:
        return get_majority(len(self.list_members(Role.REPLICA)))

    @cached_property
    def active_names(self) -> dict[Role, list[str]]:
        """Cached, because a hand-off reads it dozens of times. set_status invalidates it."""
        names: dict[Role, list[str]] = {role: [] for role in Role}
        for name in filter(self.is_active, self.members):
            names[self.members[name].identity.role].append(name)
        return names

    def set_status(self, name: str, status: MemberStatus) -> None:
        self.members[name].status = status
        vars(self).pop("active_names", None)

    def list_members(self, role: Role) -> list[str]:
        """Return the names of the active members with role, in order of admission."""
        return self.active_names[role].copy()

    def is_active(self, name: str) -> bool:
        return name in self.members and self.members[name].status == "active"

    def is_member(self, identity: Identity) -> bool:
        """Return whether identity has the current key of an active member."""
        name = identity.name
        return self.is_active(name) and identity.has_same_key(self.members[name].identity)

    def is_renewal(self, identity: Identity) -> bool:
        """Return whether identity replaces the certificate of an active member."""
        if not self.is_active(identity.name):
            return False
        current = self.members[identity.name].identity
        if not identity.renews(current):
            return False
        if self.has_rule(LedgerRule.UNIQUE_KEYS):
            return identity.public_key not in self.replaced_keys
        return identity.role is Role.REPLICA or identity.generation >= current.expiry_unix_seconds

    def has_rule(self, rule: LedgerRule) -> bool:
        """Return whether rule applies to the next entry."""
        return self.version >= rule.first_version

    def is_scheduled(self, slot: Slot) -> bool:
        """Return whether slot belongs to one of the laps that the run trains."""
        return self.lap_count is None or slot.lap <= self.lap_count

    def get_checkpoint(self, checkpoint_id: int) -> Checkpoint:
        """Return an accepted checkpoint of any age. A snapshot raises KeyError for an old one."""
        return self.checkpoints.get(checkpoint_id) or self.archive[checkpoint_id]

    def find_checkpoint(self, checkpoint_id: int) -> Checkpoint | None:
        """Like get_checkpoint, but return None unless an attempt with that id was accepted."""
        return self.checkpoints.get(checkpoint_id) or self.archive.get(checkpoint_id)

    def iterate_checkpoints(self, first_id: int = 0) -> Iterator[Checkpoint]:
        """Yield the accepted checkpoints from first_id on, by id. Old ones are read on demand."""
        recent = [item for key, item in sorted(self.checkpoints.items()) if key >= first_id]
        return merge(self.archive.iterate_checkpoints(first_id), recent, key=lambda item: item.id)

    def iterate_ancestors(self, checkpoint_id: int | None) -> Iterator[Checkpoint]:
        """Yield the checkpoint, its parent and so on. Call only with the whole archive."""
        while checkpoint_id is not None:
            yield (checkpoint := self.get_checkpoint(checkpoint_id))
            checkpoint_id = checkpoint.parent_id

    def add_slots(self, slots: Iterable[Slot], replace: bool = False) -> None:
        """Queue those of slots whose bank is active and whose turn was not removed."""
        removed_turns = set(self.removed_turns)
        self.slots = ([] if replace else self.slots) + [
            slot for slot in slots if self.is_active(slot.bank) and slot.turn not in removed_turns
        ]

    def move_unscheduled_slots_last(self) -> None:
        """The run ends at the first slot beyond lap_count, so no scheduled slot may follow one."""
        if self.has_rule(LedgerRule.OWED_TURNS):
            self.slots.sort(key=lambda slot: not self.is_scheduled(slot))

    def find_attempt(self, record: Record) -> Attempt | None:
        """Return the open attempt that record seals, selects verifiers for or decides."""
        return self.open_attempts.get(getattr(record, "attempt_id", -1))

    def remove_attempt(self, attempt: Attempt) -> None:
        if attempt is self.audit:
            self.audit = None
        else:
            self.attempt = None

    def abort_attempts(self, *attempts: Attempt | None) -> None:
        """Close open attempts through no fault of their author, who is next again."""
        for attempt in filter(None, attempts):
            if attempt.slot and self.is_active(attempt.slot.bank):
                self.slots.insert(0, attempt.slot)
                self.move_unscheduled_slots_last()
            self.remove_attempt(attempt)

    def is_audit_awaited(self) -> bool:
        """Return whether an open audit must be decided before another attempt opens."""
        if self.audit is None:
            return False
        rules, parent = self.rules, self.checkpoints[self.audit.opening.parent_id]
        # Snapshots must still hold the parent, and each bank's last turn before it.
        max_turn_count = min(rules.release_interval_turns, rules.rollback_horizon // 2)
        return (
            not self.has_rule(LedgerRule.TURNS_BESIDE_AUDITS)
            or rules.base_selection == "policy"  # The lineage could leave the parent's branch.
            or not all(map(self.is_scheduled, self.slots[:1]))
            or self.tip.height - parent.height >= max_turn_count
        )

    def list_pending_slots(self, is_retraining_only: bool = False) -> list[Slot]:
        """Return the open turn and the queued ones, up to the end of the run."""
        open_slots = [self.attempt.slot] if self.attempt and self.attempt.slot else []
        return [
            slot
            for slot in open_slots + self.slots
            if (slot.is_retraining or not is_retraining_only) and self.is_scheduled(slot)
        ]

    def count_retraining_turns(self) -> int:
        """Return the number of turns that the next release waits for, after a rollback.

        They include the rest of a lap that is planned again. See count_awaited_owed_turns.
        """
        last_lap = min(self.retraining_lap, self.lap_count or self.retraining_lap)
        unplanned_count = max(0, last_lap - self.planned_lap) * len(self.list_members(Role.BANK))
        return unplanned_count + len(self.list_pending_slots(is_retraining_only=True))

    def may_score(self, release: Checkpoint) -> bool:
        """Return whether release is unflagged, or is flagged only by a withdrawal in progress."""
        return not release.flagged or release.id in self.interim_release_ids

    def is_servable(self, checkpoint_id: int) -> bool:
        """Return whether checkpoint_id is neither pruned nor flagged."""
        return checkpoint_id in self.window or checkpoint_id in self.releases

    def list_servable_checkpoints(self) -> list[Checkpoint]:
        """Return what a bank may download: the window, the releases and the open candidates."""
        checkpoints = [self.checkpoints[item] for item in (*self.window, *self.releases)]
        return checkpoints + self.list_candidates()

    def list_candidates(self) -> list[Checkpoint]:
        return [item.describe_candidate() for item in self.open_attempts.values() if item.candidate]

    def is_complete(self) -> bool:
        """Return whether every lap is trained and the tip is released. See is_run_complete."""
        return (
            not self.open_attempts
            and not self.replay_queue
            and bool(self.slots)
            and not self.is_scheduled(self.slots[0])
            and self.release is not None
            and self.release.parent_id == self.tip.id
        )

    def get_expert_generation(self, bank: str) -> int:
        """Return the number of bank's submissions, refused and empty ones included."""
        return self.experts[bank].generation if bank in self.experts else 0

    def is_expert_decided(self, bank: str) -> bool:
        """Return whether bank has made a submission, and none is pending."""
        return bank in self.experts and not self.experts[bank].is_pending

    def is_expert_in_review(self, bank: str) -> bool:
        review = self.expert_review
        return review is not None and any(expert.bank == bank for expert in review.experts)

    def list_experts(self, release_id: int | None = None) -> dict[str, str]:
        """Return, sorted by bank, the digests of a served release's experts, or of the newest."""
        digests = {bank: expert.accepted_digest for bank, expert in self.experts.items()}
        if release_id is not None:
            digests |= self.replaced_experts.get(release_id, {})
        return {bank: digest for bank in sorted(digests) if (digest := digests[bank])}

    def list_updates(self) -> list[int]:
        """Return the ids of the lineage's checkpoints that carry a bank's delta, oldest first."""
        return [item for item in self.lineage if self.checkpoints[item].bank]

    def find_latest_turns(self, checkpoint_ids: Iterable[int]) -> dict[str, int]:
        """Return each bank's last turn among checkpoint_ids, which are given oldest first."""
        return {
            item.bank: item.trained_attempt_id
            for item in map(self.checkpoints.__getitem__, checkpoint_ids)
            if item.bank and item.trained_attempt_id
        }

    def list_lineage_turns(self, bank: str, release_id: int | None = None) -> list[int]:
        """Return the ids of bank's turns in the lineage, or in a release, newest first.

        The first is the version of its end layers that is in step with that backbone. release_id
        must be served or in its audit.
        """
        checkpoints = map(self.checkpoints.__getitem__, self.lineage)
        attempt_ids = {item.trained_attempt_id for item in checkpoints if item.bank == bank}
        attempt_ids.add(self.settled_attempts.get(bank))
        if release_id is not None:
            attempt_ids.add(self.release_turns.get(release_id, {}).get(bank))
        limit = release_id or self.length
        return sorted((item for item in attempt_ids if item and item < limit), reverse=True)

    def list_accepted_turns(self, bank: str) -> set[int]:
        """Return the ids of bank's accepted turns that are in the lineage or were rolled back."""
        return set(self.list_lineage_turns(bank)) | {
            checkpoint.trained_attempt_id
            for checkpoint in self.checkpoints.values()
            if checkpoint.bank == bank and checkpoint.trained_attempt_id is not None
        }
