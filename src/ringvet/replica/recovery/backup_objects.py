"""Copies the objects that a ledger requires into a backup or out of one, and names the absent."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from ringvet.archive.archive_set import ArchiveSet
from ringvet.concurrency import map_concurrently
from ringvet.consortium.config import ReplicaConfig
from ringvet.protocol.archive_status import ArchiveProgress
from ringvet.protocol.document import Document
from ringvet.protocol.experts.decisions import list_durable_experts
from ringvet.protocol.records import DELTA, STREAM_SUMMARY
from ringvet.protocol.state import Checkpoint
from ringvet.replica.archiving.progress_file import load_archive_progress
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.lost_objects import (
    is_absent_from_peers,
    list_blocking_checkpoints,
    list_expert_authors,
)
from ringvet.replica.object_index import ObjectIndex, is_keyframe, list_checkpoint_objects
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.client import ClusterUnavailableError, RingClient

RECENT_CHECKPOINT_COUNT = 4096
"""Each backup looks at the files of so many checkpoints, besides the new ones."""
CONCURRENT_FETCH_COUNT = 4


class SettledObjects(Document):
    """The old checkpoints, whose objects a repeated backup does not look at."""

    end_id: int = 0
    absent_ids: tuple[int, ...] = ()
    """Those below end_id of which the backup lacks an object."""
    object_count: int = 0


NO_SETTLED_OBJECTS = SettledObjects()


def load_copy_progress(
    config: ReplicaConfig, fold: ReplicaFold, *objects_directories: Path
) -> ArchiveProgress:
    """A replica without archives cannot read them, so nothing counts as archived."""
    assert fold.state is not None
    return load_archive_progress(
        fold.state, *(objects_directories if config.archive.targets else ())
    )


class ObjectCopy:
    """The objects that the ledger of fold requires, and which of them target holds.

    It omits those that are archived or settled, unless the tip or a served release needs them,
    or they belong to lost_ids, the checkpoints that the archives have lost.
    """

    def __init__(
        self,
        fold: ReplicaFold,
        target: ObjectStore,
        progress: ArchiveProgress,
        lost_ids: Sequence[int],
        settled: SettledObjects = NO_SETTLED_OBJECTS,
    ) -> None:
        state = fold.state
        assert state is not None
        self._state, self._target, self._settled = state, target, settled
        self.progress = progress
        self._index = index = ObjectIndex(max(progress.first_local_id, settled.end_id))
        absent_ids = [item for item in settled.absent_ids if item >= progress.first_local_id]
        for checkpoint in map(state.get_checkpoint, (*lost_ids, *absent_ids)):
            index.require_objects(checkpoint.id, list_checkpoint_objects(checkpoint))
        index.add_checkpoints(state, state.iterate_checkpoints(index.first_id))
        index.require_bases(state)
        self._experts = list_durable_experts(state)
        self.stored: set[str] = set()
        """The digests of the objects that were verified in target or written to it."""
        self._lost: set[str] = set()

    def __contains__(self, digest: object) -> bool:
        """Return whether target holds digest, which is presumed if this copy omits it."""
        is_omitted = isinstance(digest, str) and digest not in self._index.required
        return digest in self.stored or (is_omitted and self._target.contains(str(digest)))

    def settle_objects(self) -> tuple[SettledObjects, list[str]]:
        """Return what the next backup may skip, and the stored digests that are not part of it."""
        index, required = self._index, self._index.required
        open_id = min(self._state.open_attempts, default=self._state.length)
        old_ids = [item for item in index.local_ids[:-RECENT_CHECKPOINT_COUNT] if item < open_id]
        end_id = old_ids[-1] + 1 if old_ids else self._settled.end_id
        absent_ids = {item for digest, item in required.items() if digest not in self.stored}
        ids = {digest: required.get(digest, end_id) for digest in self.stored}
        count = sum(index.first_id <= item < end_id for item in ids.values())
        settled = SettledObjects(
            end_id=end_id,
            absent_ids=tuple(sorted(item for item in absent_ids if item < end_id)),
            object_count=self._settled.object_count + count,
        )
        return settled, sorted(digest for digest, item in ids.items() if item >= end_id)

    def list_absent_objects(self) -> list[str]:
        """The experts are first, because a running replica deletes those that are replaced."""
        return [item for item in (*self._experts, *self._index.required) if item not in self.stored]

    def trust_unused_objects(self, end_time_ns: int) -> None:
        """Count the files from before end_time_ns as stored, unless a restored ring uses them.

        It uses the experts, and the objects that rebuild the tip and the served releases.
        """
        digests = set()
        for digest in self.list_absent_objects():
            with suppress(OSError):
                if self._target.get_path(digest).stat().st_ctime_ns < end_time_ns:
                    digests.add(digest)
        used_digests = set(self._experts)
        for checkpoint_id in (self._state.tip.id, *self._state.releases):
            for checkpoint in self._state.iterate_ancestors(checkpoint_id):
                used_digests.update([checkpoint.digest, *checkpoint.artifacts.values()])
                if is_keyframe(checkpoint) and self._is_keyframe_kept(checkpoint, digests):
                    break
        self.stored |= digests - used_digests

    def _is_keyframe_kept(self, checkpoint: Checkpoint, digests: set[str]) -> bool:
        return checkpoint.digest in digests or checkpoint.id < self._index.first_id

    def copy_objects(self, sources: Sequence[ObjectStore]) -> None:
        """Copy each object that target lacks from the first of sources that has it intact."""
        for digest in self.list_absent_objects():
            for store in (self._target, *sources):
                try:
                    data = store.get(digest)
                except ObjectUnavailableError:
                    continue
                if store is not self._target:
                    self._target.put(data, digest)
                self.stored.add(digest)
                break

    async def fetch_archived_objects(self, archives: ArchiveSet) -> None:
        async def fetch_object(digest: str) -> None:
            with suppress(ObjectUnavailableError):
                self._target.put(await archives.fetch(digest), digest)
                self.stored.add(digest)

        digests = [item for item in self.list_absent_objects() if item not in self._experts]
        await map_concurrently(fetch_object, digests, CONCURRENT_FETCH_COUNT)

    async def fetch_objects(self, peers: RingClient) -> None:
        for digest in self.list_absent_objects():
            with suppress(ClusterUnavailableError):
                self._target.put(await peers.fetch_object(digest), digest)
                self.stored.add(digest)
            if digest not in self.stored and await is_absent_from_peers(peers, digest):
                self._lost.add(digest)

    def describe_missing_objects(self) -> str | None:
        """Name the absent experts, and the unflagged checkpoints with an absent artifact."""
        return self._describe_objects(self.list_absent_objects())

    def _describe_objects(self, digests: list[str]) -> str | None:
        parts = []
        for name, label in ((DELTA, "deltas"), (STREAM_SUMMARY, "stream summaries")):
            if checkpoint_ids := self._index.list_unflagged_checkpoints(self._state, digests, name):
                parts.append(f"the {label} of checkpoints {format_ids(checkpoint_ids)}")
        if experts := self._experts.intersection(digests):
            authors = ", ".join(list_expert_authors(self._state, experts))
            prefixes = ", ".join(sorted(digest[:16] for digest in experts))
            parts.append(f"the experts of {authors} ({prefixes})")
        return " and ".join(parts) or None

    def describe_required_flags(self) -> str | None:
        if checkpoint_ids := list_blocking_checkpoints(self._state, self):
            return (
                "If no replica, archive or backup has them, the ring trains and serves again after "
                f"`ringvet checkpoint flag` of each of: {format_ids(checkpoint_ids)}."
            )
        return None

    def describe_remedies(self) -> str | None:
        """Return None only if no turn, served release or expert review needs an absent object."""
        remedies = [self.describe_required_flags()]
        if not self._experts <= self.stored:
            remedies.append(
                "Banks need those experts to score and export: "
                'see "Lost experts" in docs/operations.md.'
            )
        return " ".join(filter(None, remedies)) or None

    def may_peers_hold_more(self) -> bool:
        """Return whether a peer may have an object that describe_missing_objects names."""
        digests = [item for item in self.list_absent_objects() if item not in self._lost]
        return self._describe_objects(digests) is not None


def format_ids(checkpoint_ids: Iterable[int]) -> str:
    return ", ".join(map(str, checkpoint_ids))
