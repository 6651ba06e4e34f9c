"""Commands of one bank that need the same release at once."""

import asyncio
from types import SimpleNamespace

from ringvet.bank.release_download import _fetch_weights
from ringvet.protocol.document import compute_digest
from ringvet.transport.client import ClusterUnavailableError
from tests.ledger_cluster import run_in_event_loop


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
