"""Names the operator commands that only a replica's abandoned ledgers hold."""

import asyncio
from collections.abc import Iterator
from pathlib import Path

import structlog

from ringvet.ledger.entry_log import (
    EntriesArchivedError,
    EntryLogError,
    iterate_entries,
    load_prefix,
)
from ringvet.ledger.ledger import CorruptEntryError, LedgerUnavailableError
from ringvet.ledger.segments import ArchivedPrefix, SegmentReader, SegmentStore
from ringvet.protocol.commands import Command
from ringvet.protocol.ledger import LedgerEntry
from ringvet.protocol.records import CommandApplied
from ringvet.replica.recovery.layout import StateLayout
from ringvet.replica.recovery.ledger import CHECK_INTERVAL_SECONDS, ReplicaLedger
from ringvet.replica.recovery.witnesses import StateGetter

BATCH_ENTRY_COUNT = 4096

logger = structlog.get_logger()


def _iterate_commands(entries: list[bytes]) -> Iterator[Command]:
    matches = (data for data in entries if b'"command_applied"' in data)
    records = (LedgerEntry.from_bytes(data).record for data in matches)
    return (record.command for record in records if isinstance(record, CommandApplied))


async def _read_page(path: Path, start: int, segments: SegmentReader) -> list[bytes]:
    try:
        return await asyncio.to_thread(list, iterate_entries(path, start, BATCH_ENTRY_COUNT))
    except EntriesArchivedError as error:
        return await segments.read(error.prefix, start, BATCH_ENTRY_COUNT)


async def _log_missing_commands(
    path: Path, command_ids: set[str], current: ArchivedPrefix, segments: SegmentReader
) -> None:
    abandoned = await asyncio.to_thread(load_prefix, path)
    start = max((item.stop for item in {*abandoned.segments} & {*current.segments}), default=0)
    while entries := await _read_page(path, start, segments):
        start += len(entries)
        for command in _iterate_commands(entries):
            if command.command_id not in command_ids:
                action = command.action.model_dump(mode="json")
                logger.error(
                    "command_undone", path=str(path), operator=command.signer, action=action
                )


async def log_undone_commands(
    layout: StateLayout,
    ledger: ReplicaLedger,
    get_state: StateGetter,
    archives: SegmentStore | None,
) -> None:
    """Wait until the state is current, then log each command that it lacks."""
    paths = sorted(layout.directory.glob(f"{layout.ledger_path.name}.abandoned-*[0-9]"))
    while paths:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        try:
            length = await ledger.get_length()
            if (state := get_state()) and state.length >= length:
                prefix, segments = ledger.log.prefix, SegmentReader(archives)
                await _log_missing_commands(paths[-1], set(state.command_ids), prefix, segments)
                paths.pop()
        except LedgerUnavailableError:
            continue
        except (EntryLogError, CorruptEntryError) as error:
            logger.error("abandoned_ledger_unreadable", error=str(error))
            paths.pop()
