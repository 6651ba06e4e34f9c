"""A replica's fold of the ledger."""

import asyncio
import time
from collections.abc import Callable

import structlog

from ringvet.concurrency import ChangeNotifier
from ringvet.ledger.ledger import Leadership, LeadershipLostError, Ledger
from ringvet.protocol.ledger import LedgerEntry, validate_entry
from ringvet.protocol.records import LEDGER_VERSION, Charter, ExpertRecord, Record
from ringvet.protocol.replica_set import ReplicaSet
from ringvet.protocol.rollback_preview import RollbackAction, RollbackPreview, preview_rollback
from ringvet.protocol.state import Attempt, RingState
from ringvet.protocol.statements import Signer
from ringvet.protocol.validation import require, require_supported_version
from ringvet.replica.fold import ReplicaFold, is_flag

logger = structlog.get_logger()

Observer = Callable[[LedgerEntry, Attempt | None], None]
"""Called after each entry is applied, with the attempt that it sealed, seated or decided."""


class RingLog:
    """Follows the ledger, and appends to it while this replica leads."""

    def __init__(self, charter: Charter, signer: Signer) -> None:
        self.charter = charter
        self.changes = ChangeNotifier()
        self.observers: list[Observer] = []
        self.fold = ReplicaFold()
        """A snapshot may replace it before follow is called."""
        self.running_set = ReplicaSet()
        """The replicas whose etcd cluster orders the entries."""
        self._signer = signer
        self._append_lock = asyncio.Lock()
        self._apply_lock = asyncio.Lock()
        self._last_ring_index = -1
        self._snapshot = "", b""

    @property
    def state(self) -> RingState:
        """The ring state. Read it only once length is positive."""
        assert self.fold.state is not None
        return self.fold.state

    @property
    def length(self) -> int:
        return self.fold.length

    @property
    def last_entry(self) -> LedgerEntry | None:
        return self.fold.last_entry

    def is_cluster_ended(self) -> bool:
        """Return whether the ledger has replaced the voters of running_set. They append no more."""
        return self.length > 0 and self.state.replica_set.ends_cluster_of(self.running_set)

    def serialize_state(self) -> bytes:
        """Return the snapshot of state. At a start, all banks ask for the same one."""
        if self._snapshot[0] != self.state.head_hash:
            self._snapshot = self.state.head_hash, self.state.model_dump_json().encode()
        return self._snapshot[1]

    def has_ring_changed(self, read_length: int) -> bool:
        """Return whether an entry from index read_length on may change which turn is due.

        Those about experts do not, nor those that advance an open audit.
        """
        return self._last_ring_index >= read_length

    async def follow(self, ledger: Ledger, stored_length: int) -> None:
        """Apply every entry. The first stored_length come checksummed from this replica's disk.

        Their signatures are not verified again, which would take most of a restart's time.
        """
        if self.fold.state:  # A newer release may have written the fold's snapshot.
            require_supported_version(self.fold.state.version)
        async for data in ledger.watch(self.length):
            entry = LedgerEntry.from_bytes(data)
            async with self._apply_lock:
                if entry.index < self.length:
                    continue
                if entry.index < stored_length:
                    state = self.fold.validate_stored_entry(entry)
                else:
                    state = validate_entry(self.fold.state, entry)
                await self._apply(state, entry)
            await asyncio.sleep(0)

    async def catch_up(self, ledger: Ledger) -> None:
        """Return once the state includes every entry appended before this call."""
        length = await ledger.get_length()
        await self.changes.wait_until(lambda: self.length >= length)

    async def preview_rollback(self, action: RollbackAction) -> RollbackPreview:
        """No entry is applied meanwhile, which takes as long as it does for the action itself."""
        async with self._apply_lock:
            return await asyncio.to_thread(preview_rollback, self.state, action)

    async def wait_until_closed(self, attempt: Attempt) -> None:
        await self.changes.wait_until(lambda: attempt.id not in self.state.open_attempts)

    async def append(
        self,
        leadership: Leadership,
        record: Record,
        read_length: int | None = None,
        **entry_fields: object,
    ) -> None:
        """Validate record, append it and apply it. Cancellation does not stop the append.

        With a read_length, raise InvalidRecordError if the ring has changed since that length.
        """
        task = asyncio.create_task(self._append(leadership, record, read_length, entry_fields))
        task.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.shield(task)

    async def _append(
        self,
        leadership: Leadership,
        record: Record,
        read_length: int | None,
        entry_fields: dict[str, object],
    ) -> None:
        async with self._append_lock:
            if self.is_cluster_ended():
                raise LeadershipLostError("the set of replicas is changing")
            is_stale = read_length is not None and self.has_ring_changed(read_length)
            require(not is_stale, f"entry {self._last_ring_index} superseded {record.type}")
            entry = LedgerEntry.create(
                self._signer,
                self.charter.run_id,
                version=self.fold.state.version if self.fold.state else LEDGER_VERSION,
                previous_hash=self.fold.state.head_hash if self.fold.state else "",
                record=record,
                unix_seconds=time.time(),
                index=self.length,
                **entry_fields,
            )
            state = validate_entry(self.fold.state, entry)
            await leadership.append(entry.index, entry.to_bytes())
            async with self._apply_lock:
                if entry.index == self.length:
                    await self._apply(state, entry)

    async def _apply(self, state: RingState, entry: LedgerEntry) -> None:
        audit = state.audit
        if is_flag(state, entry.record):
            attempt = await self.fold.apply_flag(state, entry)
        else:
            attempt = self.fold.apply_entry(state, entry)
        is_audit = attempt is not None and attempt is audit
        if not (is_audit or isinstance(entry.record, ExpertRecord)):
            self._last_ring_index = entry.index
        logger.info(
            "entry_applied", index=entry.index, type=entry.record.type, hash=state.head_hash
        )
        for observer in self.observers:
            observer(entry, attempt)
        self.changes.notify()
