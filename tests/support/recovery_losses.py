"""Fixtures and helpers that test_recovery_losses.py shares with other tests."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from ringvet.protocol.flag_targets import FlagTargets, find_flag_targets
from ringvet.protocol.state import RingState
from ringvet.transport.client import ClusterUnavailableError


def create_client(ring, first_index=0):
    """The entries below first_index are in archives that do not answer."""

    async def iterate_entries(start):
        for entry in ring.entries[start:]:
            yield entry

    def read_entries(start, count, _timeout_seconds=None):
        if start < first_index:
            raise ClusterUnavailableError(f"ledger entry {start} is only in the archives")
        return ring.entries[start:][:count]

    def fetch_flag_targets(query, _timeout_seconds):
        return FlagTargets(
            checkpoints=find_flag_targets(ring.state, query),
            first_index=first_index,
            archived_epoch=first_index and ring.entries[first_index - 1].epoch,
        )

    return SimpleNamespace(
        get_state=AsyncMock(
            return_value=RingState.model_validate_json(ring.state.model_dump_json())
        ),
        iterate_entries=iterate_entries,
        read_entries=AsyncMock(side_effect=read_entries),
        fetch_flag_targets=AsyncMock(side_effect=fetch_flag_targets),
    )
