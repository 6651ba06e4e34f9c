"""Copies the objects that a ledger requires into a backup or out of one, and names the absent."""

from collections.abc import Iterable, Sequence
from contextlib import suppress

from ringvet.protocol.experts.decisions import list_durable_experts
from ringvet.replica.fold import ReplicaFold
from ringvet.replica.lost_objects import (
    is_absent_from_peers,
    list_blocking_checkpoints,
    list_expert_authors,
)
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.client import ClusterUnavailableError, RingClient


class ObjectCopy:
    """The objects that the ledger of fold requires, and which of them target holds."""

    def __init__(self, fold: ReplicaFold, target: ObjectStore) -> None:
        assert fold.state is not None
        self._state, self._index, self._target = fold.state, fold.objects, target
        self._experts = list_durable_experts(fold.state)
        self.stored: set[str] = set()
        """The digests of the objects that were verified in target or written to it."""
        self._lost: set[str] = set()

    def list_absent_objects(self) -> list[str]:
        """The experts are first, because a running replica deletes those that are replaced."""
        return [item for item in (*self._experts, *self._index.required) if item not in self.stored]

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

    async def fetch_objects(self, peers: RingClient) -> None:
        for digest in self.list_absent_objects():
            with suppress(ClusterUnavailableError):
                self._target.put(await peers.fetch_object(digest), digest)
                self.stored.add(digest)
            if digest not in self.stored and await is_absent_from_peers(peers, digest):
                self._lost.add(digest)

    def describe_missing_objects(self) -> str | None:
        """Name the absent experts, and the unflagged checkpoints whose delta is absent."""
        absent, parts = self.list_absent_objects(), []
        if checkpoint_ids := self._index.list_unflagged_checkpoints(self._state, absent):
            parts.append(f"the deltas of checkpoints {format_ids(checkpoint_ids)}")
        if experts := self._experts.intersection(absent):
            authors = ", ".join(list_expert_authors(self._state, experts))
            prefixes = ", ".join(sorted(digest[:16] for digest in experts))
            parts.append(f"the experts of {authors} ({prefixes})")
        return " and ".join(parts) or None

    def describe_required_flags(self) -> str | None:
        if checkpoint_ids := list_blocking_checkpoints(self._state, self.stored):
            return (
                "If no replica or backup has them, the ring trains and serves again after "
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
        checkpoint_ids = self._index.list_unflagged_checkpoints(self._state, digests)
        return bool(checkpoint_ids or self._experts.intersection(digests))


def format_ids(checkpoint_ids: Iterable[int]) -> str:
    return ", ".join(map(str, checkpoint_ids))
