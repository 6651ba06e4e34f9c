"""The ring state: everything that the next record is validated against.

Its size depends on the number of members and on rollback_horizon, not on the ledger's length, so a
bank can start from a snapshot of it.
"""

from pydantic import BaseModel, ConfigDict

from ringvet.protocol.commands import MemberStatus
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Identity, Role
from ringvet.protocol.records import AttemptKind, AttemptOpened, CandidateSealed
from ringvet.protocol.rules import RingRules

PINNED_RELEASE_COUNT = 2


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


class Checkpoint(MutableState):
    id: int
    kind: AttemptKind
    parent_id: int | None = None
    digest: str
    delta_digest: str | None = None
    bank: str | None = None
    trained_attempt_id: int | None = None
    """The turn that trained the delta. It differs from id for a replay."""
    plan: str | None = None
    anomaly: float = 0.0
    height: int = 0
    """Number of deltas between the initial checkpoint and this one."""
    flagged: bool = False
    objectors: tuple[str, ...] = ()
    judged_by_panel: bool = False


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
        return Checkpoint(
            id=self.id,
            kind=self.opening.kind,
            parent_id=self.opening.parent_id,
            digest=self.candidate.digest,
            delta_digest=self.candidate.delta_digest,
            bank=self.opening.bank,
            plan=self.opening.plan,
        )


class RingState(MutableState):
    run_id: str
    root_certificate: str
    rules: RingRules
    settings: str
    members: dict[str, Member]
    length: int = 0
    """Number of ledger entries folded into this state."""
    head_hash: str = ""
    lap_count: int | None
    planned_lap: int = 0
    slots: list[Slot] = []
    attempt: Attempt | None = None
    checkpoints: dict[int, Checkpoint] = {}
    lineage: list[int] = []
    window: list[int] = []
    releases: list[int] = []
    replay_queue: list[int] = []
    settled_attempts: dict[str, int] = {}
    """For each bank, its last turn in the part of the lineage beyond rollback_horizon."""
    last_audit_parent_id: int = 0
    pause_reason: str | None = None
    rollback_count: int = 0
    extra_turn_count: int = 0
    command_ids: list[str] = []

    @property
    def tip(self) -> Checkpoint:
        return self.checkpoints[self.lineage[-1]]

    @property
    def release(self) -> Checkpoint | None:
        """The checkpoint that scores transactions."""
        return self.checkpoints[self.releases[-1]] if self.releases else None

    @property
    def replica_quorum(self) -> int:
        return len(self.list_members(Role.REPLICA)) // 2 + 1

    def list_members(self, role: Role) -> list[str]:
        """Return the names of the active members with role, in order of admission."""
        return [
            name
            for name, member in self.members.items()
            if member.identity.role is role and member.status == "active"
        ]

    def is_active(self, name: str) -> bool:
        return name in self.members and self.members[name].status == "active"

    def is_member(self, identity: Identity) -> bool:
        """Return whether identity is the current certificate of an active member."""
        return self.is_active(identity.name) and self.members[identity.name].identity == identity

    def is_scheduled(self, slot: Slot) -> bool:
        """Return whether slot belongs to one of the laps that the run trains."""
        return self.lap_count is None or slot.lap <= self.lap_count

    def is_servable(self, checkpoint_id: int) -> bool:
        """Return whether checkpoint_id is neither pruned nor flagged."""
        return checkpoint_id in self.window or checkpoint_id in self.releases

    def list_servable_checkpoints(self) -> list[Checkpoint]:
        """Return what a bank may download: the window, the releases and the open candidate."""
        checkpoints = [self.checkpoints[item] for item in (*self.window, *self.releases)]
        if self.attempt and self.attempt.candidate:
            checkpoints.append(self.attempt.describe_candidate())
        return checkpoints

    def is_complete(self) -> bool:
        """Return whether every lap is trained and the tip is released."""
        return (
            self.attempt is None
            and not self.replay_queue
            and bool(self.slots)
            and not self.is_scheduled(self.slots[0])
            and self.release is not None
            and self.release.parent_id == self.tip.id
        )

    def list_updates(self) -> list[int]:
        """Return the ids of the lineage's checkpoints that carry a bank's delta, oldest first."""
        return [item for item in self.lineage if self.checkpoints[item].bank]

    def list_lineage_turns(self, bank: str) -> list[int]:
        """Return the ids of bank's turns whose deltas are in the lineage, newest first.

        The first is the version of its end layers that is in step with the backbone.
        """
        checkpoints = (self.checkpoints[checkpoint_id] for checkpoint_id in reversed(self.lineage))
        attempt_ids = [item.trained_attempt_id for item in checkpoints if item.bank == bank]
        attempt_ids.append(self.settled_attempts.get(bank))
        return [attempt_id for attempt_id in attempt_ids if attempt_id is not None]

    def list_accepted_turns(self, bank: str) -> set[int]:
        """Return the ids of bank's accepted turns that are in the lineage or may return to it."""
        return set(self.list_lineage_turns(bank)) | {
            checkpoint.trained_attempt_id
            for checkpoint in self.checkpoints.values()
            if checkpoint.bank == bank and checkpoint.trained_attempt_id is not None
        }
