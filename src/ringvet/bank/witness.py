"""The newest ledger entry that a bank has seen, by which it detects a ledger that lost entries."""

from pathlib import Path

import structlog

from ringvet.errors import RingvetError
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.validation import InvalidRecordError
from ringvet.transport import ring_pb2 as messages
from ringvet.transport.client import RingClient

logger = structlog.get_logger()

WITNESS_FILE = "witness.txt"
DIGEST_LENGTH = 64


class ForkedLedgerError(RingvetError):
    """A replica's ledger does not extend the newest entry that this bank has seen."""


def load_witness(path: Path) -> LedgerEntry | None:
    """Return the stored entry. A bank without an intact one is no witness, but still a member."""
    try:
        entry = LedgerEntry.from_bytes((data := path.read_bytes())[DIGEST_LENGTH + 1 :])
        if data[:DIGEST_LENGTH] == entry.compute_hash().encode():
            return entry
    except FileNotFoundError:
        return None
    except InvalidRecordError:
        pass
    logger.error("witness_damaged", path=str(path))
    return None


def create_witness_request(witness: LedgerEntry) -> messages.LedgerRange:
    return messages.LedgerRange(start=witness.index, limit=1, is_loss_allowed=True)


def is_witness_contradicted(witness: LedgerEntry, reply: messages.LedgerEntries) -> bool:
    """An entry that is lost from every archive can never be compared, and contradicts nothing."""
    if reply.is_lost:
        logger.warning("witness_not_compared", index=witness.index, reason="its segment is lost")
        return False
    return witness not in map(LedgerEntry.from_bytes, reply.entries)


async def require_witnessed_entry(client: RingClient, state_directory: Path) -> None:
    """Raise ForkedLedgerError unless the ledger has the bank's newest entry, or a later epoch."""
    witness = load_witness(path := state_directory / WITNESS_FILE)
    if witness is None:
        return
    reply = await client.read_ledger_range(create_witness_request(witness))
    if not is_witness_contradicted(witness, reply):
        return
    last_entries = await client.read_entries((await client.get_state()).length - 1, 1)
    if not any(entry.epoch > witness.epoch for entry in last_entries):
        raise ForkedLedgerError(
            f"the ledger lacks entry {witness.index} in {path}, so it may lack a flag too. Start "
            "the bank, which tells the replicas, and ask an operator to check `ringvet status`."
        )
