"""Names the operator commands that only a replica's abandoned ledgers hold."""

import asyncio
from collections.abc import Iterator
from pathlib import Path

import structlog

from ringvet.protocol.commands import Command
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CommandApplied
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import CHECK_INTERVAL_SECONDS, ReplicaLedger
from ringvet.replica.recovery.witnesses import StateGetter
from ringvet.storage.entry_log import EntryLogError, iterate_entries
from ringvet.storage.ledger import CorruptEntryError, LedgerUnavailableError

BATCH_ENTRY_COUNT = 4096

logger = structlog.get_logger()


def _iterate_commands(entries: list[bytes]) -> Iterator[Command]:
    matches = (data for data in entries if b'"command_applied"' in data)
    records = (LedgerEntry.from_bytes(data).record for data in matches)
    return (record.command for record in records if isinstance(record, CommandApplied))


async def _log_missing_commands(path: Path, command_ids: set[str]) -> None:
    start = 0
    while entries := await asyncio.to_thread(list, iterate_entries(path, start, BATCH_ENTRY_COUNT)):
        start += len(entries)
        for command in _iterate_commands(entries):
            if command.command_id not in command_ids:
                action = command.action.model_dump(mode="json")
                logger.error(
                    "command_undone", path=str(path), operator=command.signer, action=action
                )


async def log_undone_commands(
    layout: StateLayout, ledger: ReplicaLedger, get_state: StateGetter
) -> None:
    """Wait until the state is current, then log each command that it lacks."""
    paths = sorted(layout.directory.glob(f"{layout.ledger_path.name}.abandoned-*[0-9]"))
    while paths:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        try:
            length = await ledger.get_length()
            if (state := get_state()) and state.length >= length:
                await _log_missing_commands(paths.pop(), set(state.command_ids))
        except LedgerUnavailableError:
            continue
        except (EntryLogError, CorruptEntryError) as error:
            logger.error("abandoned_ledger_unreadable", error=str(error))
