"""A planned withdrawal: a rollback of a bank's turns, during which the old releases still score.

They are marked as flagged, so nothing builds on them and they only delay a worse release. Those in
interim_release_ids may score nonetheless.
"""

from collections.abc import Collection

from ringvet.protocol.experts.transitions import withdraw_experts
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.rollback import flag_banks
from ringvet.protocol.state import RingState


def begin_withdrawal(state: RingState, names: Collection[str]) -> None:
    """Remove every turn of the banks in names, none of which may be active."""
    state.interim_release_ids = sorted(
        {*state.interim_release_ids, *list_unflagged_releases(state)}
    )
    state.withdrawing_banks = sorted({*state.withdrawing_banks, *names})
    flag_banks(state, names, is_planned=True)


def list_unflagged_releases(state: RingState) -> list[int]:
    """Call only with the whole archive."""
    checkpoints = (*state.archive.iterate_unflagged_releases(), *state.checkpoints.values())
    return [
        item.id for item in checkpoints if item.kind is AttemptKind.RELEASE and not item.flagged
    ]


def complete_withdrawal(state: RingState) -> None:
    """Call after each record. A withdrawal ends once the current release is not an interim one."""
    if not state.withdrawing_banks or (state.release and state.release.flagged):
        return
    state.releases = [item for item in state.releases if not state.checkpoints[item].flagged]
    state.release_turns = {item: state.release_turns[item] for item in state.releases}
    withdraw_experts(state, state.withdrawing_banks)
    state.withdrawing_banks, state.interim_release_ids = [], []
