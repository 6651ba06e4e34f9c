"""Whether an operator's action is already applied, which makes every command safe to repeat.

The answer comes from the ring state alone, so a repetition may run on any machine.
"""

from itertools import chain
from typing import Annotated

from pydantic import Field

from ringvet.protocol import commands
from ringvet.protocol.document import Document, compute_digest
from ringvet.protocol.replica_set import ChangeReplicas
from ringvet.protocol.rollback import find_first_interim_release
from ringvet.protocol.state import RingState
from ringvet.protocol.validation import (
    get_current_role,
    validate_action,
    validate_certificate,
    validate_flag,
    validate_new_key,
)

_ACTION_DIGEST_LENGTH = 24


class ActionRequest(Document):
    action: Annotated[commands.Action, Field(discriminator="type")]


class CommandPlan(Document):
    run_id: str
    command_id: str
    """The same for every try of an action until one is applied, so that at most one is."""
    is_applied: bool
    """Whether the ledger holds the action, and nothing has undone it since."""


def plan_command(state: RingState, action: commands.Action) -> CommandPlan:
    """Raise InvalidRecordError for a replaced key, a removed member, or an invalid change."""
    prefix = f"{compute_digest(action.to_bytes())[:_ACTION_DIGEST_LENGTH]}-"
    applied_count = sum(command_id.startswith(prefix) for command_id in state.command_ids)
    if isinstance(action, commands.AdmitMember | commands.RotateKey):
        identity = validate_certificate(action.certificate, state.root_certificate)
        member = state.members.get(identity.name)
        if member:
            get_current_role(state, identity.name)  # Raises for a removed member.
        if not (is_applied := member is not None and member.identity.has_same_key(identity)):
            validate_new_key(state, identity)
    else:
        is_applied = applied_count > 0 and is_in_effect(state, action)
        if isinstance(action, commands.FlagCheckpoint) and not is_applied:
            validate_flag(state, action.checkpoint_id)
        if isinstance(action, ChangeReplicas) and not is_applied:
            validate_action(state, action)
    return CommandPlan(
        run_id=state.run_id, command_id=f"{prefix}{applied_count}", is_applied=is_applied
    )


def is_in_effect(state: RingState, action: commands.Action) -> bool:
    """Return whether action, which the ledger holds, has nothing left to change."""
    match action:
        case commands.SetMemberStatus():
            return state.members[action.name].status == action.status
        case commands.PauseRing():
            return state.pause_reason is not None and action.reason in ("", state.pause_reason)
        case commands.ResumeRing():
            return state.pause_reason is None
        case commands.SetLapCount():
            if action.is_continuous or state.rules.is_continuous:
                return action.is_continuous == state.rules.is_continuous
            return state.lap_count == action.lap_count
        case commands.FlagBanks() | commands.WithdrawBanks():
            archived = map(state.archive.iterate_updates, action.names)
            checkpoints = chain(state.checkpoints.values(), *archived)
            turns = [item for item in checkpoints if item.bank in action.names]
            has_turn = not all(item.is_removed for item in turns)
            # The flag aborts an open turn, which would be accepted if its bank were resumed.
            has_turn |= state.attempt is not None and state.attempt.opening.bank in action.names
            experts = (state.experts[name] for name in action.names if name in state.experts)
            has_expert = any(expert.status != "withdrawn" for expert in experts)
            if isinstance(action, commands.WithdrawBanks):
                has_expert &= not set(action.names) <= set(state.withdrawing_banks)
            elif find_first_interim_release(state, {item.id for item in turns}):
                return False  # A withdrawal has removed the turns, but they still score.
            return not (has_turn or has_expert or any(map(state.is_active, action.names)))
        case commands.ResetReference():
            # A release follows a reset at once. A retry must not exempt the next one as well.
            return state.pause_reason is None and not state.failed_audit_count
    return True  # Nothing undoes the flag of a checkpoint.
