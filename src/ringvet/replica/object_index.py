"""The deltas and keyframes that the ledger makes a replica keep or delete."""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import islice

from ringvet.protocol.records import (
    DELTA,
    STREAM_SUMMARY,
    CheckpointAccepted,
    Record,
    list_objects,
)
from ringvet.protocol.state import Attempt, Checkpoint, RingState

KEYFRAME_INTERVAL = 64
RECENT_DIGEST_COUNT = 256


def is_keyframe(checkpoint: Checkpoint) -> bool:
    is_due = checkpoint.bank is not None and checkpoint.height % KEYFRAME_INTERVAL == 0
    return is_due or checkpoint.parent_id is None


def list_checkpoint_objects(checkpoint: Checkpoint) -> list[str]:
    """Return the digests that must be kept for ever, on the replicas or in the archives."""
    return [*checkpoint.artifacts.values(), *[checkpoint.digest] * is_keyframe(checkpoint)]


class ObjectIndex:
    """The objects of the checkpoints from first_id on, and of the older ones that are in use.

    A fold snapshot holds only open_objects and garbage. add_checkpoints derives the rest.
    """

    def __init__(self, first_id: int = 0) -> None:
        self.first_id = first_id
        self.local_ids: list[int] = []
        """Those of the checkpoints from first_id on, in ascending order."""
        self.derivations: dict[str, tuple[str, str] | None] = {}
        """By checkpoint digest, those of its parent and delta. None for a first keyframe."""
        self.required: dict[str, int] = {}
        """Digests of the objects that belong on this disk, each with the id of the newest
        checkpoint that requires it."""
        self.newly_required: list[str] = []
        """Those that the last record required."""
        self.open_objects: set[str] = set()
        """The artifacts of the candidates that await a decision."""
        self.garbage: set[str] = set()

    def observe_record(self, state: RingState, record: Record, attempt: Attempt | None) -> None:
        """Call after record is applied to state, with the attempt that record names."""
        sealed = (item.candidate for item in state.open_attempts.values() if item.candidate)
        open_objects = {digest for item in sealed for digest in list_objects(item)}
        closed_objects, self.open_objects = self.open_objects - open_objects, open_objects
        self.newly_required = []
        if isinstance(record, CheckpointAccepted) and attempt:
            self.add_checkpoints(state, [state.get_checkpoint(attempt.id)])
        elif state.length == 1:
            self.add_checkpoints(state, [state.tip])
        else:
            self.garbage |= closed_objects
        self.require_bases(state)

    def add_checkpoints(self, state: RingState, checkpoints: Iterable[Checkpoint]) -> None:
        """Require each of checkpoints, and what rebuilds it. Adding one again changes nothing."""
        recent: dict[int | None, str] = {}  # It spares most reads of a parent from the disk.
        for checkpoint in checkpoints:
            if base := recent.get(checkpoint.parent_id):
                self._add_checkpoint(checkpoint, base)
            else:
                self._require_ancestry(state, checkpoint)
            recent = recent if len(recent) < RECENT_DIGEST_COUNT else {}
            recent[checkpoint.id] = checkpoint.digest
            index = bisect_left(self.local_ids, checkpoint.id)
            is_listed = checkpoint.id in self.local_ids[index : index + 1]
            if checkpoint.id >= self.first_id and not is_listed:
                self.local_ids.insert(index, checkpoint.id)

    def require_bases(self, state: RingState) -> None:
        """Require what rebuilds the window, the tip, the served releases and each open parent."""
        parent_ids = (item.opening.parent_id for item in state.open_attempts.values())
        base_ids = (*state.window, state.tip.id, *state.releases, *parent_ids)
        for checkpoint in map(state.get_checkpoint, base_ids):
            if checkpoint.digest not in self.derivations:
                self._require_ancestry(state, checkpoint)

    def require_lineage(self, state: RingState, delta_count: int, summary_count: int) -> None:
        """Require the newest deltas and stream summaries of the lineage."""
        turns = (item for item in state.iterate_ancestors(state.tip.id) if item.bank)
        for index, turn in enumerate(islice(turns, max(delta_count, summary_count))):
            names = [DELTA] * (index < delta_count) + [STREAM_SUMMARY] * (index < summary_count)
            self.require_objects(turn.id, filter(None, map(turn.artifacts.get, names)))

    def require_objects(self, checkpoint_id: int, digests: Iterable[str]) -> None:
        for digest in digests:
            if digest not in self.required:
                self.newly_required.append(digest)
            self.required[digest] = max(checkpoint_id, self.required.get(digest, 0))

    def _require_ancestry(self, state: RingState, checkpoint: Checkpoint) -> None:
        chain = [checkpoint]
        while not is_keyframe(chain[-1]) and chain[-1].parent_id is not None:
            if (parent := state.get_checkpoint(chain[-1].parent_id)).digest in self.derivations:
                break
            chain.append(parent)
        for item in reversed(chain):
            base = None if item.parent_id is None else state.get_checkpoint(item.parent_id).digest
            self._add_checkpoint(item, base if base in self.derivations else None)

    def _add_checkpoint(self, checkpoint: Checkpoint, base: str | None) -> None:
        """base, the parent's digest, was added earlier, so the derivations form no cycle."""
        delta_digest = checkpoint.delta_digest
        derivation = (base, delta_digest) if base and delta_digest else None
        self.derivations.setdefault(checkpoint.digest, derivation)
        self.require_objects(checkpoint.id, list_checkpoint_objects(checkpoint))

    def list_unflagged_checkpoints(
        self, state: RingState, digests: Iterable[str], artifact_name: str = DELTA
    ) -> list[int]:
        """Return the ids of the unflagged checkpoints with one of digests as that artifact."""
        required = self.required.keys() & digests
        checkpoints = map(state.get_checkpoint, {self.required[digest] for digest in required})
        return sorted(
            item.id
            for item in checkpoints
            if item.artifacts.get(artifact_name) in required and not item.flagged
        )
