"""The export of the ledger for offline verification."""

from pathlib import Path

from ringvet.errors import RingvetError
from ringvet.protocol.ledger import LedgerEntry, fold_entry
from ringvet.protocol.validation import require
from ringvet.storage.files import open_atomically
from ringvet.transport.client import LEDGER_PAGE_SIZE, ClusterUnavailableError, RingClient


async def export_ledger(
    client: RingClient, path: Path, start: int = 0, stop: int | None = None
) -> LedgerEntry:
    """Write the entries from start to before stop to path, one for each line. Return the last.

    stop defaults to the ledger's length. Signatures and rules need every earlier entry, so with a
    start above 0 only the hash chain is verified.
    """
    length = (await client.get_state()).length
    if start >= (stop := min(stop or length, length)):
        raise RingvetError(f"--start is {start:,}, but the export ends before entry {stop:,}")
    index, state, last = start, None, None
    with open_atomically(path) as file:
        while index < stop:
            entries = await client.read_entries(index, min(LEDGER_PAGE_SIZE, stop - index))
            if not entries:
                raise ClusterUnavailableError(
                    f"a replica served fewer than the {length} entries that the ledger has. "
                    "It is catching up; try again."
                )
            for entry in entries:
                if start == 0:
                    state = fold_entry(state, entry)
                elif last:
                    is_chained = entry.previous_hash == last.compute_hash()
                    require(is_chained, f"entry {index}: previous_hash breaks the hash chain")
                file.write(entry.to_bytes() + b"\n")
                index, last = index + 1, entry
    assert last is not None
    return last
