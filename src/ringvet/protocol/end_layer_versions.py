"""Which version of its end layers a bank's process must hold."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from heapq import merge
from itertools import islice
from operator import attrgetter
from typing import NamedTuple, cast

from ringvet.protocol.document import Document
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.protocol.statements import Checksum

PAGE_CHECKPOINT_COUNT = 2048
"""The most checkpoints that a replica visits for one VersionPage. It reads them from its disk."""
RANKED_CHECKPOINT_COUNT = 16_384

_get_id = attrgetter("id")

VersionKey = tuple[int, int]
"""An attempt id, which a forced recovery reuses, and the first 64 bits of the checksum, or 0."""


class EndLayerVersion(NamedTuple):
    attempt_id: int
    checksum: Checksum | None
    """None for a turn that precedes ledger version 4."""


class VersionPage(Document):
    versions: tuple[EndLayerVersion, ...]
    """Newest first."""
    parent_ids: dict[int, int | None]
    """By attempt id, the version from which each one's turn started. None is the seed."""
    next_checkpoint_id: int | None
    """The first ancestor that was not visited, or None after the initial checkpoint."""


def compute_version_key(attempt_id: int, checksum: str | None) -> VersionKey:
    return attempt_id, int(checksum[:16], 16) if checksum else 0


def record_fork(state: RingState, bank: str, parent_id: int | None) -> None:
    """Call before a turn of bank that started from the version parent_id joins the lineage."""
    newest_id = next(iter(state.list_lineage_turns(bank)), None)
    if parent_id != newest_id and bank not in state.forked_banks:
        state.forked_banks.append(bank)


def rank_versions(
    versions: Sequence[EndLayerVersion], parent_ids: Mapping[int, int | None]
) -> list[EndLayerVersion]:
    """Sort versions, given newest first, by the number of turns that trained each, highest first.

    A turn that starts from an old disk or from the seed forks the chain of versions. It does not
    outrank the versions that it skipped, so the older version wins a tie.
    """
    turn_counts: dict[int | None, int] = {None: 0}
    turn_count = 0
    for attempt_id, _ in reversed(versions):
        # A parent that is not listed counts as the previous version: no fork is known.
        turn_count = turn_counts.get(parent_ids[attempt_id], turn_count) + 1
        turn_counts[attempt_id] = turn_count
    return sorted(versions, key=lambda item: (-turn_counts[item.attempt_id], item.attempt_id))


def list_ranked_keys(state: RingState, bank: str) -> list[VersionKey]:
    """Return bank's recent versions and its sealed one, in the order of rank_versions."""
    page = list_versions(state, bank, state.tip.id, RANKED_CHECKPOINT_COUNT)
    versions, parent_ids = list(page.versions), dict(page.parent_ids)
    for candidate in state.list_candidates():
        if candidate.slot and candidate.bank == bank:
            versions.insert(0, EndLayerVersion(candidate.id, candidate.end_layer_checksum))
            parent_ids[candidate.id] = candidate.end_layer_parent_id
    return [compute_version_key(*version) for version in rank_versions(versions, parent_ids)]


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


def _is_settled(checkpoint: Checkpoint) -> bool:
    """Return whether checkpoint is a turn in the part of the lineage beyond rollback_horizon."""
    return checkpoint.previous_settlement is not None and not checkpoint.flagged


def _iterate_ancestors(state: RingState, bank: str, checkpoint_id: int) -> Iterator[Checkpoint]:
    """Yield checkpoint_id and its ancestors. In the archive, skip those of other banks."""
    next_id = cast(int | None, checkpoint_id)
    while next_id is not None and (checkpoint := state.find_checkpoint(next_id)):
        yield checkpoint
        next_id = checkpoint.parent_id
        if _is_settled(checkpoint) and checkpoint.id not in state.checkpoints:
            pinned = [item for item in state.checkpoints.values() if item.id < checkpoint.id]
            older = merge(
                sorted((item for item in pinned if item.bank == bank), key=_get_id, reverse=True),
                state.archive.iterate_updates(bank, checkpoint.id - 1),
                key=_get_id,
                reverse=True,
            )
            yield from filter(_is_settled, older)
            yield state.get_checkpoint(0)
            return


def list_versions(state: RingState, bank: str, checkpoint_id: int, limit: int) -> VersionPage:
    """Return bank's turns from checkpoint_id towards the root. Read at most limit checkpoints."""
    versions, parent_ids, next_id = [], {}, cast(int | None, checkpoint_id)
    for checkpoint in islice(_iterate_ancestors(state, bank, checkpoint_id), limit):
        if checkpoint.bank == bank and checkpoint.trained_attempt_id:
            checksum = checkpoint.end_layer_checksum
            versions.append(EndLayerVersion(checkpoint.trained_attempt_id, checksum))
            parent_ids[checkpoint.trained_attempt_id] = checkpoint.end_layer_parent_id
        next_id = checkpoint.parent_id
    return VersionPage(versions=tuple(versions), parent_ids=parent_ids, next_checkpoint_id=next_id)
