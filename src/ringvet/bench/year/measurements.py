"""What the replay measures each day: the disks and a live scorer."""

from contextlib import suppress
from pathlib import Path

from ringvet.protocol.document import Document


class DaySample(Document):
    day: int
    turn_count: int
    """In the lineage."""
    release_id: int | None
    replica_bytes: int
    """The largest state directory, without etcd's, which has a quota of its own."""
    replica_object_bytes: int
    """Its checkpoints, deltas, summaries and experts, which the archives take over."""
    bank_bytes: int
    """The largest state directory."""
    model_id: str | None
    """Of the live scorer. None if it gave no score."""
    new_pattern_recall: float | None
    false_positive_rate: float | None


def count_bytes(directory: Path) -> int:
    """Return the size of the files in directory, while its process adds and deletes some."""
    byte_count = 0
    with suppress(OSError):
        for path in directory.rglob("*"):
            if not path.relative_to(directory).parts[0].startswith("etcd"):
                with suppress(OSError):
                    byte_count += path.stat().st_size
    return byte_count
