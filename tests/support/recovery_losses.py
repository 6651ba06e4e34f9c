"""Fixtures and helpers that test_recovery_losses.py shares with other tests."""

from types import SimpleNamespace
from unittest.mock import AsyncMock


def create_client(ring):
    async def iterate_entries(start):
        for entry in ring.entries[start:]:
            yield entry

    return SimpleNamespace(
        get_state=AsyncMock(return_value=ring.state),
        iterate_entries=iterate_entries,
        read_entries=AsyncMock(side_effect=lambda start, count: ring.entries[start:][:count]),
    )
