"""Finds the checkpoints that a flag from another epoch may concern, without reading an entry."""

from typing import Annotated

from pydantic import Field

from ringvet.protocol.document import Digest, Document, Items
from ringvet.protocol.records import AttemptKind, AttemptOpened
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.protocol.statements import Name

MAX_QUERY_ITEM_COUNT = 256
RowKey = Annotated[int, Field(ge=0, lt=1 << 63)]


class FlagTargetQuery(Document):
    checkpoint_ids: Annotated[Items[RowKey], Field(max_length=MAX_QUERY_ITEM_COUNT)] = ()
    turns: Annotated[Items[tuple[RowKey, Name]], Field(max_length=MAX_QUERY_ITEM_COUNT)] = ()
    """Laps and banks."""
    release_digests: Annotated[Items[Digest], Field(max_length=MAX_QUERY_ITEM_COUNT)] = ()


class FlagTarget(Document):
    id: int
    kind: AttemptKind
    parent_id: int | None
    digest: str
    turn: tuple[int, str] | None

    def matches_opening(self, opening: AttemptOpened) -> bool:
        is_same_turn = self.turn in (None, (opening.lap, opening.bank))
        return is_same_turn and (self.kind, self.parent_id) == (opening.kind, opening.parent_id)


class FlagTargets(Document):
    checkpoints: tuple[FlagTarget, ...]
    """Newest first."""
    first_index: int = 0
    """The entries before it are only in the archives."""
    archived_epoch: int = 0
    """The epoch of the last of those entries."""


def find_flag_targets(state: RingState, query: FlagTargetQuery) -> tuple[FlagTarget, ...]:
    """Return the accepted checkpoints that match any item of query, newest first."""
    matches: list[Checkpoint] = [*filter(None, map(state.find_checkpoint, query.checkpoint_ids))]
    matches += [item for turn in query.turns for item in state.archive.iterate_turn(*turn)]
    for digest in query.release_digests:
        matches += state.archive.iterate_releases(digest)
    matches += [
        item
        for item in state.checkpoints.values()
        if (item.slot and item.slot.turn in query.turns)
        or (item.kind is AttemptKind.RELEASE and item.digest in query.release_digests)
    ]
    return tuple(
        FlagTarget(
            id=item.id,
            kind=item.kind,
            parent_id=item.parent_id,
            digest=item.digest,
            turn=item.slot.turn if item.slot else None,
        )
        for _, item in sorted({item.id: item for item in matches}.items(), reverse=True)
    )
