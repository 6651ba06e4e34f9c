"""Commands that an operator signs and the leader appends to the ledger."""

from typing import Annotated, Literal

from pydantic import Field, NonNegativeInt, PositiveInt, StringConstraints

from ringvet.protocol.amendments.documents import AmendCharter
from ringvet.protocol.document import Document, Items
from ringvet.protocol.replica_set import ChangeReplicas
from ringvet.protocol.statements import Name, Statement

MemberStatus = Literal["active", "suspended", "removed"]
Reason = Annotated[str, StringConstraints(max_length=2000)]
Certificate = Annotated[str, StringConstraints(max_length=16384)]


class AdmitMember(Document):
    type: Literal["admit_member"] = "admit_member"
    certificate: Certificate


class RotateKey(Document):
    """Replace the certificate of the member that certificate names."""

    type: Literal["rotate_key"] = "rotate_key"
    certificate: Certificate


class SetMemberStatus(Document):
    type: Literal["set_member_status"] = "set_member_status"
    name: Name
    status: MemberStatus


class PauseRing(Document):
    """Open no further attempt. The open attempt runs to its decision."""

    type: Literal["pause_ring"] = "pause_ring"
    reason: Reason = ""


class ResumeRing(Document):
    """End a pause, and reset the counts of rollbacks, extra turns and failed audits."""

    type: Literal["resume_ring"] = "resume_ring"


class SetLapCount(Document):
    type: Literal["set_lap_count"] = "set_lap_count"
    lap_count: PositiveInt | None
    is_continuous: bool = Field(default=False, exclude_if=lambda item: not item)


class FlagCheckpoint(Document):
    type: Literal["flag_checkpoint"] = "flag_checkpoint"
    checkpoint_id: NonNegativeInt
    reason: Reason = ""


class FlagBanks(Document):
    """Suspend the banks, remove every turn that they have had, and withdraw their experts."""

    type: Literal["flag_banks"] = "flag_banks"
    names: Annotated[Items[Name], Field(min_length=1)]
    reason: Reason = ""


class WithdrawBanks(Document):
    """Like FlagBanks, but releases and experts score until a release without the banks exists."""

    type: Literal["withdraw_banks"] = "withdraw_banks"
    names: Annotated[Items[Name], Field(min_length=1)]
    reason: Reason = ""


class UpgradeLedger(Document):
    """Apply the rules of a later ledger version from the next entry on."""

    type: Literal["upgrade_ledger"] = "upgrade_ledger"
    version: PositiveInt


class ResetReference(Document):
    """Compare no later release with an earlier one, and end a pause."""

    type: Literal["reset_reference"] = "reset_reference"
    reason: Reason = ""


Action = (
    AdmitMember
    | RotateKey
    | SetMemberStatus
    | ChangeReplicas
    | PauseRing
    | ResumeRing
    | SetLapCount
    | AmendCharter
    | FlagCheckpoint
    | FlagBanks
    | WithdrawBanks
    | UpgradeLedger
    | ResetReference
)


class Command(Statement):
    """An action signed by an operator. The ledger applies each command_id at most once."""

    command_id: Name
    action: Annotated[Action, Field(discriminator="type")]
