"""An operator's copies of the ledger entries that hold its commands. See docs/storage.md."""

import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from ringvet.consortium.config import COMMAND_DIRECTORY, ClientConfig, ConfigError
from ringvet.errors import RingvetError
from ringvet.protocol.amendments.documents import AmendCharter
from ringvet.protocol.commands import (
    Action,
    AdmitMember,
    Command,
    FlagBanks,
    FlagCheckpoint,
    PauseRing,
    ResetReference,
    ResumeRing,
    RotateKey,
    SetLapCount,
    SetMemberStatus,
    WithdrawBanks,
)
from ringvet.protocol.document import compute_digest
from ringvet.protocol.flag_targets import FlagTargetQuery, FlagTargets, find_flag_targets
from ringvet.protocol.identity import Role
from ringvet.protocol.ledger import LedgerEntry, fold_entry
from ringvet.protocol.records import AttemptKind, AttemptOpened, CandidateSealed, CommandApplied
from ringvet.protocol.replica_set import ChangeReplicas
from ringvet.protocol.state import RingState
from ringvet.protocol.validation import InvalidRecordError
from ringvet.storage.files import list_matching_paths, write_atomically
from ringvet.transport.client import ClusterUnavailableError, RingClient

SEARCHED_ENTRY_COUNT = 64
READ_TIMEOUT_SECONDS = 5.0
STORE_TIMEOUT_SECONDS = 30.0
"""Outlasts a failover, since a recovery undoes a command that was not stored without notice."""


@dataclass(frozen=True)
class StoredCommand:
    entry: LedgerEntry
    target_entries: tuple[LedgerEntry, ...]
    """For a flag: the opening of its checkpoint, and of those that a restore copies. For a release
    also its sealing, which has the digest.

    Empty if they were archived, and no archive answered."""


def get_directory(config: ClientConfig) -> Path:
    return config.command_directory or config.kit_directory.parent / COMMAND_DIRECTORY


def _get_path(config: ClientConfig, action: Action) -> Path:
    """A repetition of action replaces the earlier entry."""
    return get_directory(config) / f"{action.type}-{compute_digest(action.to_bytes())[:16]}.json"


def load_commands(config: ClientConfig) -> list[StoredCommand]:
    """Return the stored commands, oldest first. A file has one ledger entry on each line."""
    commands, directory = [], get_directory(config)
    is_missing = config.command_directory and not directory.is_dir()
    if is_missing and config.load_credentials().identity.role is Role.OPERATOR:
        raise ConfigError(
            f"{directory} does not exist. It holds the commands that a recovery may undo. Set "
            "command_directory in operator.toml to its location, or restore it. If this operator "
            "has given no command or has lost the directory, create it empty."
        )
    for path in list_matching_paths(directory, "*.json"):
        try:
            entry, *target_entries = map(LedgerEntry.from_bytes, path.read_bytes().split(b"\n"))
            commands.append(StoredCommand(entry, tuple(target_entries)))
        except (InvalidRecordError, OSError) as error:
            print(f"Warning: ignoring {path}: {error}", file=sys.stderr)
    return sorted(commands, key=lambda command: (command.entry.epoch, command.entry.index))


def load_entries(config: ClientConfig) -> list[LedgerEntry]:
    """Return the entries of the stored commands, oldest first."""
    return [command.entry for command in load_commands(config)]


class EntrySource(Protocol):
    async def read_entries(self, start: int, count: int, /) -> Sequence[LedgerEntry]: ...

    def iterate_entries(self, start: int, /) -> AsyncIterator[LedgerEntry]: ...


@dataclass(frozen=True)
class _EntryList:
    entries: Sequence[LedgerEntry]

    async def read_entries(self, start: int, count: int) -> Sequence[LedgerEntry]:
        return self.entries[start : start + count]

    async def iterate_entries(self, start: int) -> AsyncIterator[LedgerEntry]:
        for entry in self.entries[start:]:
            yield entry


async def _fetch_target_entries(client: EntrySource, checkpoint_id: int) -> list[LedgerEntry]:
    """Return StoredCommand.target_entries for a flag of checkpoint_id, as flag_checkpoints acts."""
    entries = list(await client.read_entries(checkpoint_id, 1))
    if not (entries and isinstance(opening := entries[0].record, AttemptOpened)):
        raise RingvetError(f"ledger entry {checkpoint_id} no longer opens an attempt")
    if opening.kind is AttemptKind.RESTORE:
        return entries + await _fetch_target_entries(client, opening.parent_id)
    if opening.kind is AttemptKind.RELEASE:
        async for entry in client.iterate_entries(checkpoint_id):
            record = entry.record
            if isinstance(record, CandidateSealed) and record.attempt_id == checkpoint_id:
                return [*entries, entry]
    return entries


def _find_lost_commands(
    commands: Sequence[StoredCommand], state: RingState
) -> dict[Action, StoredCommand]:
    return {
        record.command.action: command
        for command in commands
        if isinstance(record := command.entry.record, CommandApplied)
        and command.entry.run_id == state.run_id
        and record.command.command_id not in state.command_ids
    }


async def _delete_superseded_commands(
    config: ClientConfig,
    client: RingClient,
    state: RingState,
    action: Action,
    applied_entry: LedgerEntry,
) -> None:
    """Delete the lost commands that would undo action. A repetition keeps its original order."""
    commands = load_commands(config)
    for index, entry in enumerate(command.entry for command in commands):
        if entry == applied_entry:  # It may be a repetition, and was compared with those before it.
            commands = commands[index:]
            break
        is_same = isinstance(entry.record, CommandApplied) and entry.record.command.action == action
        if is_same and entry not in await client.read_entries(entry.index, 1):
            # entry may be a repetition too, which says nothing about earlier epochs.
            commands = [item for item in commands[:index] if item.entry.epoch == entry.epoch]
            break
    for lost_action in _find_lost_commands(commands, state):
        if is_superseded(lost_action, action):
            _get_path(config, lost_action).unlink(missing_ok=True)


async def _encode_command(source: EntrySource, action: Action, entry: LedgerEntry) -> bytes:
    entries = [entry]
    if isinstance(action, FlagCheckpoint):
        entries += await _fetch_target_entries(source, action.checkpoint_id)
    return b"\n".join(item.to_bytes() for item in entries)


async def import_commands(config: ClientConfig, entries: Sequence[LedgerEntry]) -> None:
    """Store the commands of a copy of the ledger, for which 0.3.0 and earlier wrote no files."""
    state, contents = None, {}
    for entry in entries:
        state = fold_entry(state, entry)  # Raises for a damaged copy.
        if isinstance(entry.record, CommandApplied):
            action = entry.record.command.action
            contents[action] = await _encode_command(_EntryList(entries), action, entry)
    for action, content in contents.items():
        if not (path := _get_path(config, action)).exists():
            write_atomically(path, content)


async def store_entry(config: ClientConfig, client: RingClient, action: Action) -> None:
    """Call once the ledger holds action. A failure does not make the command fail."""
    path = _get_path(config, action)
    try:
        state = await client.get_state(STORE_TIMEOUT_SECONDS)
        entries: list[LedgerEntry] = []
        start = length = state.length
        while start and not entries:  # A repeated command may have been applied long ago.
            start = max(0, start - max(SEARCHED_ENTRY_COUNT, length - start))
            entries = [
                entry
                async for entry in client.iterate_entries(start)
                if isinstance(entry.record, CommandApplied)
                and entry.record.command.action == action
            ]
        if entries:
            content = entries[-1].to_bytes()
            with suppress(ClusterUnavailableError):  # These read entries that may be archived.
                content = await _encode_command(client, action, entries[-1])
                await _delete_superseded_commands(config, client, state, action, entries[-1])
            write_atomically(path, content)
    except (RingvetError, OSError) as error:
        print(f"Warning: the command is applied, but {path} lacks it: {error}", file=sys.stderr)


async def _fetch_targets(
    client: RingClient, state: RingState, command: StoredCommand
) -> FlagTargets:
    records = {entry.index: entry.record for entry in command.target_entries}
    openings = {key: item for key, item in records.items() if isinstance(item, AttemptOpened)}
    query = FlagTargetQuery(
        checkpoint_ids=tuple(openings),
        turns=tuple(
            {(item.lap, item.bank) for item in openings.values() if item.lap and item.bank}
        ),
        release_digests=tuple(
            item.digest for item in records.values() if isinstance(item, CandidateSealed)
        ),
    )
    targets = await client.fetch_flag_targets(query, READ_TIMEOUT_SECONDS)
    return targets or FlagTargets(checkpoints=find_flag_targets(state, query))


async def _list_target_ids(
    client: RingClient, state: RingState, command: StoredCommand
) -> list[int]:
    """Return the ids by which the present ledger knows what the flag in command removed.

    A checkpoint's id is the index of an entry, and the next epoch uses that index again. The
    archives are read only if they hold entries of an epoch after that of command.
    """
    targets, epoch = await _fetch_targets(client, state, command), command.entry.epoch
    # The entries below this index are from the history in which command was given.
    shared_length = targets.first_index if targets.archived_epoch <= epoch else 0

    async def read_entry(index: int) -> list[LedgerEntry]:
        return await client.read_entries(index, 1, READ_TIMEOUT_SECONDS)

    async def has_opening(entry: LedgerEntry, opening: AttemptOpened) -> bool:
        if entry.index >= shared_length:
            return entry in await read_entry(entry.index)
        attempt = state.open_attempts.get(entry.index)
        return bool(attempt and attempt.opening == opening) or any(
            item.id == entry.index and item.matches_opening(opening) for item in targets.checkpoints
        )

    async def predates_recovery(index: int) -> bool:
        return index < shared_length or any(item.epoch <= epoch for item in await read_entry(index))

    target_ids = []
    for entry in command.target_entries:
        if isinstance(record := entry.record, CandidateSealed):
            target_ids += [
                item.id
                for item in reversed(targets.checkpoints)
                if item.kind is AttemptKind.RELEASE and item.digest == record.digest
            ]
        elif isinstance(record, AttemptOpened):
            if await has_opening(entry, record):
                target_ids.append(entry.index)
            target_ids += [
                item.id
                for item in targets.checkpoints
                if item.id < entry.index and item.turn == (record.lap, record.bank)
                if await predates_recovery(item.id)
            ]
    return list(dict.fromkeys(target_ids))


async def refuse_reused_id(config: ClientConfig, client: RingClient, action: Action) -> None:
    """Raise RingvetError if action repeats a flag whose id now names another checkpoint."""
    if not isinstance(action, FlagCheckpoint):
        return
    for command in load_commands(config):
        match command.entry.record:
            case CommandApplied(command=Command(action=FlagCheckpoint() as flag)) if (
                flag.checkpoint_id == action.checkpoint_id and command.target_entries
            ):
                target_ids = await _list_target_ids(client, await client.get_state(), command)
                if flag.checkpoint_id in target_ids:
                    continue
                advice = "so it needs no flag"
                if target_ids:
                    advice = (
                        f"but the flag also applies to checkpoint {target_ids[0]}. Flag what "
                        "`ringvet status` lists"
                    )
                raise RingvetError(
                    f"a forced recovery abandoned the checkpoint {flag.checkpoint_id} that you "
                    f"flagged, {advice}. To flag a newer checkpoint with the same id, "
                    f"delete {_get_path(config, flag)} first."
                )


def is_superseded(action: Action, later_action: Action) -> bool:
    """Return whether later_action sets all that action does, so that a repetition would undo it."""
    match action, later_action:
        case SetMemberStatus(status="removed"), _:
            return False
        case SetMemberStatus(name=name), SetMemberStatus(name=later_name):
            return name == later_name
        case SetMemberStatus(name=name), FlagBanks(names=names) | WithdrawBanks(names=names):
            return name in names
        case PauseRing() | ResumeRing(), PauseRing() | ResumeRing() | ResetReference():
            return True
        case AmendCharter(), AmendCharter():
            return set(action.columns) <= set(later_action.columns) and (
                dict(action.changes).keys() <= dict(later_action.changes).keys()
            )
        case SetLapCount(), SetLapCount():
            return True
    return False


async def _find_needed_action(
    client: RingClient, state: RingState, lost_action: Action, command: StoredCommand
) -> Action | None:
    """Return the action that repeats lost_action, or None if state does not need it."""
    if isinstance(lost_action, ChangeReplicas):
        # A replicas_restored record or a repetition may hold that set or a later one.
        is_newer = lost_action.replica_set.revision > state.replica_set.revision
        return lost_action if is_newer else None
    # Any other command can become necessary again once an earlier one is repeated.
    if not isinstance(lost_action, AdmitMember | RotateKey | FlagCheckpoint):
        return lost_action
    candidates = [lost_action]
    if isinstance(flag := lost_action, FlagCheckpoint) and command.target_entries:
        target_ids = await _list_target_ids(client, state, command)
        candidates = [flag.model_copy(update={"checkpoint_id": item}) for item in target_ids]
    for action in candidates:
        # The flag of an open attempt is refused only until that attempt is accepted again.
        is_open = isinstance(action, FlagCheckpoint) and action.checkpoint_id in state.open_attempts
        if is_open or not await client.is_command_obsolete(action, READ_TIMEOUT_SECONDS):
            return action
    return None


async def list_undone_actions(
    client: RingClient,
    commands: Sequence[StoredCommand],
    state: RingState,
    includes_unverified: bool = False,
) -> tuple[Action, ...]:
    """Return the actions that repeat those of commands that the later state lacks and needs.

    If one cannot be checked, raise ClusterUnavailableError, or with includes_unverified return it
    unchanged. Submit such an action only after refuse_reused_id.
    """
    actions = []
    for lost_action, command in _find_lost_commands(commands, state).items():
        try:
            actions.append(await _find_needed_action(client, state, lost_action, command))
        except ClusterUnavailableError:
            if not includes_unverified:
                raise
            actions.append(lost_action)
    return tuple(dict.fromkeys(filter(None, actions)))
