"""Chooses the stored version of a bank's end layers that is in step with a backbone."""

from collections.abc import Sequence
from typing import Protocol

from ringvet.bank.end_layer_store import EndLayerStore
from ringvet.concurrency import run_in_daemon_thread
from ringvet.protocol.end_layer_versions import (
    PAGE_CHECKPOINT_COUNT,
    EndLayerVersion,
    VersionPage,
    list_versions,
    rank_versions,
)
from ringvet.protocol.state import Checkpoint, RingState

CACHED_KEY_COUNT = 4
"""For the tip, the two served releases and the one in its audit."""


class VersionSource(Protocol):
    async def list_end_layer_versions(self, checkpoint_id: int) -> VersionPage: ...


class VersionFinder:
    """Use one instance for each epoch, since it caches answers by attempt id."""

    def __init__(self, store: EndLayerStore, source: VersionSource, bank: str) -> None:
        self._store, self._source, self._bank = store, source, bank
        self._archived_pages: dict[tuple[str, int, bool], list[VersionPage]] = {}
        """By the newest turn in each list or, if that is unknown, by its first checkpoint."""

    async def find_version(
        self, state: RingState, release: Checkpoint | None = None
    ) -> tuple[EndLayerVersion | None, int]:
        """Return the intact version in release or the tip that rank_versions puts first.

        None is the seed. Also return the count of turns that are newer than every intact version,
        which is 0 unless this disk was lost, damaged or restored.
        """
        checkpoint_id = state.tip.id if release is None else release.parent_id or 0
        pages = [page := list_versions(state, self._bank, checkpoint_id, len(state.checkpoints))]
        is_forked = self._bank in state.forked_banks
        turn_ids = set(state.list_lineage_turns(self._bank, release.id if release else None))
        archived_ids = turn_ids - {version.attempt_id for version in page.versions}
        has_more = bool(turn_ids) and page.next_checkpoint_id is not None
        key = ("turn", max(archived_ids)) if archived_ids else ("id", page.next_checkpoint_id or 0)
        if not is_forked:
            newest_page = page
            if has_more and not page.versions:
                newest_page = (await self._list_archived_pages(state, key, page, False))[-1]
            if version := await self._find_intact_version(newest_page.versions[:1]):
                return version, 0
        if has_more:
            pages += await self._list_archived_pages(state, key, page, True)
        versions = [version for item in pages for version in item.versions]
        parent_ids = {child: parent for item in pages for child, parent in item.parent_ids.items()}
        newest_version = await self._find_intact_version(versions)
        return (
            await self._find_intact_version(rank_versions(versions, parent_ids)),
            versions.index(newest_version) if newest_version else len(versions),
        )

    async def _find_intact_version(
        self, versions: Sequence[EndLayerVersion]
    ) -> EndLayerVersion | None:
        """Return the first that is on the disk, or that can be copied back from a backup."""
        stored_ids, backups = self._store.list_attempt_ids(), self._store.backups
        stored_versions = (version for version in versions if version.attempt_id in stored_ids)
        stored = next(filter(self._store.read_version, stored_versions), None)
        preferred = versions[: versions.index(stored)] if stored else versions
        if preferred and backups and backups.is_used():
            return await run_in_daemon_thread(backups.restore_first, preferred) or stored
        return stored

    def _find_older_versions(self, page: VersionPage) -> VersionPage | None:
        """Return the rest of the list from a cached one, since a turn's ancestors never change."""
        # A replay, which has no checksum, gives a turn other ancestors.
        if not page.versions or page.versions[-1].checksum is None:
            return None
        for (*_, is_whole), pages in self._archived_pages.items():
            versions = [version for item in pages for version in item.versions]
            if is_whole and page.versions[-1] in versions:
                older = versions[versions.index(page.versions[-1]) + 1 :]
                parent_ids = {
                    key: value for item in pages for key, value in item.parent_ids.items()
                }
                return VersionPage(
                    versions=tuple(older), parent_ids=parent_ids, next_checkpoint_id=None
                )
        return None

    async def _list_archived_pages(
        self, state: RingState, list_key: tuple[str, int], page: VersionPage, lists_all: bool
    ) -> list[VersionPage]:
        """Return the pages after page: all, or up to the first with a version.

        A replica is asked for those that state lacks.
        """
        if (key := (*list_key, lists_all)) not in self._archived_pages:
            pages: list[VersionPage] = []
            while (checkpoint_id := page.next_checkpoint_id) is not None:
                if checkpoint_id in state.archive:
                    page = list_versions(state, self._bank, checkpoint_id, PAGE_CHECKPOINT_COUNT)
                else:
                    page = await self._source.list_end_layer_versions(checkpoint_id)
                pages.append(page)
                if lists_all and (rest := self._find_older_versions(page)):
                    pages.append(page := rest)
                if page.versions and not lists_all:
                    break
            self._archived_pages[key] = pages
            if len(self._archived_pages) > 2 * CACHED_KEY_COUNT:
                del self._archived_pages[next(iter(self._archived_pages))]
        return self._archived_pages[key]
