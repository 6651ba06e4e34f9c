"""The export of the ledger for offline verification."""

from pathlib import Path

from ringvet.protocol.ledger import fold_entry
from ringvet.protocol.state import RingState
from ringvet.storage.files import open_atomically
from ringvet.transport.client import ClusterUnavailableError, RingClient


async def export_ledger(client: RingClient, path: Path) -> RingState:
    """Write every entry appended before this call to path, one for each line, verifying each."""
    expected_length, state = (await client.get_state()).length, None
    with open_atomically(path) as file:
        async for entry in client.iterate_entries():
            state = fold_entry(state, entry)
            file.write(entry.to_bytes() + b"\n")
        if state is None or state.length < expected_length:
            raise ClusterUnavailableError(
                f"a replica served fewer than the {expected_length} entries that the ledger has. "
                "It is catching up; try again."
            )
    return state
