"""Commands of one bank that need the same release at once, or that cannot write its cache."""

import asyncio
import errno
import fcntl
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.protocol.document import compute_digest
from ringvet.serving.release_download import Selection, _fetch_weights, fetch_parts
from ringvet.transport.client import ClusterUnavailableError
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.ring_driver import RingDriver


@run_in_event_loop
async def test_concurrent_commands_share_a_download_and_repeat_a_failed_one(tmp_path):
    release, requested_digests = SimpleNamespace(digest=compute_digest(b"weights")), []

    async def fetch_object(digest):
        is_first = not requested_digests
        requested_digests.append(digest)
        await asyncio.sleep(0.01)
        if is_first:
            raise ClusterUnavailableError("no replica answered")
        return b"weights"

    client = SimpleNamespace(fetch_object=fetch_object)
    calls = [_fetch_weights(client, tmp_path / "state" / "release", release) for _ in range(40)]
    results = await asyncio.gather(*calls, return_exceptions=True)

    assert results.count(b"weights") == 39
    assert len(requested_digests) == 2


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS])
@pytest.mark.parametrize("operation", [(Path, "mkdir"), (os, "fsync"), (Path, "replace")])
def test_parts_are_returned_if_their_caches_cannot_be_written(
    tmp_path, monkeypatch, operation, error_number
):
    digest, release = compute_digest(b"expert"), SimpleNamespace(digest=compute_digest(b"weights"))
    selection = Selection(RingDriver(3).state, release, {"bank-00": digest})
    client = SimpleNamespace(
        fetch_object=AsyncMock(return_value=b"weights"),
        fetch_expert_page=AsyncMock(return_value={digest: b"expert"}),
    )
    error = OSError(error_number, os.strerror(error_number))
    monkeypatch.setattr(*operation, Mock(side_effect=error))

    parts = asyncio.run(fetch_parts(client, selection, tmp_path, None))

    assert parts == (b"weights", {"bank-00": b"expert"})


@run_in_event_loop
async def test_commands_share_another_download_if_the_holder_of_the_lock_is_paused(
    tmp_path, monkeypatch
):
    async def fetch_object(digest):
        requested_digests.append(digest)
        for _ in range(5):  # Half of the timeout passes between two heartbeats.
            clock.seconds += 5
            heartbeat = tmp_path.stat().st_mtime_ns
            while tmp_path.stat().st_mtime_ns == heartbeat:
                await asyncio.sleep(0.01)
        return b"weights"

    def read_clock():
        clock.seconds += 0.5 * (not requested_digests)
        return clock.seconds

    clock, requested_digests = SimpleNamespace(seconds=0, monotonic=read_clock), []
    monkeypatch.setattr("ringvet.serving.release_download.time", clock, raising=False)
    release = SimpleNamespace(digest=compute_digest(b"weights"))
    client = SimpleNamespace(fetch_object=fetch_object)
    descriptor = os.open(tmp_path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        async with asyncio.timeout(60):
            results = await asyncio.gather(
                *(_fetch_weights(client, tmp_path, release) for _ in range(5))
            )
    finally:
        os.close(descriptor)

    assert results == 5 * [b"weights"]
    assert len(requested_digests) == 1
