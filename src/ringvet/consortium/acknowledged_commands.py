"""An operator's copies of the ledger entries that hold its commands. See docs/storage.md."""

import sys
from collections.abc import Sequence
from pathlib import Path

from ringvet.consortium.config import ClientConfig
from ringvet.errors import RingvetError
from ringvet.protocol.commands import Action
from ringvet.protocol.document import compute_digest
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CommandApplied
from ringvet.protocol.state import RingState
from ringvet.protocol.validation import InvalidRecordError
from ringvet.storage.files import write_atomically
from ringvet.transport.client import RingClient

DIRECTORY_NAME = "acknowledged-commands"
SEARCHED_ENTRY_COUNT = 64
READ_TIMEOUT_SECONDS = 5.0


def get_directory(config: ClientConfig) -> Path:
    return config.kit_directory.with_name(DIRECTORY_NAME)


def _get_path(config: ClientConfig, action: Action) -> Path:
    """A repetition of action replaces the earlier entry."""
    return get_directory(config) / f"{action.type}-{compute_digest(action.to_bytes())[:16]}.json"


def load_entries(config: ClientConfig) -> list[LedgerEntry]:
    """Return the stored entries, oldest first."""
    entries = []
    for path in get_directory(config).glob("*.json"):
        try:
            entries.append(LedgerEntry.from_bytes(path.read_bytes()))
        except (InvalidRecordError, OSError) as error:
            print(f"Warning: ignoring {path}: {error}", file=sys.stderr)
    return sorted(entries, key=lambda entry: (entry.epoch, entry.index))


async def store_entry(config: ClientConfig, client: RingClient, action: Action) -> None:
    """Call once the ledger holds action. A failure does not make the command fail."""
    path = _get_path(config, action)
    try:
        length = (await client.get_state(READ_TIMEOUT_SECONDS)).length
        entries = [
            entry
            async for entry in client.iterate_entries(max(0, length - SEARCHED_ENTRY_COUNT))
            if isinstance(entry.record, CommandApplied) and entry.record.command.action == action
        ]
        if entries:
            write_atomically(path, entries[-1].to_bytes())
    except (RingvetError, OSError) as error:
        print(f"Warning: the command is applied, but {path} lacks it: {error}", file=sys.stderr)


def list_undone_actions(entries: Sequence[LedgerEntry], state: RingState) -> tuple[Action, ...]:
    """Return the commands among the committed entries that the later state lacks."""
    commands = [
        entry.record.command
        for entry in entries
        if isinstance(entry.record, CommandApplied) and entry.run_id == state.run_id
    ]
    return tuple(item.action for item in commands if item.command_id not in state.command_ids)
