"""A follower's connection after a partition."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from ringvet.serving.following import ring_link
from ringvet.transport.pool import CALL_TIMEOUT_SECONDS, ClusterUnavailableError


@pytest.mark.parametrize("poll_seconds", [0, CALL_TIMEOUT_SECONDS], ids=["refused", "timed out"])
def test_only_a_poll_that_times_out_is_followed_by_new_connections(monkeypatch, poll_seconds):
    config = MagicMock()
    client = MagicMock(replica_names=["replica"], credentials=config.load_credentials())
    client.get_model_status = AsyncMock(side_effect=ClusterUnavailableError("down"))
    client.close_channels = AsyncMock()
    monkeypatch.setattr(ring_link, "create_client", lambda *_: client)
    monkeypatch.setattr(ring_link, "read_clock", MagicMock(side_effect=[0, poll_seconds]))

    with pytest.raises(ClusterUnavailableError):
        asyncio.run(ring_link.RingLink(config).fetch_status([]))

    assert client.close_channels.await_count == bool(poll_seconds)
