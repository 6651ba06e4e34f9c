"""Which version of its end layers a bank's process must hold."""

from collections.abc import Collection
from typing import NamedTuple, cast

from ringvet.protocol.document import Document
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Checksum

PAGE_CHECKPOINT_COUNT = 16_384
"""The most checkpoints that a replica visits for one VersionPage."""


class EndLayerVersion(NamedTuple):
    attempt_id: int
    checksum: Checksum | None
    """None for a turn that precedes ledger version 4."""


class VersionPage(Document):
    versions: tuple[EndLayerVersion, ...]
    """Newest first."""
    next_checkpoint_id: int | None
    """The first ancestor that was not visited, or None after the initial checkpoint."""


def count_missing_turns(state: RingState, bank: str, stored_ids: Collection[int]) -> int:
    """Return the number of bank's turns that are newer than every one of stored_ids.

    A sealed turn counts, since it may be accepted at any moment.
    """
    attempt, turn_ids = state.attempt, state.list_lineage_turns(bank)
    if attempt and attempt.candidate and attempt.slot and attempt.slot.bank == bank:
        turn_ids = [attempt.id, *turn_ids]
    return next((index for index, item in enumerate(turn_ids) if item in stored_ids), len(turn_ids))


def list_versions(state: RingState, bank: str, checkpoint_id: int, limit: int) -> VersionPage:
    """Return bank's turns among at most limit checkpoints, from checkpoint_id towards the root."""
    versions, next_id = [], cast(int | None, checkpoint_id)
    for _ in range(limit):
        if next_id is None or (next_id not in state.checkpoints and next_id not in state.archive):
            break
        checkpoint = state.get_checkpoint(next_id)
        if checkpoint.bank == bank and checkpoint.trained_attempt_id:
            checksum = checkpoint.end_layer_checksum
            versions.append(EndLayerVersion(checkpoint.trained_attempt_id, checksum))
        next_id = checkpoint.parent_id
    return VersionPage(versions=tuple(versions), next_checkpoint_id=next_id)
