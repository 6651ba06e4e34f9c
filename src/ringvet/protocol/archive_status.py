"""How far a replica has archived. None of it is in the ledger."""

from typing import Self

from pydantic import Field

from ringvet.protocol.document import Digest, Document
from ringvet.protocol.state import Checkpoint, RingState


class ArchiveProgress(Document):
    anchors: tuple[tuple[int, Digest], ...] = ()
    """Ids and digests of checkpoints up to which two targets held every object, oldest first.

    A forced recovery can give an id to another checkpoint, and an older anchor then applies.
    """
    filled_ids: dict[str, int] = Field(default_factory=dict)
    """By a target's identity, the checkpoint id below which it is not known to lack an object."""
    damaged_ids: tuple[int, ...] = ()
    """Archived checkpoints with an object that no target has."""
    recheck_id: int = 0
    """Where the running recheck continues."""
    recheck_unix_seconds: float = 0.0
    """When the last recheck ended."""

    @property
    def first_local_id(self) -> int:
        """The checkpoints below this id are archived."""
        return self.anchors[-1][0] + 1 if self.anchors else 0

    def add_anchor(self, checkpoint: Checkpoint) -> Self:
        """Of the anchors whose distances from checkpoint have one bit length, keep the oldest."""
        anchors = {(checkpoint.id - item[0]).bit_length(): item for item in reversed(self.anchors)}
        newest = checkpoint.id, checkpoint.digest
        return self.model_copy(update={"anchors": (*sorted(anchors.values()), newest)})

    def restrict_to(self, state: RingState) -> Self:
        """Return the part that is about checkpoints of state."""
        anchors = tuple(
            (checkpoint_id, digest)
            for checkpoint_id, digest in self.anchors
            if (item := state.find_checkpoint(checkpoint_id)) and item.digest == digest
        )
        end_id = anchors[-1][0] + 1 if anchors else 0
        fields = {
            "anchors": anchors,
            "filled_ids": {key: min(item, end_id) for key, item in self.filled_ids.items()},
            "damaged_ids": tuple(item for item in self.damaged_ids if item < end_id),
        }
        return self.model_copy(update=fields)


class ArchiveStatus(Document):
    progress: ArchiveProgress
    identities: tuple[str, ...]
    """Of the targets that this replica can use."""
    problems: tuple[str, ...]
    is_deleting: bool
    """Whether two targets are usable and complete."""
    local_checkpoint_count: int
    """The checkpoints that are not archived."""
