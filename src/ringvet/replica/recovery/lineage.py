"""Where the epochs of a local log begin and end."""

from ringvet.ledger.entry_log import EntryLog
from ringvet.protocol.ledger import LedgerEntry


async def _read_epoch(log: EntryLog, index: int) -> int:
    (data,) = await log.read(index, 1)
    return LedgerEntry.from_bytes(data).epoch


async def read_last_epoch(log: EntryLog) -> int:
    """Return the epoch of the last entry, or 0 for an empty log."""
    return await _read_epoch(log, log.length - 1) if log.length else 0


async def find_last_epoch_start(log: EntryLog) -> int:
    """Return the index of the first entry that has the epoch of the last entry."""
    epoch, low, high = await read_last_epoch(log), 0, log.length - 1
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if await _read_epoch(log, middle) < epoch else (low, middle)
    return low
