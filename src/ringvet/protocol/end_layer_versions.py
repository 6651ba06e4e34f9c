"""Which version of its end layers a bank's process must hold."""

from collections.abc import Collection, Iterable
from typing import NamedTuple, cast

from ringvet.protocol.document import Document
from ringvet.protocol.state import RingState
from ringvet.protocol.statements import Checksum

PAGE_CHECKPOINT_COUNT = 16_384
"""The most checkpoints that a replica visits for one VersionPage."""

VersionKey = tuple[int, int]
"""An attempt id, which a forced recovery reuses, and the first 64 bits of the checksum, or 0."""


class EndLayerVersion(NamedTuple):
    attempt_id: int
    checksum: Checksum | None
    """None for a turn that precedes ledger version 4."""


class VersionPage(Document):
    versions: tuple[EndLayerVersion, ...]
    """Newest first."""
    next_checkpoint_id: int | None
    """The first ancestor that was not visited, or None after the initial checkpoint."""


def compute_version_key(attempt_id: int, checksum: str | None) -> VersionKey:
    return attempt_id, int(checksum[:16], 16) if checksum else 0


def count_missing_turns(
    state: RingState,
    bank: str,
    stored_keys: Collection[VersionKey],
    archived_versions: Iterable[EndLayerVersion] = (),
) -> int:
    """Return the number of bank's turns that are newer than every version in stored_keys.

    A sealed turn counts, since it may be accepted at any moment. A turn that is in neither state
    nor archived_versions has no known checksum, and is matched by its attempt id alone.
    """
    attempt, turn_ids = state.attempt, state.list_lineage_turns(bank)
    checksums = dict(archived_versions) | {
        item: state.get_checkpoint(item).end_layer_checksum
        for item in turn_ids
        if item in state.checkpoints or item in state.archive
    }
    if attempt and attempt.candidate and attempt.slot and attempt.slot.bank == bank:
        turn_ids = [attempt.id, *turn_ids]
        checksums[attempt.id] = attempt.describe_candidate().end_layer_checksum
    stored_ids = {attempt_id for attempt_id, _ in stored_keys}
    for index, item in enumerate(turn_ids):
        if item in stored_ids and (
            item not in checksums or compute_version_key(item, checksums[item]) in stored_keys
        ):
            return index
    return len(turn_ids)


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
