"""What a flag or a withdrawal would undo, found by applying it to a copy of the ring state."""

from collections.abc import Iterator
from copy import deepcopy

from ringvet.protocol.commands import FlagBanks, FlagCheckpoint, WithdrawBanks
from ringvet.protocol.document import Document
from ringvet.protocol.identity import Role
from ringvet.protocol.owed_turns import count_deep_retraining_turns
from ringvet.protocol.state import RingState
from ringvet.protocol.transitions import apply_action
from ringvet.protocol.validation import validate_action
from ringvet.protocol.withdrawal import complete_withdrawal

RollbackAction = FlagCheckpoint | FlagBanks | WithdrawBanks


class RollbackPreview(Document):
    turn_count: int
    kept_turn_count: int
    """In the lineage, before and after."""
    retraining_turn_count: int
    """The turns that the next release would wait for. A lap that is planned again has all banks."""
    total_retraining_turn_count: int | None = None
    """Set if retraining goes on after that release."""
    release_id: int | None
    next_release_id: int | None
    """The current release, before and after."""
    is_release_interim: bool
    suspended_banks: tuple[str, ...]
    expert_banks: tuple[str, ...]
    """Those whose expert would be withdrawn, now or at the end of a withdrawal."""

    def describe(self) -> Iterator[tuple[str, str]]:
        undone_count = self.turn_count - self.kept_turn_count
        yield "Rolled back", f"{undone_count:,} of the model's {self.turn_count:,} turns"
        total = self.total_retraining_turn_count
        suffix = f", and at most {total:,} in all" if total else ""
        yield "Retraining", f"{self.retraining_turn_count:,} turns before the next release{suffix}"
        if self.release_id is None:
            yield "Release", "none, as now"
        elif self.is_release_interim:
            yield "Release", f"{self.next_release_id} would score until the next one"
        elif self.next_release_id == self.release_id:
            yield "Release", f"{self.release_id} would stay"
        else:
            substitute = self.next_release_id and f"release {self.next_release_id}"
            yield (
                "Release",
                f"{self.release_id} would stop at once, and banks would score with "
                f"{substitute or 'no backbone'}",
            )
        if self.suspended_banks:
            yield "Suspended", ", ".join(self.suspended_banks)
        if self.expert_banks:
            yield "Experts lost", ", ".join(self.expert_banks)


def preview_rollback(state: RingState, action: RollbackAction) -> RollbackPreview:
    """Raises InvalidRecordError as the command would. state must not change meanwhile."""
    validate_action(state, action)
    apply_action(after := deepcopy(state), action)
    complete_withdrawal(after)
    kept_experts = after.list_experts().keys() - after.withdrawing_banks
    return RollbackPreview(
        turn_count=state.tip.height,
        kept_turn_count=after.tip.height,
        retraining_turn_count=after.count_retraining_turns(),
        total_retraining_turn_count=count_deep_retraining_turns(after),
        release_id=state.release.id if state.release else None,
        next_release_id=after.release.id if after.release else None,
        is_release_interim=bool(after.release and after.release.flagged),
        suspended_banks=tuple(i for i in state.list_members(Role.BANK) if not after.is_active(i)),
        expert_banks=tuple(sorted(state.list_experts().keys() - kept_experts)),
    )
