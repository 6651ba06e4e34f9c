import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from ringvet.transport import echo


@pytest.mark.parametrize(
    ("message_bytes", "max_round_seconds", "expected_chunk_count"),
    [(60_000, 60, 0), (1_000_000, 60, 3), (10**9, 60, 15), (10**9, -1, 1)],
    ids=["small_frame", "large_frame", "huge_frame", "slow_link"],
)
def test_warm_up_is_bounded_by_the_frame_and_by_the_link(
    message_bytes, max_round_seconds, expected_chunk_count, monkeypatch
):
    monkeypatch.setattr(echo, "_MAX_WARM_UP_ROUND_SECONDS", max_round_seconds)
    call = Mock(write=AsyncMock(), read=AsyncMock())
    channel = Mock(stream_stream=lambda _: lambda timeout: call)

    asyncio.run(echo.warm_up_connection(channel, message_bytes))

    assert call.write.await_count == call.read.await_count == expected_chunk_count
