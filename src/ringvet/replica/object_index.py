"""The deltas and keyframes that the ledger makes a replica keep or delete."""

from collections.abc import Iterable

from ringvet.protocol.records import CheckpointAccepted, Record, RunStarted, list_objects
from ringvet.protocol.state import Attempt, RingState

KEYFRAME_INTERVAL = 64


class ObjectIndex:
    """Keeps every accepted delta for ever, with a keyframe every KEYFRAME_INTERVAL turns."""

    def __init__(self) -> None:
        self.derivations: dict[str, tuple[str, str] | None] = {}
        """By checkpoint digest, those of its parent and delta. The initial weights are first."""
        self.required: dict[str, int] = {}
        """Digests of the objects that belong on this disk for ever, in ledger order, each with
        the id of the newest checkpoint that requires it."""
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
        if isinstance(record, RunStarted):
            self.derivations[record.initial_digest] = None
            self.newly_required = [record.initial_digest]
        elif (
            isinstance(record, CheckpointAccepted) and attempt and (candidate := attempt.candidate)
        ):
            if candidate.delta_digest:
                parent = state.get_checkpoint(attempt.opening.parent_id)
                derivation = parent.digest, candidate.delta_digest
                self.derivations.setdefault(candidate.digest, derivation)
            self.newly_required = list_objects(candidate)
            if attempt.opening.bank and state.tip.height % KEYFRAME_INTERVAL == 0:
                self.newly_required.append(candidate.digest)
        else:
            self.garbage |= closed_objects
        self.required |= dict.fromkeys(self.newly_required, attempt.id if attempt else 0)

    def list_unflagged_checkpoints(self, state: RingState, digests: Iterable[str]) -> list[int]:
        """Return the ids of the unflagged checkpoints that have one of digests as an artifact."""
        artifacts = (digest for digest in digests if digest not in self.derivations)
        checkpoint_ids = {self.required[digest] for digest in artifacts if digest in self.required}
        return sorted(item for item in checkpoint_ids if not state.get_checkpoint(item).flagged)
