"""An operator's copies of the ledger entries that hold its commands. See docs/storage.md."""

import sys
from collections.abc import Sequence
from pathlib import Path

from ringvet.consortium.config import ClientConfig
from ringvet.errors import RingvetError
from ringvet.protocol.commands import Action, AdmitMember, Command, FlagCheckpoint, RotateKey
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
        entries: list[LedgerEntry] = []
        start = length
        while start and not entries:  # A repeated command may have been applied long ago.
            start = max(0, start - max(SEARCHED_ENTRY_COUNT, length - start))
            entries = [
                entry
                async for entry in client.iterate_entries(start)
                if isinstance(entry.record, CommandApplied)
                and entry.record.command.action == action
            ]
        if entries:
            if isinstance(action, FlagCheckpoint):
                for target in await client.read_entries(action.checkpoint_id, 1):
                    write_atomically(
                        path.with_name(f"checkpoint-{target.index}.json"), target.to_bytes()
                    )
            write_atomically(path, entries[-1].to_bytes())
    except (RingvetError, OSError) as error:
        print(f"Warning: the command is applied, but {path} lacks it: {error}", file=sys.stderr)


async def _is_target_abandoned(
    client: RingClient, entry: LedgerEntry, stored_entries: Sequence[LedgerEntry]
) -> bool:
    """Return whether entry flags a checkpoint that a forced recovery abandoned.

    A checkpoint's id is the index of an entry, and the next epoch uses that index again.
    """
    assert isinstance(entry.record, CommandApplied)
    if not isinstance(action := entry.record.command.action, FlagCheckpoint):
        return False
    entries = await client.read_entries(action.checkpoint_id, 1)
    for target in stored_entries:
        if target.index == action.checkpoint_id and not isinstance(target.record, CommandApplied):
            return target not in entries
    return not entries or entries[0].epoch > entry.epoch


async def refuse_reused_id(config: ClientConfig, client: RingClient, action: Action) -> None:
    """Raise RingvetError if action repeats a flag whose id now names another checkpoint."""
    if not isinstance(action, FlagCheckpoint):
        return
    entries = load_entries(config)
    for entry in entries:
        match entry.record:
            case CommandApplied(command=Command(action=FlagCheckpoint() as flag)) if (
                flag.checkpoint_id == action.checkpoint_id
                and await _is_target_abandoned(client, entry, entries)
            ):
                raise RingvetError(
                    f"a forced recovery abandoned the checkpoint {flag.checkpoint_id} that you "
                    "flagged, so it needs no flag. To flag a newer checkpoint with the same id, "
                    f"delete {_get_path(config, flag)} first."
                )


async def list_undone_actions(
    client: RingClient, entries: Sequence[LedgerEntry], state: RingState
) -> tuple[Action, ...]:
    """Return the commands among the committed entries that the later state lacks and needs."""
    actions = [
        entry.record.command.action
        for entry in entries
        if isinstance(entry.record, CommandApplied)
        and entry.run_id == state.run_id
        and entry.record.command.command_id not in state.command_ids
        and not await _is_target_abandoned(client, entry, entries)
    ]
    # Any other command can become necessary again once an earlier one is repeated.
    permanent_types = AdmitMember, RotateKey, FlagCheckpoint
    needed_actions = [
        action
        for action in actions
        if not isinstance(action, permanent_types)
        or not await client.is_command_obsolete(action, READ_TIMEOUT_SECONDS)
    ]
    return tuple(needed_actions)
