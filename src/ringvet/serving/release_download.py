"""Downloads what the ledger lets a bank score with: a release and the unflagged experts."""

import asyncio
import os
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ringvet.bank.experts.exchange import EXPERT_CACHE_DIRECTORY, fetch_experts, prune_expert_cache
from ringvet.errors import RingvetError
from ringvet.protocol.experts.decisions import count_distrusted_experts
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.state import Checkpoint, RingState
from ringvet.storage.files import Buffer, DiskFullError
from ringvet.storage.locks import try_lock_directory
from ringvet.storage.objects import ObjectStore, ObjectUnavailableError
from ringvet.transport.client import RingClient

LOCK_RETRY_SECONDS = 0.1
HEARTBEAT_TIMEOUT_SECONDS = 10.0
"""A command whose download has no heartbeat for this long is taken to be paused."""


class ReleaseUnavailableError(RingvetError):
    """The requested release does not exist, is flagged or is no longer served."""


@dataclass(frozen=True)
class Selection:
    """The shared parts of a bank's score in one state of the ring."""

    state: RingState
    release: Checkpoint | None
    expert_digests: dict[str, str]
    """By author."""
    has_newest_experts: bool = False

    def list_digests(self) -> list[str]:
        return [*([self.release.digest] if self.release else []), *self.expert_digests.values()]

    def count_malicious_banks(self) -> int:
        return count_distrusted_experts(self.state, self.expert_digests)

    def is_usable(self, later_state: RingState) -> bool:
        """Return whether the release is still served and no expert has been withdrawn."""
        release_id = self.release.id if self.release else None
        if release_id is not None and release_id not in later_state.releases:
            return False
        current = later_state.list_experts(None if self.has_newest_experts else release_id)
        if later_state.last_flag_index != self.state.last_flag_index:
            return self.expert_digests.items() <= current.items()
        # A replaced expert stays usable, or a bank could stop all scoring by replacing its own.
        return self.expert_digests.keys() <= current.keys()


def select_parts(state: RingState, release_id: int | None) -> Selection:
    """Select the release with release_id, and the experts that it lists.

    None selects the current release, if there is one, and the newest accepted experts.
    """
    if release_id is not None and release_id not in state.releases:
        advice = (
            f"Use the current release, {state.release.id}."
            if state.release
            else "`ringvet status` shows the progress towards the next one."
        )
        raise ReleaseUnavailableError(f"{describe_unavailability(state, release_id)}. {advice}")
    release = state.release if release_id is None else state.checkpoints[release_id]
    is_newest = release_id is None  # A pattern must not wait for the next release.
    return Selection(state, release, state.list_experts(release_id), is_newest)


def describe_unavailability(state: RingState, release_id: int | None) -> str:
    """Return why release_id is not served, or for None why no release is."""
    flagged_ids = [
        checkpoint.id
        for checkpoint in state.checkpoints.values()
        if checkpoint.kind is AttemptKind.RELEASE and not state.may_score(checkpoint)
    ]
    if release_id is None and not flagged_ids:
        is_archived = bool(state.last_flag_index)
        return "no unflagged release exists" if is_archived else "the ring has no release yet"
    if release_id is None or release_id in flagged_ids:
        return f"release {release_id or flagged_ids[-1]} is flagged and must not score"
    return f"checkpoint {release_id} is not one of the two newest releases"


async def fetch_parts(
    client: RingClient, selection: Selection, state_directory: Path, expert_directory: Path | None
) -> tuple[Buffer | None, dict[str, bytes]]:
    """Return the release's weights and the experts by author, through caches on the disk."""
    digests = selection.expert_digests
    directory = expert_directory or state_directory / EXPERT_CACHE_DIRECTORY
    data, experts = await asyncio.gather(
        _fetch_weights(client, state_directory / "release", selection.release),
        fetch_experts(client, directory, list(digests.values())),
    )
    with suppress(DiskFullError, OSError):  # The ledger selects the experts, and not the cache.
        await asyncio.to_thread(prune_expert_cache, directory, selection.state)
    return data, dict(zip(digests, experts, strict=True))


async def _fetch_weights(
    client: RingClient, cache_directory: Path, release: Checkpoint | None
) -> Buffer | None:
    if release is None:
        return None
    digest = release.digest
    try:
        cache = ObjectStore(cache_directory)
    except (DiskFullError, OSError):
        return await client.fetch_object(digest)
    last_heartbeat, deadline = None, 0.0
    while True:
        with suppress(ObjectUnavailableError, OSError):  # A read-only cache cannot quarantine.
            return bytearray(cache.get(digest))  # PyTorch warns about read-only buffers.
        # Concurrent commands share one download, or they would use up the bank's max_stream_count.
        if (heartbeat := cache_directory.stat().st_mtime_ns) != last_heartbeat:
            last_heartbeat, deadline = heartbeat, time.monotonic() + HEARTBEAT_TIMEOUT_SECONDS
        with try_lock_directory(cache_directory) as is_locked:
            if not is_locked and time.monotonic() < deadline:
                await asyncio.sleep(LOCK_RETRY_SECONDS)
                continue
            data = await _fetch_with_heartbeat(client, digest, cache_directory)
            with suppress(DiskFullError, OSError):  # The next command downloads it again.
                for stale_digest in cache.list_digests():
                    cache.delete(stale_digest)
                cache.put(data, digest)
            return data


async def _fetch_with_heartbeat(client: RingClient, digest: str, directory: Path) -> Buffer:
    """Update the modification time of directory until the object with digest has arrived."""
    download = asyncio.ensure_future(client.fetch_object(digest))
    try:
        while not download.done():
            with suppress(OSError):
                os.utime(directory)
            await asyncio.wait([download], timeout=LOCK_RETRY_SECONDS)
        return download.result()
    finally:
        download.cancel()
