"""The archives of one replica, and the rule for deleting what they hold."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

from ringvet.archive.backends import ArchiveError
from ringvet.archive.connection import TargetConnection
from ringvet.archive.targets import IDENTITY_NAME, ArchiveTarget
from ringvet.concurrency import cancel_tasks
from ringvet.storage.files import Buffer
from ringvet.storage.objects import AbsentFromArchivesError, ObjectUnavailableError

REQUIRED_COPY_COUNT = 2
PROBE_INTERVAL_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 15.0
TRANSFER_TIMEOUT_SECONDS = 300.0
HEDGE_SECONDS = 2.0
"""How long a fetch waits for one target before it also asks the next."""

ObjectLoader = Callable[[str], Awaitable[Buffer]]


class Copies(NamedTuple):
    """The state of one object, by the identities of the targets. A failed target is in no set."""

    intact: set[str]
    """Verified by this call, including those that it wrote."""
    damaged: set[str]
    """Absent or corrupt before this call."""
    byte_count: int

    @property
    def is_redundant(self) -> bool:
        """Whether the replica may delete its copy. At most one target is a backup."""
        return len(self.intact) >= REQUIRED_COPY_COUNT


class ArchiveSet:
    """It is falsy without targets. Its methods may run on any event loop, one at a time."""

    def __init__(self, targets: Sequence[ArchiveTarget] = ()) -> None:
        assert sum(target.is_backup for target in targets) <= 1
        self.connections = [TargetConnection(target) for target in targets]
        self._probe_time = -PROBE_INTERVAL_SECONDS

    def __bool__(self) -> bool:
        return bool(self.connections)

    def list_usable(self) -> list[TargetConnection]:
        return [item for item in self.connections if item.is_usable]

    def list_identities(self) -> set[str]:
        return {item.identity or "" for item in self.list_usable()}

    async def probe_targets(self) -> None:
        """Read each target's identity. One that repeats an earlier target's is not usable."""

        async def load_identity(item: TargetConnection) -> str | None:
            with suppress(ArchiveError):
                load = item.target.load_identity
                return await item.call(load, timeout_seconds=PROBE_TIMEOUT_SECONDS)
            return None

        identities = await asyncio.gather(*map(load_identity, self.connections))
        for item, identity in zip(self.connections, identities, strict=True):
            first = self.connections[identities.index(identity)]
            item.identity = identity if first is item else None
            if item.identity:
                item.clear_error()
            elif identity:
                item.record_error(
                    f"it is the same archive as {first.location}. If it is a copy on other "
                    f"storage, delete its file {IDENTITY_NAME}"
                )
        self._probe_time = time.monotonic()

    async def check_presence(self, digest: str) -> dict[str, bool]:
        """Return, for each usable target that answers, whether it has a file for digest."""
        results = {}

        async def check_target(item: TargetConnection) -> None:
            identity, contains = item.identity or "", item.target.contains
            with suppress(ArchiveError):
                results[identity] = await item.call(
                    contains, digest, timeout_seconds=PROBE_TIMEOUT_SECONDS
                )

        await asyncio.gather(*map(check_target, self.list_usable()))
        return results

    async def replicate(self, digest: str, load_object: ObjectLoader | None = None) -> Copies:
        """Verify each usable target's copy, and replace the damaged ones. Call after a probe.

        load_object supplies the verified content if no target has it, or raises
        ObjectUnavailableError.
        """
        copies, data = Copies(set(), set(), 0), None
        usable = {item.identity or "": item for item in self.list_usable()}

        async def read_copy(identity: str) -> None:
            nonlocal data
            with suppress(ArchiveError):
                content = await _read_object(usable[identity], digest)
                (copies.damaged if content is None else copies.intact).add(identity)
                data = data if content is None else content

        async def write_copy(identity: str) -> None:
            with suppress(ArchiveError):
                put = usable[identity].target.put
                await usable[identity].call(
                    put, digest, data, timeout_seconds=TRANSFER_TIMEOUT_SECONDS, is_write=True
                )
                copies.intact.add(identity)

        await asyncio.gather(*map(read_copy, usable))
        if data is None and copies.damaged and load_object:
            with suppress(ObjectUnavailableError):
                data = await load_object(digest)
        if data is None:
            return copies
        await asyncio.gather(*map(write_copy, copies.damaged))
        return copies._replace(byte_count=len(data))

    async def store(self, digest: str, data: Buffer) -> bool:
        """Upload data, which must have digest. Return whether the caller may delete its copy."""

        async def load_object(_digest: str) -> Buffer:
            return data

        if time.monotonic() >= self._probe_time + PROBE_INTERVAL_SECONDS:
            await self.probe_targets()
        return (await self.replicate(digest, load_object)).is_redundant

    async def fetch(self, digest: str, asks_failed_targets: bool = True) -> Buffer:
        """Return the verified content from the first target that has it.

        It stops waiting for a target once a probe or another read of it fails.
        """
        queue = sorted(self.connections, key=lambda item: item.has_read_error)
        queue = [item for item in queue if asks_failed_targets or not item.has_read_error]
        tasks: dict[asyncio.Task[Buffer | None], TargetConnection] = {}
        absent_count = 0
        try:
            while queue or any(not item.has_read_error for item in tasks.values()):
                if queue:
                    connection = queue.pop(0)
                    tasks[asyncio.create_task(_read_object(connection, digest))] = connection
                done, _ = await asyncio.wait(
                    tasks, timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    del tasks[task]
                    with suppress(ArchiveError):
                        if (data := task.result()) is not None:
                            return data
                        absent_count += 1
        finally:
            await cancel_tasks(list(tasks))
        is_absent = absent_count == len(self.connections) > 0
        error_type = AbsentFromArchivesError if is_absent else ObjectUnavailableError
        raise error_type(f"no archive that answers has an intact {digest[:16]}")


async def _read_object(item: TargetConnection, digest: str) -> Buffer | None:
    return await item.call(item.target.get, digest, timeout_seconds=TRANSFER_TIMEOUT_SECONDS)
