"""Chooses the stored version of a bank's end layers that is in step with a backbone."""

from typing import Protocol

from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.protocol.end_layer_versions import (
    PAGE_CHECKPOINT_COUNT,
    EndLayerVersion,
    VersionPage,
    list_versions,
)
from ringvet.protocol.state import Checkpoint, RingState


class VersionSource(Protocol):
    async def list_end_layer_versions(self, checkpoint_id: int) -> VersionPage: ...


class VersionFinder:
    """Use one instance for each epoch, since it caches answers by attempt id."""

    def __init__(self, store: EndLayerStore, source: VersionSource, bank: str) -> None:
        self._store, self._source, self._bank = store, source, bank
        self._archived_versions: dict[tuple[str, int], list[EndLayerVersion]] = {}
        """By the newest turn in each list or, if that is unknown, by its first checkpoint."""

    async def find_version(
        self, state: RingState, release: Checkpoint | None = None
    ) -> tuple[EndLayerVersion | None, int]:
        """Return the newest intact version in release or the tip, and the count of later turns.

        None is the seed. The count is 0 unless this disk was lost, damaged or restored.
        """
        checkpoint_id = state.tip.id if release is None else release.parent_id or 0
        page = list_versions(state, self._bank, checkpoint_id, len(state.checkpoints))
        versions = list(page.versions)
        if versions and self._store.read_version(versions[0]):
            return versions[0], 0
        turn_ids = set(state.list_lineage_turns(self._bank, release.id if release else None))
        if turn_ids and page.next_checkpoint_id is not None:
            archived_ids = turn_ids - {version.attempt_id for version in versions}
            key = (
                ("turn", max(archived_ids))
                if archived_ids
                else ("checkpoint", page.next_checkpoint_id)
            )
            versions += await self._list_archived_versions(state, key, page)
        stored_ids = self._store.list_attempt_ids()
        for index, version in enumerate(versions):
            if version.attempt_id in stored_ids and self._store.read_version(version):
                return version, index
        return None, len(versions)

    async def _list_archived_versions(
        self, state: RingState, key: tuple[str, int], page: VersionPage
    ) -> list[EndLayerVersion]:
        """Return the versions after page, asking a replica for those that state lacks."""
        if key not in self._archived_versions:
            versions: list[EndLayerVersion] = []
            while (checkpoint_id := page.next_checkpoint_id) is not None:
                if checkpoint_id in state.archive:
                    page = list_versions(state, self._bank, checkpoint_id, PAGE_CHECKPOINT_COUNT)
                else:
                    page = await self._source.list_end_layer_versions(checkpoint_id)
                versions += page.versions
            self._archived_versions[key] = versions
        return self._archived_versions[key]
